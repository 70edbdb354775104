package columns

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Writers in other languages and of earlier releases declare columns by replacing a table's format options. An admin
// may replace them by any that its files can bear.

// A Change has the two texts that a table's spec is to have.
type Change struct {
	FormatOptions, Schema string
	// Extends is set if the table only gains columns and wider types.
	Extends bool
	// Misfit says why files that were written before would be misread, if they would.
	Misfit string
}

// Alter returns what new format options make of a table. Even with an error, the change has those options.
func Alter(table Spec, formatOptions string) (Change, error) {
	change := Change{FormatOptions: formatOptions}
	before, err := Load(table)
	if err != nil {
		before = &Schema{}
	}
	wanted, err := LoadDeclaration(optionsOnly(formatOptions))
	if err != nil {
		// No writer can use such options, but a later change may mend them.
		if table.GetSchema() != "" {
			change.Schema = jsonText(supplement{Traits: before.Traits})
		}
		if len(before.Columns) > 0 {
			change.Misfit = fmt.Sprintf("be unusable (%.300s)", err)
		}
		return change, nil
	}
	if i := slices.IndexFunc(before.Dropped, func(name string) bool { return wanted.Column(name) != nil }); i >= 0 {
		return change, wasDropped(before.Dropped[i])
	}
	if err := wanted.CheckColumns(wanted); err != nil && len(wanted.Columns) > 0 {
		return change, err
	}
	if err := CheckCount(len(wanted.Columns)); err != nil && len(wanted.Columns) > len(before.Columns) {
		return change, err
	}
	if err := before.checkNewNames(wanted); err != nil {
		return change, err
	}
	after, err := before.extended(wanted)
	switch {
	case err == nil:
		// What is stored is what was judged, and not the writer's spelling of it, which another parser might read otherwise.
		change.FormatOptions, change.Schema = after.Numbered().Texts()
		change.Extends = true
	case Extends(table.GetFormatOptions(), formatOptions):
		return change, err // The writer could not see the ids that it clashes with.
	default:
		after = before.replaced(wanted).Numbered()
		_, change.Schema = after.Texts()
		change.Misfit = before.misfitOf(after)
	}
	return change, nil
}

// checkNewNames holds the columns and fields that the table lacks so far to the rules that a writer's rows must follow.
func (s *Schema) checkNewNames(wanted *Schema) error {
	had := map[string]bool{}
	for _, c := range s.Columns {
		c.Walk(func(path string, _ *Field) { had[path] = true })
	}
	checkAmong := func(fields []*Field, prefix string) error {
		isOld := func(f *Field) bool { return had[prefix+f.Name] }
		old := slices.DeleteFunc(slices.Clone(fields), func(f *Field) bool { return !isOld(f) })
		return checkCase(old, slices.DeleteFunc(slices.Clone(fields), isOld), prefix)
	}
	err := cmp.Or(CheckNames(func(name string) bool { return !had[name] && wanted.Column(name) != nil }), checkAmong(wanted.Columns, ""))
	for _, c := range wanted.Columns {
		c.Walk(func(path string, f *Field) {
			if f.Kind == Struct {
				err = cmp.Or(err, checkAmong(f.Fields, path+"."))
			}
		})
	}
	return err
}

// misfitOf says what a schema that replaces s would do to the files of s, or nothing if it reads them as s does.
func (s *Schema) misfitOf(after *Schema) string {
	unmatched := byName(after.Columns)
	for _, c := range s.Columns {
		switch now := unmatched[c.Name]; {
		case now == nil:
			return fmt.Sprintf("leave out column %.200q", c.Name)
		case now.Text() != c.Text():
			return fmt.Sprintf("change the type of column %.200q", c.Name)
		case now.ID != c.ID, now.mark != c.mark && (c.mark != "" || !c.Open): // The first release declared no marks.
			return fmt.Sprintf("change the field id or the mark of column %.200q", c.Name)
		}
		delete(unmatched, c.Name)
	}
	if i := slices.IndexFunc(after.Columns, func(c *Field) bool { return unmatched[c.Name] != nil && !c.Nullable }); i >= 0 && len(s.Columns) > 0 {
		return fmt.Sprintf("add column %.200q, which allows no nulls", after.Columns[i].Name)
	}
	return ""
}

// replaced keeps what the table knows of each column that stays as it was, and the id of one that does not.
func (s *Schema) replaced(wanted *Schema) *Schema {
	out, had := *wanted, byName(s.Columns)
	out.Traits, out.Columns = s.Traits, slices.Clone(wanted.Columns)
	// Files may have a column in the type that it had.
	kept := byName(wanted.Columns)
	out.Evolved = s.Evolved || slices.ContainsFunc(s.Columns, func(c *Field) bool { return kept[c.Name] == nil || kept[c.Name].Text() != c.Text() })
	for i, c := range out.Columns {
		if old := had[c.Name]; old != nil && old.Text() != c.Text() {
			out.Widened = FromUint32 | FromFloat32
		}
		switch old := had[c.Name]; {
		case old != nil && old.Text() == c.Text() && old.mark == c.mark && (c.ID == NoID || c.ID == old.ID):
			out.Columns[i] = old
		case old != nil && c.ID == NoID:
			c.ID = old.ID
		}
	}
	return &out
}

// extended fails unless the wanted options only add to the table's.
func (s *Schema) extended(wanted *Schema) (_ *Schema, err error) {
	out := s
	if len(wanted.Columns) > 0 {
		if out, err = s.Admit(wanted, Stored); err != nil {
			return nil, err
		}
	}
	has, asked := out.options(), wanted.options()
	if !s.SameKeys(&wanted.Keys) || !maps.Equal(has.Columns.types(), asked.Columns.types()) || !maps.Equal(has.Marks, asked.Marks) {
		return nil, errors.New("the options do not only add columns, or widen their types")
	}
	for path, id := range s.chosenIDs {
		if other, ok := wanted.chosenIDs[path]; !ok || other != id {
			return nil, fmt.Errorf("the options do not keep the field id of %q", path)
		}
	}
	altered := *out
	altered.chosenIDs = wanted.chosenIDs
	return &altered, nil
}

// Extends reports whether a writer could have made the options after from those before, by declaring files.
func Extends(before, after string) bool {
	had, err := LoadDeclaration(optionsOnly(before))
	if err != nil {
		return false
	}
	wanted, err := LoadDeclaration(optionsOnly(after))
	if err == nil {
		_, err = had.extended(wanted)
	}
	return err == nil
}

type optionsOnly string

func (o optionsOnly) GetFormatOptions() string { return string(o) }
func (optionsOnly) GetSchema() string          { return "" }

func (l TypeTexts) types() map[string]string {
	types := make(map[string]string, len(l))
	for _, c := range l {
		types[c.Name] = c.Type
	}
	return types
}
