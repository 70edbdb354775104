package tableops

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

// A table keeps its copy of a file whatever becomes of the original. So a repeated import of a folder compares the folder
// with the copies that earlier imports made of it.

// earlierCopies has one folder's, by their originals' paths. An original has one for each try, of which at most one is imported.
type earlierCopies struct {
	// mayExist is false if the table has never changed.
	mayExist bool
	tries    map[string][]s3store.Entry
	// gone has the originals that are no longer in the folder.
	gone []string
	// inherited has the listed copies that were made for another table, of which this is a clone or an export.
	inherited map[string]string
}

// findEarlierCopies takes the folder's objects.
func (r *folderReader) findEarlierCopies(ctx context.Context, objects []s3store.Entry) (earlierCopies, error) {
	e := earlierCopies{mayExist: true, tries: map[string][]s3store.Entry{}, inherited: map[string]string{}}
	note := func(object s3store.Entry) (original string) {
		original, isCopy := rules.OriginalOfCopy(object.Path)
		if !isCopy || !strings.HasPrefix(original, r.folder()) || strings.HasSuffix(original, receiptSuffix) {
			return ""
		}
		e.tries[original] = append(e.tries[original], object)
		return original
	}
	err := r.store.Walk(ctx, r.copies.folder, func(object s3store.Entry) { note(object) })
	if err == nil {
		err = eachLiveRun(ctx, r.conn, r.Table, func(run *tampv1.Run) error {
			for _, f := range run.Files {
				if strings.HasPrefix(f.Path, r.copies.folder) {
					continue
				}
				if original := note(s3store.Entry{Path: f.Path, Bytes: int64(f.Bytes)}); original != "" {
					e.inherited[original] = f.Path
				}
			}
			return nil
		})
	}
	gone := maps.Clone(e.tries)
	for _, object := range objects {
		delete(gone, object.Path)
	}
	e.gone = slices.Sorted(maps.Keys(gone))
	return e, err
}

// runOfEarlierCopy is for an original that was imported as another copy than it gives now. That happens once a column has
// become nullable, or after an upgrade. It returns the run as it was imported, if the original still has those rows.
func (r *folderReader) runOfEarlierCopy(ctx context.Context, now completedFile, run *tampv1.Run) (*tampv1.Run, error) {
	for _, try := range r.copies.earlier.tries[now.original] {
		object, err := r.inspector.open(ctx, try.Path, try.Bytes)
		if err != nil {
			continue // A write that was cut off may have left one that cannot be read.
		}
		data := io.NewSectionReader(object, 0, try.Bytes)
		earlier, err := r.runOf(ctx, now.original, now.path, data)
		if err == nil {
			stored := completedFile{Completed: parquet.Completed{Kept: try.Bytes}, original: try.Path}
			err = stored.addChecksum(ctx, r.store, earlier.Files[0])
		}
		if err != nil {
			continue
		}
		if imported, _, err := isImported(ctx, r.conn, r.table, earlier); err != nil {
			return nil, err
		} else if !imported {
			continue
		}
		same, err := parquet.SameRows(ctx, r.inspector.spec, data, now.data)
		if err == nil && !same {
			err = errors.New("it was overwritten after an earlier import took it, and the table has its old rows: import the folder into a new table")
		}
		return earlier, err
	}
	return run, nil // The cluster refuses it, since its details differ.
}

// checkOverwrites refuses a new file that may have taken the place of one whose copy the table has. For example, a daily job
// overwrites day=5/a.parquet with day=5/b.parquet, which has the same rows and more. To add that would double them.
//
// The manual advises deleting the originals, so one that is gone proves nothing. If its keys lie apart from the new files',
// no row can be doubled, and this only returns its path. The receiver may be nil.
func (c *copies) checkOverwrites(ctx context.Context, conn *connection, t *importing) (apart []string, err error) {
	if c == nil || !c.earlier.mayExist || len(t.fresh) == 0 {
		return nil, nil
	}
	store, err := conn.openStore()
	if err != nil {
		return nil, err
	}
	defer store.Close()
	var fresh []*tampv1.Run
	byPartition, gone := partitionedRuns{map[string][]*tampv1.Run{}, map[string][]*tampv1.Run{}}, slices.Clone(c.earlier.gone)
	for i, encoded := range t.fresh {
		fresh = append(fresh, encoded.Decode())
		byPartition.add(originalOf(c.folder, fresh[i].Files[0].Path), fresh[i])
	}
	from, table := newInspector(store, t.spec), &tampv1.Table{Id: t.id, Spec: t.spec}
	err = forEach(ctx, c.earlier.gone, parallelInspections, func(ctx context.Context, i int, original string) error {
		beside := byPartition.beside(original)
		if len(beside) == 0 {
			gone[i] = ""
			return nil
		}
		if imported, err := isPathImported(ctx, conn, table, beside[0], c.folder+original); !imported {
			gone[i] = ""
			return err
		}
		old, err := c.keysOfEarlier(ctx, from, original)
		if err != nil {
			return err
		}
		for _, run := range beside {
			if f := run.Files[0]; old == nil || mayShareKeys(f, old) {
				return errMayBeAgain(original, originalOf(c.folder, f.Path))
			}
		}
		return nil
	})
	rows := rowComparer{c, conn, t, from}
	if err == nil {
		err = rows.checkMovedRows(ctx, fresh)
	}
	if err == nil {
		err = rows.checkMergedRows(ctx, fresh)
	}
	return slices.DeleteFunc(gone, func(original string) bool { return original == "" }), err
}

func mayShareKeys(a, b *tampv1.File) bool {
	return bytes.Compare(a.MinKey, b.MaxKey) <= 0 && bytes.Compare(b.MinKey, a.MaxKey) <= 0
}

func errMayBeAgain(gone, fresh string) error {
	return markf(ErrMayBeOverwritten, "%q has left the folder since the table took its rows, and the new file %q may have them again", gone, fresh)
}

// partitionedRuns finds the files that could have another's rows. Only the folders named name=value tell rows apart. So
// day=5/run1/a could have those of day=5/run2/b, and of day=5/hour=1/c, but not those of day=6/d.
type partitionedRuns struct{ in, below map[string][]*tampv1.Run }

// partitionsOf returns the Hive partition that a file is in, and all those around that, of which the first is "".
func partitionsOf(file string) (own string, outer []string) {
	for folder := range strings.SplitSeq(path.Dir(file), "/") {
		if strings.Index(folder, "=") > 0 {
			own, outer = own+folder+"/", append(outer, own)
		}
	}
	return own, outer
}

func (p partitionedRuns) add(file string, run *tampv1.Run) {
	own, outer := partitionsOf(file)
	p.in[own] = append(p.in[own], run)
	for _, partition := range outer {
		p.below[partition] = append(p.below[partition], run)
	}
}

func (p partitionedRuns) beside(file string) []*tampv1.Run {
	own, outer := partitionsOf(file)
	runs := slices.Concat(p.in[own], p.below[own])
	for _, partition := range outer {
		runs = append(runs, p.in[partition]...)
	}
	return runs
}

// keysOfEarlier returns nil unless an original has just one copy, and that can be read.
func (c *copies) keysOfEarlier(ctx context.Context, from *inspector, original string) (file *tampv1.File, _ error) {
	tries := c.earlier.tries[original]
	if len(tries) != 1 {
		return nil, nil
	}
	object, err := from.open(ctx, tries[0].Path, tries[0].Bytes)
	if err == nil {
		file, _, err = parquet.Inspect(from.spec, object, tries[0].Bytes)
	}
	if _, down := errors.AsType[*worker.StoreDownError](err); down {
		return nil, fmt.Errorf("reading the copy of %q: %w", original, err)
	}
	return file, nil
}
