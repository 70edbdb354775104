//go:build !race

package threadstack

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
)

// dataKiB returns what a limit on data counts.
func dataKiB(t *testing.T) (kib int) {
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	_, field, _ := strings.Cut(string(status), "VmData:")
	if _, err := fmt.Sscan(field, &kib); err != nil {
		t.Fatal(err)
	}
	return kib
}

func TestThreadsTakeLittleOfALimitOnData(t *testing.T) {
	const threads = 150
	before, done := dataKiB(t), make(chan struct{})
	defer close(done)
	var started sync.WaitGroup
	started.Add(threads)
	for range threads {
		go func() {
			runtime.LockOSThread() // So that it keeps a thread to itself, as a slow read of the disk does.
			started.Done()
			<-done
		}()
	}
	started.Wait()
	if grownMiB := (dataKiB(t) - before) >> 10; grownMiB > 128 {
		t.Errorf("%d threads take %d MiB", threads, grownMiB)
	}
}
