package columns

import (
	"cmp"
	"fmt"
	"slices"
)

// Mode says what becomes of the rows that a table admits.
type Mode byte

const (
	// Converted rows are written in the table's schema. They fit if that loses nothing.
	Converted Mode = iota
	// Stored rows stay in the file that they came in. They fit only if no reader would read other values after a merge.
	Stored
	// Merged is Stored for a merge's inputs, which were admitted by the rules of their own day. The result is not declared.
	Merged
)

// A writer's own id is kept only up to this, which leaves room for the table's.
const maxChosenID = 1 << 30

// reservedNames are of the columns that pyarrow adds to every dataset.
var reservedNames = []string{"__filename", "__fragment_index", "__batch_index", "__last_in_fragment"}

// CheckNames refuses a column that would keep pyarrow from reading the table.
func CheckNames(has func(name string) bool) error {
	if i := slices.IndexFunc(reservedNames, has); i >= 0 {
		return fmt.Errorf("pyarrow cannot query a table that has a column named %q; rename it", reservedNames[i])
	}
	return nil
}

// An admission is one call of Admit.
type admission struct {
	table *Schema
	mode  Mode
	// loosens lets the rows lack a field that cannot be null so far.
	loosens bool
	// ofArrow is the rows' isArrow.
	ofArrow bool
	// evolved is set by a change that workers of earlier releases would take for damage.
	evolved bool
	widened Widening
	// paths has the ids that are taken. It is made when a new field first has one.
	paths map[int32]string

	// These are of the column at hand. own says that its details are to be the rows', and compare that both sides have some.
	isKey, own, compare bool
}

// Admit returns the table's schema with the rows' new columns and wider types, or s itself if they need none.
// New fields may still lack ids.
func (s *Schema) Admit(rows *Schema, mode Mode) (*Schema, error) { return s.admit(rows, mode, false) }

// JoinFiles takes two schemas that one table would have, each after storing some files, and returns the one after all of them.
// The table has declared none of the fields in which they differ. So a field that either lacks is nullable, and INT96 times
// get the finer unit.
func (s *Schema) JoinFiles(other *Schema) (*Schema, error) {
	finer := other.Int96Units()
	for path, nanos := range s.Int96Units() {
		finer[path] = finer[path] || nanos
	}
	return s.WithInt96Units(finer).admit(other.WithInt96Units(finer), Stored, true)
}

func (s *Schema) admit(rows *Schema, mode Mode, loosens bool) (*Schema, error) {
	if err := cmp.Or(s.checkKeys(rows), s.CheckColumns(rows)); err != nil {
		return nil, err
	}
	if mode == Converted {
		if err := s.checkNotAddedAgain(rows); err != nil {
			return nil, err
		}
	}
	a := &admission{table: s, mode: mode, loosens: loosens, ofArrow: rows.isArrow, evolved: rows.Evolved || rows.HasHabits && mode == Converted || rows.HasOlderLists && mode == Stored}
	if mode == Stored {
		a.widened = rows.Widened
	}
	out := *s
	out.Columns = make([]*Field, len(s.Columns))
	unmatched := byName(rows.Columns)
	for i, declared := range s.Columns {
		var err error
		if out.Columns[i], err = a.column(declared, unmatched[declared.Name]); err != nil {
			return nil, err
		}
		delete(unmatched, declared.Name)
	}
	added, err := a.newColumns(slices.DeleteFunc(slices.Clone(rows.Columns), func(c *Field) bool { return unmatched[c.Name] == nil }))
	if err != nil {
		return nil, err
	}
	if mode != Converted && rows.Geometry != "" && s.Geometry != "" && rows.Geometry != s.Geometry && !slices.Contains(s.Dropped, rows.Geometry) {
		return nil, fmt.Errorf("its primary geometry is %q, but the table's is %q", rows.Geometry, s.Geometry)
	}
	out.Columns, out.Evolved, out.SparkVersion = append(out.Columns, added...), s.Evolved || a.evolved, cmp.Or(s.SparkVersion, rows.SparkVersion)
	if c := out.Column(rows.Geometry); s.Geometry == "" && c != nil && c.Geo != nil {
		out.GeoVersion, out.Geometry = rows.GeoVersion, rows.Geometry
	}
	if slices.Equal(out.Columns, s.Columns) && s.MayHaveWidened(a.widened) && out.Evolved == s.Evolved && out.SparkVersion == s.SparkVersion && out.Geometry == s.Geometry {
		return s, nil
	}
	if _, err := out.calendarKeys(); err != nil {
		return nil, err
	}
	out.Widened |= a.widened
	if mode == Converted {
		out.chosenIDs = s.withChosenIDs(rows, out.Columns)
	}
	out.Noted = s.Noted && !s.gainsUnnotedIDs(rows, out.Columns, mode)
	return &out, nil
}

func (s *Schema) checkKeys(rows *Schema) error {
	for _, name := range s.SortBy {
		switch c := rows.Column(name); {
		case c == nil:
			return fmt.Errorf("it lacks sort column %q", name)
		case !c.Untyped() && (c.Kind != Leaf || !c.Type.Ordered()):
			return fmt.Errorf("column %q is %s, by which a table cannot be sorted", name, c.ArrowName())
		}
	}
	if s.Version == "" {
		return nil
	}
	c := rows.Column(s.Version)
	if c == nil {
		return fmt.Errorf("it lacks version column %q", s.Version)
	}
	if declared := s.Column(s.Version); c.Untyped() && declared != nil {
		c = declared
	}
	if c.Kind != Leaf || c.Untyped() || !c.Type.IsInteger() || c.Type.Logical == "DECIMAL" {
		return fmt.Errorf("version column %q is %s, and must be an integer, a date or a time", c.Name, c.ArrowName())
	}
	return nil
}

// column returns declared itself if it holds the rows' column, which may be nil.
func (a *admission) column(declared, own *Field) (*Field, error) {
	if own == nil {
		out, err := a.withNulls(declared, declared.Name)
		if err != nil {
			return nil, err
		}
		return a.finish(out, declared, nil)
	}
	a.isKey, a.own, a.compare = a.table.isKey(declared.Name), declared.Open && !own.Open, !declared.Open && !own.Open
	// The first release declared no marks.
	undeclared := a.mode == Merged && declared.Open && declared.mark == ""
	if !a.compare && !undeclared && !declared.Untyped() && !own.Untyped() && declared.mark != own.mark {
		return nil, otherMeaning(declared.Name, own.mark, declared.mark)
	}
	out, err := a.join(declared, own, declared.Name)
	if err != nil {
		return nil, err
	}
	return a.finish(out, declared, own)
}

// finish gives a column that has changed what only columns have. own is nil if the rows lack it.
func (a *admission) finish(out, declared, own *Field) (*Field, error) {
	typed := own != nil && !own.Untyped()
	if out != declared {
		out.Open, out.mark, out.olderText = declared.Open, declared.mark, ""
		if typed && (declared.Open || declared.Untyped()) {
			out.Open, out.mark = own.Open, own.mark
		}
		if typed && !out.Open && !own.Open {
			out.mark = out.markText()
			a.evolved = a.evolved || out.mark != declared.mark && !declared.Untyped()
		}
		if out.Text() == declared.Text() {
			out.olderText = declared.olderText
		} else if own != nil && own.Open && out.Text() == own.Text() {
			out.olderText = own.olderText
		}
		a.evolved = a.evolved || declared.olderText != "" && out.olderText == ""
	}
	return out, checkRigid(out, declared, own)
}

// checkRigid refuses to put nulls in a column that cannot be read with them. Either side is nil if it lacks the column.
func checkRigid(out, declared, own *Field) error {
	if out.mark == "" {
		return nil
	}
	isAbsent := func(f *Field) bool { return f == nil || f.Untyped() }
	if fixed := out.fixedLists(); fixed < declared.fixedLists() || fixed < own.fixedLists() {
		return fmt.Errorf("column %q must be in every file of the table, as a list of fixed size, which cannot be null", out.Name)
	}
	if integerIntervals.MatchString(out.mark) && (isAbsent(declared) || isAbsent(own)) {
		return fmt.Errorf("column %q must be in every file of the table, since pandas cannot read intervals of integers as null; use intervals of floats", out.Name)
	}
	return nil
}

func (f *Field) fixedLists() (count int) {
	if f == nil {
		return 0
	}
	for _, part := range f.Fields {
		count += part.fixedLists()
	}
	return count + min(int(f.Size), 1)
}

// MayBeAbsent reports whether a file can have a column that is null in all its rows.
func (f *Field) MayBeAbsent() bool {
	return f.Nullable && f.fixedLists() == 0 && !integerIntervals.MatchString(f.mark)
}

func (a *admission) newColumns(fresh []*Field) (added []*Field, err error) {
	if len(fresh) == 0 {
		return nil, nil
	}
	s, dropped := a.table, setOf(a.table.Dropped)
	if a.mode != Merged {
		named := byName(fresh)
		if err := cmp.Or(CheckNames(func(name string) bool { return named[name] != nil }), checkCase(s.Columns, fresh, "")); err != nil {
			return nil, err
		}
		if err := CheckCount(len(s.Columns) + len(fresh)); err != nil {
			return nil, fmt.Errorf(`%w; drop some with "tamp table drop-columns"`, err)
		}
	}
	for _, c := range fresh {
		if dropped[c.Name] && a.mode == Converted {
			return nil, wasDropped(c.Name)
		} else if dropped[c.Name] {
			continue
		}
		out, err := a.newField(c, c.Name, len(s.Columns) > 0)
		if err == nil && len(s.Columns) > 0 {
			err = checkRigid(out, nil, c)
		}
		if err != nil {
			return nil, err
		}
		added = append(added, out)
	}
	return added, nil
}

func wasDropped(name string) error {
	return fmt.Errorf("column %q was dropped, and older files may still have it; leave it out, or give it a new name", name)
}

// checkCase refuses names that DuckDB and Spark would take for one.
func checkCase(declared, added []*Field, prefix string) error {
	names := map[string]string{}
	for _, f := range declared {
		names[foldCase(f.Name)] = f.Name
	}
	for _, f := range added {
		if other, taken := names[foldCase(f.Name)]; taken {
			return fmt.Errorf("column %q differs only in case from %q, which SQL cannot tell apart; rename it", prefix+f.Name, prefix+other)
		}
		names[foldCase(f.Name)] = f.Name
	}
	return nil
}

// newField returns a copy of one of the rows' fields for the table. padded says that earlier rows are null in it.
func (a *admission) newField(own *Field, path string, padded bool) (_ *Field, err error) {
	out := own.rebuilt(func(f *Field) {
		if padded {
			f.Size = 0
		}
		if f.ID == NoID {
			return
		}
		if a.paths == nil {
			a.paths = a.table.paths()
		}
		other, taken := a.paths[f.ID]
		retired := a.table.RetiredID > 0 && f.ID <= a.table.RetiredID
		switch {
		case a.mode == Converted && (taken || retired || f.ID > maxChosenID):
			f.ID = NoID
		case taken:
			err = fmt.Errorf("column %q has field id %d, which belongs to %q; a column cannot be renamed", path, f.ID, other)
		case retired:
			err = fmt.Errorf("column %q has field id %d, which a dropped column may have had", path, f.ID)
		default:
			a.paths[f.ID] = path
		}
	})
	if padded && !out.Nullable || out.fixedLists() < own.fixedLists() {
		out.Nullable, out.olderText = true, ""
	}
	return out, err
}

// withNulls returns a field that can be null in the rows that lack it. pyarrow cannot read a null in a list of fixed size.
func (a *admission) withNulls(declared *Field, path string) (*Field, error) {
	if !declared.Nullable && a.loosens {
		out := *loosened(declared)
		out.Nullable = true
		return &out, nil
	}
	if !declared.Nullable {
		return nil, fmt.Errorf("it lacks column %q, which cannot be null in the table; add it, as %s", path, declared.ArrowName())
	}
	return loosened(declared), nil
}

func loosened(f *Field) *Field {
	if f.fixedLists() == 0 {
		return f
	}
	return f.rebuilt(func(part *Field) { part.Size = 0 })
}

// CheckCount refuses a table more than [MaxColumns].
func CheckCount(columns int) error {
	if columns > MaxColumns {
		return fmt.Errorf("the table would have %d columns, and the limit is %d", columns, MaxColumns)
	}
	return nil
}
