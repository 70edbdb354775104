package disaster

import (
	"strings"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestASalvageStopsAtADropThatFoundNoFiles(t *testing.T) {
	for _, when := range []string{"before", "after"} {
		t.Run(when, func(t *testing.T) {
			r := start(t, oneNode)
			r.write(r.createTable("t"), 1, 1)
			drop := func(now string) {
				if now == when {
					r.wantOutput("Removed no files", "table", "drop-windows", "t", "--window", "5", "--yes")
				}
			}
			forecast := func() *tampv1.TableSalvage {
				report, err := r.client().Salvage(r.ctx, &tampv1.SalvageRequest{DryRun: true})
				must(t, err)
				return report.Tables[0]
			}
			r.loseTo(func() {
				drop("before")
				_, err := r.run(`{"key": "k", "value": "new"}`, "put", "t", "--window", "5")
				must(t, err)
			}, func() {})
			r.tamp("table", "drop-windows", "t", "--window", "5")
			if did := forecast(); (did.Committed == 1) != (when == "after") {
				t.Fatalf("a drop with no --yes has counted: %v", did)
			}
			drop("after")
			if did := forecast(); did.Committed > 0 || !strings.Contains(did.Obstacle, "drop") {
				t.Fatalf("the salvage does not stop at a drop that came %s the write: %v", when, did)
			}
			drop("before")
			if did := forecast(); (did.Committed == 1) != (when == "before") {
				t.Errorf("only the repeat of a lost drop should let the write in: %v", did)
			}
		})
	}
}
