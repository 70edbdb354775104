package segment

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// DefaultBytes is a segment's size outside tests. One request uploads it, and sealing it takes under a millisecond.
	DefaultBytes = 4 << 20
	maxItemBytes = 1 << 30
)

// A Writer has the items of one live state. One goroutine uses it, and it waits only if its store does.
type Writer struct {
	store Store
	// now's map is copied before it changes, if shared says that a Set has it.
	now    Set
	shared bool
	// limits are the sizes at which the open segments are sealed.
	limits  [lanes]int
	counts  map[ID]*count
	dropped uint64
}

// count is what is live in a segment.
type count struct {
	lane   Lane
	pinned bool
	// staleSince is the number of the first purge that found the segment there, or 0.
	staleSince uint64
	usage
}

// usage sums some items of a segment. With the hashes, freeing one item twice cannot pass for freeing two.
type usage struct {
	bytes  uint32
	hashes uint64
}

func usageOf(r Ref) usage {
	var b [RefBytes]byte
	return usage{headBytes + r.Length, xxhash.Sum64(r.Append(b[:0]))}
}

func (u usage) plus(v usage) usage  { return usage{u.bytes + v.bytes, u.hashes + v.hashes} }
func (u usage) minus(v usage) usage { return usage{u.bytes - v.bytes, u.hashes - v.hashes} }

// NewWriter returns one that has no items.
func NewWriter(store Store) *Writer {
	return &Writer{store: store, now: Set{cache: store, sealed: map[ID]sealed{}}, counts: map[ID]*count{}}
}

// Store returns where the segments are.
func (w *Writer) Store() Store { return w.store }

// Set returns the items as they are now.
func (w *Writer) Set() *Set {
	w.shared = true
	return new(w.now)
}

// Cached is that of the present Set.
func (w *Writer) Cached(r Ref) (item string, found bool) { return w.now.Cached(r) }

// ReadAtOnce is that of the present Set.
func (w *Writer) ReadAtOnce(r Ref) (item string, found bool) { return w.now.ReadAtOnce(r) }

func (w *Writer) ownSealed() map[ID]sealed {
	if w.shared {
		w.now.sealed, w.shared = maps.Clone(w.now.sealed), false
	}
	return w.now.sealed
}

// Put stores an item, and gives that very string to the cache. The owner comes back with it when its segment is cleaned.
func (w *Writer) Put(lane Lane, owner uint64, item string) Ref {
	if len(item) > maxItemBytes {
		panic(fmt.Sprintf("segment: an item has %d bytes", len(item)))
	}
	o, needed := &w.now.open[lane], headBytes+len(item)
	if len(o.data)+needed > w.limits[lane] {
		w.seal(lane)
	}
	if o.id == 0 {
		if o.id, w.limits[lane] = w.store.Next(); o.id == 0 || w.counts[o.id] != nil {
			panic(fmt.Sprintf("segment: the ID %v is not new", o.id))
		}
		w.counts[o.id] = &count{lane: lane}
	}
	if len(o.data)+needed > cap(o.data) {
		o.data = append(make([]byte, 0, max(len(o.data)+needed, min(4*cap(o.data), w.limits[lane]))), o.data...)
	}
	o.data = append(order.AppendUint32(order.AppendUint64(o.data, owner), uint32(len(item))), item...)
	offset := len(o.data) - len(item)
	ref, c := refTo(o.id, offset, o.data[offset:]), w.counts[o.id]
	c.usage = c.plus(usageOf(ref))
	w.store.Remember(ref, item)
	return ref
}

// Free says that the live state no longer reaches an item. Each is freed once. The zero Ref is ignored.
func (w *Writer) Free(r Ref) {
	if r.IsZero() {
		return
	}
	c := cmp.Or(w.counts[r.Segment], &noCount)
	left := c.minus(usageOf(r))
	if left.bytes > c.bytes || left.bytes == 0 && left.hashes != 0 {
		panic(fmt.Sprintf("segment: an item of %v was freed twice", r.Segment))
	}
	c.usage = left
	w.store.Forget(r)
	if left.bytes == 0 && !c.pinned {
		w.drop(r.Segment, c.lane)
	}
}

var noCount count

func (w *Writer) drop(id ID, lane Lane) {
	delete(w.counts, id)
	if o := &w.now.open[lane]; o.id == id {
		*o = openSegment{}
	} else {
		w.dropped += uint64(w.now.sealed[id].Bytes)
		delete(w.ownSealed(), id)
	}
}

func (w *Writer) seal(lane Lane) {
	o := w.now.open[lane]
	if o.id == 0 {
		return
	}
	info := Info{o.id, uint32(len(o.data)), xxhash.Sum64(o.data)}
	w.ownSealed()[o.id], w.now.open[lane] = sealed{info, w.store.Create(info, o.data)}, openSegment{}
}

// TakeDropped returns the size of the sealed segments that have lost their last item since the last call.
func (w *Writer) TakeDropped() (bytes uint64) {
	bytes, w.dropped = w.dropped, 0
	return bytes
}

// Has reports whether a segment has a live item.
func (w *Writer) Has(id ID) bool { return cmp.Or(w.counts[id], &noCount).bytes > 0 }

// Bytes returns the size of the sealed segments, and how much of that is live.
func (w *Writer) Bytes() (stored, live uint64) {
	for id, s := range w.now.sealed {
		stored, live = stored+uint64(s.Bytes), live+uint64(w.counts[id].bytes)
	}
	return stored, live
}

// Check compares what is counted as live with the items that walk visits, which are all that the state reaches.
func (w *Writer) Check(walk func(visit func(Ref))) error {
	reached := map[ID]usage{}
	for id := range w.counts {
		reached[id] = usage{}
	}
	walk(func(r Ref) { reached[r.Segment] = reached[r.Segment].plus(usageOf(r)) })
	for _, id := range slices.Sorted(maps.Keys(reached)) {
		if c := cmp.Or(w.counts[id], &noCount); reached[id] != c.usage {
			return fmt.Errorf("segment %v of lane %d counts %d bytes as live, and the state reaches other items, of %d", id, c.lane, c.bytes, reached[id].bytes)
		}
	}
	return nil
}
