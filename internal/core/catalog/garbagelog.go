package catalog

import (
	"encoding/binary"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// Collected garbage is freed a chunk at a time.
const garbageChunkBytes = 64 << 10

// A garbageLog holds a table's replaced files until they are deleted. It has a packed record for
// each removal, in order:
//
//	length, time of removal, bytes, stamp, successor, then for each file: origin, name
//
// Images share its slices, so they are only appended to or replaced.
type garbageLog struct {
	chunks    []string
	tail      string // The chunk being written: the end of builder, whose start may have been collected.
	builder   strings.Builder
	collected uint64 // The number of the last record taken off the front.
	last      uint64 // The number of the last record.
	held      []*wire.HeldGarbage
	// Both counts include the held files.
	files, heldFiles uint64
	bytes            uint64
	sum              uint64 // Of the records that are not held. See digest.go.
}

type garbageRecord struct {
	removedMs int64
	bytes     uint64
	// The last token issued before the removal. A pin up to this one may have listed the files.
	stamp uint64
	by    Successor
	names string
}

func parseGarbage(body string) garbageRecord {
	r := runstore.NewReader(body)
	g := garbageRecord{removedMs: r.Varint(), bytes: r.Uvarint(), stamp: r.Uvarint(), by: r.Successor()}
	g.names = r.Rest()
	return g
}

func (g garbageRecord) files(yield func(Origin, string) bool) {
	for r := runstore.NewReader(g.names); r.More(); {
		if !yield(r.Origin(), r.Text()) {
			return
		}
	}
}

func countGarbage(body string) (n uint64) {
	for range parseGarbage(body).files {
		n++
	}
	return n
}

// records yields the numbers and bodies of the records that are not held.
func (g *garbageLog) records(yield func(uint64, string) bool) {
	number := g.collected
	for i := 0; i <= len(g.chunks); i++ {
		r := runstore.NewReader(g.tail)
		if i < len(g.chunks) {
			r = runstore.NewReader(g.chunks[i])
		}
		for r.More() {
			number++
			if !yield(number, r.Text()) {
				return
			}
		}
	}
}

func (g *garbageLog) append(record []byte) {
	if g.builder.Cap()-g.builder.Len() < len(record) {
		// Each chunk is a quarter of the waiting records, so that a quiet table wastes little and a busy one seldom allocates.
		waiting := int(min(g.last-g.collected, garbageChunkBytes)) * len(record)
		if g.tail != "" {
			g.chunks, g.tail = append(g.chunks, g.tail), ""
		}
		g.builder.Reset()
		g.builder.Grow(max(len(record), min(waiting/4, garbageChunkBytes)))
	}
	g.builder.Write(record)
	g.tail = g.builder.String()[g.builder.Len()-len(g.tail)-len(record):]
	g.last++
	_, lengthBytes := binary.Uvarint(record)
	g.sum += xxhash.Sum64(record[lengthBytes:])
}

// trim takes the records up to a number off the front, and yields them.
func (g *garbageLog) trim(through uint64, yield func(uint64, string)) {
	cut := func(chunk string) string {
		r := runstore.NewReader(chunk)
		for g.collected < through && r.More() {
			g.collected++
			body := r.Text()
			g.sum -= xxhash.Sum64String(body)
			yield(g.collected, body)
		}
		return r.Rest()
	}
	kept := make([]string, 0, len(g.chunks))
	for _, chunk := range g.chunks {
		if rest := cut(chunk); rest != "" {
			kept = append(kept, rest)
		}
	}
	g.chunks = kept
	g.tail = cut(g.tail)
	if g.tail == "" {
		g.tail = "" // An empty part of a string still holds all of it.
		g.builder.Reset()
	}
}

// measureBytes adds up the records' bytes from scratch.
func (g *garbageLog) measureBytes() (bytes uint64) {
	for body := range g.bodies {
		bytes += parseGarbage(body).bytes
	}
	return bytes
}
