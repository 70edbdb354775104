package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ingestOf begins one, and returns its commit of a run in each of some cells.
func ingestOf(c *Catalog, cells, files, blobBytes int) *wire.Entry {
	begun := c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}}}})[0]
	req := &tampv1.CommitRequest{Token: begun.GetLease().GetToken()}
	prefix := rules.Prefix(begun.GetRoot(), TableID(begun.GetTableId()), req.Token)
	for window := range int64(cells) {
		run := &tampv1.Run{Window: window}
		for i := range files {
			key := fmt.Appendf(nil, "%05d", i)
			run.Files = append(run.Files, &tampv1.File{Path: fmt.Sprint(prefix, window, "-", i), Bytes: 1, Rows: 1, MinKey: key, MaxKey: key, Blob: make([]byte, blobBytes)})
		}
		req.Runs = append(req.Runs, run)
	}
	return &wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Result{Result: rules.ResultOf(req)}}}}
}

func TestASmallCommitDoesNotLoadAllTheLargeRunsBesideIt(t *testing.T) {
	const cells, limit = 60, 256 << 10
	r := onDisk(t, New(0, 1, nil))
	applyLines(t, r.Catalog, `create_table {spec {name: "t" format: "f"}}`)
	r.Apply(ingestOf(r.Catalog, cells, 12, 4000))
	r.Reader().Table("t").state.RunList.FlushAll()
	r.restart()
	r.state.pager.SetLimit(limit)
	r.replay(wire.EncodeEntry(ingestOf(r.Catalog, cells, 1, 0)))
	if files := r.Reader().Table("t").state.Size.Files; r.Storage().Memory() > 2*limit || files != cells*13 {
		t.Errorf("%d files take %d bytes of memory", files, r.Storage().Memory())
	}
	r.must(r.Reader().Check())
}

func TestALongConditionIsJudgedInSteps(t *testing.T) {
	const files, parts = 1000, 300
	c := New(0, 1, nil)
	applyLines(t, c, `create_table {spec {name: "t" format: "f"}}`)
	c.Apply(ingestOf(c, 1, files, 0))
	applyLines(t, c, `delete_rows {table: 64 deletion {request: 1 cells {}} filter {keys {min_key: "00007" max_key: "00009"}}}`,
		`start_rewrites {table: 64 starts {kind: REWRITE_KIND_DELETE positions: [1]}}`)
	m := c.Reader().Merges()[0]
	m.Table.state.Deletions.Open[0].Filter.Condition = &tampv1.Condition{Any: slices.Repeat([]*tampv1.Condition{{Column: "a", Null: true}}, parts)}
	atOnce, steps := fmt.Sprint(m.Islands(m.Runs())), 0
	for ; m.IsCostlyToPlan(); steps++ {
		m.JudgeSome()
	}
	if islands := m.Islands(m.Runs()); steps < files*parts/testsPerStep || fmt.Sprint(islands) != atOnce || !islands[7].Files[0].Wanted {
		t.Errorf("%d steps are too few, or want other files", steps)
	}
}

func TestUnsettledIngestsKeepWithinTheCatalogsBudget(t *testing.T) {
	const budget = 256 << 10
	settings := &tampv1.Settings{Store: &tampv1.Store{Endpoint: "http://store.invalid"}}
	spilling, plain := &backedUp{Catalog: onDisk(t, New(0, 1, settings)).Catalog}, &backedUp{Catalog: New(0, 1, settings)}
	onBoth := func(step func(c *backedUp)) {
		t.Helper()
		step(spilling)
		step(plain)
		spilling.Storage().SpillIngests(budget)
		got, want := &unsettled.of(spilling.state.parts).ingests, &unsettled.of(plain.state.parts).ingests
		if held := got.bytes - int(spilling.Storage().SpilledBytes()); held > budget || len(got.chunks) > 1 {
			t.Fatalf("they keep %d bytes in memory", held)
		}
		if spilling.Storage().Digest() != plain.Storage().Digest() || reloaded(t, spilling.Catalog).Storage().Digest() != plain.Storage().Digest() || len(got.unpacked()) != len(want.unpacked()) {
			t.Fatal("it shows in the replicated state")
		}
	}
	ingest := func(c *backedUp) { c.Apply(ingestOf(c.Catalog, 10, 10, 4000)) }
	onBoth(func(c *backedUp) { applyLines(t, c.Catalog, `create_table {spec {name: "t" format: "f"}}`) })
	onBoth(ingest)
	onBoth(func(c *backedUp) { ingest(c); c.do(c.cutNext()); ingest(c) })
	onBoth(func(c *backedUp) { c.Apply(ingestOf(c.Catalog, 1, 1, 0)) })
	settle := func(c *backedUp) {
		if c.settle(); c == spilling && len(unsettled.of(c.state.parts).ingests.chunks) > 1 {
			t.Error("a link has brought the later ingests back into memory")
		}
	}
	if onBoth(settle); spilling.Storage().SpilledBytes() == 0 {
		t.Error("nothing is on the disk")
	}
	if onBoth((*backedUp).ship); spilling.Storage().SpilledBytes() != 0 {
		t.Error("settled ingests are on the disk")
	}
}
