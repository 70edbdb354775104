package dispatch

import (
	"slices"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestABacklogThatHasWaitedMergesWider(t *testing.T) {
	for name, c := range map[string]struct {
		fanIn        uint32
		files        int
		bytes        uint64
		waits        time.Duration
		jobs, passes int
	}{
		"with idle slots":          {10, 100, 1, 0, 11, 2},
		"a complete block":         {10, 100, 20, widenAfter, 1, 1},
		"one that is not complete": {10, 35, 1, widenAfter, 1, 1},
		"several tiers":            {2, 64, 1, widenAfter, 1, 1},
		"too many runs for a job":  {10, 1000, 1, widenAfter, 11, 2},
		"too many bytes":           {10, 100, 21, widenAfter, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, &tampv1.Policy{FanIn: c.fanIn, FullRunBytes: 1001}, "t")
			r.ingest("t", 0, slices.Repeat([]uint64{c.bytes}, c.files)...)
			r.pass(c.waits)
			if c.jobs == 0 {
				if n := len(inputs(r.start())); n != int(c.fanIn) {
					t.Fatalf("a job has %d runs", n)
				}
				return
			}
			if jobs := r.drain(); jobs != c.jobs || r.rewritten != uint64(c.passes*c.files)*c.bytes || r.runs() != 1 {
				t.Fatalf("%d jobs wrote %d bytes, and left %d runs", jobs, r.rewritten, r.runs())
			}
		})
	}
}

func TestAWideMergeLeavesNoneOfItsBlocksCountedAsWaiting(t *testing.T) {
	r := newRig(t, nil, "t")
	r.ingest("t", 0, ones(120)...)
	r.pass(widenAfter)
	if r.start(); r.formats[0].ready.blockBytes != 20 {
		t.Fatalf("%+v is ready", r.formats[0].ready)
	}
}

func TestWorkersThatLagNeverRewriteMoreThanPromptOnes(t *testing.T) {
	for _, batch := range []int{1, 8, 10, 25, 40, 125} {
		r := newRig(t, nil, "t")
		for range 1000 / batch {
			r.ingest("t", 0, ones(batch)...)
			r.pass(widenAfter)
			r.drain()
		}
		if r.rewritten > 3000 || r.runs() != 1 {
			t.Errorf("in batches of %d, %d bytes were written and %d runs left", batch, r.rewritten, r.runs())
		}
	}
}
