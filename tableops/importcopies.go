package tableops

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

// A file in Hive's layout, such as day=2026-01-05/part-0.parquet, lacks the column that its path gives. Every reader and
// every merge takes a listed file as it is. So the table does not list that file, but a copy which has the column.
//
// A copy is checked before it is written, so a dry run or a refusal writes nothing. The same original gives the same copy
// under the same path, so a repeated import knows it as it knows any other file.

// Each upload holds a few parts in memory.
const parallelCompletions = 8

// copies has the files of a folder that lack columns.
type copies struct {
	// folder is where the copies go, each under its original's whole path.
	folder  string
	columns *parquet.PathColumns
	// originals is by their own paths.
	originals map[string]original
}

type original struct {
	s3store.Entry
	lack parquet.Lack
}

func copiesFolder(conn *connection, table uint64) string {
	return rules.ImportCopies(conn.Node.GetSettings().GetRoot(), wire.TableID(table))
}

// findCopies reads the footers of those objects that have columns in their paths.
func findCopies(ctx context.Context, from *inspector, folder string, objects []s3store.Entry) (_ *copies, err error) {
	c := &copies{folder: folder, originals: map[string]original{}}
	if c.columns, err = parquet.NewPathColumns(from.spec); err != nil {
		return nil, err
	}
	lacks := make([]parquet.Lack, len(objects))
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(parallelInspections)
	for i, object := range objects {
		if !parquet.HasPathColumns(object.Path) {
			continue
		}
		group.Go(func() error {
			data, err := from.open(reading, object.Path, object.Bytes)
			if err == nil {
				lacks[i], err = parquet.Lacks(object.Path, data, object.Bytes)
			}
			if err != nil {
				return fmt.Errorf("%q: %w", object.Path, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for i, lack := range lacks {
		if len(lack.Names()) > 0 {
			c.columns.Add(lack)
			c.originals[objects[i].Path] = original{objects[i], lack}
		}
	}
	return c, nil
}

// originalAt reports whether an object needs a copy. The receiver may be nil.
func (c *copies) originalAt(path string) (o original, found bool) {
	if c != nil {
		o, found = c.originals[path]
	}
	return o, found
}

// A completedFile is a copy that has not been written.
type completedFile struct {
	parquet.Completed
	original string
	path     string
	data     *io.SectionReader
}

func (c *copies) open(ctx context.Context, from *inspector, o original) (completedFile, error) {
	data, err := from.open(ctx, o.Path, o.Bytes)
	if err != nil {
		return completedFile{}, err
	}
	completed, err := c.columns.Complete(o.lack, data, o.Bytes)
	return completedFile{completed, o.Path, c.folder + o.Path, completed.Over(data)}, err
}

// read gives use all of the copy's bytes, with one request for the original's.
func (f completedFile) read(ctx context.Context, store *s3store.Store, use func(io.Reader) error) error {
	kept, err := store.Get(ctx, f.original, 0, f.Kept)
	if err != nil {
		return err
	}
	defer kept.Close()
	return use(io.MultiReader(kept, bytes.NewReader(f.Tail)))
}

func (f completedFile) addChecksum(ctx context.Context, store *s3store.Store, to *tampv1.File) error {
	return f.read(ctx, store, func(body io.Reader) error {
		checksum, err := worker.Checksum(body)
		to.Checksum = &checksum
		return err
	})
}

// refuseOtherForm keeps a table from importing both a file and its copy, which would double the rows. run has one of the two.
func refuseOtherForm(ctx context.Context, conn *connection, table *tampv1.Table, run *tampv1.Run, otherPath string) error {
	if table.Version == 0 {
		return nil
	}
	if same, other, err := isImported(ctx, conn, table, run); err != nil || same || other {
		return err
	}
	run = proto.CloneOf(run)
	run.Files[0].Path = otherPath
	same, other, err := isImported(ctx, conn, table, run)
	if same || other {
		return fmt.Errorf("its rows were already imported as %q, and to import them both with the columns of their path and without would double them: import the folder into a new table", otherPath)
	}
	return err
}

// write stores the copies that a table has yet to import. The receiver may be nil.
func (c *copies) write(ctx context.Context, conn *connection, t *importing, progress ProgressFunc) error {
	files := c.among(t)
	if len(files) == 0 {
		return nil
	}
	store, err := conn.openStore()
	if err != nil {
		return err
	}
	defer store.Close()
	from, done := newInspector(store, t.spec), progress.counter(StepCopy, len(files))
	group, writing := errgroup.WithContext(ctx)
	group.SetLimit(parallelCompletions)
	for _, file := range files {
		group.Go(func() error {
			o := c.originals[strings.TrimPrefix(file.Path, c.folder)]
			if err := c.writeOne(writing, store, from, o, file); err != nil {
				return fmt.Errorf("copying %q with the columns of its path: %w", o.Path, err)
			}
			done(1)
			return nil
		})
	}
	return group.Wait()
}

// among returns the copies that a table has yet to import. The receiver may be nil.
func (c *copies) among(t *importing) (files []*tampv1.File) {
	for i := 0; c != nil && i < len(t.fresh); i++ {
		for _, f := range t.fresh[i].Decode().GetFiles() {
			if _, isCopy := c.originals[strings.TrimPrefix(f.Path, c.folder)]; isCopy {
				files = append(files, f)
			}
		}
	}
	return files
}

// writeOne keeps a sound copy that an interrupted import has left. It reads back what it writes, which also shows an original that has changed since it was checked.
func (c *copies) writeOne(ctx context.Context, store *s3store.Store, from *inspector, o original, want *tampv1.File) error {
	verify := func() error { return store.Verify(ctx, want.Path, int64(want.Bytes), want.GetChecksum()) }
	if verify() == nil {
		return nil
	}
	file, err := c.open(ctx, from, o)
	if err != nil {
		return err
	}
	if err := file.read(ctx, store, func(body io.Reader) error { return store.PutStream(ctx, want.Path, body, file.data.Size()) }); err != nil {
		return err
	}
	return verify()
}

func lacksColumns(names []string) error {
	return markf(ErrPathColumns, "its path has the columns %q, which the file lacks, and only the import of a folder can add those", names)
}

// refusePathColumns is for a file that a manifest names.
func (i *inspector) refusePathColumns(path string, object io.ReaderAt, size int64) error {
	if !i.checksPaths || !parquet.HasPathColumns(path) {
		return nil
	}
	lack, err := parquet.Lacks(path, object, size)
	if names := lack.Names(); len(names) > 0 {
		return lacksColumns(names)
	}
	return err
}
