package catalog

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A table has at most this many producers.
const maxProducers = 100_000

// rememberedCommits is how many of a producer's latest commits a replay is compared with.
const rememberedCommits = 32

// judgeSequence returns nil if a result has no producer or is its producer's next, and otherwise the answer.
func (ap *applier) judgeSequence(l *lease, req *wire.Result) *wire.Outcome {
	name, stride := req.Producer, req.Stride()
	if name == "" {
		return nil
	}
	p := l.table.state.FindProducer(name)
	switch {
	case stride.HasOffsets && ap.Level() < wire.Level5:
		return ap.refuseForGood(l, req, invalid("the table's shard has yet to reach level 5, which offsets need"))
	case stride.HasOffsets && stride.From != p.Sequence && stride.To > p.Sequence:
		return ap.refuseForGood(l, req, wrongOffset("producer %q is at offset %d in this table, and the commit begins at %d: "+
			"read the producer's offset, and commit the records from there on", name, p.Sequence, stride.From))
	case stride.From > p.Sequence:
		return ap.refuseForGood(l, req, invalid("producer %q is at sequence %d, so %d is next, not %d", name, p.Sequence, p.Sequence+1, stride.To))
	case p.Sequence == 0 && ap.hasTooManyProducers(l.table, name):
		return invalid("the table already has %d producers, which is the limit: reuse their names", maxProducers)
	case stride.From == p.Sequence:
		return nil
	}
	replay := ap.summaryOf(l.table, req)
	difference, alike := p.Compare(stride, replay)
	if difference != "" && ap.Level() >= wire.Level4 && table.HasDroppedColumns(l.table.state.Spec) {
		// A replay must leave out a column that its original may have had.
		replay.Has &^= table.SummaryDigest | table.SummaryColumnDigest
		difference, _ = p.Compare(stride, replay)
	}
	if difference != "" && !ap.mayHaveLeftOut(l.table, req) {
		remedy := fmt.Sprintf("Give new rows the next sequence, %d, and each writer a name of its own", p.Sequence+1)
		if stride.HasOffsets {
			remedy = "Give each log a producer of its own"
		}
		return ap.refuseForGood(l, req, invalid("%v of producer %q was committed with %s, so this is no replay and nothing was added. %s", stride, name, difference, remedy))
	}
	if fault := l.checkRefused(req); fault != nil {
		return fault
	}
	v := repeatVerdict(alike && !ap.mayHaveLostRowsOf(l.table, req), wholeFingerprint(req))
	ap.closeLease(l, v)
	return v.outcome()
}

// hasTooManyProducers reports whether a table would be over its limit with some new producers. From level 6, those of restores
// have a limit of their own, so that a table at the limit can be restored.
func (sh *shared) hasTooManyProducers(t *Table, added ...string) bool {
	writers, restorers := t.state.Producers.Counts()
	for _, name := range added {
		if table.IsRestorer(name) {
			restorers++
		} else {
			writers++
		}
	}
	if sh.Level() < wire.Level6 {
		return writers+restorers > maxProducers
	}
	return max(writers, restorers) > maxProducers
}

// wrongOffset is the answer to offsets that leave a gap, or that only partly repeat earlier ones.
func wrongOffset(format string, args ...any) *wire.Outcome {
	answer := conflict(format, args...)
	answer.Verdict.WrongOffset = true
	return answer
}

// repeatsCommit reports whether level 1 would call a result a duplicate under a new lease. That level keeps no fingerprint
// of a duplicate, so a resend of one is judged again. A result without rows may not name its table, and then any will do.
func (ts *tableSet) repeatsCommit(req *wire.Result) bool {
	if req.Rare.GetFault() != "" {
		return false
	}
	summary := summaryOfRuns(req)
	repeatsIn := func(t *Table) bool {
		p := t.state.FindProducer(req.Producer)
		if req.Sequence > p.Sequence {
			return false
		}
		difference, _ := p.Compare(req.Stride(), summary)
		return difference == ""
	}
	if id := cmp.Or(req.Table, TableID(req.Rare.GetReplace().GetTableId()), req.Token.Table); id != 0 {
		t := ts.table(id)
		return t != nil && repeatsIn(t)
	}
	ts.hiddenWork += ts.awake.Len() / leasesPerWork
	for t := range ts.TablesAfter(0) {
		if repeatsIn(t) {
			return true
		}
	}
	return false
}

// mayHaveLeftOut reports whether a replay has a run in a closed cell. A writer leaves such a run out when it is told
// so, and has it again in a replay, which then differs from what it committed and yet has no new rows.
func (ap *applier) mayHaveLeftOut(t *Table, req *wire.Result) bool {
	for run := range runstore.Each(req.Runs) {
		if t.state.Expired(run.Window) != "" || ap.Level() >= wire.Level5 && ap.closedCell(t, run.Cell, entrance{replace: req.Rare.GetReplace()}) != "" {
			return true
		}
	}
	return false
}

// advanceProducer records a result that is about to commit.
func (ap *applier) advanceProducer(t *Table, req *wire.Result) {
	if req.Producer == "" {
		return
	}
	p := t.state.FindProducer(req.Producer)
	kept := strings.TrimSuffix(p.Recent, table.SkipSummaries(p.Recent, rememberedCommits-1))
	summary, stride := ap.summaryOf(t, req), req.Stride()
	if stride.HasOffsets {
		summary.Span = stride.To - stride.From
	}
	ap.markLatestDeletion(t, &summary)
	ap.buf = append(summary.Append(ap.buf[:0]), kept...)
	p.Sequence, p.Recent = stride.To, string(ap.buf)
	if stride.From == 0 {
		p.First = p.Recent
	}
	// Spans of trillions make summaries so long that fewer fit in the import which a restore makes of them.
	for n := uint64(rememberedCommits - 1); len(p.First)+len(p.Recent) > rules.MaxRememberedBytes && ap.Level() >= wire.Level5; n-- {
		p.Recent = strings.TrimSuffix(p.Recent, table.SkipSummaries(p.Recent, n))
	}
	ap.raiseVersion(t)                                // A version has one set of sequences, even if this result has no rows.
	ap.setProducer(t, strings.Clone(req.Producer), p) // The name would otherwise keep its whole entry in memory.
}

// judgeSequences refuses to raise a sequence in a table that has been written to: a writer's next rows would pass for duplicates.
func (ss *shardState) judgeSequences(t *Table, sequences []*tampv1.Sequence) *wire.Outcome {
	var added []string
	for _, s := range sequences {
		p := t.state.FindProducer(s.GetProducer())
		// A sequence that only an import has set has no summary, and is no sign of a writer.
		last, committed := p.Sequence, p.Recent != ""
		if s.GetLast() > last && (committed || t.state.LastPosition != Position(t.state.ImportedRuns)) {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
				"the table is in use, and has producer %q at %d, not %d: import into a new table", s.GetProducer(), last, s.GetLast())
		}
		if last == 0 {
			added = append(added, s.GetProducer())
		}
	}
	if ss.hasTooManyProducers(t, added...) {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the table would have over %d producers, which is the limit", maxProducers)
	}
	return nil
}

// raiseSequences reports whether it changed any.
func (ap *applier) raiseSequences(t *Table, sequences []*tampv1.Sequence) (raised bool) {
	for _, s := range sequences {
		if s.GetLast() > t.Sequence(s.GetProducer()) {
			ap.raiseVersion(t)
			ap.setProducer(t, s.GetProducer(), table.Producer{Sequence: s.GetLast(), First: string(s.GetFirst()), Recent: string(s.GetRecent())})
			raised = true
		}
	}
	return raised
}
