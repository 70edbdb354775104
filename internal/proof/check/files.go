package check

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The checker follows files, not runs. A job may take some of a run's files, and a run may join an older one with
// no job at all, so only a file keeps its identity from its commit to its deletion.

type cellKey struct {
	partition string
	window    int64
}

// A file is kept once, however many results, grants and listings hold it.
type file struct {
	object *object
	keyRange
	bytes, rows          uint64
	digest, columnDigest optional
	tombstones           optional

	// cell is as a listing or a grant first showed it, and these are the lowest and highest positions at which one did.
	cell            *cellKey
	lowest, highest uint64
	firstShown      time.Duration
	takers          []*lease

	// Set by Finish.

	// The stand-ins for the packs whose slices may have replaced the file.
	wholeTakers []*lease

	// The result that may have committed the file, and which of its runs the file was in.
	maker      *lease
	runIndex   int
	written    writing
	replacedBy *lease
	live       bool
	// cut is the first that can have taken the file away, and dropped is true if one did.
	cut     *cut
	dropped bool
	// lost holds the keys whose rows went with a dropped file that descends from this one.
	lost []keyRange
	// lostFrom is when the first of them can have gone, or never.
	lostFrom time.Duration
	place    place
	// lastRead is the latest listing, in order of version, that showed the file.
	lastRead *read
	// readers is the listing that needs the file longest.
	readers need
}

type optional struct {
	value uint64
	set   bool
}

func optionalOf(value *uint64) optional {
	if value == nil {
		return optional{}
	}
	return optional{*value, true}
}

// A keyRange includes both of its ends.
type keyRange struct{ minKey, maxKey string }

func (k keyRange) overlaps(other keyRange) bool {
	return k.minKey <= other.maxKey && other.minKey <= k.maxKey
}

func (k keyRange) covers(other keyRange) bool {
	return k.minKey <= other.minKey && other.maxKey <= k.maxKey
}

// A run is a list of files, and is kept once too.
type run struct {
	files []*file
	// wholeAt is the highest position at which a run of exactly these files was shown, or 0.
	wholeAt uint64
}

// A shownRun is a run in a listing or a grant.
type shownRun struct {
	*run
	cell     *cellKey
	position uint64
}

// seeRun records a run that the coordinator showed. It is whole unless files may have been left out of it.
func (c *Checker) seeRun(at stamp, shown *tampv1.Run, whole bool) shownRun {
	s := shownRun{c.run(shown.GetFiles()), c.cellKey(cellKey{shown.GetPartition(), shown.GetWindow()}), shown.GetPosition()}
	if whole {
		s.wholeAt = max(s.wholeAt, s.position)
	}
	for _, f := range s.files {
		if f.cell != nil && f.cell != s.cell {
			c.violate(3, "run moved", by(at), "%v was in cell %v, and is in cell %v", f, *f.cell, *s.cell)
			continue
		}
		f.cell, f.highest, f.firstShown = s.cell, max(f.highest, s.position), min(f.firstShown, at.received)
		f.lowest = min(cmp.Or(f.lowest, s.position), s.position)
	}
	return s
}

// cellKey returns the same pointer for equal keys.
func (c *Checker) cellKey(key cellKey) *cellKey {
	kept := c.cellKeys[key]
	if kept == nil {
		kept = new(key)
		c.cellKeys[key] = kept
	}
	return kept
}

func (c *Checker) run(files []*tampv1.File) *run {
	text := c.scratch[:0]
	for _, f := range files {
		text = appendFile(text, f)
	}
	c.scratch = text
	id := xxhash.Sum64(text)
	r := c.runs[id]
	if r == nil {
		r = &run{files: make([]*file, len(files))}
		for i, f := range files {
			r.files[i] = c.file(f)
		}
		c.runs[id] = r
	}
	return r
}

// file finds a file by every field that its writer gave, so one that comes back altered is a different file.
func (c *Checker) file(f *tampv1.File) *file {
	if f == nil {
		f = &tampv1.File{}
	}
	c.scratch = appendFile(c.scratch[:0], f)
	id := xxhash.Sum64(c.scratch)
	kept := c.files[id]
	if kept == nil {
		kept = &file{
			object: c.object(f.GetPath()), keyRange: keyRange{string(f.GetMinKey()), string(f.GetMaxKey())}, bytes: f.GetBytes(), rows: f.GetRows(),
			digest: optionalOf(f.Digest), columnDigest: optionalOf(f.ColumnDigest), tombstones: optionalOf(f.Tombstones), firstShown: never, lostFrom: never,
		}
		c.files[id] = kept
	}
	return kept
}

func appendFile(text []byte, f *tampv1.File) []byte {
	if f == nil {
		f = &tampv1.File{}
	}
	text = appendField(appendField(text, f.GetPath()), f.GetBlob())
	text = appendField(appendField(text, f.GetMinKey()), f.GetMaxKey())
	text = binary.AppendUvarint(binary.AppendUvarint(text, f.GetBytes()), f.GetRows())
	return appendOptional(appendOptional(appendOptional(appendOptional(text, f.Digest), f.ColumnDigest), f.Tombstones), f.Checksum)
}

func appendField[T string | []byte](text []byte, field T) []byte {
	return append(binary.AppendUvarint(text, uint64(len(field))), field...)
}

func appendOptional[T uint32 | uint64](text []byte, field *T) []byte {
	if field == nil {
		return append(text, 0)
	}
	return binary.LittleEndian.AppendUint64(append(text, 1), uint64(*field))
}

func (f *file) String() string { return f.object.path }

// committed reports whether the file was ever part of its table, once that has been replayed.
func (f *file) committed() bool { return f != nil && (f.maker.certain || f.maker.applied) }

// cellOrDeclared returns the file's cell even if it was never shown, or nil if no result committed it.
func (f *file) cellOrDeclared() *cellKey {
	switch {
	case f.cell != nil || f.maker == nil:
		return f.cell
	case len(f.maker.inputs) > 0:
		return f.maker.inputs[0].cellOrDeclared()
	}
	return f.maker.result.cells[f.runIndex]
}

// A total adds up some files. Each optional sum is set only if every file has that field.
type total struct {
	keyRange
	files                int
	bytes, rows          uint64
	digest, columnDigest optional
}

func totalOf(files []*file) total {
	t := total{digest: optional{set: true}, columnDigest: optional{set: true}}
	for _, f := range files {
		if t.files == 0 || f.minKey < t.minKey {
			t.minKey = f.minKey
		}
		t.files++
		t.maxKey = max(t.maxKey, f.maxKey)
		t.bytes, t.rows = t.bytes+f.bytes, t.rows+f.rows
		t.digest, t.columnDigest = t.digest.plus(f.digest), t.columnDigest.plus(f.columnDigest)
	}
	return t
}

func (o optional) plus(other optional) optional {
	return optional{o.value + other.value, o.set && other.set}
}

// contradicts reports whether both are set, and differ.
func (o optional) contradicts(other optional) bool {
	return o.set && other.set && o.value != other.value
}
