package catalog

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/flatmap"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A block lets an ingest take one round trip. It is a range of counters that one client has been given ahead of
// time, and the client begins an ingest by picking the next one, without telling anybody.
//
// So the catalog must take each token of a block for an open ingest, in a table that it does not know, until the
// token closes. Such a token is called unspent. It has no lease and no verdict, and it stops being unspent in one of
// three ways: a result or a release closes it, a renewal makes it an ordinary lease, or its block ends.
//
// What BeginIngest would have checked is checked when the token is first heard of, except admission: overload
// may not refuse a result. Admission holds back blocks instead.

// A block lasts this many times as long as a lease, so that a slow writer seldom needs a new one.
const blockLeases = 4

type block struct {
	// The block's own counter. Its tokens have the next ones.
	counter    uint64
	tokens     uint32
	unspent    uint32
	owner      uint64
	durationMs int64 // Of its tokens' leases.
	deadlineMs int64
	// What its holder has declared.
	capabilities []string
}

func init() {
	register[*wire.Command_TakeBlock]((*wire.Command).GetTakeBlock, command[*tampv1.TakeBlockRequest]{
		gate:  (*shardState).RefuseWrite,
		check: rules.CheckTakeBlock, shard: (*tampv1.TakeBlockRequest).GetShard, frequent: true, grows: true,
		applyAs: func(ap *applier, cmd *wire.Command, req *tampv1.TakeBlockRequest) *wire.Outcome {
			return ap.leases.takeBlock(cmd.GetOwner(), req)
		},
	})
}

func (b *block) covers(counter uint64) bool {
	return b.counter <= counter && counter <= b.counter+uint64(b.tokens)
}

// A blockSet holds the blocks that have unspent tokens.
type blockSet struct {
	byCounter  btree.Map[uint64, *block]
	byDeadline *btree.BTreeG[table.TimedID]
	// Counts of unspent tokens.
	unspent int
	byOwner flatmap.Map[uint64, int]
	// The block last found. A client's results come side by side.
	recent *block
}

func newBlockSet() blockSet {
	return blockSet{byDeadline: newTimedSet()}
}

// find returns the open block that has a counter, as its own or as a token's, or nil.
func (s *blockSet) find(counter uint64) *block {
	if s.recent == nil || !s.recent.covers(counter) {
		s.recent = nil
		s.byCounter.Descend(counter, func(_ uint64, b *block) bool {
			if b.covers(counter) {
				s.recent = b
			}
			return false
		})
	}
	return s.recent
}

func (s *blockSet) add(b *block) {
	s.byCounter.Set(b.counter, b)
	s.byDeadline.Set(table.TimedID{TimeMs: b.deadlineMs, ID: b.counter})
	s.count(b, int(b.unspent))
}

func (s *blockSet) count(b *block, tokens int) {
	s.unspent += tokens
	if b.owner == 0 {
		return
	}
	if n := s.byOwner.Get(b.owner) + tokens; n != 0 {
		s.byOwner.Set(b.owner, n)
	} else {
		s.byOwner.Delete(b.owner)
	}
}

// UnspentTokens returns how many tokens of blocks may yet begin an ingest: in all, and of one owner.
func (rd *Reader) UnspentTokens(owner uint64) (all, ofOwner int) {
	return rd.leases.blocks.unspent, rd.leases.blocks.byOwner.Get(owner)
}

// CacheVersion changes whenever what a holder of blocks remembers of this shard's tables may have become wrong.
func (rd *Reader) CacheVersion() uint64 { return rd.leases.cacheVersion }

// KeptOpenBy returns the counter whose expiry would close a token: its block's if it is unspent, and otherwise its own.
func (rd *Reader) KeptOpenBy(counter uint64) uint64 {
	if b := rd.leases.blocks.find(counter); b != nil && rd.leases.isUnspent(counter) {
		return b.counter
	}
	return counter
}

// isUnspent is for a counter in an open block.
func (lb *leaseBook) isUnspent(counter uint64) bool {
	return lb.open.find(counter) == nil && lb.verdicts.lookUp(counter).end() == endUnknown
}

func (lb *leaseBook) takeBlock(owner uint64, req *tampv1.TakeBlockRequest) *wire.Outcome {
	if req.GetShard() != lb.shard {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "the cluster has no shard %d", req.GetShard())
	}
	durationMs := int64(lb.Settings().GetLeaseMs())
	b := &block{
		counter: lb.lastCounter + 1, tokens: req.GetCount(), unspent: req.GetCount(),
		owner: owner, durationMs: durationMs, deadlineMs: lb.timeMs + blockLeases*durationMs, capabilities: req.GetCapabilities(),
	}
	lb.lastCounter += 1 + uint64(b.tokens)
	lb.blocks.add(b)
	return &wire.Outcome{Lease: &tampv1.Lease{
		Token:      &tampv1.Token{Incarnation: lb.Incarnation(), Shard: lb.shard, Counter: b.counter},
		DurationMs: uint64(durationMs), BlockTokens: b.tokens, Store: lb.Settings().GetStore(),
	}}
}

// leaseOfUnspent returns an unspent token as a lease that is in no index, and lasts until the next call.
// If the token can begin no ingest in its table, it closes the token and returns the answer instead.
func (ap *applier) leaseOfUnspent(b *block, owner uint64, token wire.Token) (*lease, *wire.Outcome) {
	if wire.CredentialOf(b.owner) != owner {
		return nil, notOwner()
	}
	if token.Counter == b.counter || token.Table == 0 {
		return nil, invalid("the token is a block's own, or is from a block and names no table")
	}
	t := ap.tables.table(token.Table)
	ap.spending = lease{counter: token.Counter, kind: wire.LeaseKind_LEASE_KIND_INGEST, table: t, owner: b.owner, block: b}
	var reason string
	switch {
	case t == nil || t.state.Dropped:
		reason = "the table was dropped"
	case token.Revision < t.state.OptionsRevision || token.Revision > t.state.Revision:
		reason = "the table's format options have changed since the ingest's files were written"
	default:
		if reason = cmp.Or(t.state.NoWrites(), t.state.UnfitWriter(b.capabilities)); reason == "" {
			return &ap.spending, nil
		}
	}
	ap.leases.verdicts.record(token.Counter, lateVerdict, ap.timeMs)
	ap.leases.waste.add(b.owner, 1)
	ap.spend(b)
	if t != nil || ap.tables.forgotten(token.Table) {
		ap.tables.suspects.Insert(token.Table)
	}
	return nil, verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_LATE, 0, reason)
}

// keepOpen returns an ordinary lease in place of one from leaseOfUnspent. Any other it returns as it is.
func (ap *applier) keepOpen(l *lease) *lease {
	b := l.block
	if b == nil {
		return l
	}
	kept := &lease{
		counter: l.counter, kind: l.kind, table: l.table, owner: l.owner,
		durationMs: b.durationMs, deadlineMs: ap.timeMs + b.durationMs, progressMs: ap.timeMs,
	}
	ap.leases.addLease(kept)
	ap.spend(b)
	return kept
}

// spend follows the end of a token's being unspent.
func (ap *applier) spend(b *block) {
	b.unspent--
	ap.leases.blocks.count(b, -1)
	if b.unspent == 0 {
		ap.closeBlock(b)
	}
}

// closeBlock ends a block, and with it the tokens that are still unspent.
func (ap *applier) closeBlock(b *block) {
	if b.unspent > 0 {
		ap.leases.waste.add(b.owner, int(b.unspent))
		var first, last uint64
		for counter := range ap.leases.unspentOf(b) {
			ap.leases.verdicts.record(counter, lateVerdict, ap.timeMs)
			first, last = cmp.Or(first, counter), counter
		}
		ap.noteLapse(first, last+1)
	}
	ap.leases.verdicts.record(b.counter, lateVerdict, ap.timeMs)
	s := &ap.leases.blocks
	s.count(b, -int(b.unspent))
	s.byCounter.Delete(b.counter)
	s.byDeadline.Delete(table.TimedID{TimeMs: b.deadlineMs, ID: b.counter})
	s.recent = nil
}

func (ap *applier) closeAllBlocks() {
	for _, b := range ap.leases.blocks.byCounter.Values() {
		ap.closeBlock(b)
	}
}

// releaseBlock reports whether a token was an open block's own, and if so returns the answer.
func (ap *applier) releaseBlock(owner uint64, token *tampv1.Token) (*wire.Outcome, bool) {
	b, open := ap.leases.blocks.byCounter.Get(token.GetCounter())
	switch {
	case !open || token.GetIncarnation() != ap.Incarnation() || token.GetShard() != ap.shard:
		return nil, false
	case wire.CredentialOf(b.owner) != owner:
		return notOwner(), true
	}
	ap.closeBlock(b)
	return lateVerdict.outcome(), true
}

// unspentOf yields the counters of a block's unspent tokens.
func (lb *leaseBook) unspentOf(b *block) func(yield func(uint64) bool) {
	return func(yield func(uint64) bool) {
		for counter := b.counter + 1; b.covers(counter); counter++ {
			if lb.isUnspent(counter) && !yield(counter) {
				return
			}
		}
	}
}

func (lb *leaseBook) countUnspent(b *block) (n int) {
	for range lb.unspentOf(b) {
		n++
	}
	return n
}

func (ss *shardState) openTokens() (o table.OpenTokens) {
	for l := range ss.leases.open.all {
		if l.kind != wire.LeaseKind_LEASE_KIND_PIN {
			o.Leases = append(o.Leases, l.counter)
		}
	}
	o.Leases = slices.AppendSeq(o.Leases, ss.jobs.stagedTokens)
	slices.Sort(o.Leases)
	ss.leases.blocks.byCounter.Scan(func(_ uint64, b *block) bool {
		for counter := range ss.leases.unspentOf(b) {
			if n := len(o.Unspent); n > 0 && o.Unspent[n-1] == counter {
				o.Unspent[n-1]++
			} else {
				o.Unspent = append(o.Unspent, counter, counter+1)
			}
		}
		return true
	})
	return o
}

// oldestBlock returns the lowest counter of an open block. Verdicts from there on must be kept, since
// a token of an open block that has none is unspent.
func (s *blockSet) oldestBlock() uint64 {
	if counter, _, ok := s.byCounter.Min(); ok {
		return counter
	}
	return math.MaxUint64
}

func (s *blockSet) save() (saved []*wire.SavedBlock) {
	s.byCounter.Scan(func(_ uint64, b *block) bool {
		saved = append(saved, &wire.SavedBlock{
			Counter: b.counter, Tokens: b.tokens, Owner: b.owner, DurationMs: b.durationMs, DeadlineMs: b.deadlineMs, Capabilities: b.capabilities,
		})
		return true
	})
	return saved
}

// loadBlocks follows the loading of leases and verdicts.
func (lb *leaseBook) loadBlocks(blocks []*wire.SavedBlock) error {
	for _, saved := range blocks {
		b := &block{
			counter: saved.GetCounter(), tokens: min(saved.GetTokens(), rules.MaxBlockTokens), owner: saved.GetOwner(),
			durationMs: saved.GetDurationMs(), deadlineMs: saved.GetDeadlineMs(), capabilities: saved.GetCapabilities(),
		}
		if b.counter >= lb.lastCounter || lb.lastCounter-b.counter < uint64(b.tokens) || lb.lastCounter == math.MaxUint64 {
			return fmt.Errorf("block %d has tokens that were never issued", b.counter)
		}
		b.unspent = uint32(lb.countUnspent(b))
		lb.blocks.add(b)
	}
	return nil
}

func (lb *leaseBook) checkBlocks() (err error) {
	total := 0
	lb.blocks.byCounter.Scan(func(_ uint64, b *block) bool {
		unspent := lb.countUnspent(b)
		total += unspent
		if unspent == 0 || unspent != int(b.unspent) {
			err = fmt.Errorf("block %d has %d unspent tokens, but counts %d", b.counter, unspent, b.unspent)
		}
		return err == nil
	})
	if err == nil && (total != lb.blocks.unspent || lb.blocks.byCounter.Len() != lb.blocks.byDeadline.Len()) {
		err = fmt.Errorf("the blocks have %d unspent tokens, but count %d, or their indexes differ", total, lb.blocks.unspent)
	}
	return err
}
