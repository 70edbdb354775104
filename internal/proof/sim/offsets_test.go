package sim

import (
	"io"
	"slices"
	"strings"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestOffsets(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, "1-36", func(seed uint64, trace io.Writer) Result {
		w := newWorld(seed, trace)
		if seed%2 == 0 {
			w.planDisasters()
		}
		if w.planOffsets(); seed%3 == 0 {
			w.planPacks()
		}
		return w.result(seed, t.Name())
	})
	if summary != nil {
		demandStates(t, summary, []string{
			"checked: commits with offsets", "checked: wrong offsets", "commit: VERDICT_KIND_DUPLICATE", "commit: VERDICT_KIND_SEQUENCE_USED",
			"a pack has several ingests",
		})
	}
}

// Few seeds of TestOffsets leave a takeover anything to salvage. Here a copy of the cluster and its original keep taking the store from each other.
func TestOffsetsThroughSalvages(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, "1-32", func(seed uint64, trace io.Writer) Result {
		w := newWorld(seed, trace)
		w.planDisasters()
		w.planOffsets()
		w.plan.disasters = slices.DeleteFunc(disasters(), func(d disaster) bool {
			return !slices.Contains([]string{"an image starts at once", "a takeover", "a salvage"}, d.name)
		})
		return w.result(seed, t.Name())
	})
	if summary != nil {
		demandStates(t, summary, []string{"checked: commits with offsets", "ingests salvaged"})
	}
}

// The planted bug is a door that asks only for offsets to rise: it begins each commit where the furthest so far has ended.
func TestOffsetsThatNeedOnlyRiseAreCaught(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 10; seed++ {
		w, furthest := newWorld(seed, nil), uint64(0)
		w.planOffsets()
		w.plan.tables = w.plan.tables[:1]
		w.plan.tamper = func(call *tampv1.Call) {
			if o := call.GetCommit().GetOffsets(); o.GetTo() > furthest {
				o.From, furthest = furthest, o.To
			}
		}
		if err := w.result(seed, t.Name()).Err; err != nil && strings.Contains(err.Error(), "input replayed") {
			return
		}
	}
	t.Fatal("no seed noticed the records that were added twice")
}
