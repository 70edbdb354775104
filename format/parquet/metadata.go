package parquet

import (
	"encoding/json"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	footer "github.com/parquet-go/parquet-go/format"
)

// keyValues is the metadata of a file, of an Arrow schema or of an Arrow field.
type keyValues []footer.KeyValue

func (kvs keyValues) get(key string) (string, bool) {
	if i := slices.IndexFunc(kvs, func(kv footer.KeyValue) bool { return kv.Key == key }); i >= 0 {
		return kvs[i].Value, true
	}
	return "", false
}

func (kvs keyValues) without(keys ...string) keyValues {
	return slices.DeleteFunc(slices.Clone(kvs), func(kv footer.KeyValue) bool { return slices.Contains(keys, kv.Key) })
}

// with replaces a key's value, or adds the key.
func (kvs keyValues) with(key, value string) keyValues {
	return append(kvs.without(key), footer.KeyValue{Key: key, Value: value})
}

// withJSON is with for a value that was decoded from JSON, and so can be encoded.
func (kvs keyValues) withJSON(key string, value any) keyValues {
	return kvs.with(key, jsonText(value))
}

// object returns the JSON object that is a key's value, or nil if there is none.
func (kvs keyValues) object(key string) object {
	text, ok := kvs.get(key)
	if !ok {
		return nil
	}
	var decoded object
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	if decoder.Decode(&decoded) != nil {
		return nil
	}
	return decoded
}

func fromArrowMetadata(metadata arrow.Metadata) (kvs keyValues) {
	for i, key := range metadata.Keys() {
		kvs = append(kvs, footer.KeyValue{Key: key, Value: metadata.Values()[i]})
	}
	return kvs
}

func (kvs keyValues) toArrow() arrow.Metadata {
	var keys, values []string
	for _, kv := range kvs {
		keys, values = append(keys, kv.Key), append(values, kv.Value)
	}
	return arrow.NewMetadata(keys, values)
}

// allMetadata returns the footer's metadata, followed by the Arrow schema's. Some writers fill only one of the two.
func (s *schema) allMetadata() keyValues {
	if s.arrow == nil {
		return s.metadata
	}
	return slices.Concat(s.metadata, fromArrowMetadata(s.arrow.Metadata()))
}

// agreed returns the entries that are in all of the lists. Any other would say of some rows what was not said of them.
func agreed(lists []keyValues) keyValues {
	return slices.DeleteFunc(slices.Clone(lists[0]), func(kv footer.KeyValue) bool {
		return slices.ContainsFunc(lists[1:], func(other keyValues) bool { return !slices.Contains(other, kv) })
	})
}

// unionMetadata returns the metadata of a merge's outputs, but for the Arrow schema.
func unionMetadata(inputs []*schema) keyValues {
	lists := make([]keyValues, len(inputs))
	for i, input := range inputs {
		lists[i] = input.allMetadata()
	}
	var out keyValues
	for _, kv := range agreed(lists) {
		otherwise := func(input *schema) bool { return !input.countsRows(kv) }
		if _, repeated := out.get(kv.Key); !repeated && kv.Key != arrowKey && slices.ContainsFunc(inputs, otherwise) {
			out = append(out, kv)
		}
	}
	for _, union := range []func(keyValues, []*schema) keyValues{unionPandas, unionGeo, unionSparkSchema, unionSparkCalendar} {
		out = union(out, inputs)
	}
	return out
}

// Any word may come before a name that speaks of rows. Before a bare "count" or "length", it would say what else is counted.
var countName = regexp.MustCompile(`(?i)((^|[^a-z])(n|num|number.?of|total|file)?(row|record)|(?-i:Row|Record))(s|s?.?count)$` +
	`|(^|[.:/])((n|num|number.?of|total).?)?(count|length)$`)

// countsRows reports whether an entry gives the file's own count of rows, which would be false of a merged file.
func (s *schema) countsRows(kv footer.KeyValue) bool {
	return s.rows >= 0 && kv.Value == strconv.FormatInt(s.rows, 10) && countName.MatchString(kv.Key)
}

// object is decoded JSON. The functions that look into one return nil for a member that is missing or of another type.
type object = map[string]any

func objectAt(o object, key string) object {
	member, _ := o[key].(object)
	return member
}

func listAt(o object, key string) []any {
	member, _ := o[key].([]any)
	return member
}

// objectsByName indexes a list of objects by one of their members.
func objectsByName(list []any, nameKey string) map[string]object {
	byName := make(map[string]object, len(list))
	for _, entry := range list {
		o, _ := entry.(object)
		if name, ok := o[nameKey].(string); ok {
			byName[name] = o
		}
	}
	return byName
}

// jsonText is canonical: it has no spaces, and sorts the members of objects.
func jsonText(value any) string {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // What was decoded from JSON can be encoded.
	return strings.TrimSuffix(text.String(), "\n")
}

// columnEntries returns what the inputs' metadata say of each top-level column, in the order of the output's columns.
// An input that has the column, and says nothing of it, gives a nil entry.
func columnEntries(inputs []*schema, entriesOf func(*schema) map[string]object) (names []string, entries map[string][]object) {
	entries = map[string][]object{}
	for _, input := range inputs {
		own := entriesOf(input)
		for _, column := range input.root.children {
			if entries[column.Name] == nil {
				names = append(names, column.Name)
			}
			entries[column.Name] = append(entries[column.Name], own[column.Name])
		}
	}
	return names, entries
}

// sameMembers reports whether no object is nil, and all have equal values for the keys.
func sameMembers(objects []object, keys ...string) bool {
	for _, o := range objects {
		if o == nil || slices.ContainsFunc(keys, func(key string) bool { return !reflect.DeepEqual(o[key], objects[0][key]) }) {
			return false
		}
	}
	return true
}

// objectsOf returns each input's JSON object for a key of its metadata, and the first that is not nil.
func objectsOf(inputs []*schema, key string) (all []object, first object) {
	for _, input := range inputs {
		o := input.allMetadata().object(key)
		all = append(all, o)
		if first == nil {
			first = o
		}
	}
	return all, first
}
