package catalog

import (
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A checksum covers a busy table between one entry and the next, as its digest covers a quiet one. It is taken at every
// commit, so it has only what decides how a listing is read. The runs have their own sums.
type checksum struct {
	// spec is nil until an entry has changed the table.
	spec         *tampv1.TableSpec
	sum, specSum uint64
	// A checksum is open while an entry changes the table. One that is broken stays so.
	open, broken bool
}

// openChecksum goes with touch. What changes a table outside an entry, such as a load or a rewind, leaves it with no checksum.
func (d *digests) openChecksum(t *Table) {
	if s := &t.checksum; !d.inEntry {
		*s = checksum{}
	} else if !s.open {
		s.open, s.broken = true, s.broken || s.spec != nil && s.sum != t.state.Checksum()
		d.openChecksums = append(d.openChecksums, t)
	}
}

// closeChecksums ends an entry.
func (d *digests) closeChecksums() {
	for _, t := range d.openChecksums {
		s := &t.checksum
		if s.spec != t.state.Spec {
			s.broken = s.broken || s.spec != nil && s.specSum != d.hash(s.spec)
			s.spec, s.specSum = t.state.Spec, d.hash(t.state.Spec)
		}
		s.sum, s.open = t.state.Checksum(), false
	}
	d.openChecksums, d.inEntry = slices.Delete(d.openChecksums, 0, len(d.openChecksums)), false
}

// HasChangedInMemory reports whether something other than an entry has changed a table.
// The next digest that visits it has the replica outvoted. Until then, this keeps a read from answering by it.
func (st *Storage) HasChangedInMemory(t *Table) bool {
	return !t.undigested && !t.asleep && t.digested != st.tables.digestOf(t) || st.failsChecksum(t)
}

func (st *Storage) failsChecksum(t *Table) bool {
	s := &t.checksum
	return s.broken || s.spec != nil && !s.open && (s.sum != t.state.Checksum() || s.specSum != st.digests.hash(t.state.Spec))
}
