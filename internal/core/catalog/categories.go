package catalog

import (
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Arrow's writers put all of a column's categories in each Parquet file, so a file may have the value of a row that its
// keys and bounds rule out. A deletion's job drops such values, so each file that may have any needs one such job.

// categories says which of a table's files may have some that are not ordered. Ordered ones are part of the type, and stay.
type categories byte

const (
	inNoFile categories = iota
	// Writers convert a column to the table's plain text, and an import does not.
	inImportedFiles
	inAnyFile
)

func categoriesOf(spec *tampv1.TableSpec) categories {
	switch schema := spec.GetSchema(); {
	case spec.GetFormat() != parquetFormat || !strings.Contains(spec.GetFormatOptions(), "BYTE_ARRAY"):
		return inNoFile
	// The first releases declared no such details of a column.
	case schema == "" || strings.Contains(schema, `"open":true`):
		return inAnyFile
	case strings.Count(schema, `"dictionary":true`) > strings.Count(schema, `"dictionary":true,"ordered":true`):
		return inAnyFile
	}
	return inImportedFiles
}

// mayHaveOthersValues reports whether a file may have categories that none of its rows has.
func (t *tableState) mayHaveOthersValues(f *File) bool {
	return f.Cleared == 0 && (t.cached.categories == inAnyFile || t.cached.categories == inImportedFiles && f.Origin == imported)
}
