package catalog

import (
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// commit judges one result. Nothing changes unless all of it is sound.
func (c *Catalog) commit(owner uint64, packed string) *wire.Outcome {
	result := &c.result
	if err := result.Unpack(packed); err != nil {
		return invalid("the result cannot be read: %v", err)
	}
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
	from := Origin{Incarnation: c.Incarnation(), Counter: l.counter}
	if in := (folder{result.GetRoot(), TableID(result.GetTable())}); in.table != 0 && in != l.table.folder {
		return invalid("the paths start with %q, and not with the lease's prefix, %q", in.path(from, ""), l.table.path(from, ""))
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
	if c.replaying {
		return nil
	}
	return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_COMMITTED, l.table.version, "")
}

func dropped(d *tampv1.Drops) bool {
	return d.GetOverwritten() != 0 || d.GetTombstones() != 0 || d.GetDigest() != 0 || d.GetColumnDigest() != 0
}

func (c *Catalog) commitAttempt(l *lease, req *wire.Result, from Origin) *wire.Outcome {
	j, t, packed := l.job, l.table, req.GetRuns()
	runstore.Prefetch(j.inputs)
	in, out := c.leaving(j.inputs), sumRuns(packed)
	switch {
	case out.runs > 1:
		return invalid("a job's outputs are one run, not %d", out.runs)
	case req.GetProducer() != "" || req.GetReplaces() != "" || req.GetReplace() != nil:
		return invalid("only an ingest has a producer, or a path or cells to replace")
	}
	if fault := checkConservation(j, &in.contents, &out, req.GetDrops()); fault != nil {
		return fault
	}

	c.reportEnd(j, AttemptEnd{Committed: true})
	for _, counter := range j.Trouble.GetCounters() {
		c.verdicts.supersede(counter)
	}
	var files []File
	if out.files > 0 {
		flags := runstore.FlagIf(j.mayDropTombstones || in.tombstones == runstore.NoTombstones, runstore.Purged)
		files = c.newFiles(new(runstore.First(packed)), runstore.Maker{Origin: from, Build: c.numberBuild(t, j.build)}, flags)
	}
	c.replaceInputs(j, in, files, from)
	c.totals.CommittedJobs++
	c.totals.RetiredFiles += in.files - min(in.files, out.files)
	c.totals.MergedBytes += out.bytes
	t.mergedBytes += out.bytes
	return nil
}

// replaceInputs ends a job by putting new files in the place of its inputs.
func (c *Catalog) replaceInputs(j *Job, in *leavingRuns, files []File, from Origin) {
	t, output := j.Table, j.output(len(files))
	c.endJob(j)
	c.discard(t, in, Successor{From: from, At: output})
	if j.merge != nil {
		c.commitPart(j, output, files)
		return
	}
	facts, adjacent := Facts{TombstoneMs: runstore.Never}, j.adjacentThrough()
	for run := range runstore.Each(j.inputs) {
		of := run.Facts()
		facts.TakeRows(of)
		if run.Position == output.Position {
			facts.First = of.First
		}
		if run.Position <= adjacent {
			facts.Last = of.Last
		}
	}
	c.buf = t.appendLive(c.buf[:0], output, facts, files)
	c.observer.Freed(t, j.spans[0], c.replaceRuns(t, j.spans[0], c.buf))
	for _, s := range j.spans[1:] {
		c.observer.Freed(t, s, c.replaceRuns(t, s, nil))
	}
}

// adjacentThrough returns the position of the last input that no other run parts from the first. The output takes the
// numbers up to there. Only a job that an own planner submitted has several spans, and the runs between them may have
// gone since. A replica that loaded the job after that has fewer spans, so this goes by the runs that are live now.
func (j *Job) adjacentThrough() Position {
	through := j.spans[0].Last
	for _, s := range j.spans[1:] {
		if len(j.Table.Around(Span{Cell: s.Cell, First: through + 1, Last: s.First - 1}, 0, nil)) > 0 {
			break
		}
		through = s.Last
	}
	return through
}
