// Package batcher holds the commands that wait for the log, and cuts them into entries.
//
// Each table has two queues: one for its workers' attempts, and one for everything else. A queue keeps its order.
// Four rules keep one kind of traffic from delaying another:
//
//  1. Queues of one kind take turns, a few items at a time.
//  2. One queue gets only a part of an entry, unless its table has long been the only one. So 10,000 results for
//     one table become several entries, with the other tables' commands in each.
//  3. While both kinds wait they get equal bytes of the log, however many queues each has.
//  4. While attempts wait, other commands fill at most half of an entry. A slot waits about three entries between
//     jobs, so entries that were always full would idle the workers.
package batcher

import "slices"

const (
	// A table's commands apply faster side by side.
	turnItems = 32
	// One queue gets no more of an entry. Others wait for about three entries, so this sets what its burst costs them.
	maxShareItems = 512
	// A table that has had the batcher to itself for this many entries delays nobody, and may fill them.
	aloneAfterCuts = 16
	// A queue that grew beyond this in a burst is not kept for reuse.
	maxSpareItems = 1024
)

// A Queue names one of a table's two queues.
type Queue struct {
	Table    uint64
	Attempts bool
}

// A Batcher queues items by table. The zero Batcher is empty.
type Batcher[T any] struct {
	attempts, others kind[T]
	// How many more bytes the others have had than the attempts, since both began to wait.
	othersAhead int
	spare       []*queue[T]
	size        Size
	cuts        int // Those that took something.
	// The table of the latest item, and the cuts that there had been when that last changed.
	lastTable uint64
	lastSince int
}

// A kind holds the queues of one kind that have items.
type kind[T any] struct {
	byTable map[uint64]*queue[T]
	turns   []*queue[T] // Next first.
}

type queue[T any] struct {
	kind  *kind[T]
	table uint64
	items []sized[T]
	next  int
	// The last cut that took from it, and how many items.
	cut, share int
}

type sized[T any] struct {
	item        T
	bytes, work int
}

// Size measures items.
type Size struct{ Items, Bytes int }

// Reaches reports whether either measure is at its limit.
func (s Size) Reaches(limit Size) bool { return s.Items >= limit.Items || s.Bytes >= limit.Bytes }

// Times returns the size of n such batches.
func (s Size) Times(n int) Size { return Size{s.Items * n, s.Bytes * n} }

// Size returns how much is waiting.
func (b *Batcher[T]) Size() Size { return b.size }

// Add queues an item behind the others of its queue.
func (b *Batcher[T]) Add(to Queue, item T, bytes int) { b.AddHeavy(to, item, bytes, 1) }

// AddHeavy is Add for an item that takes up the room of several in a cut. While it waits, it counts as one.
func (b *Batcher[T]) AddHeavy(to Queue, item T, bytes, work int) {
	if to.Table != b.lastTable {
		b.lastTable, b.lastSince = to.Table, b.cuts
	}
	k := &b.others
	if to.Attempts {
		k = &b.attempts
	}
	q := k.byTable[to.Table]
	if q == nil {
		q = b.open(k, to.Table)
	}
	if len(q.items) == cap(q.items) && q.next > 0 {
		// Growing would copy the taken ones too, for as long as the queue never empties.
		q.items, q.next = q.items[q.next:], 0
	}
	q.items = append(q.items, sized[T]{item, bytes, work})
	b.size.Items++
	b.size.Bytes += bytes
}

func (b *Batcher[T]) open(k *kind[T], table uint64) (q *queue[T]) {
	if n := len(b.spare); n > 0 {
		q, b.spare = b.spare[n-1], b.spare[:n-1]
	} else {
		q = &queue[T]{}
	}
	if k.byTable == nil {
		k.byTable = map[uint64]*queue[T]{}
	}
	q.kind, q.table, k.byTable[table] = k, table, q
	q.awaitTurn()
	return q
}

func (b *Batcher[T]) close(q *queue[T]) {
	delete(q.kind.byTable, q.table)
	if cap(q.items) <= maxSpareItems {
		q.items, q.next = q.items[:0], 0
		b.spare = append(b.spare, q)
	}
}

func (q *queue[T]) awaitTurn() { q.kind.turns = append(q.kind.turns, q) }

// Cut appends items to batch, by the package's rules, until they reach the limit or each queue has had its part.
func (b *Batcher[T]) Cut(batch []T, limit Size) []T {
	if b.size.Items > 0 {
		b.cuts++
	}
	alone, roomForOthers := b.oneTableIsAlone(), limit.Items
	if len(b.attempts.turns) > 0 && !alone {
		roomForOthers /= 2
	}
	var taken Size
	var served []*queue[T] // Those that have had their part of this entry.
	for !taken.Reaches(limit) {
		q := b.nextInTurn(roomForOthers > 0)
		if q == nil {
			break
		}
		before := taken.Items
		batch = b.takeTurn(batch, q, &taken, limit)
		if q.kind == &b.others {
			roomForOthers -= taken.Items - before
		}
		switch {
		case q.next == len(q.items):
			b.close(q)
		case q.share < maxShareItems || alone:
			q.awaitTurn()
		default:
			served = append(served, q)
		}
	}
	for _, q := range served {
		q.awaitTurn()
	}
	return batch
}

func (b *Batcher[T]) oneTableIsAlone() bool {
	other := func(q *queue[T]) bool { return q.table != b.lastTable }
	return b.cuts-b.lastSince > aloneAfterCuts && !slices.ContainsFunc(b.others.turns, other) && !slices.ContainsFunc(b.attempts.turns, other)
}

// nextInTurn takes the next queue out of the turns of the kind that is behind, or returns nil. One turn can fill
// an entry, so the balance between the kinds outlasts it.
func (b *Batcher[T]) nextInTurn(roomForOthers bool) *queue[T] {
	others, attempts := roomForOthers && len(b.others.turns) > 0, len(b.attempts.turns) > 0
	if !others && !attempts {
		return nil
	}
	if !others || !attempts {
		b.othersAhead = 0
	}
	k := &b.others
	if !others || b.othersAhead > 0 {
		k = &b.attempts
	}
	q := k.turns[0]
	k.turns = k.turns[1:]
	return q
}

// takeTurn moves a few items of a queue to the batch.
func (b *Batcher[T]) takeTurn(batch []T, q *queue[T], taken *Size, limit Size) []T {
	if q.cut != b.cuts {
		q.cut, q.share = b.cuts, 0
	}
	q.share += turnItems
	for end := min(len(q.items), q.next+turnItems); q.next < end && !taken.Reaches(limit); q.next++ {
		first := q.items[q.next]
		q.items[q.next] = sized[T]{}
		batch = append(batch, first.item)
		*taken = Size{taken.Items + first.work, taken.Bytes + first.bytes}
		b.size = Size{b.size.Items - 1, b.size.Bytes - first.bytes}
		// A small item still takes as many of the entry's places as its work.
		if cost := max(first.bytes, min(first.work, limit.Items)*(limit.Bytes/limit.Items)); q.kind == &b.others {
			b.othersAhead += cost
		} else {
			b.othersAhead -= cost
		}
	}
	return batch
}

// All yields every waiting item.
func (b *Batcher[T]) All(yield func(T) bool) {
	for _, q := range slices.Concat(b.others.turns, b.attempts.turns) {
		for _, s := range q.items[q.next:] {
			if !yield(s.item) {
				return
			}
		}
	}
}
