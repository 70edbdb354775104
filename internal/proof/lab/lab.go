// Package lab measures a cluster through its public API, and checks every answer that it can.
//
// All scenarios share one engine: writers feed jobs, real workers run them and readers list meanwhile
// (drive.go), while a ledger of what was acknowledged is kept for the check at the end (table.go).
package lab

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
)

// RunIfChild does not return in a process that the lab started. Call it first in main and in TestMain.
func RunIfChild() {
	if local.IsChild() {
		cli.Main()
	}
	if spec := os.Getenv(workerVariable); spec != "" {
		if err := runWorkerProcess(spec, os.Stdin, os.Stdout); err != nil {
			fmt.Fprintln(os.Stderr, "lab worker:", err)
			os.Exit(1)
		}
		os.Exit(0)
	}
}

// A bench is one run of a scenario.
type bench struct {
	config
	saying  sync.Mutex
	cluster *cluster
	tables  []*table
	// shares[i] is the chance that a job goes to one of the tables up to i.
	shares    []float64
	residents residents
	// extra tables belong to the scenario: they are checked, but get none of the common load.
	extra []*table
	tally *tally
	// standIns is nil if the workers are real.
	standIns *standIns
	// fleet is that of the latest timed part.
	fleet *fleet
	// gauge is nil unless the scenario samples levels.
	gauge *gauge
	// report holds what has been measured so far.
	report report

	log     io.Writer
	started time.Time
}

// Bench runs "tamp-lab bench" with the arguments that follow it. The report goes to stdout and progress to
// stderr. A wrong answer is an error; if the timed part was finished, the report is still printed.
func Bench(ctx context.Context, args []string, stdout, stderr io.Writer) error {
	c, err := parseConfig(args, stdout)
	if errors.Is(err, flag.ErrHelp) {
		return nil
	} else if err != nil {
		return err
	}
	b := &bench{config: c, tally: newTally(), log: stderr, started: time.Now()}
	b.sayf("%s with --seed %d", c.scenario.name, c.seed)
	if b.cluster, err = openCluster(ctx, &b.config); err != nil {
		return err
	}
	// The outcome comes first, since removing a store's files can take minutes.
	if err = b.run(ctx); err != nil {
		b.sayf("cleaning up after a failure: %v", err)
	}
	if b.report.Jobs > 0 {
		b.reportStore()
		b.report.Verified = err == nil
		err = errors.Join(err, b.report.print(stdout, c.json))
	}
	return errors.Join(err, b.cluster.close())
}

func (b *bench) run(ctx context.Context) (err error) {
	ctx, stop := b.cluster.watch(ctx)
	defer stop()
	if err = b.createTables(ctx); err == nil {
		err = b.scenario.run(ctx, b)
	}
	if err == nil && !b.scenario.ownTables {
		err = b.checkTables(ctx)
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (b *bench) sayf(format string, args ...any) {
	b.saying.Lock()
	defer b.saying.Unlock()
	fmt.Fprintf(b.log, "%6.1fs  %s\n", time.Since(b.started).Seconds(), fmt.Sprintf(format, args...))
}
