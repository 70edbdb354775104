package parquet

import (
	"bytes"
	"slices"

	"github.com/parquet-go/parquet-go"
	footer "github.com/parquet-go/parquet-go/format"
)

// DuckDB computes the deltas of an INT32 column in 64 bits, so they may take 33. parquet-go unpacks those as
// other numbers, without an error. The encoding is the same for both sizes, so such chunks are read as INT64 and cut.

func onlyInt32Deltas(chunk footer.ColumnChunk) bool {
	other := func(e footer.Encoding) bool {
		return e != footer.DeltaBinaryPacked && e != footer.RLE && e != footer.BitPacked // The last two are for levels.
	}
	m := &chunk.MetaData
	return m.Type == footer.Int32 && slices.Contains(m.Encoding, footer.DeltaBinaryPacked) && !slices.ContainsFunc(m.Encoding, other)
}

// widenedGroups returns a file's row groups as they would be if its INT32 columns were INT64, or nil if no chunk
// needs that. They hold no bytes: their pages must be read from the file.
func widenedGroups(f *parquet.File) ([]parquet.RowGroup, error) {
	metadata := *f.Metadata()
	if !slices.ContainsFunc(metadata.RowGroups, func(g footer.RowGroup) bool { return slices.ContainsFunc(g.Columns, onlyInt32Deltas) }) {
		return nil, nil
	}
	metadata.Schema = slices.Clone(metadata.Schema)
	for i, e := range metadata.Schema {
		if e.Type.Valid && e.Type.V == footer.Int32 {
			metadata.Schema[i] = footer.SchemaElement{Name: e.Name, RepetitionType: e.RepetitionType}
			metadata.Schema[i].Type.Set(footer.Int64)
		}
	}
	file, err := appendFooter([]byte(magic), &metadata)
	if err != nil {
		return nil, err
	}
	widened, err := parquet.OpenFile(bytes.NewReader(file), int64(len(file)), skipIndexes...)
	if err != nil {
		return nil, err
	}
	return widened.RowGroups(), nil
}
