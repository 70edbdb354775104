package catalog

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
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

// A garbageHead orders tables by when their oldest garbage is due.
type garbageHead struct {
	dueMs int64
	table uint64
}

func (a garbageHead) less(b garbageHead) bool {
	return a.dueMs < b.dueMs || (a.dueMs == b.dueMs && a.table < b.table)
}

func (t *tableState) garbageHead() (garbageHead, bool) {
	for _, body := range t.garbage.records {
		return garbageHead{parseGarbage(body).dueMs, t.table}, true
	}
	return garbageHead{}, false
}

// indexGarbage enters a table in the catalog's indexes of garbage.
func (c *Catalog) indexGarbage(t *Table) {
	if head, ok := t.garbageHead(); ok {
		c.dueGarbage.Set(head)
	}
	if len(t.garbage.held) > 0 {
		c.holding.Set(t.table, t)
	} else {
		c.holding.Delete(t.table)
	}
}

// leavingRuns are packed runs on their way out of a table, with all that their removal needs from one reading.
type leavingRuns struct {
	contents
	packed string
	// The files that become garbage now, as a record has them. The others are in a backup.
	names   []byte
	garbage uint64
}

// leaving's result lasts until it is next called.
func (c *Catalog) leaving(packed string) *leavingRuns {
	return c.leavingRuns.read(packed, c.backups.inForce())
}

func (l *leavingRuns) read(packed string, holds []*wire.BackupHold) *leavingRuns {
	*l = leavingRuns{contents: contents{allDigests: true}, packed: packed, names: l.names[:0]}
	for run := range eachRun(packed) {
		if inBackup(holds, run) {
			l.count(run, nil)
			continue
		}
		before := l.files
		l.count(run, &l.names)
		l.garbage += l.files - before
	}
	return l
}

// discard makes garbage of runs. If a job replaced them, from is its token, and output its run's place.
func (c *Catalog) discard(t *Table, runs *leavingRuns, output Place, from origin) {
	if runs.garbage < runs.files {
		c.keepForBackups(t, runs.packed, output, from)
	}
	if runs.garbage > 0 {
		c.touch(t)
		t.garbage.files += runs.garbage
		c.gauges.garbage += int64(runs.garbage)
		c.endGarbage(t, append(c.beginGarbage(output, from), runs.names...))
	}
}

// A reader may list removed files until this entry is applied, which can be after its time.
func (c *Catalog) garbageDueMs() int64 {
	return c.timeMs + MaxClockLeadMs + int64(c.settings.GetDeleteDelayMs())
}

// beginGarbage returns a record without its files.
func (c *Catalog) beginGarbage(output Place, from origin) []byte {
	b := binary.AppendUvarint(binary.AppendVarint(c.buf[:0], c.garbageDueMs()), c.lastCounter)
	return appendOrigin(appendPlace(b, output), from)
}

func (c *Catalog) endGarbage(t *Table, record []byte) {
	c.buf = frame(record, 0)
	t.garbage.append(c.buf)
	if t.garbage.last == t.garbage.collected+1 {
		c.indexGarbage(t)
	}
	c.lastDueMs = max(c.lastDueMs, c.garbageDueMs())
}

func (c *Catalog) collected(req *wire.Collected) *wire.Outcome {
	t := c.tables[req.GetTable()]
	if t == nil {
		return Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "there is no table with id %d", req.GetTable())
	}
	if req.GetIncarnation() != c.Incarnation() {
		return &wire.Outcome{}
	}
	c.touch(t)
	if head, ok := t.garbageHead(); ok {
		c.dueGarbage.Delete(head)
		c.blockedGarbage.Delete(head)
	}
	g := &t.garbage
	files, heldFiles := g.files, g.heldFiles
	hold, freed := slices.Sorted(slices.Values(req.GetHold())), slices.Sorted(slices.Values(req.GetFreed()))
	g.held = slices.DeleteFunc(slices.Clone(g.held), func(h *wire.HeldGarbage) bool {
		_, gone := slices.BinarySearch(freed, h.GetNumber())
		if gone {
			n := countGarbage(string(h.GetRecord()))
			g.files, g.heldFiles = g.files-n, g.heldFiles-n
			c.shelve(t, string(h.GetRecord()))
		}
		return gone
	})
	g.trim(req.GetThrough(), func(number uint64, body string) {
		if _, held := slices.BinarySearch(hold, number); held {
			g.held = append(g.held, &wire.HeldGarbage{Number: number, Record: []byte(body)})
			g.heldFiles += countGarbage(body)
		} else {
			g.files -= countGarbage(body)
			c.shelve(t, body)
		}
	})
	c.gauges.garbage += int64(g.files - files)
	c.gauges.held += int64(g.heldFiles - heldFiles)
	c.indexGarbage(t)
	return &wire.Outcome{}
}

// Garbage is a table's view for the collector. What it yields is never needed again, however long
// the collector takes to act: time only rises, and a new pin covers only files that are still live.
type Garbage struct {
	image       *Image
	incarnation uint32
	timeMs      int64
	oldestPin   uint64
}

// A Removal is the files that one change removed from a table.
type Removal struct {
	// What wire.Collected calls it.
	Number uint64
	// Imported objects are left out, unless an operator has released them.
	Paths []string
	// The files that replaced them, if those are still live. Paths may go only if these exist.
	Outputs []*tampv1.File
}

func (c *Catalog) garbageOf(t *Table) *Garbage {
	g := &Garbage{image: t.Image(), incarnation: c.Incarnation(), timeMs: c.timeMs, oldestPin: math.MaxUint64}
	if pin, ok := t.pins.Min(); ok {
		g.oldestPin = pin
	}
	return g
}

// DueGarbage returns up to limit tables that have garbage to delete, the longest due first.
// It sets aside those that a pause or a pin holds up, so that later calls need not pass them again.
func (c *Catalog) DueGarbage(limit int) []*Garbage {
	var due []*Garbage
	var blocked []garbageHead
	c.dueGarbage.Scan(func(head garbageHead) bool {
		if head.dueMs > c.timeMs {
			return false
		}
		if t := c.tables[head.table]; t.garbageBlocked() {
			blocked = append(blocked, head)
		} else {
			due = append(due, c.garbageOf(t))
		}
		return len(due) < limit
	})
	for _, head := range blocked {
		c.dueGarbage.Delete(head)
		c.blockedGarbage.Set(head)
	}
	return due
}

// garbageBlocked reports whether a pause or a pin keeps the table's oldest garbage.
func (t *Table) garbageBlocked() bool {
	if pin, pinned := t.pins.Min(); pinned && !t.deletingPaused {
		for _, body := range t.garbage.records {
			return parseGarbage(body).stamp >= pin
		}
	}
	return t.deletingPaused
}

// unblockGarbage follows the end of a pause or a pin.
func (c *Catalog) unblockGarbage(t *Table) {
	if head, ok := t.garbageHead(); ok && !t.garbageBlocked() {
		c.blockedGarbage.Delete(head)
		c.dueGarbage.Set(head)
	}
}

// garbageOverdueMs returns how long the oldest garbage has been due, or 0 if none is.
func (c *Catalog) garbageOverdueMs() (overdue uint64) {
	for _, heads := range []*btree.BTreeG[garbageHead]{c.dueGarbage, c.blockedGarbage} {
		if oldest, ok := heads.Min(); ok && oldest.dueMs <= c.timeMs {
			overdue = max(overdue, 1, uint64(c.timeMs-oldest.dueMs))
		}
	}
	return overdue
}

// HeldGarbage returns the tables that have held garbage.
func (c *Catalog) HeldGarbage() []*Garbage {
	var held []*Garbage
	for _, t := range c.holding.Values() {
		if !t.deletingPaused {
			held = append(held, c.garbageOf(t))
		}
	}
	return held
}

// Table returns the table's id.
func (g *Garbage) Table() uint64 { return g.image.table }

// Incarnation returns the one in which the removals have these numbers.
func (g *Garbage) Incarnation() uint32 { return g.incarnation }

// Name returns the table's name.
func (g *Garbage) Name() string { return g.image.spec.GetName() }

func (g *Garbage) ripe(r garbageRecord) bool { return r.dueMs <= g.timeMs && r.stamp < g.oldestPin }

// Due yields, in order, the removals whose delay has passed and that no pin holds.
func (g *Garbage) Due(yield func(Removal) bool) {
	for number, body := range g.image.garbage.records {
		if r := parseGarbage(body); !g.ripe(r) || !yield(g.removal(number, r)) {
			return
		}
	}
}

// Held yields the removals that were kept because their outputs were missing.
func (g *Garbage) Held(yield func(Removal) bool) {
	for _, h := range g.image.garbage.held {
		if !yield(g.removal(h.GetNumber(), parseGarbage(string(h.GetRecord())))) {
			return
		}
	}
}

func (g *Garbage) removal(number uint64, r garbageRecord) Removal {
	removal := Removal{Number: number, Paths: make([]string, 0, defaultFanIn)}
	for from, name := range r.files {
		if from != imported {
			removal.Paths = append(removal.Paths, g.image.path(from, name))
		}
	}
	for run := range g.image.runs.from(r.output) {
		if run.Place == r.output && run.origin() == r.from {
			for f := range run.files() {
				removal.Outputs = append(removal.Outputs, &tampv1.File{Path: g.image.path(r.from, f.name), Bytes: f.bytes})
			}
		}
		break
	}
	return removal
}
