package level2

// garbageBlocked reports whether a pause or a pin keeps the table's oldest garbage.
func (t *Table) garbageBlocked() bool {
	if pin, pinned := t.pins.Min(); pinned && !t.deletingPaused {
		oldest, ok := t.garbage.Oldest()
		return ok && oldest.Stamp >= pin
	}
	return t.deletingPaused
}

// unblockGarbage follows the end of a pause or a pin.
func (c *Catalog) unblockGarbage(t *Table) {
	if head, ok := t.garbageHead(); ok && !t.garbageBlocked() {
		c.blockedGarbage.Delete(head)
		c.dueGarbage.Set(head)
	}
}
