package level0

import (
	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level0/wire"
)

// commit judges one result. Nothing changes unless all of it is sound.
func (c *Catalog) commit(owner uint64, result *wire.Result) *refusal {
	l, answer := c.findLease(owner, result.GetToken())
	switch {
	case l == nil:
		return answer
	case l.kind == wire.LeaseKind_LEASE_KIND_PIN:
		return refuse("a pin has nothing to commit")
	case result.GetFault() != "":
		return refuse("%s", result.GetFault())
	}
	from := origin{c.Incarnation(), l.counter}
	if c.buf = l.table.appendPrefix(c.buf[:0], from); result.GetPrefix() != "" && result.GetPrefix() != string(c.buf) {
		return refuse("the paths start with %q, and not with the lease's prefix, %q", result.GetPrefix(), c.buf)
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
	return nil
}

func (c *Catalog) commitIngest(l *lease, req *wire.Result, from origin) *refusal {
	t, packed, producer := l.table, req.GetRuns(), req.GetProducer()
	for run := range eachRun(packed) {
		if run.Bytes == 0 {
			return refuse("a run has no files")
		}
		// A replayed step is a duplicate, even if its windows have expired since.
		if reason := t.expired(run.Window); reason != "" && (producer == "" || req.GetSequence() > t.Sequence(producer)) {
			return c.refuseForGood(l, req, refuse("%s", reason))
		}
	}
	if dropped(req.GetDrops()) {
		return refuse("an ingest has no inputs, so it can drop no rows")
	}
	if producer != "" {
		switch last := t.Sequence(producer); {
		case req.GetSequence() <= last:
			c.closeLease(l, duplicateVerdict)
			return refuse("it is a duplicate")
		case req.GetSequence() > last+1:
			return c.refuseForGood(l, req, refuse("producer %q is at sequence %d, so %d is next, not %d", producer, last, last+1, req.GetSequence()))
		case last == 0 && t.producers.Len() >= maxProducers:
			return refuse("the table already has %d producers, which is the limit: reuse their names", maxProducers)
		}
	}
	if fault := l.checkRefused(req); fault != nil {
		return fault
	}
	if producer != "" {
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
	return d.GetOverwritten() != 0 || d.GetTombstones() != 0 || d.GetDigest() != 0
}

func (c *Catalog) commitAttempt(l *lease, req *wire.Result, from origin) *refusal {
	j, t, packed := l.job, l.table, req.GetRuns()
	in, out := c.leaving(j.inputs), sumRuns(packed)
	switch {
	case out.runs > 1:
		return refuse("a job's outputs are one run, not %d", out.runs)
	case req.GetProducer() != "" || req.GetReplaces() != "":
		return refuse("only an ingest has a producer, or a path to replace")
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

// contents is what some runs hold.
type contents struct {
	size
	digest         uint64
	allDigests     bool
	minKey, maxKey string
}

func sumRuns(packed string) contents {
	sum := contents{allDigests: true}
	for run := range eachRun(packed) {
		sum.count(run, nil)
	}
	return sum
}

// count also appends each file's origin and name to names, unless that is nil.
func (sum *contents) count(run *Run, names *[]byte) {
	sum.runs++
	sum.bytes += run.Bytes
	var f file
	for r, _ := run.build(); r.more(); {
		if r.file(&f); sum.files == 0 || f.minKey < sum.minKey {
			sum.minKey = f.minKey
		}
		sum.maxKey = max(sum.maxKey, f.maxKey)
		sum.files++
		sum.rows += f.rows
		sum.digest += f.digest
		sum.allDigests = sum.allDigests && f.hasDigest
		if names != nil {
			*names = appendString(appendOrigin(*names, run.origin()), f.name)
		}
	}
}

// checkConservation catches a skipped, cut or repeated input. It cannot catch a worker that lies.
func checkConservation(j *Job, in, out *contents, drops *tampv1.Drops) *refusal {
	droppedRows := drops.GetOverwritten() + drops.GetTombstones()
	switch {
	case dropped(drops) && j.Table.spec.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_APPEND_ONLY:
		return refuse("an append-only table drops no rows")
	case drops.GetTombstones() > 0 && !j.mayDropTombstones:
		return refuse("the job does not hold its cell's oldest run, so it must keep tombstones")
	case out.files > 0 && (out.minKey < in.minKey || out.maxKey > in.maxKey):
		return refuse("the outputs have keys outside the inputs' range")
	case in.allDigests && !out.allDigests:
		return refuse("an output has no digest, though every input has one")
	case out.rows+droppedRows != in.rows:
		return refuse("rows do not add up: %d in, %d out and %d dropped", in.rows, out.rows, droppedRows)
	case in.allDigests && out.digest+drops.GetDigest() != in.digest:
		return refuse("row digests do not add up: the outputs and drops are not the inputs' rows")
	}
	return nil
}
