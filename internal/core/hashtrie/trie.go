// Package hashtrie maps hashes to small values, on disk.
//
// Hashes have no locality, so a tree of pages would rewrite a page for each. Here every node has entries of its own.
// A new entry joins the root. A node that is then too full passes to one child all the entries that belong there: the
// child on the new entry's way down. So entries sink in batches, and a change reads only what a look-up of its hash does.
// An entry hides any with its hash further down.
package hashtrie

import (
	"cmp"
	"slices"
	"sort"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/segment"
)

const (
	digitBits = 4
	fanOut    = 1 << digitBits
	// About 6 KiB. The deepest nodes can have only fanOut, so they are never full.
	fullEntries = 256
)

// A Value is what a hash maps to. The zero Value stands for none.
type Value [2]uint64

type entry struct {
	hash  uint64
	value Value
}

// A Trie belongs to its pager's goroutine.
type Trie struct {
	root  link
	count uint64
	// Nodes of an earlier epoch belong to a frozen copy too, and are copied before a change.
	epoch uint64
	pager *pager.Pager // Nil in a frozen copy, which has view instead.
	view  pager.View
}

// A link leads to a node that is either saved or in memory, or to none.
type link struct {
	saved segment.Ref
	dirty *node
}

type node struct {
	epoch    uint64
	entries  []entry // By rising hash.
	children [fanOut]link
}

// New returns an empty Trie.
func New(p *pager.Pager) Trie { return Trie{pager: p} }

// Frozen returns a copy that any goroutine may read. If a read of the disk fails, it panics with a pager.ReadError.
func (t *Trie) Frozen() Trie {
	t.epoch++
	return Trie{root: t.root, count: t.count, view: t.pager.View()}
}

// Len counts the hashes that have a value.
func (t *Trie) Len() uint64 { return t.count }

func digit(hash uint64, depth int) int { return int(hash << (digitBits * depth) >> (64 - digitBits)) }

func find(entries []entry, hash uint64) (int, bool) {
	return slices.BinarySearchFunc(entries, hash, func(e entry, hash uint64) int { return cmp.Compare(e.hash, hash) })
}

// Get returns a hash's value.
func (t *Trie) Get(hash uint64) Value {
	for l, depth := t.root, 0; l != (link{}); depth++ {
		if n := l.dirty; n != nil {
			if i, found := find(n.entries, hash); found {
				return n.entries[i].value
			}
			l = n.children[digit(hash, depth)]
			continue
		}
		it := t.read(l.saved)
		if i := sort.Search(it.len(), func(i int) bool { return it.hash(i) >= hash }); i < it.len() && it.hash(i) == hash {
			return it.entry(i).value
		}
		l = it.child(digit(hash, depth))
	}
	return Value{}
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
	sinking := []entry{{hash, v}}
	for l, depth := &t.root, 0; len(sinking) > 0; depth++ {
		n := t.own(l)
		before := len(n.entries)
		n.entries, sinking = overlay(n.entries, sinking), nil
		if len(n.entries) > fullEntries {
			first, end := stretch(n.entries, depth, digit(hash, depth))
			sinking = slices.Clone(n.entries[first:end])
			n.entries, l = slices.Delete(n.entries, first, end), &n.children[digit(hash, depth)]
		}
		t.pager.AddDirty((len(n.entries) - before) * entryBytes)
	}
	return old
}

// overlay changes older.
func overlay(older, newer []entry) []entry {
	for _, e := range newer {
		if i, found := find(older, e.hash); found {
			older[i] = e
		} else {
			older = slices.Insert(older, i, e)
		}
	}
	return older
}

// stretch finds those of a node's entries that belong to one child.
func stretch(entries []entry, depth, child int) (first, end int) {
	from := func(child int) int {
		return sort.Search(len(entries), func(i int) bool { return digit(entries[i].hash, depth) >= child })
	}
	return from(child), from(child + 1)
}

// own returns a link's node, which may then be changed.
func (t *Trie) own(l *link) *node {
	if l.dirty != nil && l.dirty.epoch == t.epoch {
		return l.dirty
	}
	n := t.copyOf(*l)
	if n.epoch = t.epoch; l.dirty == nil {
		t.pager.AddDirty(n.bytes())
		t.pager.Free(l.saved)
	}
	*l = link{dirty: n}
	return n
}

func (t *Trie) copyOf(l link) *node {
	switch {
	case l.dirty != nil:
		return &node{entries: slices.Clone(l.dirty.entries), children: l.dirty.children}
	case l.saved.IsZero():
		return &node{}
	}
	return t.read(l.saved).unpack()
}

// All yields the hashes that have a value, rising.
func (t *Trie) All(yield func(uint64, Value) bool) { t.each(t.root, 0, nil, yield) }

func (t *Trie) each(l link, depth int, above []entry, yield func(uint64, Value) bool) bool {
	if l == (link{}) {
		return !slices.ContainsFunc(above, func(e entry) bool { return e.value != Value{} && !yield(e.hash, e.value) })
	}
	n := t.copyOf(l)
	entries := overlay(n.entries, above)
	for i, child := range n.children {
		if first, end := stretch(entries, depth, i); !t.each(child, depth+1, entries[first:end], yield) {
			return false
		}
	}
	return true
}
