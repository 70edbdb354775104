package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAnUpgradedClusterChangesOverByOneCommand(t *testing.T) {
	const hour = 1_799_366_400
	ctx, n := t.Context(), servertest.InitAtLevel(t, []*servertest.Node{servertest.StartNode(t)}, wire.Level4, 2, 1, &tampv1.Settings{})[0]
	want := func(succeeds bool, text string, args ...string) string {
		t.Helper()
		var out strings.Builder
		err := Run(ctx, append(args, "--cluster", n.Address), strings.NewReader(""), &out, &out)
		if said := fmt.Sprint(out.String(), err); (err == nil) != succeeds || !strings.Contains(said, text) {
			t.Fatalf("tamp %v says %q, and should say %q", args, said, text)
		}
		return out.String()
	}
	for i := range 30 {
		want(true, "", "table", "create", fmt.Sprint("old", i))
	}
	lease, err := n.BeginIngest(ctx, &tampv1.BeginIngestRequest{Table: "old0"})
	if err != nil {
		t.Fatal(err)
	}
	run := &tampv1.Run{Window: hour, Files: []*tampv1.File{{Path: lease.Prefix + "f", Bytes: 1, Rows: 1}}}
	want(false, "tamp upgrade finish", "upgrade", "defaults")
	want(true, "tamp upgrade defaults", "upgrade", "finish")
	want(true, "", "table", "create", "new")
	n.Await(t, "the newest level", func(s *tampv1.NodeStatus) bool { return s.Shards[0].Level == wire.Level })
	want(true, "tamp upgrade defaults", "status")

	want(true, "This would give the cluster and 30 tables", "upgrade", "defaults", "--dry-run")
	want(true, "and 10 more", "upgrade", "defaults", "--dry-run")
	want(true, "Gave the cluster and 30 tables", "upgrade", "defaults")
	want(true, "already", "upgrade", "defaults")
	if said := want(true, "", "status"); strings.Contains(said, "tamp upgrade defaults") {
		t.Errorf("status still says:\n%s", said)
	}
	// The change ends no writer's lease.
	if verdict, err := n.Commit(ctx, &tampv1.CommitRequest{Token: lease.Token, Runs: []*tampv1.Run{run}}); verdict.GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
		t.Fatal(verdict, err)
	}
	want(false, "--window-length", "files", "old0", "--min-window", fmt.Sprint(hour+3600))
	want(true, "", "table", "retain", "old0", "off", "--window-length", "1h")
	want(true, "", "files", "old0", "--min-window", fmt.Sprint(hour+3600))
}
