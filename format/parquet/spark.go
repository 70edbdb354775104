package parquet

import (
	"strings"

	footer "github.com/parquet-go/parquet-go/format"
)

// Spark reads a file's columns and their types from sparkSchemaKey if it is there, and its calendar from the others.
const (
	sparkSchemaKey  = "org.apache.spark.sql.parquet.row.metadata"
	sparkVersionKey = "org.apache.spark.version"
	sparkZoneKey    = "org.apache.spark.timeZone"
)

// A calendarRule says when Spark reads days before 1582 as Julian: if a file has the key, or an earlier version wrote it.
type calendarRule struct{ key, firstGregorianVersion string }

var (
	datetimeRule = calendarRule{"org.apache.spark.legacyDateTime", "3.0.0"}
	int96Rule    = calendarRule{"org.apache.spark.legacyINT96", "3.1.0"}
)

// julian compares versions as text, as Spark does.
func (r calendarRule) julian(metadata keyValues) bool {
	version, fromSpark := metadata.get(sparkVersionKey)
	_, marked := metadata.get(r.key)
	return fromSpark && (marked || version < r.firstGregorianVersion)
}

// calendarRule returns the rule that applies to a node, if it has days in it.
func (n *node) calendarRule() (_ calendarRule, applies bool) {
	if n.isLeaf() && n.Type.V == footer.Int96 {
		return int96Rule, true
	}
	return datetimeRule, annotated[*footer.DateType](n) || annotated[*footer.TimestampType](n)
}

func (n *node) calendarMark(metadata keyValues) string {
	if rule, applies := n.calendarRule(); !applies || !rule.julian(metadata) {
		return ""
	}
	// The calendars' days begin in the writer's zone.
	if zone, ok := metadata.get(sparkZoneKey); ok && !annotated[*footer.DateType](n) {
		return "julian " + zone
	}
	return "julian"
}

// unionSparkCalendar takes the calendar from the inputs that have days in them.
func unionSparkCalendar(out keyValues, inputs []*schema) keyValues {
	version, julian, gregorian := "", keyValues{}, map[calendarRule]bool{}
	for _, input := range inputs {
		metadata := input.allMetadata()
		own, _ := metadata.get(sparkVersionKey)
		version = max(version, own)
		for _, leaf := range input.leaves {
			switch rule, applies := leaf.calendarRule(); {
			case applies && rule.julian(metadata):
				julian = julian.with(rule.key, "")
				if zone, ok := metadata.get(sparkZoneKey); ok && !annotated[*footer.DateType](leaf) {
					julian = julian.with(sparkZoneKey, zone)
				}
			case applies:
				gregorian[rule] = true
			}
		}
	}
	if version == "" {
		return out
	}
	// Without a version, Spark 3 refuses to read old days at all.
	out = out.with(sparkVersionKey, version)
	for _, kv := range julian {
		out = out.with(kv.Key, kv.Value)
	}
	for rule := range gregorian {
		if rule.julian(out) {
			return out.without(sparkVersionKey)
		}
	}
	return out
}

func sparkFields(metadata keyValues) map[string]object {
	return objectsByName(listAt(metadata.object(sparkSchemaKey), "fields"), "name")
}

// sparkTypeMarks names the types that only Spark's own schema tells from the integers or structs that store them.
func sparkTypeMarks(metadata keyValues) map[string]string {
	marks := map[string]string{}
	for name, field := range sparkFields(metadata) {
		if text := jsonText(field["type"]); strings.Contains(text, `"type":"udt"`) || strings.Contains(text, `"interval `) {
			marks[name] = "spark " + text
		}
	}
	return marks
}

// unionSparkSchema leaves the schema out unless it can describe every column, since Spark would hide the others.
// Spark then goes by Parquet's types.
func unionSparkSchema(out keyValues, inputs []*schema) keyValues {
	if _, same := out.get(sparkSchemaKey); same {
		return out
	}
	names, entries := columnEntries(inputs, func(s *schema) map[string]object { return sparkFields(s.allMetadata()) })
	var fields []any
	for _, name := range names {
		if !sameMembers(entries[name], "type") {
			return out
		}
		field := object{"name": name, "type": entries[name][0]["type"], "nullable": true, "metadata": object{}}
		if sameMembers(entries[name], "metadata") {
			field["metadata"] = entries[name][0]["metadata"]
		}
		fields = append(fields, field)
	}
	return out.withJSON(sparkSchemaKey, object{"type": "struct", "fields": fields})
}
