package catalog

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// commit judges one result. Nothing changes unless all of it is sound.
func (c *Catalog) commit(owner uint64, req *tampv1.CommitRequest) *wire.Outcome {
	l, earlier, answer := c.findLease(owner, req.GetToken())
	if earlier.end() == endCommitted && earlier.fingerprint != c.fingerprint(req) {
		return invalid("the token was already committed with other outputs")
	}
	if l == nil {
		return answer
	}
	if l.kind == wire.LeaseKind_LEASE_KIND_PIN {
		return invalid("a pin has nothing to commit")
	}
	from := origin{c.Incarnation(), l.counter}
	prefix := l.table.path(from, "")
	if fault := checkOutputs(req.GetRuns(), prefix); fault != nil {
		return fault
	}
	commit := c.commitIngest
	if l.job != nil {
		commit = c.commitAttempt
	} else if req.GetReplaces() != "" {
		commit = c.commitReplacement
	}
	if fault := commit(l, req, from, len(prefix)); fault != nil {
		return fault
	}
	c.closeLease(l, committedVerdict(l.table.version, c.fingerprint(req)))
	return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_COMMITTED, l.table.version, "")
}

// fingerprint tells a retry from a different result. It is stored, so it must never change.
func (c *Catalog) fingerprint(req *tampv1.CommitRequest) uint64 {
	c.buf = c.buf[:0]
	for _, run := range req.GetRuns() {
		c.buf = appendRun(c.buf, Place{Cell: cellOf(run)}, origin{}, run.GetFiles(), 0)
	}
	return xxhash.Sum64(c.buf)
}

func cellOf(run *tampv1.Run) Cell { return Cell{run.GetPartition(), run.GetWindow()} }

// checkOutputs checks what attempts and ingests have in common.
func checkOutputs(runs []*tampv1.Run, prefix string) *wire.Outcome {
	paths := make([]string, 0, 16)
	for _, run := range runs {
		files := run.GetFiles()
		for i, f := range files {
			name, ok := strings.CutPrefix(f.GetPath(), prefix)
			switch {
			case !ok:
				return invalid("%q does not start with the lease's prefix, %q", f.GetPath(), prefix)
			case !validName(name):
				return invalid("%q: the name after the prefix must be 1 to %d letters, digits, '.', '_' or '-'",
					f.GetPath(), maxFileNameBytes)
			}
			if err := checkInRun(files, i); err != nil {
				return invalid("%v", err)
			}
			paths = append(paths, f.GetPath())
		}
	}
	slices.Sort(paths)
	for i := 1; i < len(paths); i++ {
		if paths[i] == paths[i-1] {
			return invalid("%q is given twice", paths[i])
		}
	}
	return nil
}

// checkInRun checks that a file has rows, and follows the one before it.
func checkInRun(files []*tampv1.File, i int) error {
	switch f := files[i]; {
	case f.GetRows() == 0 || f.GetBytes() == 0:
		return fmt.Errorf("%q has no rows or no bytes: leave an empty file out", f.GetPath())
	case bytes.Compare(f.GetMinKey(), f.GetMaxKey()) > 0:
		return fmt.Errorf("%q has a min key above its max key", f.GetPath())
	case i > 0 && bytes.Compare(files[i-1].GetMaxKey(), f.GetMinKey()) >= 0:
		return fmt.Errorf("%q overlaps or precedes %q: a run's files are key-disjoint and in key order", f.GetPath(), files[i-1].GetPath())
	}
	return nil
}

func (c *Catalog) commitIngest(l *lease, req *tampv1.CommitRequest, from origin, prefixLen int) *wire.Outcome {
	t, runs, producer := l.table, req.GetRuns(), req.GetProducer()
	if slices.ContainsFunc(runs, func(run *tampv1.Run) bool { return len(run.GetFiles()) == 0 }) {
		return invalid("a run has no files")
	}
	if dropped(req.GetDrops()) {
		return invalid("an ingest has no inputs, so it can drop no rows")
	}
	// A replayed step is a duplicate, even if its windows have expired since.
	if reason := t.expired(runs); reason != "" && (producer == "" || req.GetSequence() > t.Sequence(producer)) {
		return invalid("%s", reason)
	}
	if producer != "" {
		switch last := t.Sequence(producer); {
		case req.GetSequence() <= last:
			c.closeLease(l, duplicateVerdict)
			return duplicateVerdict.outcome()
		case req.GetSequence() > last+1:
			return invalid("producer %q is at sequence %d, so %d is next, not %d", producer, last, last+1, req.GetSequence())
		case last == 0 && t.producers.Len() >= maxProducers:
			return invalid("the table already has %d producers, which is the limit: reuse their names", maxProducers)
		}
		c.touch(t)
		t.producers.Set(producer, req.GetSequence())
	}
	c.addRuns(t, runs, from, prefixLen)
	return nil
}

// addRuns makes each run in turn the newest of its cell.
func (c *Catalog) addRuns(t *Table, runs []*tampv1.Run, from origin, prefixLen int) {
	for len(runs) > 0 {
		s := Span{Cell: cellOf(runs[0]), First: t.lastPosition + 1}
		c.buf = c.buf[:0]
		for ; len(runs) > 0 && cellOf(runs[0]) == s.Cell; runs = runs[1:] {
			t.lastPosition++
			c.buf = appendRun(c.buf, Place{s.Cell, t.lastPosition}, from, runs[0].GetFiles(), prefixLen)
		}
		s.Last = t.lastPosition
		before := t.size.bytes
		c.replaceRuns(t, s, c.buf)
		c.totals.IngestedBytes += t.size.bytes - before
	}
}

func dropped(d *tampv1.Drops) bool {
	return d.GetOverwritten() != 0 || d.GetTombstones() != 0 || d.GetDigest() != 0
}

func (c *Catalog) commitAttempt(l *lease, req *tampv1.CommitRequest, from origin, prefixLen int) *wire.Outcome {
	j, t := l.job, l.table
	var outputs []*tampv1.File
	switch runs := req.GetRuns(); {
	case len(runs) > 1:
		return invalid("a job's outputs are one run, not %d", len(runs))
	case req.GetProducer() != "" || req.GetReplaces() != "":
		return invalid("only an ingest has a producer, or a path to replace")
	case len(runs) == 1:
		outputs = runs[0].GetFiles()
	}
	in := sumInputs(j.inputs)
	if fault := checkConservation(j, in, outputs, req.GetDrops()); fault != nil {
		return fault
	}

	c.unreserve(j)
	for _, counter := range j.Trouble.GetCounters() {
		c.verdicts.supersede(counter)
	}
	output := j.spans[0].first()
	c.discard(t, j.inputs, output, from)
	c.buf = c.buf[:0]
	if len(outputs) > 0 {
		c.buf = appendRun(c.buf, output, from, outputs, prefixLen)
	}
	for _, s := range j.spans {
		c.replaceRuns(t, s, c.buf)
		c.buf = c.buf[:0]
	}
	c.totals.CommittedJobs++
	c.totals.RetiredFiles += uint64(max(0, in.files-len(outputs)))
	for _, f := range outputs {
		c.totals.MergedBytes += f.GetBytes()
	}
	return nil
}

type inputSum struct {
	files          int
	rows, digest   uint64
	allDigests     bool
	minKey, maxKey string
}

func sumInputs(packed string) inputSum {
	sum := inputSum{allDigests: true}
	for run := range eachRun(packed) {
		for f := range run.files() {
			if sum.files == 0 || f.minKey < sum.minKey {
				sum.minKey = f.minKey
			}
			sum.maxKey = max(sum.maxKey, f.maxKey)
			sum.files++
			sum.rows += f.rows
			sum.digest += f.digest
			sum.allDigests = sum.allDigests && f.hasDigest
		}
	}
	return sum
}

// checkConservation catches a skipped, cut or repeated input. It cannot catch a worker that lies.
func checkConservation(j *Job, in inputSum, outputs []*tampv1.File, drops *tampv1.Drops) *wire.Outcome {
	if j.Table.spec.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_APPEND_ONLY && dropped(drops) {
		return invalid("an append-only table drops no rows")
	}
	if drops.GetTombstones() > 0 && !j.mayDropTombstones {
		return invalid("the job does not hold its cell's oldest run, so it must keep tombstones")
	}
	var rows uint64
	digest := drops.GetDigest()
	for _, f := range outputs {
		if string(f.GetMinKey()) < in.minKey || string(f.GetMaxKey()) > in.maxKey {
			return invalid("%q has keys outside the inputs' range", f.GetPath())
		}
		if in.allDigests && f.Digest == nil {
			return invalid("%q has no digest, though every input has one", f.GetPath())
		}
		rows += f.GetRows()
		digest += f.GetDigest()
	}
	if droppedRows := drops.GetOverwritten() + drops.GetTombstones(); rows+droppedRows != in.rows {
		return invalid("rows do not add up: %d in, %d out and %d dropped", in.rows, rows, droppedRows)
	}
	if in.allDigests && digest != in.digest {
		return invalid("row digests do not add up: the outputs and drops are not the inputs' rows")
	}
	return nil
}
