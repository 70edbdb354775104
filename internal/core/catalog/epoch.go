package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// This file protects two copies of a shard from each other. An epoch is the time from one cold start or takeover to the
// next.
//
// A cold start is a boot in which no replica has its sync marker, the file in memory that shows that its machine has
// not rebooted. The shard may be back from a power cut. It may equally be a copy, started from images of the disks,
// while the original still runs on the same store. Nothing on the disks tells which, so the shard always begins a new
// epoch, with two effects:
//
//   - The shard skips a random range of lease tokens. Objects are named after tokens, so if both copies went on with
//     token 8, each would overwrite the other's upload.
//   - The sweep for orphans takes only the uploads of the new epoch. Say that token 7 was open when the disks were
//     copied, and that the original then committed its upload. To the copy, that upload looks abandoned, yet it holds
//     acknowledged rows.
//
// To detect a cold start, each replica that boots without a marker takes a new random name, its generation, which
// stored messages call a life. The catalog records the generations whenever a leader finds them changed. A start is
// cold if none is the same as before.

const leastSkip, skipChoices = rules.LeastSkip, 1 << 42

func init() {
	register[*wire.Command_RecordLives]((*wire.Command).GetRecordLives, command[*wire.RecordLives]{apply: (*applier).recordLives})
}

// KnowsLives reports whether these generations, one for each replica, are the ones last recorded.
func (hist *shardHistory) KnowsLives(lives []uint64) bool {
	return hist.starts.GetIncarnation() == hist.Incarnation() && slices.Equal(hist.starts.GetLives(), lives)
}

// KnowsLife reports whether one generation is among those.
func (hist *shardHistory) KnowsLife(life uint64) bool {
	return slices.Contains(hist.starts.GetLives(), life)
}

// KnowsOnlySomeLives reports whether some replicas have recovered since the last record, but not all.
func (rd *Reader) KnowsOnlySomeLives(lives []uint64) bool {
	return rd.history.starts != nil && rd.history.starts.GetIncarnation() == rd.Incarnation() && !rd.history.KnowsLives(lives) && !rd.history.isColdStart(lives)
}

// LastCounter returns the counter of the last token that the shard has issued.
func (rd *Reader) LastCounter() uint64 { return rd.lastCounter }

func (ap *applier) recordLives(req *wire.RecordLives) *wire.Outcome {
	// Their names are random, so they serve as the source of chance.
	cold, first, random := ap.history.isColdStart(req.GetLives()), ap.history.starts == nil, table.Mix(req.GetLives()...)
	ap.history.starts = &wire.Starts{Incarnation: ap.Incarnation(), Lives: slices.Clone(req.GetLives())}
	if cold {
		ap.beginEpoch(random)
	} else if first && ap.HasStore() {
		// A disk that was copied just after init starts in the same way.
		ap.leases.skipTokens(leastSkip + random%skipChoices)
		ap.history.chain = ap.history.chain.BeginFirstEpoch(ap.lastCounter+1, random)
	}
	return &wire.Outcome{}
}

func (hist *shardHistory) isColdStart(lives []uint64) bool {
	switch {
	case hist.starts == nil:
		// A shard that has issued tokens but recorded none has just been upgraded. A rehearsal on a copy looks the same.
		return hist.lastCounter > 0
	case hist.starts.GetIncarnation() != hist.Incarnation():
		// A restore or an override has made all its paths new, and its takeover begins the epoch.
		return false
	}
	return !slices.ContainsFunc(lives, hist.KnowsLife)
}

// beginEpoch follows a cold start or a takeover.
func (ap *applier) beginEpoch(random uint64) {
	ap.history.noteTokens(ap.history.KnownTokens())
	ap.leases.skipTokens(leastSkip + random%skipChoices)
	ap.history.chain = ap.history.chain.BeginEpoch(ap.lastCounter+1, random)
	ap.tagsAtEpoch()
	// The log may end with ingests that a twin never committed, and whose writers have yet to hear of them.
	if ap.history.hasUnsettledIngests() {
		ap.history.chain = ap.history.chain.Inherit()
	}
}

// skipTokens skips whole pages of verdicts, and closes the rest of the current one, so that every page can fill and be forgotten.
func (lb *leaseBook) skipTokens(count uint64) {
	for lb.lastCounter%verdictsPerPage != 0 {
		lb.lastCounter++
		lb.verdicts.record(lb.lastCounter, lateVerdict, lb.timeMs)
	}
	lb.lastCounter += count - count%verdictsPerPage
}

// noteIngest follows the commit of an ingest. If its token is of an earlier epoch, a twin that still is in that epoch may
// take the upload for an orphan, unless a settled link has shut the twin out. See AwaitedLink.
func (hist *shardHistory) noteIngest(counter uint64) {
	if counter < hist.chain.GetEpoch().GetFirstCounter() && hist.HasStore() {
		hist.chain = hist.chain.Inherit()
	}
}

// SequencesInDoubt reports whether such an ingest is unsettled. A producer that is told its sequence takes that for an acknowledgement.
func (hist *shardHistory) SequencesInDoubt() bool {
	return !hist.chain.IsSettled(hist.chain.GetInherited())
}

// forgetVerdicts counts the verdict memory from when a verdict could first be heard, which is not while sequences are in doubt.
func (ap *applier) forgetVerdicts() {
	beforeMs := ap.timeMs - int64(ap.Settings().GetVerdictMemoryMs())
	if ap.Level() < wire.Level4 || !ap.history.SequencesInDoubt() && ap.history.chain.GetDoubtEndedMs() < beforeMs {
		ap.leases.verdicts.forget(beforeMs, &ap.leases.blocks)
	}
}

// MayTellSequences is the reverse, for a read. That may come before the entry which notices a cold start.
func (rd *Reader) MayTellSequences() bool {
	return !rd.history.SequencesInDoubt() && !rd.history.mayInheritSoon()
}

// SetOwnLife gives the generation of this replica, or 0 if it has no vote. It is no part of the replicated state.
func (c *Catalog) SetOwnLife(life uint64) { c.state.history.ownLife = life }

// mayInheritSoon reports whether an epoch may be about to begin, and put the log's last ingests in doubt.
func (hist *shardHistory) mayInheritSoon() bool {
	return hist.ownLife != 0 && !hist.KnowsLife(hist.ownLife) && hist.hasUnsettledIngests()
}

func (hist *shardHistory) hasUnsettledIngests() bool {
	u := unsettled.of(hist.parts)
	return u.count > u.settled && hist.HasStore()
}

func (hist *shardHistory) issuedTokens() table.IssuedTokens {
	return table.IssuedTokens{First: max(1, hist.chain.GetEpoch().GetFirstCounter()), Last: hist.lastCounter}
}

// sweptTokens is those of them whose uploads have not been spared.
func (hist *shardHistory) sweptTokens() table.IssuedTokens {
	return table.IssuedTokens{First: max(1, hist.chain.FirstSwept()), Last: hist.lastCounter}
}
