package salvage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// fit says why a table cannot take files that were written for another spec, or else returns the command, if one is
// needed, that declares their columns. No coordinator decodes a file, so they must fit as they are stored.
func fit(then *tampv1.TableSpec, table *tampv1.Table) (declare *wire.Command, misfit string) {
	now := table.GetSpec()
	switch {
	case then.GetFormat() != now.GetFormat() || then.GetMergeRule() != now.GetMergeRule():
		return nil, "the table's format or merge rule is not the one that its files were written for: create it as it was"
	// No spec shows that each file has the table's field ids and types. Publishing reads their footers.
	case now.GetFormat() == "parquet" && now.GetIceberg() != nil:
		return nil, `the table is published, and engines may misread these files: salvage them between "tamp table alter --no-iceberg" and "--iceberg", which checks them`
	case then.GetFormatOptions() == now.GetFormatOptions() && then.GetSchema() == now.GetSchema():
		return nil, ""
	case now.GetFormat() != "parquet":
		return nil, fmt.Sprintf("its files were written for the format options %.200q: give the table those again", then.GetFormatOptions())
	}
	alter := &tampv1.AlterTableRequest{Table: now.GetName(), Id: table.GetId(), Revision: table.GetRevision()}
	before, after, err := admit(then, now)
	if err == nil && after != before {
		alter.FormatOptions, alter.Schema = after.Numbered().Texts()
		err = rules.CheckSchemaSize(alter)
	}
	if err != nil {
		return nil, fmt.Sprintf(`its files may not fit the table's schema as they are (%v): fetch them, convert them with "tamp put", and then give this up`, err)
	}
	if after == before {
		return nil, ""
	}
	return &wire.Command{Op: &wire.Command_AlterTable{AlterTable: alter}, Extends: &wire.TableRevision{Table: table.GetId(), Revision: table.GetRevision()}}, ""
}

// admit returns a table's schema, without and with the columns of a lost one.
func admit(then, now *tampv1.TableSpec) (before, after *columns.Schema, err error) {
	lost, err := columns.Load(then)
	if err == nil {
		before, err = columns.Load(now)
	}
	if err != nil {
		return nil, nil, err
	}
	// Files may still have such a column, with an id that is another's here.
	unknown := func(name string) bool { return before.Column(name) == nil && !slices.Contains(before.Dropped, name) }
	switch {
	case !lost.SameKeys(&before.Keys):
		return nil, nil, errors.New("the sort order, the version column or the columns of its cells have changed")
	case slices.ContainsFunc(lost.Dropped, unknown):
		return nil, nil, errors.New("they may have a column that was added and dropped in the lost history")
	case len(lost.Columns) == 0:
		return before, before, nil
	}
	after, err = before.Admit(lost, columns.Stored)
	return before, after, err
}
