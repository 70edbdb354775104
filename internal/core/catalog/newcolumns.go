package catalog

import (
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// addColumns gives a table the columns that an ingest's files need, in the command that commits those files. It returns why
// it cannot, or "". A column's type is fixed for good, so a write that is refused must not leave one behind.
//
// The door worked out the new spec from the one that the writer had seen. If another writer has added a different column since,
// storing the new spec would take that column away again, so the commit has to be repeated. If the other writer has added
// the very same columns, as a fleet does when it is upgraded, there is nothing left to add.
func (ap *applier) addColumns(t *Table, columns *wire.NewColumns) string {
	switch {
	case ap.Level() < wire.Level5:
		return "the table's shard has yet to reach level 5, which columns in a commit need"
	case t.state.Spec.GetFormat() != table.ParquetFormat:
		return "only a Parquet table has columns"
	case columns.GetFormatOptions() == t.state.Spec.GetFormatOptions() && columns.GetSchema() == t.state.Spec.GetSchema():
		return ""
	case columns.GetExtends() != rules.HashOfDeclaration(t.state.Spec):
		return "the table's columns changed after these files were written for them"
	}
	alter := &tampv1.AlterTableRequest{
		Table: t.state.Spec.GetName(), Id: uint64(t.state.TableID), Revision: t.state.Revision, FormatOptions: columns.GetFormatOptions(), Schema: columns.GetSchema(),
	}
	outcome := ap.applyAndRemember(&wire.Command{
		Op: &wire.Command_AlterTable{AlterTable: alter}, Extends: &wire.TableRevision{Table: alter.Id, Revision: alter.Revision},
	})
	return outcome.GetRefusal().GetReason()
}
