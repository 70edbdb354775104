package tableops

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/manifest"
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
}

// WriteManifest writes the manifest that Import would make of a folder, and imports nothing. progress may be nil.
func (c Cluster) WriteManifest(ctx context.Context, to io.Writer, folder Folder, progress ProgressFunc) error {
	conn, err := c.connect(ctx)
	if err == nil {
		_, err = folder.writeManifest(ctx, conn, to, progress)
	}
	return err
}

func (f Folder) folder() string { return strings.TrimSuffix(f.Prefix, "/") + "/" }

// writeManifest reads the footers of the folder's files. It returns the table's spec, with the files' columns.
func (f Folder) writeManifest(ctx context.Context, conn *connection, to io.Writer, progress ProgressFunc) (*tampv1.TableSpec, error) {
	asking, cancel := conn.Bound(ctx)
	defer cancel()
	table, err := conn.GetTable(asking, f.Table)
	if err != nil {
		return nil, err
	}
	if !canInspect(table.Spec) {
		return nil, fmt.Errorf("the format %q is not built in, so its files cannot be read here: write a manifest", table.Spec.Format)
	}
	store, err := conn.openStore()
	if err != nil {
		return nil, err
	}
	defer store.Close()
	folder := f.folder()
	objects, err := dataObjects(ctx, store, folder, table.Spec)
	if err != nil {
		return nil, err
	}

	spec, err := conn.WithStoredColumns(ctx, store, table.Spec)
	if err != nil {
		return nil, err
	}
	inspector, runs := newInspector(store, spec), make([]*tampv1.Run, len(objects))
	done := progress.counter(StepRead, len(objects))
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(parallelInspections)
	for i, object := range objects {
		group.Go(func() error {
			partition, _ := path.Split(strings.TrimPrefix(object.Path, folder))
			cell := parquet.Cell{Partition: strings.TrimSuffix(partition, "/"), Window: *cmp.Or(f.Window, new(int64))}
			var ifNew error
			file, err := inspector.inspect(reading, object.Path, object.Bytes, func(data io.ReaderAt) (err error) {
				ifNew = inspector.refuseDropped(reading, data, object.Bytes)
				if cell, err = parquet.CellOf(reading, spec, data, object.Bytes, cell); err == nil && f.Window != nil && cell.Window != *f.Window {
					err = fmt.Errorf("its rows are of window %d, not %d", cell.Window, *f.Window)
				}
				return err
			})
			if err != nil {
				return fmt.Errorf("%q: %w", object.Path, err)
			}
			runs[i] = &tampv1.Run{Partition: cell.Partition, Window: cell.Window, Files: []*tampv1.File{file}}
			if spec.Format == parquet.Name {
				if err := cmp.Or(unlessImported(reading, conn, table, runs[i], ifNew), addChecksum(reading, conn, store, table, runs[i])); err != nil {
					return fmt.Errorf("%q: %w", object.Path, err)
				}
			}
			done(1)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if table.Spec.MergeRule != tampv1.MergeRule_MERGE_RULE_APPEND_ONLY && !f.NewestByName {
		if err := checkDisjoint(runs); err != nil {
			return nil, err
		}
	}
	w := manifest.NewFolderWriter(to, f.NewestByName)
	_ = w.Table(&tampv1.Table{Spec: table.Spec}, nil) // Finish returns the first error.
	for _, run := range runs {
		_ = w.Run(f.Table, run)
	}
	return inspector.widened(), w.Finish()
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

// Spark and Hive skip whatever begins so, such as the files of a task that has not committed.
var hiddenObject = regexp.MustCompile(`(^|/)[._]`)

// dataObjects lists a folder's files by name. It refuses a folder that holds anything else: a database's
// manifest or a table's log means that some of the files beside it are no longer part of the data.
func dataObjects(ctx context.Context, store *s3store.Store, folder string, spec *tampv1.TableSpec) ([]s3store.Entry, error) {
	extension := ".sst"
	if spec.Format == parquet.Name {
		extension = ".parquet"
	}
	var objects []s3store.Entry
	var stranger string
	err := store.Walk(ctx, folder, func(object s3store.Entry) {
		switch name := strings.TrimPrefix(object.Path, folder); {
		case harmlessObject.MatchString(name):
		case strings.HasSuffix(name, extension) && !hiddenObject.MatchString(name):
			objects = append(objects, object)
		default:
			stranger = cmp.Or(stranger, object.Path)
		}
	})
	switch {
	case err != nil:
		return nil, err
	case stranger != "":
		return nil, fmt.Errorf("%q is not a plain %s file. If it is an engine's own record, only that engine knows which files are live: write a manifest from it. Otherwise move it away",
			stranger, extension)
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
