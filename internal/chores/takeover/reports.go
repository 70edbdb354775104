package takeover

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A shard keeps at most about this much of a takeover's report.
const maxKeptReportBytes = 256 << 10

// reportToKeep returns a shard's part of the report, for it to keep in case the answer is lost.
func (p *plan) reportToKeep(s *shardPlan) *wire.KeptTakeover {
	if s.record.GetLevel() < wire.Level5 {
		return nil
	}
	report := proto.CloneOf(s.report)
	if report.SizeVT() > maxKeptReportBytes {
		for _, table := range report.Undone {
			table.Unlisted, table.Deletions = table.Unlisted+uint64(len(table.Deletions)), nil
		}
	}
	if report.SizeVT() > maxKeptReportBytes {
		const room = 500
		report.Undone, report.HandedOver = report.Undone[:min(room, len(report.Undone))], report.HandedOver[:min(room, len(report.HandedOver))]
		report.Faults = append(firstFew(report.Faults), "the rest of this shard's report, which there was no room to keep")
	}
	return &wire.KeptTakeover{Request: p.req.GetRequest(), Report: report}
}

// addKeptReports adds what the shards have kept of earlier tries of a request, or of any if it asks for the last.
func addKeptReports(report *tampv1.TakeoverReport, req *tampv1.TakeoverRequest, views []*view) {
	for _, v := range views {
		if v == nil || slices.ContainsFunc(report.Shards, func(s *tampv1.ShardTakeover) bool { return s.Shard == v.shard }) {
			continue
		}
		if kept := v.recovery.GetLastTakeover(); kept != nil && (req.GetLast() || kept.Request != 0 && kept.Request == req.GetRequest()) {
			report.Shards = append(report.Shards, kept.Report)
		}
	}
	slices.SortStableFunc(report.Shards, func(a, b *tampv1.ShardTakeover) int { return cmp.Compare(a.Shard, b.Shard) })
}

// lastReport answers a request for the report of the last takeover.
func lastReport(req *tampv1.TakeoverRequest, views []*view) *tampv1.TakeoverReport {
	report := &tampv1.TakeoverReport{}
	for shard, v := range views {
		if v == nil {
			report.Unreached = append(report.Unreached, uint32(shard))
		}
	}
	addKeptReports(report, req, views)
	return report
}
