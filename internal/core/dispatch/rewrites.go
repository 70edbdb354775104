package dispatch

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	humanize "github.com/dustin/go-humanize"

	"github.com/quarrystone/tamp/internal/core/catalog"
	coretable "github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A rewrite's jobs wait with their table's others, and take their turns as the parts of any merge. When the claim of a worker
// that lacks their capability finds nothing else there, the table is set aside and offered under that capability's name.
// Slices need a capability too, and are handled in the same way.

// rewriteJobs gives each kind of rewrite its kind of job. A slice has no rewrite.
var rewriteJobs = [...]jobKind{
	wire.RewriteKind_REWRITE_KIND_NONE: isSlice, wire.RewriteKind_REWRITE_KIND_DELETE: deletesRows, wire.RewriteKind_REWRITE_KIND_FOLD: foldsRows,
	// Every worker of a table with packs can copy a file out of one, so that is a plain job.
	wire.RewriteKind_REWRITE_KIND_UNPACK: 0,
	// So is one that only gives a file the table's new columns.
	wire.RewriteKind_REWRITE_KIND_ADD_COLUMNS: 0,
}

// kindOfRewrite returns 0 for a job that needs no capability of its own.
func kindOfRewrite(j *catalog.Job) jobKind {
	if kind := rewriteJobs[j.RewriteKind()]; kind != isSlice || j.Slice() != nil {
		return kind
	}
	return 0
}

func capabilityFor(t *catalog.Table, rewrite int) string {
	if rewriteJobs[rewrite] == isSlice {
		return t.SliceCapability()
	}
	return t.RewriteCapability(wire.RewriteKind(rewrite))
}

func (by taker) undeclaredRewrites(t *catalog.Table) (kinds jobKind) {
	if by.declared == nil || t.OpenMerges() == 0 {
		return 0
	}
	for rewrite, kind := range rewriteJobs {
		if kind != 0 && !slices.Contains(by.declared, capabilityFor(t, rewrite)) {
			kinds |= kind
		}
	}
	return kinds
}

// asideRewrites are the tables, one or more, that wait for a capability.
type asideRewrites struct {
	capability string
	tables     []*table
	// For how long no worker that declares it has asked, as of some time. See giveUpWithoutSlicers.
	unasked, countedAt time.Duration
}

// setRewritesAside notes a table that leaves the queue while it has such jobs.
func (d *Dispatcher) setRewritesAside(t *table) {
	if t.ready.jobs == 0 {
		return
	}
	for rewrite, kind := range rewriteJobs {
		if kind == 0 || cmp.Or(d.firstDue(t, kind), d.firstDue(t, kind|isFailing)) == nil {
			continue
		}
		f, capability := t.format, capabilityFor(t.Table, rewrite)
		if i := slices.IndexFunc(f.forRewriters, func(a *asideRewrites) bool { return a.capability == capability }); i < 0 {
			f.forRewriters = append(f.forRewriters, &asideRewrites{capability, []*table{t}, 0, d.now})
		} else if aside := f.forRewriters[i]; !slices.Contains(aside.tables, t) {
			aside.tables = append(aside.tables, t)
		}
	}
}

// bringRewritesBack puts a table back in the queue for each capability that a worker has.
func (f *format) bringRewritesBack(by *taker) {
	f.forRewriters = slices.DeleteFunc(f.forRewriters, func(aside *asideRewrites) bool {
		if slices.Contains(by.declared, aside.capability) {
			aside.unasked = 0
			if t := popFirst(&aside.tables); t.ready.jobs > 0 {
				t.enqueue()
				by.broughtBack = t
			}
		}
		return len(aside.tables) == 0
	})
}

func (f *format) forgetRewrites(t *table) {
	f.forRewriters = slices.DeleteFunc(f.forRewriters, func(aside *asideRewrites) bool {
		aside.tables = slices.DeleteFunc(aside.tables, func(other *table) bool { return other == t })
		return len(aside.tables) == 0
	})
}

// wantedInPlace returns a part for each file that a rewrite wants.
func wantedInPlace(islands []coretable.Island) (parts []*wire.Part) {
	for i := range islands {
		for _, f := range islands[i].Files {
			if f.Wanted {
				parts = append(parts, f.InPlace(nil))
			}
		}
	}
	slices.SortStableFunc(parts, func(a, b *wire.Part) int { return cmp.Compare(a.GetPosition(), b.GetPosition()) })
	return parts
}

// MayMerge implements catalog.Observer. While workers are idle, a cell is ready only until their next claim.
func (d *Dispatcher) MayMerge(of *catalog.Table, key catalog.Cell) bool {
	t := d.tables[of.ID()]
	if t == nil {
		return d.walking && d.walked < of.ID() && of.Restless()
	}
	c := t.known[key]
	return d.scanning(t) || c != nil && (t.turns.has(c) || c.cold)
}

// Unfenced implements catalog.Observer.
func (d *Dispatcher) Unfenced(of *catalog.Table, first catalog.Cell, last *catalog.Cell) {
	if !of.Planned() {
		return
	}
	d.startScan(newScan(d.table(of), anyWork, cellRange{first, *cmp.Or(last, &catalog.Cell{}), last == nil}))
	d.scanAllForced(of)
}

// explainDeletions describes the oldest that is open, and the latest whose rows have left the listings but not the store.
func (d *Dispatcher) explainDeletions(t *table, found *findings) {
	const kind = tampv1.FindingKind_FINDING_KIND_DELETING_ROWS
	var open []*tampv1.Deletion
	var done *tampv1.Deletion
	for _, deletion := range d.catalog.Deletions(t.Table, 0) {
		if deletion.State == tampv1.DeletionState_DELETION_STATE_OPEN {
			open = append(open, deletion)
		} else if deletion.KeptBy != "" {
			done = deletion
		}
	}
	if len(open) > 0 {
		progress := "is still looking for its files."
		if oldest := open[0]; oldest.FilesLeft != nil {
			progress = fmt.Sprintf("has files left to rewrite: %d (%s).", oldest.GetFilesLeft(), humanize.IBytes(oldest.BytesLeft))
		}
		if _, _, quarantined := t.JobCounts(); quarantined > 0 {
			progress += " It cannot end while a run that it needs is set apart."
		}
		found.add(kind, `Open deletions of rows: %d. Deletion %d %s See "tamp table deletions".`, len(open), open[0].Number, progress)
	}
	if left := time.Duration(done.GetErasedUnixMs()) * time.Millisecond; left > 0 {
		found.add(kind, "Deletion %d is done. Its rows are kept in the store by %s. They go within about %v.", done.Number, done.KeptBy, roundUp(left))
	} else if done != nil {
		found.add(kind, "Deletion %d is done. Its rows are kept in the store by %s.", done.Number, done.KeptBy)
	}
}
