package shard

import (
	"cmp"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Detail returns this replica's part of a node's detail, with a diagnosis if it leads and has the table.
func (s *Shard) Detail(now time.Duration, table string, pools ...string) *tampv1.NodeDetail {
	detail := &tampv1.NodeDetail{BatchCommands: s.batches.Message(), StartDelaySeconds: s.startDelays.Message()}
	if s.leader == nil {
		s.census = census{}
		return detail
	}
	detail.WorstTables = s.catalog.Reader().Worst()
	detail.DeepCells, detail.HeldBackTables = s.dispatcher.DeepCells(), s.dispatcher.HeldBackTables()
	s.takeCensus(now)
	detail.Backlogs = s.census.backlogs(s.cfg.Shard, pools)
	if table != "" && rules.ShardOf(table, s.cfg.Genesis.GetShards()) == s.cfg.Shard {
		detail.Diagnosis = &tampv1.Diagnosis{} // Left empty, it says that there is no such table.
	}
	if t := s.catalog.Reader().Table(table); t != nil {
		s.dispatcher.SetTime(now)
		detail.Diagnosis = &tampv1.Diagnosis{Table: t.Status(), Findings: s.dispatcher.Explain(t)}
		if why := cmp.Or(s.leader.slowLog(), s.leader.throttleJobs()); why != "" {
			detail.Diagnosis.Findings = append(detail.Diagnosis.Findings, &tampv1.Finding{
				Kind: tampv1.FindingKind_FINDING_KIND_THROTTLED,
				Text: fmt.Sprintf("Shard %d starts no jobs for now: %s.", s.cfg.Shard, why),
			})
		}
	}
	return detail
}
