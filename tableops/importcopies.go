package tableops

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/freshname"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

// A file in Hive's layout, such as day=2026-01-05/part-0.parquet, lacks the column that its path gives. Every reader and
// every merge takes a listed file as it is. So the table does not list that file, but a copy which has the column.
// In the same way, it lists a sorted copy of a file whose rows are in another order.
//
// A copy is checked before it is written, so a dry run or a refusal writes nothing. The manifest has each copy under a path
// that follows from its original's, so a repeated import knows it as it knows any other file. See also importagain.go.
//
// That path is never written, since the write of an interrupted import could arrive late and destroy the object. Each try
// has a folder of its own, which the cluster leaves out when it compares paths. An empty object beside a copy says that
// its write was answered, so that a repeated import can take it.

const receiptSuffix = ".answered"

// Each upload holds a few parts in memory.
const parallelCompletions = 8

// A sort holds a part of its file in memory, and all of it about three times in TMPDIR.
const parallelSorts = 4

// copies has the files of a folder that lack columns, or are not sorted.
type copies struct {
	// folder is where the copies go, each under its original's whole path.
	folder  string
	columns *parquet.PathColumns
	// originals is by their own paths.
	originals map[string]original
	// unsorted has the originals that are not sorted, by their own paths. They are found as they are read.
	unsorted sync.Map
	sorting  *semaphore.Weighted
	// written has the path of each copy that is in the store, by its path in the manifest.
	written sync.Map
	// earlier has those that were in the store before this import.
	earlier earlierCopies
}

type original struct {
	s3store.Entry
	lack  parquet.Lack
	sorts bool
}

func copiesFolder(conn *connection, table uint64) string {
	return rules.ImportCopies(conn.Node.GetSettings().GetRoot(), wire.TableID(table))
}

// originalOf returns the path of a copy's original, and any other path as it is. folder has the table's copies.
func originalOf(folder, path string) string {
	if original, isCopy := rules.OriginalOfCopy(path); isCopy {
		return original
	}
	return strings.TrimPrefix(path, folder)
}

// findCopies reads the footers of those objects that have columns in their paths.
func findCopies(ctx context.Context, from *inspector, folder string, objects []s3store.Entry) (_ *copies, err error) {
	c := &copies{folder: folder, originals: map[string]original{}, sorting: semaphore.NewWeighted(parallelSorts)}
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
			c.originals[objects[i].Path] = original{Entry: objects[i], lack: lack}
		}
	}
	return c, nil
}

// originalAt reports whether an object needs a copy. The receiver may be nil.
func (c *copies) originalAt(path string) (o original, found bool) {
	if c == nil {
		return o, false
	}
	if unsorted, found := c.unsorted.Load(path); found {
		return unsorted.(original), true
	}
	o, found = c.originals[path]
	return o, found
}

// A completedFile is a copy that has not been written. Call close.
type completedFile struct {
	parquet.Completed
	original string
	path     string
	data     *io.SectionReader
	isSorted bool
	close    func()
}

func (c *copies) open(ctx context.Context, from *inspector, o original) (completedFile, error) {
	data, err := from.open(ctx, o.Path, o.Bytes)
	if err != nil {
		return completedFile{}, err
	}
	completed := parquet.Completed{Kept: o.Bytes}
	if len(o.lack.Names()) > 0 {
		completed, err = c.columns.Complete(o.lack, data, o.Bytes)
	}
	file := completedFile{Completed: completed, original: o.Path, path: c.folder + o.Path, data: completed.Over(data), close: func() {}}
	if err != nil || !o.sorts {
		return file, err
	}
	return c.sort(ctx, from, file)
}

func (c *copies) sort(ctx context.Context, from *inspector, file completedFile) (completedFile, error) {
	if err := c.sorting.Acquire(ctx, 1); err != nil {
		return file, err
	}
	local, sorted := &worker.Scratch{}, &worker.Scratch{}
	defer local.Close()
	file.close = func() {
		sorted.Close()
		c.sorting.Release(1)
	}
	err := file.read(ctx, from.store, func(body io.Reader) error {
		data, err := local.Append(body, file.data.Size())
		if err != nil {
			return err
		}
		return parquet.WriteSorted(ctx, from.spec, data, data.Size(), sorted)
	})
	if err != nil {
		file.close()
		return file, err
	}
	file.data, file.isSorted = io.NewSectionReader(sorted, 0, sorted.Size()), true
	return file, nil
}

// read gives use all of the copy's bytes, with one request for the original's.
func (f completedFile) read(ctx context.Context, store worker.Store, use func(io.Reader) error) error {
	if f.isSorted {
		return use(io.NewSectionReader(f.data, 0, f.data.Size()))
	}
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
	return refuseCounterpart(ctx, conn, table, run, otherPath)
}

// refuseCounterpart is refuseOtherForm for a run that is known to be new.
func refuseCounterpart(ctx context.Context, conn *connection, table *tampv1.Table, run *tampv1.Run, otherPath string) error {
	imported, err := isPathImported(ctx, conn, table, run, otherPath)
	if imported {
		return errOtherForm(otherPath)
	}
	return err
}

func errOtherForm(path string) error {
	return fmt.Errorf("its rows were already imported as %q, and to import both a file and its copy would double them: import the folder into a new table", path)
}

// isPathImported reports whether a path is imported, with any details. like is any sound run of one file.
func isPathImported(ctx context.Context, conn *connection, table *tampv1.Table, like *tampv1.Run, path string) (bool, error) {
	like = proto.CloneOf(like)
	like.Files[0].Path = path
	same, other, err := isImported(ctx, conn, table, like)
	return same || other, err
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
	earlier, err := c.answered(ctx, store)
	if err != nil {
		return err
	}
	try := rand.Uint64()
	from, done := newInspector(store, t.spec), progress.counter(StepCopy, len(files))
	group, writing := errgroup.WithContext(ctx)
	group.SetLimit(parallelCompletions)
	for _, file := range files {
		group.Go(func() error {
			o, _ := c.originalAt(strings.TrimPrefix(file.Path, c.folder))
			path, err := earlier[file.Path], error(nil)
			if path == "" || store.Verify(writing, path, int64(file.Bytes), file.GetChecksum()) != nil {
				path, err = c.writeOne(writing, store, from, o, file, try)
			}
			if err != nil {
				return fmt.Errorf("copying %q: %w", o.Path, err)
			}
			c.written.Store(file.Path, path)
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
			if _, isCopy := c.originalAt(strings.TrimPrefix(f.Path, c.folder)); isCopy {
				files = append(files, f)
			}
		}
	}
	return files
}

// answered returns the copies that earlier imports have written in full, by their paths in the manifest.
func (c *copies) answered(ctx context.Context, store *s3store.Store) (map[string]string, error) {
	paths := map[string]string{}
	return paths, store.Walk(ctx, c.folder, func(object s3store.Entry) {
		if path, isReceipt := strings.CutSuffix(object.Path, receiptSuffix); isReceipt {
			paths[rules.WithoutTry(c.folder, path)] = path
		}
	})
}

// writeOne reads back what it writes, which also shows an original that has changed since it was checked.
func (c *copies) writeOne(ctx context.Context, store *s3store.Store, from *inspector, o original, want *tampv1.File, try uint64) (path string, err error) {
	file, err := c.open(ctx, from, o)
	if err != nil {
		return "", err
	}
	defer file.close()
	err = freshname.Retry(ctx, freshname.Tries, func(ctx context.Context, tries int) error {
		path = rules.WithTry(c.folder, want.Path, try+uint64(tries))
		return file.read(ctx, store, func(body io.Reader) error { return store.PutStream(ctx, path, body, file.data.Size()) })
	})
	if err == nil {
		err = store.Verify(ctx, path, int64(want.Bytes), want.GetChecksum())
	}
	if err == nil {
		_ = store.Put(ctx, path+receiptSuffix, strings.NewReader(""), 0) // Without it, a repeat only writes another copy.
	}
	return path, err
}

// locate gives a run's copies the paths under which they were written. The receiver may be nil.
func (c *copies) locate(run *tampv1.Run) *tampv1.Run {
	for i := 0; c != nil && i < len(run.Files); i++ {
		if path, isCopy := c.written.Load(run.Files[i].Path); isCopy {
			run.Files[i].Path = path.(string)
		}
	}
	return run
}

// removeReceipts follows a whole import. Any that it leaves are harmless. The receiver may be nil.
func (c *copies) removeReceipts(ctx context.Context, conn *connection) {
	var receipts []string
	if c != nil {
		for _, path := range c.written.Range {
			receipts = append(receipts, path.(string)+receiptSuffix)
		}
	}
	if len(receipts) == 0 {
		return
	}
	if store, err := conn.openStore(); err == nil {
		defer store.Close()
		store.Delete(ctx, receipts)
	}
}

var errCopiesNeedLevel5 = markf(ErrPathColumns, `the folder's paths have columns that its files lack, and an import can add those only after "tamp upgrade finish"`)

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
