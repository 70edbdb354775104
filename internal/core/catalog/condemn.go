package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// This file decides when a replaced file may be deleted. The danger is a later restore: it goes on from the log that
// the store has, which is a few seconds behind, and in which the file may still be live. So deleting takes three steps:
//
//  1. Condemn. A log entry says that a table's garbage up to some number is to go. This is final: no restore to a
//     past time and no other command makes those files live again.
//  2. Settle. The leader saves that entry to the store in a link, and lists the store to see that no other copy of
//     the cluster has written after the link. Every later recovery then includes the entry.
//  3. Delete. Only now does the collector see the files.
//
// Suppose that a merge replaces the file a, and that the shard deleted a before the store had the merge. If all disks
// were then lost, the restored table would list a, which is gone. With the three steps, any state that a restore can
// reach has the merge, and so does not need a.

// One command condemns at most this many removals of a table.
const condemnStepRemovals = 1 << 16

func init() {
	register[*wire.Command_Condemn]((*wire.Command).GetCondemn, command[*wire.Condemn]{
		check: unchecked[*wire.Condemn], tableID: (*wire.Condemn).GetTable, apply: (*applier).condemn,
		needs: func(la *lookahead, req *wire.Condemn) {
			if t := la.tables.table(TableID(req.GetTable())); t != nil {
				t.state.Garbage.Queue().Need(req.GetThrough()-1, req.GetThrough())
			}
		},
	})
}

// Condemnations returns a function that any goroutine may call. It reads the garbage which has fallen due, in up to
// limit tables, and returns the commands that condemn it.
func (rd *Reader) Condemnations(limit int) func() []*wire.Command {
	var tables []func() *wire.Condemn
	if !rd.history.deletingStopped() && rd.HasStore() {
		for t := range rd.dueTables {
			if t.state.Garbage.Last() > t.state.CondemnedThrough() && rd.history.mayCondemnMore(t) {
				tables = append(tables, rd.condemnationOf(t))
			}
		}
	}
	return func() (commands []*wire.Command) {
		for i := 0; i < len(tables) && len(commands) < limit; i++ {
			if req := tables[i](); req.Through > 0 {
				commands = append(commands, &wire.Command{Op: &wire.Command_Condemn{Condemn: req}})
			}
		}
		return commands
	}
}

func (rd *Reader) condemnationOf(t *Table) func() *wire.Condemn {
	req := &wire.Condemn{Table: uint64(t.state.TableID), Incarnation: rd.Incarnation()}
	records, condemned, due := *t.state.Garbage.Queue(), t.state.CondemnedThrough(), rd.holds.dueOf(t)
	records.Freeze(rd.pager.View())
	records.Cache()
	return func() *wire.Condemn {
		for number, packed := range records.After(condemned) {
			if number > condemned+condemnStepRemovals || !due.Covers(garbage.Parse(packed)) {
				break
			}
			req.Through = number
		}
		return req
	}
}

// AllCondemned reports whether no garbage is left to condemn, apart from that of tables which a pause or a pin holds up.
func (rd *Reader) AllCondemned() bool {
	all := true
	rd.tables.dueGarbage.Reverse(func(head table.TimedID) bool {
		t := rd.tables.wakeBriefly(TableID(head.ID))
		all = t.state.CondemnedThrough() >= t.state.Garbage.Last()
		return all
	})
	return all
}

// AwaitingLink counts the removals that are condemned, and cannot go until a link has that, in the tables of some condemnations.
func (rd *Reader) AwaitingLink(condemnations []*wire.Command) (removals uint64) {
	for _, cmd := range condemnations {
		if t := rd.tables.wakeBriefly(TableID(cmd.GetCondemn().GetTable())); t != nil {
			removals += t.state.Condemned.GetThrough() - min(t.state.Condemned.GetThrough(), rd.history.deletableThrough(t))
		}
	}
	return removals
}

// mayCondemnMore is false while an earlier condemnation's link is on its way. Adding to that would keep it waiting for ever.
func (hist *shardHistory) mayCondemnMore(t *Table) bool {
	link := t.state.Condemned.GetLink()
	return link == hist.chain.Next() || hist.chain.IsAgreed(link)
}

// dueThrough reports whether the removals up to a number are due. Their times and stamps only rise, so it reads just the last.
func (ap *applier) dueThrough(t *Table, number uint64) bool {
	for _, packed := range t.state.Garbage.PackedAfter(number - 1) {
		return ap.holds.dueOf(t).Covers(garbage.Parse(packed))
	}
	return false
}

func (ap *applier) condemn(req *wire.Condemn) *wire.Outcome {
	t := ap.tables.table(TableID(req.GetTable()))
	if t == nil || req.GetIncarnation() != ap.Incarnation() || t.state.DeletingPaused || ap.history.deletingStopped() || !ap.history.mayCondemnMore(t) {
		return &wire.Outcome{}
	}
	if through := req.GetThrough(); through > t.state.CondemnedThrough() && ap.dueThrough(t, through) {
		ap.touch(t)
		passed, _ := slices.BinarySearch(t.state.Condemned.GetAhead(), through+1)
		t.state.Condemned = &wire.Condemned{Through: through, Link: ap.history.chain.Next(), Earlier: ap.history.deletableThrough(t), Ahead: t.state.Condemned.GetAhead()[passed:]}
		// In a full store, a link is written only when one is wanted. And an entry that names a link counts as no change since.
		if ap.history.chain.GetFull() || ap.history.cut != nil && ap.Level() >= wire.Level4 {
			ap.history.wantLink()
		}
	}
	return &wire.Outcome{}
}

// deletableThrough returns the number of the last removal that every later history will have condemned too.
func (hist *shardHistory) deletableThrough(t *Table) uint64 {
	switch {
	case !hist.HasStore():
		return t.state.Garbage.Last()
	case hist.chain.IsAgreed(t.state.Condemned.GetLink()):
		return t.state.Condemned.GetThrough()
	}
	return t.state.Condemned.GetEarlier()
}
