package columns

import "slices"

// An INT96 time has no unit of its own. Only an Arrow schema gives it one, and most writers of INT96 store none.

// Int96Units says for the path of each INT96 leaf whether it is read in nanoseconds, and not in microseconds.
func (s *Schema) Int96Units() map[string]bool {
	nanos := map[string]bool{}
	for _, c := range s.Columns {
		c.Walk(func(path string, f *Field) {
			if f.Type.Physical == "INT96" {
				nanos[path] = f.Nanos
			}
		})
	}
	return nanos
}

// WithInt96Units returns the schema with other units for some paths, which are given as by [Schema.Int96Units].
func (s *Schema) WithInt96Units(nanos map[string]bool) *Schema {
	if len(nanos) == 0 {
		return s
	}
	out := *s
	out.Columns = slices.Clone(s.Columns)
	for i, c := range out.Columns {
		if !c.has(func(f *Field) bool { return f.Type.Physical == "INT96" }) {
			continue
		}
		out.Columns[i] = c.rebuilt(func(*Field) {})
		out.Columns[i].Walk(func(path string, f *Field) {
			if unit, given := nanos[path]; given && f.Type.Physical == "INT96" {
				f.Nanos = unit
			}
		})
	}
	return &out
}
