package main

import (
	"context"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// Tests have time bounds, so new ones start only while less than this share of the cores is busy.
	busiest      = 0.6
	samplePeriod = 200 * time.Millisecond
	// A cluster takes a while to show what load it brings. Until then its test counts as this many more cores.
	warmUp      = 2 * time.Second
	warmUpCores = 2
)

type test struct {
	*suite
	name string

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
func runAll(ctx context.Context, o options, tests []*test, done func(*test)) {
	var (
		group            sync.WaitGroup
		running, warming atomic.Int64
		spare            float64 // Cores, at the last sample.
	)
	defer group.Wait()
	cores := runtime.GOMAXPROCS(0)
	fewest := max(cores/8, 1) // So many run whatever else the machine does.
	ended := make(chan struct{}, len(tests))
	ticker := time.NewTicker(samplePeriod)
	defer ticker.Stop()
	last := readTicks()
	for _, t := range tests {
		for n := int(running.Load()); n >= fewest && (n >= o.most || spare <= float64(warming.Load()*warmUpCores)); n = int(running.Load()) {
			select {
			case <-ctx.Done():
				return
			case <-ended:
			case <-ticker.C:
				now := readTicks()
				spare, last = (busiest-now.busySince(last))*float64(cores), now
			}
		}
		running.Add(1)
		warming.Add(1)
		warm := time.AfterFunc(warmUp, func() { warming.Add(-1) })
		group.Go(func() {
			if t.run(ctx, o); ctx.Err() == nil {
				done(t)
			}
			if warm.Stop() {
				warming.Add(-1)
			}
			running.Add(-1)
			ended <- struct{}{}
		})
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
