package sstable

import (
	"encoding/binary"
	"io"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CheckRepeats refuses, for a newest-wins table, an append-only table's file that repeats a key. Its rows are oldest first,
// so the oldest would win. It reads all of a file that this package wrote, and takes one that has passed [InspectFor].
func CheckRepeats(table *tampv1.TableSpec, file io.ReaderAt, size int64) error {
	if table.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_APPEND_ONLY {
		return nil
	}
	t, err := openTable(file, size)
	if err != nil || t.byEngine || !t.hasPlainRows() {
		return err
	}
	r, err := newRowReader(t, format.KeyRange{})
	if err != nil {
		return err
	}
	defer r.Close()
	t.file = &aheadReader{file: file, size: size}
	for row := new(format.Row); ; {
		if err := r.Next(row); err == io.EOF { //nolint:errorlint // An EOF that is wrapped means a file cut short.
			return nil
		} else if err != nil {
			return err
		}
		if binary.LittleEndian.Uint64(r.entries.key[len(row.Key):])>>8 == firstOfKey {
			return unsupported("it is an append-only table's, and repeats the key %.80q, whose oldest row would win in table %q", row.Key, table.GetName())
		}
	}
}
