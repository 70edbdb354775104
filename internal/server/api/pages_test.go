package api_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestListingsOfManyPagesFollowChangesAndFilters(t *testing.T) {
	n := oneNode(t)
	create(t, n, "u")
	list := func(req *tampv1.ListFilesRequest) (runs []*tampv1.Run) {
		for _, part := range must(listFiles(t, n, req))(t) {
			runs = append(runs, part.Runs...)
		}
		return runs
	}
	for round := range int64(4) {
		for _, table := range []string{"t", "u"} {
			ingest(t, n, table, 120, nil)
			for range 7 {
				must(n.Commit(t.Context(), resultOf(must(n.Poll(t.Context(), pollRequest))(t))))(t)
			}
			// Every file passes this filter, but a listing that has one is encoded afresh.
			all := list(&tampv1.ListFilesRequest{Table: table, MinKey: []byte("a")})
			if want := must(n.GetTable(t.Context(), &tampv1.GetTableRequest{Table: table}))(t).Table.Runs; uint64(len(all)) != want {
				t.Fatalf("listed %d of %d runs", len(all), want)
			}
			for _, req := range []*tampv1.ListFilesRequest{
				{}, {MinWindow: new(3 + round)}, {MaxWindow: new(110 - round)}, {MinWindow: &round, MaxWindow: &round},
				{Partition: &all[len(all)/2].Partition}, {Partition: &all[0].Partition, MinWindow: &round, MaxWindow: new(100 + round)},
				{Partition: new("")}, {MinWindow: new(int64(9)), MaxWindow: &round},
			} {
				req.Table = table
				want := slices.DeleteFunc(slices.Clone(all), func(run *tampv1.Run) bool {
					return req.Partition != nil && run.Partition != *req.Partition ||
						run.Window < req.GetMinWindow() || req.MaxWindow != nil && run.Window > *req.MaxWindow
				})
				if got := list(req); !slices.EqualFunc(got, want, func(a, b *tampv1.Run) bool { return proto.Equal(a, b) }) {
					t.Fatalf("%v gave %d runs, which are not the %d wanted", req, len(got), len(want))
				}
			}
		}
	}
}
