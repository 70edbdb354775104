package parquet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// geoKey is GeoParquet's metadata.
const geoKey = "geo"

func geoColumns(metadata keyValues) map[string]object {
	described := map[string]object{}
	all := objectAt(metadata.object(geoKey), "columns")
	for name := range all {
		if column := objectAt(all, name); column != nil {
			described[name] = column
		}
	}
	return described
}

// geoMarks names the encoding, the coordinate system and the kind of edges of each geometry column.
func geoMarks(metadata keyValues) map[string]string {
	marks := map[string]string{}
	for name, column := range geoColumns(metadata) {
		system := "OGC:CRS84"
		if crs, given := column["crs"]; given {
			system = jsonText(crs)
		}
		// Releases of PROJ describe one system in different words, so its code is used where it has one.
		if id := objectAt(objectAt(column, "crs"), "id"); id != nil {
			system = fmt.Sprintf("%v:%v", id["authority"], id["code"])
		}
		edges, _ := column["edges"].(string)
		marks[name] = fmt.Sprintf("geo %v %s %s", column["encoding"], system, cmp.Or(edges, "planar"))
		if epoch := column["epoch"]; epoch != nil {
			marks[name] += " " + jsonText(epoch)
		}
	}
	return marks
}

// unionGeo leaves out bounding boxes, by which readers skip files: each is of one input's rows.
func unionGeo(out keyValues, inputs []*schema) keyValues {
	_, first := objectsOf(inputs, geoKey)
	if first == nil {
		return out
	}
	_, entries := columnEntries(inputs, func(s *schema) map[string]object { return geoColumns(s.allMetadata()) })
	described := object{}
	for name, columns := range entries {
		if columns = ofTyped(columns, name, inputs); len(columns) == 0 || !sameMembers(columns, "encoding") {
			continue
		}
		column := maps.Clone(columns[0])
		delete(column, "bbox")
		for _, key := range []string{"orientation", "covering"} {
			if !sameMembers(columns, key) {
				delete(column, key)
			}
		}
		column["geometry_types"] = unionGeometryTypes(columns)
		described[name] = column
	}
	geo := maps.Clone(first)
	geo["columns"] = described
	return out.withJSON(geoKey, geo)
}

// ofTyped takes an entry for each input that has a column, and leaves out those of inputs in which it has the type NULL.
// If it has that type in all, the entries that describe it are kept.
func ofTyped(entries []object, name string, inputs []*schema) (typed []object) {
	described := slices.DeleteFunc(slices.Clone(entries), func(entry object) bool { return entry == nil })
	for _, input := range inputs {
		if n := input.column(name); n != nil {
			if !n.untyped() {
				typed = append(typed, entries[0])
			}
			entries = entries[1:]
		}
	}
	if len(typed) == 0 {
		return described
	}
	return typed
}

// unionGeometryTypes returns an empty list, which means "any", if an input has one.
func unionGeometryTypes(columns []object) []string {
	types := []string{}
	for _, column := range columns {
		own := listAt(column, "geometry_types")
		if len(own) == 0 {
			return []string{}
		}
		for _, name := range own {
			types = append(types, fmt.Sprint(name))
		}
	}
	slices.Sort(types)
	return slices.Compact(types)
}
