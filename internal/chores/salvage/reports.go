package salvage

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// kept returns a copy of what a shard has kept of its last salvage. It needs level 5.
func (s Salvager) kept(ctx context.Context, shard uint32) (*wire.KeptSalvage, error) {
	asked, err := s.log(ctx, shard, &wire.SalvageStep{Kind: wire.SalvageStep_KIND_REPORT})
	return proto.CloneOf(asked.GetSalvage().GetKept()), err
}

// lastOfShard reports what the last salvage did in a shard.
func (s Salvager) lastOfShard(ctx context.Context, shard uint32) (*tampv1.SalvageReport, error) {
	kept, err := s.kept(ctx, shard)
	report := &tampv1.SalvageReport{Changes: kept.GetChanges(), OfAllTries: true}
	for _, l := range kept.GetLists() {
		report.Tables = append(report.Tables, l.GetDid())
	}
	return report, err
}

// addEarlierTries completes one try's report of a shard with what the request's other tries did. The report's tables are given by the numbers of their lists.
func (s Salvager) addEarlierTries(ctx context.Context, shard uint32, request uint64, report *tampv1.SalvageReport, byNumber map[uint64]*tampv1.TableSalvage) error {
	kept, err := s.kept(ctx, shard)
	if err != nil || kept.GetRequest() != request {
		return err
	}
	var ended []*tampv1.TableSalvage
	count := func(t *tampv1.TableSalvage) uint64 { return t.GetCommitted() + t.GetReplayed() + t.GetGivenUp() }
	for _, l := range kept.GetLists() {
		switch all, now := l.GetDid(), byNumber[l.GetNumber()]; {
		case now == nil:
			ended = append(ended, all)
		case count(all) > count(now):
			now.Committed, now.Rows, now.Replayed, now.GivenUp, now.Forgotten = all.GetCommitted(), all.GetRows(), all.GetReplayed(), all.GetGivenUp(), all.GetForgotten()
		}
	}
	report.Tables = append(ended, report.Tables...)
	// The first try that gave up changes named all that this one can.
	if len(kept.GetChanges()) > len(report.Changes) {
		report.Changes = kept.GetChanges()
	}
	return nil
}
