package avro

import (
	"encoding/json"
	"fmt"
)

// A Record has a number as an int64, a string or bytes as a string, and a record as a Record. Other values are left out.
type Record = map[string]any

// An Iceberg schema is less than ten deep, and has some dozens of fields in a few kilobytes.
const maxDepth, maxFields, maxSchemaBytes = 32, 1 << 12, 1 << 20

// Each visits the records of a container that any program wrote.
func (c *Container) Each(visit func(Record) error) error {
	if len(c.Header[SchemaKey]) > maxSchemaBytes {
		return fmt.Errorf("%w: its schema has over %d bytes", ErrDamaged, maxSchemaBytes)
	}
	var schema any
	if err := json.Unmarshal([]byte(c.Header[SchemaKey]), &schema); err != nil {
		return fmt.Errorf("%w: its schema: %w", ErrDamaged, err)
	}
	// A schema of empty records could otherwise take any time over a few bytes.
	r := &reader{Decoder: Decoder{Rest: c.Records}, named: map[string]any{}, steps: 4 * (len(c.Records) + 256)}
	r.findNames(schema)
	for range c.Count {
		r.fields = 0
		record, isRecord := r.value(schema, 0).(Record)
		if r.Err != nil || !isRecord {
			return ErrDamaged
		}
		if err := visit(record); err != nil {
			return err
		}
	}
	if len(r.Rest) > 0 {
		return ErrDamaged
	}
	return nil
}

type reader struct {
	Decoder
	named map[string]any
	steps int
	// fields counts those that are kept for the present record.
	fields int
}

func (r *reader) findNames(schema any) {
	switch schema := schema.(type) {
	case []any:
		for _, part := range schema {
			r.findNames(part)
		}
	case Record:
		if name, _ := schema["name"].(string); schema["fields"] != nil || schema["size"] != nil || schema["symbols"] != nil {
			r.named[name] = schema
		}
		for _, part := range schema {
			r.findNames(part)
		}
	}
}

var fixedSizes = map[string]int64{"null": 0, "boolean": 1, "float": 4, "double": 8}

func (r *reader) value(schema any, depth int) any {
	if r.steps--; r.steps < 0 || depth > maxDepth || r.fields > maxFields || r.Err != nil {
		schema = nil
	}
	switch schema := schema.(type) {
	case string:
		return r.primitive(schema, depth)
	case Record:
		return r.composite(schema, depth+1)
	case []any:
		if branch := r.Long(); branch >= 0 && branch < int64(len(schema)) {
			return r.value(schema[branch], depth+1)
		}
	}
	r.fail()
	return nil
}

func (r *reader) skip(schema any, depth int) {
	kept := r.fields
	r.value(schema, depth)
	r.fields = kept
}

func (r *reader) primitive(name string, depth int) any {
	switch size, isFixed := fixedSizes[name]; {
	case isFixed:
		r.Fixed(size)
		return nil
	case name == "int", name == "long", name == "enum":
		return r.Long()
	case name == "string", name == "bytes":
		return string(r.Bytes())
	}
	return r.value(r.named[name], depth+1)
}

func (r *reader) composite(schema Record, depth int) any {
	switch kind, _ := schema["type"].(string); kind {
	case "record":
		fields, _ := schema["fields"].([]any)
		record := Record{}
		for i := 0; i < len(fields) && r.Err == nil; i++ {
			field, _ := fields[i].(Record)
			if value := r.value(field["type"], depth); value != nil {
				name, _ := field["name"].(string)
				record[name] = value
				r.fields++
			}
		}
		return record
	case "array":
		for range r.Items {
			r.skip(schema["items"], depth)
		}
	case "map":
		for range r.Items {
			r.Bytes()
			r.skip(schema["values"], depth)
		}
	case "fixed":
		size, _ := schema["size"].(float64)
		r.Fixed(int64(size))
	default:
		return r.value(schema["type"], depth)
	}
	return nil
}
