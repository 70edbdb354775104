// Package batcher holds the commands that wait for the log, and cuts them into entries.
//
// Each table has its own queue, and tables take turns. So a table's commands keep their order, and
// 10,000 results for one table become several entries with the other tables' commands in each.
package batcher

import "slices"

// Apart, added to a table's number, names a second queue of that table, with a share of its own. Such queues
// take turns only among themselves, and together get half of the log, however many or large the others' items are.
const Apart = 1 << 63

// A Batcher queues items by table. The zero Batcher is empty.
type Batcher[T any] struct {
	queues map[uint64]*queue[T]
	turns  [2][]*queue[T] // The queues that have items, next first: the plain ones, and those apart.
	ahead  int            // How much more the plain ones have had, in bytes, since both kinds began to wait.
	spare  []*queue[T]
	size   Size
	cuts   int // Those that took something.
	// The table of the latest item, and the cuts that there had been when that last changed.
	last      uint64
	lastSince int
}

// Size measures items.
type Size struct{ Items, Bytes int }

// Reaches reports whether either measure is at its limit.
func (s Size) Reaches(limit Size) bool { return s.Items >= limit.Items || s.Bytes >= limit.Bytes }

// Times returns the size of n such batches.
func (s Size) Times(n int) Size { return Size{s.Items * n, s.Bytes * n} }

type queue[T any] struct {
	table      uint64
	items      []sized[T]
	next       int
	cut, share int // The last Cut that took from it, and how many.
}

type sized[T any] struct {
	item  T
	bytes int
}

const (
	// A table's commands apply faster side by side.
	turnItems = 32
	// One table gets no more of an entry. Others wait for about three entries, so this sets what its burst costs them.
	maxShareItems = 512
	// A table that has had the batcher to itself for this many entries delays nobody, and may fill them.
	aloneAfterCuts = 16
	// A queue that grew beyond this in a burst is not kept for reuse.
	maxSpareItems = 1024
)

// Size returns how much is waiting.
func (b *Batcher[T]) Size() Size { return b.size }

// Add queues an item behind the others of its table.
func (b *Batcher[T]) Add(table uint64, item T, bytes int) {
	if table&^Apart != b.last {
		b.last, b.lastSince = table&^Apart, b.cuts
	}
	q := b.queues[table]
	if q == nil {
		if b.queues == nil {
			b.queues = map[uint64]*queue[T]{}
		}
		if n := len(b.spare); n > 0 {
			q, b.spare = b.spare[n-1], b.spare[:n-1]
		} else {
			q = &queue[T]{}
		}
		q.table = table
		b.queues[table] = q
		b.takeTurn(q)
	}
	if len(q.items) == cap(q.items) && q.next > 0 {
		// Growing would copy the taken ones too, for as long as the queue never empties.
		q.items, q.next = q.items[q.next:], 0
	}
	q.items = append(q.items, sized[T]{item, bytes})
	b.size.Items++
	b.size.Bytes += bytes
}

func (b *Batcher[T]) takeTurn(q *queue[T]) {
	b.turns[q.table/Apart] = append(b.turns[q.table/Apart], q)
}

// Cut appends items to batch, a few from each table in turn, until they reach the limit or each table has its share.
func (b *Batcher[T]) Cut(batch []T, limit Size) []T {
	var served []*queue[T]
	b.cuts += min(len(b.queues), 1)
	other := func(q *queue[T]) bool { return q.table&^Apart != b.last }
	alone := b.cuts-b.lastSince > aloneAfterCuts && !slices.ContainsFunc(b.turns[0], other) && !slices.ContainsFunc(b.turns[1], other)
	var taken Size
	// A slot waits about three entries between jobs, so plain items that filled every entry would idle the workers.
	plainRoom := limit.Items
	if len(b.turns[1]) > 0 && !alone {
		plainRoom /= 2
	}
	for !taken.Reaches(limit) {
		plain, apart := len(b.turns[0]) > 0 && plainRoom > 0, len(b.turns[1]) > 0
		if !plain && !apart {
			break
		}
		if !plain || !apart {
			b.ahead = 0
		}
		// One turn can fill an entry, so the balance outlasts it.
		kind, sign := 0, 1
		if !plain || b.ahead > 0 {
			kind, sign = 1, -1
		}
		q := b.turns[kind][0]
		b.turns[kind] = b.turns[kind][1:]
		for end := min(len(q.items), q.next+turnItems); q.next < end && !taken.Reaches(limit); q.next++ {
			first := q.items[q.next]
			q.items[q.next] = sized[T]{}
			batch = append(batch, first.item)
			plainRoom -= 1 - kind
			b.ahead += sign * max(first.bytes, limit.Bytes/limit.Items)
			taken = Size{taken.Items + 1, taken.Bytes + first.bytes}
			b.size = Size{b.size.Items - 1, b.size.Bytes - first.bytes}
		}
		if q.next < len(q.items) {
			if q.cut != b.cuts {
				q.cut, q.share = b.cuts, 0
			}
			if q.share += turnItems; q.share < maxShareItems || alone {
				b.takeTurn(q)
			} else {
				served = append(served, q)
			}
			continue
		}
		delete(b.queues, q.table)
		if cap(q.items) <= maxSpareItems {
			q.items, q.next = q.items[:0], 0
			b.spare = append(b.spare, q)
		}
	}
	for _, q := range served {
		b.takeTurn(q)
	}
	return batch
}

// All yields every waiting item.
func (b *Batcher[T]) All(yield func(T) bool) {
	for _, q := range slices.Concat(b.turns[:]...) {
		for _, s := range q.items[q.next:] {
			if !yield(s.item) {
				return
			}
		}
	}
}
