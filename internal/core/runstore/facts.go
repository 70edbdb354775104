package runstore

import (
	"encoding/binary"
	"math"
)

// Never is the time of the oldest tombstone in a run that has none.
const Never = math.MaxInt64

// Facts are what a live run's record says of it as a whole, so that planning need not read its files.
// They are packed after a zero and their length, as:
//
//	flags, rows, files, first, last less first, written, arrival, the oldest tombstone's age at the arrival
type Facts struct {
	Rows, Files uint64
	// A cell numbers its ingested runs from 0, and this run stands for those from First to Last.
	First, Last uint64
	// Written is the version of the table at the last change to these rows other than a merge.
	Written Version
	// When the run's newest rows and its oldest tombstone were ingested, on the age clock.
	ArrivedMs, TombstoneMs int64
	Tombstones             Tombstones
	// Full is set if the run was too large for an ordinary job, by the policy of the time when it was made.
	// Only the backlog's count goes by it, so that a change of policy need not count again.
	Full bool
	// Inherited is set if the run was imported, or stored by the first release, and has not been merged since.
	// Only the second release plans by it.
	Inherited bool
	// MadeInParts is set if a merge in parts has changed the run's files, so that they may be small ones that it could join.
	MadeInParts bool
	// Stacked is set if a join has put the run beside those of other windows, and it has not been merged since.
	Stacked bool
	// Probed is set if the run has been rewritten for a few small rows since a quarter was last added to it. See Probe.
	Probed bool
}

const (
	tombstonesMask = 3
	fullFlag       = 4
	inheritedFlag  = 8
	inPartsFlag    = 16
	stackedFlag    = 32
	probedFlag     = 64
)

// Facts unpacks the run's facts.
func (run *Run) Facts() (f Facts) {
	packed, _ := run.Open()
	r := Reader{s: packed}
	flags := r.Uvarint()
	f.Tombstones, f.Full, f.Inherited = Tombstones(flags&tombstonesMask), flags&fullFlag != 0, flags&inheritedFlag != 0
	f.MadeInParts, f.Stacked = flags&inPartsFlag != 0, flags&stackedFlag != 0
	f.Probed = flags&probedFlag != 0
	f.Rows = r.Uvarint()
	f.Files = r.Uvarint()
	f.First = r.Uvarint()
	f.Last = f.First + r.Uvarint()
	f.Written = Version(r.Uvarint())
	f.ArrivedMs = int64(r.Uvarint())
	f.TombstoneMs = Never
	if f.Tombstones != NoTombstones {
		f.TombstoneMs = f.ArrivedMs - r.Varint()
	}
	return f
}

func appendFacts(b []byte, f *Facts) []byte {
	flags := byte(f.Tombstones)
	if f.Full {
		flags |= fullFlag
	}
	if f.Probed {
		flags |= probedFlag
	}
	if f.Inherited {
		flags |= inheritedFlag
	}
	if f.MadeInParts {
		flags |= inPartsFlag
	}
	if f.Stacked {
		flags |= stackedFlag
	}
	// Eight varints always fit a length of one byte.
	b = append(b, 0, 0, flags)
	start := len(b) - 1
	for _, n := range [...]uint64{f.Rows, f.Files, f.First, f.Last - f.First, uint64(f.Written), uint64(f.ArrivedMs)} {
		b = binary.AppendUvarint(b, n)
	}
	if f.Tombstones != NoTombstones {
		b = binary.AppendVarint(b, f.ArrivedMs-f.TombstoneMs)
	}
	b[start-1] = byte(len(b) - start)
	return b
}

// TakeRows accounts for rows that come from another run.
func (f *Facts) TakeRows(from Facts) {
	f.Written, f.ArrivedMs, f.TombstoneMs = max(f.Written, from.Written), max(f.ArrivedMs, from.ArrivedMs), min(f.TombstoneMs, from.TombstoneMs)
	f.Inherited, f.Stacked = false, false
}

// TakePlace accounts for a newer run that ceases to be.
func (f *Facts) TakePlace(of Facts) {
	f.Last, f.Written, f.ArrivedMs = max(f.Last, of.Last), max(f.Written, of.Written), max(f.ArrivedMs, of.ArrivedMs)
}

// AppendPartial packs some files of a live run, without facts.
func AppendPartial(b []byte, at Place, files []File) []byte {
	var bytes uint64
	for i := range files {
		bytes += files[i].Bytes
	}
	return AppendRecord(b, at, bytes, nil, files)
}

// AppendRecord packs a run of some files. Only a live run has facts.
func AppendRecord(b []byte, at Place, bytes uint64, facts *Facts, files []File) []byte {
	start, usual := len(b), files[0].Maker
	b = AppendHead(b, at, bytes, usual, facts)
	for i := range files {
		b = appendFile(b, &files[i], usual)
	}
	return Frame(b, start)
}

// AppendMoved packs a live run again, for another cell and with other facts.
func (run *Run) AppendMoved(b []byte, to Cell, facts *Facts) []byte {
	_, files := run.Open()
	return Frame(append(AppendHead(b, Place{to, run.Position}, run.Bytes, files.Usual, facts), files.Rest()...), len(b))
}

// AppendHead packs what precedes a run's files, without the length.
func AppendHead(b []byte, at Place, bytes uint64, usual Maker, facts *Facts) []byte {
	b = binary.AppendUvarint(AppendPlace(b, at), bytes)
	b = binary.AppendUvarint(AppendOrigin(b, usual.Origin), usual.Build)
	if facts != nil {
		b = appendFacts(b, facts)
	}
	return b
}

// A Weight is the size of some runs, as the choice of merges sees it.
type Weight struct{ Bytes, Rows uint64 }

// Outweighs reports whether an old run is over some times the size of newer ones. Where rows can hide others
// that must hold for the rows too, since a small tombstone frees a large row.
func (old Weight) Outweighs(newer Weight, times uint64, newestWins bool) bool {
	return old.Bytes > times*newer.Bytes && (old.Rows > times*newer.Rows || !newestWins)
}

// A PairCounter counts a backlog, as the pairs of adjacent runs in which neither is full and the older is not over
// twice the newer. Merging leaves no such pair in a quiet cell, so the backlog of a table at rest is 0.
type PairCounter struct {
	cell   Cell
	weight Weight // Of the last run, or zero if that can be in no pair.
	Pairs  int64
	// It also counts the rows that could hide others: those of a newest-wins cell's runs after the oldest.
	OverlaidRows uint64
	begun        bool
}

// See takes runs in a listing's order.
func (p *PairCounter) See(newestWins bool, cell Cell, bytes uint64, facts *Facts) {
	var weight Weight
	if !facts.Full {
		weight = Weight{bytes, facts.Rows}
	}
	if p.weight.Bytes != 0 && weight.Bytes != 0 && p.cell == cell && !p.weight.Outweighs(weight, 2, newestWins) {
		p.Pairs++
	}
	if p.begun && p.cell == cell && newestWins {
		p.OverlaidRows += facts.Rows
	}
	p.cell, p.weight, p.begun = cell, weight, true
}

// Interrupt makes the next run count as the oldest of its cell: it is in no pair, and overlays nothing.
func (p *PairCounter) Interrupt() { p.weight, p.begun = Weight{}, false }
