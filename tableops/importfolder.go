package tableops

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/manifest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A Folder of the bucket needs no manifest, if it holds only sstables or Parquet files. Each folder inside it becomes a partition.
type Folder struct {
	// Prefix is its path, without the bucket's name.
	Prefix string
	// Table must exist. It gives the format.
	Table string
	// Window is the files', if it is set.
	Window *int64
	// NewestByName says that, of files that share keys, the one whose name sorts last is the newest. Numbers in names sort as numbers.
	NewestByName bool
	// IgnorePathColumns imports Parquet files as they are. Otherwise a folder named name=value anywhere in a file's path gives
	// its rows a column, as in Hive, and the table gets a copy of the file that has it.
	IgnorePathColumns bool
	// OriginalsDeleted says that the originals of earlier copies have left the folder because they were deleted, and not overwritten
	// by its new files. Without it, an import fails with [ErrMayBeOverwritten] if those may have their rows.
	OriginalsDeleted bool

	refusesCopies bool
}

// WriteManifest writes the manifest that Import would make of a folder, and imports nothing. progress may be nil.
// It fails with [ErrPathColumns] if the import would make copies, since those do not exist yet.
func (c Cluster) WriteManifest(ctx context.Context, to io.Writer, folder Folder, progress ProgressFunc) error {
	conn, err := c.connect(ctx)
	if err != nil {
		return err
	}
	folder.refusesCopies = true
	_, _, err = folder.writeManifest(ctx, conn, to, progress)
	return err
}

func (f Folder) folder() string { return strings.TrimSuffix(f.Prefix, "/") + "/" }

// writeManifest reads the footers of the folder's files. It returns the table's spec, with the files' columns, and the copies that the manifest names.
func (f Folder) writeManifest(ctx context.Context, conn *connection, to io.Writer, progress ProgressFunc) (*tampv1.TableSpec, *copies, error) {
	asking, cancel := conn.Bound(ctx)
	defer cancel()
	table, err := conn.GetTable(asking, f.Table)
	if err != nil {
		return nil, nil, err
	}
	if !canInspect(table.Spec) {
		return nil, nil, fmt.Errorf("the format %q is not built in, so its files cannot be read here: write a manifest", table.Spec.Format)
	}
	store, err := conn.openStore()
	if err != nil {
		return nil, nil, err
	}
	defer store.Close()
	r := &folderReader{Folder: f, conn: conn, store: store, table: table}
	runs, err := r.readRuns(ctx, progress)
	if err == nil && table.Spec.MergeRule != tampv1.MergeRule_MERGE_RULE_APPEND_ONLY && !f.NewestByName {
		err = checkDisjoint(runs)
	}
	if err != nil {
		return nil, nil, err
	}
	spec, err := r.inspector.widened()
	if err == nil && r.copies != nil {
		spec, err = r.copies.columns.NoteGuesses(spec)
	}
	if err != nil {
		return nil, nil, err
	}
	w := manifest.NewFolderWriter(to, f.NewestByName)
	_ = w.Table(&tampv1.Table{Spec: table.Spec}, nil) // Finish returns the first error.
	for _, run := range runs {
		_ = w.Run(f.Table, run)
	}
	return spec, r.copies, w.Finish()
}

// A folderReader makes a run of each file in a folder.
type folderReader struct {
	Folder
	conn      *connection
	store     *s3store.Store
	table     *tampv1.Table
	inspector *inspector
	copies    *copies
}

func (r *folderReader) readRuns(ctx context.Context, progress ProgressFunc) ([]*tampv1.Run, error) {
	objects, err := dataObjects(ctx, r.store, r.folder(), r.table.Spec)
	if err != nil {
		return nil, err
	}
	spec, err := r.conn.WithStoredColumns(ctx, r.store, r.table.Spec)
	if err != nil {
		return nil, err
	}
	if r.inspector = newInspector(r.store, spec); spec.Format == parquet.Name {
		withColumns := slices.DeleteFunc(slices.Clone(objects), func(o s3store.Entry) bool { return r.IgnorePathColumns || o.Bytes == 0 })
		if r.copies, err = findCopies(ctx, r.inspector, copiesFolder(r.conn, r.table.Id), withColumns); err != nil {
			return nil, err
		}
		if r.table.Version > 0 {
			if r.copies.earlier, err = r.findEarlierCopies(ctx, objects); err != nil {
				return nil, err
			}
		}
	}
	runs, done := make([]*tampv1.Run, len(objects)), progress.counter(StepRead, len(objects))
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(parallelInspections)
	for i, object := range objects {
		group.Go(func() (err error) {
			if runs[i], err = r.runOfAny(reading, object); err != nil {
				return fmt.Errorf("%q: %w", object.Path, err)
			}
			done(1)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if runs = slices.DeleteFunc(runs, func(run *tampv1.Run) bool { return run == nil }); len(runs) == 0 {
		return nil, fmt.Errorf("no file under %q has any rows", r.folder())
	}
	return runs, nil
}

// runOfAny returns nil for a Parquet file with no rows.
func (r *folderReader) runOfAny(ctx context.Context, object s3store.Entry) (run *tampv1.Run, err error) {
	data, err := r.inspector.open(ctx, object.Path, object.Bytes)
	switch {
	case err != nil:
		return nil, err
	case isTampsOutput(object, data):
		return nil, ownedByTamp(object.Path)
	case r.table.Spec.Format != parquet.Name:
		return r.runOfObject(ctx, object, data)
	case object.Bytes == 0 || parquet.IsEmpty(data, object.Bytes):
		return nil, nil
	case path.Ext(object.Path) == "" && !parquet.EndsAsParquet(data, object.Bytes):
		return nil, errors.New("it is not a plain .parquet file. " + strangerAdvice)
	case isIcebergs(object, data):
		return nil, ownedBy("an Iceberg table", object.Path)
	}
	o, needsCopy := r.copies.originalAt(object.Path)
	if needsCopy {
		run, err = r.runOfCopy(ctx, o)
	} else {
		run, err = r.runOfObject(ctx, object, data)
	}
	switch {
	case !errors.Is(err, parquet.ErrNotSorted):
		return run, err
	case r.refusesCopies:
		return nil, fmt.Errorf("%w. Only the import of the folder itself can sort it", err)
	case r.conn.Node.GetStoredLevel() < wire.Level5:
		return nil, fmt.Errorf(`%w. An import can sort it after "tamp upgrade finish"`, err)
	}
	o.Entry, o.sorts = object, true
	r.copies.unsorted.Store(object.Path, o)
	return r.runOfCopy(ctx, o)
}

func (r *folderReader) runOfObject(ctx context.Context, object s3store.Entry, data io.ReaderAt) (*tampv1.Run, error) {
	run, err := r.runOf(ctx, object.Path, object.Path, io.NewSectionReader(data, 0, object.Bytes))
	if err != nil || r.table.Spec.Format != parquet.Name {
		return run, err
	}
	if copied := r.copies.earlier.inherited[object.Path]; copied != "" {
		return nil, errOtherForm(copied)
	}
	if err = addChecksum(ctx, r.conn, r.store, r.table, run); err == nil {
		err = refuseOtherForm(ctx, r.conn, r.table, run, copiesFolder(r.conn, r.table.Id)+object.Path)
	}
	return run, err
}

func (r *folderReader) runOfCopy(ctx context.Context, o original) (*tampv1.Run, error) {
	if r.refusesCopies {
		return nil, lacksColumns(o.lack.Names())
	}
	if r.conn.Node.GetStoredLevel() < wire.Level5 {
		return nil, errCopiesNeedLevel5
	}
	file, err := r.copies.open(ctx, r.inspector, o)
	if err != nil {
		return nil, err
	}
	defer file.close()
	run, err := r.runOf(ctx, o.Path, file.path, file.data)
	if err == nil {
		err = file.addChecksum(ctx, r.store, run.Files[0])
	}
	if err != nil {
		return nil, err
	}
	if r.table.Version == 0 {
		return run, nil
	}
	switch same, other, err := isImported(ctx, r.conn, r.table, run); {
	case same || err != nil:
		return run, err
	case other:
		return r.runOfEarlierCopy(ctx, file, run)
	}
	if copied := r.copies.earlier.inherited[o.Path]; copied != "" {
		return nil, errOtherForm(copied)
	}
	return run, refuseCounterpart(ctx, r.conn, r.table, run, o.Path)
}

// runOf checks the file that the table is to list under a path, in the place of an object of the folder.
func (r *folderReader) runOf(ctx context.Context, object, listedPath string, data *io.SectionReader) (*tampv1.Run, error) {
	partition, _ := path.Split(strings.TrimPrefix(object, r.folder()))
	cell := parquet.Cell{Partition: strings.TrimSuffix(partition, "/"), Window: *cmp.Or(r.Window, new(int64))}
	var ifNew error
	file, err := r.inspector.inspectOpen(ctx, listedPath, data, data.Size(), func(io.ReaderAt) (err error) {
		ifNew = r.inspector.refuseDropped(ctx, data, data.Size())
		if cell, err = parquet.CellOf(ctx, r.inspector.spec, data, data.Size(), cell); err == nil && r.Window != nil && cell.Window != *r.Window {
			err = fmt.Errorf("its rows are of window %d, not %d", cell.Window, *r.Window)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	run := &tampv1.Run{Partition: cell.Partition, Window: cell.Window, Files: []*tampv1.File{file}}
	return run, unlessImported(ctx, r.conn, r.table, run, ifNew)
}

// unlessImported returns a refusal that is only for new files. A folder may also have those of earlier imports.
func unlessImported(ctx context.Context, conn *connection, table *tampv1.Table, run *tampv1.Run, refusal error) error {
	if refusal == nil {
		return nil
	}
	if same, other, err := isImported(ctx, conn, table, run); err != nil || same || other {
		return err
	}
	return refusal
}

// Writers leave these beside their files, and they say nothing about which files count.
var harmlessObject = regexp.MustCompile(`(^|/)(|_SUCCESS|_metadata|_common_metadata|\.[^/]*\.crc)$`)

// Spark and Hive skip whatever begins so, such as the files of a task that has not committed. A folder such as _day=1 is a partition.
var hiddenObject = regexp.MustCompile(`(^|/)(\.|_[^/=]*/|_[^/]*$)`)

// Hive and Trino give their Parquet files no extension, and Impala a shorter one. Any other, such as .tmp or .bak, may mark a copy.
var otherParquetName = regexp.MustCompile(`(^|/)[^./]+$|\.(parq|pq)$`)

const strangerAdvice = "If it is an engine's own record, only that engine knows which files are live: write a manifest from it. Otherwise move it away"

// dataObjects lists a folder's files by name. It refuses a folder that holds anything else: a database's
// manifest or a table's log means that some of the files beside it are no longer part of the data.
func dataObjects(ctx context.Context, store *s3store.Store, folder string, spec *tampv1.TableSpec) ([]s3store.Entry, error) {
	extension := ".sst"
	if spec.Format == parquet.Name {
		extension = ".parquet"
	}
	var objects []s3store.Entry
	var stranger string
	var owned error
	err := store.Walk(ctx, folder, func(object s3store.Entry) {
		if owned == nil {
			owned = refuseOwnedObject(object.Path)
		}
		switch name := strings.TrimPrefix(object.Path, folder); {
		case harmlessObject.MatchString(name):
		case (strings.HasSuffix(name, extension) || spec.Format == parquet.Name && otherParquetName.MatchString(name)) && !hiddenObject.MatchString(name):
			objects = append(objects, object)
		default:
			stranger = cmp.Or(stranger, object.Path)
		}
	})
	if err == nil && owned == nil {
		owned = cmp.Or(refuseTampRoots(ctx, store, objects), refuseOwnedFolder(ctx, store, folder))
	}
	switch {
	case err != nil || owned != nil:
		return nil, cmp.Or(err, owned)
	case stranger != "":
		return nil, fmt.Errorf("%q is not a plain %s file. %s", stranger, extension, strangerAdvice)
	case len(objects) == 0:
		return nil, fmt.Errorf("the bucket has no %s file under %q; give the folder without the bucket's name, such as old/events", extension, folder)
	}
	slices.SortFunc(objects, func(a, b s3store.Entry) int { return compareNames(a.Path, b.Path) })
	return objects, nil
}

// compareNames compares runs of digits as numbers, so that 9.sst comes before 10.sst.
func compareNames(a, b string) int {
	const digits = "0123456789"
	for x, y := a, b; x != "" && y != ""; {
		restX, restY := strings.TrimLeft(x, digits), strings.TrimLeft(y, digits)
		order := cmp.Compare(x[0], y[0])
		if restX != x && restY != y {
			numberX, numberY := strings.TrimLeft(x[:len(x)-len(restX)], "0"), strings.TrimLeft(y[:len(y)-len(restY)], "0")
			order = cmp.Or(cmp.Compare(len(numberX), len(numberY)), cmp.Compare(numberX, numberY))
		} else {
			restX, restY = x[1:], y[1:]
		}
		if order != 0 {
			return order
		}
		x, y = restX, restY
	}
	return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
}

// checkDisjoint refuses files whose order would matter, since nothing in a folder says what it is.
func checkDisjoint(runs []*tampv1.Run) error {
	runs = slices.SortedFunc(slices.Values(runs), func(a, b *tampv1.Run) int {
		return cmp.Or(cmp.Compare(a.Partition, b.Partition), bytes.Compare(a.Files[0].MinKey, b.Files[0].MinKey))
	})
	for i := 1; i < len(runs); i++ {
		if a, b := runs[i-1].Files[0], runs[i].Files[0]; runs[i-1].Partition == runs[i].Partition && bytes.Compare(b.MinKey, a.MaxKey) <= 0 {
			return markf(ErrUnordered, "%q and %q may share keys, so it matters which is newer", a.Path, b.Path)
		}
	}
	return nil
}
