package catalog

import (
	"fmt"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// noWrites says why the table takes no new rows now, or "".
func (t *tableState) noWrites() string {
	switch {
	case t.importing:
		return fmt.Sprintf("table %q is part-way through an import, whose older rows would hide this write: let the import finish, or run it again", t.spec.GetName())
	case t.exported:
		return fmt.Sprintf("table %q was exported, and a cluster that imports it would never see this write: write to that cluster. "+
			`If nothing needs the export, run "tamp resume --deleting --exported" on the table`, t.spec.GetName())
	}
	return ""
}

// endLate closes a lease that can no longer commit, and says why.
func (c *Catalog) endLate(l *lease, reason string) *wire.Outcome {
	c.abandon(l, nil)
	return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_LATE, 0, reason)
}

// closeIngests ends a table's open ingests.
func (c *Catalog) closeIngests(t *Table) {
	for _, l := range c.leasesWhere(func(l *lease) bool { return l.table == t && l.kind == wire.LeaseKind_LEASE_KIND_INGEST }) {
		c.closeLease(l, lateVerdict)
	}
}

// commitIngest returns nil if it added the result's runs, and otherwise the answer.
func (c *Catalog) commitIngest(l *lease, req *wire.Result, from origin) *wire.Outcome {
	t := l.table
	replay := req.GetProducer() != "" && req.GetSequence() <= t.Sequence(req.GetProducer())
	for run := range eachRun(req.GetRuns()) {
		if run.Bytes == 0 {
			return invalid("a run has no files")
		}
		// A replayed step is a duplicate, even if its windows have expired since.
		if reason := t.expired(run.Window); reason != "" && !replay {
			return c.refuseForGood(l, req, invalid("%s", reason))
		}
	}
	if restorer := t.spec.GetRestoring(); restorer != "" && req.GetProducer() != restorer {
		return c.refuseForGood(l, req, invalid("table %q is still being restored, and older rows would hide this write", t.spec.GetName()))
	}
	if dropped(req.GetDrops()) {
		return invalid("an ingest has no inputs, so it can drop no rows")
	}
	if answer := c.judgeSequence(l, req); answer != nil {
		return answer
	}
	if fault := l.checkRefused(req); fault != nil {
		return fault
	}
	if t.exported {
		return c.endLate(l, t.noWrites())
	}
	c.advanceProducer(t, req)
	c.addRuns(t, req.GetRuns(), from)
	return nil
}

// addRuns makes each packed run in turn the newest of its cell.
func (c *Catalog) addRuns(t *Table, packed string, from origin) {
	before := t.size.bytes
	var s Span
	c.buf = c.buf[:0]
	for run := range eachRun(packed) {
		if len(c.buf) > 0 && run.Cell != s.Cell {
			c.replaceRuns(t, s, size{}, c.buf)
			c.buf = c.buf[:0]
		}
		t.lastPosition++
		if len(c.buf) == 0 {
			s = Span{Cell: run.Cell, First: t.lastPosition}
		}
		s.Last = t.lastPosition
		c.buf = appendPlaced(c.buf, run, s.last(), from, noBuild)
	}
	if len(c.buf) > 0 {
		c.replaceRuns(t, s, size{}, c.buf)
	}
	c.totals.IngestedBytes += t.size.bytes - before
}
