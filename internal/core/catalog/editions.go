package catalog

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An engine that loads a published table renews nothing, and the process that answered it may die. So that process first
// takes an edition, which keeps the table's garbage as a pin would, until a time that is fixed at the grant. The door
// answers only once the grant is settled, so every later history keeps it too.
//
// The edition's number is that time. It names the folder of its manifests, which the collector deletes once the clock has passed it.

const (
	// An entry's time may be behind by the clock's lead, and each jump of a leader's monotonic clock may add as much.
	editionSlackMs = 5 * MaxClockLeadMs
	// A shard has at most this many holds. A table that is read all the time has about 14.
	maxEditionHolds = 1 << 17
	// A table's last hold is remembered for so long after its end, to tell when its garbage fell due.
	endedHoldMemoryMs = 3_600_000
)

var editions = registerRecord("editions", func(_ *shardState, all *wire.Editions) error {
	if !slices.IsSortedFunc(all.Holds, func(a, b *wire.EditionHold) int {
		return cmp.Or(cmp.Compare(a.Table, b.Table), min(cmp.Compare(a.SinceMs, b.SinceMs), cmp.Compare(a.UntilMs, b.UntilMs)))
	}) {
		return errors.New("the holds are out of order")
	}
	return nil
})

func init() {
	register[*wire.Command_BeginEdition]((*wire.Command).GetBeginEdition, command[*tampv1.BeginEditionRequest]{
		gate:  (*shardState).RefuseRead,
		check: rules.CheckNamed[*tampv1.BeginEditionRequest], table: (*tampv1.BeginEditionRequest).GetTable, apply: (*applier).beginEdition,
	})
}

// EditionClock returns the time by which editions end. It never runs faster than real time, and those up to this number have ended.
func (hs *holdSet) EditionClock() int64 { return hs.timeMs - editions.get(hs.parts).GetSkippedMs() }

// LastEdition returns the highest number that an edition of the shard has had, or 0.
func (hs *holdSet) LastEdition() int64 { return editions.get(hs.parts).GetLastUntilMs() }

// lastEditionOf returns a number that no edition of a table has had a higher one than. It is 0 if the shard has had none.
func (hs *holdSet) lastEditionOf(t *Table) int64 {
	holds := editions.get(hs.parts).GetHolds()
	if end := firstHoldOf(holds, t.state.TableID+1); end > 0 && TableID(holds[end-1].Table) == t.state.TableID {
		return holds[end-1].UntilMs
	}
	// A hold that is forgotten has ended.
	return min(hs.LastEdition(), hs.EditionClock())
}

// EditionHolds returns those in force, and some that have ended. The list never changes.
func (rd *Reader) EditionHolds() []*wire.EditionHold { return editions.get(rd.parts).GetHolds() }

// EditionPrefixes returns the start of the paths of the editions of each of the shard's incarnations.
func (rd *Reader) EditionPrefixes() (prefixes []string) {
	for _, incarnation := range rd.Incarnations() {
		prefixes = append(prefixes, rules.EditionsPrefix(rd.Settings().GetRoot(), incarnation))
	}
	return prefixes
}

func (ap *applier) beginEdition(req *tampv1.BeginEditionRequest) *wire.Outcome {
	t := ap.tables.Table(req.GetTable())
	if t == nil {
		return noTable(req.GetTable())
	}
	if reason := Unpublished(t.state.Spec); reason != "" {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "%s", reason)
	}
	keepMs := t.state.Spec.GetIceberg().GetKeepMs()
	useMs := keepMs / 2
	hold := &wire.EditionHold{Table: uint64(t.state.TableID), SinceMs: ap.timeMs, UntilMs: ap.holds.EditionClock() + editionSlackMs + int64(useMs+keepMs)}
	holds := ap.holds.holdsWorthKeeping()
	end := firstHoldOf(holds, t.state.TableID+1)
	start := end
	if end > 0 && holds[end-1].Table == hold.Table {
		last := holds[end-1]
		hold.UntilMs = max(hold.UntilMs, last.UntilMs+1)
		if ap.timeMs-last.SinceMs < int64(useMs/4) || hold.UntilMs == last.UntilMs+1 {
			start, hold.SinceMs = end-1, last.SinceMs
		}
	}
	if start == end && len(holds) >= maxEditionHolds {
		return wire.Throttle(rules.MaxWaitMs, "engines are reading too many of the shard's tables: it keeps files for %d editions, which is the limit", len(holds))
	}
	editions.set(ap.parts, &wire.Editions{
		Holds: slices.Replace(holds, start, end, hold), SkippedMs: editions.get(ap.parts).GetSkippedMs(), LastUntilMs: max(ap.holds.LastEdition(), hold.UntilMs),
	})
	name := rules.EditionName{Incarnation: ap.Incarnation(), Number: uint64(hold.UntilMs), Table: t.state.TableID}
	return &wire.Outcome{Edition: &tampv1.Edition{
		TableId: hold.Table, Incarnation: name.Incarnation, Number: name.Number, Folder: name.Folder(ap.Settings().GetRoot()), UseMs: useMs, KeepMs: keepMs,
	}}
}

// holdsWorthKeeping returns a new list of those in force, and of each table's last that ended lately.
func (hs *holdSet) holdsWorthKeeping() []*wire.EditionHold {
	all, now := editions.get(hs.parts).GetHolds(), hs.EditionClock()
	kept := make([]*wire.EditionHold, 0, len(all)+1)
	for i, h := range all {
		followed := i+1 < len(all) && all[i+1].Table == h.Table && all[i+1].UntilMs <= now
		if !followed && h.UntilMs > now-endedHoldMemoryMs {
			kept = append(kept, h)
		}
	}
	return kept
}

func firstHoldOf(holds []*wire.EditionHold, table TableID) int {
	i, _ := slices.BinarySearchFunc(holds, table, func(h *wire.EditionHold, table TableID) int { return cmp.Compare(TableID(h.Table), table) })
	return i
}

// editionsOf returns the shard time from which editions keep a table's garbage, or math.MaxInt64, and any hold that ended before.
func (hs *holdSet) editionsOf(table TableID) (sinceMs int64, ended *wire.EditionHold) {
	holds := editions.get(hs.parts).GetHolds()
	for i := firstHoldOf(holds, table); i < len(holds) && TableID(holds[i].Table) == table; i++ {
		if holds[i].UntilMs > hs.EditionClock() {
			return holds[i].SinceMs, ended
		}
		ended = holds[i]
	}
	return math.MaxInt64, ended
}

// waitingSince returns the time of removal that a table's oldest garbage counts as having. What editions keep is not due,
// and falls due when they end, so that the collector does not seem to be hours behind.
func (rd *Reader) waitingSince(head table.TimedID) int64 {
	sinceMs, ended := rd.holds.editionsOf(TableID(head.ID))
	switch {
	case head.TimeMs >= sinceMs:
		return math.MaxInt64
	case ended != nil && head.TimeMs >= ended.SinceMs:
		return max(head.TimeMs, rd.holds.dueBeforeMs()-(rd.holds.EditionClock()-ended.UntilMs))
	}
	return head.TimeMs
}

// inheritEditions precedes the jump to the local shard's time, in a state that is being adopted.
func (hs *holdSet) inheritEditions(local *Catalog) {
	if editions.get(hs.parts) != nil || editions.get(local.state.parts) != nil {
		next := table.CloneMessage(editions.get(hs.parts))
		next.SkippedMs += max(0, local.state.timeMs-hs.timeMs)
		next.LastUntilMs = max(next.LastUntilMs, local.state.holds.LastEdition())
		editions.set(hs.parts, next)
	}
}
