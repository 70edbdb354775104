// Package procs fits a process's GOMAXPROCS to the CPU that it uses.
//
// While Go has processors to spare, each goroutine that becomes ready wakes a thread to look for it. A
// process that mostly waits for the network pays more for that than it gains, and takes it from its neighbours.
package procs

import (
	"math"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
)

const (
	look = 100 * time.Millisecond
	// After so many looks with room to spare, a process keeps enough processors to be two thirds as busy as crowded.
	calmLooks = 10
	// Tasks that compute take turns of 10 ms, and a heartbeat may wait behind all those of one processor.
	tasksPerProcessor = 16
)

// FitWorker steers GOMAXPROCS until stop is called, for a process that runs up to this many long tasks at
// once. It never goes above Go's own choice, and leaves a GOMAXPROCS that is set. On Linux the process also
// runs under the policy for batch work.
func FitWorker(tasks int) (stop func()) {
	undo := runAsBatch()
	unfit := fit(governor{least: max(1, (tasks+tasksPerProcessor-1)/tasksPerProcessor), crowded: 0.6})
	return func() {
		unfit()
		undo()
	}
}

// FitCoordinator steers GOMAXPROCS for a process that gives up processors only when it is nearly idle. On a
// starved machine it would otherwise take the little CPU that it gets for all that it needs.
func FitCoordinator() (stop func()) { return fit(governor{least: 2, crowded: 0.1}) }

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
		for want := g.least; ; {
			if want == all {
				runtime.SetDefaultGOMAXPROCS() // It follows a container's limit too.
			} else if want < runtime.GOMAXPROCS(0) {
				runtime.GOMAXPROCS(want)
			}
			began, used := time.Now(), cpuTime()
			select {
			case <-ticker.C:
			case <-stopped:
				return
			}
			want = g.next(runtime.GOMAXPROCS(0), float64(cpuTime()-used)/float64(time.Since(began)))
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
	least int
	// A process that keeps more than this share of its processors busy for one look gets them all back.
	crowded float64
	// The looks since the last decision, and the sum of the cores that were busy in them.
	looks int
	busy  float64
}

// next returns how many processors to have, given those that there were and the cores that were busy.
func (g *governor) next(have int, busy float64) int {
	g.looks, g.busy = g.looks+1, g.busy+busy
	want := max(g.least, int(math.Ceil(1.5*g.busy/calmLooks/g.crowded)))
	if busy > g.crowded*float64(have) {
		want = all
	} else if g.looks < calmLooks {
		return have
	}
	g.looks, g.busy = 0, 0
	return want
}

func cpuTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only on bad arguments.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
