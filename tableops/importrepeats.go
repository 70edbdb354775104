package tableops

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/manifest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// Paths and keys do not show every overwrite (see importagain.go). In two cases only the rows can, so this file compares those.

const (
	// So many different rows from the start of an earlier copy stand for all of it.
	rowsOfEarlierCopy = 256
	// If a cell's new files have more rows than this, about so many are chosen by their hashes.
	rowsOfNewFiles = 1 << 20
	// Hashing rows is bound by the processor.
	parallelHashings = 8
)

// A rowComparer reads the files of one table's import.
type rowComparer struct {
	*copies
	conn *connection
	t    *importing
	from *inspector
}

// checkMovedRows refuses new files that have most of the rows of an original which has left another Hive partition.
//
// For example, batch=1/a.parquet is gone and batch=2/b.parquet is new. By their paths, they could be two hours of which the first was
// deleted after its import. But if b has a's rows in all the columns that are not in the paths, it was probably written to replace a.
func (r rowComparer) checkMovedRows(ctx context.Context, fresh []*tampv1.Run) error {
	gone := slices.DeleteFunc(slices.Clone(r.earlier.gone), func(original string) bool { return !parquet.HasPathColumns(original) })
	if len(gone) == 0 {
		return nil
	}
	inPaths := map[string]bool{}
	for _, path := range slices.Concat(gone, r.originalsOf(fresh)) {
		for _, name := range parquet.PathColumnNames(path) {
			inPaths[name] = true
		}
	}
	ignored, samples := slices.Collect(maps.Keys(inPaths)), make([][]uint64, len(gone))
	err := forEach(ctx, gone, parallelInspections, func(ctx context.Context, i int, original string) (err error) {
		samples[i], err = r.sampleOfEarlier(ctx, original, ignored)
		return err
	})
	if err != nil {
		return err
	}
	sought, foundIn := slices.Concat(samples...), sync.Map{}
	slices.Sort(sought)
	err = forEach(ctx, fresh, parallelHashings, func(ctx context.Context, _ int, run *tampv1.Run) error {
		return r.hashNew(ctx, run.Files[0], ignored, func(hash uint64) bool {
			if _, found := slices.BinarySearch(sought, hash); found {
				foundIn.Store(hash, run.Files[0].Path)
			}
			return true
		})
	})
	for i := 0; i < len(gone) && err == nil; i++ {
		var paths []string
		for _, hash := range samples[i] {
			if path, found := foundIn.Load(hash); found {
				paths = append(paths, path.(string))
			}
		}
		var imported bool
		if 2*len(paths) > len(samples[i]) {
			imported, err = isPathImported(ctx, r.conn, &tampv1.Table{Id: r.t.id, Spec: r.t.spec}, fresh[0], r.folder+gone[i])
		}
		if imported {
			return errMayBeAgain(gone[i], originalOf(r.folder, paths[0]))
		}
	}
	return err
}

func (r rowComparer) originalsOf(runs []*tampv1.Run) (paths []string) {
	for _, run := range runs {
		paths = append(paths, originalOf(r.folder, run.Files[0].Path))
	}
	return paths
}

// sampleOfEarlier reads the first try at an original's copy that can be read.
func (r rowComparer) sampleOfEarlier(ctx context.Context, original string, ignored []string) ([]uint64, error) {
	for _, try := range r.earlier.tries[original] {
		sample := map[uint64]bool{}
		err := r.hashStored(ctx, try.Path, try.Bytes, ignored, func(hash uint64) bool {
			sample[hash] = true
			return len(sample) < rowsOfEarlierCopy
		})
		if _, down := errors.AsType[*worker.StoreDownError](err); down || err == nil {
			return slices.Collect(maps.Keys(sample)), err
		}
	}
	return nil, ctx.Err()
}

// checkMergedRows refuses a new file that repeats a row of its cell's merged files, if the cell has more rows than the folder accounts for.
//
// A merged file does not say which originals it came from, and a file that was imported in place leaves no copy. So when the folder's
// a.parquet is overwritten by b.parquet after a merge, the only sign is that the cell has rows which are in none of the folder's known files.
func (r rowComparer) checkMergedRows(ctx context.Context, fresh []*tampv1.Run) error {
	if r.t.spec.GetMergeRule() != tampv1.MergeRule_MERGE_RULE_APPEND_ONLY {
		return nil // No row can be doubled.
	}
	added, merged, surplus := map[catalog.Cell][]*tampv1.Run{}, map[catalog.Cell][]*tampv1.File{}, map[catalog.Cell]int64{}
	for _, run := range fresh {
		added[r.t.cellOf(run)] = append(added[r.t.cellOf(run)], run)
	}
	for sign, runs := range map[int64][]manifest.Run{-1: r.t.Runs, 1: r.t.fresh} {
		for _, encoded := range runs {
			run := encoded.Decode()
			surplus[r.t.cellOf(run)] += sign * rowsIn(run)
		}
	}
	err := eachLiveRun(ctx, r.conn, r.t.Name, func(run *tampv1.Run) error {
		cell := r.t.cellOf(run)
		surplus[cell] += rowsIn(run)
		for _, f := range run.Files {
			if r.conn.isOwn(f) && slices.ContainsFunc(added[cell], func(other *tampv1.Run) bool { return mayShareKeys(f, other.Files[0]) }) {
				merged[cell] = append(merged[cell], f)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	cells := slices.DeleteFunc(slices.Collect(maps.Keys(merged)), func(cell catalog.Cell) bool { return surplus[cell] <= 0 })
	return forEach(ctx, cells, parallelHashings, func(ctx context.Context, _ int, cell catalog.Cell) error {
		return r.refuseRepeatedRow(ctx, added[cell], merged[cell])
	})
}

func (r rowComparer) refuseRepeatedRow(ctx context.Context, fresh []*tampv1.Run, merged []*tampv1.File) error {
	var rows int64
	for _, run := range fresh {
		rows += rowsIn(run)
	}
	oneIn, sample := uint64(rows/rowsOfNewFiles+1), map[uint64]*tampv1.File{}
	for _, run := range fresh {
		err := r.hashNew(ctx, run.Files[0], nil, func(hash uint64) bool {
			if hash%oneIn == 0 {
				sample[hash] = run.Files[0]
			}
			return true
		})
		if err != nil {
			return err
		}
	}
	for _, f := range merged {
		var repeats *tampv1.File
		err := r.hashStored(ctx, f.Path, int64(f.Bytes), nil, func(hash uint64) bool {
			repeats = sample[hash]
			return repeats == nil
		})
		if err != nil {
			return err
		}
		if repeats != nil {
			return markf(ErrMayBeOverwritten, "the new file %q has a row that the table has already, and its cell has rows from some file that is not in the folder", originalOf(r.folder, repeats.Path))
		}
	}
	return nil
}

// hashNew reads a file that is yet to be imported. A copy has not been written by then.
func (r rowComparer) hashNew(ctx context.Context, f *tampv1.File, ignored []string, visit func(hash uint64) bool) error {
	o, isCopy := r.originalAt(strings.TrimPrefix(f.Path, r.folder))
	if !isCopy {
		return r.hashStored(ctx, f.Path, int64(f.Bytes), ignored, visit)
	}
	o.sorts = false
	file, err := r.open(ctx, r.from, o)
	if err != nil {
		return fmt.Errorf("%q: %w", o.Path, err)
	}
	defer file.close()
	return hashRows(ctx, o.Path, file.data, file.data.Size(), ignored, visit)
}

func (r rowComparer) hashStored(ctx context.Context, path string, size int64, ignored []string, visit func(hash uint64) bool) error {
	data, err := r.from.open(ctx, path, size)
	if err != nil {
		return fmt.Errorf("%q: %w", path, err)
	}
	return hashRows(ctx, path, data, size, ignored, visit)
}

func hashRows(ctx context.Context, path string, data io.ReaderAt, size int64, ignored []string, visit func(hash uint64) bool) error {
	if err := parquet.HashRows(ctx, data, size, ignored, visit); err != nil {
		return fmt.Errorf("comparing the rows of %q: %w", path, err)
	}
	return nil
}

// forEach stops at the first error.
func forEach[T any](ctx context.Context, items []T, parallel int, do func(ctx context.Context, index int, item T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallel)
	for i, item := range items {
		group.Go(func() error { return do(ctx, i, item) })
	}
	return group.Wait()
}
