package columns

import (
	"fmt"
	"maps"
)

// Rows match a table's columns by name. But a writer that numbers its fields, as Iceberg's do, gives a new id to a column that it
// drops and adds again, and means the old values to be gone. That shows only where the table's id came from such a writer.

// Every lease carries the ids that writers chose, so a table notes only so many.
const maxNotedIDs = 1000

// isDeclaration reports whether the schema of some rows is what a writer has made of its table's. It has then numbered every field.
func (s *Schema) isDeclaration() bool { return len(s.SortBy) > 0 }

// withChosenIDs returns the table's, with those that some new columns have brought.
func (s *Schema) withChosenIDs(rows *Schema, added []*Field) map[string]int32 {
	chosen := map[string]int32{}
	maps.Copy(chosen, s.chosenIDs)
	for _, c := range added {
		c.Walk(func(path string, f *Field) {
			if _, own := rows.chosenIDs[path]; (own || !rows.isDeclaration()) && f.ID != NoID && len(chosen) < maxNotedIDs {
				chosen[path] = f.ID
			}
		})
	}
	if len(chosen) == 0 {
		return nil
	}
	return chosen
}

// mayBeChosenIDs returns the ids that a writer may have chosen. Of a table that the fourth release has declared, that is all.
func (s *Schema) mayBeChosenIDs() map[string]int32 {
	if s.Noted && len(s.chosenIDs) < maxNotedIDs {
		return s.chosenIDs
	}
	ids := map[string]int32{}
	for _, c := range s.Columns {
		c.Walk(func(path string, f *Field) { ids[path] = max(ids[path], f.ID) })
	}
	return ids
}

// checkNotAddedAgain passes a writer that numbers its fields by position, since another of its fields then has the old id.
func (s *Schema) checkNotAddedAgain(rows *Schema) (err error) {
	if rows.isDeclaration() {
		return nil
	}
	ids := s.mayBeChosenIDs()
	if len(ids) == 0 {
		return nil
	}
	// The sort columns show whether these are the table's numbers at all.
	for _, name := range s.SortBy {
		if id, chosen := ids[name]; !chosen || rows.Column(name).ID != id {
			return nil
		}
	}
	used := rows.paths()
	for _, c := range rows.Columns {
		c.Walk(func(path string, f *Field) {
			id, chosen := ids[path]
			if _, moved := used[id]; chosen && f.ID > id && !moved && err == nil {
				err = fmt.Errorf("column %q has field id %d, but has %d in the table, so it may have been dropped and added again; "+
					"give it a new name, or write it with no ids if it is the same column", path, f.ID, id)
			}
		})
	}
	return err
}
