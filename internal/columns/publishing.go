package columns

import (
	"fmt"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CheckIcebergNames names a column that would keep some engine from loading the table. It is apart from [Schema.CheckIceberg]
// since a table that was published with one must stay open to the other engines.
func (s *Schema) CheckIcebergNames() error {
	return checkIcebergNames(s.Columns, "", map[string]string{})
}

// checkIcebergNames notes each field in taken, by its dotted path in lower case, which is how engines know it.
func checkIcebergNames(fields []*Field, prefix string, taken map[string]string) error {
	for _, f := range fields {
		path := prefix + f.Name
		other, clashes := taken[strings.ToLower(path)]
		switch {
		case clashes:
			return fmt.Errorf("some Iceberg engines cannot tell the column %q from another, %q; give one a new name", path, other)
		case f.Name == "", path == "$path", path == "$file_modified_time", path == "$partition":
			return fmt.Errorf("some Iceberg engines cannot load a table with the column %q; give it a new name", path)
		}
		taken[strings.ToLower(path)] = path
		if err := checkIcebergNames(f.Fields, path+".", taken); err != nil {
			return err
		}
	}
	return nil
}

// MisreadAsRequired returns the fields that may not be null in a struct that may. Engines read such a field as null, and yet
// filter as if it never were: Trino by the table's schema, and pyiceberg by each file's too.
func (s *Schema) MisreadAsRequired() []*Field { return misreadAsRequired(s.Columns, false) }

func misreadAsRequired(fields []*Field, inNullable bool) (found []*Field) {
	for _, f := range fields {
		// A list or a map of structs cannot be let be null: see icebergFault.
		if inNullable && !f.Nullable && (f.Kind == Leaf || f.Kind == Struct || f.Fields[len(f.Fields)-1].Kind != Struct) {
			found = append(found, f)
		}
		if f.Kind == Struct {
			found = append(found, misreadAsRequired(f.Fields, inNullable || f.Nullable)...)
		}
	}
	return found
}

// ForIceberg returns the schema with those fields nullable, which is s itself if it has none.
func (s *Schema) ForIceberg() (*Schema, error) {
	if s.MisreadAsRequired() == nil {
		return s, nil
	}
	s = s.Numbered()
	spec := &tampv1.TableSpec{}
	spec.FormatOptions, spec.Schema = s.Texts()
	loose, err := Load(spec)
	if err != nil {
		return nil, err
	}
	for _, f := range loose.MisreadAsRequired() {
		f.Nullable = true
	}
	return s.Admit(loose, Stored)
}
