package manifests

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/iceberg/metadata"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A File is one that a scan must read.
type File struct {
	metadata.Cell
	Address     string
	Rows, Bytes int64
}

// A Scan chooses files of a snapshot that any process has made.
type Scan struct {
	Root     string
	Table    *tampv1.Table
	Shape    *metadata.Shape
	Snapshot int64
	// Filter is nil for all rows.
	Filter *tampv1.Predicate
}

// readEarlierList looks for a scan's snapshot in each incarnation that has editions.
func (b Bucket) readEarlierList(ctx context.Context, scan Scan) ([]byte, error) {
	for after := ""; ; {
		page, err := b.List(ctx, scan.Root+"/"+rules.EditionsFolder+"/", after)
		if err != nil || len(page) == 0 {
			return nil, cmp.Or(err, fs.ErrNotExist)
		}
		for _, object := range page {
			edition, inEdition := rules.ParseEditionPath(scan.Root, object.Path)
			if !inEdition || object.Path < after {
				after = max(after, object.Path)
				continue
			}
			if file, err := b.Read(ctx, listPath(scan.Root, edition.Incarnation, scan.Table, scan.Snapshot), 0); !errors.Is(err, fs.ErrNotExist) {
				return file, err
			}
			after = rules.EditionsPrefix(scan.Root, edition.Incarnation) + "z"
		}
	}
}

// Plan visits the files that may have the scan's rows, one at a time. It fails with ErrLost if there is no such snapshot.
func (b Bucket) Plan(ctx context.Context, scan Scan, visit func(File) error) error {
	file, err := b.Read(ctx, listPath(scan.Root, scan.Table.GetIncarnation(), scan.Table, scan.Snapshot), 0)
	isEarlier := errors.Is(err, fs.ErrNotExist)
	if isEarlier {
		scan.Filter = nil // The table may have had other columns then.
		file, err = b.readEarlierList(ctx, scan)
	}
	if err != nil {
		return noteLoss(err)
	}
	manifests, header, err := decodeList(file)
	switch {
	case err != nil:
		return noteLoss(err)
	case isEarlier && header[tableKey] != scan.Table.GetSpec().GetName():
		return fmt.Errorf("%w: the cluster has been recovered since", ErrLost)
	case header[shapeKey] != scan.Shape.Key && len(manifests) > 0:
		return fmt.Errorf("%w: the table's partitions have changed since", ErrLost)
	}
	fileMayMatch, err := matcher(scan.Shape.Schema, scan.Filter)
	if err != nil {
		return err
	}
	// A manifest has several cells, so this goes only by bounds.
	manifestMayMatch, err := matcher(&columns.Schema{Columns: scan.Shape.Columns}, scan.Filter)
	if err != nil {
		return err
	}
	var visiting sync.Mutex
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(parallelManifests)
	for _, m := range manifests {
		if !manifestMayMatch(&predicate.File{Bounds: string(m.extent)}) {
			continue
		}
		reading.Go(func() error {
			entries, err := b.entriesOf(ctx, strings.TrimPrefix(string(m.address), b.Address("")), m.size)
			files := scan.choose(entries, fileMayMatch)
			visiting.Lock()
			defer visiting.Unlock()
			for err = noteLoss(err); err == nil && len(files) > 0; files = files[1:] {
				err = visit(files[0])
			}
			return err
		})
	}
	return reading.Wait()
}

func (s Scan) choose(entries []entry, mayMatch func(*predicate.File) bool) (files []File) {
	var facts predicate.File
	for i := range entries {
		e := &entries[i]
		// Most are ruled out by their cell, which spares reading their bounds.
		if facts = (predicate.File{Cell: predicate.Cell{Partition: e.Partition, First: e.Window, Last: e.Last()}}); !mayMatch(&facts) {
			continue
		}
		if s.Filter != nil {
			facts.Bounds = string(s.Shape.Pack(e.bounds(), e.rows))
		}
		if mayMatch(&facts) {
			files = append(files, File{e.Cell, e.address(), e.rows, e.bytes})
		}
	}
	return files
}

func matcher(schema *columns.Schema, filter *tampv1.Predicate) (func(*predicate.File) bool, error) {
	if filter == nil {
		return func(*predicate.File) bool { return true }, nil
	}
	condition, err := schema.Bind(filter)
	return func(f *predicate.File) bool { return predicate.MayMatch(condition, f) }, err
}
