// Package heap fits a process's garbage collection to the size of its live heap.
package heap

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// A small heap may grow by this much between collections, or it would be collected constantly.
const (
	CoordinatorGrowthBytes = 256 << 20
	// WorkerGrowthBytes is less, since one machine may run many workers.
	WorkerGrowthBytes = 32 << 20
)

const (
	// A small heap grows by less if that lasts for quietPeriod, but by no less than quietGrowthBytes.
	quietGrowthBytes = 32 << 20
	quietPeriod      = 10 * time.Second
	// A large heap grows by this much, or by minPercent if that is more. It never doubles.
	maxGrowthBytes = 2 << 30
	minPercent     = 30
	// It also grows by no more than this part of the memory that the process may use, or else by leastPercent.
	limitShare   = 8
	leastPercent = 10
	// The heap's goal falls no faster than this. The runtime gives back what lies above the goal, and a heap
	// that swings with its log would pay for the same pages again and again.
	goalHalfLife = time.Minute
	// The runtime scales this by the percentage, and collects no smaller heap.
	runtimeLeastBytes = 4 << 20
)

// Tune sets how far the whole process's heap may grow, after each collection and until stop is called.
// It does nothing if GOGC or GOMEMLIMIT is set.
func Tune(minGrowthBytes uint64) (stop func()) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return func() {}
	}
	var (
		mu      sync.Mutex
		stopped bool
		tune    func(struct{})
		goal    float64
		tunedAt time.Time
		// allocated is the process's total when it was last tuned.
		allocated uint64
	)
	tune = func(struct{}) {
		mu.Lock()
		defer mu.Unlock()
		if !stopped {
			live := scannedBytes()
			goal *= math.Exp2(-time.Since(tunedAt).Seconds() / goalHalfLife.Seconds())
			total := sum("/gc/heap/allocs:bytes")
			least := leastGrowth(total-allocated, time.Since(tunedAt), minGrowthBytes)
			allocated = total
			p := percent(live, max(least, uint64(max(goal-float64(live), 0))))
			// Near the machine's limit, the heap must be collected before it has grown past it.
			p = min(p, int(max(100*(Limit()/limitShare)/max(live, runtimeLeastBytes), leastPercent)))
			goal, tunedAt = float64(live)+float64(max(live, runtimeLeastBytes))*float64(p)/100, time.Now()
			debug.SetGCPercent(p)
			// Nothing refers to the new object, so the next collection calls back.
			runtime.AddCleanup(new(*byte), tune, struct{}{})
		}
	}
	before := debug.SetGCPercent(100)
	tune(struct{}{})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		stopped = true
		debug.SetGCPercent(before)
	}
}

// leastGrowth spares a quiet process the memory that only a busy one needs to be collected seldom.
// It at most doubles at each collection, so a short burst does not count as being busy.
func leastGrowth(allocatedBytes uint64, during time.Duration, whenBusy uint64) uint64 {
	wanted := float64(allocatedBytes) * quietPeriod.Seconds() / max(during, quietPeriod/2).Seconds()
	return min(max(uint64(wanted), quietGrowthBytes), whenBusy)
}

func percent(liveBytes, minGrowthBytes uint64) int {
	growth := min(max(liveBytes, minGrowthBytes), maxGrowthBytes)
	return int(max(100*growth/max(liveBytes, runtimeLeastBytes), minPercent))
}

// scannedBytes is what the runtime applies the percentage to.
func scannedBytes() uint64 {
	return sum("/gc/heap/live:bytes", "/gc/scan/stack:bytes", "/gc/scan/globals:bytes")
}

func sum(names ...string) (total uint64) {
	for _, name := range names {
		sample := []metrics.Sample{{Name: name}}
		metrics.Read(sample)
		total += sample[0].Value.Uint64()
	}
	return total
}
