package catalog

import (
	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/table"
)

func (c *Catalog) garbageOf(t *Table) *table.GarbageFacts {
	return &table.GarbageFacts{Image: t.state.ImageWith(t.state.RunList.FrozenOutputs()), NumberedIn: c.Incarnation(), Dueness: c.dueOf(t), Deletable: c.deletableThrough(t), Claim: c.oldClaimOn(t.state.TableID), Holds: c.backups.Holds}
}

func (c *Catalog) dueOf(t *Table) table.Dueness {
	keptSinceMs, _ := c.editionsOf(t.state.TableID)
	due := table.Dueness{BeforeMs: min(c.dueBeforeMs(), keptSinceMs-1), OldestPin: c.oldestReprieve(t)}
	if pin, ok := t.pins.Min(); ok {
		due.OldestPin = min(due.OldestPin, pin)
	}
	return due
}

// deletingStopped reports whether the shard may delete nothing, because its state is in doubt.
func (c *Catalog) deletingStopped() bool { return !c.chain.MayDelete() || len(c.Diverged()) > 0 }

// DeletingWaits reports whether a table's files must stay for now, even those that an earlier view called garbage.
func (c *Catalog) DeletingWaits(id TableID) bool {
	t := c.peek(id)
	return c.deletingStopped() || t != nil && t.state.DeletingPaused
}

// DueGarbage returns up to limit tables that have garbage to delete, the longest due first.
func (c *Catalog) DueGarbage(limit int) (due []*table.GarbageFacts) {
	if c.deletingStopped() {
		return nil
	}
	for t := range c.dueTables {
		if c.deletableThrough(t) > t.state.Garbage.Collected() {
			if due = append(due, c.garbageOf(t)); len(due) == limit {
				break
			}
		}
	}
	return due
}

// dueTables yields the tables whose oldest garbage is due, condemned or not, the longest due first.
// It sets aside those that a pause or a pin holds up, so that later calls need not pass them again.
func (c *Catalog) dueTables(yield func(*Table) bool) {
	var blocked []table.TimedID
	c.dueGarbage.Scan(func(head table.TimedID) bool {
		if head.TimeMs > c.dueBeforeMs() {
			return false
		}
		if c.waitingSince(head) > c.dueBeforeMs() {
			return true
		}
		t := c.table(TableID(head.ID))
		if t.garbageBlocked() {
			blocked = append(blocked, head)
			return true
		}
		return yield(t)
	})
	for _, head := range blocked {
		c.dueGarbage.Delete(head)
		c.blockedGarbage.Set(head)
	}
}

// garbageBlocked reports whether a pause or a pin keeps the table's oldest garbage.
func (t *Table) garbageBlocked() bool {
	if pin, pinned := t.pins.Min(); pinned && !t.state.DeletingPaused {
		oldest, ok := t.state.Garbage.Oldest()
		return ok && oldest.Stamp >= pin
	}
	return t.state.DeletingPaused
}

// unblockGarbage follows the end of a pause or a pin.
func (c *Catalog) unblockGarbage(t *Table) {
	if head, ok := t.state.GarbageHead(); ok && !t.garbageBlocked() {
		c.blockedGarbage.Delete(head)
		c.dueGarbage.Set(head)
	}
}

// garbageOverdueMs returns how long the oldest garbage has been due, or 0 if none is.
func (c *Catalog) garbageOverdueMs() (overdue uint64) {
	for _, heads := range []*btree.BTreeG[table.TimedID]{c.dueGarbage, c.blockedGarbage} {
		heads.Scan(func(head table.TimedID) bool {
			sinceMs := c.waitingSince(head)
			if sinceMs <= c.dueBeforeMs() {
				overdue = max(overdue, 1, uint64(c.dueBeforeMs()-sinceMs))
			}
			return sinceMs != head.TimeMs
		})
	}
	return overdue
}

// OldestDue returns when the oldest garbage that waits only for the collector was removed, and the latest such time that is due.
func (c *Catalog) OldestDue() (removedMs, dueBeforeMs int64, found bool) {
	for t := range c.dueTables {
		head, _ := t.state.GarbageHead()
		return c.waitingSince(head), c.dueBeforeMs(), true
	}
	return 0, c.dueBeforeMs(), false
}

// HeldGarbage returns the tables that have held garbage. One whose deleting is paused is among them until the causes are mended.
func (c *Catalog) HeldGarbage() []*table.GarbageFacts {
	var held []*table.GarbageFacts
	for t := range c.tablesOf(&c.holding, 0) {
		if (!t.state.DeletingPaused || t.state.Garbage.Totals().HeldFiles > 0) && !c.deletingStopped() {
			held = append(held, c.garbageOf(t))
		}
	}
	return held
}
