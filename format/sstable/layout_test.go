package sstable_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pebblesst "github.com/cockroachdb/pebble/v2/sstable"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// seriesFirst returns files that each have the next 120 samples of every series.
func seriesFirst(t *testing.T, store *memstore.Store, files, series int) (runs []*tampv1.Run) {
	random := rand.New(rand.NewPCG(1, 2))
	for file := range files {
		var rows []format.Row
		for i := range series * 120 {
			key := binary.BigEndian.AppendUint64(fmt.Appendf(nil, "tenant/pod-%08d/requests", i/120), uint64(1_800_000_000_000+(file*120+i%120)*15_000))
			rows = append(rows, format.Row{Key: key, Value: binary.BigEndian.AppendUint64(nil, math.Float64bits(float64(i/120+random.IntN(4))))})
		}
		run := written(t, store, spec, rows...)
		path := fmt.Sprint("input", file)
		store.SetObject(path, store.Object(run.Files[0].Path))
		run.Files[0].Path, runs = path, append(runs, run)
	}
	return runs
}

func mergedAs(t *testing.T, store *memstore.Store, layout *tampv1.Layout, runs []*tampv1.Run) (*tampv1.File, pebblesst.Properties) {
	lease := &tampv1.Lease{Table: &tampv1.TableSpec{Format: sstable.Name, Policy: &tampv1.Policy{Layout: layout}}, Job: &tampv1.Job{Inputs: runs}}
	result := must(format.Merger(sstable.Format).Merge(t.Context(), worker.NewTask(lease, store, nil)))
	if got, want := must(scanned(t, store, format.KeyRange{}, &tampv1.Run{Files: result.Files})), must(scanned(t, store, format.KeyRange{}, runs...)); !slices.Equal(got, want) {
		t.Errorf("with %v, the output has other rows", layout)
	}
	reader := must(pebblesst.NewMemReader(store.Object(result.Files[0].Path), pebblesst.ReaderOptions{}))
	defer reader.Close()
	return result.Files[0], must(reader.ReadPropertiesBlock(t.Context(), nil))
}

// The input's blocks could all be copied, but for the layout.
func TestAMergeGivesItsOutputsTheTablesLayout(t *testing.T) {
	store := memstore.New()
	random, words := rand.New(rand.NewPCG(1, 2)), strings.Fields("request failed after retrying the upstream store with status timeout for tenant in region")
	rows := make([]format.Row, 8000)
	for i := range rows {
		rows[i].Key = fmt.Appendf(nil, "%06d", i)
		for range 8 {
			rows[i].Value = append(rows[i].Value, words[random.IntN(len(words))]...)
		}
	}
	runs := []*tampv1.Run{written(t, store, spec, rows...)}
	_, usual := mergedAs(t, store, nil, runs)
	sizes := []uint64{}
	for _, c := range []struct {
		name   string
		layout *tampv1.Layout
	}{
		{"ZSTD", &tampv1.Layout{Compression: tampv1.Compression_COMPRESSION_ZSTD, CompressionLevel: new(uint32(19))}},
		{"ZSTD", &tampv1.Layout{Compression: tampv1.Compression_COMPRESSION_ZSTD, CompressionLevel: new(uint32(1))}},
		{"Snappy", &tampv1.Layout{Compression: tampv1.Compression_COMPRESSION_AS_INPUTS}},
		{"NoCompression", &tampv1.Layout{Compression: tampv1.Compression_COMPRESSION_NONE}},
	} {
		file, out := mergedAs(t, store, c.layout, runs)
		if out.CompressionName != c.name || len(sizes) > 0 && file.Bytes <= slices.Max(sizes) {
			t.Errorf("with %v, the output has %s and %d bytes, after %v", c.layout, out.CompressionName, file.Bytes, sizes)
		}
		sizes = append(sizes, file.Bytes)
	}
	for blockBytes, times := range map[uint64]float64{4 << 10: 8, 128 << 20: 1.0 / 8} {
		_, out := mergedAs(t, store, &tampv1.Layout{BlockBytes: &blockBytes}, runs)
		if want := times * float64(usual.NumDataBlocks); math.Abs(float64(out.NumDataBlocks)-want) > 1+want/10 {
			t.Errorf("blocks of %d bytes came to %d, and the usual ones to %d", blockBytes, out.NumDataBlocks, usual.NumDataBlocks)
		}
	}
}

func TestAMergeOfSeriesDoesNotSwellItsFiles(t *testing.T) {
	store := memstore.New()
	runs := seriesFirst(t, store, 5, 300)
	var in uint64
	for _, run := range runs {
		in += run.Files[0].Bytes
	}
	if file, _ := mergedAs(t, store, nil, runs); file.Bytes > in*103/100 {
		t.Errorf("%d bytes became %d", in, file.Bytes)
	}
}

func tableWith(layout *tampv1.Layout) *tampv1.TableSpec {
	return &tampv1.TableSpec{Format: sstable.Name, Policy: &tampv1.Policy{Layout: layout}}
}

func zstdAt(level uint32) *tampv1.Layout {
	return &tampv1.Layout{Compression: tampv1.Compression_COMPRESSION_ZSTD, CompressionLevel: &level}
}

func TestBlocksOfAnotherLevelAreCompressedAgain(t *testing.T) {
	store, random, rows := memstore.New(), rand.New(rand.NewPCG(1, 2)), make([]format.Row, 4000)
	for i := range rows {
		rows[i].Key = fmt.Appendf(nil, "%06d", i)
		for range 20 {
			rows[i].Value = fmt.Appendf(rows[i].Value, "%x ", random.IntN(random.IntN(500)+1)*7919)
		}
	}
	best := written(t, store, tableWith(zstdAt(10)), rows...).Files[0].Bytes
	fast := written(t, store, tableWith(zstdAt(1)), rows...)
	if merged, _ := mergedAs(t, store, zstdAt(10), []*tampv1.Run{fast}); merged.Bytes != best || best >= fast.Files[0].Bytes {
		t.Errorf("level 1 took %d bytes and level 10 %d, and a merge at level 10 takes %d", fast.Files[0].Bytes, best, merged.Bytes)
	}
}

func TestAMergeReservesMemoryForItsEncoder(t *testing.T) {
	store := memstore.New()
	job := &tampv1.Job{Inputs: []*tampv1.Run{written(t, store, spec, format.Row{Key: []byte("k")})}}
	for level, fits := range map[uint32]bool{3: true, 10: false} {
		task := worker.NewBudget(32 << 20).Within(worker.NewTask(&tampv1.Lease{Table: tableWith(zstdAt(level)), Job: job}, store, nil))
		if _, err := format.Merger(sstable.Format).Merge(t.Context(), task); fits != (err == nil) || err != nil && !strings.Contains(err.Error(), "the job needs") {
			t.Errorf("level %d gave %v", level, err)
		}
	}
}

func TestLongKeysInSmallBlocksFillTheirFiles(t *testing.T) {
	const target = 64 << 10
	table, rows := tableWith(&tampv1.Layout{BlockBytes: new(uint64(1 << 10))}), make([]format.Row, 20_000)
	table.Policy.TargetFileBytes = target
	for i := range rows {
		rows[i] = format.Row{Key: fmt.Appendf(nil, "%01000d", 173*i), Value: fmt.Append(nil, 173*i)}
	}
	if files := written(t, memstore.New(), table, rows...).Files; len(files) < 2 || files[0].Bytes < target/2 {
		t.Errorf("the first of %d files has %d bytes", len(files), files[0].Bytes)
	}
}
