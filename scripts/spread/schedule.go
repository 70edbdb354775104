package main

import (
	"context"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"regexp"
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

// runAll starts the tests in order, and passes each to done when it has ended.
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
	for _, t := range tests {
		running <- struct{}{}
		release := func() {}
		if !o.untimed {
			first, later := chargeOf(o, t)
			taken, err := cores.take(ctx, first)
			if err != nil {
				return err
			}
			time.AfterFunc(warmUp, func() { taken.lower(later) })
			release = taken.release
		}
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
