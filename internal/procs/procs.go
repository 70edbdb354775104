// Package procs fits a process's GOMAXPROCS to the CPU that it uses.
//
// While Go has processors to spare, each goroutine that becomes ready wakes a thread to look for it. A
// process that mostly waits for the network pays more for that than it gains, and takes it from its neighbours.
package procs

import (
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
)

const (
	look = 100 * time.Millisecond
	// After so many looks with room to spare, a process gives up the processors that it can do without.
	calmLooks = 10
	// Tasks that compute take turns of 10 ms, and a heartbeat may wait behind all those of one processor.
	tasksPerProcessor = 16
	slowWait          = 10 * time.Millisecond
)

// FitWorker steers GOMAXPROCS until stop is called, for a process that runs up to this many long tasks at
// once. It never goes above Go's own choice, and leaves a GOMAXPROCS that is set. On Linux the process also
// runs under the policy for batch work.
func FitWorker(tasks int) (stop func()) {
	undo := runAsBatch()
	unfit := fit(governor{least: max(1, (tasks+tasksPerProcessor-1)/tasksPerProcessor), most: all, comfortable: 0.4, crowded: 0.6})
	return func() {
		unfit()
		undo()
	}
}

// FitCoordinator steers GOMAXPROCS for a process that runs on one or two processors while those are enough, and
// otherwise on all. At 500 jobs a second, that saves a seventh to nearly a half of its CPU: see journal/rounds.md.
func FitCoordinator() (stop func()) { return fit(coordinatorsGovernor()) }

func coordinatorsGovernor() governor {
	return governor{least: 1, most: coordinatorFew, comfortable: 0.7, crowded: 0.85, alone: 0.3, hurry: hurry}
}

const coordinatorFew = 2

// Most returns how many processors Go chose when the process started, which follows a container's limit too.
func Most() int { return atStart }

var atStart = runtime.GOMAXPROCS(0)

var hurry = make(chan struct{}, 1)

// Hurry asks for all processors now, without waiting for the next look, if the process has only one or two.
func Hurry() {
	if runtime.GOMAXPROCS(0) > coordinatorFew {
		return
	}
	select {
	case hurry <- struct{}{}:
		runtime.Gosched()
	default:
	}
}

func fit(g governor) (stop func()) {
	if os.Getenv("GOMAXPROCS") != "" {
		return func() {}
	}
	stopped := make(chan struct{})
	var steering sync.WaitGroup
	steering.Go(func() {
		defer runtime.SetDefaultGOMAXPROCS()
		ticker := time.NewTicker(look)
		defer ticker.Stop()
		var waits runWaits
		for want := g.least; ; {
			if want == all {
				runtime.SetDefaultGOMAXPROCS() // It follows a container's limit too.
			} else if want < runtime.GOMAXPROCS(0) {
				runtime.GOMAXPROCS(want)
			}
			began, used := time.Now(), cpuTime()
			select {
			case <-ticker.C:
			case <-g.hurry:
				want, g.looks, g.busy = all, 0, 0
				ticker.Reset(look)
				continue
			case <-stopped:
				return
			}
			have, busy := runtime.GOMAXPROCS(0), float64(cpuTime()-used)/float64(time.Since(began))
			// On a starved machine a process uses little CPU however much it needs, but its goroutines wait long to run.
			if waits.long() {
				busy = float64(have)
			}
			want = g.next(have, busy)
		}
	})
	return func() {
		close(stopped)
		steering.Wait()
	}
}

// all stands for as many processors as Go would choose.
const all = math.MaxInt

type governor struct {
	// A process that needs more than most keeps them all.
	least, most int
	// It needs enough processors to keep this share of them busy.
	comfortable float64
	// A process that keeps more than this share of its processors busy for one look gets them all back.
	crowded float64
	// A process that keeps more cores than this busy has at least two processors, unless it is 0. A node's work comes in
	// beats, so on one it would be crowded every few seconds, and take all of them each time: see journal/beats.md.
	alone float64
	// hurry, unless nil, asks for all processors at once.
	hurry <-chan struct{}
	// The looks since the last decision, and the sum of the cores that were busy in them.
	looks int
	busy  float64
}

// next returns how many processors to have, given those that there were and the cores that were busy.
func (g *governor) next(have int, busy float64) int {
	g.looks, g.busy = g.looks+1, g.busy+busy
	want := max(g.least, int(math.Ceil(g.busy/calmLooks/g.comfortable)))
	if g.alone > 0 && g.busy/calmLooks > g.alone {
		want = max(want, 2)
	}
	switch {
	case busy > g.crowded*float64(have):
		want = all
	case g.looks < calmLooks:
		return have
	case want > g.most:
		want = all
	}
	g.looks, g.busy = 0, 0
	return want
}

func cpuTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only on bad arguments.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// runWaits watches how long goroutines that are ready wait for a processor.
type runWaits struct{ total, slow uint64 }

// long reports whether a quarter of the waits since the last call were slow ones.
func (w *runWaits) long() bool {
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample)
	before, histogram := *w, sample[0].Value.Float64Histogram()
	*w = runWaits{}
	for i, count := range histogram.Counts {
		w.total += count
		if histogram.Buckets[i] >= slowWait.Seconds() {
			w.slow += count
		}
	}
	return 4*(w.slow-before.slow) > w.total-before.total
}
