package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
)

// This file answers whether a history has ever had some ingest. A salvage needs that, or it would commit the same rows
// twice.
//
// The table's files cannot answer. An ingest's file may have been merged and deleted long ago, and a copy of the bucket
// may have a file whose ingest was lost. So each history numbers its ingests within each epoch, and records how many
// had been saved to the store. For example, if the adopted history has saved 120 ingests of an epoch, then it has had
// ingest 118 of that epoch. The few ingests that such a count does not cover, such as salvaged ones, are remembered by
// their ids.

const (
	idsPerBatch     = 1 << 12
	maxKnownBatches = 64
)

var knownIngests = registerRecord[wire.KnownIngests]("known ingests", nil)

// knowIngests notes ingests that were first committed in the epoch that has a counter, or in an earlier one.
func (hist *shardHistory) knowIngests(counter uint64, ids ...uint64) {
	had := knownIngests.get(hist.parts)
	next := &wire.KnownIngests{Batches: slices.Clone(had.GetBatches()), ForgottenBelow: had.GetForgottenBelow()}
	for len(ids) > 0 {
		if n := len(next.Batches); n == 0 || len(next.Batches[n-1].Ids) == idsPerBatch {
			next.Batches = append(next.Batches, &wire.IngestIds{})
		}
		last := next.Batches[len(next.Batches)-1]
		n := min(len(ids), idsPerBatch-len(last.Ids))
		// Snapshots share the array, and see none of what is added to it.
		next.Batches[len(next.Batches)-1] = &wire.IngestIds{Ids: append(last.Ids, ids[:n]...), Below: max(last.Below, counter+1)}
		if ids = ids[n:]; len(next.Batches) > maxKnownBatches {
			next.ForgottenBelow, next.Batches = max(next.ForgottenBelow, next.Batches[0].Below), next.Batches[1:]
		}
	}
	knownIngests.set(hist.parts, next)
}

// forgetIngests notes that not all are known of the epoch that has a counter, or of earlier ones.
func (hist *shardHistory) forgetIngests(counter uint64) {
	had := knownIngests.get(hist.parts)
	knownIngests.set(hist.parts, &wire.KnownIngests{Batches: had.GetBatches(), ForgottenBelow: max(had.GetForgottenBelow(), counter+1)})
}

// knowLateIngests notes those after one count, and up to another, whose epoch ended before they settled.
func (hist *shardHistory) knowLateIngests(after, upTo uint64) {
	u := unsettled.of(hist.parts)
	for _, epoch := range u.epochsNow() {
		end := min(upTo, epoch.Count)
		if end <= after || epoch.FirstCounter == hist.chain.GetEpoch().GetFirstCounter() {
			continue
		}
		var ids []uint64
		ingests := u.ingests.unpacked()
		for _, in := range ingests[ingests.after(after):ingests.after(end)] {
			ids = append(ids, in.Id)
		}
		if hist.knowIngests(epoch.FirstCounter, ids...); uint64(len(ids)) < end-after {
			hist.forgetIngests(epoch.FirstCounter)
		}
		after = end
	}
}

// pastIngests is what a history knows of the ingests that it has had.
type pastIngests struct {
	ids            map[uint64]bool
	epochs         map[uint64]*wire.IngestsOfEpoch
	forgottenBelow uint64
}

// pastIngests is for a state that is being adopted.
func (hist *shardHistory) pastIngests() pastIngests {
	u := unsettled.of(hist.parts)
	hist.knowLateIngests(u.settled, u.count)
	known := knownIngests.get(hist.parts)
	past := pastIngests{map[uint64]bool{}, map[uint64]*wire.IngestsOfEpoch{}, known.GetForgottenBelow()}
	for _, batch := range known.GetBatches() {
		for _, id := range batch.Ids {
			past.ids[id] = true
		}
	}
	for _, epoch := range hist.epochsInALink() {
		past.epochs[epoch.FirstCounter] = epoch
	}
	return past
}

// has reports whether an ingest needs no salvage: either this history is sure to have had it, or no client was ever told that it committed.
func (p pastIngests) has(in *wire.Ingest) bool {
	return p.ids[in.Id] || in.FirstCount <= p.epochs[in.FirstEpoch].GetSettled()
}

// lacks reports whether this history is sure never to have had an ingest of the other history. Ask it only if has is false.
func (p pastIngests) lacks(in *wire.Ingest, otherSettled uint64, others ingestList) bool {
	if in.FirstEpoch < p.forgottenBelow {
		return false
	}
	// A copied disk can end with entries that its original committed in another order, and so by other counts.
	epoch := p.epochs[in.FirstEpoch]
	i := others.after(epoch.GetSettled()) - 1
	return epoch.GetSettled() <= otherSettled || i >= 0 && others[i].Hash == epoch.SettledHash
}
