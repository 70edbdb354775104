package sstable

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Inspect returns a file's size, rows and key range, from its properties and its first and last blocks.
// It refuses a file that cannot be merged, with [format.ErrUnsupported].
func Inspect(file io.ReaderAt, size int64) (_ *tampv1.File, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("it is damaged: %v", p)
		}
	}()
	t, err := openTable(file, size)
	if err != nil {
		return nil, err
	}
	reader, err := newPebbleReader(t, format.KeyRange{})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	rows, inspected := reader.(*pebbleReader).rows, &tampv1.File{Bytes: uint64(size), Rows: t.rows}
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
	return nil, errors.New("it has no rows")
}
