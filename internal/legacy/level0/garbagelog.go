package level0

import (
	"strings"

	"github.com/quarrystone/tamp/internal/legacy/level0/wire"
)

// Collected garbage is freed a chunk at a time.
const garbageChunkBytes = 64 << 10

// A garbageLog holds a table's replaced files until they are deleted. It has a packed record for
// each removal, in order:
//
//	length, due time, stamp, output's place, output's origin, then for each file: origin, name
//
// Images share its slices, so they are only appended to or replaced.
type garbageLog struct {
	chunks    []string
	tail      string // The chunk being written: the end of builder, whose start may have been collected.
	builder   *strings.Builder
	collected uint64 // The number of the last record taken off the front.
	last      uint64 // The number of the last record.
	held      []*wire.HeldGarbage
	// Both counts include the held files.
	files, heldFiles uint64
}

type garbageRecord struct {
	dueMs int64
	// The last token issued before the removal. A pin up to this one may have listed the files.
	stamp  uint64
	output Place
	from   origin // Of the output.
	names  string
}

func parseGarbage(body string) garbageRecord {
	r := reader{s: body}
	g := garbageRecord{dueMs: r.varint(), stamp: r.uvarint(), output: r.place(), from: r.origin()}
	g.names = r.rest()
	return g
}

func (g garbageRecord) files(yield func(origin, string) bool) {
	for r := (reader{s: g.names}); r.more(); {
		if !yield(r.origin(), r.string()) {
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
		r := reader{s: g.tail}
		if i < len(g.chunks) {
			r.s = g.chunks[i]
		}
		for r.more() {
			if number++; !yield(number, r.string()) {
				return
			}
		}
	}
}

func (g *garbageLog) append(record []byte) {
	if len(g.tail)+len(record) > garbageChunkBytes && g.tail != "" {
		g.chunks, g.tail, g.builder = append(g.chunks, g.tail), "", nil
	}
	size := len(g.tail) + len(record)
	if g.builder == nil || g.builder.Cap()-g.builder.Len() < len(record) {
		g.builder = new(strings.Builder)
		if len(g.chunks) > 0 {
			g.builder.Grow(garbageChunkBytes) // The table is busy, so it will fill this one too.
		} else {
			g.builder.Grow(min(size+len(g.tail)/2, garbageChunkBytes))
		}
		g.builder.WriteString(g.tail)
	}
	g.builder.Write(record)
	g.tail = g.builder.String()[g.builder.Len()-size:]
	g.last++
}

// trim takes the records up to a number off the front, and yields them.
func (g *garbageLog) trim(through uint64, yield func(uint64, string)) {
	cut := func(chunk string) string {
		r := reader{s: chunk}
		for g.collected < through && r.more() {
			g.collected++
			yield(g.collected, r.string())
		}
		return r.rest()
	}
	kept := make([]string, 0, len(g.chunks))
	for _, chunk := range g.chunks {
		if rest := cut(chunk); rest != "" {
			kept = append(kept, rest)
		}
	}
	g.chunks = kept
	if g.tail = cut(g.tail); g.tail == "" {
		g.tail, g.builder = "", nil // An empty part of a string still holds all of it.
	}
}

// bodies yields every record, held or not.
func (g *garbageLog) bodies(yield func(string) bool) {
	for _, h := range g.held {
		if !yield(string(h.GetRecord())) {
			return
		}
	}
	g.records(func(_ uint64, body string) bool { return yield(body) })
}
