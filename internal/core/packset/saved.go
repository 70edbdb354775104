package packset

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/wire"
)

// A saved set is its records in order. Each is ten varints, and then one for each 64 of its pack's files.
// The digest is made from these bytes, so their form may change only with the level.
const (
	fixedFields    = 10
	maxRecordBytes = (fixedFields + packname.MaxFiles/64) * binary.MaxVarintLen64
)

func hashOf(saved []byte) uint64 { return xxhash.Sum64(saved) }

func (r *Record) words() []uint64 { return r.committed[:(r.Files+63)/64] }

func (r *Record) append(b []byte) []byte {
	for _, n := range [fixedFields]uint64{
		r.First, r.Last - r.First, uint64(r.Incarnation), uint64(r.Shard), uint64(r.Files), uint64(r.Bytes), uint64(r.Serial), r.Owner, uint64(r.Known), r.tableSum,
	} {
		b = binary.AppendUvarint(b, n)
	}
	for _, word := range r.words() {
		b = binary.AppendUvarint(b, word)
	}
	return b
}

// readVarints fills numbers, and returns the bytes that follow them.
func readVarints(b []byte, numbers []uint64) (rest []byte, ok bool) {
	for i := range numbers {
		var size int
		if numbers[i], size = binary.Uvarint(b); size <= 0 {
			return nil, false
		}
		b = b[size:]
	}
	return b, true
}

// Load fills an empty set from what MarshalVT wrote.
func (s *Set) Load(saved []byte) error {
	for len(saved) > 0 {
		var n [fixedFields]uint64
		rest, ok := readVarints(saved, n[:])
		r := Record{Owner: n[7], Known: uint32(n[8]), tableSum: n[9]}
		r.Pack = packname.Pack{First: n[0], Last: n[0] + n[1], Incarnation: uint32(n[2]), Shard: uint32(n[3]), Files: uint32(n[4]), Bytes: uint32(n[5]), Serial: uint32(n[6])}
		if ok = ok && r.Files <= packname.MaxFiles; ok {
			saved, ok = readVarints(rest, r.words())
		}
		if committed := r.countCommitted(); !ok || committed == 0 || committed > r.Files || r.Known > committed {
			return errors.New("the record of a pack is cut short, or its counts cannot be true")
		}
		s.put(r)
	}
	return nil
}

// SizeVT and the next two methods let a frozen set be written as a message is.
func (s *Set) SizeVT() int { return int(s.savedBytes) }

// MarshalVT ends the process if a record has changed in memory.
func (s *Set) MarshalVT() ([]byte, error) {
	b, digest := make([]byte, 0, s.savedBytes), uint64(0)
	s.all.Scan(func(r Record) bool {
		start := len(b)
		b = r.append(b)
		digest += hashOf(b[start:])
		return true
	})
	intact.Check("the records of packs", digest, s.digest)
	return b, nil
}

// MarshalToSizedBufferVT fills the end of b.
func (s *Set) MarshalToSizedBufferVT(b []byte) (int, error) {
	saved, err := s.MarshalVT()
	return copy(b[len(b)-len(saved):], saved), err
}

// Check compares the records with every packed file that the shard's tables know.
func (s *Set) Check(known func(yield func(packname.File, wire.TableID) bool)) (err error) {
	recount := New()
	for f, table := range known {
		had, _ := s.Find(f.Pack)
		if seen, _ := recount.Find(f.Pack); !had.HasCommitted(f.Number) || seen.HasCommitted(f.Number) {
			return fmt.Errorf("table %d has the file %s, which never committed or is known twice", table, f.Name())
		}
		recount.Commit(f, had.Owner, table)
	}
	var sum totals
	emptied := 0
	s.all.Scan(func(r Record) bool {
		counted, _ := recount.Find(r.Pack)
		if indexed, isEmptied := s.emptied.Get(r); counted.Known != r.Known || counted.tableSum != r.tableSum || isEmptied != (r.Known == 0) || isEmptied && indexed != r {
			err = fmt.Errorf("the record %+v has %d known files, and being indexed as emptied is %v", r, counted.Known, isEmptied)
		}
		if sum.add(&r); r.Known == 0 {
			emptied++
		}
		return err == nil
	})
	if err == nil && (sum != s.totals || emptied != s.emptied.Len()) {
		return fmt.Errorf("the records add up to %+v with %d emptied, not %+v with %d", sum, emptied, s.totals, s.emptied.Len())
	}
	return err
}
