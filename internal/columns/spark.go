package columns

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Spark reads a file's columns and their types from sparkSchemaKey if it is there, and its calendar from the others.
const (
	sparkPrefix     = "org.apache.spark."
	sparkSchemaKey  = sparkPrefix + "sql.parquet.row.metadata"
	sparkVersionKey = sparkPrefix + "version"
	sparkZoneKey    = sparkPrefix + "timeZone"
)

// A calendarRule says when Spark reads days before 1582 as Julian: if a file has the key, or an earlier version wrote it.
type calendarRule struct{ key, firstGregorianVersion string }

var (
	datetimeRule = calendarRule{sparkPrefix + "legacyDateTime", "3.0.0"}
	int96Rule    = calendarRule{sparkPrefix + "legacyINT96", "3.1.0"}
)

// calendarIn returns the calendar in which Spark reads a field from a file with that metadata. It compares versions as
// text, as Spark does.
func (f *Field) calendarIn(metadata map[string]string) string {
	rule, hasDays := f.calendarRule()
	version, fromSpark := metadata[sparkVersionKey]
	if _, marked := metadata[rule.key]; !hasDays || !fromSpark || !marked && version >= rule.firstGregorianVersion {
		return ""
	}
	// The calendars' days begin in the writer's zone.
	if zone, ok := metadata[sparkZoneKey]; ok && f.Type.Logical != "DATE" {
		return "julian " + zone
	}
	return "julian"
}

func (f *Field) calendarRule() (_ calendarRule, hasDays bool) {
	if f.Type.Physical == "INT96" {
		return int96Rule, true
	}
	return datetimeRule, f.Type.Logical == "DATE" || f.Type.Logical == "TIMESTAMP"
}

// HasJulianDays reports whether Spark reads any date or timestamp of a file in its older calendar. INT96 has a rule of its own.
func (s *Schema) HasJulianDays() (has bool) {
	for _, c := range s.Columns {
		c.Walk(func(_ string, f *Field) { has = has || f.Calendar != "" && f.Type.Physical != "INT96" })
	}
	return has
}

// InGregorianDays returns what an entry of a file's metadata must become so that Spark reads its dates and timestamps in
// today's calendar. INT96 keeps its calendar.
func InGregorianDays(key, value string) (_ string, kept bool) {
	if key == sparkVersionKey {
		value = max(value, datetimeRule.firstGregorianVersion)
	}
	return value, key != datetimeRule.key
}

// calendarKeys fails unless one file can give each column its calendar. Without a version, Spark 3 refuses to read old days at all.
func (s *Schema) calendarKeys() (keys map[string]string, err error) {
	keys = map[string]string{}
	if s.SparkVersion == "" {
		return keys, nil
	}
	keys[sparkVersionKey] = max(s.SparkVersion, int96Rule.firstGregorianVersion)
	for _, c := range s.Columns {
		c.Walk(func(_ string, f *Field) {
			if rule, _ := f.calendarRule(); f.Calendar != "" {
				keys[rule.key] = ""
			}
			if _, zone, ok := strings.Cut(f.Calendar, " "); ok {
				keys[sparkZoneKey] = zone
			}
		})
	}
	for _, c := range s.Columns {
		c.Walk(func(path string, f *Field) {
			if inFile := f.calendarIn(keys); !c.Open && inFile != f.Calendar {
				err = fmt.Errorf("column %q has the calendar %q, but a file has one for all its columns, and another needs %q; write them all in one",
					path, cmp.Or(f.Calendar, "gregorian"), inFile)
			}
		})
	}
	return keys, err
}

// sparkEntry keeps only what Spark cannot tell from how a column is stored: its own types, and a column's metadata.
func sparkEntry(field object) object {
	entry := object{}
	if text := jsonText(field["type"]); strings.Contains(text, `"type":"udt"`) || strings.Contains(text, `"interval `) {
		entry["type"] = field["type"]
	}
	if len(member[object](field, "metadata")) > 0 {
		entry["metadata"] = field["metadata"]
	}
	if len(entry) == 0 {
		return nil
	}
	return entry
}

func sparkMark(entry object) string {
	if entry["type"] == nil {
		return ""
	}
	return "spark " + jsonText(entry["type"])
}

// sparkSchema is nil if Spark can go by Parquet's types. Otherwise it has every column, since Spark would hide the others.
func (s *Schema) sparkSchema() object {
	if !slices.ContainsFunc(s.Columns, func(c *Field) bool { return c.Spark != nil }) {
		return nil
	}
	return sparkStruct(s.Columns)
}

func sparkStruct(fields []*Field) object {
	var described []any
	for _, f := range fields {
		entry := object{"name": f.Name, "type": f.sparkType(), "nullable": f.Nullable, "metadata": object{}}
		maps.Copy(entry, f.Spark)
		described = append(described, entry)
	}
	return object{"type": "struct", "fields": described}
}

// sparkTypes is by logical type, and for a leaf with none of these by physical type.
var sparkTypes = map[string]string{
	"BOOLEAN": "boolean", "INT8": "byte", "INT16": "short", "INT32": "integer", "INT64": "long",
	"UINT8": "short", "UINT16": "integer", "UINT32": "long", "UINT64": "decimal(20,0)", "FLOAT": "float", "DOUBLE": "double",
	"STRING": "string", "ENUM": "string", "JSON": "string", "DATE": "date", "INT96": "timestamp",
}

func (f *Field) sparkType() any {
	unit, zone := f.Type.Clock()
	switch {
	case f.Kind == List:
		return object{"type": "array", "elementType": f.Fields[0].sparkType(), "containsNull": f.Fields[0].Nullable}
	case f.Kind == Map:
		return object{"type": "map", "keyType": f.Fields[0].sparkType(), "valueType": f.Fields[1].sparkType(), "valueContainsNull": f.Fields[1].Nullable}
	case f.Type.Logical == "VARIANT":
		return "variant"
	case f.Kind == Struct:
		return sparkStruct(f.Fields)
	case f.Type.Logical == "DECIMAL":
		return "decimal(" + f.Type.Arguments + ")"
	case f.Type.Logical == "TIMESTAMP" && unit != "NANOS" && zone == "":
		return "timestamp_ntz"
	case f.Type.Logical == "TIMESTAMP" && unit != "NANOS":
		return "timestamp"
	}
	return cmp.Or(sparkTypes[f.Type.Logical], sparkTypes[f.Type.Physical], "binary")
}
