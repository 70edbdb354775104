package rules

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CheckCommit returns what is wrong with a commit, as far as that can be told without any table's state.
func CheckCommit(req *tampv1.CommitRequest) error {
	if err := CheckSize(req.SizeVT()); err != nil {
		return err
	}
	if err := CheckStride(req); err != nil {
		return err
	}
	if (len(req.GetDeclare()) > 0 || req.ReadVersion != nil) && req.GetReplaces() != "" {
		return errors.New("the copy of a quarantined run has that run's rows, so it cannot declare columns or give a read_version")
	}
	if req.GetRebuild() != tampv1.Rebuild_REBUILD_UNSPECIFIED && req.GetReplaces() == "" {
		return errors.New("a rebuild needs the path of the file that it replaces")
	}
	files := 0
	for _, run := range req.GetRuns() {
		if err := checkText("a partition", run.GetPartition(), maxLabelBytes); err != nil {
			return err
		}
		files += max(1, len(run.GetFiles()))
		for _, f := range run.GetFiles() {
			if err := checkFile(f); err != nil {
				return err
			}
		}
	}
	return cmp.Or(checkToken(req.GetToken()), checkReplacement(req), checkSliceResult(req),
		atMost("the number of files", files, MaxCommitFiles),
		checkText("the path to replace", req.GetReplaces(), maxPathBytes),
		checkText("the producer", req.GetProducer(), maxLabelBytes),
		atMost("the count of dropped rows", max(req.GetDrops().GetOverwritten(), req.GetDrops().GetTombstones(), req.GetDrops().GetDeleted(), req.GetDrops().GetFolded()), maxDrops))
}

// CheckStride checks a commit's producer, and its sequence or offsets.
func CheckStride(req *tampv1.CommitRequest) error {
	switch o := req.GetOffsets(); {
	case o == nil && (req.GetProducer() == "") != (req.GetSequence() == 0):
		return errors.New("a producer and a sequence, from 1, go together")
	case o == nil:
		return nil
	case req.GetProducer() == "":
		return errors.New("offsets need a producer, which names their log")
	case req.GetSequence() != 0:
		return errors.New("give a sequence or offsets, not both")
	case o.GetTo() <= o.GetFrom():
		return fmt.Errorf("the offsets go from %d to %d, and must rise: the second is that of the first record which the commit does not cover", o.GetFrom(), o.GetTo())
	case o.GetReadFrom() > o.GetTo():
		return fmt.Errorf("the commit ends at offset %d, so its writer cannot have read from %d", o.GetTo(), o.GetReadFrom())
	}
	return atMost("an offset", req.GetOffsets().GetTo(), maxSequence)
}

// CheckProducer reports why no producer could have a name.
func CheckProducer(name string) error {
	if name == "" {
		return errors.New("the producer's name is empty")
	}
	return checkText("the producer", name, maxLabelBytes)
}

// CheckTrustOffsets allows an empty producer, which means all.
func CheckTrustOffsets(req *wire.TrustOffsets) error {
	return cmp.Or(checkText("the producer", req.GetProducer(), maxLabelBytes), checkText("the prefix", req.GetPrefix(), maxLabelBytes))
}

func checkFile(f *tampv1.File) error {
	if err := checkText("a path", f.GetPath(), maxPathBytes); err != nil {
		return err
	}
	err := cmp.Or(
		atMost("a key's length", max(len(f.GetMinKey()), len(f.GetMaxKey())), maxKeyBytes),
		atMost("the blob's length", len(f.GetBlob()), maxBlobBytes),
		atMost("the bounds' length", len(f.GetBounds()), maxBoundsBytes),
		atMost("the size", f.GetBytes(), maxFileCount),
		atMost("the row count", f.GetRows(), maxFileCount))
	if err != nil {
		return fmt.Errorf("file %q: %w", f.GetPath(), err)
	}
	return nil
}

// MaxDividedInto is the most parts into which one job divides a slice.
const MaxDividedInto = 256

func checkSliceResult(req *tampv1.CommitRequest) error {
	for _, key := range req.GetDividingKeys() {
		if err := atMost("a dividing key's length", len(key), maxKeyBytes); err != nil {
			return err
		}
	}
	return atMost("the number of dividing keys", len(req.GetDividingKeys()), MaxDividedInto-1)
}

func checkReplacement(req *tampv1.CommitRequest) error {
	r := req.GetReplace()
	switch {
	case r == nil:
		return nil
	case r.GetTableId() == 0 || r.GetCells() == nil:
		return errors.New("replacing cells needs the id and the incarnation of the table that was read, and the range of the cells")
	case req.GetReplaces() != "":
		return errors.New("a commit replaces either cells or a quarantined run, not both")
	}
	for i, read := range r.GetRead() {
		if cell := CellRead(read); !cell.In(r.GetCells()) || (i > 0 && CellRead(r.GetRead()[i-1]).Compare(cell) >= 0) {
			return fmt.Errorf("%s is outside the cells to replace, or out of order: give each cell of the listing once, in its order", cell.Describe())
		}
	}
	return cmp.Or(checkCells(r.GetCells()), atMost("the number of cells to replace", len(r.GetRead()), MaxReplacedCells))
}

// CellRead returns the cell that a writer says it has read.
func CellRead(read *tampv1.CellVersion) runstore.Cell {
	return runstore.Cell{Partition: read.GetPartition(), Window: read.GetWindow()}
}

// ResultOf does the part of a commit that needs no state, so that it is done once, by the client's own
// stream, and not on the step loop of every replica. It returns a packed wire.Result, and keeps nothing of req.
func ResultOf(req *tampv1.CommitRequest) string { return (*Packer)(nil).Pack(req) }

// A Packer puts the small results of one stream side by side, in blocks that never change. A nil one gives each its own memory.
type Packer struct{ block strings.Builder }

// A result that waits keeps its whole block in memory, so blocks are small.
const packedBlockBytes = 4 << 10

func (p *Packer) keep(packed []byte) string {
	if p == nil || len(packed) > packedBlockBytes/4 {
		return string(packed)
	}
	if p.block.Len()+len(packed) > p.block.Cap() {
		p.block.Reset()
		p.block.Grow(packedBlockBytes)
	}
	p.block.Write(packed)
	return p.block.String()[p.block.Len()-len(packed):]
}

// Pack is ResultOf.
func (p *Packer) Pack(req *tampv1.CommitRequest) string {
	d := req.GetDrops()
	r := wire.Result{
		Token: wire.TokenOf(req.GetToken()), Producer: req.GetProducer(), Sequence: req.GetSequence(), InputsHash: req.GetInputsHash(),
		Drops: wire.Drops{Overwritten: d.GetOverwritten(), Tombstones: d.GetTombstones(), Deleted: d.GetDeleted(), Folded: d.GetFolded(), Digest: d.GetDigest(), ColumnDigest: d.GetColumnDigest()},
	}
	prefix, packed, err := checkOutputs(req.GetRuns(), &r)
	if err != nil {
		r.Rare = &wire.RareResult{Fault: err.Error()}
		return string(wire.AppendResult(nil, &r))
	}
	if req.GetReplaces() != "" || req.GetReplace() != nil || req.GetUnchanged() || len(req.GetDeclare()) > 0 || req.ReadVersion != nil {
		r.Rare = &wire.RareResult{Replaces: req.GetReplaces(), Rebuild: req.GetRebuild(), Replace: req.GetReplace(), Unchanged: req.GetUnchanged(), Columns: NewColumnsOf(req.GetDeclare())}
		r.Rare.ReadVersion = req.ReadVersion
	}
	if o := req.GetOffsets(); o != nil {
		r.Rare = cmp.Or(r.Rare, &wire.RareResult{})
		r.Rare.From, r.Rare.ReadFrom, r.Sequence = new(o.GetFrom()), o.ReadFrom, o.GetTo()
	}
	if packed {
		r.Rare = cmp.Or(r.Rare, &wire.RareResult{})
		r.Rare.Packed, r.Rare.Fault = true, FaultOfPacked
	}
	if split := SplitKey(req.GetRuns()...); split != nil {
		r.Rare = cmp.Or(r.Rare, &wire.RareResult{})
		r.Rare.SplitsKey, r.Rare.Fault = true, cmp.Or(r.Rare.Fault, split.Error())
	}
	if len(req.GetShares())+len(req.GetDividingKeys()) > 0 {
		r.Rare = cmp.Or(r.Rare, &wire.RareResult{})
		r.Rare.Slice = &wire.SliceResult{Shares: req.GetShares(), DividingKeys: req.GetDividingKeys()}
	}
	// These hold a result of one file, so nothing is allocated for it.
	var runsSpace, packedSpace [512]byte
	runs := appendRuns(runsSpace[:0], req.GetRuns(), prefix)
	// The fingerprint is stored, so how it is made must never change.
	r.Fingerprint = xxhash.Sum64String(prefix) + 3*xxhash.Sum64(runs)
	return p.keep(append(wire.AppendResult(packedSpace[:0], &r), runs...))
}

// appendRuns packs runs whose paths all start with a token's prefix, or with none. They have no position or origin yet.
func appendRuns(b []byte, runs []*tampv1.Run, prefix string) []byte {
	var mark []byte
	if prefix != "" && prefix[strings.LastIndexByte(prefix, '/')+1] >= lanes[0] {
		mark = []byte(laneMark)
	}
	for _, run := range runs {
		b = runstore.AppendRun(b, runstore.Place{Cell: CellOf(run)}, runstore.Origin{}, run.GetFiles(), len(prefix), mark...)
	}
	return b
}

// CellOf returns a run's cell.
func CellOf(run *tampv1.Run) runstore.Cell {
	return runstore.Cell{Partition: run.GetPartition(), Window: run.GetWindow()}
}

// checkOutputs checks what attempts and ingests have in common, and returns the prefix of their paths.
// It sets the result's root and table, and reports whether any file is packed.
func checkOutputs(runs []*tampv1.Run, r *wire.Result) (prefix string, packed bool, err error) {
	paths := make([]string, 0, 16)
	var ranges packedRanges
	for _, run := range runs {
		files := run.GetFiles()
		for i, f := range files {
			if len(paths) == 0 {
				var in Folder
				in, prefix = prefixOf(f.GetPath(), r.Token)
				r.Root, r.Table = in.Root, in.Table
			}
			name, ok := strings.CutPrefix(f.GetPath(), prefix)
			switch {
			case !ok || prefix == "":
				return "", false, fmt.Errorf("%q does not start with the lease's prefix", f.GetPath())
			case validName(name):
				paths = append(paths, f.GetPath())
			case validPackedName(name):
				// A salvage gives it its plain name, so that must be free too.
				plain, err := ranges.add(f, name)
				if err != nil {
					return "", false, err
				}
				paths = append(paths, prefix+plain)
			default:
				return "", false, fmt.Errorf("%q: the name after the prefix must be 1 to %d letters, digits, '.', '_' or '-'",
					f.GetPath(), maxFileNameBytes)
			}
			if err := checkInRun(files, i); err != nil {
				return "", false, err
			}
		}
	}
	slices.Sort(paths)
	for i := 1; i < len(paths); i++ {
		if paths[i] == paths[i-1] {
			return "", false, fmt.Errorf("%q is given twice", paths[i])
		}
	}
	return prefix, len(ranges) > 0, ranges.checkDistinct()
}

// prefixOf returns as much of a path as could be a token's prefix, or "", and the folder that it would be in.
func prefixOf(path string, token wire.Token) (Folder, string) {
	const incarnationBytes = len("/01234567")
	for _, inLane := range [...]bool{true, false} {
		end := appendCounter(append(make([]byte, 0, 24), '/'), token.Counter, inLane)
		// Only a path with a bad name needs the search.
		tableEnd := max(strings.LastIndexByte(path, '/'), 0)
		if !strings.HasPrefix(path[tableEnd:], string(end)) {
			tableEnd = max(strings.LastIndex(path, string(end)), 0)
		}
		rootEnd := strings.LastIndexByte(path[:tableEnd], '/') - incarnationBytes
		if rootEnd < 0 || token.Counter == 0 {
			continue
		}
		// A number that does not parse does not format back to the same path.
		table, _ := strconv.ParseUint(path[rootEnd+incarnationBytes+1:tableEnd], 10, 64)
		in := Folder{path[:rootEnd], wire.TableID(table)}
		if table != 0 && path[:tableEnd+1] == string(in.AppendFolder(make([]byte, 0, 128), token.Incarnation)) {
			return in, path[:tableEnd+len(end)]
		}
	}
	return Folder{}, ""
}

// checkInRun checks that a file has rows, and follows the one before it. They may share a key: see SplitKey.
func checkInRun(files []*tampv1.File, i int) error {
	switch f := files[i]; {
	case f.GetRows() == 0 || f.GetBytes() == 0:
		return fmt.Errorf("%q has no rows or no bytes: leave an empty file out", f.GetPath())
	case f.GetTombstones() > f.GetRows():
		return fmt.Errorf("%q has more tombstones than rows: a tombstone counts as a row", f.GetPath())
	case len(f.GetBounds()) > 0 && !predicate.ValidBounds(string(f.GetBounds()), f.GetRows()):
		return fmt.Errorf("%q has bounds that cannot be read, or cannot be those of its rows", f.GetPath())
	case bytes.Compare(f.GetMinKey(), f.GetMaxKey()) > 0:
		return fmt.Errorf("%q has a min key above its max key", f.GetPath())
	case i > 0 && bytes.Compare(files[i-1].GetMaxKey(), f.GetMinKey()) > 0:
		return overlap(files[i-1], f)
	}
	return nil
}

func overlap(previous, f *tampv1.File) error {
	return fmt.Errorf("%q overlaps or precedes %q: a run's files are key-disjoint and in key order", f.GetPath(), previous.GetPath())
}

// SplitKey returns the fault of the first file that begins with the key which ends the file before it in its run, or nil.
// Only an append-only table takes such runs, and only from level 5.
func SplitKey(runs ...*tampv1.Run) error {
	for _, run := range runs {
		for i, files := 1, run.GetFiles(); i < len(files); i++ {
			if bytes.Equal(files[i-1].GetMaxKey(), files[i].GetMinKey()) {
				return overlap(files[i-1], files[i])
			}
		}
	}
	return nil
}

const (
	// A result smaller than this has too few runs to be worth counting.
	bulkResultBytes = 1 << 10
	// The runs of a large ingest often open a cell each, which costs as much as this many ordinary commands.
	bulkRunWork = 3
)

// Work estimates what it takes to apply a packed result, as a number of ordinary commands. A listing waits for
// the entries before it, so those must be short however few bytes their runs have.
func Work(packed string) int {
	if len(packed) < bulkResultBytes {
		return 1
	}
	var result wire.Result
	result.Unpack(packed)
	runs := 0
	for range runstore.Each(result.Runs) {
		runs++
	}
	return max(bulkRunWork*runs, 1)
}
