package catalog

import (
	"encoding/json"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// When a table gains a column, its older files lack it. Tamp's own readers do not mind, but some of Iceberg's
// engines misread such a file, so the Iceberg catalog must copy it again in every period. From level 5, workers rewrite a
// published table's older files once instead.
//
// No file is read to find them. A lease has the spec of its grant, so they are the files of earlier tokens.
// That includes the output of a merge that was running when the column came, and the ingest that brought the column.

func init() {
	rewriteKinds[wire.RewriteKind_REWRITE_KIND_ADD_COLUMNS] = &rewriteKind{
		admits:  func(t *Table, _ Cell) bool { return t.state.AddColumnsBefore != 0 },
		inPlace: func(*Table) bool { return true },
		terms:   func(*Merge) uint64 { return 0 },
		wanted: func(m *Merge) func(Position, *File) bool {
			before := m.Table.state.AddColumnsBefore
			return func(_ Position, f *File) bool { return f.Origin.Counter < before }
		},
		describe: func(*Job) *tampv1.Rewrite { return nil },
		stamp:    func(*Job, []File) {},
	}
}

// AddingColumnsAfter yields the tables with higher ids that may have files which lack a column, by rising id.
func (rd *Reader) AddingColumnsAfter(id TableID) func(yield func(*Table) bool) {
	return rd.ahead.tablesOf(&rd.tables.addingColumns, id)
}

// AddsColumns reports whether there is any such table.
func (rd *Reader) AddsColumns() bool { return rd.tables.addingColumns.Len() > 0 }

// AddColumnsBefore returns the first counter whose files have all the table's columns, or 0 if no file needs a rewrite for them.
func (t *Table) AddColumnsBefore() uint64 { return t.state.AddColumnsBefore }

// noteNewColumns precedes a change of a table's spec.
func (ap *applier) noteNewColumns(t *Table, next *tampv1.TableSpec) {
	switch options := t.state.Spec.GetFormatOptions(); {
	case ap.Level() < wire.Level5:
	case next.GetIceberg() == nil || next.GetPolicy().GetOwnPlanner():
		ap.tables.setAddColumnsBefore(t, 0)
	case next.GetFormatOptions() != options && countColumns(next.GetFormatOptions()) > countColumns(options) && countColumns(options) > 0:
		ap.tables.setAddColumnsBefore(t, ap.lastCounter+1)
	}
}

// countColumns counts the leaves that a Parquet table's options declare.
func countColumns(options string) int {
	var declared struct {
		Columns map[string]json.RawMessage `json:"columns"`
	}
	_ = json.Unmarshal([]byte(options), &declared) // Options that cannot be read declare none.
	return len(declared.Columns)
}

func (ts *tableSet) setAddColumnsBefore(t *Table, counter uint64) {
	if t.state.AddColumnsBefore = counter; counter != 0 {
		ts.addingColumns.Insert(t.state.TableID)
	} else {
		ts.addingColumns.Delete(t.state.TableID)
	}
}

// noteColumnsAdded takes the leader's finding, unless the table has gained another column since.
func (ap *applier) noteColumnsAdded(t *Table, before uint64) {
	if t != nil && before != 0 && before == t.state.AddColumnsBefore {
		ap.touch(t)
		ap.tables.setAddColumnsBefore(t, 0)
	}
}
