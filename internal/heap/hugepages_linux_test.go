package heap

import (
	"runtime"
	"syscall"
	"testing"
)

func TestAskingForHugePagesMakesLittleMemoryResident(t *testing.T) {
	peakKiB := func() int64 {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			t.Fatal(err)
		}
		return usage.Maxrss
	}
	runtime.GC() // Its own buffers come first.
	// The heap now ends in pages that were used and are free, which is where a large block would start.
	used := make([]byte, 32<<20)
	runtime.KeepAlive(used)
	runtime.GC()
	before := peakKiB()
	UseHugePages()
	if grownMiB := (peakKiB() - before) >> 10; grownMiB > 256 {
		t.Errorf("the peak of resident memory grew by %d MiB", grownMiB)
	}
}
