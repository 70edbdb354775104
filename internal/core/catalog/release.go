package catalog

import (
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/core/table"
)

// This file frees the files that a backup was keeping, once that backup has expired or been deleted.
//
// A pass over the tables turns each kept file into garbage, unless another backup names the file too. The file's delete
// delay starts only then, which protects a reader that opened the backup just before it ended. A shard may have very
// many tables, so the pass goes in steps, each of which is a log entry.

const (
	// A step looks at about this many files. A table counts as some, since it may take a read.
	releaseStepFiles     = 8192
	releaseFilesPerTable = 16
)

// A release is one table's part in a step: how many records it takes off the front of each queue.
type release struct {
	lingering, recent uint64
	// The lingering records that the pass has still to look at afterwards.
	left uint64
	cost int
}

// planRelease only reads. It fills the release as it goes, so a Try that is abandoned shows how far it got.
func (hs *holdSet) planRelease(t *Table, budget int, r *release) {
	*r = release{left: t.state.Kept.Lingering.Len(), cost: releaseFilesPerTable}
	if b := hs.backups; b.ReleaseFrom == uint64(t.state.TableID) && b.ReleaseLeft > 0 {
		r.left = min(r.left, b.ReleaseLeft-1)
	}
	if r.left > 0 {
		for k := range t.state.Kept.Lingering.EachRuns {
			if r.lingering, r.left, r.cost = r.lingering+1, r.left-1, r.cost+max(1, int(k.Count())); r.left == 0 || r.cost >= budget {
				break
			}
		}
	}
	if r.cost >= budget {
		return
	}
	for k := range t.state.Kept.Recent.EachRuns {
		if k.Last > hs.backups.HighestEnded {
			return
		}
		if r.recent, r.cost = r.recent+1, r.cost+max(1, int(k.Count())); r.cost >= budget {
			return
		}
	}
}

func (la *lookahead) needsOfRelease() {
	if la.holds.backups.ReleaseFrom == 0 {
		return
	}
	budget := releaseStepFiles
	for t := range la.tablesOf(&la.tables.keeping, TableID(la.holds.backups.ReleaseFrom-1)) {
		var r release
		if !la.pager.Try(func() { la.holds.planRelease(t, budget, &r) }) {
			// Reading twice as far each time takes few tries, however small the chunks are.
			t.state.Kept.Lingering.Need(0, t.state.Kept.Lingering.Dropped()+2*r.lingering)
			t.state.Kept.Recent.Need(0, t.state.Kept.Recent.Dropped()+2*r.recent)
		}
		if budget -= r.cost; budget <= 0 {
			return
		}
	}
}

// releaseKept takes a step. It takes none in an entry that has moved the pass already, since the needs were those of another.
func (ap *applier) releaseKept() {
	b, budget := ap.holds.backups.Backups, releaseStepFiles
	if b.ReleaseFrom == 0 || ap.holds.backups.PassMovedIn == ap.entries {
		return
	}
	ap.holds.backups.PassMovedIn = ap.entries
	for {
		var next TableID
		ap.tables.keeping.Ascend(TableID(b.ReleaseFrom), func(id TableID) bool {
			next = id
			return false
		})
		if next == 0 {
			b.ReleaseFrom, b.ReleaseLeft = 0, 0
			return
		}
		t, r := ap.tables.wakeBriefly(next), release{}
		ap.holds.planRelease(t, budget, &r)
		ap.releaseFront(t, &t.state.Kept.Lingering, r.lingering)
		ap.releaseFront(t, &t.state.Kept.Recent, r.recent)
		if r.cost < budget || t.state.Kept.Files == 0 {
			ap.followKeepers(t, true)
		}
		if r.lingering+r.recent > 0 {
			ap.noteIfSpent(t) // Bridges leave no garbage.
		}
		if budget -= r.cost; budget <= 0 {
			b.ReleaseFrom, b.ReleaseLeft = uint64(next), r.left+1
			return
		}
		b.ReleaseFrom, b.ReleaseLeft = uint64(next)+1, 0
	}
}

// releaseFront takes records off a queue. Those that a hold still names linger.
func (ap *applier) releaseFront(t *Table, q *table.KeptQueue, records uint64) {
	ap.takeKept(t, q, records, func(k table.KeptRuns) {
		if k.NamedBy(ap.holds.backups.Holds) {
			ap.addKept(t, &t.state.Kept.Lingering, k)
		} else {
			by, packed := k.Parse()
			ap.discard(t, ap.leavingRuns.read(packed, nil, nil), by)
		}
	})
}

func (rd *Reader) checkKept(t *Table) error {
	var files, bytes uint64
	passed := rd.holds.backups.ReleaseFrom == 0 || TableID(rd.holds.backups.ReleaseFrom) > t.state.TableID
	for k := range t.state.Kept.All {
		if files, bytes = files+k.Count(), bytes+k.Bytes(); passed && !k.NamedBy(rd.holds.backups.Holds) {
			return fmt.Errorf("it keeps files for backups %d to %d, which are gone", k.First, k.Last)
		}
	}
	if files != t.state.Kept.Files || bytes != t.state.Kept.Bytes {
		return fmt.Errorf("it keeps %d files of %d bytes for backups, but counts %d of %d", files, bytes, t.state.Kept.Files, t.state.Kept.Bytes)
	}
	if rd.tables.keeping.Contains(t.state.TableID) != (t.state.Kept.Records() > 0) {
		return errors.New("the index of tables that keep files for backups is wrong about it")
	}
	return nil
}
