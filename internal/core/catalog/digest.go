package catalog

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// Replicas apply the same entries, so they hold the same state, unless there is a bug or a fault in memory. A leader
// whose state is wrong could delete live files. So each replica keeps a digest of its state, which package shard
// compares with the others'.
//
// The digest is made of sums, of a hash of each run, garbage record, producer, lease and verdict. So it is kept up
// as they come and go, and a replica that loads a snapshot works out the same one from scratch.
// A checkpoint stores only the sums of runs, which are checked against each page that is read.
//
// It covers all that a snapshot has. What is small, or soon gone, is hashed each time in the form in which it is
// saved. Replicas of different releases compare it, so it may change only with the level.

// FreshDigest also hashes so many tables again, in turn, or damage to one that is idle would never show.
const revisitedTables = 256

type digests struct {
	// The sum over the tables, each as of the last digest. Those in changed have moved on since.
	tables        uint64
	changed       []*Table
	revisited     TableID  // The last. Replicas differ in this, since a sound table's hash stays the same.
	openChecksums []*Table // Those that the entry in progress has changed.
	inEntry       bool
	leases        uint64
	buf           []byte
}

type savedMessage interface {
	SizeVT() int
	MarshalVT() ([]byte, error)
	MarshalToSizedBufferVT([]byte) (int, error)
}

func init() {
	register[*wire.Command_Divergence]((*wire.Command).GetDivergence, command[*wire.Divergence]{
		apply: (*applier).noteDivergence,
	})
}

func (d *digests) hash(m savedMessage) uint64 {
	size := m.SizeVT()
	d.buf = slices.Grow(d.buf[:0], size)[:size]
	_, _ = m.MarshalToSizedBufferVT(d.buf) // Only a buffer that is too small makes it fail.
	return xxhash.Sum64(d.buf)
}

func (ts *tableSet) digestOf(t *Table) uint64 {
	header := t.state.Header()
	header.Emptied = nil
	return table.Mix(t.state.Digest(), ts.digests.hash(header), t.state.Producers.SummarySum(), t.state.Emptied.Sum, t.state.Kept.Lingering.Digest(), t.state.Kept.Recent.Digest(), t.state.UnneededLog.Digest())
}

// digestOfRest covers all but the tables.
func (st *Storage) digestOfRest() uint64 {
	d := &st.digests
	var leases, jobs, pages uint64
	saved := &wire.SavedLease{}
	for l := range st.leases.open.all {
		leases += d.hash(l.save(saved))
		if l.job != nil {
			jobs += d.hash(l.job.save())
		}
	}
	for _, j := range st.jobs.waiting {
		jobs += d.hash(j.save())
	}
	for _, p := range st.leases.verdicts.pages.All {
		pages += table.Mix(p.number, uint64(p.closedMs))
	}
	return table.Mix(d.hash(st.header()), leases, jobs, pages, st.tables.ledger.sum, st.digestOfParts())
}

func (l *lease) digest() uint64 {
	return table.Mix(l.counter, uint64(l.kind), uint64(l.table.state.TableID), l.owner)
}

// visitChanged brings the tables' digests and their ranking up to date. Doing that at each change would cost every commit.
func (st *Storage) visitChanged() {
	d := &st.digests
	for _, t := range d.changed {
		st.tables.visit(t)
	}
	d.changed = slices.Delete(d.changed, 0, len(d.changed))
}

func (ts *tableSet) visit(t *Table) {
	if !t.undigested {
		return
	}
	ts.rank(t)
	ts.digests.tables -= t.digested
	t.digested, t.undigested = 0, false
	if !ts.forgotten(t.state.TableID) {
		t.digested = ts.digestOf(t)
	}
	ts.digests.tables += t.digested
}

// revisit follows visitChanged.
func (ts *tableSet) revisit() {
	d, left := &ts.digests, revisitedTables
	ts.awakeInOrder.Ascend(d.revisited+1, func(_ TableID, t *Table) bool {
		digest := ts.digestOf(t)
		d.tables, t.digested, d.revisited = d.tables-t.digested+digest, digest, t.state.TableID
		left--
		return left > 0
	})
	if left > 0 {
		d.revisited = 0
	}
}

// Digest returns a digest of the replicated state. It visits the tables that changed since the last call, and every lease and job.
func (st *Storage) Digest() uint64 {
	st.visitChanged()
	d := &st.digests
	return table.Mix(d.tables, d.leases, st.leases.verdicts.sum, uint64(st.leases.blocks.unspent), st.digestOfRest())
}

// FreshDigest is Digest for comparing replicas. It also looks again at some tables that have not changed.
func (st *Storage) FreshDigest() uint64 {
	st.visitChanged()
	st.tables.revisit()
	return st.Digest()
}

// Compared reports whether every replica takes a digest after the last entry. If that named a link, it gives its count.
func (rd *Reader) Compared() (link uint64, compared bool) {
	if rd.history.cut != nil {
		return rd.history.chain.GetNamed(), true
	}
	return 0, rd.history.compare
}

// Diverged returns the members whose replicas were last found to differ from the others.
func (sh *shared) Diverged() []uint64 { return sh.divergence.GetMembers() }

func (ap *applier) noteDivergence(found *wire.Divergence) *wire.Outcome {
	ap.divergence = found
	return &wire.Outcome{}
}
