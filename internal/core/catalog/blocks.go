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
		gate:  (*Catalog).RefuseWrite,
		check: rules.CheckTakeBlock, shard: (*tampv1.TakeBlockRequest).GetShard, frequent: true, grows: true,
		applyAs: func(c *Catalog, cmd *wire.Command, req *tampv1.TakeBlockRequest) *wire.Outcome {
			return c.takeBlock(cmd.GetOwner(), req)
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
func (c *Catalog) UnspentTokens(owner uint64) (all, ofOwner int) {
	return c.blocks.unspent, c.blocks.byOwner.Get(owner)
}

// Epoch changes whenever what a holder of blocks remembers of this shard's tables may have become wrong.
func (c *Catalog) Epoch() uint64 { return c.epoch }

// KeptOpenBy returns the counter whose expiry would close a token: its block's if it is unspent, and otherwise its own.
func (c *Catalog) KeptOpenBy(counter uint64) uint64 {
	if b := c.blocks.find(counter); b != nil && c.isUnspent(counter) {
		return b.counter
	}
	return counter
}

// isUnspent is for a counter in an open block.
func (c *Catalog) isUnspent(counter uint64) bool {
	return c.leases.find(counter) == nil && c.verdicts.lookUp(counter).end() == endUnknown
}

func (c *Catalog) takeBlock(owner uint64, req *tampv1.TakeBlockRequest) *wire.Outcome {
	if req.GetShard() != c.shard {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "the cluster has no shard %d", req.GetShard())
	}
	durationMs := int64(c.Settings().GetLeaseMs())
	b := &block{
		counter: c.lastCounter + 1, tokens: req.GetCount(), unspent: req.GetCount(),
		owner: owner, durationMs: durationMs, deadlineMs: c.timeMs + blockLeases*durationMs, capabilities: req.GetCapabilities(),
	}
	c.lastCounter += 1 + uint64(b.tokens)
	c.blocks.add(b)
	return &wire.Outcome{Lease: &tampv1.Lease{
		Token:      &tampv1.Token{Incarnation: c.Incarnation(), Shard: c.shard, Counter: b.counter},
		DurationMs: uint64(durationMs), BlockTokens: b.tokens, Store: c.Settings().GetStore(),
	}}
}

// leaseOfUnspent returns an unspent token as a lease that is in no index, and lasts until the next call.
// If the token can begin no ingest in its table, it closes the token and returns the answer instead.
func (c *Catalog) leaseOfUnspent(b *block, owner uint64, token wire.Token) (*lease, *wire.Outcome) {
	if wire.CredentialOf(b.owner) != owner {
		return nil, notOwner()
	}
	if token.Counter == b.counter || token.Table == 0 {
		return nil, invalid("the token is a block's own, or is from a block and names no table")
	}
	t := c.table(token.Table)
	c.spending = lease{counter: token.Counter, kind: wire.LeaseKind_LEASE_KIND_INGEST, table: t, owner: b.owner, block: b}
	var reason string
	switch {
	case t == nil || t.state.Dropped:
		reason = "the table was dropped"
	case token.Revision < t.state.OptionsRevision || token.Revision > t.state.Revision:
		reason = "the table's format options have changed since the ingest's files were written"
	default:
		if reason = cmp.Or(t.state.NoWrites(), t.state.UnfitWriter(b.capabilities)); reason == "" {
			return &c.spending, nil
		}
	}
	c.verdicts.record(token.Counter, lateVerdict, c.timeMs)
	c.waste.add(b.owner, 1)
	c.spend(b)
	if t != nil || c.forgotten(token.Table) {
		c.suspects.Insert(token.Table)
	}
	return nil, verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_LATE, 0, reason)
}

// keepOpen returns an ordinary lease in place of one from leaseOfUnspent. Any other it returns as it is.
func (c *Catalog) keepOpen(l *lease) *lease {
	b := l.block
	if b == nil {
		return l
	}
	kept := &lease{
		counter: l.counter, kind: l.kind, table: l.table, owner: l.owner,
		durationMs: b.durationMs, deadlineMs: c.timeMs + b.durationMs, progressMs: c.timeMs,
	}
	c.addLease(kept)
	c.spend(b)
	return kept
}

// spend follows the end of a token's being unspent.
func (c *Catalog) spend(b *block) {
	b.unspent--
	c.blocks.count(b, -1)
	if b.unspent == 0 {
		c.closeBlock(b)
	}
}

// closeBlock ends a block, and with it the tokens that are still unspent.
func (c *Catalog) closeBlock(b *block) {
	if b.unspent > 0 {
		c.waste.add(b.owner, int(b.unspent))
		var first, last uint64
		for counter := range c.unspentOf(b) {
			c.verdicts.record(counter, lateVerdict, c.timeMs)
			first, last = cmp.Or(first, counter), counter
		}
		c.noteLapse(first, last+1)
	}
	c.verdicts.record(b.counter, lateVerdict, c.timeMs)
	s := &c.blocks
	s.count(b, -int(b.unspent))
	s.byCounter.Delete(b.counter)
	s.byDeadline.Delete(table.TimedID{TimeMs: b.deadlineMs, ID: b.counter})
	s.recent = nil
}

func (c *Catalog) closeAllBlocks() {
	for _, b := range c.blocks.byCounter.Values() {
		c.closeBlock(b)
	}
}

// releaseBlock reports whether a token was an open block's own, and if so returns the answer.
func (c *Catalog) releaseBlock(owner uint64, token *tampv1.Token) (*wire.Outcome, bool) {
	b, open := c.blocks.byCounter.Get(token.GetCounter())
	switch {
	case !open || token.GetIncarnation() != c.Incarnation() || token.GetShard() != c.shard:
		return nil, false
	case wire.CredentialOf(b.owner) != owner:
		return notOwner(), true
	}
	c.closeBlock(b)
	return lateVerdict.outcome(), true
}

// unspentOf yields the counters of a block's unspent tokens.
func (c *Catalog) unspentOf(b *block) func(yield func(uint64) bool) {
	return func(yield func(uint64) bool) {
		for counter := b.counter + 1; b.covers(counter); counter++ {
			if c.isUnspent(counter) && !yield(counter) {
				return
			}
		}
	}
}

func (c *Catalog) countUnspent(b *block) (n int) {
	for range c.unspentOf(b) {
		n++
	}
	return n
}

func (c *Catalog) openTokens() (o table.OpenTokens) {
	for l := range c.leases.all {
		if l.kind != wire.LeaseKind_LEASE_KIND_PIN {
			o.Leases = append(o.Leases, l.counter)
		}
	}
	o.Leases = slices.AppendSeq(o.Leases, c.stagedTokens)
	slices.Sort(o.Leases)
	c.blocks.byCounter.Scan(func(_ uint64, b *block) bool {
		for counter := range c.unspentOf(b) {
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
func (c *Catalog) loadBlocks(blocks []*wire.SavedBlock) error {
	for _, saved := range blocks {
		b := &block{
			counter: saved.GetCounter(), tokens: min(saved.GetTokens(), rules.MaxBlockTokens), owner: saved.GetOwner(),
			durationMs: saved.GetDurationMs(), deadlineMs: saved.GetDeadlineMs(), capabilities: saved.GetCapabilities(),
		}
		if b.counter >= c.lastCounter || c.lastCounter-b.counter < uint64(b.tokens) || c.lastCounter == math.MaxUint64 {
			return fmt.Errorf("block %d has tokens that were never issued", b.counter)
		}
		b.unspent = uint32(c.countUnspent(b))
		c.blocks.add(b)
	}
	return nil
}

func (c *Catalog) checkBlocks() (err error) {
	total := 0
	c.blocks.byCounter.Scan(func(_ uint64, b *block) bool {
		unspent := c.countUnspent(b)
		total += unspent
		if unspent == 0 || unspent != int(b.unspent) {
			err = fmt.Errorf("block %d has %d unspent tokens, but counts %d", b.counter, unspent, b.unspent)
		}
		return err == nil
	})
	if err == nil && (total != c.blocks.unspent || c.blocks.byCounter.Len() != c.blocks.byDeadline.Len()) {
		err = fmt.Errorf("the blocks have %d unspent tokens, but count %d, or their indexes differ", total, c.blocks.unspent)
	}
	return err
}
