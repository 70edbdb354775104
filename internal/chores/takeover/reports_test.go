package takeover_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (e *estate) salvageWith(req *tampv1.SalvageRequest) *tampv1.SalvageReport {
	e.T.Helper()
	report, err := e.salvager().Salvage(e.T.Context(), req)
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

func TestTheReportOfATakeoverOutlastsItsAnswer(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		lost := e.tableIn(1).Ingest(1)[0]
		e.write()
		e.old.Edit(func(d onebox.Disk) { delete(d, lost) })
		e.loseDisks(onebox.Endpoint, e.latest())
		must(e.T, e.takeOver(&tampv1.TakeoverRequest{AllowMissing: true}))
		lost = e.tableIn(1).Ingest(1)[0]
		e.old.Edit(func(d onebox.Disk) { delete(d, lost) })

		takeOver := func(req *tampv1.TakeoverRequest) *tampv1.TakeoverReport {
			report, err := e.Operator().Takeover(e.T.Context(), req)
			must(e.T, err)
			return report
		}
		req := &tampv1.TakeoverRequest{AcceptDataLoss: true, AllowMissing: true, Request: 7}
		first := takeOver(req)
		if len(first.Shards) != 1 || first.Shards[0].GetFiles().GetMissing()[0] != lost {
			e.T.Fatalf("the first try reports %v, and should name %s", first, lost)
		}
		if again := takeOver(req); !proto.Equal(again, first) {
			e.T.Errorf("a retry reports %v, want %v", again, first)
		}
		if last := takeOver(&tampv1.TakeoverRequest{Last: true}); len(last.Shards) != estateShards || !proto.Equal(last.Shards[1], first.Shards[0]) {
			e.T.Errorf("the last reports are %v", last)
		}
		if other := takeOver(&tampv1.TakeoverRequest{AcceptDataLoss: true, Request: 8}); len(other.Shards) > 0 {
			e.T.Errorf("another request reports %v", other)
		}
	})
}

func TestStatusCountsTheChangesThatATakeoverLeftOut(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		e.old.Before(e.noLinksOf(0, 1, 2))
		e.tableIn(1).Drop()
		e.loseToARestore()
		must(e.T, e.takeOver(&tampv1.TakeoverRequest{}))
		if lost := e.Status(1).GetLostChanges(); lost != 1 {
			e.T.Errorf("status counts %d lost changes, want the drop", lost)
		}
		e.tableIn(1).PauseDeleting(false)
		e.tableIn(1).Drop()
		if time.Sleep(time.Second); e.Status(1).GetLostChanges() != 0 {
			e.T.Error("status still counts a change that was repeated")
		}
	})
}
