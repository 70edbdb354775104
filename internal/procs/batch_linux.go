package procs

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// runAsBatch keeps the process, when it wakes, from interrupting another on a busy machine. Its share of the
// CPU is the same, and it finds several of the store's answers waiting where it would have woken for each.
func runAsBatch() (undo func()) {
	if !changePolicy(unix.SCHED_NORMAL, unix.SCHED_BATCH) {
		return func() {}
	}
	return func() { changePolicy(unix.SCHED_BATCH, unix.SCHED_NORMAL) }
}

// changePolicy reports whether it changed any thread. It leaves those with a policy that an operator chose.
// Errors are ignored: threads end, and a sandbox may refuse the calls.
func changePolicy(from, to uint32) (changed bool) {
	// A thread inherits its maker's policy, so one made during the first pass may need the second.
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == from {
				attr.Policy = to
				changed = unix.SchedSetAttr(id, attr, 0) == nil || changed
			}
		}
	}
	return changed
}
