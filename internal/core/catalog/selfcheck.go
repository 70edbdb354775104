package catalog

// HasChangedInMemory reports whether a table differs from its last digest, though no entry has changed it since.
// The next digest that visits it has the replica outvoted. Until then, this keeps a read from answering by it.
func (c *Catalog) HasChangedInMemory(t *Table) bool {
	return !t.undigested && !t.asleep && t.digested != c.digestOf(t)
}
