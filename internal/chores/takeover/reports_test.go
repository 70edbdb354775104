package takeover_test

import (
	"context"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/salvage"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type copyingStore struct{ *onebox.Store }

func (s copyingStore) Copy(_ context.Context, from, to string, _ int64) error {
	s.Edit(func(d onebox.Disk) { d[to] = d[from] })
	return nil
}

func (e *estate) salvageWith(req *tampv1.SalvageRequest) *tampv1.SalvageReport {
	e.T.Helper()
	open := func(*tampv1.Store) (salvage.Store, error) { return copyingStore{e.old}, nil }
	report, err := salvage.Salvager{Env: chores.Machine{}, Shards: estateShards, Cluster: e, Open: open}.Salvage(e.T.Context(), req)
	must(e.T, err)
	return report
}

func TestTheReportOfASalvageOutlastsItsAnswer(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		e.old.Before(e.noLinksOf(0, 1, 2))
		uploads := append(e.tableIn(0).Ingest(1), e.tableIn(0).Ingest(1)...)
		e.tableIn(1).Drop()
		e.loseToARestore()
		must(e.T, e.takeOver(&tampv1.TakeoverRequest{}))
		e.old.Edit(func(d onebox.Disk) { delete(d, uploads[0]) })

		req := &tampv1.SalvageRequest{GiveUp: true, AsNewest: true, Request: 7}
		first := e.salvageWith(req)
		if len(first.Tables) != 1 || first.Tables[0].Committed != 1 || len(first.Tables[0].Forgotten) != 1 || len(first.Changes) != 1 {
			e.T.Fatalf("the first try reports %v", first)
		}
		first.Tables[0].Obstacle = "" // The last of those that it names.
		for _, again := range []*tampv1.SalvageRequest{req, {Last: true}} {
			if got := e.salvageWith(again); !proto.Equal(got, first) {
				e.T.Errorf("%v reports %v, want %v", again, got, first)
			}
		}
		if other := e.salvageWith(&tampv1.SalvageRequest{Request: 8}); len(other.Tables)+len(other.Changes) > 0 {
			e.T.Errorf("another request reports %v", other)
		}
	})
}
