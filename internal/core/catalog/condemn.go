package catalog

import (
	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/wire"
)

// Garbage is deleted in three steps. An entry condemns it, for good: no table takes those files back. A link with that
// entry is settled, so that every later history has the entry too. Only then does the collector see the files.

// One command condemns at most this many removals of a table.
const condemnStepRemovals = 1 << 16

func init() {
	register[*wire.Command_Condemn]((*wire.Command).GetCondemn, command[*wire.Condemn]{
		check: unchecked[*wire.Condemn], tableID: (*wire.Condemn).GetTable, apply: (*Catalog).condemn,
	})
}

// Condemnations returns the commands that condemn the garbage which has fallen due, in up to limit tables.
func (c *Catalog) Condemnations(limit int) (commands []*wire.Command) {
	if c.deletingStopped() || !c.HasStore() {
		return nil
	}
	for t := range c.dueTables {
		if through := c.dueThrough(t, t.garbage.Last()); through > t.condemnedThrough() && c.mayCondemnMore(t) {
			op := &wire.Command_Condemn{Condemn: &wire.Condemn{Table: uint64(t.table), Through: through, Incarnation: c.Incarnation()}}
			if commands = append(commands, &wire.Command{Op: op}); len(commands) == limit {
				break
			}
		}
	}
	return commands
}

// AllCondemned reports whether no garbage is left to condemn, apart from that of tables which a pause or a pin holds up.
func (c *Catalog) AllCondemned() bool {
	all := true
	c.dueGarbage.Reverse(func(head timed) bool {
		t := c.tables.Get(TableID(head.id))
		all = t.condemnedThrough() >= t.garbage.Last()
		return all
	})
	return all
}

// mayCondemnMore is false while an earlier condemnation's link is on its way. Adding to that would keep it waiting for ever.
func (c *Catalog) mayCondemnMore(t *Table) bool {
	link := t.condemned.GetLink()
	return link == c.chain.Next() || c.chain.IsAgreed(link)
}

// dueThrough returns the last of the next removals that is due, up to a number.
func (c *Catalog) dueThrough(t *Table, limit uint64) uint64 {
	through, due := t.condemnedThrough(), c.dueOf(t)
	limit = min(limit, through+condemnStepRemovals)
	for number, packed := range t.garbage.PackedAfter(through) {
		if number > limit || !due.covers(garbage.Parse(packed)) {
			break
		}
		through = number
	}
	return through
}

func (c *Catalog) condemn(req *wire.Condemn) *wire.Outcome {
	t := c.tables.Get(TableID(req.GetTable()))
	if t == nil || req.GetIncarnation() != c.Incarnation() || t.deletingPaused || c.deletingStopped() || !c.mayCondemnMore(t) {
		return &wire.Outcome{}
	}
	if through := c.dueThrough(t, req.GetThrough()); through > t.condemnedThrough() {
		c.touch(t)
		t.condemned = &wire.Condemned{Through: through, Link: c.chain.Next(), Earlier: c.deletableThrough(t)}
		if c.chain.GetFull() {
			c.wantLink() // In a full store, a link is written only when one is wanted.
		}
	}
	return &wire.Outcome{}
}

// condemnedThrough returns the number of the last removal that is condemned.
func (t *tableState) condemnedThrough() uint64 {
	return max(t.condemned.GetThrough(), t.garbage.Collected())
}

// deletableThrough returns the number of the last removal that every later history will have condemned too.
func (c *Catalog) deletableThrough(t *Table) uint64 {
	switch {
	case !c.HasStore():
		return t.garbage.Last()
	case c.chain.IsAgreed(t.condemned.GetLink()):
		return t.condemned.GetThrough()
	}
	return t.condemned.GetEarlier()
}

// Uncondemned yields the path of every file that the table has had and could take back.
func (t *tableState) Uncondemned(yield func(string) bool) {
	for from, name := range t.needed {
		if !yield(t.path(from, name)) {
			return
		}
	}
	for _, packed := range t.garbage.PackedAfter(t.condemnedThrough()) {
		for from, name := range garbage.Parse(packed).Files {
			if !yield(t.path(from, name)) {
				return
			}
		}
	}
}
