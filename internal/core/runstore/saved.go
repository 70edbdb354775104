package runstore

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/segment"
)

// A saved page is an item that holds just its records. A saved index (see row.go) has an entry for each node:
//
//	length, last place, sum of the records beneath (8 bytes), outline, ref
//
// The root's entry is in its table's header.

func appendEntry(b []byte, last Place, sum uint64, o *outline, at segment.Ref) []byte {
	start := len(b)
	b = binary.LittleEndian.AppendUint64(AppendPlace(b, last), sum)
	return Frame(at.Append(o.append(b)), start)
}

func (n *node) ref() segment.Ref { return segment.ParseRef(n.data[len(n.data)-segment.RefBytes:]) }

func (n *node) outline() outline {
	r := firstRecord(n.data)
	r.Place()
	r.Fixed64()
	return readOutline(&r, n.last)
}

// Saved reports whether all of the list is in segments.
func (l *List) Saved() bool { return len(l.slabs.all) == 0 && l.TreeSaved() }

// TreeSaved reports whether all but the slabs is.
func (l *List) TreeSaved() bool { return l.pages.root.saved || l.pages.empty() }

// Try is that of the list's pager.
func (l *List) Try(read func()) bool { return l.pages.pager.Try(read) }

// A saver saves one list's nodes.
type saver struct {
	*tree
	table      uint64
	newestWins bool
	work       int // How many more.
}

// Save puts what has changed of the tree in segments, until it has done about so much work, which counts nodes. It returns what is left of that.
func (l *List) Save(table uint64, newestWins bool, work int) int {
	if work <= 0 || l.TreeSaved() {
		return work
	}
	s := saver{&l.pages, table, newestWins, work}
	if s.save(&s.root, s.height) {
		checkSum(s.root.sum, l.sum-l.slabs.sum)
	}
	return s.work
}

// Flush moves up to so many slabs' runs into the tree, and returns how many more it could have.
func (l *List) Flush(slabs int) int {
	n := max(0, min(slabs, len(l.slabs.all)))
	l.flush(slices.Clone(l.slabs.all[len(l.slabs.all)-n:])...)
	return slabs - n
}

// save reports whether the node is now saved.
func (s *saver) save(n *node, height int) bool {
	if n.saved || s.work <= 0 {
		return n.saved
	}
	if height == 0 {
		n.check()
		s.put(n, segment.Pages, n.data, outlineOf(n.data, s.newestWins))
		return true
	}
	nodes := s.own(n).nodes
	for i := range nodes {
		if !s.save(&nodes[i], height-1) {
			return false
		}
	}
	var whole outline
	for i := range nodes {
		n.sum += nodes[i].sum
		if o := nodes[i].outline(); i == 0 {
			whole = o
		} else {
			whole.extend(&o, s.newestWins)
		}
	}
	s.put(n, segment.Index, packIndex(height, nodes), whole)
	return true
}

func (s *saver) put(n *node, lane segment.Lane, item string, o outline) {
	at := s.pager.Put(lane, s.table, item)
	s.pager.Hold(at, item) // A job may need it.
	s.drop(n)
	entry := string(appendEntry(make([]byte, 0, 256), n.last, n.sum, &o, at))
	r := firstRecord(entry)
	*n = node{page: page{r.Place(), entry, n.sum}, saved: true}
	s.work -= 1 + len(item)/(4*MaxPageBytes)
}

// AppendRoot packs what OpenList needs of a list whose tree is saved. That leaves out its marks and its slabs.
func (l *List) AppendRoot(b []byte) []byte {
	if !l.TreeSaved() {
		panic("runstore: the root of a tree that is not saved")
	}
	if l.pages.empty() {
		return b
	}
	return append(append(binary.AppendVarint(b, l.highestWindow), byte(l.pages.height)), l.pages.root.data...)
}

// OpenList reads nothing.
func OpenList(p *pager.Pager, root string) List {
	l, r := NewList(p), Reader{s: root}
	if root != "" {
		l.highestWindow = r.Varint()
		l.pages.root, l.pages.height = nodeOf(firstRecord(r.Rest()[1:])), int(r.Rest()[0])
		l.sum = l.pages.root.sum
	}
	return l
}

// OpenFrozen is OpenList for a frozen list.
func OpenFrozen(view pager.View, root string) List {
	l := OpenList(nil, root)
	l.pages.view = view
	return l
}

// Move has the next Save write an item again, if it is one of the list's nodes, and reports whether it is.
// It changes nothing before its last read, so it may be tried.
func (l *List) Move(lane segment.Lane, at segment.Ref, item string) bool {
	t, height, records := &l.pages, 0, item
	if lane == segment.Index {
		height, records = int(item[0]), row{item: item}.entry(0).s
	}
	key := new(firstRecord(records)).Place()
	if t.empty() || height > t.height || t.root.last.before(&key) {
		return false
	}
	found := t.root
	for range t.height - height {
		r := (&walk{tree: t}).rowOf(&found)
		found = r.node(r.search(&key))
	}
	if !found.saved || found.ref() != at {
		return false
	}
	n := &t.root
	for range t.height - height {
		nodes := t.own(n).nodes
		n = &nodes[row{nodes: nodes}.search(&key)]
	}
	item = strings.Clone(item) // It may be part of a whole segment.
	if height > 0 {
		t.pager.Hold(at, item)
		t.own(n)
		return true
	}
	t.drop(n)
	n.data, n.saved = item, false
	t.addDirty(len(item))
	return true
}

// Discard frees up to so many pages of a list that has no slabs and no further use, and reports whether it is then empty. It may be tried.
func (l *List) Discard(pages int) (done bool) {
	t := &l.pages
	for ; pages > 0 && !t.empty(); pages-- {
		t.replace(t.root.last, nil)
	}
	return t.empty()
}

// EachRef visits every item that the list reaches. It reads all the indexes.
func (l *List) EachRef(visit func(segment.Ref)) {
	l.pages.eachNode(func(_ *walk, n *node, _ int) {
		if n.saved {
			visit(n.ref())
		}
	})
}

// eachNode reads as a copy would, so it holds nothing.
func (t *tree) eachNode(visit func(w *walk, n *node, height int)) {
	w := &walk{tree: &tree{view: t.view}, pages: math.MaxInt / 2}
	if t.pager != nil {
		w.view = t.pager.View()
	}
	var under func(r row, height int)
	under = func(r row, height int) {
		for i := range r.len() {
			n := r.node(i)
			if visit(w, &n, height); height > 0 {
				under(w.rowOf(&n), height-1)
			}
		}
	}
	if !t.empty() {
		under(t.top(), t.height)
	}
}

// Verify reads the whole tree, and compares what it says of each node with what the node holds.
func (l *List) Verify() (err error) {
	l.pages.eachNode(func(w *walk, n *node, height int) {
		var is page
		if height == 0 {
			data := w.pageOf(n).data
			is = newPage(data, len(data))
		} else {
			for _, beneath := range w.rowOf(n).unpacked() {
				is.last, is.sum = beneath.last, is.sum+beneath.sum
			}
		}
		if is.last != n.last || is.sum != n.sum && n.index == nil {
			err = fmt.Errorf("a node of height %d ends at %v with the sum %x, and its parent says %v and %x", height, is.last, is.sum, n.last, n.sum)
		}
	})
	return err
}
