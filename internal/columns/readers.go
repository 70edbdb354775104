package columns

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"
)

// Three readers keep a description of all the columns in a file's metadata. A schema takes from each what it says of a
// column, and writes the whole anew, so that it stays true as columns come and go.

// GeoKey is GeoParquet's metadata.
const GeoKey = "geo"

// IsReadersKey reports whether an entry of a file's metadata follows from its schema.
func IsReadersKey(key string) bool {
	return key == ArrowKey || key == PandasKey || key == GeoKey || strings.HasPrefix(key, sparkPrefix)
}

// Describe returns the schema of some rows. It takes over their columns, which have their types and Arrow's details,
// and adds what the rows' metadata says of them.
func Describe(fields []*Field, metadata map[string]string) (*Schema, error) {
	s := &Schema{Columns: fields, Traits: Traits{SparkVersion: metadata[sparkVersionKey]}}
	pandas := objectsByName(member[[]any](objectOf(metadata[PandasKey]), "columns"), "field_name")
	spark := objectsByName(member[[]any](objectOf(metadata[sparkSchemaKey]), "fields"), "name")
	geo := objectOf(metadata[GeoKey])
	for _, c := range fields {
		c.Pandas, c.PandasZone, c.Spark = c.pandasFlavour(pandas[c.Name]), c.pandasZone(pandas[c.Name]), sparkEntry(spark[c.Name])
		if c.Geo = geoEntry(member[object](member[object](geo, "columns"), c.Name)); c.Geo != nil {
			if c.Untyped() && c.Geo["encoding"] == "WKB" {
				c.Type = Type{Physical: "BYTE_ARRAY"}
			}
			if s.Geometry == "" || c.Name == geo["primary_column"] {
				s.GeoVersion, s.Geometry = member[string](geo, "version"), c.Name
			}
		}
		if err := c.settle(metadata); err != nil {
			return nil, err
		}
	}
	named := byName(fields)
	s.HasHabits = FrameOf(metadata[PandasKey], func(name string) bool { return named[name] != nil }).Layout() != ""
	if len(named) < len(fields) {
		return nil, fmt.Errorf("two columns are named %q; rename one", repeatedName(fields))
	}
	return s, nil
}

func repeatedName(fields []*Field) string {
	named := byName(fields)
	return fields[slices.IndexFunc(fields, func(f *Field) bool { return named[f.Name] != f })].Name
}

// settle completes a column of some rows, and refuses one that no table can have.
func (f *Field) settle(metadata map[string]string) (err error) {
	f.normalize(false, false)
	f.Walk(func(path string, part *Field) {
		part.Calendar = part.calendarIn(metadata)
		switch {
		case !utf8.ValidString(part.Name) || !utf8.ValidString(part.Type.Arguments+part.Zone+part.Calendar):
			err = fmt.Errorf("the name or the type of column %q is not UTF-8", path)
		case part.Kind == Struct && len(part.Fields) == 0:
			err = fmt.Errorf("column %q has no fields", path)
		case part.Kind == Map && part.Fields[0].Untyped():
			err = fmt.Errorf("column %q is a map whose keys have no type; cast it to one whose keys have", path)
		case !part.Type.holdsItsDigits():
			err = fmt.Errorf("column %q is %s, a decimal that Parquet does not allow; write it with another library", path, part.Type)
		case len(byName(part.Fields)) < len(part.Fields):
			err = fmt.Errorf("column %q has a struct with two fields named %q; rename one", path, repeatedName(part.Fields))
		case part.Kind == Struct && part.Type.Logical == "VARIANT" && len(part.Fields) > 2:
			err = fmt.Errorf("column %q is a shredded VARIANT, whose layout follows each file's values; store it as JSON text", path)
		case part.Kind == Struct && part.Type.Logical != "" && part.Type.Logical != "VARIANT":
			err = fmt.Errorf("column %q is a %s that is not laid out as Parquet defines one; write it with another library", path, part.Type.Logical)
		}
	})
	if _, unreadable := ParseColumn(f.Name, f.Text()); err == nil && unreadable != nil {
		err = fmt.Errorf("%w, or is nested over %d levels deep, of which each list takes two", unreadable, MaxDepth)
	}
	f.mark, f.olderText = f.markText(), ""
	return err
}

// Metadata returns the readers' entries for a file that has this schema.
func (s *Schema) Metadata() map[string]string {
	metadata, _ := s.calendarKeys() // Admit has refused calendars that fit in no one file.
	for key, described := range map[string]object{PandasKey: s.pandasMetadata(), GeoKey: s.geoMetadata(), sparkSchemaKey: s.sparkSchema()} {
		if described != nil {
			metadata[key] = jsonText(described)
		}
	}
	return metadata
}

// geoEntry leaves out what is true only of one file's rows. An empty list of types means "any".
func geoEntry(column object) object {
	if column == nil {
		return nil
	}
	column = maps.Clone(column)
	delete(column, "bbox")
	delete(column, "orientation")
	column["geometry_types"] = []any{}
	return column
}

func (s *Schema) geoMetadata() object {
	described := object{}
	for _, c := range s.Columns {
		if c.Geo != nil {
			described[c.Name] = c.Geo
		}
	}
	if len(described) == 0 {
		return nil
	}
	primary := s.Geometry
	if described[primary] == nil {
		primary = slices.Min(slices.Collect(maps.Keys(described)))
	}
	return object{"version": cmp.Or(s.GeoVersion, "1.0.0"), "primary_column": primary, "columns": described}
}

// geoMark names the encoding, the coordinate system and the kind of edges.
func geoMark(column object) string {
	if column == nil {
		return ""
	}
	system := "OGC:CRS84"
	if crs, given := column["crs"]; given {
		system = coordinateSystem(crs)
	}
	mark := fmt.Sprintf("geo %v %s %s", column["encoding"], system, cmp.Or(member[string](column, "edges"), "planar"))
	if epoch := column["epoch"]; epoch != nil {
		mark += " " + jsonText(epoch)
	}
	return mark
}

// coordinateSystem goes by a system's code if it has one, since releases of PROJ describe one system in different words.
func coordinateSystem(crs any) string {
	described, _ := crs.(object)
	if text, ok := crs.(string); ok {
		described = objectOf(text)
	}
	if id := member[object](described, "id"); id != nil {
		return fmt.Sprintf("%v:%v", id["authority"], id["code"])
	}
	return jsonText(crs)
}
