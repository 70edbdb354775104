package segment

import (
	"bufio"
	"errors"
	"fmt"
	"io"
)

// A checkpoint starts with its manifest. Numbers are little-endian. Whatever holds the checkpoint checksums it.
//
//	manifest: magic, count uint32, and that many of
//	segment:  ID uint64, sum uint64, hashes of live items uint64, bytes uint32, live bytes uint32, lane uint8
//
// A whole snapshot starts with its version, so a release that knows no manifest takes one for a newer format.
const (
	magic       = "\x7fSEG1"
	memberBytes = 33
)

func (s *Set) appendManifest(to []byte) []byte {
	to = order.AppendUint32(append(to, magic...), uint32(len(s.all())))
	for _, m := range s.all() {
		to = order.AppendUint64(order.AppendUint64(order.AppendUint64(to, uint64(m.ID)), m.Sum), m.live.hashes)
		to = append(order.AppendUint32(order.AppendUint32(to, m.Bytes), m.live.bytes), byte(m.lane))
	}
	return to
}

// Open reads a checkpoint's manifest, and leaves the reader at its root. For a whole snapshot it consumes nothing, and returns nil.
func Open(from *bufio.Reader, store Store) (*Set, error) {
	start, err := from.Peek(len(magic))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if string(start) != magic {
		return nil, nil
	}
	var b [memberBytes]byte
	if _, err := io.ReadFull(from, b[:len(magic)+4]); err != nil {
		return nil, fmt.Errorf("read the manifest: %w", err)
	}
	s, last := &Set{}, ID(0)
	for range order.Uint32(b[len(magic):]) {
		if _, err := io.ReadFull(from, b[:]); err != nil {
			return nil, fmt.Errorf("read the manifest: %w", unexpected(err))
		}
		m := member{
			Info: Info{ID: ID(order.Uint64(b[:])), Sum: order.Uint64(b[8:]), Bytes: order.Uint32(b[24:])},
			live: usage{hashes: order.Uint64(b[16:]), bytes: order.Uint32(b[28:])}, lane: Lane(b[32]),
		}
		if m.ID <= last || m.lane >= lanes || m.live.bytes > m.Bytes {
			return nil, fmt.Errorf("the manifest's segment %v is out of order or impossible", m.ID)
		}
		if m.file, err = store.Open(m.Info); err != nil {
			return nil, err
		}
		s.members, last = append(s.members, m), m.ID
	}
	return s, nil
}

func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
