package catalog

import (
	"cmp"
	"iter"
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
// So after a takeover or an override, and in a copy of a past state, the offsets are in doubt: a commit must say where its writer
// began to read, and that may not be past the stored offset. A recovery puts future tables in doubt too, since it may have lost a
// whole table. The exception is a name whose table has since been written to and then dropped: nobody wants those rows back.
// A drop alone is not enough, since it may repeat one that was lost, together with a later table of the same name.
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
	return isInDoubt(offsetDoubts.get(hist.parts), t.state.TableID, t.state.Spec.GetName(), producer)
}

func isInDoubt(doubts *wire.OffsetDoubts, id TableID, name, producer string) bool {
	if doubts == nil {
		return false
	}
	var after uint64
	if at, isCopy := findDoubted(doubts, id); isCopy {
		after = doubts.Copies[at].AfterConsent
	} else if _, dropped := slices.BinarySearch(doubts.Dropped, xxhash.Sum64String(name)); dropped || !doubts.Recovered {
		return false
	}
	return !slices.ContainsFunc(doubts.Consents, func(c *wire.OffsetConsent) bool { return c.Number > after && covers(c, producer, name) })
}

// OffsetsInDoubt reports whether a table's offsets are, for any producer.
func (rd *Reader) OffsetsInDoubt(t *Table) bool { return rd.history.offsetInDoubt(t, "") }

// DoubtedOffsets is Offsets for the tables in which a producer's is in doubt. It visits no table while the shard has no doubt.
func (rd *Reader) DoubtedOffsets(producer, prefix string) iter.Seq2[string, uint64] {
	doubts := offsetDoubts.get(rd.parts)
	if doubts == nil {
		return func(func(string, uint64) bool) {}
	}
	copies, all := map[string]TableID{}, rd.Offsets(producer, prefix)
	for _, c := range doubts.Copies {
		if t := rd.tables.peek(TableID(c.Table)); t != nil {
			copies[t.state.Spec.GetName()] = t.state.TableID
		}
	}
	return func(yield func(string, uint64) bool) {
		for name, offset := range all {
			if isInDoubt(doubts, copies[name], name, producer) && !yield(name, offset) {
				return
			}
		}
	}
}

func findDoubted(doubts *wire.OffsetDoubts, table TableID) (at int, found bool) {
	return slices.BinarySearchFunc(doubts.GetCopies(), uint64(table), func(c *wire.DoubtedCopy, id uint64) int { return cmp.Compare(c.Table, id) })
}

// noteReadAgain follows the commit of a result with a producer.
func (hist *shardHistory) noteReadAgain(t *Table, req *wire.Result) {
	if req.FromOffset() != nil && offsetDoubts.get(hist.parts).GetRecovered() {
		t.state.ReadAgainIn = hist.Incarnation()
	}
}

func covers(c *wire.OffsetConsent, producer, name string) bool {
	return (c.Producer == "" || c.Producer == producer) && strings.HasPrefix(name, c.Prefix)
}

// doubtAllOffsets is part of a takeover or an override. Earlier consents were given for another history.
func (hist *shardHistory) doubtAllOffsets() {
	if hist.Level() >= wire.Level6 {
		offsetDoubts.set(hist.parts, &wire.OffsetDoubts{Recovered: true})
	}
}

// doubtOffsetsOf is for a table that is being given another's past state.
func (hist *shardHistory) doubtOffsetsOf(t *Table) {
	if hist.Level() < wire.Level6 {
		return
	}
	next := changedDoubts(offsetDoubts.get(hist.parts))
	at, had := findDoubted(next, t.state.TableID)
	next.Copies = slices.Replace(next.Copies, at, at+int(table.FlagBits(had)), &wire.DoubtedCopy{Table: uint64(t.state.TableID), AfterConsent: next.ConsentsGiven})
	offsetDoubts.set(hist.parts, next)
}

// doubtRecentOffsets follows a change of the level. Below level 6 nothing was put in doubt, and writers may have yet to start again
// after a recovery of the last day that has not been finished, or in a restored copy that has not been resumed.
func (ap *applier) doubtRecentOffsets(oldLevel uint32) {
	if oldLevel >= wire.Level6 || ap.Level() < wire.Level6 {
		return
	}
	if ap.history.Recovery().GetLastTakeover() != nil {
		for t := range ap.tables.TablesAfter(0) {
			if _, deletingPaused := t.PausedByOperator(); deletingPaused { // Finishing a recovery ends that pause.
				ap.history.doubtAllOffsets()
				return
			}
		}
	}
	for _, listed := range copies.get(ap.parts).GetAll() {
		if t := ap.tables.peek(TableID(listed.GetShown().GetId())); t != nil && !t.state.Dropped && t.state.MergingPaused && listed.GetShown().GetSource() != 0 {
			ap.history.doubtOffsetsOf(t)
		}
	}
}

// changedDoubts returns a copy whose lists may be changed, though not their messages.
func changedDoubts(d *wire.OffsetDoubts) *wire.OffsetDoubts {
	return &wire.OffsetDoubts{
		Recovered: d.GetRecovered(), ConsentsGiven: d.GetConsentsGiven(),
		Dropped: slices.Clone(d.GetDropped()), Copies: slices.Clone(d.GetCopies()), Consents: slices.Clone(d.GetConsents()),
	}
}

// endDoubtsOfDropped lets a later table of the same name begin empty.
func (hist *shardHistory) endDoubtsOfDropped(t *Table) {
	doubts := offsetDoubts.get(hist.parts)
	if doubts == nil {
		return
	}
	hash := xxhash.Sum64String(t.state.Spec.GetName())
	copyAt, restored := findDoubted(doubts, t.state.TableID)
	nameAt, known := slices.BinarySearch(doubts.Dropped, hash)
	remember := doubts.Recovered && t.state.ReadAgainIn == hist.Incarnation() && !known && len(doubts.Dropped) < maxDroppedNames
	if !restored && !remember {
		return
	}
	next := changedDoubts(doubts)
	if restored {
		next.Copies = slices.Delete(next.Copies, copyAt, copyAt+1)
	}
	if remember {
		next.Dropped = slices.Insert(next.Dropped, nameAt, hash)
	}
	hist.setOffsetDoubts(next)
}

func (hist *shardHistory) setOffsetDoubts(doubts *wire.OffsetDoubts) {
	if !doubts.Recovered && len(doubts.Copies) == 0 {
		doubts = nil
	}
	offsetDoubts.set(hist.parts, doubts)
}

func (ap *applier) trustOffsets(req *wire.TrustOffsets) *wire.Outcome {
	if req.GetProducer() == "" && req.GetPrefix() == "" {
		offsetDoubts.set(ap.parts, nil)
		return &wire.Outcome{}
	}
	next := changedDoubts(offsetDoubts.get(ap.parts))
	next.ConsentsGiven++
	consent := &wire.OffsetConsent{Producer: req.GetProducer(), Prefix: req.GetPrefix(), Number: next.ConsentsGiven}
	next.Consents = slices.DeleteFunc(next.Consents, func(old *wire.OffsetConsent) bool { return covers(consent, old.Producer, old.Prefix) })
	if len(next.Consents) >= maxConsents {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
			"offsets are already trusted for %d pairs of a producer and a prefix, which is the limit: name no producer, or a shorter prefix", maxConsents)
	}
	next.Consents = append(next.Consents, consent)
	ap.history.setOffsetDoubts(next)
	return &wire.Outcome{}
}
