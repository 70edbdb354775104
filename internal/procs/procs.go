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
	// A process that keeps more than this share of its processors busy for one look gets them all back.
	crowded = 0.6
	look    = 100 * time.Millisecond
	// After so many looks with room to spare, it keeps enough to be this busy.
	calmLooks = 10
	easy      = 0.4
	// Tasks that compute take turns of 10 ms, and a heartbeat may wait behind all those of one processor.
	tasksPerProcessor = 16
)

// Fit steers GOMAXPROCS until stop is called, for a process that runs up to this many long tasks at
// once. It never goes above Go's own choice, and does nothing if GOMAXPROCS is set.
func Fit(tasks int) (stop func()) {
	if os.Getenv("GOMAXPROCS") != "" {
		return func() {}
	}
	g := governor{least: max(1, (tasks+tasksPerProcessor-1)/tasksPerProcessor)}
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
	// The looks since the last decision, and the sum of the cores that were busy in them.
	looks int
	busy  float64
}

// next returns how many processors to have, given those that there were and the cores that were busy.
func (g *governor) next(have int, busy float64) int {
	g.looks, g.busy = g.looks+1, g.busy+busy
	want := max(g.least, int(math.Ceil(g.busy/calmLooks/easy)))
	if busy > crowded*float64(have) {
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
