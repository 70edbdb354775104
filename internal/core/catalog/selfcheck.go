package catalog

import (
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A seal covers a busy table between one entry and the next, as its digest covers a quiet one. It is taken at every
// commit, so it has only what decides how a listing is read. The runs have their own sums.
type seal struct {
	// spec is nil until an entry has changed the table.
	spec         *tampv1.TableSpec
	sum, specSum uint64
	// A seal is open while an entry changes the table. One that is broken stays so.
	open, broken bool
}

// unseal goes with touch. What changes a table outside an entry, such as a load or a rewind, leaves it with no seal.
func (d *digests) unseal(t *Table) {
	if s := &t.seal; !d.inEntry {
		*s = seal{}
	} else if !s.open {
		s.open, s.broken = true, s.broken || s.spec != nil && s.sum != t.state.SealSum()
		d.unsealed = append(d.unsealed, t)
	}
}

// sealTables ends an entry.
func (d *digests) sealTables() {
	for _, t := range d.unsealed {
		s := &t.seal
		if s.spec != t.state.Spec {
			s.broken = s.broken || s.spec != nil && s.specSum != d.hash(s.spec)
			s.spec, s.specSum = t.state.Spec, d.hash(t.state.Spec)
		}
		s.sum, s.open = t.state.SealSum(), false
	}
	d.unsealed, d.inEntry = slices.Delete(d.unsealed, 0, len(d.unsealed)), false
}

// HasChangedInMemory reports whether something other than an entry has changed a table.
// The next digest that visits it has the replica outvoted. Until then, this keeps a read from answering by it.
func (c *Catalog) HasChangedInMemory(t *Table) bool {
	return !t.undigested && !t.asleep && t.digested != c.digestOf(t) || c.breaksSeal(t)
}

func (c *Catalog) breaksSeal(t *Table) bool {
	s := &t.seal
	return s.broken || s.spec != nil && !s.open && (s.sum != t.state.SealSum() || s.specSum != c.digests.hash(t.state.Spec))
}
