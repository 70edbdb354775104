package catalog_test

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAResultForTheOldStoreDoesNotCommit(t *testing.T) {
	c := catalog.New(0, 1, &tampv1.Settings{Store: &tampv1.Store{Endpoint: "http://old", Bucket: "b"}})
	apply := func(cmd *wire.Command) *wire.Outcome { return c.Apply(&wire.Entry{Commands: []*wire.Command{cmd}})[0] }
	apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}}})
	begin := &wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}}
	before := apply(begin).GetLease()
	move := &tampv1.Settings{Store: &tampv1.Store{Endpoint: "http://new"}}
	apply(&wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{Settings: move}}})
	// The shard takes no write until it has settled a seal in the old store, and then a link in the new one.
	for _, link := range []string{"1-a-1", "2-b-1"} {
		if lease := apply(begin).GetLease(); lease != nil {
			t.Fatalf("before the link %s, it gave %v", link, lease)
		}
		step := func(step *wire.ChainStep) {
			step.Tenure = c.Reader().Chain().GetTenure()
			apply(&wire.Command{Op: &wire.Command_Chain{Chain: step}})
		}
		step(&wire.ChainStep{Step: &wire.ChainStep_Cut{Cut: &wire.Cut{Name: link}}})
		step(&wire.ChainStep{Step: &wire.ChainStep_Settled{Settled: &wire.Settled{Name: link, Count: c.Reader().Chain().GetNamed()}}})
	}
	after := apply(begin).GetLease()
	for lease, want := range map[*tampv1.Lease]tampv1.VerdictKind{before: tampv1.VerdictKind_VERDICT_KIND_LATE, after: tampv1.VerdictKind_VERDICT_KIND_COMMITTED} {
		result := rules.ResultOf(&tampv1.CommitRequest{Token: lease.GetToken()})
		if got := apply(&wire.Command{Op: &wire.Command_Result{Result: result}}).GetVerdict().GetKind(); got != want {
			t.Errorf("a result for %s is %v, want %v", lease.GetStore().GetEndpoint(), got, want)
		}
	}
	if after.GetStore().GetEndpoint() != "http://new" {
		t.Errorf("a new lease names %v", after.GetStore())
	}
}
