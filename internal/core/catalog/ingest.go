package catalog

import (
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// endLate closes a lease that can no longer commit, and says why.
func (ap *applier) endLate(l *lease, reason string) *wire.Outcome {
	ap.abandon(l, nil)
	return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_LATE, 0, reason)
}

// closeIngests ends a table's open ingests.
func (ap *applier) closeIngests(t *Table) {
	if ap.leases.open.holders.byTable[t.state.TableID] == 0 {
		return
	}
	ap.hiddenWork += ap.leases.OpenLeases() / leasesPerWork
	for _, l := range ap.leases.leasesWhere(func(l *lease) bool { return l.table == t && l.kind == wire.LeaseKind_LEASE_KIND_INGEST }) {
		ap.closeLease(l, lateVerdict)
	}
}

// commitIngest returns nil if it added the result's runs, and otherwise the answer. Only a salvaged copy has an original.
func (ap *applier) commitIngest(l *lease, req *wire.Result, from Origin, original *wire.Ingest) *wire.Outcome {
	t := l.table
	replay := req.Producer != "" && req.Sequence <= t.Sequence(req.Producer)
	for run := range runstore.Each(req.Runs) {
		if run.Bytes == 0 {
			return invalid("a run has no files")
		}
		// A replayed step is a duplicate, even if its windows have expired since.
		if reason := ap.closedCell(t, run.Cell, entrance{replace: req.Rare.GetReplace()}); reason != "" && !replay {
			answer := invalid("%s", reason)
			answer.Verdict.ClosedRuns = t.closedRuns(req)
			return ap.refuseForGood(l, req, answer)
		}
	}
	if t.Phase() == table.PhaseRestoring && req.Producer != t.state.Spec.GetRestoring() {
		return ap.refuseForGood(l, req, invalid("table %q is still being restored, and older rows would hide this write", t.state.Spec.GetName()))
	}
	if req.Drops != (wire.Drops{}) {
		return invalid("an ingest has no inputs, so it can drop no rows")
	}
	if replay && original == nil && ap.replayLost(l, req, from) {
		return nil
	}
	if answer := ap.judgeSequence(l, req); answer != nil {
		return answer
	}
	if original == nil {
		if answer := ap.judgeReadFrom(l, req); answer != nil {
			return answer
		}
	}
	if answer := ap.judgeReadVersion(t, req); answer != nil {
		return answer
	}
	if r := req.Rare.GetReplace(); r != nil {
		if answer := ap.judgeReplacement(t, r, req.Runs); answer != nil {
			return ap.refuseForGood(l, req, answer)
		}
	}
	if fault := l.checkRefused(req); fault != nil {
		return fault
	}
	if reason := t.state.NoWrites(); reason != "" {
		return ap.endLate(l, reason)
	}
	// This is the last step that can fail, since it changes the table.
	if columns := req.Rare.GetColumns(); columns != nil {
		if reason := ap.addColumns(t, columns); reason != "" {
			return ap.endLate(l, reason)
		}
	}
	ap.history.noteIngest(l.counter)
	ap.history.rememberIngest(t, req, from, original)
	ap.advanceProducer(t, req)
	if original == nil {
		ap.history.noteReadAgain(t, req)
		ap.history.overtakeLostRemovals(t, req.Runs)
	}
	ap.dropReplaced(t, req, from)
	ap.addRuns(t, ap.runsWithOffsets(req), from)
	ap.countPacked(l, req, from)
	ap.noteGuarded(t, req)
	if req.Rare.GetReplace() != nil {
		if t.NewestWins() {
			ap.touch(t)
			t.state.WritesSum += hashOfReplacing
		}
		t.state.RunList.FlushAll() // The collector's view of the table must have these runs.
	}
	return nil
}

// runsWithOffsets returns a result's runs as its table stores them.
func (ap *applier) runsWithOffsets(req *wire.Result) string {
	from := req.FromOffset()
	if from == nil || ap.Level() < wire.Level6 {
		return req.Runs
	}
	return runstore.WithOffsets(req.Runs, runstore.Offsets{Producer: runstore.ProducerHash(req.Producer), From: *from, To: req.Sequence})
}

// addRuns makes each packed run in turn the newest of its cell.
func (ap *applier) addRuns(t *Table, packed string, from Origin) {
	// Slabs have room for more runs. A commit of this many is a bulk load, whose cells seldom get more soon.
	const bulkRuns = 256
	added := 0
	for run := range runstore.Each(packed) {
		// A slab keeps the pages beside it in memory, so it is not worth having beside large ones.
		if large := ap.pager.LargeGets(); ap.pager.Full() {
			ap.pager.Aside(func() {
				ap.addRun(t, run, from)
				t.state.RunList.FlushCell(t.state.HomeCell(run.Cell))
			})
		} else if ap.addRun(t, run, from); ap.pager.LargeGets() != large {
			t.state.RunList.FlushCell(t.state.HomeCell(run.Cell))
		}
		added++
		if added%(4*bulkRuns) == 0 {
			t.state.RunList.FlushAll() // The next cells reuse these slabs, which are in the cache.
		}
	}
	if added >= bulkRuns {
		t.state.RunList.FlushAll()
	}
}

func (ap *applier) addRun(t *Table, run *Run, from Origin) {
	ap.raiseVersion(t)
	s := t.state.RunList.SlabFor(&ap.tables.slabPool, uint64(t.state.TableID), t.state.HomeCell(run.Cell), t.NewestWins())
	cell, number := s.Next()
	t.state.LastPosition++
	t.state.LowestWindow = min(t.state.LowestWindow, cell.Window)
	at := Place{Cell: cell, Position: t.state.LastPosition}
	facts := Facts{
		First: number, Last: number, Written: t.state.Version,
		ArrivedMs: ap.ageMs, TombstoneMs: runstore.Never, Inherited: from == table.ImportedOrigin,
	}
	// A result's files are packed just as a live run's are, when they all have its maker.
	_, files := run.Open()
	packedFiles := files.Rest()
	var sum table.FileSum
	var write writeHash
	var f File
	for files.More() {
		files.Next(&f)
		if sum.Add(&f); t.NewestWins() {
			write.add(&f)
		}
	}
	t.state.SumFiles(&facts, &sum)
	ap.buf = runstore.AppendHead(ap.buf[:0], at, run.Bytes, runstore.Maker{Origin: from}, &facts)
	pairs, overlaidRows := s.Add(ap.buf, packedFiles, at.Position, run.Bytes, &facts)

	// This is setSize without its copies, which stall the processor just after the fields are written.
	t.state.Size.Add(run, &facts)
	t.state.Size.OverlaidRows += overlaidRows
	t.state.Pairs += pairs
	ap.gauges.files += int64(facts.Files)
	ap.gauges.pairs += pairs
	ap.totals.IngestedBytes += run.Bytes
	t.state.IngestedBytes += run.Bytes
	if t.NewestWins() {
		t.state.WritesSum += write.of(run)
	}
	ap.noteChange(t, at.Span())
	ap.observer.Ingested(t, at, run.Bytes, facts)
	if file, packed := table.OwnPacked(from, f.Name); packed {
		ap.observer.IngestedInPack(t, at, file.Pack)
	}
}
