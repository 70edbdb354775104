package catalog

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file keeps a writer that reads a log from leaving a hole in a table that has lost commits.
//
// Such a writer starts at a safe point: an offset below which every table had all its rows. Say that the safe point is 5000,
// and that a recovery takes a table back to offset 100. The writer would commit from 100 to 6000 with only the records
// from 5000 on, and the table would then skip the others in every replay.
//
// So after a takeover, and in a restored copy, the offsets are in doubt: a commit must say where its writer began to read,
// and that may not be past the stored offset. A takeover puts future tables in doubt too, since it may have lost a whole
// table. The exception is a name that has since been dropped, whose earlier rows nobody wants back.
//
// Only an operator ends the doubt. A sound commit cannot: if one goes from 100 to 200 and its writer is then killed,
// the next writer starts at 5000 again. The shard never learns the safe point, so it cannot tell when a table has passed it.

const (
	// Past this many names, a table that is dropped and made again is in doubt like any other.
	maxDroppedNames = 4096
	maxConsents     = 4096
)

var offsetDoubts = registerRecord[wire.OffsetDoubts]("offsets in doubt", nil)

func init() {
	register[*wire.Command_TrustOffsets]((*wire.Command).GetTrustOffsets, command[*wire.TrustOffsets]{
		gate: (*shardState).RefuseWrite, check: rules.CheckTrustOffsets, shard: (*wire.TrustOffsets).GetShard,
		level: func(*wire.TrustOffsets) uint32 { return wire.Level6 }, apply: (*applier).trustOffsets,
	})
}

// judgeReadFrom returns nil if a result that begins at its producer's stored offset can leave no hole, and otherwise the answer.
func (ap *applier) judgeReadFrom(l *lease, req *wire.Result) *wire.Outcome {
	from := req.FromOffset()
	if from == nil || req.Rare.ReadFrom != nil && *req.Rare.ReadFrom <= *from || !ap.history.offsetInDoubt(l.table, req.Producer) {
		return nil
	}
	const (
		cause   = "since a recovery or a restore, table %q may lack any record of producer %q from offset %d on"
		consent = `If the table lacks none, or the log no longer has them, an operator can run "tamp table trust-offsets"`
	)
	name := l.table.state.Spec.GetName()
	if req.Rare.ReadFrom == nil {
		return ap.refuseForGood(l, req, invalid(cause+", and the commit does not say where its writer began to read: "+
			"read the log from that offset, and give it as read_from (--read-from in tamp put). "+consent, name, req.Producer, *from))
	}
	answer := wrongOffset(cause+", and the writer has read only from %d: read the log again from %d. "+consent, name, req.Producer, *from, *req.Rare.ReadFrom, *from)
	answer.Verdict.ReadAgain = true
	return ap.refuseForGood(l, req, answer)
}

// offsetInDoubt reports whether a table may lack records from before the safe point of a producer's writers.
func (hist *shardHistory) offsetInDoubt(t *Table, producer string) bool {
	doubts := offsetDoubts.get(hist.parts)
	if doubts == nil {
		return false
	}
	name, id := t.state.Spec.GetName(), uint64(t.state.TableID)
	_, restored := slices.BinarySearch(doubts.Restored, id)
	_, dropped := slices.BinarySearch(doubts.Dropped, xxhash.Sum64String(name))
	return (restored || doubts.Recovered && !dropped) && !slices.ContainsFunc(doubts.Consents, func(c *wire.OffsetConsent) bool {
		return covers(c, producer, name) && (!restored || id <= c.LastTable)
	})
}

func covers(c *wire.OffsetConsent, producer, name string) bool {
	return (c.Producer == "" || c.Producer == producer) && strings.HasPrefix(name, c.Prefix)
}

// doubtAllOffsets is part of a takeover. Earlier consents were given for another history.
func (hist *shardHistory) doubtAllOffsets() {
	if hist.Level() >= wire.Level6 {
		offsetDoubts.set(hist.parts, &wire.OffsetDoubts{Recovered: true})
	}
}

// doubtOffsetsOfCopy follows the creation of a table, which has the highest id yet.
func (hist *shardHistory) doubtOffsetsOfCopy(t *Table) {
	if hist.Level() >= wire.Level6 && rules.RestoredFrom(t.state.Spec.GetRestoring()) != 0 {
		next := table.CloneMessage(offsetDoubts.get(hist.parts))
		next.Restored = append(next.Restored, uint64(t.state.TableID))
		offsetDoubts.set(hist.parts, next)
	}
}

// endDoubtsOfDropped lets a later table of the same name begin empty.
func (hist *shardHistory) endDoubtsOfDropped(t *Table) {
	doubts := offsetDoubts.get(hist.parts)
	if doubts == nil {
		return
	}
	hash := xxhash.Sum64String(t.state.Spec.GetName())
	copyAt, restored := slices.BinarySearch(doubts.Restored, uint64(t.state.TableID))
	nameAt, known := slices.BinarySearch(doubts.Dropped, hash)
	remember := doubts.Recovered && !known && len(doubts.Dropped) < maxDroppedNames
	if !restored && !remember {
		return
	}
	next := table.CloneMessage(doubts)
	if restored {
		next.Restored = slices.Delete(next.Restored, copyAt, copyAt+1)
	}
	if remember {
		next.Dropped = slices.Insert(next.Dropped, nameAt, hash)
	}
	hist.setOffsetDoubts(next)
}

func (hist *shardHistory) setOffsetDoubts(doubts *wire.OffsetDoubts) {
	if !doubts.Recovered && len(doubts.Restored) == 0 {
		doubts = nil
	}
	offsetDoubts.set(hist.parts, doubts)
}

func (ap *applier) trustOffsets(req *wire.TrustOffsets) *wire.Outcome {
	if req.GetProducer() == "" && req.GetPrefix() == "" {
		offsetDoubts.set(ap.parts, nil)
		return &wire.Outcome{}
	}
	next := table.CloneMessage(offsetDoubts.get(ap.parts))
	consent := &wire.OffsetConsent{Producer: req.GetProducer(), Prefix: req.GetPrefix(), LastTable: uint64(ap.tableID(ap.lastTable))}
	next.Consents = slices.DeleteFunc(next.Consents, func(old *wire.OffsetConsent) bool { return covers(consent, old.Producer, old.Prefix) })
	if len(next.Consents) >= maxConsents {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
			"offsets are already trusted for %d pairs of a producer and a prefix, which is the limit: name no producer, or a shorter prefix", maxConsents)
	}
	next.Consents = append(next.Consents, consent)
	ap.history.setOffsetDoubts(next)
	return &wire.Outcome{}
}
