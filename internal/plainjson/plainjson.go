// Package plainjson writes the JSON of listings, for the command line and for the HTTP API.
package plainjson

import (
	"encoding/base64"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Append writes what protojson would with UseProtoNames and EmitDefaultValues, in a fifth of the time, which matters for a
// listing of a million files. It knows only the kinds of field that runs have, and reports false if it meets another.
func Append(text []byte, message protoreflect.Message) (_ []byte, ok bool) {
	text = append(text, '{')
	fields, empty := message.Descriptor().Fields(), len(text)
	for i := range fields.Len() {
		field := fields.Get(i)
		if field.HasPresence() && !message.Has(field) {
			continue
		}
		if len(text) > empty {
			text = append(text, ',')
		}
		text = append(append(append(text, '"'), field.Name()...), `":`...)
		if field.IsList() {
			text, ok = appendList(text, field, message.Get(field).List())
		} else {
			text, ok = appendValue(text, field, message.Get(field))
		}
		if !ok {
			return text, false
		}
	}
	return append(text, '}'), true
}

func appendList(text []byte, field protoreflect.FieldDescriptor, list protoreflect.List) (_ []byte, ok bool) {
	text = append(text, '[')
	for i := range list.Len() {
		if i > 0 {
			text = append(text, ',')
		}
		if text, ok = appendValue(text, field, list.Get(i)); !ok {
			return text, false
		}
	}
	return append(text, ']'), true
}

func appendValue(text []byte, field protoreflect.FieldDescriptor, value protoreflect.Value) ([]byte, bool) {
	switch kind := field.Kind(); {
	case kind == protoreflect.StringKind:
		text, err := jsontext.AppendQuote(text, value.String())
		return text, err == nil
	case kind == protoreflect.BoolKind:
		return strconv.AppendBool(text, value.Bool()), true
	case kind == protoreflect.BytesKind:
		return append(base64.StdEncoding.AppendEncode(append(text, '"'), value.Bytes()), '"'), true
	case kind == protoreflect.Int64Kind:
		return append(strconv.AppendInt(append(text, '"'), value.Int(), 10), '"'), true
	case kind == protoreflect.Uint64Kind || kind == protoreflect.Fixed64Kind:
		return append(strconv.AppendUint(append(text, '"'), value.Uint(), 10), '"'), true
	case kind == protoreflect.Uint32Kind || kind == protoreflect.Fixed32Kind:
		return strconv.AppendUint(text, value.Uint(), 10), true
	case kind == protoreflect.MessageKind && !field.IsMap() && field.Message().ParentFile().Package() == "tamp.v1":
		return Append(text, value.Message())
	}
	return text, false
}
