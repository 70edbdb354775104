package hashtrie

import (
	"encoding/binary"
	"errors"

	"github.com/quarrystone/tamp/internal/core/segment"
)

// An item is a saved node: the lowest hash that can lead to it, a byte that counts its links, those, and its entries.
// A node with no child has no links.
type item string

const (
	headBytes  = 9
	entryBytes = 24
	rootBytes  = segment.RefBytes + 8
)

func (it item) word(at int) uint64 { return binary.LittleEndian.Uint64([]byte(it[at : at+8])) }

func (it item) links() int { return int(it[headBytes-1]) }

func (it item) start(entry int) int {
	return headBytes + it.links()*segment.RefBytes + entry*entryBytes
}

func (it item) len() int { return (len(it) - it.start(0)) / entryBytes }

func (it item) hash(i int) uint64 { return it.word(it.start(i)) }

func (it item) entry(i int) entry {
	return entry{it.hash(i), Value{it.word(it.start(i) + 8), it.word(it.start(i) + 16)}}
}

func (it item) child(i int) link {
	if i >= it.links() {
		return link{}
	}
	return link{saved: segment.ParseRef(string(it[headBytes+i*segment.RefBytes:]))}
}

func (it item) unpack() *node {
	n := &node{entries: make([]entry, it.len(), it.len()+2*fullEntries/fanOut)}
	for i := range n.entries {
		n.entries[i] = it.entry(i)
	}
	for i := range n.children {
		n.children[i] = it.child(i)
	}
	return n
}

func (t *Trie) read(at segment.Ref) item {
	if t.pager == nil {
		return item(t.view.ReadOnce(at))
	}
	return item(t.pager.Get(at))
}

// bytes returns about how much memory a node takes.
func (n *node) bytes() int { return fanOut*32 + len(n.entries)*entryBytes }

// Need asks, within a Try, for the next item on a hash's way that is cold. Unlike Get, it does not abandon the Try.
func (t *Trie) Need(hash uint64) {
	for l, depth := t.root, 0; l != (link{}); depth++ {
		if l.dirty != nil {
			l = l.dirty.children[digit(hash, depth)]
		} else if it, warm := t.pager.Peek(l.saved); warm {
			l = item(it).child(digit(hash, depth))
		} else {
			t.pager.Miss(l.saved)
			return
		}
	}
}

// Save puts nodes in segments while its work lasts, and returns what is left of that. It has finished if any is.
func (t *Trie) Save(owner uint64, work int) int { return t.save(&t.root, owner, 0, 0, work) }

func (t *Trie) save(l *link, owner, lowest uint64, depth, work int) int {
	if l.dirty == nil || work <= 0 {
		return work
	}
	// A parent is rewritten with any child, so it does not last as long.
	n, lane, links := t.own(l), segment.Pages, 0
	for i := range n.children {
		if n.children[i] != (link{}) {
			work = t.save(&n.children[i], owner, lowest|uint64(i)<<(64-digitBits*(depth+1)), depth+1, work)
			lane, links = segment.Index, fanOut
		}
	}
	if work <= 0 {
		return work
	}
	b := append(binary.LittleEndian.AppendUint64(make([]byte, 0, n.bytes()), lowest), byte(links))
	for _, child := range n.children[:links] {
		b = child.saved.Append(b)
	}
	for _, e := range n.entries {
		for _, word := range [...]uint64{e.hash, e.value[0], e.value[1]} {
			b = binary.LittleEndian.AppendUint64(b, word)
		}
	}
	*l = link{saved: t.pager.Put(lane, owner, string(b))}
	t.pager.AddDirty(-n.bytes())
	return work - 1 - len(b)>>11
}

// AppendRoot packs all that Open needs of a Trie that is saved.
func (t *Trie) AppendRoot(b []byte) []byte {
	if t.root.dirty != nil {
		panic("a trie's root was taken before it was saved")
	}
	return binary.LittleEndian.AppendUint64(t.root.saved.Append(b), t.count)
}

// Open fills a new Trie from its root. It reads no item.
func (t *Trie) Open(root string) error {
	if len(root) != rootBytes {
		return errors.New("the root of a trie has the wrong length")
	}
	t.root.saved, t.count = segment.ParseRef(root), item(root).word(segment.RefBytes)
	return nil
}

// Move has the next Save put an item again, if it is one of the Trie's. It may be called within a Try.
func (t *Trie) Move(at segment.Ref, data string) {
	hash, depth := item(data).word(0), 0
	for l := t.root; l.saved != at; depth++ {
		switch {
		case l.dirty != nil:
			l = l.dirty.children[digit(hash, depth)]
		case l.saved.IsZero():
			return
		default:
			l = t.read(l.saved).child(digit(hash, depth))
		}
	}
	t.pager.Hold(at, data)
	n := t.own(&t.root)
	for above := range depth {
		n = t.own(&n.children[digit(hash, above)])
	}
}

// EachRef visits the Trie's items. It waits for the disk.
func (t *Trie) EachRef(visit func(segment.Ref)) {
	frozen := t.Frozen()
	frozen.eachRef(t.root, visit)
}

func (t *Trie) eachRef(l link, visit func(segment.Ref)) {
	if l == (link{}) {
		return
	}
	if l.dirty == nil {
		visit(l.saved)
	}
	for _, child := range t.copyOf(l).children {
		t.eachRef(child, visit)
	}
}
