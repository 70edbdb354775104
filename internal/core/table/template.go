package table

import (
	"cmp"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// TemplateOf returns the template for the table that a request would create, or nil.
// An import or a restore copies a table that has its own settings, and rows of any age, so it gets none.
func TemplateOf(req *tampv1.CreateTableRequest, settings *tampv1.Settings) *tampv1.Template {
	if producer := req.GetSpec().GetRestoring(); req.GetImportName() != "" || producer != "" && !rules.IsCreation(producer) {
		return nil
	}
	return rules.TemplateFor(settings, req.GetSpec().GetName())
}

// FirstRetention returns the retention that a template gives a table which is created at some time, or nil.
func FirstRetention(template *tampv1.Template, spec *tampv1.TableSpec, unixSeconds int64) *tampv1.Retention {
	if template.GetRetention() == nil {
		return nil
	}
	r := CloneMessage(template.GetRetention())
	if r.WindowSeconds = cmp.Or(uint64(TiesOf(spec).WindowSeconds), r.WindowSeconds); r.Seconds != 0 {
		r.Cutoff = unixSeconds - int64(r.Seconds) - int64(r.WindowSeconds)
	}
	return r
}

// JudgeTemplate refuses a new table to which no engine could write: its rows would all be in window 0, which has expired.
func JudgeTemplate(template *tampv1.Template, spec *tampv1.TableSpec) *wire.Outcome {
	if template.GetRetention().GetSeconds() == 0 || spec.GetIceberg() == nil || TiesOf(spec).WindowBy != "" {
		return nil
	}
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "the template for %q gives table %q a retention, so a column must give its rows their windows: "+
		"partition it by the hour or the day of a time column, or choose another name", template.GetPrefix(), spec.GetName())
}
