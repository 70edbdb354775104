package hashtrie

import (
	"errors"
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/core/segment"
)

// A root is the count of hashes and the last batch's number, and then for each node its place, how many batches it has, and those.
const batchBytes = 2*wordBytes + segment.RefBytes

// Saving so many entries counts as 1 of work.
const entriesPerWork = 64

// Save puts entries in segments while its work lasts, and returns what is left of that. It has finished if any is.
func (t *Trie) Save(work int) int {
	for t.recent.Len() > 0 && work > 0 {
		t.saveRecent()
		if t.recent.Len() > 0 { // The last batch is free, or a steady import could keep a save from ever ending.
			work -= 1 + t.fullEntries/entriesPerWork
		}
	}
	return work
}

func (t *Trie) saveRecent() {
	entries := make([]entry, min(t.recent.Len(), t.fullEntries))
	for i := range entries {
		entries[i].hash, entries[i].value, _ = t.recent.PopMin()
	}
	t.pager.AddDirty(-len(entries) * recentEntryBytes)
	t.add(root, entries)
}

// AppendRoot packs all that Open needs of a Trie that is saved.
func (t *Trie) AppendRoot(b []byte) []byte {
	if t.recent.Len() > 0 {
		panic("a trie's root was taken before it was saved")
	}
	b = appendWords(b, t.count, t.taken)
	for _, at := range slices.Sorted(maps.Keys(t.nodes)) {
		b = appendWords(b, uint64(at), uint64(len(t.nodes[at])))
		for _, batch := range t.nodes[at] {
			b = batch.head.Append(appendWords(b, batch.number, batch.entries))
		}
	}
	return b
}

var errRoot = errors.New("the root of a trie has the wrong length")

// Open fills a new Trie from its root. It reads no item.
func (t *Trie) Open(packed string) error {
	const pairBytes = 2 * wordBytes
	if len(packed) < pairBytes {
		return errRoot
	}
	t.count, t.taken = word(packed, 0), word(packed, wordBytes)
	for rest := packed[pairBytes:]; rest != ""; {
		if len(rest) < pairBytes || word(rest, wordBytes) > uint64(len(rest)-pairBytes)/batchBytes {
			return errRoot
		}
		at, batches := place(word(rest, 0)), make([]batch, word(rest, wordBytes))
		rest = rest[pairBytes:]
		for i := range batches {
			batches[i], rest = batch{segment.ParseRef(rest[pairBytes:]), word(rest, 0), word(rest, wordBytes)}, rest[batchBytes:]
		}
		t.setBatches(at, batches)
	}
	return nil
}

// Move puts an item's batch again, if that is still one of the Trie's. It may be called within a Try.
func (t *Trie) Move(item string) {
	at, number := place(word(item, 0)), word(item, wordBytes)
	if i := slices.IndexFunc(t.nodes[at], func(b batch) bool { return b.number == number }); i >= 0 {
		batches := slices.Clone(t.nodes[at])
		batches[i] = t.put(at, t.take(batches[i:i+1]))
		t.nodes[at] = batches
	}
}

// EachRef visits the Trie's items. It waits for the disk.
func (t *Trie) EachRef(visit func(segment.Ref)) {
	frozen := t.Frozen()
	for _, at := range slices.Sorted(maps.Keys(t.nodes)) {
		for _, b := range t.nodes[at] {
			frozen.eachItem(b, visit)
		}
	}
}
