package segment

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	defaultSegmentBytes = 8 << 20
	maxItemBytes        = 1 << 30
)

// A Writer makes a checkpoint from the one before. It keeps its first error, which fails the Save.
type Writer struct {
	store        Store
	ids          *rand.PCG
	segmentBytes int

	set  *Set
	open [lanes]openSegment
	root []byte
	// victims are being emptied. Their content is nil until it is first needed.
	victims map[ID][]byte
	err     error
}

type openSegment struct {
	id   ID
	data []byte
}

func newWriter(base *Set, store Store, options Options) *Writer {
	w := &Writer{
		store: store, ids: rand.NewPCG(options.Seed, 0), segmentBytes: cmp.Or(options.SegmentBytes, defaultSegmentBytes),
		set: &Set{slices.Clone(base.all())}, victims: map[ID][]byte{},
	}
	if options.Clean {
		for lane := range lanes {
			w.chooseVictims(lane)
		}
	}
	return w
}

func (w *Writer) fail(err error) { w.err = cmp.Or(w.err, err) }

// Err returns the first error, so that a long Save can stop early.
func (w *Writer) Err() error { return w.err }

// Write adds to the root.
func (w *Writer) Write(p []byte) (int, error) {
	w.root = append(w.root, p...)
	return len(p), w.err
}

// Put stores a copy of an item.
func (w *Writer) Put(lane Lane, item []byte) Ref {
	if len(item) > maxItemBytes {
		w.fail(fmt.Errorf("an item of the catalog has %d bytes, and the limit is %d", len(item), maxItemBytes))
		item = nil
	}
	o := &w.open[lane]
	if len(o.data)+headBytes+len(item) > w.segmentBytes {
		w.seal(o)
	}
	for o.id == 0 {
		id := ID(w.ids.Uint64())
		if place, taken := w.set.search(id); !taken && id != 0 {
			o.id, w.set.members = id, slices.Insert(w.set.members, place, member{Info: Info{ID: id}, lane: lane})
		}
	}
	ref := refTo(o.id, len(o.data)+headBytes, item)
	o.data = append(order.AppendUint32(o.data, ref.Length), item...)
	m := w.member(o.id)
	m.live = m.live.plus(usageOf(ref))
	return ref
}

func (w *Writer) member(id ID) *member {
	m, err := w.set.find(id)
	if err != nil {
		panic(err)
	}
	return m
}

// Free says that the new root does not reach an item. Each is freed once. The zero Ref is ignored.
func (w *Writer) Free(r Ref) {
	if r.IsZero() {
		return
	}
	m := w.member(r.Segment)
	left := m.live.minus(usageOf(r))
	if left.bytes > m.live.bytes || left.bytes == 0 && left.hashes != 0 {
		panic(fmt.Sprintf("segment: an item of %v, in lane %d, was freed twice", m.ID, m.lane))
	}
	m.live = left
}

// Read returns a copy of an item, whether it is the base's or was just put.
func (w *Writer) Read(r Ref) (item []byte, err error) {
	if data := w.inMemory(r.Segment); uint64(len(data)) >= uint64(r.Offset)+uint64(r.Length) && data != nil {
		item = bytes.Clone(data[r.Offset:][:r.Length])
		err = r.verify(item)
	} else if err = w.err; err == nil {
		item, err = w.set.Read(r)
	}
	if err != nil {
		w.fail(err)
		return nil, err
	}
	return item, nil
}

func (w *Writer) inMemory(id ID) []byte {
	for _, o := range w.open {
		if o.id == id {
			return o.data
		}
	}
	return w.victims[id]
}

func (w *Writer) seal(o *openSegment) {
	if o.id == 0 {
		return
	}
	m := w.member(o.id)
	m.Bytes, m.Sum = uint32(len(o.data)), xxhash.Sum64(o.data)
	if w.err == nil && m.live.bytes > 0 {
		m.file, w.err = w.store.Create(m.Info, o.data)
	}
	o.id, o.data = 0, o.data[:0]
}

func (w *Writer) finish() (*Set, error) {
	for lane := range w.open {
		w.seal(&w.open[lane])
	}
	w.set.members = slices.DeleteFunc(w.set.members, func(m member) bool { return m.live.bytes == 0 })
	return w.set, w.err
}
