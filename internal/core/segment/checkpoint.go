package segment

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
)

// A checkpoint starts with its manifest. Numbers are little-endian. Whatever holds the checkpoint checksums it.
//
//	manifest: magic, count uint32, and that many of
//	segment:  ID uint64, sum uint64, hashes of live items uint64, bytes uint32, live bytes uint32, lane uint8, flags uint8
//
// A whole snapshot starts with its version, so a release that knows no manifest takes one for a newer format.
const (
	magic       = "\x7fSEG1"
	memberBytes = 34
	// No segment is stale below level 5, so an earlier release never meets that flag.
	flagPinned, flagStale = 1, 2
)

// A Checkpoint is a frozen state. Whoever stores or sends what it writes must do so for its segments first.
type Checkpoint struct {
	*Set
	// Preface is written first. Whoever sets it must consume it before Open.
	Preface []byte
	// Annex is not written. It is for whoever stores the checkpoint to keep apart from it, and may be nil.
	Annex    *Annex
	manifest []byte
	root     io.WriterTo
}

// An Annex has entries that lead up to a checkpoint. They start at the snapshot in the file After, unless that is 0.
type Annex struct {
	After uint64
	io.WriterTo
}

// Checkpoint seals the open segments. The root must reach exactly the items that are live now.
func (w *Writer) Checkpoint(root io.WriterTo) *Checkpoint {
	for lane := range lanes {
		w.seal(lane)
	}
	set := w.Set()
	manifest := order.AppendUint32([]byte(magic), uint32(len(set.sealed)))
	for _, s := range set.Segments() {
		c := w.counts[s.ID]
		manifest = order.AppendUint64(order.AppendUint64(order.AppendUint64(manifest, uint64(s.ID)), s.Sum), c.hashes)
		manifest = append(order.AppendUint32(order.AppendUint32(manifest, s.Bytes), c.bytes), byte(c.lane), 0)
		if c.pinned {
			manifest[len(manifest)-1] |= flagPinned
		}
		if c.staleSince != 0 {
			manifest[len(manifest)-1] |= flagStale
		}
	}
	return &Checkpoint{Set: set, manifest: manifest, root: root}
}

// SetOf returns the segments that a frozen state needs beside what it writes. A whole snapshot's Set is nil.
func SetOf(frozen io.WriterTo) *Set {
	if c, ok := frozen.(*Checkpoint); ok {
		return c.Set
	}
	return nil
}

// Segments lists the sealed segments, by rising ID.
func (s *Set) Segments() []Info {
	if s == nil {
		return nil
	}
	infos := make([]Info, 0, len(s.sealed))
	for _, id := range slices.Sorted(maps.Keys(s.sealed)) {
		infos = append(infos, s.sealed[id].Info)
	}
	return infos
}

// Bytes returns the size of the sealed segments.
func (s *Set) Bytes() (bytes uint64) {
	if s != nil {
		for _, in := range s.sealed {
			bytes += uint64(in.Bytes)
		}
	}
	return bytes
}

// WriteTo writes what Open reads: the manifest, and then the root.
func (c *Checkpoint) WriteTo(to io.Writer) (int64, error) {
	first, err := to.Write(slices.Concat(c.Preface, c.manifest))
	if err != nil {
		return int64(first), err
	}
	second, err := c.root.WriteTo(to)
	return int64(first) + second, err
}

// Open reads a checkpoint's manifest, and leaves the reader at its root. For a whole snapshot it consumes nothing, and returns nil.
func Open(from *bufio.Reader, store Store) (*Writer, error) {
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
	w, last := NewWriter(store), ID(0)
	for range order.Uint32(b[len(magic):]) {
		if _, err := io.ReadFull(from, b[:]); err != nil {
			return nil, fmt.Errorf("read the manifest: %w", unexpected(err))
		}
		info := Info{ID: ID(order.Uint64(b[:])), Sum: order.Uint64(b[8:]), Bytes: order.Uint32(b[24:])}
		c := &count{Lane(b[32]), b[33]&flagPinned != 0, uint64(b[33] & flagStale / flagStale), usage{hashes: order.Uint64(b[16:]), bytes: order.Uint32(b[28:])}}
		if info.ID <= last || c.lane >= lanes || c.bytes > info.Bytes || b[33] > flagPinned|flagStale {
			return nil, fmt.Errorf("the manifest's segment %v is out of order or impossible", info.ID)
		}
		file, err := store.Open(info)
		if err != nil {
			return nil, err
		}
		w.now.sealed[info.ID], w.counts[info.ID], last = sealed{info, file}, c, info.ID
	}
	return w, nil
}

func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
