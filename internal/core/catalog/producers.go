package catalog

import (
	"cmp"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A producer is what a table remembers of one writer that numbers its commits. A commit with a number that is
// already taken adds nothing, so its rows are lost unless it really is a replay. Two mistakes make it something
// else: two writers that share a name repeat each other's recent numbers, and one that has lost its count starts again
// at 1. So the first and the recent commits are remembered, and a replay of one must match. Remembering all would take
// memory without bound, so a repeat that cannot be compared is told just that, and never that its rows are saved.
type producer struct {
	sequence uint64
	// Packed summaries: of commit 1, and of the latest commits, newest first. Those that an import or the first
	// release made have none.
	first, recent string
	// Of the rest and the name, as they were set.
	sum uint64
}

// A table has at most this many producers.
const maxProducers = 100_000

// rememberedCommits is how many of a producer's latest commits a replay is compared with.
const rememberedCommits = 32

func newProducers() *btree.Map[string, producer] { return btree.NewMap[string, producer](0) }

func (t *tableState) setProducer(name string, p producer) {
	hash := xxhash.Sum64String(name)
	ofSequence, ofSummaries := mix(hash, p.sequence), p.digestOfSummaries(hash)
	p.sum = ofSequence + ofSummaries
	if old, had := t.producers.Set(name, p); had {
		oldSequence := mix(hash, old.sequence)
		t.producerSum -= oldSequence
		t.summarySum -= old.sum - oldSequence
	}
	t.producerSum += ofSequence
	t.summarySum += ofSummaries
}

func (p producer) check(name string) {
	hash := xxhash.Sum64String(name)
	intact.Check("a table's producers", mix(hash, p.sequence)+p.digestOfSummaries(hash), p.sum)
}

// producer returns the zero value for an unknown name. A search that a damaged name has misled ends beside that name.
func (t *tableState) producer(name string) producer {
	p, found := t.producers.Get(name)
	if found {
		p.check(name)
		return p
	}
	checkOne := func(neighbour string, p producer) bool {
		p.check(neighbour)
		return false
	}
	t.producers.Ascend(name, checkOne)
	t.producers.Descend(name, checkOne)
	return producer{}
}

func (t *tableState) eachProducer(yield func(string, producer) bool) {
	t.producers.Scan(func(name string, p producer) bool {
		p.check(name)
		return yield(name, p)
	})
}

func (p producer) digestOfSummaries(nameHash uint64) uint64 {
	return mix(nameHash, xxhash.Sum64String(p.first), xxhash.Sum64String(p.recent))
}

// compare holds a replay of a committed sequence against its original. One that is forgotten neither differs nor is alike.
func (p producer) compare(sequence uint64, replay summary) (difference string, alike bool) {
	packed := p.first
	if sequence > 1 {
		packed = skipSummaries(p.recent, p.sequence-sequence)
	}
	if packed == "" {
		return "", false
	}
	return readSummary(new(runstore.NewReader(packed))).compare(replay)
}

// judgeSequence returns nil if a result has no producer or is its producer's next, and otherwise the answer.
func (c *Catalog) judgeSequence(l *lease, req *wire.Result) *wire.Outcome {
	name, sequence := req.Producer, req.Sequence
	if name == "" {
		return nil
	}
	p := l.table.producer(name)
	switch {
	case sequence > p.sequence+1:
		return c.refuseForGood(l, req, invalid("producer %q is at sequence %d, so %d is next, not %d", name, p.sequence, p.sequence+1, sequence))
	case p.sequence == 0 && l.table.producers.Len() >= maxProducers:
		return invalid("the table already has %d producers, which is the limit: reuse their names", maxProducers)
	case sequence == p.sequence+1:
		return nil
	}
	replay := c.summaryOf(l.table, req)
	difference, alike := p.compare(sequence, replay)
	if difference != "" && c.Level() >= wire.Level4 && hasDroppedColumns(l.table.spec) {
		// A replay must leave out a column that its original may have had.
		replay.has &^= summaryDigest | summaryColumnDigest
		difference, _ = p.compare(sequence, replay)
	}
	if difference != "" && !l.table.anyExpired(req.Runs) {
		return c.refuseForGood(l, req, invalid("sequence %d of producer %q was committed with %s, so this is no replay and nothing was added. "+
			"Give new rows the next sequence, %d, and each writer a name of its own", sequence, name, difference, p.sequence+1))
	}
	if fault := l.checkRefused(req); fault != nil {
		return fault
	}
	v := repeatVerdict(alike && !c.mayHaveLostRowsOf(l.table, req), wholeFingerprint(req))
	c.closeLease(l, v)
	return v.outcome()
}

// repeatsCommit reports whether level 1 would call a result a duplicate under a new lease. That level keeps no fingerprint
// of a duplicate, so a resend of one is judged again. A result without rows may not name its table, and then any will do.
func (c *Catalog) repeatsCommit(req *wire.Result) bool {
	if req.Rare.GetFault() != "" {
		return false
	}
	summary := summaryOfRuns(req)
	repeatsIn := func(t *Table) bool {
		p := t.producer(req.Producer)
		if req.Sequence > p.sequence {
			return false
		}
		difference, _ := p.compare(req.Sequence, summary)
		return difference == ""
	}
	if id := cmp.Or(req.Table, TableID(req.Rare.GetReplace().GetTableId()), req.Token.Table); id != 0 {
		t := c.table(id)
		return t != nil && repeatsIn(t)
	}
	c.hiddenWork += c.tables.Len() / leasesPerWork
	for t := range c.TablesAfter(0) {
		if repeatsIn(t) {
			return true
		}
	}
	return false
}

// anyExpired reports whether some runs have one that retention would refuse. A writer leaves such a run out when it is told
// so, and has it again in a replay, which then differs from what it committed and yet has no new rows.
func (t *Table) anyExpired(packed string) bool {
	for run := range runstore.Each(packed) {
		if t.expired(run.Window) != "" {
			return true
		}
	}
	return false
}

// advanceProducer records a result that is about to commit.
func (c *Catalog) advanceProducer(t *Table, req *wire.Result) {
	if req.Producer == "" {
		return
	}
	p := t.producer(req.Producer)
	kept := strings.TrimSuffix(p.recent, skipSummaries(p.recent, rememberedCommits-1))
	c.buf = append(c.summaryOf(t, req).append(c.buf[:0]), kept...)
	p.sequence, p.recent = req.Sequence, string(c.buf)
	if p.sequence == 1 {
		p.first = p.recent
	}
	c.raiseVersion(t)                             // A version has one set of sequences, even if this result has no rows.
	t.setProducer(strings.Clone(req.Producer), p) // The name would otherwise keep its whole entry in memory.
}

func (p producer) save(name string) *wire.Producer {
	return &wire.Producer{Name: name, Sequence: p.sequence, First: []byte(p.first), Recent: []byte(p.recent)}
}

func loadProducer(saved *wire.Producer) producer {
	return producer{sequence: saved.GetSequence(), first: string(saved.GetFirst()), recent: string(saved.GetRecent())}
}

// Sequence returns a producer's last committed sequence, or 0.
func (t *tableState) Sequence(name string) uint64 { return t.producer(name).sequence }

// Sequences yields every producer's last committed sequence, by name.
func (im *Image) Sequences(yield func(*tampv1.Sequence) bool) {
	im.eachProducer(func(name string, p producer) bool { return yield(&tampv1.Sequence{Producer: name, Last: p.sequence}) })
}

// Producers is Sequences with what a replay is compared with, for an import.
func (im *Image) Producers(yield func(*tampv1.Sequence) bool) {
	im.eachProducer(func(name string, p producer) bool {
		return yield(&tampv1.Sequence{Producer: name, Last: p.sequence, First: []byte(p.first), Recent: []byte(p.recent)})
	})
}

// judgeSequences refuses to raise a sequence in a table that has been written to: a writer's next rows would pass for duplicates.
func (c *Catalog) judgeSequences(t *Table, sequences []*tampv1.Sequence) *wire.Outcome {
	added := 0
	for _, s := range sequences {
		p := t.producer(s.GetProducer())
		// A sequence that only an import has set has no summary, and is no sign of a writer.
		last, committed := p.sequence, p.recent != ""
		if s.GetLast() > last && (committed || t.lastPosition != Position(t.importedRuns)) {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
				"the table is in use, and has producer %q at %d, not %d: import into a new table", s.GetProducer(), last, s.GetLast())
		}
		if last == 0 {
			added++
		}
	}
	if t.producers.Len()+added > maxProducers {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the table would have over %d producers, which is the limit", maxProducers)
	}
	return nil
}

// raiseSequences reports whether it changed any.
func (c *Catalog) raiseSequences(t *Table, sequences []*tampv1.Sequence) (raised bool) {
	for _, s := range sequences {
		if s.GetLast() > t.Sequence(s.GetProducer()) {
			c.raiseVersion(t)
			t.setProducer(s.GetProducer(), producer{sequence: s.GetLast(), first: string(s.GetFirst()), recent: string(s.GetRecent())})
			raised = true
		}
	}
	return raised
}
