package catalog

import (
	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (ap *applier) summaryOf(t *Table, req *wire.Result) table.IngestSummary {
	s := summaryOfRuns(req)
	if s.Has == table.SummaryCells|table.SummaryRuns && ap.Level() >= wire.Level4 {
		s.NeedsKeys = req.Runs != "" && t.state.Spec.GetFormat() != table.ParquetFormat
		s.AddKeys(req)
	}
	if s.Has&table.SummaryColumnDigest != 0 && ap.Level() >= wire.Level4 && mayHaveWidened(t.state.Spec) && !isConverted(req.Runs) {
		s.NeedsKeys = true
		addBytesToSummary(&s, req.Runs)
	}
	return s
}

func isConverted(runs string) bool {
	for run := range runstore.Each(runs) {
		for f := range run.EachFile() {
			if !predicate.IsConverted(f.Bounds) {
				return false
			}
		}
	}
	return true
}

// addBytesToSummary is for a summary whose column digest other rows may have, as the int64 -1 has that of the uint32 4294967295.
func addBytesToSummary(s *table.IngestSummary, runs string) {
	if sum := sumRuns(runs); !sum.allHave(runstore.HasChecksum) {
		return
	}
	s.Has |= table.SummaryKeys
	for run := range runstore.Each(runs) {
		_, bytes := contentOf(run, 0)
		s.Keys += uint32(table.Mix(xxhash.Sum64String(run.Partition), uint64(run.Window), bytes))
	}
}

// keptHashOf returns the hash of an ingest's bytes, for a salvage to compare with a replay's.
func (hist *shardHistory) keptHashOf(req *wire.Result) uint64 {
	if hist.Level() < wire.Level4 {
		return 0
	}
	return req.InputsHash
}

func summaryOfRuns(req *wire.Result) table.IngestSummary {
	sum := sumRuns(req.Runs)
	s := table.IngestSummary{
		Has:  table.SummaryFlags(^sum.lacking) & (table.SummaryDigest | table.SummaryColumnDigest),
		Rows: sum.Rows, Digest: uint32(sum.digest), ColumnDigest: uint32(sum.columnDigest),
	}
	var turns map[uint64]uint64
	if sum.Runs > 1 {
		turns = make(map[uint64]uint64, sum.Runs)
	}
	cells, runs := hashOfReplaced(req.Rare.GetReplace()), uint64(0)
	for run := range runstore.Each(req.Runs) {
		cell := table.Mix(xxhash.Sum64String(run.Partition), uint64(run.Window))
		rows, content := contentOf(run, s.Has)
		cells += rows * (cell | 1)
		runs += table.Mix(cell, turns[cell], content)
		if turns != nil {
			turns[cell]++
		}
	}
	if s.Has != 0 || sum.allHave(runstore.HasChecksum) {
		s.Has, s.Runs = s.Has|table.SummaryRuns, uint32(runs)
	}
	s.Has, s.Cells = s.Has|table.SummaryCells, uint32(cells)
	return s
}

// contentOf hashes a run by the digests that are named, or if there are none, by its files' bytes.
func contentOf(run *Run, digests table.SummaryFlags) (rows, hash uint64) {
	var digest, columnDigest, bytes uint64
	var f File
	for _, r := run.Open(); r.More(); {
		r.Next(&f)
		rows += f.Rows
		if digests&table.SummaryDigest != 0 {
			digest += f.Digest
		}
		if digests&table.SummaryColumnDigest != 0 {
			columnDigest += f.ColumnDigest
		}
		if digests == 0 {
			bytes = table.Mix(bytes, f.Bytes, uint64(f.Checksum))
		}
	}
	return rows, table.Mix(rows, digest, columnDigest, bytes)
}

// hashOfReplaced leaves out the versions that were read, since a replay reads the cells again.
func hashOfReplaced(r *tampv1.Replacement) uint64 {
	if r == nil {
		return 0
	}
	cells := r.GetCells()
	return table.Mix(table.FlagBits(cells.Partition != nil, cells.MinWindow != nil, cells.MaxWindow != nil),
		xxhash.Sum64String(cells.GetPartition()), uint64(cells.GetMinWindow()), uint64(cells.GetMaxWindow()))
}
