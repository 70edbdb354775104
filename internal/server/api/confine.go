package api

import (
	"cmp"
	"context"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// worstWithin returns the tables with the largest backlogs among those with a prefix. The leaders rank only all
// tables together, where a small team's might never show. A shard that does not answer in time is left out.
func (s *Service) worstWithin(ctx context.Context, prefix string) []*tampv1.Table {
	ctx, cancel := context.WithTimeout(ctx, memberPatience)
	defer cancel()
	var worst []*tampv1.Table
	keep := func(part *tampv1.ListTablesResponse) error { //nolint:unparam // A read needs this signature.
		worst = append(worst, slices.DeleteFunc(part.Tables, func(t *tampv1.Table) bool { return t.BacklogRuns == 0 })...)
		slices.SortFunc(worst, func(a, b *tampv1.Table) int {
			return cmp.Or(cmp.Compare(b.BacklogRuns, a.BacklogRuns), cmp.Compare(a.Id, b.Id))
		})
		worst = worst[:min(len(worst), catalog.WorstTables)]
		return nil
	}
	_ = read[tampv1.ListTablesResponse]{
		method: tampv1.Tamp_ListTables_FullMethodName, request: &tampv1.ListTablesRequest{Prefix: prefix}, send: keep,
		local: func(shard uint32) error {
			return s.sendTables(ctx, shard, &tampv1.ListTablesRequest{Prefix: prefix}, keep)
		},
	}.ofAllShards(ctx, s)
	return worst
}
