package catalog

import (
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// commit judges one result. Nothing changes unless all of it is sound.
func (c *Catalog) commit(owner uint64, result *wire.Result) *wire.Outcome {
	l, earlier, answer := c.findLease(owner, result.GetToken())
	switch {
	case earlier.end() == endCommitted && earlier.fingerprint != result.GetFingerprint():
		return invalid("the token was already committed with other outputs")
	case l == nil:
		return answer
	case l.kind == wire.LeaseKind_LEASE_KIND_PIN:
		return invalid("a pin has nothing to commit")
	case result.GetFault() != "":
		return invalid("%s", result.GetFault())
	}
	from := origin{c.Incarnation(), l.counter}
	if c.buf = l.table.appendPrefix(c.buf[:0], from); result.GetPrefix() != "" && result.GetPrefix() != string(c.buf) {
		return invalid("the paths start with %q, and not with the lease's prefix, %q", result.GetPrefix(), c.buf)
	}
	commit := c.commitIngest
	if l.job != nil {
		commit = c.commitAttempt
	} else if result.GetReplaces() != "" {
		commit = c.commitReplacement
	}
	if fault := commit(l, result, from); fault != nil {
		return fault
	}
	c.closeLease(l, committedVerdict(l.table.version, result.GetFingerprint()))
	if c.unheard {
		return nil
	}
	return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_COMMITTED, l.table.version, "")
}

func (c *Catalog) commitIngest(l *lease, req *wire.Result, from origin) *wire.Outcome {
	t, packed, producer := l.table, req.GetRuns(), req.GetProducer()
	for run := range eachRun(packed) {
		if run.Bytes == 0 {
			return invalid("a run has no files")
		}
		// A replayed step is a duplicate, even if its windows have expired since.
		if reason := t.expired(run.Window); reason != "" && (producer == "" || req.GetSequence() > t.Sequence(producer)) {
			return c.refuseForGood(l, req, invalid("%s", reason))
		}
	}
	if dropped(req.GetDrops()) {
		return invalid("an ingest has no inputs, so it can drop no rows")
	}
	if producer != "" {
		switch last := t.Sequence(producer); {
		case req.GetSequence() <= last:
			c.closeLease(l, duplicateVerdict)
			return duplicateVerdict.outcome()
		case req.GetSequence() > last+1:
			return c.refuseForGood(l, req, invalid("producer %q is at sequence %d, so %d is next, not %d", producer, last, last+1, req.GetSequence()))
		case last == 0 && t.producers.Len() >= maxProducers:
			return invalid("the table already has %d producers, which is the limit: reuse their names", maxProducers)
		}
	}
	if fault := l.checkRefused(req); fault != nil {
		return fault
	}
	if producer != "" {
		c.touch(t)
		t.producers.Set(producer, req.GetSequence())
	}
	c.addRuns(t, packed, from)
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
		if t.lastPosition++; len(c.buf) == 0 {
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

func dropped(d *tampv1.Drops) bool {
	return d.GetOverwritten() != 0 || d.GetTombstones() != 0 || d.GetDigest() != 0 || d.GetColumnDigest() != 0
}

func (c *Catalog) commitAttempt(l *lease, req *wire.Result, from origin) *wire.Outcome {
	j, t, packed := l.job, l.table, req.GetRuns()
	prefetch(j.inputs[:min(len(j.inputs), maxPageBytes)])
	in, out := c.leaving(j.inputs), sumRuns(packed)
	switch {
	case out.runs > 1:
		return invalid("a job's outputs are one run, not %d", out.runs)
	case req.GetProducer() != "" || req.GetReplaces() != "":
		return invalid("only an ingest has a producer, or a path to replace")
	}
	if fault := checkConservation(j, &in.contents, &out, req.GetDrops()); fault != nil {
		return fault
	}

	c.unreserve(j)
	for _, counter := range j.Trouble.GetCounters() {
		c.verdicts.supersede(counter)
	}
	output := j.spans[0].first()
	c.discard(t, in, output, from)
	c.buf = c.buf[:0]
	for run := range eachRun(packed) {
		if out.files > 0 {
			c.buf = appendPlaced(c.buf, run, output, from, c.numberBuild(t, j.build))
		}
	}
	c.replaceRuns(t, j.spans[0], in.size, c.buf)
	for _, s := range j.spans[1:] {
		c.replaceRuns(t, s, size{}, nil) // Counted with the first.
	}
	c.totals.CommittedJobs++
	c.totals.RetiredFiles += in.files - min(in.files, out.files)
	c.totals.MergedBytes += out.bytes
	return nil
}
