package segment

import (
	"fmt"
	"slices"
	"unsafe"
)

// A Set reads the items that a Writer had at one moment, even once it has freed them. It never changes, and is safe
// for concurrent use. It keeps their files on the disk, so nothing should keep it for long. A nil Set is empty.
type Set struct {
	cache  Cache
	sealed map[ID]sealed
	open   [lanes]openSegment
}

type sealed struct {
	Info
	file File
}

// An openSegment only grows, so a copy of it stays as it was.
type openSegment struct {
	id   ID
	data []byte
}

// Cached returns an item if it is in memory.
func (s *Set) Cached(r Ref) (item string, found bool) {
	if s == nil {
		return "", false
	}
	// An item may lie in the cache for months.
	if item, found := s.cache.Recall(r); found && r.verify(unsafe.Slice(unsafe.StringData(item), len(item))) == nil {
		return item, true
	}
	for _, o := range s.open {
		if o.id == r.Segment && r.within(len(o.data)) {
			data := o.data[r.Offset:][:r.Length]
			return string(data), r.verify(data) == nil
		}
	}
	return "", false
}

// ReadAtOnce returns a verified item if its file can give it with no wait. Any fault is left for Read to find.
func (s *Set) ReadAtOnce(r Ref) (item string, found bool) {
	in := s.sealed[r.Segment]
	if in.file == nil || !r.within(int(in.Bytes)) {
		return "", false
	}
	data := make([]byte, r.Length)
	if !in.file.ReadAtOnce(data, int64(r.Offset)) || r.verify(data) != nil {
		return "", false
	}
	return unsafe.String(unsafe.SliceData(data), len(data)), true
}

// Remember puts a verified item in the cache.
func (s *Set) Remember(r Ref, item string) { s.cache.Remember(r, item) }

// Announce starts the reads of some items, and makes one of those that lie close together. It ignores zero Refs.
func (s *Set) Announce(refs []Ref) {
	const maxGapBytes = 16 << 10
	for len(refs) > 0 {
		first := refs[0]
		end := first.Offset
		for ; len(refs) > 0 && refs[0].Segment == first.Segment && refs[0].Offset-end <= maxGapBytes; refs = refs[1:] {
			end = refs[0].Offset + refs[0].Length
		}
		if in := s.sealed[first.Segment]; in.file != nil {
			in.file.Announce(int64(first.Offset), int64(end-first.Offset))
		}
	}
}

func (r Ref) within(bytes int) bool { return uint64(r.Offset)+uint64(r.Length) <= uint64(bytes) }

// Read returns a verified item, and leaves it in the cache. It may wait for the store.
func (s *Set) Read(r Ref) (string, error) {
	if item, found := s.Cached(r); found {
		return item, nil
	}
	item, err := s.readStored(r)
	if err == nil {
		s.cache.Remember(r, item)
	}
	return item, err
}

// ReadOnce is Read for a scan, which should push nothing out of the cache.
func (s *Set) ReadOnce(r Ref) (string, error) {
	if item, found := s.Cached(r); found {
		return item, nil
	}
	return s.readStored(r)
}

func (s *Set) readStored(r Ref) (string, error) {
	in, err := s.find(r.Segment)
	if err != nil {
		return "", err
	}
	if !r.within(int(in.Bytes)) {
		return "", fmt.Errorf("segment %v has no item of %d bytes at %d", in.ID, r.Length, r.Offset)
	}
	data, err := in.read(make([]byte, r.Length), r.Offset, r.verify)
	return unsafe.String(unsafe.SliceData(data), len(data)), err
}

// ReadSegment returns a whole, verified segment. It uses the buffer if that is large enough.
func (s *Set) ReadSegment(id ID, buffer []byte) ([]byte, error) {
	in, err := s.find(id)
	if err != nil {
		return nil, err
	}
	return in.read(slices.Grow(buffer[:0], int(in.Bytes))[:in.Bytes], 0, in.Verify)
}

func (s *Set) find(id ID) (sealed, error) {
	if s == nil || s.sealed[id].file == nil {
		return sealed{}, fmt.Errorf("the catalog has no sealed segment %v", id)
	}
	return s.sealed[id], nil
}

func (s sealed) read(into []byte, offset uint32, verify func([]byte) error) ([]byte, error) {
	n, err := s.file.ReadAt(into, int64(offset))
	if n == len(into) {
		err = verify(into)
	} else {
		err = fmt.Errorf("read segment %v: %w", s.ID, unexpected(err))
	}
	if err != nil {
		s.file.Failed(err)
		return nil, err
	}
	return into, nil
}
