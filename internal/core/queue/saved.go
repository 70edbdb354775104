package queue

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/segment"
)

// Saved chunks are the leaves of full trees, of falling heights, like the digits of a count. Whenever the last few trees
// are equally high, a new item lists them, and they become one. So no item is rewritten as records come and go.
// An item may list branches that have been freed: those whose last record has been dropped.
//
// An item starts with the number of its last record. An index then has its branches, and a chunk has the number before
// its first record, and the records.

// The queue's root lists fewer than this many trees of each height.
const fanOut = 8

type branch struct {
	at     segment.Ref
	last   uint64
	height uint64
	// Of all the chunks under it.
	bytes uint64
	// A tree that was moved may have become one chunk.
	isIndex bool
}

func appendBranches(b []byte, branches []branch) []byte {
	b = binary.AppendUvarint(b, uint64(len(branches)))
	for _, branch := range branches {
		shape := branch.height << 1
		if branch.isIndex {
			shape++
		}
		b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, shape), branch.last), branch.bytes)
		b = runstore.AppendString(b, branch.at.Append(make([]byte, 0, segment.RefBytes)))
	}
	return b
}

func readBranches(r *runstore.Reader) []branch {
	n := r.Uvarint()
	branches := make([]branch, 0, min(n, fanOut))
	for ; n > 0 && r.More(); n-- {
		shape, last, bytes := r.Uvarint(), r.Uvarint(), r.Uvarint()
		if at := r.Text(); len(at) == segment.RefBytes {
			branches = append(branches, branch{segment.ParseRef(at), last, shape >> 1, bytes, shape&1 != 0})
		}
	}
	return branches
}

// open returns what follows an item's head.
func (q *Queue) open(b branch) runstore.Reader {
	r := runstore.NewReader(q.get(b.at))
	r.Uvarint()
	return r
}

func (q *Queue) under(b branch) []branch { return readBranches(new(q.open(b))) }

func (q *Queue) putIndex(owner uint64, branches []branch) branch {
	index := branch{last: branches[len(branches)-1].last, height: branches[0].height + 1, isIndex: true}
	for _, b := range branches {
		index.bytes += b.bytes
	}
	index.at = q.pager.Put(segment.Queues, owner, string(appendBranches(binary.AppendUvarint(nil, index.last), branches)))
	return index
}

// savedThrough returns the number before that of the first record in memory.
func (q *Queue) savedThrough() uint64 {
	if len(q.saved) == 0 {
		return q.dropped
	}
	return q.saved[len(q.saved)-1].last
}

// Saved reports whether no record is only in memory.
func (q *Queue) Saved() bool { return q.savedThrough() == q.last }

// Save puts records in segments while its work lasts, and returns what is left of that. A page's worth counts as 1.
func (q *Queue) Save(owner uint64, work int) int {
	if q.Saved() || work <= 0 {
		return work
	}
	for q.endChunk(); len(q.chunks) > 0 && work > 0; {
		n, bytes := 1, len(q.chunks[0].records)
		for ; n < len(q.chunks) && bytes+len(q.chunks[n].records) <= maxChunkBytes; n++ {
			bytes += len(q.chunks[n].records)
		}
		q.addTree(owner, q.putChunks(owner, q.savedThrough(), q.chunks[:n]))
		q.pager.AddDirty(-bytes)
		q.chunks, work = q.chunks[n:], work-1-bytes/runstore.MaxPageBytes
	}
	q.chunks = append([]chunk(nil), q.chunks...)
	return work
}

// putChunks saves some as one, given the number before their first record.
func (q *Queue) putChunks(owner, before uint64, chunks []chunk) branch {
	leaf, parts := branch{last: before}, make([]string, 1, 1+len(chunks))
	for _, c := range chunks {
		for r := runstore.NewReader(c.records); r.More(); {
			leaf.last++
			readChecked(&r, leaf.last)
		}
		leaf.bytes, parts = leaf.bytes+uint64(len(c.records)), append(parts, c.records)
	}
	parts[0] = string(binary.AppendUvarint(binary.AppendUvarint(make([]byte, 0, 2*binary.MaxVarintLen64), leaf.last), before))
	leaf.at = q.pager.Put(segment.Queues, owner, strings.Join(parts, ""))
	return leaf
}

func (q *Queue) addTree(owner uint64, tree branch) {
	q.saved = append(q.saved, tree)
	if first := len(q.saved) - fanOut; first >= 0 && q.saved[first].height == tree.height {
		index := q.putIndex(owner, q.saved[first:])
		q.saved = q.saved[:first:first]
		q.addTree(owner, index)
	}
}

// AppendRoot packs all that Open needs of a Queue that is saved.
func (q *Queue) AppendRoot(b []byte) []byte {
	if !q.Saved() {
		panic("a queue's root was taken before it was saved")
	}
	if b = appendBranches(binary.AppendUvarint(b, q.dropped), q.saved); len(q.saved) > 0 {
		b = binary.LittleEndian.AppendUint64(b, q.sum)
	}
	return b
}

// Open fills a new Queue from its root. It reads no item.
func (q *Queue) Open(root *runstore.Reader) {
	if q.dropped, q.saved = root.Uvarint(), readBranches(root); len(q.saved) > 0 {
		q.sum = root.Fixed64()
	}
	q.last = q.savedThrough()
}

func (q *Queue) eachSavedChunk(branches []branch, after uint64, yield func(before uint64, records string) bool) bool {
	for _, b := range branches {
		switch {
		case b.last <= after:
		case b.isIndex:
			if !q.eachSavedChunk(q.under(b), after, yield) {
				return false
			}
		default:
			if r := q.open(b); !yield(r.Uvarint(), r.Rest()) {
				return false
			}
		}
	}
	return true
}

// Need asks, within a Try, for all that it takes to read or drop the records after one number and up to another.
// The reads overlap.
func (q *Queue) Need(after, through uint64) {
	if after = max(after, q.dropped); after < through {
		q.need(q.saved, after, through)
	}
}

func (q *Queue) need(branches []branch, after, through uint64) {
	for _, b := range branches {
		if b.last > after {
			q.pager.Try(func() {
				if q.get(b.at); b.isIndex {
					q.need(q.under(b), after, through)
				}
			})
		}
		if b.last >= through {
			return
		}
	}
}

func (q *Queue) dropSaved(through uint64) {
	q.free(q.saved, through)
	for len(q.saved) > 0 && q.saved[0].last <= through {
		q.saved = q.saved[1:]
	}
}

func (q *Queue) free(branches []branch, through uint64) {
	for _, b := range branches {
		if b.last > q.dropped && b.isIndex {
			q.free(q.under(b), through)
		}
		if b.last > q.dropped && b.last <= through {
			q.pager.Free(b.at)
		}
		if b.last >= through {
			return
		}
	}
}

// Move puts an item again if it is one of the Queue's, and reports whether it was. It may be called within a Try.
func (q *Queue) Move(owner uint64, at segment.Ref, item string) bool {
	last := new(runstore.NewReader(item)).Uvarint()
	if last <= q.dropped || last > q.savedThrough() {
		return false
	}
	for branches := q.saved; ; {
		switch b := branches[towards(branches, last)]; {
		case b.at == at:
			q.pager.Hold(at, item)
			q.saved = q.move(q.saved, owner, at, last)
			return true
		case b.isIndex:
			branches = q.under(b)
		default:
			return false
		}
	}
}

func towards(branches []branch, number uint64) int {
	return slices.IndexFunc(branches, func(b branch) bool { return b.last >= number })
}

// move returns a changed copy of some branches. It has made all its reads before it changes anything.
//
// A small tree moves whole, and becomes one chunk. Moving its chunks singly would leave more bytes of old indexes
// behind than the cleaning frees.
func (q *Queue) move(branches []branch, owner uint64, at segment.Ref, last uint64) []branch {
	i := towards(branches, last)
	old := branches[i]
	moved := old
	switch {
	case old.isIndex && old.bytes <= maxChunkBytes:
		q.need(branches[i:i+1], q.dropped, old.last)
		first, chunks := old.last, []chunk(nil)
		q.eachSavedChunk(branches[i:i+1], q.dropped, func(before uint64, records string) bool {
			first, chunks = min(first, before), append(chunks, chunk{records: records})
			return true
		})
		moved = q.putChunks(owner, first, chunks)
		q.free(q.under(old), old.last)
	case old.at == at:
		moved.at = q.pager.Put(segment.Queues, owner, q.get(at))
	default:
		moved = q.putIndex(owner, q.move(q.under(old), owner, at, last))
	}
	q.pager.Free(old.at)
	branches = slices.Clone(branches)
	branches[i], branches[i].height = moved, old.height
	return branches
}

// EachRef visits the Queue's items. It waits for the disk.
func (q *Queue) EachRef(visit func(segment.Ref)) {
	frozen := *q
	frozen.Freeze(q.pager.View())
	frozen.eachRef(q.saved, visit)
}

func (q *Queue) eachRef(branches []branch, visit func(segment.Ref)) {
	for _, b := range branches {
		if b.last <= q.dropped {
			continue
		}
		if visit(b.at); b.isIndex {
			q.eachRef(q.under(b), visit)
		}
	}
}
