package segment

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A Set is the segments of one checkpoint. It never changes, and is safe for concurrent use. A nil Set is empty.
type Set struct {
	members []member // By rising ID.
}

type member struct {
	Info
	lane Lane
	live usage
	file File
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

func (s *Set) all() []member {
	if s == nil {
		return nil
	}
	return s.members
}

func (s *Set) search(id ID) (place int, found bool) {
	return slices.BinarySearchFunc(s.all(), id, func(m member, id ID) int { return cmp.Compare(m.ID, id) })
}

func (s *Set) find(id ID) (*member, error) {
	place, found := s.search(id)
	if !found {
		return nil, fmt.Errorf("the checkpoint has no segment %v", id)
	}
	return &s.members[place], nil
}

// Segments lists the Set, by rising ID.
func (s *Set) Segments() []Info {
	infos := make([]Info, len(s.all()))
	for i, m := range s.all() {
		infos[i] = m.Info
	}
	return infos
}

// Has reports whether a segment is in the Set.
func (s *Set) Has(id ID) bool {
	_, found := s.search(id)
	return found
}

// Bytes returns the size of the segments, and how much of that has not been freed.
func (s *Set) Bytes() (stored, live uint64) {
	for _, m := range s.all() {
		stored, live = stored+uint64(m.Bytes), live+uint64(m.live.bytes)
	}
	return stored, live
}

// Read returns a verified copy of an item. It waits for the store.
func (s *Set) Read(r Ref) ([]byte, error) {
	m, err := s.find(r.Segment)
	if err != nil {
		return nil, err
	}
	if uint64(r.Offset)+uint64(r.Length) > uint64(m.Bytes) {
		return nil, fmt.Errorf("segment %v has no item of %d bytes at %d", m.ID, r.Length, r.Offset)
	}
	return m.read(make([]byte, r.Length), r.Offset, r.verify)
}

func (r Ref) verify(item []byte) error {
	if refTo(r.Segment, int(r.Offset), item) != r {
		return fmt.Errorf("%w: the item at %d of %v fails its checksum", ErrDamaged, r.Offset, r.Segment)
	}
	return nil
}

// ReadSegment returns a whole, verified segment. It uses the buffer if that is large enough.
func (s *Set) ReadSegment(id ID, buffer []byte) ([]byte, error) {
	m, err := s.find(id)
	if err != nil {
		return nil, err
	}
	return m.read(slices.Grow(buffer[:0], int(m.Bytes))[:m.Bytes], 0, m.Verify)
}

func (m *member) read(into []byte, offset uint32, verify func([]byte) error) ([]byte, error) {
	n, err := m.file.ReadAt(into, int64(offset))
	if n == len(into) {
		err = verify(into)
	} else {
		err = fmt.Errorf("read segment %v: %w", m.ID, unexpected(err))
	}
	if err != nil {
		m.file.Failed(err)
		return nil, err
	}
	return into, nil
}

// Check compares what the Set counts as live with the items that walk visits, which are all that the root reaches.
func (s *Set) Check(walk func(visit func(Ref)) error) error {
	reached := make([]usage, len(s.all()))
	var stray error
	err := walk(func(r Ref) {
		if place, found := s.search(r.Segment); found {
			reached[place] = reached[place].plus(usageOf(r))
		} else {
			stray = fmt.Errorf("the root reaches segment %v, which the manifest lacks", r.Segment)
		}
	})
	if err := cmp.Or(err, stray); err != nil {
		return err
	}
	for i, m := range s.all() {
		if reached[i] != m.live {
			return fmt.Errorf("segment %v of lane %d counts %d bytes as live, and the root reaches other items, of %d", m.ID, m.lane, m.live.bytes, reached[i].bytes)
		}
	}
	return nil
}
