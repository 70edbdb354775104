package parquet

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/internal/columns"
)

// A mark is what gives a column's stored values their meaning, beyond its type: the integer 650 is a month in 2024 to
// one pandas period and a day in 1971 to another. A file has one such meaning for each column, so files whose marks
// differ cannot be merged. Marks are stored, and Python makes them too, so their text must never change.

// A mark of more characters than this is cut to half as many, and ends in a hash of the whole.
const maxMarkLength = 120

// declaration describes a file's columns. It fails if the file cannot be merged with any other.
func (in *input) declaration() (*columns.Options, error) {
	if err := in.readCategories(); err != nil {
		return nil, err
	}
	s := in.schema
	if err := cmp.Or(s.checkPandasIndex(), s.checkColumns()); err != nil {
		return nil, fmt.Errorf("%w: %w", format.ErrUnsupported, err)
	}
	declared := &columns.Options{Marks: s.marks(), FieldIDs: map[string]int32{}}
	for _, column := range s.root.children {
		declared.Columns = append(declared.Columns, columns.Column{Name: column.Name, Type: column.text()})
		column.walk(func(n *node) {
			// Some writers give -1 to a field that has no id.
			if n.FieldID.Valid && n.FieldID.V >= 0 {
				declared.FieldIDs[n.path] = n.FieldID.V
			}
		})
	}
	return declared, nil
}

func (s *schema) checkColumns() (err error) {
	s.root.walk(func(n *node) {
		// Declarations are JSON, which would change other bytes.
		if !utf8.ValidString(n.Name) || n.isLeaf() && !utf8.ValidString(n.text()) {
			err = fmt.Errorf("the name or the type of its column %q is not UTF-8", n.path)
		}
		if annotated[*footer.VariantType](n) && len(n.children) > 2 {
			err = fmt.Errorf("its column %q is a shredded VARIANT, whose layout follows each file's values; store it as JSON text", n.path)
		}
	})
	return err
}

// marks returns the mark of each top-level column that has one.
func (s *schema) marks() map[string]string {
	metadata := s.allMetadata()
	geo, spark := geoMarks(metadata), sparkTypeMarks(metadata)
	marks := map[string]string{}
	for _, column := range s.root.children {
		var parts []string
		add := func(n *node, mark string) {
			if mark != "" && n != column {
				mark = n.path + ": " + mark
			}
			if mark != "" {
				parts = append(parts, mark)
			}
		}
		column.walk(func(n *node) {
			add(n, n.extensionMark())
			add(n, n.categoriesMark())
			add(n, n.calendarMark(metadata))
			// The type text takes these for lists in the standard layout.
			if n.isOlderList() && n.contents() != nil {
				add(n, "two-level list")
			}
		})
		add(column, geo[column.Name])
		add(column, spark[column.Name])
		if len(parts) > 0 {
			marks[column.Name] = shorten(strings.Join(parts, "; "))
		}
	}
	return marks
}

func (n *node) extensionMark() string {
	// Parquet has logical types of its own for these two.
	name := n.arrowMetadata(ipc.ExtensionTypeKeyName)
	if name == "arrow.uuid" || name == "arrow.json" {
		return ""
	}
	return strings.TrimSuffix(name+" "+n.arrowMetadata(ipc.ExtensionMetadataKeyName), " ")
}

func shorten(mark string) string {
	// Bytes that are not UTF-8 do not survive the conversion, but count in the hash.
	characters := []rune(mark)
	if len(characters) <= maxMarkLength && string(characters) == mark {
		return mark
	}
	sum := sha256.Sum256([]byte(mark))
	return fmt.Sprintf("%s#%x", string(characters[:min(len(characters), maxMarkLength/2)]), sum[:8])
}
