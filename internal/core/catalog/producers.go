package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A producer is what a table remembers of one writer that numbers its commits. A commit with a number that is
// already taken adds nothing, so its rows are lost unless it really is a replay. Two mistakes make it something
// else: two writers that share a name repeat the latest number, and one that has lost its count starts again at 1.
// So those two commits are remembered, and a replay of either must match.
type producer struct {
	sequence      uint64
	first, latest summary
}

// A summary is what a replay has in common with its original, whatever the names and the number of their files.
type summary struct {
	// Unset for a commit that an import or an earlier release made.
	known                      bool
	hasDigest, hasColumnDigest bool
	rows, digest, columnDigest uint64
}

func newProducers() *btree.Map[string, producer] { return btree.NewMap[string, producer](0) }

func (t *tableState) setProducer(name string, p producer) {
	hash := xxhash.Sum64String(name)
	if old, had := t.producers.Set(name, p); had {
		t.producerSum -= mix(hash, old.sequence)
	}
	t.producerSum += mix(hash, p.sequence)
}

func summaryOf(packed string) summary {
	sum := sumRuns(packed)
	s := summary{known: true, rows: sum.rows, hasDigest: sum.allHave(runstore.HasDigest), hasColumnDigest: sum.allHave(runstore.HasColumnDigest)}
	if s.hasDigest {
		s.digest = sum.digest
	}
	if s.hasColumnDigest {
		s.columnDigest = sum.columnDigest
	}
	return s
}

// differenceFrom says how a replay differs from its original, or "".
func (s summary) differenceFrom(original summary) string {
	switch {
	case !original.known:
		return ""
	case s.rows != original.rows:
		return fmt.Sprintf("%d rows, and this has %d", original.rows, s.rows)
	case s.hasDigest && original.hasDigest && s.digest != original.digest,
		s.hasColumnDigest && original.hasColumnDigest && s.columnDigest != original.columnDigest:
		return "other rows than these"
	}
	return ""
}

// judgeSequence returns nil if a result has no producer or is its producer's next, and otherwise the answer.
func (c *Catalog) judgeSequence(l *lease, req *wire.Result) *wire.Outcome {
	name, sequence := req.GetProducer(), req.GetSequence()
	if name == "" {
		return nil
	}
	p, _ := l.table.producers.Get(name)
	var original summary
	switch {
	case sequence > p.sequence+1:
		return c.refuseForGood(l, req, invalid("producer %q is at sequence %d, so %d is next, not %d", name, p.sequence, p.sequence+1, sequence))
	case p.sequence == 0 && l.table.producers.Len() >= maxProducers:
		return invalid("the table already has %d producers, which is the limit: reuse their names", maxProducers)
	case sequence == p.sequence+1:
		return nil
	case sequence == p.sequence:
		original = p.latest
	case sequence == 1:
		original = p.first
	}
	if difference := summaryOf(req.GetRuns()).differenceFrom(original); difference != "" {
		return c.refuseForGood(l, req, invalid("sequence %d of producer %q was committed with %s, so this is no replay and nothing was added. "+
			"Give new rows the next sequence, %d, and each writer a name of its own", sequence, name, difference, p.sequence+1))
	}
	if fault := l.checkRefused(req); fault != nil {
		return fault
	}
	c.closeLease(l, duplicateVerdict)
	return duplicateVerdict.outcome()
}

// advanceProducer records a result that is about to commit.
func (c *Catalog) advanceProducer(t *Table, req *wire.Result) {
	if req.GetProducer() == "" {
		return
	}
	p, _ := t.producers.Get(req.GetProducer())
	p.sequence, p.latest = req.GetSequence(), summaryOf(req.GetRuns())
	if p.sequence == 1 {
		p.first = p.latest
	}
	c.touch(t)
	t.setProducer(strings.Clone(req.GetProducer()), p) // The name would otherwise keep its whole entry in memory.
}

func (p producer) save(name string) *wire.Producer {
	return &wire.Producer{Name: name, Sequence: p.sequence, First: p.first.save(), Latest: p.latest.save()}
}

func (s summary) save() *wire.CommitSummary {
	if !s.known {
		return nil
	}
	saved := &wire.CommitSummary{Rows: s.rows}
	if s.hasDigest {
		saved.Digest = &s.digest
	}
	if s.hasColumnDigest {
		saved.ColumnDigest = &s.columnDigest
	}
	return saved
}

func loadProducer(saved *wire.Producer) producer {
	return producer{saved.GetSequence(), loadSummary(saved.GetFirst()), loadSummary(saved.GetLatest())}
}

func loadSummary(saved *wire.CommitSummary) summary {
	if saved == nil {
		return summary{}
	}
	return summary{
		known: true, hasDigest: saved.Digest != nil, hasColumnDigest: saved.ColumnDigest != nil,
		rows: saved.GetRows(), digest: saved.GetDigest(), columnDigest: saved.GetColumnDigest(),
	}
}

// Sequence returns a producer's last committed sequence, or 0.
func (t *tableState) Sequence(name string) uint64 {
	p, _ := t.producers.Get(name)
	return p.sequence
}

// Sequences yields every producer's last committed sequence, by name.
func (im *Image) Sequences(yield func(*tampv1.Sequence) bool) {
	im.producers.Scan(func(name string, p producer) bool { return yield(&tampv1.Sequence{Producer: name, Last: p.sequence}) })
}

// CheckSequence reports why no table could import a sequence.
func CheckSequence(s *tampv1.Sequence) error {
	if s.GetProducer() == "" || s.GetLast() == 0 {
		return errors.New("a sequence needs a producer, and its last number, from 1")
	}
	return cmp.Or(checkText("the producer", s.GetProducer(), maxLabelBytes), atMost("the sequence", s.GetLast(), 1<<63))
}

// judgeSequences refuses to raise a sequence in a table that has been written to: a writer's next rows would pass for duplicates.
func (t *Table) judgeSequences(sequences []*tampv1.Sequence) *wire.Outcome {
	added := 0
	for _, s := range sequences {
		last := t.Sequence(s.GetProducer())
		if s.GetLast() > last && (last > 0 || t.lastPosition != Position(t.importedRuns)) {
			return Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
				"the table is in use, and has producer %q at %d, not %d: import into a new table", s.GetProducer(), last, s.GetLast())
		}
		if last == 0 {
			added++
		}
	}
	if t.producers.Len()+added > maxProducers {
		return Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the table would have over %d producers, which is the limit", maxProducers)
	}
	return nil
}

// raiseSequences reports whether it changed any.
func (t *Table) raiseSequences(sequences []*tampv1.Sequence) (raised bool) {
	for _, s := range sequences {
		if s.GetLast() > t.Sequence(s.GetProducer()) {
			t.setProducer(s.GetProducer(), producer{sequence: s.GetLast()})
			raised = true
		}
	}
	return raised
}
