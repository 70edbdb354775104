// Spread runs Go tests with each top-level test in a process of its own, as many at once as a budget of cores allows.
// Most of this repository's slow tests wait on clocks, and many cannot share a process. From the repository's root:
//
//	go run ./scripts/spread [-race] [-tags TAGS] [-run REGEXP] [-short] [-v] PACKAGE...
//
// Each test is charged the cores that it used in its last run, and runs that name the same -budget share the machine's cores.
// The longest tests of the last run start first. No result is cached, and no test is tried twice.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
)

type options struct {
	race, short, verbose, untimed bool
	tags, run, times, budget      string
	most, parallel                int
	timeout                       time.Duration
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:], os.Stdout)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "spread:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string, out io.Writer) error {
	var o options
	flags := flag.NewFlagSet("spread", flag.ExitOnError)
	flags.BoolVar(&o.race, "race", false, "as in go test")
	flags.BoolVar(&o.short, "short", false, "as in go test")
	flags.StringVar(&o.tags, "tags", "", "as in go test")
	flags.IntVar(&o.parallel, "parallel", min(runtime.GOMAXPROCS(0), 8), "as in go test, for the subtests of each test")
	flags.StringVar(&o.run, "run", ".", "run only the top-level tests that match this")
	flags.BoolVar(&o.verbose, "v", false, "print the output of tests that pass too")
	flags.DurationVar(&o.timeout, "timeout", 10*time.Minute, "fail a test that takes longer")
	flags.IntVar(&o.most, "j", 2*runtime.GOMAXPROCS(0), "the most tests to run at once, however idle the cores are")
	flags.StringVar(&o.times, "times", defaultTimes(), "the folder that remembers how long each test took")
	flags.StringVar(&o.budget, "budget", "", "a folder through which runs share one budget of cores; by default each run has its own")
	flags.BoolVar(&o.untimed, "untimed", false, "the tests have no bounds in real time, so start -j of them whatever the budget")
	if err := flags.Parse(args); err != nil {
		return err
	}
	if flags.NArg() == 0 {
		return errors.New("name the packages to test, such as ./client")
	}
	dir, err := os.MkdirTemp("", "spread")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir) //nolint:errcheck // It holds only programs that can be built again.
	tests, err := build(ctx, o, dir, flags.Args(), out)
	if err != nil {
		return err
	}
	longestFirst(o, tests)
	report := newReport(out, o.verbose, tests)
	o.budget = cmp.Or(o.budget, filepath.Join(dir, "budget"))
	done := func(t *test) {
		_ = remember(o, []*test{t}) // A time that is lost costs only speed.
		report.add(t)
	}
	if err := cmp.Or(runAll(ctx, o, tests, done), context.Cause(ctx)); err != nil {
		return err
	}
	return report.finish()
}
