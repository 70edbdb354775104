package main

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A cluster takes a while to show what load it brings.
const warmUp = 2 * time.Second

type test struct {
	*suite
	name string
	// What the last run leads us to expect. The millicores are 0 if there was none.
	expected   time.Duration
	millicores int64

	began     time.Time
	took, cpu time.Duration
	output    []byte
	err       error
}

func (s *suite) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, s.program, args...)
	cmd.Dir = s.dir
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = time.Minute // A test fails if it leaves a child that holds its output open.
	return cmd
}

func (t *test) run(ctx context.Context, o options) {
	// A test's own timeout prints its goroutines. This one is for a process that is too stuck for that.
	ctx, cancel := context.WithTimeout(ctx, o.timeout+time.Minute)
	defer cancel()
	cmd := t.command(ctx, "-test.run=^"+t.name+"$", "-test.v", "-test.paniconexit0", "-test.timeout="+o.timeout.String(),
		fmt.Sprint("-test.short=", o.short), fmt.Sprint("-test.parallel=", o.parallel))
	t.began = time.Now()
	t.output, t.err = cmd.CombinedOutput()
	t.took = time.Since(t.began)
	if state := cmd.ProcessState; state != nil {
		t.cpu = state.UserTime() + state.SystemTime()
	}
}

// runAll starts the tests in order, except that others pass a large one that must wait long. It passes each to done when it has ended.
func runAll(ctx context.Context, o options, tests []*test, done func(*test)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cores, err := openBudget(ctx, o.budget)
	if err != nil {
		return err
	}
	var group sync.WaitGroup
	defer group.Wait()
	running := make(chan struct{}, max(o.most, 1))
	for left := slices.Clone(tests); len(left) > 0; {
		running <- struct{}{}
		next, release := 0, func() {}
		if !o.untimed {
			if next, release, err = admit(ctx, o, cores, left); err != nil {
				return err
			}
		}
		t := left[next]
		left = slices.Delete(left, next, next+1)
		if err := context.Cause(ctx); err != nil {
			return err
		}
		group.Go(func() {
			t.run(ctx, o)
			if release(); ctx.Err() == nil {
				done(t)
			}
			<-running
		})
	}
	return nil
}

// admit charges the budget for the first test that need not wait long, and returns its index.
func admit(ctx context.Context, o options, cores *budget, tests []*test) (index int, release func(), _ error) {
	for {
		for i, t := range tests {
			first, later := chargeOf(o, t)
			if taken, err := cores.take(ctx, first); !errors.Is(err, errLongWait) {
				time.AfterFunc(warmUp, func() { taken.lower(later) })
				return i, taken.release, err
			}
		}
		if err := sleep(ctx, samplePeriod); err != nil {
			return 0, nil, err
		}
	}
}

// ticks counts the time of the cores that this process may use. Work under nice gives way, so it is not busy.
type ticks struct{ busy, all int64 }

var allowedCores = regexp.MustCompile(`Cpus_allowed:\s*(\S+)`)

// readTicks counts nothing where there is no /proc.
func readTicks() ticks {
	status, _ := os.ReadFile("/proc/self/status")
	stat, _ := os.ReadFile("/proc/stat")
	return parseTicks(string(status), string(stat))
}

func parseTicks(status, stat string) (sum ticks) {
	var allowed big.Int
	if mask := allowedCores.FindStringSubmatch(status); mask != nil {
		allowed.SetString(strings.ReplaceAll(mask[1], ",", ""), 16)
	}
	for line := range strings.Lines(stat) {
		var core, user, nice, system, idle, iowait, irq, softirq, steal int64
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &idle, &iowait, &irq, &softirq, &steal)
		if err == nil && !strings.HasPrefix(line, "cpu ") && allowed.Bit(int(core)) == 1 {
			busy := user + system + irq + softirq + steal
			sum.busy += busy
			sum.all += busy + nice + idle + iowait
		}
	}
	return sum
}

// busySince is the share of the time that was busy. Where that is unknown, all of it was.
func (t ticks) busySince(last ticks) float64 {
	if t.all <= last.all {
		return 1
	}
	return float64(t.busy-last.busy) / float64(t.all-last.all)
}
