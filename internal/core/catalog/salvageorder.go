package catalog

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file keeps a salvage in order with removals of rows. A removal is a deletion of rows, a drop of cells, or a drop
// of the table.
//
// A salvage repeats only ingests, and always as the table's newest writes. Two things can then go wrong, and the
// salvage stops at each:
//
//   - The lost history deleted the key k, and then wrote k again. If the write were salvaged first, the operator's
//     repeat of the deletion would remove it. So the deletion must be repeated first.
//   - The lost history wrote k, and the adopted history has since deleted k. Salvaging the write would bring a
//     deleted row back. So it needs the operator's consent.

// A table remembers this many drops of cells.
const maxDrops = 64

// The ends of the obstacles that a request can lift.
const addAsNewest = "add --as-newest"

// noteDrop precedes an operator's drop of cells.
func (ap *applier) noteDrop(t *Table, cells *tampv1.Cells, fingerprint uint64) {
	if ap.Level() < wire.Level4 {
		return
	}
	ap.history.noteRepeat(t, "", cells)
	d := ap.changeDeletions(t)
	d.LastRequest = table.Mix(fingerprint, t.state.Revision, ap.lastCounter, uint64(ap.timeMs))
	d.ForgotDrops = d.ForgotDrops || len(d.Drops) == maxDrops
	d.Drops = append(slices.Clip(d.Drops[max(0, len(d.Drops)+1-maxDrops):]), &tampv1.Deletion{Number: d.Last, Request: d.LastRequest, Cells: table.CloneMessage(cells)})
}

// compareTables notes in a new list how its table differs between the local history and this one, which is being adopted.
func (ap *applier) compareTables(local *Catalog, list *wire.LostIngests) {
	lost, adopted := local.state.tables.peek(TableID(list.Ingests[0].Table)), ap.tables.peek(ap.tables.byName[list.Spec.GetName()])
	hadDropped := func(history *shardState, id TableID) bool {
		shared, known := ap.history.sharesTable(local, id)
		if known && !shared {
			return false
		}
		t := history.tables.peek(id)
		list.Unsure = !known && history.tables.forgotten(id)
		return history.tables.forgotten(id) || t != nil && t.state.Dropped && t.state.Spec.GetName() == list.Spec.GetName()
	}
	switch list.Removals = lost.state.Removals(); {
	case adopted == nil:
		// An operator brings it back for the salvage. But the new table will not know of the old one's last removals.
		if list.Absent = true; hadDropped(ap.shardState, lost.state.TableID) && ap.tables.hasTable(lost.state.TableID) {
			last := ap.tables.peek(lost.state.TableID).state.Deletions.GetLastRequest()
			list.Dropped = last != 0 && table.CountThrough(list.Removals, last) == 0
		}
		return
	case hadDropped(&local.state, adopted.state.TableID):
		list.Predecessor = uint64(adopted.state.TableID)
	case hadDropped(ap.shardState, lost.state.TableID):
		list.Successor = uint64(adopted.state.TableID)
	}
	list.AdoptedRemoval = adopted.state.Deletions.GetLastRequest()
	for _, shared := range slices.Backward(adopted.state.Removals()) {
		// One that is open again looks lost to an operator, who may repeat it.
		if n := table.CountThrough(list.Removals, shared.Request); n > 0 && (!isOpen(shared) || isOpen(list.Removals[n-1])) {
			list.Removals, list.AfterRemoval = list.Removals[n:], shared.Request
			break
		}
	}
}

// noteDropOfTable precedes one. That of a list's predecessor only repeats a lost drop, and an unfinished table has had no write.
func (hist *shardHistory) noteDropOfTable(t *Table) {
	if hist.Level() < wire.Level4 || t.Phase().Unfinished() != "" {
		return
	}
	for i, list := range salvage.get(hist.parts).GetLists() {
		madeInVain := list.Absent && t.state.LastPosition == 0 && t.state.Deletions.GetLastRequest() == 0
		if list.Spec.GetName() == t.state.Spec.GetName() && list.Predecessor != uint64(t.state.TableID) && !madeInVain {
			had := salvage.get(hist.parts)
			next := &wire.Salvage{Lists: slices.Clone(had.Lists), LastNumber: had.LastNumber, Unlisted: had.Unlisted}
			next.Lists[i] = withIngests(list, list.Ingests)
			next.Lists[i].Dropped = true
			salvage.set(hist.parts, next)
		}
	}
}

// isSuccessor reports whether the table has taken the name of the list's own, which was dropped.
func (p *prospect) isSuccessor() bool {
	return p.list.Dropped || uint64(p.state.TableID) == p.list.Successor
}

// IsSalvagedCopy reports whether a salvage committed an ingest, which then has its original's id.
func IsSalvagedCopy(in *wire.Ingest) bool {
	return in.Id != table.Mix(uint64(in.Incarnation), in.Counter)
}

// withIngests returns a list like another.
func withIngests(list *wire.LostIngests, ingests []*wire.Ingest) *wire.LostIngests {
	return &wire.LostIngests{
		Number: list.Number, Spec: list.Spec, Ingests: ingests, WritesGivenUp: list.WritesGivenUp, Predecessor: list.Predecessor, Successor: list.Successor,
		Removals: list.Removals, AfterRemoval: list.AfterRemoval, AdoptedRemoval: list.AdoptedRemoval, Dropped: list.Dropped, Absent: list.Absent, Unsure: list.Unsure,
		GuardedVersion: list.GuardedVersion,
	}
}

// misplacedCopy says why a batch of a table's restore cannot go into this table, or returns "".
func (p *prospect) misplacedCopy(in *wire.Ingest) string {
	switch {
	case rules.RestoredFrom(in.Producer) == 0:
	case p.list.Spec.GetRestoring() != "":
		return `it is part of a restore of the table that had not ended: repeat that with "tamp table restore"`
	case in.Sequence == 1 && p.state.LastPosition > 0:
		return `it is part of a restore of the table, whose rows may count twice beside those that it has now. Repeat "tamp table restore" if they are missing, and give this up`
	case in.Sequence == 1:
		return `it is part of a restore of the table, which also brought sequences and joined windows: drop the empty table, and repeat "tamp table restore". ` +
			`If its backup is gone, fetch the uploads, add them with "tamp put", and give this up`
	}
	return ""
}

// outOfOrder says which removal of rows a lost ingest would undo, or be undone by. It returns "" if there is none.
func (p *prospect) outOfOrder(in *wire.Ingest) string {
	switch {
	case uint64(p.state.TableID) == p.list.Predecessor && p.list.Unsure:
		return "it may have come after the table was dropped and made again. If the lost changes include that, repeat it first. Otherwise keep the table, and " + table.AddUndoDeletions
	case uint64(p.state.TableID) == p.list.Predecessor:
		return `it came after the table was dropped and made again, which was lost too. Repeat that first: "tamp resume TABLE --deleting", the drop, ` +
			"and the creation or the restore. To keep the dropped table instead, and put these rows in it, " + table.AddUndoDeletions
	case p.isSuccessor():
		return "its table has since been dropped, and another has its name. To put these rows in that one, " + table.AddUndoDeletions
	}
	later, lacking, forgotten := p.removalsAround(in)
	if numbers := table.DeletionsAmong(later); len(numbers) > 0 {
		return table.UndoesDeletions(numbers)
	}
	for _, d := range later {
		if p.state.Touches(in, d.Cells) {
			return fmt.Sprintf("it may be older than %s, and bring back its rows. To go ahead, %s, and then repeat that", describeRemoval(d), table.AddUndoDeletions)
		}
	}
	if forgotten {
		return fmt.Sprintf("cells have been dropped over %d times since, and it may bring back their rows. To go ahead, %s, and then repeat those drops", maxDrops, table.AddUndoDeletions)
	}
	for _, d := range lacking {
		switch {
		case !p.state.Touches(in, d.Cells):
		case p.state.HasPaused(d):
			return fmt.Sprintf(`it came after deletion %d, which is open again and paused. A repeat of that would take these rows: first run "tamp resume TABLE --retention", or %s`,
				d.Number, table.AddUndoDeletions)
		default:
			return fmt.Sprintf("it came after %s, which was lost too, and would take these rows if it were repeated later. Repeat that first. If it is no longer wanted, %s",
				describeRemoval(d), table.AddUndoDeletions)
		}
	}
	return ""
}

// removalsAround returns those that the table has had and an ingest did not follow, and those that it followed and the table lacks.
// It also reports whether the table has forgotten some of the first kind.
func (p *prospect) removalsAround(in *wire.Ingest) (later, lacking []*tampv1.Deletion, forgotten bool) {
	after, all := in.AfterDeletion, p.state.Removals()
	followed := p.list.Removals[:table.CountThrough(p.list.Removals, after)]
	if lacking = slices.Clone(followed); len(lacking) > 0 {
		after = p.list.AfterRemoval
	}
	first, firstRepeat := table.CountThrough(all, after), table.CountThrough(all, p.list.AdoptedRemoval)
	for i, d := range all[first:] {
		repeated := slices.IndexFunc(lacking, func(lost *tampv1.Deletion) bool {
			return first+i >= firstRepeat && repeats(d, lost)
		})
		switch {
		case table.TookNothing(d) || table.CountThrough(followed, d.Request) > 0:
		case repeated >= 0:
			lacking = slices.Delete(lacking, repeated, repeated+1)
		default:
			later = append(later, d)
		}
	}
	lacking = slices.DeleteFunc(lacking, func(d *tampv1.Deletion) bool {
		return table.IsCancelled(d) || table.CountThrough(all, d.Request) > 0 && !p.state.HasPaused(d)
	})
	return later, lacking, p.state.Deletions.GetForgotDrops() && !slices.ContainsFunc(all[:first], table.IsDrop)
}

// repeats reports whether two removals are sure to be alike. An earlier release's door cut a long description short, with no hash.
func repeats(d, lost *tampv1.Deletion) bool {
	return d.Description == lost.Description && !strings.HasSuffix(d.Description, "...") && table.IsDrop(d) == table.IsDrop(lost) && proto.Equal(d.Cells, lost.Cells)
}

func isOpen(d *tampv1.Deletion) bool { return d.State == tampv1.DeletionState_DELETION_STATE_OPEN }

func describeRemoval(d *tampv1.Deletion) string {
	text := "the drop of all rows"
	if !table.IsDrop(d) {
		text = fmt.Sprintf("the deletion of rows (%s)", d.Description)
	}
	if d.Cells.Partition != nil {
		text += fmt.Sprintf(" in partition %q", d.Cells.GetPartition())
	}
	if d.Cells.MinWindow != nil {
		text += fmt.Sprint(" from window ", d.Cells.GetMinWindow())
	}
	if d.Cells.MaxWindow != nil {
		text += fmt.Sprint(" through window ", d.Cells.GetMaxWindow())
	}
	return text
}

// A Consent says which ingests of one list a request to give up covers. The operator has seen only the first obstacle. So
// an ingest that an option would let in is forgotten only if that one named the same option.
type Consent struct {
	// Blind is set if the first obstacle may be another than the operator saw.
	Blind bool
	first string
}

// Covers takes each obstacle in turn.
func (c *Consent) Covers(obstacle string) bool {
	if c.first == "" {
		c.first = obstacle
	}
	for _, option := range []string{table.AddUndoDeletions, addAsNewest} {
		if strings.Contains(obstacle, option) && (c.Blind || !strings.Contains(c.first, option)) {
			return false
		}
	}
	return true
}
