// Package hashtrie maps hashes to small values, on disk.
//
// Hashes have no locality, so a tree of pages would read and rewrite a page for each. Here entries are written in sorted
// batches that never change, and each node of a trie has a few. New ones join the root. A node that has grown too large
// merges its batches, and shares the result out among its children. So an entry is written once for each level.
// Each batch has a filter, so looking for an absent hash seldom reads a page.
//
// An entry hides any with its hash in an older batch, or further down.
package hashtrie

import (
	"maps"
	"math/bits"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/pager"
)

const (
	digitBits = 2
	fanOut    = 1 << digitBits
	// Merging so many takes about 2 ms.
	defaultFullEntries = 1 << 15
	// What an entry takes until it is in a batch.
	recentEntryBytes = 48
)

// A Value is what a hash maps to. The zero Value stands for none.
type Value [2]uint64

type entry struct {
	hash  uint64
	value Value
}

// A place names a node: a 1, and then the digits that its hashes begin with.
type place uint64

const root place = 1

func (p place) child(digit uint64) place { return p<<digitBits | place(digit) }

func (p place) nextDigit(hash uint64) uint64 {
	return hash << (bits.Len64(uint64(p)) - 1) >> (64 - digitBits)
}

// share returns those of a node's sorted entries that belong to one child.
func (p place) share(entries []entry, digit uint64) []entry {
	from := func(digit uint64) int {
		return sort.Search(len(entries), func(i int) bool { return p.nextDigit(entries[i].hash) >= digit })
	}
	return entries[from(digit):from(digit+1)]
}

// A Trie belongs to its pager's goroutine.
type Trie struct {
	// The entries that are in no batch yet. Without a disk, that is all of them.
	recent *btree.Map[uint64, Value]
	// Some hashes that Need has lately found to have no value. A command looks for each several times.
	absent map[uint64]bool
	// Each node's batches, oldest first. A list is replaced, never changed. A node's parent is present, though it may have none.
	nodes map[place][]batch
	// The nodes that need a merge, the highest first.
	crowded      []place
	count, taken uint64 // The hashes that have a value, and the last batch's number.
	fullEntries  int

	pager *pager.Pager // Nil in a frozen copy, which has view instead.
	view  pager.View
}

// New returns an empty Trie.
func New(p *pager.Pager) Trie {
	return Trie{pager: p, recent: &btree.Map[uint64, Value]{}, nodes: map[place][]batch{}, fullEntries: defaultFullEntries}
}

// Frozen returns a copy that any goroutine may read. If a read of the disk fails, it panics with a pager.ReadError.
func (t *Trie) Frozen() Trie {
	return Trie{recent: t.recent.Copy(), nodes: maps.Clone(t.nodes), count: t.count, taken: t.taken, view: t.pager.View()}
}

// Len counts the hashes that have a value.
func (t *Trie) Len() uint64 { return t.count }

// Get returns a hash's value.
func (t *Trie) Get(hash uint64) Value {
	if t.absent[hash] {
		return Value{}
	}
	if v, found := t.recent.Get(hash); found {
		return v
	}
	for at := root; ; at = at.child(at.nextDigit(hash)) {
		batches, present := t.nodes[at]
		if !present {
			return Value{}
		}
		for _, b := range slices.Backward(batches) {
			if h := b.headOf(t.read(b.head)); h.mayHave(hash) {
				if v, found := page(t.read(h.pageFor(hash))).find(hash); found {
					return v
				}
			}
		}
	}
}

// Need asks, within a Try, for the cold items that a Get or a Set of some hashes may read. Unlike Get, it does not abandon the Try.
// If none was cold, it returns the hashes that may have a value.
func (t *Trie) Need(hashes []uint64) (mayHave []uint64) {
	wanted := make([]entry, len(hashes))
	for i, hash := range slices.Sorted(slices.Values(hashes)) {
		if _, found := t.recent.Get(hash); found {
			mayHave = append(mayHave, hash)
		}
		wanted[i].hash = hash
	}
	if !t.pager.Try(func() { mayHave = t.need(root, wanted, mayHave) }) {
		return nil
	}
	if len(t.absent) == 0 || len(t.absent) > t.fullEntries {
		t.absent = make(map[uint64]bool, len(hashes))
	}
	for _, hash := range hashes {
		t.absent[hash] = true
	}
	for _, hash := range mayHave {
		delete(t.absent, hash)
	}
	return mayHave
}

// need tries one filter for many hashes at a time, so that its waits for memory overlap.
func (t *Trie) need(at place, wanted []entry, mayHave []uint64) []uint64 {
	batches, present := t.nodes[at]
	if !present || len(wanted) == 0 {
		return mayHave
	}
	for _, b := range batches {
		item, warm := t.peek(b.head)
		if !warm {
			continue
		}
		h := b.headOf(item)
		for _, e := range wanted {
			if h.mayHave(e.hash) {
				t.peek(h.pageFor(e.hash))
				mayHave = append(mayHave, e.hash)
			}
		}
	}
	for digit := range uint64(fanOut) {
		mayHave = t.need(at.child(digit), at.share(wanted, digit), mayHave)
	}
	return mayHave
}

// Set returns the value that the hash had.
func (t *Trie) Set(hash uint64, v Value) (old Value) {
	switch old = t.Get(hash); {
	case old == v:
		return old
	case old == Value{}:
		t.count++
	case v == Value{}:
		t.count--
	}
	delete(t.absent, hash)
	if _, replaced := t.recent.Set(hash, v); !replaced {
		t.pager.AddDirty(recentEntryBytes)
	}
	if t.recent.Len() >= t.fullEntries && t.pager.HasDisk() {
		t.saveRecent()
	}
	return old
}

// All yields the hashes that have a value, rising.
func (t *Trie) All(yield func(uint64, Value) bool) {
	recent := make([]entry, 0, t.recent.Len())
	t.recent.Scan(func(hash uint64, v Value) bool {
		recent = append(recent, entry{hash, v})
		return true
	})
	t.each(root, recent, yield)
}

func (t *Trie) each(at place, above []entry, yield func(uint64, Value) bool) bool {
	batches, present := t.nodes[at]
	if !present {
		for _, e := range above {
			if e.value != (Value{}) && !yield(e.hash, e.value) {
				return false
			}
		}
		return true
	}
	entries := overlay(t.entriesOf(batches), above)
	for digit := range uint64(fanOut) {
		if !t.each(at.child(digit), at.share(entries, digit), yield) {
			return false
		}
	}
	return true
}
