package catalog_test

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestADelayedAlterCannotUndoALaterOne(t *testing.T) {
	c := catalog.New(0, 1, nil)
	apply := func(cmd *wire.Command) *wire.Outcome { return c.Apply(&wire.Entry{Commands: []*wire.Command{cmd}})[0] }
	pauseDeleting := func(seen *tampv1.Table, paused bool) *wire.Outcome {
		return apply(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{
			Table: "t", Id: seen.GetId(), Revision: seen.GetRevision(), DeletingPaused: &paused,
		}}})
	}
	created := apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{
		Spec: &tampv1.TableSpec{Name: "t", Format: "f"},
	}}}).GetTable()

	resumed := pauseDeleting(created, false).GetTable()
	if retry := pauseDeleting(created, false); retry.GetTable().GetRevision() != resumed.GetRevision() {
		t.Errorf("a prompt retry got %v", retry)
	}
	pauseDeleting(resumed, true)
	if delayed := pauseDeleting(created, false); delayed.GetRefusal() != nil {
		t.Errorf("a delayed retry of a change that was made got %v", delayed)
	}
	for range 8 {
		pauseDeleting(c.Reader().Table("t").Info(), true)
	}
	if delayed := pauseDeleting(created, false); delayed.GetRefusal().GetCode() != tampv1.RefusalCode_REFUSAL_CODE_CONFLICT {
		t.Errorf("a retry that is too old to recognize got %v", delayed)
	}
	if !c.Reader().Table("t").Info().GetDeletingPaused() {
		t.Error("a delayed retry resumed deleting")
	}
}

func TestOfTwoWritersThatChangeFormatOptionsOnlyTheFirstSucceeds(t *testing.T) {
	c := catalog.New(0, 1, nil)
	apply := func(cmd *wire.Command) *wire.Outcome { return c.Apply(&wire.Entry{Commands: []*wire.Command{cmd}})[0] }
	seen := apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{
		Spec: &tampv1.TableSpec{Name: "t", Format: "f", FormatOptions: "old"},
	}}}).GetTable()
	for _, step := range []struct {
		options  string
		conflict bool
	}{{"first", false}, {"second", true}, {"first", false}} {
		outcome := apply(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{
			Table: "t", Id: seen.GetId(), Revision: seen.GetRevision(), FormatOptions: step.options,
		}}})
		conflict := outcome.GetRefusal().GetCode() == tampv1.RefusalCode_REFUSAL_CODE_CONFLICT
		if got := c.Reader().Table("t").Spec().GetFormatOptions(); conflict != step.conflict || got != "first" {
			t.Errorf("asking for %q got %v, and left %q", step.options, outcome, got)
		}
	}
}
