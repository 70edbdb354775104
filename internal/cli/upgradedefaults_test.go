package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAnUpgradedClusterRefusesDoubtsAtOnceAndChangesOverByOneCommand(t *testing.T) {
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
	want(true, "No length is given by 30 tables", "upgrade", "finish", "--dry-run")
	want(false, "tamp upgrade finish", "upgrade", "defaults")
	want(true, "and 10 more", "upgrade", "finish", "--dry-run")
	want(true, "inputs_hash", "upgrade", "finish")
	want(true, "", "table", "create", "new")
	n.Await(t, "the new level", func(s *tampv1.NodeStatus) bool {
		return s.Shards[0].Level == wire.ReleaseLevel && s.Shards[1].Level == wire.ReleaseLevel
	})
	if said := want(true, "", "status"); strings.Contains(said, "earlier release's defaults") {
		t.Errorf("status still says:\n%s", said)
	}
	// The refusals need no further command, and keys span no files without one.
	early, err := n.BeginIngest(ctx, &tampv1.BeginIngestRequest{Table: "old1"})
	if err == nil {
		_, err = n.Commit(ctx, &tampv1.CommitRequest{Token: early.Token, Runs: []*tampv1.Run{{Window: hour, Files: []*tampv1.File{{Path: early.Prefix + "f", Bytes: 1, Rows: 1}}}}})
	}
	if err != nil {
		t.Fatal(err)
	}
	want(false, "--window-length", "files", "old1", "--min-window", fmt.Sprint(hour+3600))
	if got, err := n.GetTable(ctx, &tampv1.GetTableRequest{Table: "old1"}); !got.GetTable().RefusesDoubts() || got.GetTable().GetSpec().GetSafeDefaults() {
		t.Errorf("the old table is %v, %v", got, err)
	}

	want(true, "This would give the cluster and 30 tables", "upgrade", "defaults", "--dry-run")
	want(true, "Gave the cluster and 30 tables", "upgrade", "defaults")
	want(true, "already", "upgrade", "defaults")
	// The change ends no writer's lease.
	if verdict, err := n.Commit(ctx, &tampv1.CommitRequest{Token: lease.Token, Runs: []*tampv1.Run{run}}); verdict.GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
		t.Fatal(verdict, err)
	}
	want(false, "--window-length", "files", "old0", "--min-window", fmt.Sprint(hour+3600))
	want(true, "", "table", "retain", "old0", "off", "--window-length", "1h")
	want(true, "", "files", "old0", "--min-window", fmt.Sprint(hour+3600))
}
