package sstable

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var errNoRows = errors.New("it has no rows")

// Inspect returns a file's size, rows and key range, from its properties and its first and last blocks.
// A file of RocksDB is read whole, since no property tells of its blob values or wide columns.
// It refuses a file that cannot be merged, with [format.ErrUnsupported].
func Inspect(file io.ReaderAt, size int64) (*tampv1.File, error) { return InspectFor(nil, file, size) }

// InspectFor is [Inspect] for a file that is to be added to a table. It also refuses one that the table's merge rule forbids.
func InspectFor(table *tampv1.TableSpec, file io.ReaderAt, size int64) (_ *tampv1.File, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("it is damaged: %v", p)
		}
	}()
	t, err := openTable(file, size)
	if err != nil {
		return nil, err
	}
	if t.tombstones > 0 && table.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_APPEND_ONLY {
		return nil, unsupported("it has deletes, and table %q is append only", table.GetName())
	}
	if t.hasPlainRows() {
		return inspectRows(t)
	}
	reader, err := newPebbleReader(t, format.KeyRange{})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	rows, inspected := reader.(*pebbleReader).rows, t.counts()
	if first := rows.First(); first != nil {
		inspected.MinKey = bytes.Clone(first.K.UserKey)
		if last := rows.Last(); last != nil {
			inspected.MaxKey = bytes.Clone(last.K.UserKey)
			return inspected, nil
		}
	}
	if err := rows.Error(); err != nil {
		return nil, fmt.Errorf("reading a block: %w", err)
	}
	return nil, errNoRows
}

// counts declares a file's tombstones if it has any. Those that nobody counts are never purged from a cell's oldest run,
// though a live database's file may have both a value and its delete.
func (t *table) counts() *tampv1.File {
	file := &tampv1.File{Bytes: uint64(t.size), Rows: t.rows}
	if t.tombstones > 0 {
		file.Tombstones = new(min(t.tombstones, t.rows))
	}
	return file
}

// IsTamps reports whether a file is an sstable that neither Pebble nor RocksDB wrote.
func IsTamps(file io.ReaderAt, size int64) (is bool) {
	defer func() { _ = recover() }() // A damaged file is nobody's.
	t, err := openTable(file, size)
	return err == nil && !t.byEngine
}

func inspectRows(t *table) (*tampv1.File, error) {
	r, err := newRowReader(t, format.KeyRange{})
	if err != nil {
		return nil, err
	}
	defer r.Close()
	if t.version == 0 {
		t.file = &aheadReader{file: t.file, size: t.size}
	} else if len(r.blocks) > 2 {
		r.blocks = slices.Delete(r.blocks, 1, len(r.blocks)-1)
	}
	inspected := t.counts()
	for row, first := new(format.Row), true; ; first = false {
		switch err := r.Next(row); {
		case err == io.EOF && first: //nolint:errorlint // An EOF that is wrapped means a file cut short.
			return nil, errNoRows
		case err == io.EOF: //nolint:errorlint // As above.
			return inspected, nil
		case err != nil:
			return nil, err
		case len(row.Key) > format.MaxKeyBytes:
			return nil, unsupported("key %.80q has %d bytes, and the limit is %d", row.Key, len(row.Key), format.MaxKeyBytes)
		case first:
			inspected.MinKey = bytes.Clone(row.Key)
		}
		inspected.MaxKey = append(inspected.MaxKey[:0], row.Key...)
	}
}

// An aheadReader serves small reads that follow each other from a few large ones.
type aheadReader struct {
	file         io.ReaderAt
	size, offset int64
	held         []byte
}

func (a *aheadReader) ReadAt(p []byte, offset int64) (int, error) {
	if offset < a.offset || offset+int64(len(p)) > a.offset+int64(len(a.held)) {
		a.held = resized(a.held, int(max(int64(len(p)), min(maxPooledBytes, a.size-offset))))
		n, err := a.file.ReadAt(a.held, offset)
		if a.offset, a.held = offset, a.held[:n]; n < len(p) {
			return 0, err
		}
	}
	return copy(p, a.held[offset-a.offset:]), nil
}
