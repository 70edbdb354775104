package tableops

import (
	"bytes"
	"cmp"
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
	// wider has each form in which some Parquet file would leave the table, and the least path of such a file.
	wider map[declaration]string
}

// A declaration is the two texts of a spec that give its columns.
type declaration struct{ formatOptions, schema string }

func newInspector(store worker.Store, spec *tampv1.TableSpec) *inspector {
	return &inspector{store: store, spec: spec, wider: map[declaration]string{}}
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
			i.addColumns(path, wider)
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

// inspectColumns is inspect for a Parquet file whose rows and keys are taken on trust. Its cell is not, since filters go by that.
func (i *inspector) inspectColumns(ctx context.Context, run *tampv1.Run, path string, size int64) error {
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
		i.addColumns(path, wider)
	}
	if err == nil && !i.exported {
		err = parquet.CheckStored(ctx, spec, object, size, false)
	}
	if err != nil {
		return err
	}
	return cmp.Or(i.refuseDropped(ctx, object, size), parquet.CheckRun(ctx, i.spec, object, size, run))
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
func (i *inspector) addColumns(path string, wider *tampv1.TableSpec) {
	i.mu.Lock()
	defer i.mu.Unlock()
	texts := declaration{wider.GetFormatOptions(), wider.GetSchema()}
	i.wider[texts] = min(cmp.Or(i.wider[texts], path), path)
}

// widened returns the table's spec with the columns of all the files. It joins them in the order of their paths, and not in
// that in which they were read, so that a dry run and the import agree.
func (i *inspector) widened() (*tampv1.TableSpec, error) {
	var joined *columns.Schema
	for _, texts := range slices.SortedFunc(maps.Keys(i.wider), func(a, b declaration) int { return cmp.Compare(i.wider[a], i.wider[b]) }) {
		added, err := columns.LoadDeclaration(&tampv1.TableSpec{FormatOptions: texts.formatOptions, Schema: texts.schema})
		if err == nil && joined != nil {
			added, err = joined.JoinFiles(added)
		}
		if err != nil {
			return nil, fmt.Errorf("%q: it cannot be merged with the other files: %w", i.wider[texts], err)
		}
		joined = added
	}
	if joined == nil {
		return i.spec, nil
	}
	spec := proto.CloneOf(i.spec)
	spec.FormatOptions, spec.Schema = joined.Texts()
	return spec, nil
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
