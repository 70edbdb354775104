package columns

import (
	"encoding/json"
	"strings"
)

// object is decoded JSON. The functions that look into one return nil for a member that is missing or of another type.
type object = map[string]any

func decodeJSON(text string, into any) error {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	return decoder.Decode(into)
}

// objectOf returns nil for a text that is no JSON object.
func objectOf(text string) (decoded object) {
	if text == "" || decodeJSON(text, &decoded) != nil {
		return nil
	}
	return decoded
}

func member[T any](o object, key string) T {
	value, _ := o[key].(T)
	return value
}

// objectsByName indexes a list of objects by one of their members.
func objectsByName(list []any, nameKey string) map[string]object {
	named := make(map[string]object, len(list))
	for _, item := range list {
		o, _ := item.(object)
		if name, ok := o[nameKey].(string); ok {
			named[name] = o
		}
	}
	return named
}

// jsonText is canonical: it has no spaces, and sorts the members of objects.
func jsonText(value any) string { return string(appendJSON(nil, value)) }
