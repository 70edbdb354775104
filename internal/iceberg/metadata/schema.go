// Package metadata says what a Tamp table is in Iceberg's terms: its schema, its partitions and its files' bounds.
package metadata

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An Object is one of JSON's.
type Object = map[string]any

// JSON encodes a value that is known to have an encoding.
func JSON(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return text
}

// A Shape is all that follows from a table's spec. It is never changed.
type Shape struct {
	*columns.Schema
	// SchemaID differs between any two schemas that a table has had.
	SchemaID   int
	SchemaJSON json.RawMessage
	// Key is the same for two shapes if manifests that were written for one are good for the other.
	Key string
	// Looser says that some field may be null here that may not in the table's own schema, as an earlier release left it.
	Looser bool

	// These are nil unless that half of a cell is tied, and the table has its first columns.
	partition, window *columns.Field
	bounded           map[string]*boundedColumn
	boundedByID       map[int32]*boundedColumn
	widest            []Bounds
	keyLayout         string
	properties        map[string]string
	nullsFirst        []string
}

// ShapeOf takes the spec of a published table.
func ShapeOf(spec *tampv1.TableSpec) (*Shape, error) {
	var schema *columns.Schema
	own, err := columns.Load(spec)
	if err == nil {
		schema, err = own.ForIceberg()
	}
	if err == nil {
		err = schema.CheckIceberg()
	}
	var properties map[string]string
	if err == nil {
		properties, err = shownProperties(spec.GetIceberg().GetCreation())
	}
	if err != nil {
		return nil, fmt.Errorf("the schema of table %q cannot be published: %w", spec.GetName(), err)
	}
	s := &Shape{Schema: schema, Looser: schema != own, keyLayout: schema.KeyLayout(), Key: fmt.Sprint(schema.Ties)}
	s.properties, s.nullsFirst = properties, spec.GetIceberg().GetCreation().GetNullsFirst()
	if schema.PartitionBy != "" {
		s.partition = schema.Column(schema.PartitionBy)
	}
	if schema.WindowBy != "" {
		s.window = schema.Column(schema.WindowBy)
	}
	for _, tied := range []*columns.Field{s.partition, s.window} {
		if tied != nil {
			s.Key += fmt.Sprintf(" %d:%s", tied.ID, tied.Type.Iceberg())
		}
	}
	s.findBoundedColumns()
	described := structType(schema.Columns)
	s.SchemaID = int(xxhash.Sum64(JSON(described)) >> 34)
	described["schema-id"] = s.SchemaID
	s.SchemaJSON = JSON(described)
	return s, nil
}

func structType(fields []*columns.Field) Object {
	described := make([]Object, len(fields))
	for i, f := range fields {
		described[i] = Object{"id": f.ID, "name": f.Name, "required": !f.Nullable, "type": typeOf(f)}
	}
	return Object{"type": "struct", "fields": described}
}

func typeOf(f *columns.Field) any {
	switch f.Kind {
	case columns.Struct:
		return structType(f.Fields)
	case columns.List:
		element := f.Fields[0]
		return Object{"type": "list", "element-id": element.ID, "element-required": !element.Nullable, "element": typeOf(element)}
	case columns.Map:
		key, value := f.Fields[0], f.Fields[1]
		return Object{"type": "map", "key-id": key.ID, "key": typeOf(key), "value-id": value.ID, "value-required": !value.Nullable, "value": typeOf(value)}
	default:
		return f.Type.Iceberg()
	}
}

// LastColumnID returns the highest that a field has had.
func (s *Shape) LastColumnID() int32 {
	last := s.RetiredID
	for _, c := range s.Columns {
		c.Walk(func(_ string, f *columns.Field) { last = max(last, f.ID) })
	}
	return last
}

const nullsFirst = "nulls-first"

// nullOrder returns a sort column's. It only tells engines how to write, since no manifest says that a file is in the table's order.
func (s *Shape) nullOrder(column string) string {
	if slices.Contains(s.nullsFirst, column) {
		return nullsFirst
	}
	return "nulls-last"
}

// SortOrderID returns that of the table's one sort order.
func (s *Shape) SortOrderID() int {
	id, _ := s.sortOrder()
	return id
}

// sortOrder has the id 0, which stands for none, until the table has columns.
func (s *Shape) sortOrder() (id int, _ Object) {
	fields := []Object{}
	for _, name := range s.SortBy {
		if c := s.Column(name); c != nil {
			id, fields = 1, append(fields, Object{"source-id": c.ID, "transform": "identity", "direction": "asc", "null-order": s.nullOrder(name)})
		}
	}
	return id, Object{"order-id": id, "fields": fields}
}
