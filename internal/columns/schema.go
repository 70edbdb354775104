package columns

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/quarrystone/tamp/internal/deepjson"
)

// MaxColumns is the most top-level columns of a table.
const MaxColumns = 10_000

// A Schema is a table's, or with no keys that of some rows. It is never changed.
type Schema struct {
	Keys
	Columns []*Field
	Traits
	// HasHabits is set for rows that pandas or polars reads otherwise once they are converted. Their writer's older files
	// then differ from them, and a worker of an earlier release would merge the two all the same.
	HasHabits bool
	// HasOlderLists is set for a file with a list in a layout that merges no longer write.
	HasOlderLists bool
	// isArrow is set for rows that are not yet in a file, and so have only the types that Arrow has.
	isArrow bool
	// chosenIDs is Options.FieldIDs.
	chosenIDs map[string]int32
}

// Traits are what a schema says of no one column.
type Traits struct {
	// Evolved is set once the table has had a change that workers of earlier releases would take for damage, or merge wrongly.
	// The catalog looks for it at the start of the text.
	Evolved bool `json:"evolved,omitempty"`
	// Dropped names cannot be used again, since files may still have them. Nor can an id up to RetiredID.
	Dropped   []string `json:"dropped,omitempty"`
	RetiredID int32    `json:"retired_id,omitempty"`
	// GeoVersion and Geometry are GeoParquet's version and primary column.
	GeoVersion   string `json:"geo_version,omitempty"`
	Geometry     string `json:"geometry,omitempty"`
	SparkVersion string `json:"spark_version,omitempty"`
	// Bounds are the columns that an admin chose to have bounds.
	Bounds []string `json:"bounds,omitempty"`
	// Widened says which kinds of column have.
	Widened Widening `json:"widened,omitempty"`
	// Noted is set if Widened and the chosen ids cover the table's whole life. The fourth release notes neither, and
	// leaves this out of any schema that it writes.
	Noted bool `json:"noted,omitempty"`
}

// A Widening is a set of those after which a number may have the hash that another had before.
type Widening byte

// These are the kinds of [Widening].
const (
	FromUint32 Widening = 1 << iota
	FromFloat32
)

func wideningOf(from, to Type) Widening {
	switch {
	case from == to:
	case from.Logical == "UINT32":
		return FromUint32
	case from.FloatBits() == 32:
		return FromFloat32
	}
	return 0
}

// MayHaveWidened is false only if no column of the table ever has, in one of those ways.
func (t *Traits) MayHaveWidened(from Widening) bool {
	return t.Widened&from == from || t.Evolved && !t.Noted
}

// supplement is TableSpec.schema.
type supplement struct {
	Traits
	// Fields go with the options' columns by position. A column that has none is open.
	Fields []entry `json:"fields,omitempty"`
}

// An entry that has only an id is stored as that number.
type entry struct {
	ID   int32 `json:"id"`
	Open bool  `json:"open,omitempty"`
	Details
	Fields []entry `json:"fields,omitempty"`
}

type plainEntry entry

// MarshalJSON implements [json.Marshaler].
func (e entry) MarshalJSON() ([]byte, error) {
	if !e.Open && e.Fields == nil && e.isDefault() {
		return strconv.AppendInt(nil, int64(e.ID), 10), nil
	}
	return appendJSON(nil, plainEntry(e)), nil
}

// UnmarshalJSON implements [json.Unmarshaler].
func (e *entry) UnmarshalJSON(text []byte) error {
	if id, err := strconv.ParseInt(string(text), 10, 32); err == nil {
		e.ID = int32(id)
		return nil
	}
	return deepjson.Read(text, e.read)
}

func (e *entry) read(r *deepjson.Reader) {
	if alone := r.Object((*plainEntry)(e), deepjson.Nested{"fields": func() { e.Fields = deepjson.List(r, (*entry).read) }}); alone != nil {
		number, _ := alone.(json.Number)
		id, err := strconv.ParseInt(string(number), 10, 32)
		if e.ID = int32(id); err != nil {
			r.Fail(fmt.Errorf("%.40v is no field's id", alone))
		}
	}
}

func (d *Details) isDefault() bool {
	return !d.Large && !d.Dictionary && !d.Date64 && !d.Seconds && !d.Nanos && d.Zone == "" && d.Metadata == nil &&
		d.Calendar == "" && d.Pandas == "" && !d.Guessed && d.PandasZone == "" && d.Geo == nil && d.Spark == nil
}

// Spec is what a table's spec has of its schema.
type Spec interface {
	GetFormatOptions() string
	GetSchema() string
}

// Load returns a table's schema. A field that has no id gets the one that the table's next change will store.
func Load(spec Spec) (*Schema, error) {
	s, err := LoadDeclaration(spec)
	if err != nil {
		return nil, err
	}
	return s.Numbered(), nil
}

// LoadDeclaration is Load for a spec that says what some rows need of a table. Its new fields may have no ids.
func LoadDeclaration(spec Spec) (*Schema, error) {
	options, err := Parse(spec.GetFormatOptions())
	if err != nil {
		return nil, err
	}
	var more supplement
	if err := decodeJSON(cmp.Or(spec.GetSchema(), "{}"), &more); err != nil {
		return nil, fmt.Errorf("its schema cannot be read: %w", err)
	}
	if len(more.Fields) > len(options.Columns) {
		return nil, errors.New("its schema has more columns than its format options")
	}
	s := &Schema{Keys: options.Keys, Traits: more.Traits, chosenIDs: options.FieldIDs}
	s.Noted = s.Noted || len(more.Fields) == 0 && !more.Evolved
	unused := maps.Clone(options.FieldIDs)
	for i, c := range options.Columns {
		f, err := ParseColumn(c.Name, c.Type)
		if err != nil {
			return nil, err
		}
		f.Open, f.mark, s.Columns = true, options.Marks[c.Name], append(s.Columns, f)
		if i < len(more.Fields) {
			f.Open = more.Fields[i].Open
			f.supply(&more.Fields[i])
		}
		if len(unused) == 0 {
			continue
		}
		// A name may have a dot in it, so two fields can have one path.
		f.Walk(func(path string, part *Field) {
			if id, ok := unused[path]; ok && part.ID == NoID {
				part.ID = id
			}
			delete(unused, path)
		})
	}
	return s, nil
}

func (f *Field) supply(e *entry) {
	f.ID, f.Details = e.ID, e.Details
	for i := range min(len(f.Fields), len(e.Fields)) {
		f.Fields[i].supply(&e.Fields[i])
	}
}

func (f *Field) entry() entry {
	e := entry{ID: f.ID, Open: f.Open, Details: f.Details}
	for _, part := range f.Fields {
		e.Fields = append(e.Fields, part.entry())
	}
	return e
}

// Texts returns the two that a table's spec has.
func (s *Schema) Texts() (formatOptions, schema string) {
	more := supplement{Traits: s.Traits}
	for _, c := range s.Columns {
		more.Fields = append(more.Fields, c.entry())
	}
	return s.closedToEarlierReaders(s.options().String()), jsonText(more)
}

func (s *Schema) options() *Options {
	options := &Options{Keys: s.Keys, Marks: map[string]string{}, FieldIDs: s.chosenIDs}
	for _, c := range s.Columns {
		options.Columns = append(options.Columns, Column{c.Name, cmp.Or(c.olderText, c.Text())})
		if c.mark != "" {
			options.Marks[c.Name] = c.mark
		}
	}
	return options
}

// Column returns nil if there is none of that name.
func (s *Schema) Column(name string) *Field {
	if i := slices.IndexFunc(s.Columns, func(c *Field) bool { return c.Name == name }); i >= 0 {
		return s.Columns[i]
	}
	return nil
}

// Only returns the schema of a file that has some of the columns. GeoParquet names one geometry as primary, so that
// comes along with any other.
func (s *Schema) Only(keep func(*Field) bool) *Schema {
	out := *s
	hasGeometry := slices.ContainsFunc(s.Columns, func(c *Field) bool { return c.Geo != nil && keep(c) })
	out.Columns = slices.DeleteFunc(slices.Clone(s.Columns), func(c *Field) bool {
		return !keep(c) && (!hasGeometry || c.Name != s.Geometry || c.Geo == nil)
	})
	return &out
}

// For returns the schema in which some rows that the table has admitted are written.
func (s *Schema) For(rows *Schema) *Schema {
	own := byName(rows.Columns)
	return s.Only(func(c *Field) bool { return own[c.Name] != nil })
}

// Numbered gives an id to each field that has none.
func (s *Schema) Numbered() *Schema {
	lacksID := func(f *Field) bool { return f.ID == NoID }
	if !slices.ContainsFunc(s.Columns, func(c *Field) bool { return c.has(lacksID) }) {
		return s
	}
	out, last := *s, s.lastID()
	out.Columns = slices.Clone(s.Columns)
	for i, c := range out.Columns {
		if !c.has(lacksID) {
			continue
		}
		out.Columns[i] = c.rebuilt(func(f *Field) {
			if lacksID(f) {
				last++
				f.ID = last
			}
		})
	}
	return &out
}

func (s *Schema) lastID() int32 {
	last := s.RetiredID
	for id := range s.paths() {
		if id <= maxChosenID {
			last = max(last, id)
		}
	}
	return last
}

// paths returns each id's.
func (s *Schema) paths() map[int32]string {
	paths := map[int32]string{}
	for _, c := range s.Columns {
		c.Walk(func(path string, f *Field) { paths[f.ID] = path })
	}
	delete(paths, NoID)
	return paths
}

// Drop returns the schema without some columns. One that was dropped before is passed over.
func (s *Schema) Drop(names []string) (*Schema, error) {
	live, gone := byName(s.Columns), setOf(s.Dropped)
	out := *s
	out.Dropped, out.chosenIDs = slices.Clone(s.Dropped), maps.Clone(s.chosenIDs)
	for _, name := range names {
		switch {
		case gone[name]:
			continue
		case live[name] == nil:
			return nil, fmt.Errorf("it has no column %q", name)
		case s.isKey(name), s.ties(name):
			return nil, fmt.Errorf("column %q gives rows their order or their cell, so it cannot be dropped", name)
		}
		gone[name], out.Dropped = true, append(out.Dropped, name)
		live[name].Walk(func(path string, _ *Field) { delete(out.chosenIDs, path) })
	}
	if len(out.Dropped) == len(s.Dropped) {
		return s, nil
	}
	out.Evolved, out.RetiredID = true, s.lastID()
	out.Columns = slices.DeleteFunc(slices.Clone(s.Columns), func(c *Field) bool { return gone[c.Name] })
	out.Bounds = slices.DeleteFunc(slices.Clone(s.Bounds), func(name string) bool { return gone[name] })
	if gone[s.Geometry] {
		out.Geometry = ""
		if i := slices.IndexFunc(out.Columns, func(c *Field) bool { return c.Geo != nil }); i >= 0 {
			out.Geometry = out.Columns[i].Name
		}
	}
	return &out, nil
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}
