// Package deepjson decodes types that contain themselves, in one pass. With encoding/json alone, an UnmarshalJSON
// method is given the rest of the text at each level, so the cost is the size times the depth.
package deepjson

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// MaxDepth counts objects. No schema that a table may have is as deep.
const MaxDepth = 128

// A Reader keeps its first error, and reads nothing after that.
type Reader struct {
	in    *json.Decoder
	depth int
	err   error
}

// Read has a function read the value that a text starts with.
func Read(text []byte, value func(*Reader)) error {
	r := &Reader{in: decoderOf(text)}
	value(r)
	return r.err
}

func decoderOf(text []byte) *json.Decoder {
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	return d
}

// Fail ignores nil.
func (r *Reader) Fail(err error) { r.err = cmp.Or(r.err, err) }

func (r *Reader) token() (next json.Token) {
	if r.err == nil {
		next, r.err = r.in.Token()
	}
	return next
}

// Nested has a function that reads each member which may contain its own type.
type Nested map[string]func()

// readerOf ignores case, as encoding/json would.
func (n Nested) readerOf(key string) func() {
	for name, read := range n {
		if strings.EqualFold(name, key) {
			return read
		}
	}
	return nil
}

// Object reads one, and decodes the members that are not nested into flat. It returns any string, number or truth value that it finds instead.
func (r *Reader) Object(flat any, nested Nested) (instead json.Token) {
	switch first := r.token(); {
	case first == json.Delim('['):
		r.Fail(errors.New("it has a list in the place of an object"))
	case first != json.Delim('{'):
		return first
	case r.depth == MaxDepth:
		r.Fail(fmt.Errorf("it is nested over %d levels deep", MaxDepth))
	default:
		r.depth++
		r.Fail(decoderOf(r.members(nested)).Decode(flat))
		r.depth--
	}
	return nil
}

// members returns an object of those that are not nested.
func (r *Reader) members(nested Nested) []byte {
	flat := []byte{'{'}
	for r.err == nil && r.in.More() {
		key, _ := r.token().(string)
		if read := nested.readerOf(key); read != nil {
			read()
			continue
		}
		var value json.RawMessage
		quoted, err := json.Marshal(key)
		r.Fail(cmp.Or(err, r.in.Decode(&value)))
		flat = fmt.Appendf(flat, "%s:%s,", quoted, value)
	}
	r.token()
	return append(bytes.TrimSuffix(flat, []byte{','}), '}')
}

// List reads one, or null, which gives nil.
func List[T any](r *Reader, item func(*T, *Reader)) (items []T) {
	if first := r.token(); first == nil {
		return nil
	} else if first != json.Delim('[') {
		r.Fail(errors.New("it has another value in the place of a list"))
	}
	for items = []T{}; r.err == nil && r.in.More(); item(&items[len(items)-1], r) {
		var empty T
		items = append(items, empty)
	}
	r.token()
	return items
}
