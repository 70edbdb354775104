package columns

import (
	"regexp"
	"slices"
	"strings"
)

const (
	required = " NOT NULL"
	repeated = " REPEATED"
	// maxDepth is above that of any file that can be read.
	maxDepth = 128
)

// A dataType is a parsed type text, as format/parquet/README.md defines it.
type dataType struct {
	// head is all of a leaf's text, or what comes before a group's "<".
	head string
	// fields of a list or a map have no names. A struct's names keep their quotes and the space after them.
	fields []field
	// suffix is empty if the type is nullable.
	suffix string
}

type field struct {
	name string
	dataType
}

var (
	headPattern   = regexp.MustCompile(`^(?:[^<>(), ]|\((?:[^()"]|"(?:[^"\\]|\\.)*")*\))+`)
	namePattern   = regexp.MustCompile(`^"(?:[^"]|"")*" `)
	suffixPattern = regexp.MustCompile(`^(?:` + required + `|` + repeated + `)`)
)

// parser consumes a text from its start.
type parser struct {
	rest   string
	failed bool
}

func parseType(text string) (_ dataType, ok bool) {
	p := parser{rest: text}
	t := p.dataType(0)
	return t, !p.failed && p.rest == ""
}

func (p *parser) take(pattern *regexp.Regexp) string {
	match := pattern.FindString(p.rest)
	p.rest = p.rest[len(match):]
	return match
}

func (p *parser) skip(prefix string) (found bool) {
	p.rest, found = strings.CutPrefix(p.rest, prefix)
	return found
}

func (p *parser) dataType(depth int) dataType {
	t := dataType{head: p.take(headPattern)}
	p.failed = p.failed || t.head == "" || depth > maxDepth
	for more := p.skip("<"); more && !p.failed; more = p.skip(", ") {
		name := p.take(namePattern)
		t.fields = append(t.fields, field{name, p.dataType(depth + 1)})
	}
	if t.fields != nil {
		closed := p.skip(">")
		p.failed = p.failed || !closed
	}
	t.suffix = p.take(suffixPattern)
	return t
}

func (t dataType) String() string {
	if t.fields == nil {
		return t.head + t.suffix
	}
	texts := make([]string, len(t.fields))
	for i, f := range t.fields {
		texts[i] = f.name + f.String()
	}
	return t.head + "<" + strings.Join(texts, ", ") + ">" + t.suffix
}

// untyped reports whether a text is the type of a column that has had only nulls.
func untyped(text string) bool { return strings.HasSuffix(text, "/NULL") }

func nullable(text string) bool {
	return !strings.HasSuffix(text, required) && !strings.HasSuffix(text, repeated)
}

// widenText returns the narrowest type that holds the values of both, in the table's spelling where they are one type.
func widenText(table, file string) (_ string, ok bool) {
	if table == file {
		return table, true
	}
	a, parsedA := parseType(table)
	b, parsedB := parseType(file)
	if !parsedA || !parsedB {
		return "", false
	}
	wider, ok := widen(a, b)
	return wider.String(), ok
}

func widen(a, b dataType) (wider dataType, ok bool) {
	switch {
	case (a.suffix == repeated) != (b.suffix == repeated):
	case untyped(b.head):
		wider, ok = a, true
	case untyped(a.head):
		wider, ok = b, true
	default:
		wider.head, ok = widenHead(a.head, b.head)
		if ok {
			wider.fields, ok = widenFields(a.fields, b.fields, a.head == "STRUCT")
		}
	}
	wider.suffix = ""
	if a.suffix == b.suffix {
		wider.suffix = a.suffix
	}
	return wider, ok
}

func widenHead(a, b string) (_ string, ok bool) {
	_, annotationA, _ := strings.Cut(a, "/")
	_, annotationB, _ := strings.Cut(b, "/")
	switch {
	case a == b, annotationA == annotationB && strings.HasPrefix(annotationA, "DECIMAL("):
		return a, true
	case a == "LIST" && strings.HasPrefix(b, "LIST("), b == "LIST" && strings.HasPrefix(a, "LIST("):
		return "LIST", true
	}
	return "", false
}

// widenFields matches a plain struct's fields by name, and lets either side lack nullable ones. Other groups must
// have the same parts.
func widenFields(a, b []field, isStruct bool) (wider []field, ok bool) {
	if !isStruct && !slices.EqualFunc(a, b, func(x, y field) bool { return x.name == y.name }) {
		return nil, false
	}
	unmatched := slices.Clone(b)
	for _, f := range a {
		ok = f.suffix == ""
		if i := slices.IndexFunc(unmatched, func(other field) bool { return other.name == f.name }); i >= 0 {
			f.dataType, ok = widen(f.dataType, unmatched[i].dataType)
			unmatched = slices.Delete(unmatched, i, i+1)
		}
		if !ok {
			return nil, false
		}
		wider = append(wider, f)
	}
	for _, f := range unmatched {
		if f.suffix != "" || slices.ContainsFunc(wider, func(other field) bool { return foldCase(other.name) == foldCase(f.name) }) {
			return nil, false
		}
		wider = append(wider, f)
	}
	return wider, true
}
