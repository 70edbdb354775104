package catalog

import (
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Replicas apply the same entries, so they hold the same state, unless there is a bug or a fault in memory. A leader
// whose state is wrong could delete live files. So each replica keeps a digest of its state, and takes a checkpoint
// of it at the same points of the log, for others to compare.
//
// The digest is made of sums, of a hash of each run, garbage record, producer, lease and verdict. So it is kept up
// as they come and go, and a replica that loads a snapshot works out the same one from scratch. It is never stored.
//
// It covers all that a snapshot has. What is small, or soon gone, is hashed at each checkpoint in the form in which it is
// saved. Replicas of different releases compare it, so it may change only with the level.

const (
	// A checkpoint is taken before the first entry of each such period of shard time.
	checkpointEveryMs = 5000
	keptCheckpoints   = 4
	// Each checkpoint also hashes so many tables again, in turn, or damage to one that is idle would never show.
	revisitedTables = 256
)

type digests struct {
	// The sum over the tables, each as of the last checkpoint. Those in changed have moved on since.
	tables      uint64
	changed     []*Table
	revisited   TableID // The last. Replicas differ in this, since a sound table's hash stays the same.
	leases      uint64
	checkpoints []*tampv1.Checkpoint // Replaced, never changed.
	activity    uint64               // The catalog's, at the last checkpoint.
	buf         []byte
	// Those at the ends of the latest links, oldest first. Replaced, never changed.
	links []*wire.LinkDigest
}

type savedMessage interface {
	SizeVT() int
	MarshalVT() ([]byte, error)
	MarshalToSizedBufferVT([]byte) (int, error)
}

func init() {
	register[*wire.Command_Divergence]((*wire.Command).GetDivergence, command[*wire.Divergence]{
		check: unchecked[*wire.Divergence], apply: (*Catalog).noteDivergence,
	})
}

func (d *digests) hash(m savedMessage) uint64 {
	size := m.SizeVT()
	d.buf = slices.Grow(d.buf[:0], size)[:size]
	_, _ = m.MarshalToSizedBufferVT(d.buf) // Only a buffer that is too small makes it fail.
	return xxhash.Sum64(d.buf)
}

// mix hashes a few numbers. It is far cheaper than hashing their bytes.
func mix(words ...uint64) uint64 {
	hash := uint64(len(words))
	for _, word := range words {
		hash = mixWord(hash, word)
	}
	return hash
}

func mixWord(hash, word uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(hash^word^odd, odd)
	return high ^ low
}

func flagBits(flags ...bool) (word uint64) {
	for i, set := range flags {
		if set {
			word |= 1 << i
		}
	}
	return word
}

func (t *tableState) digest() uint64 {
	return mix(uint64(t.table), uint64(t.version), t.revision, uint64(t.lastPosition), flagBits(t.dropped, t.mergingPaused, t.deletingPaused, t.exported, t.importing),
		t.runs.Digest(), t.producerSum, t.garbage.Digest(), t.garbage.Collected(), t.garbage.Totals().Files, t.garbage.Totals().HeldFiles, t.unneeded.Totals().Files,
		uint64(len(t.kept)), uint64(len(t.runs.Marks)), uint64(t.jobs), uint64(t.retention.GetCutoff()))
}

func (c *Catalog) digestOf(t *Table) uint64 {
	header := t.header()
	header.Emptied = nil
	return mix(t.digest(), c.digests.hash(header), t.summarySum, t.emptied.sum, t.keptSum, t.unneeded.Digest())
}

// digestOfRest covers all but the tables.
func (c *Catalog) digestOfRest() uint64 {
	d := &c.digests
	var leases, jobs, pages uint64
	saved := &wire.SavedLease{}
	for l := range c.leases.all {
		leases += d.hash(l.save(saved))
		if l.job != nil {
			jobs += d.hash(l.job.save())
		}
	}
	for _, j := range c.waiting {
		jobs += d.hash(j.save())
	}
	for _, p := range c.verdicts.pages.All {
		pages += mix(p.number, uint64(p.closedMs))
	}
	return mix(d.hash(c.header()), leases, jobs, pages, c.ledger.sum, c.digestOfParts())
}

func (l *lease) digest() uint64 {
	return mix(l.counter, uint64(l.kind), uint64(l.table.table), l.owner)
}

// visitChanged brings the tables' digests and their ranking up to date. Doing that at each change would cost every commit.
func (c *Catalog) visitChanged() {
	d := &c.digests
	for _, t := range d.changed {
		c.ranking.update(t)
		d.tables -= t.digested
		t.digested, t.undigested = 0, false
		if !c.forgotten(t.table) {
			t.digested = c.digestOf(t)
		}
		d.tables += t.digested
	}
	d.changed = slices.Delete(d.changed, 0, len(d.changed))
}

// revisit follows visitChanged.
func (c *Catalog) revisit() {
	d, left := &c.digests, revisitedTables
	for t := range c.TablesAfter(d.revisited) {
		digest := c.digestOf(t)
		d.tables, t.digested, d.revisited = d.tables-t.digested+digest, digest, t.table
		if left--; left == 0 {
			return
		}
	}
	d.revisited = 0
}

// Digest returns a digest of the replicated state. It visits the tables that changed since the last call, and every lease and job.
func (c *Catalog) Digest() uint64 {
	c.visitChanged()
	d := &c.digests
	return mix(d.tables, d.leases, c.verdicts.sum, uint64(c.blocks.unspent), c.digestOfRest())
}

// checkpointBefore precedes an entry with this time.
func (c *Catalog) checkpointBefore(timeMs int64) {
	number := timeMs / checkpointEveryMs
	if number <= c.timeMs/checkpointEveryMs {
		return
	}
	c.visitChanged()
	c.revisit()
	kept := c.digests.checkpoints[max(0, len(c.digests.checkpoints)+1-keptCheckpoints):]
	c.digests.checkpoints = append(slices.Clip(kept), &tampv1.Checkpoint{Number: uint64(number), Digest: c.Digest()})
	c.digests.activity = c.activity
}

// digestLink ends an entry that names a link.
func (c *Catalog) digestLink() {
	kept := c.digests.links[max(0, len(c.digests.links)+1-keptCheckpoints):]
	c.digests.links = append(slices.Clip(kept), &wire.LinkDigest{Count: c.chain.GetNamed(), Digest: c.Digest()})
}

// LinkDigests returns this replica's digests at the ends of the latest links, oldest first.
func (c *Catalog) LinkDigests() []*wire.LinkDigest { return c.digests.links }

// OwesCheckpoint reports whether a command has been applied since the last checkpoint. Shard time must then go on
// to the next, or the replicas of a shard that has fallen quiet would never be compared.
func (c *Catalog) OwesCheckpoint() bool { return c.digests.activity != c.activity }

// Diverged returns the members whose replicas were last found to differ from the others.
func (c *Catalog) Diverged() []uint64 { return c.divergence.GetMembers() }

func (c *Catalog) noteDivergence(found *wire.Divergence) *wire.Outcome {
	if found.GetCheckpoint() >= c.divergence.GetCheckpoint() {
		c.divergence = found
	}
	return &wire.Outcome{}
}
