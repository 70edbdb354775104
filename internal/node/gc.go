package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

const (
	// A small heap may grow by this much between collections, or it would be collected constantly.
	minHeapGrowthBytes = 256 << 20
	// A large heap grows by this much, or by minGCPercent if that is more. It never doubles.
	maxHeapGrowthBytes = 2 << 30
	minGCPercent       = 30
	// The runtime scales its 4 MiB least heap by the percentage, so more would overshoot the growth.
	maxGCPercent = 100 * minHeapGrowthBytes / (4 << 20)
)

// TuneGC fits the whole process's garbage collection to its live heap, after each collection and
// until stop is called. It does nothing if GOGC or GOMEMLIMIT is set.
func TuneGC() (stop func()) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return func() {}
	}
	var (
		mu      sync.Mutex
		stopped bool
		tune    func(struct{})
	)
	tune = func(struct{}) {
		mu.Lock()
		defer mu.Unlock()
		if !stopped {
			debug.SetGCPercent(gcPercent(readMetric(liveHeapMetric) + readMetric(stacksMetric) + readMetric(globalsMetric)))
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

func gcPercent(liveBytes uint64) int {
	growth := min(max(liveBytes, minHeapGrowthBytes), maxHeapGrowthBytes)
	return int(min(max(100*growth/max(liveBytes, 1), minGCPercent), maxGCPercent))
}

const (
	liveHeapMetric = "/gc/heap/live:bytes"
	stacksMetric   = "/gc/scan/stack:bytes"
	globalsMetric  = "/gc/scan/globals:bytes"
	threadsMetric  = "/sched/threads/total:threads"
)

func readMetric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
