package disaster

import (
	"strings"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestGivingUpOneWriteForgetsNoneThatAnOptionWouldLetIn(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.loseTo(func() {
		r.write("t", 2, 2)
		r.add("t", "x", "sound")
		r.add("t", "y", "sound")
	}, func() {})
	_, err := r.run(`{"key": "other", "value": "rows"}`, "put", "t", "--producer", "p", "--sequence", "2")
	must(t, err)
	r.wantOutput("t 0 0 0 1 2", "salvage", "t", "--give-up", "--dry-run")
	if out, err := r.run("", "salvage", "t", "--give-up"); err == nil || !strings.Contains(out, "Given up in table t") || !strings.Contains(out, "--as-newest") {
		t.Fatalf("giving up gave %v and:\n%s", err, out)
	}
	report, err := r.client().Salvage(r.ctx, &tampv1.SalvageRequest{GiveUp: true, Repeated: true})
	if must(t, err); report.Tables[0].Left != 2 {
		t.Fatalf("a client's own retry gave %v", report)
	}
	// The operator has now seen that obstacle.
	r.wantOutput("t 0 0 0 2 0", "salvage", "t", "--give-up", "--dry-run")
	r.wantOutput("t 2 2 0 0 0", "salvage", "--as-newest")
}
