package main

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

var quiet = slog.New(slog.DiscardHandler)

// merger gives a job's blocks to Prometheus's compactor, once for each range of keys that is to become a file.
type merger struct{}

// HonoursCuts implements [worker.Cutter]. Without it, runs of the full size would never merge.
func (merger) HonoursCuts() {}

// Merge implements [worker.Merger].
func (merger) Merge(ctx context.Context, task *worker.Task) (result worker.Result, _ error) {
	scratch, err := os.MkdirTemp("", "blocks")
	if err != nil {
		return result, err
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	var blocks []*tsdb.Block
	for _, run := range task.Job.GetInputs() {
		for _, file := range run.GetFiles() {
			dir := filepath.Join(scratch, strconv.Itoa(len(blocks)))
			if err := download(ctx, task, file, dir); err != nil {
				return result, err
			}
			block, err := tsdb.OpenBlock(quiet, dir, nil, nil)
			if err != nil {
				return result, err
			}
			defer block.Close()
			blocks = append(blocks, block)
		}
	}
	all, err := seriesOf(ctx, blocks...)
	if err != nil {
		return result, err
	}
	result.Drops = &tampv1.Drops{}
	compactor, err := tsdb.NewLeveledCompactor(ctx, nil, quiet, []int64{windowSeconds * 1000}, nil, countingDuplicates(&result.Drops.Overwritten))
	if err != nil {
		return result, err
	}
	for _, share := range divide(all, task.Job.GetCutKeys(), task.Table.GetPolicy().GetTargetFileBytes()) {
		file, err := compact(ctx, task, compactor, share, scratch)
		if err != nil {
			return result, err
		}
		result.Files = append(result.Files, file)
	}
	return result, nil
}

// divide starts a new share of some sorted series at each cut key, and once a share has the target size in the inputs.
func divide(all []series, cutKeys [][]byte, targetBytes uint64) (shares [][]series) {
	start, size := 0, uint64(0)
	for i, s := range all {
		cut := false
		for ; len(cutKeys) > 0 && bytes.Compare(cutKeys[0], s.key()) <= 0; cutKeys = cutKeys[1:] {
			cut = true
		}
		if i > 0 && s.hash != all[i-1].hash && (cut || size >= targetBytes) {
			shares, start, size = append(shares, all[start:i]), i, 0
		}
		size += uint64(s.block.Size()) / max(1, s.block.Meta().Stats.NumSeries)
	}
	return append(shares, all[start:])
}

// compact writes and uploads the block that has one share of the inputs' series.
func compact(ctx context.Context, task *worker.Task, compactor *tsdb.LeveledCompactor, share []series, scratch string) (*tampv1.File, error) {
	p := newPopulator(share, task.Progress)
	var dirs []string
	for _, block := range p.blocks {
		dirs = append(dirs, block.Dir())
	}
	made, err := compactor.CompactWithBlockPopulator(scratch, dirs, p.blocks, p)
	if err != nil {
		return nil, err
	} else if len(made) != 1 {
		return nil, errors.New("the compactor found no samples in a range of series")
	}
	dir := filepath.Join(scratch, made[0].String())
	defer func() { _ = os.RemoveAll(dir) }()
	block, err := tsdb.OpenBlock(quiet, dir, nil, nil)
	if err != nil {
		return nil, err
	}
	defer block.Close()
	return upload(ctx, task, block, share)
}

// countingDuplicates merges the copies of a series as Prometheus does, and counts the samples whose time another copy has too.
// Tamp refuses the result unless those and the output's samples add up to the inputs', so no other sample can go missing unseen.
func countingDuplicates(count *uint64) storage.VerticalChunkSeriesMergeFunc {
	merge := storage.NewCompactingChunkSeriesMerger(storage.ChainedSeriesMerge)
	var times []int64
	var samples chunkenc.Iterator
	return func(copies ...storage.ChunkSeries) storage.ChunkSeries {
		times = times[:0]
		for _, s := range copies {
			// The merge reads the same chunks, and reports any error in them.
			for chunks := s.Iterator(nil); chunks.Next(); {
				for samples = chunks.At().Chunk.Iterator(samples); samples.Next() != chunkenc.ValNone; {
					times = append(times, samples.AtT())
				}
			}
		}
		slices.Sort(times)
		*count += uint64(len(times) - len(slices.Compact(times)))
		return merge(copies...)
	}
}
