package sim

import (
	"fmt"
	"strings"

	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// planNewColumns publishes the tables, and has an operator add columns to them, so that workers must rewrite their files.
func (w *world) planNewColumns() {
	w.publishTables()
	w.plan.addingColumns, w.plan.idleOperator = true, false
	for _, spec := range w.plan.tables {
		spec.FormatOptions = `{"columns":{"key":0}}`
	}
}

func (o *operator) addColumn(spec *tampv1.TableSpec) {
	c := o.peek(spec)
	if c == nil || c.Reader().Table(spec.GetName()) == nil {
		return
	}
	t := c.Reader().Table(spec.GetName())
	info, options := t.Info(), t.Spec().GetFormatOptions()
	if options != spec.GetFormatOptions() && t.AddColumnsBefore() == 0 && info.GetFiles() > 0 {
		o.reach("every file has a new column")
	} else if t.AddColumnsBefore() != 0 {
		o.reach("a column comes before the last is in every file")
	}
	request := &tampv1.AlterTableRequest{
		Table: spec.GetName(), Id: info.GetId(), Revision: info.GetRevision(),
		FormatOptions: fmt.Sprintf(`%s,"c%d":0}}`, strings.TrimSuffix(options, "}}"), info.GetRevision()),
	}
	cmd := &wire.Command{Op: &wire.Command_AlterTable{AlterTable: request}, Extends: &wire.TableRevision{Table: request.GetId(), Revision: request.GetRevision()}}
	o.weather.operating++
	o.ask(&check.Admin{Request: &check.Admin_Alter{Alter: request}}, cmd, func(*wire.Outcome) { o.weather.operating-- })
}
