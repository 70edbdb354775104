package cli

import (
	"testing"

	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

func TestOnlyHalfNullsThatNoRewriteMendsMayStayInAPublishedTable(t *testing.T) {
	for name, test := range map[string]struct {
		misfit        error
		input         string
		paused, stays bool
	}{
		"its rewrite waits":         {parquet.ErrHalfNull, "f", false, false},
		"a rewrite kept them":       {parquet.ErrHalfNull, "older", false, true},
		"merging is paused":         {parquet.ErrHalfNull, "f", true, true},
		"a rewrite kept other harm": {worker.ErrUnfit, "older", true, false},
	} {
		p := &publication{misfits: map[string]error{"f": test.misfit}, rewriting: map[uint64]string{0: test.input}}
		if got := p.mayStay(&tampv1.Table{MergingPaused: test.paused}, &tampv1.Run{Files: []*tampv1.File{{Path: "f"}}}); got != test.stays {
			t.Errorf("%s: %v", name, got)
		}
	}
}
