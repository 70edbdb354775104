package catalog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/prefetch"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// The tag of wire.Unsettled's first field.
	ingestsTag          = 1<<3 | 2
	maxIngestChunkBytes = 32 << 10
)

// An ingestLog holds ingests by rising count, marshalled as a wire.Unsettled has them. Every ingest joins it, and only a
// takeover reads any, so they are not worth an object each. Bytes that are written never change.
type ingestLog struct {
	// These come before the chunks, and the sum has taken their bytes.
	spilled    []spilledIngests
	spilledSum xxhash.Digest
	chunks     []ingestChunk
	bytes      int
}

type ingestChunk struct {
	data      []byte
	lastCount uint64
}

// add keeps no part of the message.
func (l *ingestLog) add(in *wire.Ingest) {
	size, n := in.SizeVT(), len(l.chunks)
	if room := 1 + binary.MaxVarintLen32 + size; n == 0 || cap(l.chunks[n-1].data)-len(l.chunks[n-1].data) < room {
		l.chunks = append(l.chunks, ingestChunk{data: make([]byte, 0, max(room, min(l.bytes, maxIngestChunkBytes)))})
	}
	last := &l.chunks[len(l.chunks)-1]
	data := binary.AppendUvarint(append(last.data, ingestsTag), uint64(size))
	data = data[:len(data)+size]
	_, _ = in.MarshalToSizedBufferVT(data) // It fills the end, and only a buffer that is too small makes it fail.
	l.bytes, *last = l.bytes+len(data)-len(last.data), ingestChunk{data, in.Count}
	prefetch.Slice(data[len(data):min(len(data)+size, cap(data))])
}

// dropThrough forgets the ingests up to a count.
func (l *ingestLog) dropThrough(count uint64) {
	l.dropSpilled(count)
	for len(l.chunks) > 0 && l.chunks[0].lastCount <= count {
		l.bytes -= len(l.chunks[0].data)
		l.chunks[0], l.chunks = ingestChunk{}, l.chunks[1:]
	}
	if len(l.chunks) > 0 {
		first := &l.chunks[0]
		dropped := bytesThrough(first.data, count)
		l.bytes, first.data = l.bytes-dropped, first.data[dropped:]
	}
}

// bytesThrough returns the size of the ingests up to a count, among some that end with a later one.
func bytesThrough(data []byte, count uint64) (bytes int) {
	for {
		size, n := binary.Uvarint(data[bytes+1:])
		end := bytes + 1 + n + int(size)
		if unpackIngests(data[bytes:end])[0].Count > count {
			return bytes
		}
		bytes = end
	}
}

func (l *ingestLog) digest() uint64 { return l.sum().Sum64() }

func (l *ingestLog) unpacked() (all ingestList) {
	for _, s := range l.spilled {
		all = append(all, unpackIngests(s.read())...)
	}
	for _, chunk := range l.chunks {
		all = append(all, unpackIngests(chunk.data)...)
	}
	return all
}

func unpackIngests(data []byte) ingestList {
	m := &wire.Unsettled{}
	if err := m.UnmarshalVT(data); err != nil {
		panic(fmt.Sprintf("the unsettled ingests have changed in memory: %v", err))
	}
	return m.Ingests
}

// An ingestList rises by count.
type ingestList []*wire.Ingest

// after returns the index of the first ingest with a higher count.
func (l ingestList) after(count uint64) int {
	return sort.Search(len(l), func(i int) bool { return l[i].Count > count })
}

// savedIngests marshals as one wire.Unsettled.
type savedIngests struct {
	ingestLog
	rest *wire.Unsettled
}

func (l *ingestLog) savedWith(rest *wire.Unsettled) savedIngests {
	return savedIngests{ingestLog{l.spilled, l.spilledSum, slices.Clone(l.chunks), l.bytes}, rest}
}

func (s savedIngests) SizeVT() int { return s.bytes + s.rest.SizeVT() }

func (s savedIngests) MarshalVT() ([]byte, error) {
	b := make([]byte, s.SizeVT())
	_, err := s.MarshalToSizedBufferVT(b)
	return b, err
}

func (s savedIngests) MarshalToSizedBufferVT(b []byte) (int, error) {
	n, err := s.rest.MarshalToSizedBufferVT(b)
	for _, chunk := range slices.Backward(s.chunks) {
		n += len(chunk.data)
		copy(b[len(b)-n:], chunk.data)
	}
	for _, spill := range slices.Backward(s.spilled) {
		n += spill.size()
		copy(b[len(b)-n:], spill.read())
	}
	return n, err
}

// write is w.message without a copy of the whole.
func (s savedIngests) write(w *snapshotWriter) {
	w.length(s.SizeVT())
	for _, spill := range s.spilled {
		w.count(w.out.Write(spill.read()))
	}
	for _, chunk := range s.chunks {
		w.count(w.out.Write(chunk.data))
	}
	rest, err := s.rest.MarshalVT()
	w.count(0, err)
	w.count(w.out.Write(rest))
}
