package catalog

import (
	"slices"
	"unsafe"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// This file remembers the ingests that the store's history does not have yet, so that a takeover cannot lose them
// silently.
//
// A commit is acknowledged once the replicas have it, and reaches the store a few seconds later. Suppose that this
// cluster acknowledges an ingest, and that another copy of the cluster wins the store before then. A takeover later
// adopts that copy's history, which lacks the ingest. The ingest's uploads are still in the store, so all that is
// needed to commit it again is its description. The catalog keeps each description until a settled link has the ingest.
//
// lost.go turns these descriptions into the list for a salvage, and salvage.go commits them.

const (
	// Past this, ingests are only counted.
	maxUnsettledBytes = 16 << 20
	// Past this, the last link stands for those between, whose ingests are then remembered for longer.
	maxUnsettledLinks = 64
	// Histories that parted so many epochs ago can no longer be compared.
	maxIngestEpochs = 64
)

var unsettled = registerPart("unsettled", func() *unsettledIngests { return &unsettledIngests{} })

// unsettledIngests is a wire.Unsettled. Snapshots share its lists, so their items are never changed.
type unsettledIngests struct {
	ingests              ingestLog
	count, hash, settled uint64
	links                []*wire.IngestsOfLink
	// The count and the hash of the last are those above.
	epochs []*wire.IngestsOfEpoch
}

func (u *unsettledIngests) save() savedMessage {
	if u.count == 0 {
		return nil
	}
	return u.ingests.savedWith(u.withoutIngests())
}

func (u *unsettledIngests) withoutIngests() *wire.Unsettled {
	return &wire.Unsettled{Count: u.count, Hash: u.hash, Settled: u.settled, Links: u.links, Epochs: u.epochs}
}

func (u *unsettledIngests) load(_ *shardState, saved []byte) error {
	m := &wire.Unsettled{}
	err := m.UnmarshalVT(saved)
	*u = unsettledIngests{ingestLog{}, m.Count, m.Hash, m.Settled, m.Links, m.Epochs}
	for _, in := range m.Ingests {
		u.ingests.add(in)
	}
	return err
}

func (u *unsettledIngests) digest(d *digests) uint64 {
	if u.count == 0 {
		return 0
	}
	return table.Mix(d.hash(u.withoutIngests()), u.ingests.digest())
}

func (*unsettledIngests) check(*shardState) error { return nil }

// epochsNow returns a copy of the epochs, of which the last is up to date.
func (u *unsettledIngests) epochsNow() []*wire.IngestsOfEpoch {
	epochs := slices.Clone(u.epochs)
	if n := len(epochs) - 1; n >= 0 {
		epochs[n] = &wire.IngestsOfEpoch{
			FirstCounter: epochs[n].FirstCounter, Count: u.count, Hash: u.hash, Settled: epochs[n].Settled, SettledHash: epochs[n].SettledHash,
		}
	}
	return epochs
}

// lastIsIn reports whether the last ingest was in an epoch.
func (u *unsettledIngests) lastIsIn(epoch *wire.Epoch) bool {
	return len(u.epochs) > 0 && u.epochs[len(u.epochs)-1].FirstCounter == epoch.GetFirstCounter()
}

// rememberIngest precedes the commit of an ingest, or of the salvaged copy of an original.
func (hist *shardHistory) rememberIngest(t *Table, req *wire.Result, from Origin, original *wire.Ingest) {
	u, epoch := unsettled.of(hist.parts), hist.chain.GetEpoch()
	if !hist.HasStore() || req.Runs == "" && req.Producer == "" && req.Rare.GetReplace() == nil {
		return
	}
	id, firstEpoch, firstCount := table.Mix(uint64(from.Incarnation), from.Counter), epoch.GetFirstCounter(), u.count+1
	if original != nil {
		id, firstEpoch, firstCount = original.Id, original.FirstEpoch, original.FirstCount
	}
	// Under a token of an earlier epoch it is acknowledged only once it is settled, so no takeover leaves it out.
	if from.Counter < epoch.GetFirstCounter() {
		hist.knowIngests(from.Counter, id)
		return
	}
	if !u.lastIsIn(epoch) {
		if u.epochs = u.epochsNow(); len(u.epochs) == maxIngestEpochs {
			hist.forgetIngests(u.epochs[0].FirstCounter)
			u.epochs = u.epochs[1:]
		}
		u.epochs = append(u.epochs, &wire.IngestsOfEpoch{FirstCounter: epoch.GetFirstCounter()})
	}
	u.count, u.hash = u.count+1, table.Mix(u.hash, id, from.Counter, req.Fingerprint)
	if u.ingests.bytes < maxUnsettledBytes {
		runs := unsafe.Slice(unsafe.StringData(req.Runs), len(req.Runs))
		in := &wire.Ingest{
			Id: id, Table: uint64(t.state.TableID), Incarnation: from.Incarnation, Counter: from.Counter, Runs: runs, Producer: req.Producer, InputsHash: hist.keptHashOf(req),
			Sequence: req.Sequence, From: req.FromOffset(), Replaced: req.Rare.GetReplace().GetCells(), WritesBefore: t.state.WritesSum, Count: u.count, Hash: u.hash,
			FirstEpoch: firstEpoch, FirstCount: firstCount, ImportedRuns: hist.importsBeforeIngest(t), AfterDeletion: t.state.Deletions.GetLastRequest(),
		}
		if isGuarded(req) && hist.Level() >= wire.Level6 {
			in.GuardedBefore, in.HasRead = new(uint64(t.state.GuardedVersion)), original.GetHasRead() || req.Rare.GetReadVersion() != readNothing
		}
		u.ingests.add(in)
	}
}

// ingestsAtCut ends the entry that names a link.
func (hist *shardHistory) ingestsAtCut() {
	u := unsettled.of(hist.parts)
	if n := len(u.links); u.count > u.settled && (n == 0 || u.count > u.links[n-1].Count) {
		u.links = append(slices.Clip(u.links[:min(n, maxUnsettledLinks-1)]), &wire.IngestsOfLink{Link: hist.chain.GetNamed(), Count: u.count, Hash: u.hash})
	}
}

func (hist *shardHistory) ingestsAtSettle() {
	u, before := unsettled.of(hist.parts), unsettled.of(hist.parts).settled
	var hash uint64
	for len(u.links) > 0 && hist.chain.IsSettled(u.links[0].Link) {
		u.settled, hash, u.links = u.links[0].Count, u.links[0].Hash, u.links[1:]
	}
	if u.settled == before {
		return
	}
	hist.knowLateIngests(before, u.settled)
	u.ingests.dropThrough(u.settled)
	// After a cold start the log may end with entries that no other copy of the shard has committed.
	if u.lastIsIn(hist.chain.GetEpoch()) {
		u.epochs = slices.Clone(u.epochs)
		u.epochs[len(u.epochs)-1] = &wire.IngestsOfEpoch{FirstCounter: hist.chain.GetEpoch().GetFirstCounter(), Settled: u.settled, SettledHash: hash}
	}
}

// epochsInALink is epochsNow for a state that a link ends with. That link has all the ingests of the present epoch.
func (hist *shardHistory) epochsInALink() []*wire.IngestsOfEpoch {
	u := unsettled.of(hist.parts)
	epochs := u.epochsNow()
	if u.lastIsIn(hist.chain.GetEpoch()) {
		last := epochs[len(epochs)-1]
		last.Settled, last.SettledHash = u.count, u.hash
	}
	return epochs
}

// sharedWith returns how many of this history's first ingests the head of a chain is sure to have had, or were never acknowledged.
func (u *unsettledIngests) sharedWith(theirs []*wire.IngestsOfEpoch) uint64 {
	shared := u.settled
	for _, mine := range u.epochsNow() {
		i := slices.IndexFunc(theirs, func(e *wire.IngestsOfEpoch) bool { return e.FirstCounter == mine.FirstCounter })
		if i < 0 {
			continue
		}
		shared = max(shared, min(mine.Count, theirs[i].Settled))
		if mine.Hash == theirs[i].Hash || slices.ContainsFunc(u.ingests.unpacked(), func(in *wire.Ingest) bool { return in.Hash == theirs[i].Hash }) {
			shared = max(shared, theirs[i].Count)
		}
	}
	return shared
}

// lostTo returns the ingests that the head of a chain may lack, and counts those of them that there was no room to remember.
func (u *unsettledIngests) lostTo(theirs []*wire.IngestsOfEpoch) (remembered []*wire.Ingest, others uint64) {
	ingests, shared := u.ingests.unpacked(), u.sharedWith(theirs)
	remembered = ingests[ingests.after(shared):]
	return remembered, u.count - shared - uint64(len(remembered))
}
