package queue

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/segment"
)

func newPager() *pager.Pager {
	store, p := segment.NewMemory(), &pager.Pager{}
	store.SegmentBytes = 8 << 10
	p.Use(segment.NewWriter(store))
	return p
}

func recordsOf(q *Queue, after uint64) (records []string) {
	for number, record := range q.After(after) {
		records = append(records, fmt.Sprint(number, ":", record))
	}
	return records
}

// coolThenTry makes every item cold, and then reads what a function asks for until it gets to its end.
func coolThenTry(p *pager.Pager, f func()) {
	p.Writer().Checkpoint(nil)
	p.Rotate()
	p.Rotate()
	for !p.Try(f) {
		for _, at := range p.TakeWanted() {
			p.Arrived(at, p.View().Read(at))
		}
	}
}

func TestAQueueIsAListWhereverItsRecordsAre(t *testing.T) {
	for seed := range uint64(12) {
		p, random := newPager(), rand.New(rand.NewPCG(seed, 0))
		q := New(p, seed)
		var model []string
		for step := range 1200 {
			frozen, before := q, model
			frozen.Freeze(p.View())
			switch choice := random.IntN(100); {
			case choice < 60:
				record := strings.Repeat(fmt.Sprint(step), random.IntN(2<<seed))
				q.Append([]byte(record))
				model = append(model, fmt.Sprint(q.Last(), ":", record))
			case choice < 90:
				if seed%3 != 2 || choice == 60 {
					q.Save(1, random.IntN(40))
				}
			case choice < 94:
				n := random.IntN(min(len(model), 3*int(seed)) + 1)
				coolThenTry(p, func() { q.Need(0, q.Dropped()+uint64(n)) })
				p.ResetCounts()
				q.Drop(q.Dropped()+uint64(n), func(number uint64, record string) {
					if fmt.Sprint(number, ":", record) != model[0] {
						t.Fatalf("seed %d: record %d left out of turn", seed, number)
					}
					if model = model[1:]; number%5 == 0 {
						q.Append([]byte(record))
						model = append(model, fmt.Sprint(q.Last(), ":", record))
					}
				})
				if _, stalls := p.Counts(); stalls > 0 {
					t.Fatalf("seed %d: a drop read more than it needed", seed)
				}
			case choice < 97 && q.Saved():
				root := runstore.NewReader(string(q.AppendRoot(nil)))
				q = New(p, 0)
				q.Open(&root)
			default:
				cleanOne(t, &q, random)
			}
			if step%7 > 0 {
				continue
			}
			skipped := random.IntN(len(model) + 1)
			if !slices.Equal(recordsOf(&q, q.Dropped()+uint64(skipped)), model[skipped:]) || !slices.Equal(recordsOf(&frozen, 0), before) {
				t.Fatalf("seed %d, step %d: the queue or its copy is wrong", seed, step)
			}
			if err := p.Writer().Check(q.EachRef); err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
		q.Drop(q.Last(), func(uint64, string) {})
		if err := p.Writer().Check(func(func(segment.Ref)) {}); err != nil || q.Digest() != 0 || p.DirtyBytes() != 0 {
			t.Errorf("seed %d: an empty queue has the digest %x and %d dirty bytes: %v", seed, q.Digest(), p.DirtyBytes(), err)
		}
	}
}

func cleanOne(t *testing.T, q *Queue, random *rand.Rand) {
	set := q.pager.Writer().Checkpoint(nil).Set
	if len(set.Segments()) == 0 {
		return
	}
	id := set.Segments()[random.IntN(len(set.Segments()))].ID
	items, err := set.Items(id)
	for _, item := range items {
		coolThenTry(q.pager, func() { q.Move(item.Owner, item.Ref, item.Data) })
	}
	if err != nil || q.pager.Writer().Has(id) {
		t.Fatalf("a segment outlived its cleaning: %v", err)
	}
}

func TestTheRootOfALongQueueIsSmall(t *testing.T) {
	q := New(newPager(), 0)
	for range 100_000 {
		q.Append([]byte("record"))
		if q.Save(1, 1); len(q.AppendRoot(nil)) > 1200 {
			t.Fatalf("at %d chunks it has %d bytes", q.Len(), len(q.AppendRoot(nil)))
		}
	}
}

func TestARecordWithAFlippedBitIsNeverReadSavedOrDropped(t *testing.T) {
	damages := map[string]func(*Queue){
		"a name":   func(q *Queue) { q.tail = strings.Replace(q.tail, "file-1", "file-3", 1) },
		"a length": func(q *Queue) { q.tail = string(q.tail[0]^1) + q.tail[1:] },
		"a number": func(q *Queue) { q.dropped ^= 1 },
	}
	uses := map[string]func(*Queue){
		"read":    func(q *Queue) { recordsOf(q, 0) },
		"saved":   func(q *Queue) { q.Save(1, 1) },
		"dropped": func(q *Queue) { q.Drop(3, func(uint64, string) {}) },
	}
	for where, damage := range damages {
		for how, use := range uses {
			t.Run(where+" "+how, func(t *testing.T) {
				q := New(newPager(), 1)
				q.Append([]byte("file-1"))
				damage(&q)
				defer func() {
					if got := recover(); got != intact.Complaint("a table's records of removed files") {
						t.Errorf("it ended with %v", got)
					}
				}()
				use(&q)
			})
		}
	}
}

func FuzzOpen(f *testing.F) {
	q := New(newPager(), 3)
	q.Append([]byte("record"))
	q.Save(1, 1)
	f.Add(string(q.AppendRoot(nil)))
	f.Fuzz(func(t *testing.T, root string) {
		var first, second Queue
		first.Open(new(runstore.NewReader(root)))
		if second.Open(new(runstore.NewReader(string(first.AppendRoot(nil))))); !slices.Equal(first.saved, second.saved) || first.Len() != second.Len() {
			t.Errorf("%q changes when it is packed again", root)
		}
	})
}
