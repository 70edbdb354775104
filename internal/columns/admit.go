package columns

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Admit adds a new file's columns to the table's and widens their types, unless the file could not be merged with the table's others.
// After an error, the options are as they were.
func (o *Options) Admit(file *Options) error {
	wider := o.Clone()
	wider.Marks = map[string]string{}
	for _, c := range o.Columns {
		if !untyped(c.Type) {
			wider.Marks[c.Name] = o.Marks[c.Name]
		}
	}
	if err := wider.AdmitStored(file); err != nil {
		return err
	}
	if err := cmp.Or(checkCase(o.Columns, wider.Columns[len(o.Columns):]), wider.checkFixedSizes(o.Columns, file.Columns)); err != nil {
		return err
	}
	maps.DeleteFunc(wider.Marks, func(_, mark string) bool { return mark == "" })
	*o = *wider
	return nil
}

// AdmitStored is Admit for the inputs of a merge. Files may have been stored before their marks were declared, so
// a column that has no entry in Marks takes that of the first file. After an error, discard the options.
func (o *Options) AdmitStored(file *Options) error {
	if err := o.admitTypes(file.Columns); err != nil {
		return err
	}
	if err := o.admitMarks(file); err != nil {
		return err
	}
	return o.admitFieldIDs(file.FieldIDs)
}

func (o *Options) admitTypes(file List) error {
	first, unmatched := len(o.Columns) == 0, file.types()
	for i, declared := range o.Columns {
		text, ok := unmatched[declared.Name]
		delete(unmatched, declared.Name)
		if !ok && !nullable(declared.Type) {
			return fmt.Errorf("it lacks column %q, which is %s in the table", declared.Name, declared.Type)
		}
		if !ok {
			continue
		}
		// A decimal's key depends on whether it is stored as an integer.
		otherKeys := slices.Contains(o.SortBy, declared.Name) && !untyped(declared.Type) &&
			strings.HasPrefix(text, "INT") != strings.HasPrefix(declared.Type, "INT")
		o.Columns[i].Type, ok = widenText(declared.Type, text)
		if !ok || otherKeys {
			return fmt.Errorf("its column %q is %s, but the table's is %s; cast the column", declared.Name, text, declared.Type)
		}
	}
	for _, c := range file {
		if _, isNew := unmatched[c.Name]; !isNew {
			continue
		}
		if !first && !nullable(c.Type) {
			return fmt.Errorf("its new column %q is %s, but earlier rows have no value for it; make it nullable", c.Name, c.Type)
		}
		o.Columns = append(o.Columns, c)
	}
	return nil
}

// checkFixedSizes refuses to add or leave out a column such as a tensor. Its mark needs a list of fixed size, in which
// pyarrow cannot read a null.
func (o *Options) checkFixedSizes(table, file List) error {
	inTable, inFile := table.types(), file.types()
	lacks := func(types map[string]string, name string) bool { return types[name] == "" || untyped(types[name]) }
	for _, c := range o.Columns {
		if len(table) > 0 && o.Marks[c.Name] != "" && strings.Contains(c.Type, "LIST(") && (lacks(inTable, c.Name) || lacks(inFile, c.Name)) {
			return fmt.Errorf("column %q must be in every file of the table, since a list of fixed size cannot be null", c.Name)
		}
	}
	return nil
}

func (o *Options) admitMarks(file *Options) error {
	if o.Marks == nil {
		o.Marks = map[string]string{}
	}
	for _, c := range file.Columns {
		if untyped(c.Type) {
			continue
		}
		mark := file.Marks[c.Name]
		if declared, ok := o.Marks[c.Name]; ok && declared != mark {
			return fmt.Errorf("its column %q has %s, but the table's has %s, so their stored values do not mean the same; "+
				"write the column as the table's other files do, or give it a new name", c.Name, describeMark(mark), describeMark(declared))
		}
		o.Marks[c.Name] = mark
	}
	return nil
}

func describeMark(mark string) string {
	if mark == "" {
		return "no mark"
	}
	return fmt.Sprintf("the mark %q", mark)
}

// admitFieldIDs keeps paths and ids one to one. Merges match columns by name, and some readers match them by id.
func (o *Options) admitFieldIDs(file map[string]int32) error {
	if len(file) == 0 {
		return nil
	}
	if o.FieldIDs == nil {
		o.FieldIDs = map[string]int32{}
	}
	paths := make(map[int32]string, len(o.FieldIDs))
	for path, id := range o.FieldIDs {
		paths[id] = path
	}
	for _, path := range slices.Sorted(maps.Keys(file)) {
		id := file[path]
		if declared, ok := o.FieldIDs[path]; ok && declared != id {
			return fmt.Errorf("its column %q has field id %d, but the table's has %d; give a new column a new name", path, id, declared)
		}
		if other, ok := paths[id]; ok && other != path {
			return fmt.Errorf("its column %q has field id %d, which belongs to %q; a column cannot be renamed", path, id, other)
		}
		o.FieldIDs[path], paths[id] = id, path
	}
	return nil
}

// checkCase refuses names that DuckDB and Spark would take for one column.
func checkCase(declared, added List) error {
	if len(added) == 0 {
		return nil
	}
	names := map[string]string{}
	for _, c := range declared {
		names[foldCase(c.Name)] = c.Name
	}
	for _, c := range added {
		if other, taken := names[foldCase(c.Name)]; taken {
			return fmt.Errorf("its column %q differs from %q only in case, which SQL engines ignore; rename it", c.Name, other)
		}
		names[foldCase(c.Name)] = c.Name
	}
	return nil
}

func foldCase(name string) string {
	return strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, name)
}
