package hashtrie

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/quarrystone/tamp/internal/core/segment"
)

// A batch is a head and some pages. All are little-endian words, but for the Refs.
//
//	page: place, number, and then for each entry its hash and value
//	head: place, number, for each page its last hash and its Ref, and then the filter

const (
	// Owner is that of a Trie's items.
	Owner = 1

	wordBytes   = 8
	nameBytes   = 2 * wordBytes
	entryBytes  = 3 * wordBytes
	linkBytes   = wordBytes + segment.RefBytes
	pageEntries = 170 // Just under 4 KiB.
	// A hash sets so many bits of one word of a filter, which then passes about one absent hash in 200.
	filterBits, entriesPerWord = 6, 4
)

var order = binary.LittleEndian

type batch struct {
	head            segment.Ref
	number, entries uint64
}

type (
	head struct{ links, filter string }
	page string
)

func word[T ~string](item T, at int) uint64 { return order.Uint64([]byte(item[at : at+wordBytes])) }

func appendWords(b []byte, words ...uint64) []byte {
	for _, w := range words {
		b = order.AppendUint64(b, w)
	}
	return b
}

// inFilter returns which of a filter's words a hash has bits in, and those. A batch's hashes begin alike, so it mixes them.
func inFilter(hash uint64, words int) (which int, mask uint64) {
	high, low := bits.Mul64(hash, 0x9e3779b97f4a7c15)
	mixed := high ^ low
	for i := range filterBits {
		mask |= 1 << (mixed >> (6 * i) & 63)
	}
	scaled, _ := bits.Mul64(mixed, uint64(words))
	return int(scaled), mask
}

func pagesFor(entries int) int { return (entries + pageEntries - 1) / pageEntries }

func (b batch) headOf(item string) head {
	end := nameBytes + pagesFor(int(b.entries))*linkBytes
	return head{item[nameBytes:end], item[end:]}
}

func (h head) pages() int { return len(h.links) / linkBytes }

func (h head) page(i int) segment.Ref { return segment.ParseRef(h.links[i*linkBytes+wordBytes:]) }

func (h head) mayHave(hash uint64) bool {
	which, mask := inFilter(hash, len(h.filter)/wordBytes)
	return word(h.filter, which*wordBytes)&mask == mask
}

// pageFor returns the only page that may have a hash.
func (h head) pageFor(hash uint64) segment.Ref {
	return h.page(sort.Search(h.pages()-1, func(i int) bool { return word(h.links, i*linkBytes) >= hash }))
}

func (p page) len() int { return (len(p) - nameBytes) / entryBytes }

func (p page) entry(i int) entry {
	at := nameBytes + i*entryBytes
	return entry{word(p, at), Value{word(p, at+wordBytes), word(p, at+2*wordBytes)}}
}

func (p page) find(hash uint64) (v Value, found bool) {
	if e := p.entry(sort.Search(p.len()-1, func(i int) bool { return p.entry(i).hash >= hash })); e.hash == hash {
		return e.value, true
	}
	return v, false
}

// put makes a batch of some sorted entries. It holds the items, since a command that was found ready may look among them.
func (t *Trie) put(at place, entries []entry) batch {
	t.taken++
	put := func(b []byte) segment.Ref {
		item := string(b)
		// Most batches are soon merged, and would leave holes among the pages of runs.
		ref := t.pager.Put(segment.Index, Owner, item)
		t.pager.Hold(ref, item)
		return ref
	}
	filter := make([]uint64, 1+len(entries)/entriesPerWord)
	h := appendWords(make([]byte, 0, nameBytes+pagesFor(len(entries))*linkBytes+len(filter)*wordBytes), uint64(at), t.taken)
	p := slices.Clone(h)
	for some := range slices.Chunk(entries, pageEntries) {
		p = p[:nameBytes]
		for _, e := range some {
			p = appendWords(p, e.hash, e.value[0], e.value[1])
			which, mask := inFilter(e.hash, len(filter))
			filter[which] |= mask
		}
		h = put(p).Append(appendWords(h, some[len(some)-1].hash))
	}
	return batch{put(appendWords(h, filter...)), t.taken, uint64(len(entries))}
}

func (t *Trie) read(at segment.Ref) string {
	if t.pager == nil {
		return t.view.ReadOnce(at)
	}
	return t.pager.Get(at)
}

func (t *Trie) peek(at segment.Ref) (item string, warm bool) {
	if item, warm = t.pager.Peek(at); !warm {
		t.pager.Miss(at)
	}
	return item, warm
}

// eachItem visits a batch's pages, and then its head.
func (t *Trie) eachItem(b batch, visit func(segment.Ref)) {
	h := b.headOf(t.read(b.head))
	for i := range h.pages() {
		visit(h.page(i))
	}
	visit(b.head)
}

// entriesOf returns the newest entry of each hash in some batches, sorted.
func (t *Trie) entriesOf(batches []batch) []entry {
	switch n := len(batches); {
	case n == 0:
		return nil
	case n > 1:
		return overlay(t.entriesOf(batches[:n/2]), t.entriesOf(batches[n/2:]))
	}
	h, entries := batches[0].headOf(t.read(batches[0].head)), make([]entry, 0, batches[0].entries)
	for i := range h.pages() {
		p := page(t.read(h.page(i)))
		for j := range p.len() {
			entries = append(entries, p.entry(j))
		}
	}
	return entries
}

func overlay(older, newer []entry) []entry {
	both := make([]entry, 0, len(older)+len(newer))
	for _, e := range newer {
		for ; len(older) > 0 && older[0].hash <= e.hash; older = older[1:] {
			if older[0].hash < e.hash {
				both = append(both, older[0])
			}
		}
		both = append(both, e)
	}
	return append(both, older...)
}
