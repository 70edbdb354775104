package runstore

import "slices"

const (
	// An index that is not saved takes about this much memory.
	indexBytes = 3 << 10
	// Two such neighbours join if they have no more nodes than this.
	joinedFanOut = maxFanOut * 3 / 4
)

// push adds a page after the last.
func (t *tree) push(p page) { t.replace(p.last, []page{p}) }

// replace puts some pages, or none, in the stead of the one that ends at a place. If none ends there, they are added.
func (t *tree) replace(last Place, pages []page) {
	with := make([]node, 0, 4)
	for _, p := range pages {
		with = append(with, node{page: p})
		t.addDirty(len(p.data))
	}
	if !t.empty() {
		with = t.replaceAmong(append(make([]node, 0, 4), t.root), t.height, &last, with)
	}
	for ; len(with) > 1; t.height++ {
		with = t.indexesOf(with, true)
	}
	if len(with) == 0 {
		t.root, t.height = node{}, 0
		return
	}
	for t.root = with[0]; t.root.index != nil && len(t.root.index.nodes) == 1; t.height-- {
		t.root = t.root.index.nodes[0]
		t.addDirty(-indexBytes)
	}
}

// replaceAmong is replace beneath some nodes of one height, which it may change. It returns those that then stand there.
func (t *tree) replaceAmong(nodes []node, height int, last *Place, with []node) []node {
	i := min(row{nodes: nodes}.search(last), len(nodes)-1)
	n := &nodes[i]
	if height == 0 && n.last.before(last) {
		return append(nodes, with...)
	}
	if height == 0 && last.before(&n.last) {
		return slices.Insert(nodes, i, with...)
	} else if height == 0 {
		t.drop(n)
		return slices.Replace(nodes, i, i+1, with...)
	}
	atEnd := !last.before(&n.last)
	x := t.own(n)
	x.nodes = t.replaceAmong(x.nodes, height-1, last, with)
	if len(x.nodes) == 0 || len(x.nodes) > maxFanOut {
		t.drop(n)
		return slices.Replace(nodes, i, i+1, t.indexesOf(x.nodes, atEnd)...)
	}
	n.last = x.nodes[len(x.nodes)-1].last
	if i > 0 && nodes[i-1].index != nil && len(nodes[i-1].index.nodes)+len(x.nodes) <= joinedFanOut {
		x.nodes = slices.Insert(x.nodes, 0, nodes[i-1].index.nodes...)
		t.drop(&nodes[i-1])
		return slices.Delete(nodes, i-1, i)
	}
	return nodes
}

// indexesOf shares some nodes out among as few indexes as will hold them. Where they grow at the end, all but the last are filled.
func (t *tree) indexesOf(nodes []node, growAtEnd bool) (indexes []node) {
	size := maxFanOut
	if count := (len(nodes) + maxFanOut - 1) / maxFanOut; !growAtEnd && count > 0 {
		size = (len(nodes) + count - 1) / count
	}
	for ; len(nodes) > 0; nodes = nodes[min(size, len(nodes)):] {
		some := nodes[:min(size, len(nodes))]
		indexes = append(indexes, node{page: page{last: some[len(some)-1].last}, index: t.newIndex(row{nodes: some})})
		t.addDirty(indexBytes)
	}
	return indexes
}

func (t *tree) newIndex(r row) *index { return &index{t.generation, r.unpacked()} }

// own makes a node an index that this tree may change.
func (t *tree) own(n *node) *index {
	if n.saved {
		x := t.newIndex((&walk{tree: t}).rowOf(n))
		t.drop(n)
		*n = node{page: page{last: n.last}, index: x}
		t.addDirty(indexBytes)
	} else if n.index.generation != t.generation {
		n.index = t.newIndex(row{nodes: n.index.nodes})
	}
	return n.index
}

// drop accounts for a node that leaves the tree, and not for those beneath it.
func (t *tree) drop(n *node) {
	switch {
	case t.pager == nil:
	case n.saved:
		t.pager.Free(n.ref())
	case n.index != nil:
		t.addDirty(-indexBytes)
	default:
		t.addDirty(-len(n.data))
	}
}

func (t *tree) addDirty(bytes int) {
	if t.pager != nil {
		t.pager.AddDirty(bytes)
	}
}
