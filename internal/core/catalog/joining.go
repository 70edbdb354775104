package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Joining returns how the table joins its windows, and how far it has come, or nil. It must not be changed.
func (t *tableState) Joining() *tampv1.Joining { return t.joining }

func (c *Catalog) setJoining(t *Table, joining *tampv1.Joining) {
	if t.joining = joining; len(joining.GetSteps()) > 0 {
		c.joiningTables.Insert(t.table)
	} else {
		c.joiningTables.Delete(t.table)
	}
}

// combineJoining returns the steps of one, with what another has joined.
func combineJoining(steps, done *tampv1.Joining) *tampv1.Joining {
	next := clone(steps)
	next.Paused = false
	if next.Joined = clone(done).Joined; len(next.Steps)+len(next.Joined) == 0 {
		return nil
	}
	return next
}

// joiningAfter returns what the table would have after an alteration.
func (t *tableState) joiningAfter(req *tampv1.AlterTableRequest) *tampv1.Joining {
	if req.GetJoining() == nil {
		return t.joining
	}
	return combineJoining(req.GetJoining(), t.joining)
}

// alterJoining lets a table that has had no rows forget which windows its earlier steps reached, so that a backfill goes by the new ones.
func (c *Catalog) alterJoining(t *Table, req *tampv1.AlterTableRequest) {
	if req.GetJoining() != nil && c.Level() >= wire.Level4 && t.hasHadNoRows() {
		c.setJoining(t, combineJoining(req.GetJoining(), nil))
	} else {
		c.setJoining(t, t.joiningAfter(req))
	}
}

// joiningAfterImport returns what the table would have after an import.
func (t *tableState) joiningAfterImport(req *tampv1.ImportRequest) *tampv1.Joining {
	switch {
	case req.GetJoining() == nil || t.lastPosition > 0:
		return t.joining
	case len(t.joining.GetSteps()) > 0 && !t.joining.Paused:
		return combineJoining(t.joining, req.GetJoining())
	}
	return withJoiningPaused(combineJoining(req.GetJoining(), req.GetJoining()))
}

func withJoiningPaused(joining *tampv1.Joining) *tampv1.Joining {
	if len(joining.GetSteps()) > 0 {
		joining = clone(joining)
		joining.Paused = true
	}
	return joining
}

// judgeJoining refuses an alteration after which joined windows would not fit the table, or that drops a part of one.
func (t *tableState) judgeJoining(spec *tampv1.TableSpec, req *tampv1.AlterTableRequest) *wire.Outcome {
	if cut := t.CutBy(req.GetDrop()); cut != "" {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "nothing was dropped, since %s", cut)
	}
	if len(req.GetJoining().GetSteps()) > 0 && tiesOf(spec).WindowBy == "" && t.size.untimedRuns > 0 {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST,
			"joining reads windows as Unix seconds, and %d runs of table %q have windows that cannot be", t.size.untimedRuns, spec.GetName())
	}
	return judgeFit(spec, t.joiningAfter(req))
}

func judgeFit(spec *tampv1.TableSpec, joining *tampv1.Joining) *wire.Outcome {
	err := rules.CheckJoining(joining)
	if err == nil && joining != nil && spec != nil {
		err = fitsJoining(spec, joining)
	}
	if err != nil {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "table %q cannot join its windows so: %v", spec.GetName(), err)
	}
	return nil
}

// fitsJoining refuses joins that would cut a tied window, or make one row of two.
func fitsJoining(spec *tampv1.TableSpec, joining *tampv1.Joining) error {
	tied := tiesOf(spec)
	var lengths []int64
	for _, step := range joining.Steps {
		lengths = append(lengths, step.Seconds)
	}
	for _, j := range joining.Joined {
		lengths = append(lengths, j.Seconds)
	}
	for _, seconds := range lengths {
		if tied.WindowSeconds > 0 && seconds%tied.WindowSeconds != 0 {
			return fmt.Errorf("its own are %d s long, and %d s is no multiple of that", tied.WindowSeconds, seconds)
		}
	}
	const hazard = "it is newest wins, so one key in two windows would become one row"
	switch {
	case spec.GetMergeRule() != tampv1.MergeRule_MERGE_RULE_NEWEST_WINS:
	case spec.GetFormat() == parquetFormat:
		if !sortsBy(spec, tied.WindowBy) {
			return errors.New(hazard + ". Its windows must be tied to one of its sort columns")
		}
	case len(joining.Steps) > 0 && !joining.KeysDecideWindows:
		return errors.New(hazard + ". If no key is in two windows, say so with --keys-decide-windows")
	}
	return nil
}

func sortsBy(spec *tampv1.TableSpec, column string) bool {
	var options struct {
		SortBy []string `json:"sort_by"`
	}
	return json.Unmarshal([]byte(spec.GetFormatOptions()), &options) == nil && column != "" && slices.Contains(options.SortBy, column)
}

// unjoinedWindows says why a table cannot take an imported run of a joined cell, or returns "".
func unjoinedWindows(joining *tampv1.Joining, run *tampv1.Run) string {
	if start, seconds := joining.HomeOf(run.GetPartition(), run.GetWindow()); run.LastWindow()-start < max(1, seconds) {
		return ""
	}
	return fmt.Sprintf("a run has the windows from %d to %d, which are not joined in this table: import into a new one", run.GetWindow(), run.LastWindow())
}
