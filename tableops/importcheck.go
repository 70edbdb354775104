package tableops

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/collector"
	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// checkObjects compares the files that are yet to be imported with the objects in the store, and
// adds the columns of Parquet files to their tables' specs. With onlyColumns it does just the latter.
func checkObjects(ctx context.Context, conn *connection, tables []*importing, onlyColumns bool, progress ProgressFunc) error {
	if onlyColumns {
		tables = slices.DeleteFunc(slices.Clone(tables), (*importing).knowsColumns)
	}
	if len(tables) == 0 {
		return nil
	}
	_, fresh := countFiles(tables)
	done := progress.counter(StepCheckStore, fresh)
	check := checkObject
	if onlyColumns {
		check = checkColumns
	}
	store, err := conn.openStore()
	if err != nil {
		return err
	}
	defer store.Close()
	nextPath, stop := iter.Pull(freshPaths(tables))
	defer stop()
	var sizes map[string]int64
	sized := 0 // How many of the next files it covers.
	inspectors := make([]*inspector, len(tables))
	group, checking := errgroup.WithContext(ctx)
	group.SetLimit(parallelInspections)
	for i, t := range tables {
		if t.id != 0 && len(t.fresh) > 0 {
			if t.spec, err = conn.WithStoredColumns(checking, store, t.spec); err != nil {
				return cmp.Or(group.Wait(), err)
			}
		}
		inspectors[i] = newInspector(store, t.spec)
		inspectors[i].droppedAtSource, inspectors[i].exported, inspectors[i].sameMergeRule = t.droppedAtSource(), t.Whole, t.Whole && !t.edited
		inspectors[i].checksPaths = !t.Whole && !t.ignoresPaths
		for _, run := range t.fresh {
			decoded := run.Decode()
			for _, f := range decoded.GetFiles() {
				if checking.Err() != nil {
					return cmp.Or(group.Wait(), ctx.Err())
				}
				if sized == 0 && !onlyColumns {
					if sizes, sized, err = nextSizes(checking, store, nextPath); err != nil {
						return cmp.Or[error](group.Wait(), marked{ErrStoreUnread, err})
					}
				}
				sized--
				sizes := sizes
				group.Go(func() error {
					if err := check(checking, sizes, inspectors[i], decoded, f); err != nil {
						return fmt.Errorf("line %d: %w", run.Line, err)
					}
					done(1)
					return nil
				})
			}
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for i, t := range tables {
		if t.spec, err = inspectors[i].widened(); err != nil {
			return err
		}
	}
	return nil
}

// knowsColumns reports whether the table is sure to declare all that its new files have, as it does if it is an export's own.
func (t *importing) knowsColumns() bool {
	return t.spec.GetFormat() != parquet.Name || len(t.fresh) == 0 ||
		t.Whole && t.spec.GetFormatOptions() == t.Spec.GetFormatOptions() && t.spec.GetSchema() == t.Spec.GetSchema() && !t.edited
}

// droppedAtSource is empty for a folder, whose manifest only repeats the spec of the table that is to take it.
func (t *importing) droppedAtSource() []string {
	if t.Folder || t.Spec.GetFormat() != parquet.Name {
		return nil
	}
	given, err := columns.Load(t.Spec)
	if err != nil {
		return nil
	}
	return given.Dropped
}

func checkColumns(ctx context.Context, _ map[string]int64, inspector *inspector, run *tampv1.Run, f *tampv1.File) error {
	if err := inspector.inspectColumns(ctx, run, f.Path, int64(f.Bytes)); err != nil {
		return fmt.Errorf("%q, whose columns must be read even if the store is not checked: %w", f.Path, err)
	}
	return nil
}

func freshPaths(tables []*importing) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, t := range tables {
			for _, run := range t.fresh {
				for _, f := range run.Decode().GetFiles() {
					if !yield(f.Path) {
						return
					}
				}
			}
		}
	}
}

// The store is asked about so many files at a time.
const sizedAtOnce = 1 << 20

func nextSizes(ctx context.Context, store collector.Lister, nextPath func() (string, bool)) (sizes map[string]int64, files int, err error) {
	var paths []string
	for len(paths) < sizedAtOnce {
		path, more := nextPath()
		if !more {
			break
		}
		paths = append(paths, path)
	}
	sizes, err = collector.Sizes(ctx, chores.Machine{}, store, paths)
	return sizes, len(paths), err
}

func checkObject(ctx context.Context, sizes map[string]int64, inspector *inspector, run *tampv1.Run, f *tampv1.File) error {
	size, stored := sizes[f.Path]
	switch {
	case !stored:
		return fmt.Errorf("%q is not in the store", f.Path)
	case uint64(size) != f.Bytes:
		return fmt.Errorf("%q has %d bytes in the store, not %d", f.Path, size, f.Bytes)
	case !canInspect(inspector.spec):
		return nil
	}
	found, err := inspector.inspect(ctx, f.Path, size, func(object io.ReaderAt) error {
		return cmp.Or(inspector.refuseDropped(ctx, object, size), parquet.CheckRun(ctx, inspector.spec, object, size, run))
	})
	if _, down := errors.AsType[*worker.StoreDownError](err); down {
		return marked{ErrStoreUnread, err}
	}
	if err == nil {
		err = checkDeclared(f, found)
	}
	if err != nil {
		return fmt.Errorf("%q: %w", f.Path, err)
	}
	return nil
}
