package catalog

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file keeps the repeat of a lost removal from taking later rows. A removal is a deletion of rows or a drop of cells.
//
// Say that the user u1 was deleted, and then signed up again. A restore goes back to before both, and the writer replays the new u1
// at once. If the operator now repeated the deletion, it would take the new row with the old one, and no replay would bring that back.
//
// So from level 6 a shard remembers the removals that a restore or a takeover has undone. Once a writer has committed to the cells of one,
// its repeat needs consent. Writers are not held back instead, since a restore is often meant to undo a removal for good.
// A table's removals are forgotten when its deleting is resumed, which ends the recovery.

// A shard remembers this many. Others can be repeated unasked.
const maxLostRemovals = 1 << 15

var lostRemovals = registerRecord[wire.LostRemovals]("lost removals", nil)

// lostRemovalsOf returns where a table's lie among all, which are by rising id.
func lostRemovalsOf(all []*wire.LostRemoval, t *Table) (first, end int) {
	byTable := func(r *wire.LostRemoval, id uint64) int { return cmp.Compare(r.Table, id) }
	first, _ = slices.BinarySearchFunc(all, uint64(t.state.TableID), byTable)
	end, _ = slices.BinarySearchFunc(all, uint64(t.state.TableID)+1, byTable)
	return first, end
}

// changeLostRemovals gives a function a copy of a table's list, whose items it must not change.
func (hist *shardHistory) changeLostRemovals(t *Table, change func([]*wire.LostRemoval) []*wire.LostRemoval) {
	all := lostRemovals.get(hist.parts).GetRemovals()
	first, end := lostRemovalsOf(all, t)
	own := change(slices.Clone(all[first:end]))
	if own = own[:min(len(own), maxLostRemovals-len(all)+end-first)]; slices.Equal(own, all[first:end]) {
		return
	}
	next := &wire.LostRemovals{Removals: slices.Concat(all[:first], own, all[end:])}
	if len(next.Removals) == 0 {
		next = nil
	}
	lostRemovals.set(hist.parts, next)
}

// noteLostRemovals is for a table that a recovery has given another state than the one which had these removals.
func (hist *shardHistory) noteLostRemovals(t *Table, had []*tampv1.Deletion) {
	if hist.Level() < wire.Level6 {
		return
	}
	kept := t.state.Removals()
	hist.changeLostRemovals(t, func(own []*wire.LostRemoval) []*wire.LostRemoval {
		for _, d := range had {
			if !table.IsCancelled(d) && !slices.ContainsFunc(own, func(r *wire.LostRemoval) bool { return r.Request == d.Request }) {
				own = append(own, &wire.LostRemoval{Table: uint64(t.state.TableID), Request: d.Request, Cells: d.Cells, Description: xxhash.Sum64String(d.Description)})
			}
		}
		return slices.DeleteFunc(own, func(r *wire.LostRemoval) bool { return table.CountThrough(kept, r.Request) > 0 })
	})
}

// inheritLostRemovals notes, in a state that is being adopted, the removals that only the local one has.
func (ap *applier) inheritLostRemovals(local *Catalog) {
	if ap.Level() < wire.Level6 {
		return
	}
	for lost := range local.state.tables.TablesAfter(0) {
		if id, listed := ap.tables.byName[lost.state.Spec.GetName()]; listed && !lost.state.Dropped && lost.state.Deletions != nil {
			ap.history.noteLostRemovals(ap.tables.peek(id), lost.state.Removals())
		}
	}
}

// overtakeLostRemovals follows a writer's commit of some packed runs.
func (hist *shardHistory) overtakeLostRemovals(t *Table, runs string) {
	all := lostRemovals.get(hist.parts).GetRemovals()
	if len(all) == 0 {
		return
	}
	overtakes := func(r *wire.LostRemoval) bool { return !r.Overtaken && t.state.RunsTouch(runs, r.Cells) }
	if first, end := lostRemovalsOf(all, t); !slices.ContainsFunc(all[first:end], overtakes) {
		return
	}
	hist.changeLostRemovals(t, func(own []*wire.LostRemoval) []*wire.LostRemoval {
		for i, r := range own {
			if overtakes(r) {
				own[i] = &wire.LostRemoval{Table: r.Table, Request: r.Request, Cells: r.Cells, Description: r.Description, Overtaken: true}
			}
		}
		return own
	})
}

// isRepeatedBy returns a test of whether a lost removal is just like another. A drop has no description.
func isRepeatedBy(description string, cells *tampv1.Cells) func(*wire.LostRemoval) bool {
	return func(r *wire.LostRemoval) bool {
		return r.Description == xxhash.Sum64String(description) && proto.Equal(r.Cells, cells)
	}
}

// refuseRepeat returns the refusal of a removal, or nil.
func (hist *shardHistory) refuseRepeat(t *Table, description string, cells *tampv1.Cells, laterRowsToo bool) *wire.Outcome {
	all := lostRemovals.get(hist.parts).GetRemovals()
	first, end := lostRemovalsOf(all, t)
	if i := slices.IndexFunc(all[first:end], isRepeatedBy(description, cells)); i < 0 || laterRowsToo || !all[first+i].Overtaken {
		return nil
	}
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
		"a recovery has undone this very removal, and writers have since committed to its cells of table %q. A repeat would take their rows too, "+
			"also those that were first written after the removal. If it should, add --later-rows-too (later_rows_too in the API). "+
			"If some must stay, save them first, and write them again afterwards", t.state.Spec.GetName())
}

// noteRepeat follows any removal. It forgets the lost ones that are just like it, since none of those has anything left to take.
func (hist *shardHistory) noteRepeat(t *Table, description string, cells *tampv1.Cells) {
	hist.changeLostRemovals(t, func(own []*wire.LostRemoval) []*wire.LostRemoval {
		return slices.DeleteFunc(own, isRepeatedBy(description, cells))
	})
}

func (hist *shardHistory) forgetLostRemovals(t *Table) {
	hist.changeLostRemovals(t, func([]*wire.LostRemoval) []*wire.LostRemoval { return nil })
}
