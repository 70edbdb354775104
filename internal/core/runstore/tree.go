package runstore

import (
	"unsafe"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/segment"
)

const (
	// An index has at most this many nodes. A change to a cold page writes each index above it, so they are about a page's size.
	maxFanOut = 32
	// A walk that has passed this many pages is a scan, whose next reads should overlap.
	pagesBeforeReadingAhead = 3
	// A Try that misses after reading the first number of items asks for as many more, up to the second.
	longTry, maxReadAhead = 128, 8192
	// A reader that has passed this many would only push others' pages out of the cache.
	maxCachedPagesOfAWalk = 256
)

// A tree is a B+tree of pages. It holds only the nodes that have changed since they were saved, and reads the others
// where they lie. Copies share nodes.
type tree struct {
	root   node
	height int // Of the root. A page's is 0.
	// It may change only the indexes of this generation in place.
	generation uint64

	pager *pager.Pager // Nil in a copy, which reads through its view.
	view  pager.View
}

// A node is a page or an index. That of an empty tree is zero.
type node struct {
	// A saved node's data is its entry: see saved.go. An index that is not saved has only its last place.
	page
	index *index
	saved bool
}

type index struct {
	generation uint64
	nodes      []node
}

func (t *tree) empty() bool { return t.root.data == "" && t.root.index == nil }

// copy returns a tree that any one goroutine may change, or that many may read.
func (t *tree) copy() tree {
	t.generation++
	return tree{root: t.root, height: t.height, generation: ^uint64(0), view: t.pager.View()}
}

// top returns the row that has only the root.
func (t *tree) top() row { return row{nodes: unsafe.Slice(&t.root, 1)} }

// A walk reads some of a tree's nodes.
type walk struct {
	*tree
	pages int // So far.
	// How many it will have passed when it next announces some, and when those that it has announced run out.
	announceAt, announced int
}

func (w *walk) read(r segment.Ref) string {
	switch {
	case w.pager != nil:
		return w.pager.Get(r)
	case w.pages > maxCachedPagesOfAWalk:
		return w.view.ReadOnce(r)
	}
	return w.view.Read(r)
}

func (w *walk) pageOf(n *node) page {
	w.pages++
	if n.saved {
		return page{n.last, w.read(n.ref()), n.sum}
	}
	return n.page
}

// rowOf returns an index's nodes.
func (w *walk) rowOf(n *node) row {
	if n.saved {
		return row{item: w.read(n.ref())}
	}
	return row{nodes: n.index.nodes}
}

// ascend yields the pages that end at or after a place.
func (t *tree) ascend(from Place, yield func(page) bool) {
	if w := (walk{tree: t}); !t.empty() {
		w.ascend(t.top(), t.height, &from, yield)
	}
}

func (w *walk) ascend(r row, height int, from *Place, yield func(page) bool) (more bool) {
	more, expected := true, w.pager == nil
	for i := r.search(from); i < r.len() && more; i++ {
		n := r.node(i)
		if w.readFarAhead(&n); height > 0 {
			more = w.ascend(w.rowOf(&n), height-1, from, yield)
			continue
		}
		if w.pages >= pagesBeforeReadingAhead && w.pager == nil && n.saved {
			more = yield(w.pageInScan(&n))
			continue
		}
		if w.pages >= pagesBeforeReadingAhead && !expected && w.isCold(&n) {
			expected = true
			w.expect(r, i)
		}
		more = yield(w.pageOf(&n))
	}
	return more
}

// readFarAhead precedes the reading of a node. A Try starts again after each miss, so a long one must have few.
func (t *tree) readFarAhead(n *node) {
	if tried := t.pager.Tried(); tried >= longTry && t.isCold(n) {
		t.expectFrom(t.top(), t.height, n.last, min(tried, maxReadAhead))
	}
}

// isCold reports whether the live tree would wait for a node.
func (t *tree) isCold(n *node) bool {
	if !n.saved || t.pager == nil {
		return false
	}
	_, found := t.pager.Peek(n.ref())
	return !found
}

// expectFrom asks for about so many pages from a place on, or for the indexes that lead to them. It returns how many are left.
func (t *tree) expectFrom(r row, height int, from Place, pages int) int {
	for i := r.search(&from); i < r.len() && pages > 0; i++ {
		n := r.node(i)
		if n.saved {
			t.pager.Expect(n.ref())
		}
		if height > 0 && !t.isCold(&n) {
			pages = t.expectFrom((&walk{tree: t}).rowOf(&n), height-1, from, pages)
		} else {
			pages -= max(1, height*maxFanOut)
		}
	}
	return pages
}

func (t *tree) expect(r row, from int) {
	for i := from; i < r.len(); i++ {
		if n := r.node(i); n.saved {
			t.pager.Expect(n.ref())
		}
	}
}

// descend yields the pages that end before a place, the last first. If inCell is set, it stops at one that ends in another cell.
func (t *tree) descend(from Place, inCell bool, yield func(page) bool) {
	if w := (walk{tree: t}); !t.empty() {
		w.descend(t.top(), t.height, &from, inCell, yield)
	}
}

func (w *walk) descend(r row, height int, from *Place, inCell bool, yield func(page) bool) (more bool) {
	more = true
	for i := min(r.search(from), r.len()-1); i >= 0 && more; i-- {
		n := r.node(i)
		switch before := n.last.before(from); {
		case before && inCell && n.last.Cell != from.Cell:
			return false
		case height > 0:
			more = w.descend(w.rowOf(&n), height-1, from, inCell, yield)
		case before:
			more = yield(w.pageOf(&n))
		}
	}
	return more
}

// pageFor returns the page in which a place belongs: the first that ends at or after it, or else the last if that needs no read.
func (t *tree) pageFor(at Place) (found page, ok bool) {
	if t.root.last.before(&at) {
		if at = t.root.last; !t.warm(at) {
			return page{}, false
		}
	}
	t.ascend(at, func(p page) bool {
		found, ok = p, true
		return false
	})
	return found, ok
}

// warm reports whether the first page that ends at or after a place exists, and can be read without the disk.
func (t *tree) warm(at Place) bool {
	r := t.top()
	for height := t.height; ; height-- {
		i := r.search(&at)
		if i == r.len() {
			return false
		}
		n := r.node(i)
		if t.isCold(&n) {
			return false
		}
		if height == 0 {
			return true
		}
		r = (&walk{tree: t}).rowOf(&n)
	}
}
