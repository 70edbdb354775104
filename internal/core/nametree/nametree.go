// Package nametree maps names to short values, on disk and in the order of the names.
//
// It is a B-tree whose nodes are items of segments, and never change. Its owner gathers changes in memory, and writes many at
// once, so a Tree itself takes only the few bytes of its root's place. A name is never removed, except with the whole Tree.
//
// Write must not wait for the disk. So Keep holds the nodes on the way to a name that is going to change, until Release.
package nametree

import (
	"encoding/binary"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/segment"
)

const (
	// A change of one value reads and writes a leaf, so nodes are small. One may be over this by an entry.
	nodeBytes = 4 << 10
	// A node is its hash, its height above the leaves, and then each entry's name and value, each after its length.
	hashBytes = 8
	// Most nodes have fewer entries than this, so rewriting one needs only the stack for them.
	usualEntries = 128
)

// An Entry is a name and its value. In a node above the leaves, it is a child's first name and its packed place.
type Entry struct{ Name, Value string }

// A Tree belongs to its pager's goroutine. The zero Tree is empty, and can only be read.
type Tree struct {
	root      segment.Ref
	kept      map[segment.Ref]string
	keptBytes int
	pager     *pager.Pager // Nil in a frozen one, which has view instead.
	view      pager.View
}

// Open returns the Tree that has a root. With the zero Ref it is empty.
func Open(p *pager.Pager, root segment.Ref) Tree { return Tree{root: root, pager: p} }

// Root returns the zero Ref for an empty Tree.
func (t *Tree) Root() segment.Ref { return t.root }

// Frozen returns a copy that any goroutine may read. If a read of the disk fails, it panics with a pager.ReadError.
func (t *Tree) Frozen(view pager.View) Tree { return Tree{root: t.root, view: view} }

type node struct {
	height  uint64
	entries runstore.Reader
}

func parse(item string) node {
	r := runstore.NewReader(item)
	sum := r.Fixed64()
	intact.Check("a table's producers", xxhash.Sum64String(r.Rest()), sum)
	return node{r.Uvarint(), runstore.NewReader(r.Rest())}
}

func (n *node) next() Entry { return Entry{n.entries.Text(), n.entries.Text()} }

func (e Entry) child() segment.Ref { return segment.ParseRef([]byte(e.Value)) }

// floor returns the last entry whose name is not above the given one, or else the first.
func (n *node) floor(name string) Entry {
	found := n.next()
	for n.entries.More() {
		e := n.next()
		if e.Name > name {
			break
		}
		found = e
	}
	return found
}

func (t *Tree) read(at segment.Ref) string {
	if item, ok := t.kept[at]; ok {
		return item
	} else if t.pager == nil {
		return t.view.Read(at)
	}
	return t.pager.Get(at)
}

// descend shows each node from the root to a name's leaf, and returns the name's floor there.
func (t *Tree) descend(name string, visit func(at segment.Ref, item string)) (floor Entry) {
	for at := t.root; !at.IsZero(); at = floor.child() {
		item := t.read(at)
		n := parse(item)
		if floor = n.floor(name); visit != nil {
			visit(at, item)
		}
		if n.height == 0 {
			break
		}
	}
	return floor
}

// Get returns a name's value, or "". That is a part of a node, so clone it before keeping it.
func (t *Tree) Get(name string) string {
	if e := t.descend(name, nil); e.Name == name {
		return e.Value
	}
	return ""
}

// Keep holds in memory what writing a name will need.
func (t *Tree) Keep(name string) { t.descend(name, t.keep) }

func (t *Tree) keep(at segment.Ref, item string) {
	if t.kept == nil {
		t.kept = map[segment.Ref]string{}
	}
	t.keptBytes += len(item) - len(t.kept[at])
	t.kept[at] = item
}

// KeptBytes returns the memory that Release would free.
func (t *Tree) KeptBytes() int { return t.keptBytes }

// Release follows the last Write of the names that were kept.
func (t *Tree) Release() { t.kept, t.keptBytes = nil, 0 }

// All yields every entry. It waits for the disk, and holds nothing.
func (t *Tree) All(yield func(Entry) bool) {
	view := t.view
	if t.pager != nil && !t.root.IsZero() {
		view = t.pager.View()
	}
	var walk func(segment.Ref) bool
	walk = func(at segment.Ref) bool {
		for n := parse(view.ReadOnce(at)); n.entries.More(); {
			if e := n.next(); n.height == 0 && !yield(e) || n.height > 0 && !walk(e.child()) {
				return false
			}
		}
		return true
	}
	if !t.root.IsZero() {
		walk(t.root)
	}
}

// Write sets some entries, which are in order and have values. It returns how many nodes it wrote.
func (t *Tree) Write(owner uint64, changes []Entry) (nodes int) {
	if len(changes) == 0 {
		return 0
	}
	w := writer{Tree: t, owner: owner, buf: make([]byte, 0, nodeBytes+nodeBytes/8)}
	var top []Entry
	var height uint64
	if t.root.IsZero() {
		top = w.put(0, changes)
	} else {
		height, top = w.rewrite(t.root, changes)
	}
	for len(top) > 1 {
		height++
		top = w.put(height, top)
	}
	t.root = top[0].child()
	return w.nodes
}

type writer struct {
	*Tree
	owner uint64
	nodes int
	buf   []byte
}

// rewrite returns the nodes that take the place of one.
func (w *writer) rewrite(at segment.Ref, changes []Entry) (height uint64, nodes []Entry) {
	n := parse(w.read(at))
	old, merged := make([]Entry, 0, usualEntries), make([]Entry, 0, usualEntries)
	for n.entries.More() {
		old = append(old, n.next())
	}
	for i, e := range old {
		// These belong to the entry's child, or are between it and the next in a leaf.
		own := 0
		for own < len(changes) && (i+1 == len(old) || changes[own].Name < old[i+1].Name) {
			own++
		}
		switch {
		case own == 0:
			merged = append(merged, e)
		case n.height == 0:
			merged = appendMerged(merged, e, changes[:own])
		default:
			_, children := w.rewrite(e.child(), changes[:own])
			merged = append(merged, children...)
		}
		changes = changes[own:]
	}
	w.keptBytes -= len(w.kept[at])
	delete(w.kept, at)
	w.pager.Free(at)
	return n.height, w.put(n.height, merged)
}

// appendMerged puts an old entry in its place among some changes, unless one of them replaces it.
func appendMerged(to []Entry, old Entry, changes []Entry) []Entry {
	for len(changes) > 0 && changes[0].Name < old.Name {
		to, changes = append(to, changes[0]), changes[1:]
	}
	if len(changes) == 0 || changes[0].Name != old.Name {
		to = append(to, old)
	}
	return append(to, changes...)
}

// put writes entries as nodes of like sizes, and returns an entry for each of those.
func (w *writer) put(height uint64, entries []Entry) (nodes []Entry) {
	total := 0
	for _, e := range entries {
		total += len(e.Name) + len(e.Value)
	}
	each := total/(total/nodeBytes+1) + 1
	for len(entries) > 0 {
		w.buf = binary.AppendUvarint(append(w.buf[:0], make([]byte, hashBytes)...), height)
		first := entries[0].Name
		for bytes := 0; len(entries) > 0 && bytes < each; entries = entries[1:] {
			w.buf = runstore.AppendString(runstore.AppendString(w.buf, entries[0].Name), entries[0].Value)
			bytes += len(entries[0].Name) + len(entries[0].Value)
		}
		binary.LittleEndian.PutUint64(w.buf, xxhash.Sum64(w.buf[hashBytes:]))
		item := string(w.buf)
		at := w.pager.Put(segment.Queues, w.owner, item)
		w.keep(at, item) // The owner's next Write may need it.
		nodes, w.nodes = append(nodes, Entry{first, string(at.Append(nil))}), w.nodes+1
	}
	return nodes
}

// Move writes a node again if the Tree still reaches it, and reports whether it did. It reads all that it needs before it changes anything.
func (t *Tree) Move(owner uint64, at segment.Ref, item string) (moved bool) {
	n := parse(item)
	name := n.next().Name
	first := t.descend(name, func(on segment.Ref, _ string) { moved = moved || on == at })
	if moved {
		t.Write(owner, []Entry{{strings.Clone(first.Name), first.Value}})
	}
	return moved
}

// EachRef visits the place of every node. It reads only those above the leaves, and the root.
func (t *Tree) EachRef(visit func(segment.Ref)) {
	var walk func(segment.Ref)
	walk = func(at segment.Ref) {
		for n := parse(t.read(at)); n.height > 0 && n.entries.More(); {
			if child := n.next().child(); n.height == 1 {
				visit(child)
			} else {
				walk(child)
			}
		}
		visit(at)
	}
	if !t.root.IsZero() {
		walk(t.root)
	}
}

// Discard frees every node, and leaves the Tree empty.
func (t *Tree) Discard() {
	t.EachRef(t.pager.Free)
	*t = Tree{pager: t.pager}
}
