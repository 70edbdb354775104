package hashtrie

import "slices"

// A node that has more batches than this merges them, even if it is not full.
const maxBatches = fanOut + 1

func (t *Trie) add(at place, entries []entry) {
	t.setBatches(at, append(slices.Clip(t.nodes[at]), t.put(at, entries)))
}

func (t *Trie) setBatches(at place, batches []batch) {
	t.nodes[at] = batches
	_, full := t.nextMerge(at)
	i, listed := slices.BinarySearch(t.crowded, at)
	if crowded := full || len(batches) > maxBatches; crowded && !listed {
		t.crowded = slices.Insert(t.crowded, i, at)
	} else if !crowded && listed {
		t.crowded = slices.Delete(t.crowded, i, i+1)
	}
}

// nextMerge returns as many of a node's oldest batches as make it full, or else all.
func (t *Trie) nextMerge(at place) (batches []batch, full bool) {
	entries := 0
	for i, b := range t.nodes[at] {
		// Shares are a little uneven, and fanOut of them should be enough.
		if entries += int(b.entries); entries >= t.fullEntries-t.fullEntries/(2*fanOut) {
			return t.nodes[at][:i+1], true
		}
	}
	return t.nodes[at], false
}

// Merge takes a step towards fewer batches, and reports whether another can follow at once. It never waits for the disk:
// it asks for what is cold, and should be called again once that has arrived.
func (t *Trie) Merge() (more bool) {
	return len(t.crowded) > 0 && t.pager.Try(t.mergeNext) && len(t.crowded) > 0
}

// MergeAll takes every step of Merge. It waits for the disk.
func (t *Trie) MergeAll() {
	for len(t.crowded) > 0 {
		t.pager.Aside(t.mergeNext)
	}
}

func (t *Trie) mergeNext() {
	at := t.crowded[0]
	batches, full := t.nextMerge(at)
	entries := t.take(batches)
	rest := t.nodes[at][len(batches):]
	if !full || len(entries) <= fanOut*fanOut { // So no place runs out of digits.
		t.setBatches(at, slices.Concat([]batch{t.put(at, entries)}, rest))
		return
	}
	t.setBatches(at, rest)
	for digit := range uint64(fanOut) {
		if share := at.share(entries, digit); len(share) > 0 {
			t.add(at.child(digit), share)
		}
	}
}

// take frees some batches, and returns their entries. It changes nothing before its last read, so it may be tried.
func (t *Trie) take(batches []batch) []entry {
	for _, b := range batches {
		t.pager.Expect(b.head)
	}
	for _, b := range batches {
		t.eachItem(b, t.pager.Expect)
	}
	entries := t.entriesOf(batches)
	for _, b := range batches {
		t.eachItem(b, t.pager.Free)
	}
	return entries
}
