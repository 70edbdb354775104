package parquet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// In Hive's layout, which Spark, pyarrow and DuckDB also write, a partition column is in no file. The rows of
// day=2026-01-05/region=us%20west/part-0.parquet all have the day 2026-01-05 and the region "us west".
// This file reads such columns from paths, and completed.go adds them to a copy of the file.

const (
	hiveNull = "__HIVE_DEFAULT_PARTITION__"
	// DuckDB has also written a null as this, and reads it so. In another writer's folder it is a text.
	duckDBNull = "NULL"
)

// A pathValue is one folder of a path, without its escapes.
type pathValue struct {
	name, text string
	null       bool
	// written is the column's type as the file's writer had it, or the zero type if the file does not say.
	written columns.Type
}

var escapePattern = regexp.MustCompile(`%[0-9a-fA-F]{2}`)

// unescapeFolder leaves a "+" as it is, and a "%" that begins no escape, as Hive does.
func unescapeFolder(text string) string {
	return escapePattern.ReplaceAllStringFunc(text, func(escape string) string {
		plain, _ := url.PathUnescape(escape)
		return plain
	})
}

// valuesInPath returns those of a file's folders that are named name=value, outermost first.
func valuesInPath(path string) (values []pathValue) {
	folders := strings.Split(path, "/")
	for _, folder := range folders[:len(folders)-1] {
		if name, text, found := strings.Cut(folder, "="); found && name != "" {
			values = append(values, pathValue{name: unescapeFolder(name), text: unescapeFolder(text), null: text == hiveNull})
		}
	}
	return values
}

// HasPathColumns reports whether any folder of a file's path is named name=value.
func HasPathColumns(path string) bool { return len(valuesInPath(path)) > 0 }

// lackedValues returns the values in a file's path whose columns the file does not have. If it has one, its own values count.
func (in *input) lackedValues(path string) (lacked []pathValue, _ error) {
	for _, v := range valuesInPath(path) {
		v.null = v.null || in.isDuckDBs && v.text == duckDBNull
		v.written = columns.TypeInPandas(in.allMetadata()[columns.PandasKey], v.name)
		switch earlier := slices.IndexFunc(lacked, func(other pathValue) bool { return other.name == v.name }); {
		case in.has(v.name):
		case earlier < 0:
			lacked = append(lacked, v)
		case lacked[earlier] != v:
			return nil, fmt.Errorf("its path gives column %q two values, %q and %q", v.name, lacked[earlier].text, v.text)
		}
	}
	return lacked, nil
}

// PathColumns has the types of the columns that some files have only in their paths.
//
// A column that the table declares has that type. Any other is a 64-bit integer or a date if every value is written as one,
// and otherwise text. So 007 stays text, since a number would lose its zeros. Text and booleans that pandas wrote keep their types.
type PathColumns struct {
	table *columns.Schema
	// inferred has the narrowest type that holds each column's values so far. A column with only nulls has none.
	inferred map[string]columns.Type
	// julian says that some file has days of its own in Spark's older calendar.
	julian bool
}

var (
	integerColumn = columns.Type{Physical: "INT64"}
	dateColumn    = columns.Type{Physical: "INT32", Logical: "DATE"}
	textColumn    = columns.Type{Physical: "BYTE_ARRAY", Logical: "STRING"}
)

// NewPathColumns returns those of no file yet.
func NewPathColumns(table *tampv1.TableSpec) (*PathColumns, error) {
	c, err := newCodec(table)
	if err != nil {
		return nil, err
	}
	return &PathColumns{table: c.table, inferred: map[string]columns.Type{}}, nil
}

// see must have every file before any is completed.
func (c *PathColumns) see(values []pathValue) {
	for _, v := range values {
		if v.null {
			continue
		}
		kind := c.typeOf(v)
		if had, seen := c.inferred[v.name]; seen && had != kind {
			kind = textColumn
		}
		c.inferred[v.name] = kind
	}
}

// typeOf returns the narrowest type that keeps a value as it is written.
func (c *PathColumns) typeOf(v pathValue) columns.Type {
	isPartition := v.name == c.table.PartitionBy // It can only be text or an integer.
	if v.name == c.table.WindowBy || v.name == c.table.Version {
		v.written = columns.Type{} // It cannot be text.
	}
	if _, err := strconv.ParseBool(v.text); v.written == textColumn || v.written.Physical == "BOOLEAN" && err == nil && !isPartition {
		return v.written
	}
	if n, err := strconv.ParseInt(v.text, 10, 64); err == nil && strconv.FormatInt(n, 10) == v.text {
		return integerColumn
	}
	if _, err := time.Parse(time.DateOnly, v.text); err == nil && !isPartition {
		return dateColumn
	}
	return textColumn
}

// checkGuess refuses a value that an earlier import's guess would change. For example, an import that sees only zip=75001
// makes the column an integer. A later one must not store zip=01234 as 1234.
func (c *PathColumns) checkGuess(v pathValue) error {
	declared := c.table.Column(v.name)
	if v.written = (columns.Type{}); declared == nil || !declared.Guessed || v.null || declared.Type == textColumn || c.typeOf(v) == declared.Type {
		return nil
	}
	return fmt.Errorf("its path gives column %q the value %q, which is not how %s is written. An earlier import guessed that type from the values that it saw: "+
		"import the whole folder into a new table, in which you may first declare the column's type", v.name, v.text, declared.ArrowName())
}

// NoteGuesses takes the table's spec once it has the files' columns, and notes there which types were guessed.
func (c *PathColumns) NoteGuesses(wider *tampv1.TableSpec) (*tampv1.TableSpec, error) {
	s, err := columns.LoadDeclaration(wider)
	if err != nil {
		return nil, err
	}
	noted := false
	for _, f := range s.Columns {
		had, kind := c.table.Column(f.Name), c.inferred[f.Name]
		if (had == nil || had.Untyped()) && f.Type == kind && (kind == integerColumn || kind == dateColumn) {
			f.Guessed, noted = true, true
		}
	}
	if !noted {
		return wider, nil
	}
	return specWith(wider, s), nil
}

// field is the same once the table has declared the column as an earlier import made it, so that a repeat makes the same copies.
func (c *PathColumns) field(v pathValue) *columns.Field {
	f := &columns.Field{Name: v.name, ID: columns.NoID, Nullable: true, Type: textColumn}
	if declared := c.table.Column(v.name); declared != nil && declared.Kind == columns.Leaf && !declared.Untyped() {
		f.Type, f.Nullable = declared.Type, declared.Nullable || v.null
	} else if inferred, seen := c.inferred[v.name]; seen {
		f.Type = inferred
	}
	return f
}

// Writers put a space before the time, and DuckDB gives a zone only its hours.
var timestampPattern = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)[ T](\d\d:\d\d:\d\d(?:\.\d+)?)(Z|[-+]\d\d)?:?(\d\d)?$`)

func standardTimestamp(text string) string {
	parts := timestampPattern.FindStringSubmatch(text)
	switch {
	case parts == nil:
		return text
	case len(parts[3]) > 1 && parts[4] == "":
		parts[4] = ":00"
	case parts[4] != "":
		parts[4] = ":" + parts[4]
	}
	return parts[1] + "T" + strings.Join(parts[2:], "")
}

// storedValue returns one item of a column. It fails unless the type holds the value exactly.
func storedValue(f *columns.Field, text string) (column.Vector, error) {
	t := keyTypeOfField(f)
	switch {
	case t.isText() && !utf8.ValidString(text):
		return column.Vector{}, errors.New("it is not UTF-8")
	case t.physical == "BYTE_ARRAY" && (t.isText() || t.annotation == ""):
		return column.Vector{Texts: []*column.Text{column.NewText([]byte(text))}}, nil
	case t.floatBits() == 32:
		value, err := strconv.ParseFloat(text, 32)
		// A writer gives either the fewest digits that tell such floats apart, or those of the same value as a double.
		given, _ := strconv.ParseFloat(text, 64)
		if shortest, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', -1, 32), 64); err == nil && given != value && given != shortest && !math.IsNaN(given) {
			err = errors.New("it would be rounded")
		}
		return column.Vector{Numbers: []uint64{uint64(int32(math.Float32bits(float32(value))))}}, err
	case t.floatBits() == 64:
		value, err := strconv.ParseFloat(text, 64)
		return column.Vector{Numbers: []uint64{math.Float64bits(value)}}, err
	case t.physical == "BOOLEAN":
		value, err := strconv.ParseBool(text)
		return column.Vector{Numbers: []uint64{uint64(column.One(value))}}, err
	case t.annotation == "DECIMAL" && !t.isInteger():
		value, err := storedDecimal(t, text)
		return column.Vector{Texts: []*column.Text{column.NewText(value)}}, err
	case t.isInteger() && t.physical != "INT96":
		value, err := storedInteger(f, t, text)
		return column.Vector{Numbers: []uint64{value}}, err
	}
	return column.Vector{}, errors.New("a path cannot give a value of that type")
}

var errOutOfRange = errors.New("it is out of the type's range")

// storedInteger also takes dates, times and small decimals.
func storedInteger(f *columns.Field, t keyType, text string) (uint64, error) {
	if t.annotation == "TIMESTAMP" {
		text = standardTimestamp(text)
	}
	key, err := t.parse(text)
	if err != nil {
		return 0, err
	}
	value := binary.BigEndian.Uint64(key)
	bits, signed := f.Type.Integer()
	if bits == 0 {
		bits, signed = 32<<column.One(t.physical == "INT64"), true
	}
	spare := 64 - bits
	if signed {
		value ^= 1 << 63 // A key has the sign flipped.
	}
	if signed && int64(value)<<spare>>spare != int64(value) || !signed && value<<spare>>spare != value {
		return 0, errOutOfRange
	}
	if t.physical == "INT32" {
		value = uint64(int32(value))
	}
	return value, nil
}

// storedDecimal returns two's complement, in the type's width if it has one.
func storedDecimal(t keyType, text string) ([]byte, error) {
	value, err := t.parse(text)
	if err != nil {
		return nil, err
	}
	value[0] ^= 0x80 // A key has the sign flipped.
	for len(value) > max(t.width, 1) && value[0] == byte(int8(value[1])>>7) {
		value = value[1:]
	}
	if t.width > 0 && len(value) != t.width {
		return nil, errOutOfRange
	}
	return value, nil
}
