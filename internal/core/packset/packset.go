// Package packset holds a shard's records of packs: which files of each have committed, and how many of those some table still knows.
// A file is known while it is live, dropped, kept for a backup or waiting as garbage. Package catalog has the rules that change them.
package packset

import (
	"math/bits"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/wire"
)

// A Record is made when a pack's first file commits, and goes when the pack has been deleted.
type Record struct {
	packname.Pack
	// Owner is the credential that committed the first file.
	Owner uint64
	// Known counts the files that some table knows, and tableSum adds up their tables' ids.
	Known    uint32
	tableSum uint64
	// A count would not do. One file that committed twice, under two tokens, would then hide another that has yet to commit.
	committed [packname.MaxFiles / 64]uint64
}

// HasCommitted reports whether the file with a number has ever committed.
func (r *Record) HasCommitted(number uint32) bool { return r.committed[number/64]>>(number%64)&1 != 0 }

func (r *Record) countCommitted() (n uint32) {
	for _, word := range r.committed {
		n += uint32(bits.OnesCount64(word))
	}
	return n
}

// IsComplete reports whether every file of the pack has committed.
func (r *Record) IsComplete() bool { return r.countCommitted() == r.Files }

// LastTable returns the table that has the pack's one known file, or 0 if the pack has more or none.
func (r *Record) LastTable() wire.TableID {
	if r.Known != 1 {
		return 0
	}
	return wire.TableID(r.tableSum)
}

// A Set is a shard's records, in the order of their first tokens. It belongs to one goroutine.
type Set struct {
	// emptied repeats the records that have no known file.
	all, emptied *btree.BTreeG[Record]
	totals
}

// totals are sums over the records: of their hashes, of their packs' sizes, and of their own sizes when saved.
type totals struct{ digest, packBytes, savedBytes uint64 }

// New returns an empty set.
func New() *Set {
	// A node is copied at its first change after each Frozen, so nodes are small.
	options := btree.Options{NoLocks: true, Degree: 8}
	less := func(a, b Record) bool { return a.Compare(b.Pack) < 0 }
	return &Set{all: btree.NewBTreeGOptions(less, options), emptied: btree.NewBTreeGOptions(less, options)}
}

// Frozen returns a copy that any goroutine may read.
func (s *Set) Frozen() *Set { return &Set{s.all.Copy(), s.emptied.Copy(), s.totals} }

// Len counts the records.
func (s *Set) Len() int { return s.all.Len() }

// EmptiedLen counts the records that have no known file.
func (s *Set) EmptiedLen() int { return s.emptied.Len() }

// PackBytes returns the size of all their packs.
func (s *Set) PackBytes() uint64 { return s.packBytes }

// Digest covers every record, and is 0 if there is none.
func (s *Set) Digest() uint64 { return s.digest }

// Find returns a pack's record.
func (s *Set) Find(p packname.Pack) (Record, bool) { return s.all.Get(Record{Pack: p}) }

// Oldest returns the record with the lowest first token.
func (s *Set) Oldest() (Record, bool) { return s.all.Min() }

// Emptied yields the records that have no known file, oldest first.
func (s *Set) Emptied(yield func(Record) bool) { s.emptied.Scan(yield) }

// Commit counts a file that has become live in a table. The file's pack must have its incarnation.
func (s *Set) Commit(f packname.File, owner uint64, table wire.TableID) {
	r, found := s.Find(f.Pack)
	if !found {
		r = Record{Pack: f.Pack, Owner: owner}
	}
	r.committed[f.Number/64] |= 1 << (f.Number % 64)
	r.Known, r.tableSum = r.Known+1, r.tableSum+uint64(table)
	s.put(r)
}

// Forget counts a file that a table no longer knows, and returns its pack's record.
// It panics unless the file was counted, since any count might then be too low, and a pack be deleted too early.
func (s *Set) Forget(f packname.File, table wire.TableID) Record {
	r, _ := s.Find(f.Pack)
	if r.Known == 0 || !r.HasCommitted(f.Number) {
		panic("the packed file " + f.Name() + " was collected, but is not counted as known")
	}
	r.Known, r.tableSum = r.Known-1, r.tableSum-uint64(table)
	s.put(r)
	return r
}

// Remove takes out a pack's record, unless the pack has a known file.
func (s *Set) Remove(p packname.Pack) {
	if r, emptied := s.emptied.Delete(Record{Pack: p}); emptied {
		s.all.Delete(r)
		s.subtract(&r)
	}
}

func (s *Set) put(r Record) {
	old, replaced := s.all.Set(r)
	if s.add(&r); replaced {
		s.subtract(&old)
	}
	if r.Known == 0 {
		s.emptied.Set(r)
	} else if replaced && old.Known == 0 {
		s.emptied.Delete(r)
	}
}

func totalsOf(r *Record) totals {
	var space [maxRecordBytes]byte
	saved := r.append(space[:0])
	return totals{hashOf(saved), uint64(r.Bytes), uint64(len(saved))}
}

func (t *totals) add(r *Record) {
	of := totalsOf(r)
	*t = totals{t.digest + of.digest, t.packBytes + of.packBytes, t.savedBytes + of.savedBytes}
}

func (t *totals) subtract(r *Record) {
	of := totalsOf(r)
	*t = totals{t.digest - of.digest, t.packBytes - of.packBytes, t.savedBytes - of.savedBytes}
}
