package parquet

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/internal/columns"
)

// PathColumnNames returns the names of a path's folders that are written name=value.
func PathColumnNames(path string) []string { return Lack{values: valuesInPath(path)}.Names() }

// HashRows gives visit a hash of each of a file's rows, until it returns false. The file need not be sorted. The hash leaves out
// nulls and the ignored columns. It goes by the values as [Scan] shows them, so a row keeps it if an integer is widened or made nullable.
func HashRows(ctx context.Context, file io.ReaderAt, size int64, ignored []string, visit func(hash uint64) bool) (err error) {
	defer survive(&err)
	s := &scanner{codec: &codec{table: &columns.Schema{}}, numbers: map[string]uint64{}, windows: everyWindow}
	rows, err := s.NewReader(file, size)
	if err != nil {
		return err
	}
	defer rows.Close()
	var row format.Row
	for ctx.Err() == nil {
		if err := rows.Next(&row); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		values, err := s.decode(row.Value[versionBytes+1:])
		if err != nil {
			return err
		}
		maps.DeleteFunc(values, func(name string, value any) bool { return value == nil || slices.Contains(ignored, name) })
		text, err := json.Marshal(values)
		if err != nil || !visit(xxhash.Sum64(text)) {
			return err
		}
	}
	return ctx.Err()
}
