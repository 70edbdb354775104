package disaster

import (
	"errors"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestKnownBugASalvageIgnoresADropThatFoundNoFiles(t *testing.T) {
	for _, when := range []string{"before", "after"} {
		t.Run(when, func(t *testing.T) {
			r := start(t, oneNode)
			r.write(r.createTable("t"), 1, 1)
			drop := func(now string) {
				if now == when {
					r.wantOutput("Removed no files", "table", "drop-windows", "t", "--window", "5", "--yes")
				}
			}
			r.loseTo(func() {
				drop("before")
				_, err := r.run(`{"key": "k", "value": "new"}`, "put", "t", "--window", "5")
				must(t, err)
			}, func() {})
			drop("after")
			report, err := r.client().Salvage(r.ctx, &tampv1.SalvageRequest{DryRun: true})
			must(t, err)
			var wrong error
			if did := report.Tables[0]; did.Committed == 1 {
				wrong = errors.New("the salvage does not stop at a drop that came " + when + " the write")
			} else if !strings.Contains(did.Obstacle, "drop") {
				t.Fatal(report)
			}
			known.Bug(t, wrong)
		})
	}
}
