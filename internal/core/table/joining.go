package table

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CombineJoining returns the steps of one, with what another has joined.
func CombineJoining(steps, done *tampv1.Joining) *tampv1.Joining {
	next := CloneMessage(steps)
	next.Paused = false
	if next.Joined = CloneMessage(done).Joined; len(next.Steps)+len(next.Joined) == 0 {
		return nil
	}
	return next
}

// JoiningAfter returns what the table would have after an alteration.
func (t *State) JoiningAfter(req *tampv1.AlterTableRequest) *tampv1.Joining {
	if req.GetJoining() == nil {
		return t.Joining
	}
	return CombineJoining(req.GetJoining(), t.Joining)
}

// JoiningAfterImport returns what the table would have after an import.
func (t *State) JoiningAfterImport(req *tampv1.ImportRequest) *tampv1.Joining {
	switch {
	case req.GetJoining() == nil || t.LastPosition > 0:
		return t.Joining
	case len(t.Joining.GetSteps()) > 0 && !t.Joining.Paused:
		return CombineJoining(t.Joining, req.GetJoining())
	}
	return WithJoiningPaused(CombineJoining(req.GetJoining(), req.GetJoining()))
}

func WithJoiningPaused(joining *tampv1.Joining) *tampv1.Joining {
	if len(joining.GetSteps()) > 0 {
		joining = CloneMessage(joining)
		joining.Paused = true
	}
	return joining
}

// JudgeJoining refuses an alteration after which joined windows would not fit the table, or that drops a part of one.
func (t *State) JudgeJoining(spec *tampv1.TableSpec, req *tampv1.AlterTableRequest) *wire.Outcome {
	if cut := t.CutBy(req.GetDrop()); cut != "" {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "nothing was dropped, since %s", cut)
	}
	if len(req.GetJoining().GetSteps()) > 0 && TiesOf(spec).WindowBy == "" && t.Size.UntimedRuns > 0 {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST,
			"joining reads windows as Unix seconds, and %d runs of table %q have windows that cannot be", t.Size.UntimedRuns, spec.GetName())
	}
	return JudgeFit(spec, t.JoiningAfter(req))
}

func JudgeFit(spec *tampv1.TableSpec, joining *tampv1.Joining) *wire.Outcome {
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
	tied := TiesOf(spec)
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
	case spec.GetFormat() == ParquetFormat:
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
