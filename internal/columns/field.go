// Package columns holds a Parquet table's schema, and the rules for which rows fit it. Writers, mergers and the
// coordinator all use these rules, and Python asks the coordinator. It reads no file.
//
// Apart from a column that is dropped, a schema only ever grows: every file that fitted it before a change can be
// merged after it. That is what lets a writer go by the schema of its lease.
package columns

import (
	"slices"
	"strings"
)

// NoID is the id of a field that has none yet.
const NoID = -1

// Kind tells leaves from the three sorts of group.
type Kind byte

// A list has one field, and a map has a key and a value.
const (
	Leaf Kind = iota
	List
	Map
	Struct
)

// A Field is a column, or a part of one. Schemas share fields, so one that is in a schema is never changed.
type Field struct {
	Name     string
	ID       int32
	Nullable bool
	Kind     Kind
	// Type is a leaf's. Of a struct's, only Logical may be set.
	Type Type
	// Size is that of a list of fixed size, or 0.
	Size   int32
	Fields []*Field
	Details

	// Open is set on a column whose details nobody has declared. mark then stands for those that give its values their meaning.
	Open bool
	mark string
	// olderText is how the options spell a column that has a list in one of Parquet's older layouts.
	olderText string
}

// Details are what readers need to know of a field, beyond how it is stored.
type Details struct {
	// Large gives text, bytes or a list offsets of 64 bits.
	Large      bool `json:"large,omitempty"`
	Dictionary bool `json:"dictionary,omitempty"`
	Ordered    bool `json:"ordered,omitempty"`
	// Categories are the ordered ones, in the form of [EncodeCategories]. Those of a polars Enum are in Metadata instead.
	Categories []byte `json:"categories,omitempty"`
	Date64     bool   `json:"date64,omitempty"`
	// Seconds is kept only inside an extension type, which fixes the type that stores it.
	Seconds bool `json:"seconds,omitempty"`
	// Nanos and Zone are for INT96, which has no unit or zone of its own. It is otherwise read in microseconds.
	Nanos bool   `json:"nanos,omitempty"`
	Zone  string `json:"zone,omitempty"`
	// Metadata is the Arrow field's, with any extension type.
	Metadata map[string][]byte `json:"metadata,omitempty"`
	// Calendar is "julian" for days in Spark's older calendar, followed for a timestamp by any zone of its writer.
	Calendar string `json:"calendar,omitempty"`

	// These are only of columns. Pandas is one of the flavours in pandas.go. Geo and Spark are those readers' entries.
	Pandas string `json:"pandas,omitempty"`
	// Guessed is set if an import chose the type by the values in some paths, and nobody declared it.
	Guessed bool `json:"guessed,omitempty"`
	// PandasZone is one that only pandas gives the column.
	PandasZone string `json:"pandas_zone,omitempty"`
	Geo        object `json:"geo,omitempty"`
	Spark      object `json:"spark,omitempty"`
}

// Untyped reports whether a field has had only nulls.
func (f *Field) Untyped() bool { return f.Kind == Leaf && f.Type.Logical == "NULL" }

// Walk visits a column and then all below it. A path is a column's name, followed by "." and a part's.
func (f *Field) Walk(visit func(path string, part *Field)) { f.walk(f.Name, visit) }

func (f *Field) walk(path string, visit func(string, *Field)) {
	visit(path, f)
	for _, part := range f.Fields {
		part.walk(path+"."+part.Name, visit)
	}
}

func (f *Field) has(test func(*Field) bool) bool {
	return test(f) || slices.ContainsFunc(f.Fields, func(part *Field) bool { return part.has(test) })
}

// rebuilt returns a copy of all the parts, each of which change has seen before those below it.
func (f *Field) rebuilt(change func(*Field)) *Field {
	out := *f
	change(&out)
	out.Fields = slices.Clone(out.Fields)
	for i, part := range out.Fields {
		out.Fields[i] = part.rebuilt(change)
	}
	return &out
}

func byName(fields []*Field) map[string]*Field {
	named := make(map[string]*Field, len(fields))
	for _, f := range fields {
		named[f.Name] = f
	}
	return named
}

func foldCase(name string) string {
	return strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, name)
}
