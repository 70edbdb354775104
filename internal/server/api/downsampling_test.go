package api

import (
	"log/slog"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestBelowLevel4ALongerAgeEndsTheFoldsThatHaveBegun(t *testing.T) {
	t.Parallel()
	const hour = 3600
	ctx, r, log := t.Context(), &seatRig{t: t}, slog.New(slog.DiscardHandler)
	n, err := node.Open(node.Config{DataDir: t.TempDir(), MarkerDir: t.TempDir(), Logger: log})
	r.check(err)
	t.Cleanup(func() { r.check(n.Close()) })
	r.service = New(n, NoCertificate, log)
	r.check(n.Init(&tampv1.Genesis{ClusterId: 1, Incarnation: 1, Shards: 1, Replicas: 1, Members: []*tampv1.Member{{Id: 1, Name: "n1", Address: "127.0.0.1:0"}}, Level: wire.BaseLevel}, 1))
	r.await(func(s *tampv1.NodeStatus) bool { return s.Ready })

	table, err := r.service.CreateTable(ctx, &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}})
	r.check(err)
	run := &tampv1.Run{Window: time.Now().Unix() - 10*hour, Files: []*tampv1.File{{Path: "old/0", Bytes: 1, Rows: 1}}}
	_, err = r.service.Import(ctx, &tampv1.ImportRequest{Table: "t", Id: table.Id, Runs: []*tampv1.Run{run}})
	r.check(err)
	alter := func(revision uint64, age int64, transform string) error {
		rule := &tampv1.Downsampling{AgeSeconds: age, Transform: transform}
		_, err := r.service.AlterTable(ctx, &tampv1.AlterTableRequest{Table: "t", Id: table.Id, Revision: revision, MergingPaused: new(false), Downsampling: rule})
		return err
	}
	want := func(age int64, folds int) {
		t.Helper()
		var got int
		r.check(r.service.withTable(ctx, 0, "t", func(c *catalog.Reader, now *catalog.Table) { got, table = len(c.Merges()), now.Info() }))
		if rule := table.Spec.Downsampling; got != folds || rule.AgeSeconds != age {
			t.Fatalf("there are %d folds under %v, want %d and an age of %d", got, rule, folds, age)
		}
	}
	r.check(alter(1, hour, "x"))
	fold := &wire.RewriteStart{Kind: wire.RewriteKind_REWRITE_KIND_FOLD, Window: run.Window, Positions: []uint64{1}}
	_, err = r.service.Log(ctx, 0, &wire.Command{Op: &wire.Command_StartRewrites{StartRewrites: &wire.StartRewrites{Table: table.Id, Starts: []*wire.RewriteStart{fold}}}})
	r.check(err)
	want(hour, 1)
	for range 2 { // The second is a retry.
		r.check(alter(2, 100*hour, "x"))
		want(100*hour, 0)
	}
	if alter(table.Revision, 200*hour, "") == nil {
		t.Fatal("a rule with no transform was taken")
	}
	want(100*hour, 0)
}
