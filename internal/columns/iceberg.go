package columns

import (
	"errors"
	"fmt"
	"strings"
)

// A table that is published to Iceberg's engines has only types which they all read as Tamp does.

// icebergLeaves gives Iceberg's name for each such type that has no length or precision.
var icebergLeaves = map[string]string{
	"BOOLEAN": "boolean", "FLOAT": "float", "DOUBLE": "double", "INT32": "int", "INT64": "long",
	"INT32/DATE": "date", "INT64/TIMESTAMP(MICROS)": "timestamp", "INT64/TIMESTAMP(MICROS,UTC)": "timestamptz",
	"BYTE_ARRAY": "binary", "BYTE_ARRAY/STRING": "string", "FIXED(16)/UUID": "uuid",
}

// Iceberg returns Iceberg's name for a type, or "" if some engine would misread it.
func (t Type) Iceberg() string {
	switch precision, scale := t.Decimal(); {
	case precision > 0 && !t.isLongDecimal() && t.Physical != "BYTE_ARRAY":
		return fmt.Sprintf("decimal(%d, %d)", precision, scale)
	case t.Physical == "FIXED" && t.Logical == "":
		return fmt.Sprintf("fixed[%d]", t.Length)
	}
	return icebergLeaves[t.String()]
}

// CheckIceberg names a column that some engine would misread, and what to do about it.
func (s *Schema) CheckIceberg() error {
	err := s.checkDeclaredTies()
	for _, c := range s.Columns {
		c.Walk(func(path string, f *Field) {
			if cause, cure := f.icebergFault(); cause != "" && err == nil {
				err = fmt.Errorf("column %q %s, which some Iceberg engines misread or cannot read; %s", path, cause, cure)
			}
		})
	}
	return err
}

func (f *Field) icebergFault() (cause, cure string) {
	mark := joinMarks(f.mark, f.meaning())
	switch {
	case mark != "":
		return fmt.Sprintf("has the mark %q", shorten(mark)), "cast it to the plain type that stores it"
	case f.Size > 0:
		return "is a list of fixed size", "cast it to a list"
	// pyiceberg reads and writes such a null as empty.
	case f.Nullable && (f.Kind == List || f.Kind == Map) && f.Fields[len(f.Fields)-1].Kind == Struct:
		return "is a list or map of structs that may itself be null", "declare it not null, inside a struct that may be null if you need that"
	case f.Kind == Struct && f.Type.Logical != "":
		return "is " + strings.ToLower(f.Type.Logical), "store it as JSON in a string"
	case f.Dictionary:
		return "has categories", "cast it to the type of their values"
	case f.Date64:
		return "is date64", "cast it to date32"
	case f.Untyped():
		return "has only nulls and no type", "give it its type, or leave it out"
	case f.Kind == Leaf && f.Type.Iceberg() == "":
		return "is " + f.ArrowName(), "cast it to " + f.icebergCure()
	}
	return "", ""
}

func (f *Field) icebergCure() string {
	kind, zone := f.clock()
	switch {
	case kind == "TIMESTAMP" && zone != "":
		return "timestamp[us, tz=UTC]"
	case kind == "TIMESTAMP":
		return "timestamp[us]"
	case kind == "TIME":
		return "string, or an integer"
	case f.Type.Logical == "UINT64":
		return "int64 or decimal128(20, 0)"
	case f.Type.Logical == "DECIMAL":
		return "decimal128"
	case f.Type.Physical == "INT32" && f.Type.Logical != "UINT32":
		return "int32"
	case f.Type.IsInteger():
		return "int64"
	case f.Type.FloatBits() > 0:
		return "float32"
	case f.Type.Logical == "JSON", f.Type.Logical == "ENUM":
		return "string"
	}
	return "binary"
}

// CheckIcebergAfter is CheckIceberg for a published table that had another schema.
func (s *Schema) CheckIcebergAfter(before *Schema) error {
	if err := s.CheckIceberg(); err != nil {
		return err
	}
	if err := s.CheckIcebergNames(); err != nil && before.CheckIcebergNames() == nil {
		return err
	}
	if err := s.IcebergReads(before); err != nil {
		return fmt.Errorf(`%w; keep the column as it is, or change it between "tamp table alter --no-iceberg" and "--iceberg", which rewrites its files`, err)
	}
	return nil
}

// IcebergReads fails unless engines that know this schema read a file that has the other one rightly, or all the files of a table that had it.
func (s *Schema) IcebergReads(stored *Schema) error {
	live, dropped, taken := byName(s.Columns), setOf(s.Dropped), s.paths()
	for _, c := range stored.Columns {
		var err error
		switch {
		case !dropped[c.Name]:
			err = live[c.Name].icebergReads(c, c.Name)
		case c.has(func(f *Field) bool { return f.ID == NoID || taken[f.ID] != "" }):
			err = fmt.Errorf("the dropped column %q has no field id of its own", c.Name)
		}
		if err != nil {
			return err
		}
	}
	if stored.HasOlderLists {
		return errors.New("it has a list in one of Parquet's older layouts")
	}
	return stored.CheckIceberg()
}

func (f *Field) icebergReads(stored *Field, path string) error {
	if f == nil || f.ID != stored.ID {
		return fmt.Errorf("column %q would lack its field id", path)
	}
	// Iceberg lets a column widen, but each engine fails on some of the narrower files.
	if f.Kind != stored.Kind || stored.Nullable && !f.Nullable || f.Type != stored.Type {
		return fmt.Errorf("column %q is stored as %s, which some Iceberg engines cannot read as %s", path, stored.Text(), f.Text())
	}
	parts := byName(f.Fields)
	for _, part := range stored.Fields {
		if err := parts[part.Name].icebergReads(part, path+"."+part.Name); err != nil {
			return err
		}
	}
	return nil
}

// KeyLayout returns a letter for each sort column, which says how a key holds it.
func (s *Schema) KeyLayout() (letters string) {
	for _, name := range s.SortBy {
		letters += string(s.Column(name).keyLayout())
	}
	return letters
}

// FromIceberg undoes [Type.Iceberg]. It returns the zero Type for a name that no published table has.
func FromIceberg(name string) Type {
	var digits, scale int32
	if _, err := fmt.Sscanf(strings.ReplaceAll(name, " ", ""), "decimal(%d,%d)", &digits, &scale); err == nil && 0 <= scale && scale <= digits && 0 < digits && digits <= 38 {
		return decimalType(digits, scale, Type{})
	}
	if _, err := fmt.Sscanf(name, "fixed[%d]", &digits); err == nil && digits > 0 {
		return Type{Physical: "FIXED", Length: digits}
	}
	for text, known := range icebergLeaves {
		if f, err := ParseColumn("", text); err == nil && known == name {
			return f.Type
		}
	}
	return Type{}
}

// CheckIDsOf fails unless each of a file's fields is one of the table's, with its id.
func (s *Schema) CheckIDsOf(file *Schema) (err error) {
	paths := s.paths()
	for _, c := range file.Columns {
		c.Walk(func(path string, f *Field) {
			if paths[f.ID] != path && err == nil {
				err = fmt.Errorf("the table has no column %q with the field id %d; some engines respell a name that has other characters than letters, digits and _", path, f.ID)
			}
		})
	}
	return err
}
