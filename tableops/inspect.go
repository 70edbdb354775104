package tableops

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

const (
	parallelInspections = 32
	// One request for this much of a file's end gets its footer, and all of a small file.
	tailBytes = 256 << 10
)

// An inspector reads the footers of objects that are to join one table, and collects the columns
// that they add to it. It is safe for concurrent use.
type inspector struct {
	store worker.Store
	spec  *tampv1.TableSpec
	// droppedAtSource names the columns that were dropped from these very files.
	droppedAtSource []string
	// exported is set if another table has admitted the files, and sameMergeRule if that is sure to have had this one's.
	exported, sameMergeRule bool
	// checksPaths is set if a file must have the columns that its path names.
	checksPaths bool

	mu sync.Mutex
	// schema is the table's, with the columns of every Parquet file so far. It is nil until one adds some.
	schema *columns.Schema
}

func newInspector(store worker.Store, spec *tampv1.TableSpec) *inspector {
	return &inspector{store: store, spec: spec}
}

// canInspect is true of the built-in formats.
func canInspect(spec *tampv1.TableSpec) bool {
	return spec.GetFormat() == sstable.Name || spec.GetFormat() == parquet.Name
}

// inspect returns what an object says of itself: its rows and its key range. place is given a Parquet file, to look at its cell.
func (i *inspector) inspect(ctx context.Context, path string, size int64, place func(io.ReaderAt) error) (*tampv1.File, error) {
	object, err := i.open(ctx, path, size)
	if err != nil {
		return nil, err
	}
	return i.inspectOpen(ctx, path, object, size, place)
}

func (i *inspector) inspectOpen(ctx context.Context, path string, object io.ReaderAt, size int64, place func(io.ReaderAt) error) (file *tampv1.File, err error) {
	if i.spec.Format == parquet.Name {
		if err := i.refusePathColumns(path, object, size); err != nil {
			return nil, err
		}
		var wider *tampv1.TableSpec
		spec := i.specFor(ctx, object, size)
		if file, wider, err = parquet.Inspect(spec, object, size); err == nil && wider != spec {
			err = i.addColumns(wider)
		}
		if err == nil && !i.exported {
			err = parquet.CheckStored(ctx, spec, object, size, true)
		}
		if err == nil && place != nil {
			err = place(object)
		}
	} else if file, err = sstable.InspectFor(i.spec, object, size); err == nil && !i.sameMergeRule {
		err = sstable.CheckRepeats(i.spec, object, size)
	}
	if err != nil {
		return nil, err
	}
	file.Path = path
	return file, nil
}

func (i *inspector) open(ctx context.Context, path string, size int64) (io.ReaderAt, error) {
	task := worker.NewTask(&tampv1.Lease{Table: i.spec}, i.store, nil)
	object := &tailCache{object: task.ReaderAt(ctx, &tampv1.File{Path: path, Bytes: uint64(size)}), start: max(0, size-tailBytes)}
	object.tail = make([]byte, size-object.start)
	if _, err := object.object.ReadAt(object.tail, object.start); err != nil && size > 0 {
		return nil, err
	}
	return object, nil
}

// specFor returns the table that a Parquet file must fit.
func (i *inspector) specFor(ctx context.Context, object io.ReaderAt, size int64) *tampv1.TableSpec {
	if !i.exported {
		return i.spec
	}
	return parquet.WithUndeclaredMarks(ctx, i.spec, object, size)
}

// inspectColumns is inspect for a Parquet file whose rows and keys are taken on trust.
func (i *inspector) inspectColumns(ctx context.Context, path string, size int64) error {
	object, err := i.open(ctx, path, size)
	if err == nil {
		err = i.refusePathColumns(path, object, size)
	}
	if err != nil {
		return err
	}
	spec := i.specFor(ctx, object, size)
	wider, err := parquet.InspectColumns(spec, object, size)
	if err == nil && wider != spec {
		err = i.addColumns(wider)
	}
	if err == nil && !i.exported {
		err = parquet.CheckStored(ctx, spec, object, size, false)
	}
	if err != nil {
		return err
	}
	return i.refuseDropped(ctx, object, size)
}

// refuseDropped refuses a new Parquet file with values that the table would hide.
func (i *inspector) refuseDropped(ctx context.Context, object io.ReaderAt, size int64) error {
	dropped, err := parquet.DroppedColumns(ctx, i.spec, object, size)
	for _, name := range dropped {
		if !slices.Contains(i.droppedAtSource, name) {
			return fmt.Errorf("column %q was dropped from table %q, which would hide its values and then lose them: write the file without it, or with a new name for it", name, i.spec.Name)
		}
	}
	return err
}

// addColumns takes the table as one file would leave it.
func (i *inspector) addColumns(wider *tampv1.TableSpec) error {
	added, err := columns.LoadDeclaration(wider)
	if err != nil {
		return err
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.schema != nil {
		// A new column of INT96 times gets the finest unit that any file needs.
		finer := i.schema.Int96Units()
		maps.Copy(finer, added.Int96Units())
		for path, nanos := range i.schema.Int96Units() {
			finer[path] = finer[path] || nanos
		}
		if added, err = i.schema.WithInt96Units(finer).Admit(added.WithInt96Units(finer), columns.Stored); err != nil {
			return fmt.Errorf("it cannot be merged with the other files: %w", err)
		}
	}
	i.schema = added
	return nil
}

// widened returns the table's spec with the columns of all the files.
func (i *inspector) widened() *tampv1.TableSpec {
	if i.schema == nil {
		return i.spec
	}
	spec := proto.CloneOf(i.spec)
	spec.FormatOptions, spec.Schema = i.schema.Texts()
	return spec
}

// checkDeclared compares what a manifest says of a file with what the file says. A wider range than the real one is harmless.
func checkDeclared(declared, found *tampv1.File) error {
	switch {
	case declared.Rows != found.Rows:
		return fmt.Errorf("it has %s, not %s", words.Plural(found.Rows, "row"), words.Count(declared.Rows))
	case bytes.Compare(found.MinKey, declared.MinKey) < 0 || bytes.Compare(found.MaxKey, declared.MaxKey) > 0:
		return fmt.Errorf(`its keys go from %.80q to %.80q, outside the range that is given, %.80q to %.80q; "tamp import --prefix" can find the ranges itself`,
			found.MinKey, found.MaxKey, declared.MinKey, declared.MaxKey)
	}
	return nil
}

// A tailCache serves an object's end from memory, since a format makes many small reads there.
type tailCache struct {
	object io.ReaderAt
	start  int64
	tail   []byte
}

func (c *tailCache) ReadAt(p []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, errors.New("the file points to before its start")
	}
	if offset < c.start {
		return c.object.ReadAt(p, offset)
	}
	return bytes.NewReader(c.tail).ReadAt(p, offset-c.start)
}
