package dispatch

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	coretable "github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A merge whose cuts no worker does is given up, which frees its runs. If it was a rewrite, it is then planned without cuts.

const (
	// A merge waits until no cutter has asked for this long.
	cutterPatience = 10 * time.Minute
	// A leader hears of idle workers only once it offers them a job. If it has heard of no cutter, a merge that can do
	// without cuts waits only this long for one.
	firstCutterPatience = 300 * time.Millisecond
)

// A cutterWait is the time at which to ask again whether a table's cuts wait in vain.
type cutterWait struct {
	table *table
	until time.Duration
}

// setCutsAside notes a table that leaves the queue while it has jobs with cut keys.
func (d *Dispatcher) setCutsAside(t *table) {
	if d.dueCut(t) != nil {
		t.listForCutters()
		d.waitingForCutters = append(d.waitingForCutters, t)
	}
}

// giveUpWithoutCutters follows the planning of an entry's grants, so that it takes no lease from a cutter that has just come.
func (d *Dispatcher) giveUpWithoutCutters() {
	for n := 0; n < maxMisses && len(d.cutterWaits) > 0 && d.cutterWaits[0].until <= d.now; n++ {
		t := d.cutterWaits[0].table
		d.cutterWaits[0], d.cutterWaits = cutterWait{}, d.cutterWaits[1:]
		t.awaitsCutter, d.waitingForCutters = false, append(d.waitingForCutters, t)
	}
	for _, t := range d.waitingForCutters {
		if d.giveUpCuts(t); d.dueCut(t) != nil && !t.awaitsCutter {
			t.awaitsCutter, d.cutterWaits = true, append(d.cutterWaits, cutterWait{t, d.now + firstCutterPatience})
		}
	}
	d.waitingForCutters = nil
	d.giveUpWithoutSlicers()
}

// giveUpCuts ends a table's merges that wait in vain, up to the first that does not.
func (d *Dispatcher) giveUpCuts(t *table) {
	var ended *catalog.Merge
	for w := d.dueCut(t); w != nil && t.unsettled == 0; w = d.dueCut(t) {
		if w.Merge() != ended {
			if !d.waitsInVain(t.format, w) {
				return
			}
			ended = w.Merge()
			d.cancel(t, w)
		}
		delete(d.retries.due, w.ID)
	}
}

// cancel gives up the merge of a waiting part.
func (d *Dispatcher) cancel(t *table, w *waitingJob) {
	delete(d.retries.due, w.ID)
	cancel := &tampv1.CancelJobRequest{Table: t.Spec().GetName(), Job: uint64(w.ID)}
	d.decisions = append(d.decisions, &wire.Command{Op: &wire.Command_CancelJob{CancelJob: cancel}})
}

func (d *Dispatcher) waitsInVain(f *format, w *waitingJob) bool {
	if d.now-f.cutterSeen < cutterPatience {
		if f.hadCutter || w.needsCutter || d.now-w.since < firstCutterPatience {
			return false
		}
		if w.needsCutter = !doesWithoutCuts(w.Merge()); w.needsCutter {
			return false
		}
	}
	return !w.Merge().HasRunningPart()
}

// beginsUncut reports whether a merge that a chore has started should have no cuts.
func (d *Dispatcher) beginsUncut(m *catalog.Merge) bool {
	f := d.formatOf(m.Table)
	return !f.lastClaimCuts && (d.now-f.cutterSeen >= cutterPatience || !f.hadCutter && doesWithoutCuts(m))
}

// doesWithoutCuts reports whether each of a merge's islands is within the size of an ordinary job. It reads all their files.
func doesWithoutCuts(m *catalog.Merge) bool {
	return m.State().GetPartBytes() == 0 && !slices.ContainsFunc(catalog.Islands(m.Runs()), func(island coretable.Island) bool {
		return len(island.Files) > 1 && (oversized(m.Table.Spec().GetPolicy(), island.Bytes) || island.PackedBytes > rules.MaxJobPackedBytes)
	})
}
