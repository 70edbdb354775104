package format_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	pebblesst "github.com/cockroachdb/pebble/v2/sstable"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// watched is the format of sstables with blocks of a kilobyte. It counts the blocks that are copied, and can have a bug.
type watched struct {
	format.Format
	copied atomic.Int64
	// addBlock replaces the writer's method for the fifth block that is offered, and peek replaces that of each input's reader.
	addBlock func(w format.BlockWriter, block *format.Block, stored format.StoredBlock) (bool, error)
	peek     func(r format.BlockReader, peeks int) (*format.Block, error)
	offered  int
}

func newWatched() *watched { return &watched{Format: sstable.Format} }

type watchedCodec struct {
	format.InputOpener
	*watched
}

func (f *watched) Codec(table *tampv1.TableSpec) (format.Codec, error) {
	codec, err := f.Format.Codec(&tampv1.TableSpec{MergeRule: table.GetMergeRule(), Policy: &tampv1.Policy{TargetFileBytes: 1}})
	return watchedCodec{codec.(format.InputOpener), f}, err
}

type watchedWriter struct {
	format.BlockWriter
	*watched
}

func (c watchedCodec) NewWriter(file io.Writer) (format.Writer, error) {
	w, err := c.InputOpener.NewWriter(file)
	return watchedWriter{w.(format.BlockWriter), c.watched}, err
}

func (w watchedWriter) AddBlock(block *format.Block, stored format.StoredBlock) (added bool, err error) {
	if w.offered++; w.offered == 5 && w.addBlock != nil {
		return w.addBlock(w.BlockWriter, block, stored)
	}
	if added, err = w.BlockWriter.AddBlock(block, stored); added {
		w.copied.Add(1)
	}
	return added, err
}

type watchedReader struct {
	format.BlockReader
	*watched
	peeks int
}

func (c watchedCodec) NewInputReader(file io.ReaderAt, size int64, keys format.KeyRange) (format.Reader, error) {
	r, err := c.InputOpener.NewInputReader(file, size, keys)
	_, isOutput := file.(*worker.Output)
	if blocks, ok := r.(format.BlockReader); ok && c.peek != nil && !isOutput {
		return &watchedReader{BlockReader: blocks, watched: c.watched}, err
	}
	return r, err
}

func (r *watchedReader) PeekBlock() (*format.Block, error) {
	r.peeks++
	return r.peek(r.BlockReader, r.peeks)
}

func (tb *table) ingestAs(t *testing.T, f format.Format, rows []format.Row) {
	t.Helper()
	w, err := format.NewRunWriter(t.Context(), tb.task(nil), f)
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	files, err := w.WriteRun(rows)
	if err != nil {
		t.Fatal(err)
	}
	tb.runs = append(tb.runs, &tampv1.Run{Files: files, Position: uint64(tb.leases)})
}

// byPebble reads a run with Pebble's own code, and checks each file against its record and its index.
func (tb *table) byPebble(t *testing.T, run *tampv1.Run) (rows []format.Row) {
	t.Helper()
	for _, file := range run.Files {
		reader, err := pebblesst.NewMemReader(tb.memory.Object(file.Path), pebblesst.ReaderOptions{})
		if err != nil {
			t.Fatal(err)
		}
		entries, err := reader.NewIter(pebblesst.NoTransforms, nil, nil, pebblesst.AssertNoBlobHandles)
		if err = cmp.Or(err, reader.ValidateBlockChecksums()); err != nil {
			t.Fatal(err)
		}
		var last pebble.InternalKey
		var digest, tombstones uint64
		first := len(rows)
		for kv := entries.First(); kv != nil; kv = entries.Next() {
			if len(rows) > first && cmp.Or(bytes.Compare(kv.K.UserKey, last.UserKey), cmp.Compare(last.Trailer, kv.K.Trailer)) <= 0 {
				t.Fatalf("%s has %s after %s", file.Path, kv.K, last)
			}
			last = kv.K.Clone()
			row := format.Row{Key: last.UserKey, Value: bytes.Clone(kv.InPlaceValue()), Deleted: kv.Kind() == pebble.InternalKeyKindDelete}
			if rows, digest = append(rows, row), digest+row.Hash(); row.Deleted {
				tombstones++
			}
		}
		own := rows[first:]
		for i := 0; i < len(own); i += 7 {
			if kv := entries.SeekGE(own[i].Key, 0); kv == nil || !bytes.Equal(kv.K.UserKey, own[i].Key) {
				t.Fatalf("the index of %s does not lead to %q", file.Path, own[i].Key)
			}
		}
		properties, err := reader.ReadPropertiesBlock(t.Context(), nil)
		if err = cmp.Or(err, entries.Close(), reader.Close()); err != nil {
			t.Fatal(err)
		}
		if uint64(len(own)) != file.Rows || properties.NumEntries != file.Rows || digest != file.GetDigest() || properties.NumDeletions != tombstones ||
			file.Tombstones != nil && tombstones != *file.Tombstones || !bytes.Equal(own[0].Key, file.MinKey) || !bytes.Equal(last.UserKey, file.MaxKey) {
			t.Fatalf("%v has %d rows and %d tombstones from %q to %q, with digest %d", file, len(own), tombstones, own[0].Key, last.UserKey, digest)
		}
	}
	return rows
}

// expected is what a job should make, worked out from lists of rows.
func (tb *table) expected(t *testing.T, job *tampv1.Job) (kept []format.Row) {
	var all []format.Row
	for _, run := range job.Inputs {
		for _, row := range tb.byPebble(t, run) {
			row.Older = slices.ContainsFunc(job.GetRewrite().GetDeletes(), func(f *tampv1.RowFilter) bool {
				return f.Through >= run.Position && bytes.Compare(row.Key, f.Keys[0].MinKey) >= 0 && bytes.Compare(row.Key, f.Keys[0].MaxKey) <= 0
			})
			all = append(all, row)
		}
	}
	slices.SortStableFunc(all, func(a, b format.Row) int { return bytes.Compare(a.Key, b.Key) })
	for i, row := range all {
		hidden := tb.spec.MergeRule == newestWins && i+1 < len(all) && bytes.Equal(all[i+1].Key, row.Key)
		if isDeleted := row.Older; !hidden && !isDeleted && (!row.Deleted || !job.MayDropTombstones) {
			kept = append(kept, row)
		}
	}
	return kept
}

// mergeBySlices does a job as the catalog would have it done in parts, and makes the catalog's checks.
func (tb *table) mergeBySlices(ctx context.Context, merger worker.Merger, job *tampv1.Job, keys [][]byte) (*tampv1.Run, error) {
	merged, shared := &tampv1.Run{Position: job.Inputs[len(job.Inputs)-1].Position}, map[string][2]uint64{}
	ends := slices.Concat([][]byte{nil}, keys, [][]byte{nil})
	for i := range len(keys) + 1 {
		part := proto.CloneOf(job)
		if len(keys) > 0 {
			part.Slice = &tampv1.Slice{FromKey: ends[i], BeforeKey: ends[i+1]}
		}
		for _, run := range part.Inputs {
			run.Files = slices.DeleteFunc(run.Files, func(f *tampv1.File) bool { return part.Slice.IsBelow(f.MaxKey) || part.Slice.IsAbove(f.MinKey) })
		}
		result, err := merger.Merge(ctx, tb.task(part))
		if err != nil {
			return nil, err
		}
		rows, digest := totals(&tampv1.Run{Files: result.Files})
		rows, digest = rows+result.Drops.Overwritten+result.Drops.Tombstones+result.Drops.Deleted, digest+result.Drops.Digest
		for _, run := range part.Inputs {
			for _, file := range run.Files {
				read := [2]uint64{file.Rows, file.GetDigest()}
				if part.Slice.Shares(file) {
					read, result.Shares = [2]uint64{result.Shares[0].Rows, result.Shares[0].GetDigest()}, result.Shares[1:]
					unread, begun := shared[file.Path]
					if !begun {
						unread = [2]uint64{file.Rows, file.GetDigest()}
					}
					shared[file.Path] = [2]uint64{unread[0] - read[0], unread[1] - read[1]}
				}
				rows, digest = rows-read[0], digest-read[1]
			}
		}
		outside := slices.ContainsFunc(result.Files, part.Slice.Shares)
		if rows != 0 || digest != 0 || outside || len(result.Shares) > 0 {
			return nil, fmt.Errorf("the catalog would refuse the result of slice %v", part.Slice)
		}
		merged.Files = append(merged.Files, result.Files...)
	}
	for path, unread := range shared {
		if unread != [2]uint64{} {
			return nil, fmt.Errorf("the catalog would refuse the shares of %s", path)
		}
	}
	return merged, nil
}

func keyAt(n int) []byte { return fmt.Appendf(nil, "k%07d", n) }

// drawRows makes rows that mostly follow a time, with some late ones, tombstones or repeated keys.
func drawRows(random *rand.Rand, rule tampv1.MergeRule, now *int) (rows []format.Row) {
	late, repeats, deletes := []float64{0, 0.002, 0.05}[random.IntN(3)], []float64{0, 0.3, 0.99}[random.IntN(3)], random.IntN(3) == 0
	valueBytes, plain := 1+random.IntN(60), random.IntN(2) == 0
	*now = max(*now-random.IntN(2)*random.IntN(200), 0)
	for range 1 + random.IntN(1500) {
		if rule == newestWins || random.Float64() >= repeats {
			*now++
		}
		row := format.Row{Key: keyAt(*now), Value: make([]byte, random.IntN(valueBytes+1))}
		for i := 0; i < len(row.Value) && (i < 2 || !plain); i++ {
			row.Value[i] = byte(random.Uint32())
		}
		if random.Float64() < late {
			row.Key = keyAt(random.IntN(*now + 1))
		}
		if rule == newestWins && deletes && random.IntN(100) == 0 {
			row.Value, row.Deleted = nil, true
		}
		rows = append(rows, row)
	}
	return rows
}

func TestCopiedBlocksAndSlicesGiveTheRowsOfAModel(t *testing.T) {
	var copied int64
	for seed := range uint64(40) {
		random, f, now := rand.New(rand.NewPCG(seed, 1)), newWatched(), 0
		tb := newTable([]tampv1.MergeRule{newestWins, appendOnly}[seed%2], []uint64{0, 6000, 30_000}[random.IntN(3)])
		merger := format.Merger(f)
		drawKeys := func() (keys [][]byte) {
			for at := random.IntN(now + 1); at <= now; at += 1 + random.IntN(now+1) {
				keys = append(keys, keyAt(at))
			}
			return keys
		}
		for range 3 {
			for range 1 + random.IntN(3) {
				tb.ingestAs(t, f, drawRows(random, tb.spec.MergeRule, &now))
			}
			from := random.IntN(2) * random.IntN(len(tb.runs))
			job := &tampv1.Job{Inputs: tb.runs[from:], MayDropTombstones: from == 0 && random.IntN(2) == 0}
			var dividers [][]byte
			switch at := random.IntN(now + 1); random.IntN(4) {
			case 0:
				job.CutKeys = drawKeys()
			case 1:
				deleted := []*tampv1.KeyRange{{MinKey: keyAt(at), MaxKey: keyAt(at + random.IntN(2)*random.IntN(300))}}
				job.Rewrite = &tampv1.Rewrite{Deletes: []*tampv1.RowFilter{{Through: job.Inputs[random.IntN(len(job.Inputs))].Position, Keys: deleted}}}
			case 2:
				dividers = drawKeys()
			}
			merged, err := tb.mergeBySlices(t.Context(), merger, job, dividers)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			same := func(a, b format.Row) bool {
				return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && a.Deleted == b.Deleted
			}
			if got, want := tb.byPebble(t, merged), tb.expected(t, job); !slices.EqualFunc(got, want, same) {
				t.Fatalf("seed %d: the outputs have %d rows, which are not the model's %d", seed, len(got), len(want))
			}
			for _, file := range merged.Files {
				if slices.ContainsFunc(job.CutKeys, func(cut []byte) bool {
					return bytes.Compare(file.MinKey, cut) < 0 && bytes.Compare(cut, file.MaxKey) <= 0
				}) {
					t.Fatalf("seed %d: %v spans a cut key", seed, file)
				}
			}
			tb.runs = append(tb.runs[:from:from], merged)
		}
		copied += f.copied.Load()
	}
	if copied < 2000 {
		t.Errorf("only %d blocks were copied", copied)
	}
}

// inSequence has three runs of about 100 blocks each, one after another.
func inSequence(t *testing.T, f format.Format) *table {
	tb := newTable(newestWins, 0)
	for i := range 3 {
		tb.ingestAs(t, f, numbered(i*6000, 2, 3000, 20))
	}
	return tb
}

func TestALateRowCostsOneBlockAndLeavesNoSmallOne(t *testing.T) {
	copiedWith := func(lateRows int) (copied int64, blocks uint64) {
		f := newWatched()
		tb := inSequence(t, f)
		tb.ingestAs(t, f, append(numbered(501, 1000, lateRows, 20), numbered(18_000, 2, 3000, 20)...))
		result, err := format.Merger(f).Merge(t.Context(), tb.task(&tampv1.Job{Inputs: tb.runs}))
		if err != nil {
			t.Fatal(err)
		}
		reader, _ := pebblesst.NewMemReader(tb.memory.Object(result.Files[0].Path), pebblesst.ReaderOptions{})
		defer reader.Close()
		properties, _ := reader.ReadPropertiesBlock(t.Context(), nil)
		return f.copied.Load(), properties.NumDataBlocks
	}
	copied, blocks := copiedWith(0)
	withLate, blocksWithLate := copiedWith(15)
	if uint64(copied) < blocks-8 || withLate < copied-15-3 || blocksWithLate > blocks+1 {
		t.Errorf("%d of %d blocks were copied, and %d of %d with 15 late rows", copied, blocks, withLate, blocksWithLate)
	}
}

func TestNoBugInCopyingGetsAResult(t *testing.T) {
	type addBlock = func(format.BlockWriter, *format.Block, format.StoredBlock) (bool, error)
	for name, bug := range map[string]struct {
		addBlock addBlock
		peek     func(format.BlockReader, int) (*format.Block, error)
		want     string
	}{
		"the writer skips a block": {want: "lacks block 5", addBlock: func(format.BlockWriter, *format.Block, format.StoredBlock) (bool, error) {
			return true, nil
		}},
		"the writer repeats a block": {want: "out of key order", addBlock: func(w format.BlockWriter, block *format.Block, stored format.StoredBlock) (bool, error) {
			_, _ = w.AddBlock(block, stored)
			return w.AddBlock(block, stored)
		}},
		"the writer damages a block": {want: "checksum", addBlock: func(w format.BlockWriter, block *format.Block, stored format.StoredBlock) (bool, error) {
			stored.Bytes = bytes.Clone(stored.Bytes)
			stored.Bytes[100] ^= 1
			return w.AddBlock(block, stored)
		}},
		"the reader skips a block": {want: "not its declared 3000", peek: func(r format.BlockReader, peeks int) (*format.Block, error) {
			if peeks == 5 {
				r.SkipBlock()
			}
			return r.PeekBlock()
		}},
		"a block's digest is wrong": {want: "digest|description", peek: func(r format.BlockReader, peeks int) (*format.Block, error) {
			block, err := r.PeekBlock()
			if peeks == 5 {
				block.Digest++
			}
			return block, err
		}},
	} {
		f := newWatched()
		tb, merger := inSequence(t, f), format.Merger(f)
		job := &tampv1.Job{Inputs: tb.runs}
		// The first job is in the sample that is decoded again. The bug must be caught in the others too.
		if _, err := merger.Merge(t.Context(), tb.task(job)); err != nil {
			t.Fatal(err)
		}
		f.addBlock, f.peek = bug.addBlock, bug.peek
		for range 5 {
			f.offered = 0
			_, err := merger.Merge(t.Context(), tb.task(job))
			if err == nil || !slices.ContainsFunc(strings.Split(bug.want, "|"), func(want string) bool { return strings.Contains(err.Error(), want) }) {
				t.Fatalf("%s: got %v", name, err)
			}
		}
	}
}

func TestABlockThatASliceSkipsIsMissedInItsShare(t *testing.T) {
	f := newWatched()
	tb := inSequence(t, f)
	tb.runs = tb.runs[:1]
	f.peek = func(r format.BlockReader, peeks int) (*format.Block, error) {
		if peeks == 5 {
			r.SkipBlock()
		}
		return r.PeekBlock()
	}
	_, err := tb.mergeBySlices(t.Context(), format.Merger(f), &tampv1.Job{Inputs: tb.runs}, [][]byte{[]byte("key000003000")})
	if err == nil || !strings.Contains(err.Error(), "refuse the shares") {
		t.Fatal(err)
	}
}

// A writer's fault before it takes a block's checksum shows only in the rows. One block in 32 is decoded for that.
func TestBlocksThatDifferFromTheirDescriptionsNameTheirFile(t *testing.T) {
	tb := newTable(newestWins, 0)
	tb.ingestAs(t, misdescribing{newWatched()}, numbered(0, 1, 30_000, 20))
	_, err := format.Merger(newWatched()).Merge(t.Context(), tb.task(&tampv1.Job{Inputs: tb.runs}))
	if bad, ok := errors.AsType[*worker.BadInputError](err); !ok || !strings.Contains(bad.Error(), "description") {
		t.Fatal(err)
	}
}

// misdescribing writes other values than those whose hashes it records.
type misdescribing struct{ format.Format }

type misdescribingCodec struct{ format.Codec }

type misdescribingWriter struct{ format.BlockWriter }

func (f misdescribing) Codec(table *tampv1.TableSpec) (format.Codec, error) {
	codec, err := f.Format.Codec(table)
	return misdescribingCodec{codec}, err
}

func (c misdescribingCodec) NewWriter(file io.Writer) (format.Writer, error) {
	w, err := c.Codec.NewWriter(file)
	return misdescribingWriter{w.(format.BlockWriter)}, err
}

func (w misdescribingWriter) AddRows(rows []*format.Entry) error {
	for _, row := range rows {
		row.Value = make([]byte, len(row.Value))
	}
	return w.BlockWriter.AddRows(rows)
}

func TestNoFlippedByteOfACopiedFileIsPassedOn(t *testing.T) {
	f := newWatched()
	tb := newTable(newestWins, 0)
	tb.ingestAs(t, f, numbered(0, 1, 100, 20))
	file, merger := tb.runs[0].Files[0], format.Merger(f)
	want := tb.scan(t)
	// Without the whole file's checksum, as in a slice, those of the blocks must do.
	file.Checksum = nil
	data, inputs := tb.memory.Object(file.Path), tb.runs
	for i := range data {
		data[i] ^= 0x55
		result, err := merger.Merge(t.Context(), tb.task(&tampv1.Job{Inputs: inputs}))
		data[i] ^= 0x55
		tb.runs = []*tampv1.Run{{Files: result.Files}}
		if _, bad := errors.AsType[*worker.BadInputError](err); !bad && (err != nil || !slices.Equal(tb.scan(t), want)) {
			t.Fatalf("byte %d: %v, %v", i, result, err)
		}
	}
	if f.copied.Load() == 0 {
		t.Error("no block was copied")
	}
}
