package columns

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const (
	required = " NOT NULL"
	repeated = " REPEATED"
	// MaxDepth bounds the levels of a column, of which a list or a map takes two, so that each fits in a byte.
	MaxDepth = 100
)

// Text names a field's type as format/parquet/README.md does.
func (f *Field) Text() string {
	var text strings.Builder
	f.writeText(&text)
	return text.String()
}

func (f *Field) writeText(text *strings.Builder) {
	switch f.Kind {
	case Leaf:
		text.WriteString(f.Type.String())
	case List:
		text.WriteString("LIST")
		if f.Size > 0 {
			fmt.Fprintf(text, "(%d)", f.Size)
		}
	case Map:
		text.WriteString("MAP")
	case Struct:
		text.WriteString("STRUCT" + f.Type.String())
	}
	separator := "<"
	for _, part := range f.Fields {
		text.WriteString(separator)
		if separator = ", "; f.Kind == Struct {
			text.WriteString(`"` + strings.ReplaceAll(part.Name, `"`, `""`) + `" `)
		}
		part.writeText(text)
	}
	if f.Kind != Leaf {
		text.WriteString(">")
	}
	if !f.Nullable {
		text.WriteString(required)
	}
}

// ParseColumn reads a type text. A list in an older layout becomes a standard one.
func ParseColumn(name, text string) (*Field, error) {
	p := parser{rest: text}
	f, _ := p.field(name, 1)
	if p.failed || p.rest != "" {
		return nil, fmt.Errorf("column %q has the type %.200q, which is not understood", name, text)
	}
	if p.hasOlderList {
		f.olderText = text
	}
	return f, nil
}

// parser consumes a text from its start.
type parser struct {
	rest                 string
	failed, hasOlderList bool
}

func (p *parser) skip(prefix string) (found bool) {
	p.rest, found = strings.CutPrefix(p.rest, prefix)
	return found
}

func (p *parser) require(holds bool) { p.failed = p.failed || !holds }

func (p *parser) word() string {
	rest := strings.TrimLeft(p.rest, "ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_")
	word := p.rest[:len(p.rest)-len(rest)]
	p.rest = rest
	return word
}

// arguments takes what is in brackets, if any follow. A bracket inside quotes does not count.
func (p *parser) arguments() string {
	if !p.skip("(") {
		return ""
	}
	for i, quoted := 0, false; i < len(p.rest); i++ {
		switch c := p.rest[i]; {
		case c == '\\' && quoted:
			i++
		case c == '"':
			quoted = !quoted
		case c == ')' && !quoted:
			inside := p.rest[:i]
			p.rest = p.rest[i+1:]
			p.require(inside != "")
			return inside
		}
	}
	p.failed = true
	return ""
}

// size is 0 if none follows.
func (p *parser) size() int32 {
	digits := p.arguments()
	n, err := strconv.ParseInt(digits, 10, 32)
	p.require(digits == "" || err == nil && n > 0)
	return int32(n)
}

func (p *parser) name() string {
	var name strings.Builder
	p.require(p.skip(`"`))
	for more := true; more && !p.failed; {
		before, after, found := strings.Cut(p.rest, `"`)
		p.require(found)
		name.WriteString(before)
		p.rest = after
		if more = p.skip(`"`); more {
			name.WriteByte('"')
		}
	}
	p.require(p.skip(" "))
	return name.String()
}

var partNames = map[Kind][]string{List: {"element"}, Map: {"key", "value"}}

// field reports whether the text was of a repeated one, which it makes a list.
func (p *parser) field(name string, depth int) (_ *Field, wasRepeated bool) {
	f := &Field{Name: name, ID: NoID}
	p.require(depth <= MaxDepth)
	switch word := p.word(); word {
	case "LIST":
		f.Kind, f.Size = List, p.size()
		p.parts(f, depth+2)
	case "MAP":
		f.Kind = Map
		// Earlier releases let a file declare keys that may be null.
		if p.parts(f, depth+2); !p.failed {
			f.Fields[0].Nullable = false
		}
	case "STRUCT":
		if f.Kind = Struct; p.skip("/") {
			f.Type.Logical = p.word()
		}
		// The repeated child of such a list is itself the element.
		if repeats := p.parts(f, depth+1); repeats && len(f.Fields) == 1 && f.Type.Logical == "LIST" {
			f.Kind, f.Type, f.Fields = List, Type{}, f.Fields[0].Fields
		}
	default:
		f.Type = Type{Physical: word, Length: p.size()}
		if p.skip("/") {
			f.Type.Logical, f.Type.Arguments = p.word(), p.arguments()
		}
		p.require(f.Type.isValid())
	}
	if p.skip(repeated) {
		f.Name, p.hasOlderList = "element", true
		return &Field{Name: name, ID: NoID, Kind: List, Fields: []*Field{f}}, true
	}
	f.Nullable = !p.skip(required)
	return f, false
}

func (p *parser) parts(f *Field, depth int) (lastRepeats bool) {
	names := partNames[f.Kind]
	p.require(p.skip("<"))
	for more := true; more && !p.failed; more = p.skip(", ") {
		var name string
		if len(f.Fields) < len(names) {
			name = names[len(f.Fields)]
		} else {
			name = p.name()
		}
		var part *Field
		part, lastRepeats = p.field(name, depth)
		f.Fields = append(f.Fields, part)
	}
	p.require(p.skip(">") && (names == nil || len(f.Fields) == len(names)) && len(byName(f.Fields)) == len(f.Fields))
	return lastRepeats
}

// physicalTypes has those on which each logical type may stand.
var physicalTypes = map[string][]string{
	"": {"BOOLEAN", "INT32", "INT64", "INT96", "FLOAT", "DOUBLE", "BYTE_ARRAY", "FIXED"},

	"INT8": {"INT32"}, "INT16": {"INT32"}, "UINT8": {"INT32"}, "UINT16": {"INT32"}, "UINT32": {"INT32"}, "UINT64": {"INT64"},
	"DATE": {"INT32"}, "TIME": {"INT32", "INT64"}, "TIMESTAMP": {"INT64"}, "DURATION": {"INT64"},
	"DECIMAL": {"INT32", "INT64", "FIXED", "BYTE_ARRAY"}, "UUID": {"FIXED"}, "FLOAT16": {"FIXED"}, "INTERVAL": {"FIXED"},
	"STRING": {"BYTE_ARRAY"}, "ENUM": {"BYTE_ARRAY"}, "JSON": {"BYTE_ARRAY"}, "BSON": {"BYTE_ARRAY"},
	"GEOMETRY": {"BYTE_ARRAY"}, "GEOGRAPHY": {"BYTE_ARRAY"},
}

var fixedLengths = map[string]int32{"FLOAT16": 2, "INTERVAL": 12, "UUID": 16}

func (t Type) isValid() bool {
	logical := t.Logical
	if logical == "NULL" {
		logical = ""
	}
	unit, _ := t.Clock()
	precision, _ := t.Decimal()
	switch length := fixedLengths[logical]; {
	case !slices.Contains(physicalTypes[logical], t.Physical), (t.Physical == "FIXED") != (t.Length > 0), length > 0 && t.Length != length:
		return false
	case logical == "DURATION":
		return slices.Contains([]string{"s", "ms", "us", "ns"}, t.Arguments)
	case logical == "TIME", logical == "TIMESTAMP":
		return slices.Contains([]string{"MILLIS", "MICROS", "NANOS"}, unit) && (t.Physical == "INT32") == (logical == "TIME" && unit == "MILLIS")
	case logical == "DECIMAL":
		return precision > 0
	}
	return t.Arguments == "" || strings.HasPrefix(logical, "GEO")
}
