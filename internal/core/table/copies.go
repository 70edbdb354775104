package table

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Of a copy's deletions, only the latest are described.
const maxCopysDeletions = 16

// SourceTable returns the table that this one was restored from, or 0. An import or a clone brings the producers of another cluster.
func (t *State) SourceTable() wire.TableID {
	source := rules.RestoredFrom(t.Spec.GetRestoring())
	if source == 0 && t.ImportedRuns == 0 {
		source = t.Producers.restoredFrom()
	}
	return source
}

func (t *State) AsListedCopy() *wire.Copy {
	return &wire.Copy{Shown: &tampv1.TableCopy{Id: uint64(t.TableID), Table: t.Spec.GetName(), Source: uint64(t.SourceTable())}}
}

func (t *State) ShownDeletions() (all []*tampv1.Deletion) {
	for _, d := range t.AllDeletions() {
		all = append(all, t.ShowDeletion(d))
	}
	return all
}

func (t *State) WithDeletions(line *tampv1.TableCopy) *tampv1.TableCopy {
	latest := t.ShownDeletions()
	latest = slices.Clone(latest[max(0, len(latest)-maxCopysDeletions):])
	return &tampv1.TableCopy{
		Id: uint64(t.TableID), Table: t.Spec.GetName(), Source: line.Source, Follows: line.Follows, Early: line.Early,
		Deletions: latest, Unlisted: t.Deletions.GetLast() - uint64(len(latest)),
	}
}

// UndoneAmong takes the deletions that a table remembers, and returns those that came after a past state of it.
func (t *State) UndoneAmong(present *tampv1.DeletionList) *tampv1.UndoneDeletions {
	undone, had := &tampv1.UndoneDeletions{Table: t.Spec.GetName()}, t.AllDeletions()
	last, later := t.Deletions.GetLast(), uint64(0)
	for _, d := range present.GetDeletions() {
		if last = max(last, d.Number); d.Number > t.Deletions.GetLast() {
			later++
		}
		if d.Number > t.Deletions.GetForgotten() && IndexOfRequest(had, d.Request) < 0 && !TookNothing(d) {
			undone.Deletions = append(undone.Deletions, d)
		}
	}
	for _, d := range present.GetOfSuccessors() {
		if !TookNothing(d) {
			undone.Deletions = append(undone.Deletions, d)
		}
	}
	undone.Unlisted = last - t.Deletions.GetLast() - later + present.GetUnlisted()
	if abandoned := present.GetAbandoned(); uint64(t.Version) < abandoned.GetVersion() {
		for _, d := range abandoned.Deletions {
			if d.Number > t.Deletions.GetForgotten() && IndexOfRequest(had, d.Request) < 0 {
				undone.Deletions = append(undone.Deletions, d)
			}
		}
		undone.Unlisted += abandoned.Unlisted
	}
	return undone
}

// UndoneByCopy returns the deletions whose rows a copy of this past state may have, given those of the table now.
func (im *Image) UndoneByCopy(present *tampv1.DeletionList) *tampv1.UndoneDeletions {
	undone := im.state.UndoneAmong(present)
	for i, d := range im.state.Deletions.GetOpen() {
		shown := im.state.ShowDeletion(d)
		if im.IsFollowed(d) {
			shown.Description += " (do not repeat this one: it was still open, and a repeat would also delete the rows that were written after it; choose a later state)"
		}
		undone.Deletions = slices.Insert(undone.Deletions, i, shown)
	}
	return undone
}

// IsFollowed reports whether any run has been added since an open deletion was requested.
func (im *Image) IsFollowed(d *wire.SavedDeletion) bool { return im.state.LastPosition > FenceOf(d) }
