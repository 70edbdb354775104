package catalog

import (
	"encoding/binary"
	"math"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Never is the time of the oldest tombstone in a run that has none.
const Never = math.MaxInt64

// A run of more files than this counts as full, whatever their size.
const fullRunFiles = 4000

// Facts are what a live run's record says of it as a whole, so that planning need not read its files.
// They are packed after a zero and their length, as:
//
//	flags, rows, files, first, last less first, written, arrival, the oldest tombstone's age at the arrival
type Facts struct {
	Rows, Files uint64
	// A cell numbers its ingested runs from 0, and this run stands for those from First to Last.
	First, Last uint64
	// Written is the version of the table at the last change to these rows other than a merge.
	Written uint64
	// When the run's newest rows and its oldest tombstone were ingested, on the age clock.
	ArrivedMs, TombstoneMs int64
	Tombstones             Tombstones
	// Full is set if the run was too large for an ordinary job, by the policy of the time when it was made.
	// Only the backlog's count goes by it, so that a change of policy need not count again.
	Full bool
	// Inherited is set if the run was imported, or stored by the first release, and has not been merged since.
	Inherited bool
}

const (
	tombstonesMask = 3
	fullFlag       = 4
	inheritedFlag  = 8
)

// Facts unpacks the run's facts.
func (run *Run) Facts() (f Facts) {
	packed, _ := run.open()
	r := reader{s: packed}
	flags := r.uvarint()
	f.Tombstones, f.Full, f.Inherited = Tombstones(flags&tombstonesMask), flags&fullFlag != 0, flags&inheritedFlag != 0
	f.Rows = r.uvarint()
	f.Files = r.uvarint()
	f.First = r.uvarint()
	f.Last = f.First + r.uvarint()
	f.Written = r.uvarint()
	f.ArrivedMs = int64(r.uvarint())
	f.TombstoneMs = Never
	if f.Tombstones != NoTombstones {
		f.TombstoneMs = f.ArrivedMs - r.varint()
	}
	return f
}

func appendFacts(b []byte, f *Facts) []byte {
	flags := byte(f.Tombstones)
	if f.Full {
		flags |= fullFlag
	}
	if f.Inherited {
		flags |= inheritedFlag
	}
	// Eight varints always fit a length of one byte.
	b = append(b, 0, 0, flags)
	start := len(b) - 1
	for _, n := range [...]uint64{f.Rows, f.Files, f.First, f.Last - f.First, f.Written, uint64(f.ArrivedMs)} {
		b = binary.AppendUvarint(b, n)
	}
	if f.Tombstones != NoTombstones {
		b = binary.AppendVarint(b, f.ArrivedMs-f.TombstoneMs)
	}
	b[start-1] = byte(len(b) - start)
	return b
}

// takeRows accounts for rows that come from another run.
func (f *Facts) takeRows(from Facts) {
	f.Written, f.ArrivedMs, f.TombstoneMs = max(f.Written, from.Written), max(f.ArrivedMs, from.ArrivedMs), min(f.TombstoneMs, from.TombstoneMs)
	f.Inherited = false
}

// takePlace accounts for a newer run that ceases to be.
func (f *Facts) takePlace(of Facts) {
	f.Last, f.Written, f.ArrivedMs = max(f.Last, of.Last), max(f.Written, of.Written), max(f.ArrivedMs, of.ArrivedMs)
}

// appendLive packs a live run of some files, or nothing if there are none. The facts give its history, and
// the rest of them are worked out here.
func (t *tableState) appendLive(b []byte, at Place, facts Facts, files []file) []byte {
	if len(files) == 0 {
		return b
	}
	bytes := t.summarize(&facts, files)
	return appendRecord(b, at, bytes, &facts, files)
}

// summarize fills in the facts that follow from a run's files, and returns their size.
func (t *tableState) summarize(facts *Facts, files []file) (bytes uint64) {
	const fileOverheadBytes = 20
	packedBytes, newestWins := 0, t.NewestWins()
	facts.Rows, facts.Files, facts.Tombstones = 0, uint64(len(files)), NoTombstones
	for i := range files {
		f := &files[i]
		bytes += f.bytes
		facts.Rows += f.rows
		packedBytes += len(f.name) + len(f.minKey) + len(f.maxKey) + len(f.blob) + fileOverheadBytes
		if newestWins {
			facts.Tombstones = max(facts.Tombstones, f.tombstoneKind())
		}
	}
	facts.TombstoneMs = min(facts.TombstoneMs, facts.ArrivedMs)
	facts.Full = t.TooLarge(bytes, packedBytes) || len(files) > fullRunFiles
	if facts.Tombstones == NoTombstones {
		facts.TombstoneMs = Never
	}
	return bytes
}

// appendPartial packs some files of a live run, without facts.
func appendPartial(b []byte, at Place, files []file) []byte {
	var bytes uint64
	for i := range files {
		bytes += files[i].bytes
	}
	return appendRecord(b, at, bytes, nil, files)
}

func appendRecord(b []byte, at Place, bytes uint64, facts *Facts, files []file) []byte {
	start, usual := len(b), files[0].maker
	b = appendHead(b, at, bytes, usual, facts)
	for i := range files {
		b = appendFile(b, &files[i], usual)
	}
	return frame(b, start)
}

// appendHead packs what precedes a run's files, without the length.
func appendHead(b []byte, at Place, bytes uint64, usual maker, facts *Facts) []byte {
	b = binary.AppendUvarint(appendPlace(b, at), bytes)
	b = binary.AppendUvarint(appendOrigin(b, usual.origin), usual.build)
	if facts != nil {
		b = appendFacts(b, facts)
	}
	return b
}

// newFiles unpacks the files of a result's run, and marks them with their maker and some flags.
// They last until it is next called.
func (c *Catalog) newFiles(run *Run, by maker, flags fileFlags) []file {
	c.files = run.appendFiles(c.files[:0])
	for i := range c.files {
		c.files[i].maker = by
		c.files[i].flags |= flags
	}
	return c.files
}

// NewestWins reports whether the table's rows can hide others.
func (t *tableState) NewestWins() bool {
	return t.spec.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_NEWEST_WINS
}

// TooLarge reports whether a run is too large for an ordinary job, in bytes or in metadata.
func (t *tableState) TooLarge(bytes uint64, packedBytes int) bool {
	p := t.spec.Policy
	return bytes >= p.FullRunBytes || packedBytes*int(p.FanIn) > MaxJobPackedBytes
}

// A Weight is the size of some runs, as the choice of merges sees it.
type Weight struct{ Bytes, Rows uint64 }

// Outweighs reports whether an old run is over some times the size of newer ones. Where rows can hide others
// that must hold for the rows too, since a small tombstone frees a large row.
func (t *tableState) Outweighs(old, newer Weight, times uint64) bool {
	return old.Bytes > times*newer.Bytes && (old.Rows > times*newer.Rows || !t.NewestWins())
}

// A pairCounter counts a backlog, as the pairs of adjacent runs in which neither is full and the older is not over
// twice the newer. Merging leaves no such pair in a quiet cell, so the backlog of a table at rest is 0.
type pairCounter struct {
	cell   Cell
	weight Weight // Of the last run, or zero if that can be in no pair.
	pairs  int64
	// It also counts the rows that could hide others: those of a newest-wins cell's runs after the oldest.
	overlaidRows uint64
	begun        bool
}

// see takes runs in a listing's order.
func (p *pairCounter) see(t *tableState, cell Cell, bytes uint64, facts *Facts) {
	var weight Weight
	if !facts.Full {
		weight = Weight{bytes, facts.Rows}
	}
	if p.weight.Bytes != 0 && weight.Bytes != 0 && p.cell == cell && !t.Outweighs(p.weight, weight, 2) {
		p.pairs++
	}
	if p.begun && p.cell == cell && t.NewestWins() {
		p.overlaidRows += facts.Rows
	}
	p.cell, p.weight, p.begun = cell, weight, true
}
