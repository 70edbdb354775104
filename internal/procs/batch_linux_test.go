package procs

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAWorkerIsABatchProcessUntilItStops(t *testing.T) {
	now := func() *unix.SchedAttr {
		attr, err := unix.SchedGetAttr(0, 0)
		if err != nil {
			t.Skipf("this system does not tell a thread's policy: %v", err)
		}
		return attr
	}
	before := now()
	if before.Policy != unix.SCHED_NORMAL {
		t.Skip("the test was started under another policy")
	}
	stop := FitWorker(1)
	during := now()
	stop()
	if during.Policy != unix.SCHED_BATCH || during.Nice != before.Nice {
		t.Errorf("a worker has policy %d and nice %d, want %d and %d", during.Policy, during.Nice, unix.SCHED_BATCH, before.Nice)
	}
	if after := now(); after.Policy != before.Policy {
		t.Errorf("the policy stayed %d", after.Policy)
	}
}
