package client

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	minBlockTokens = 8
	maxBlockTokens = 8192
	// Blocks grow until one lasts this long, and shrink if one lasts four times as long.
	blockSpan = 500 * time.Millisecond
	// A block lasts four leases. An ingest begins within three, which leaves it one in which to renew.
	usableLeases = 3
)

// credit is the tokens that a client holds for one shard, and the writers that wait for more.
//
// It has at most one request for a block under way, so a shard that is behind is asked by each client, not by each
// writer. While blocks are refused, waiters are let through to ask for single leases, which may still be had:
// one at first, and one more for each that gets an answer.
type credit struct {
	client *Client
	shard  uint32

	epoch     uint64 // Only the session's receiver uses it.
	changedAt atomic.Uint64
	current   atomic.Bool

	mu      sync.Mutex
	blocks  []block
	left    uint64
	origin  *origin
	size    uint64 // Of the next block.
	askedAt time.Duration
	asking  bool      // A request is under way, or is waiting out a refusal.
	waiters list.List // Of chan turn.
	refusal *tampv1.Refusal
	// calls counts the waiters that were let through and have no answer yet, and window is how many may be.
	calls, window int
	closed        bool
}

type block struct {
	next, end uint64
	until     time.Duration
}

// An origin is the incarnation, the length of a lease and the store that blocks are for. A change of any ends them.
type origin struct {
	incarnation uint32
	durationMs  uint64 // A token's lease has that of its block, and its holder renews by that of its table.
	store       *tampv1.Store
}

// covers reports whether a block is of this origin. One that was granted just after a move of the store can arrive before
// the news, and would commit what its holder uploads to the old one. A cluster without a store names none.
func (o *origin) covers(block *tampv1.Lease) bool {
	return block.GetToken().GetIncarnation() == o.incarnation && block.GetDurationMs() == o.durationMs &&
		(block.GetStore() == nil || block.GetStore().SameObjects(o.store))
}

// A turn is a token's counter or, if that is 0, leave to ask the cluster for a lease. Its taker then calls called.
type turn struct {
	counter  uint64
	waited   bool
	outdated bool // The table was learnt with another origin.
}

// take returns a turn, waiting for one if need be. A table of another origin than the blocks' gets no token.
func (c *credit) take(ctx context.Context, from *origin, now time.Duration) (turn, error) {
	c.mu.Lock()
	if from != c.origin {
		c.calls++
		c.mu.Unlock()
		return turn{outdated: true}, nil
	}
	t, ok := c.next(now)
	var turns chan turn
	var place *list.Element
	if !ok {
		turns = make(chan turn, 1)
		place = c.waiters.PushBack(turns)
	}
	c.unlockAndRefill(now)
	if ok {
		return t, nil
	}
	select {
	case t = <-turns:
		return t, nil
	case <-c.client.waits.done(ctx):
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(turns) > 0 {
		return <-turns, nil
	}
	c.waiters.Remove(place)
	// Any other refusal is of blocks alone. For example, a credential that is limited to some tables still gets single leases.
	if c.refusal.GetCode() == tampv1.RefusalCode_REFUSAL_CODE_THROTTLED {
		return turn{}, fmt.Errorf("%w (%w)", refusedError(c.refusal), ctx.Err())
	}
	return turn{}, unknownError(ctx.Err(), nil)
}

// originOf returns the origin of a lease that has just been granted, and drops the blocks of any other.
func (c *credit) originOf(lease *tampv1.Lease) *origin {
	c.mu.Lock()
	defer c.mu.Unlock()
	incarnation := lease.GetToken().GetIncarnation()
	if c.origin == nil || c.origin.incarnation != incarnation || c.origin.durationMs != lease.GetDurationMs() || !c.origin.store.SameObjects(lease.GetStore()) {
		c.origin, c.blocks, c.left = &origin{incarnation, lease.GetDurationMs(), lease.GetStore()}, nil, 0
	}
	// A cold start skips counters. A commit under an earlier token would wait for the store.
	for len(c.blocks) > 0 && lease.GetToken().GetCounter() >= c.blocks[0].end+rules.LeastSkip {
		c.left -= c.blocks[0].end - c.blocks[0].next
		c.blocks = c.blocks[1:]
	}
	return c.origin
}

// takeAtOnce returns a token's counter, or 0 if there is none at hand.
func (c *credit) takeAtOnce(from *origin, now time.Duration) (counter uint64) {
	c.mu.Lock()
	if from == c.origin {
		counter = c.nextToken(now)
	}
	c.unlockAndRefill(now)
	return counter
}

// nextToken returns 0 if the blocks are spent.
func (c *credit) nextToken(now time.Duration) (counter uint64) {
	for len(c.blocks) > 0 {
		b := &c.blocks[0]
		if b.next < b.end && now < b.until {
			b.next++
			c.left--
			return b.next - 1
		}
		c.left -= b.end - b.next
		c.blocks = c.blocks[1:]
	}
	return 0
}

// next returns a turn if one is to be had now.
func (c *credit) next(now time.Duration) (turn, bool) {
	if counter := c.nextToken(now); counter != 0 {
		return turn{counter: counter}, true
	}
	if c.calls < c.window || c.closed {
		c.calls++
		return turn{}, true
	}
	return turn{}, false
}

// unlockAndRefill asks for the next block once half of the last is gone, so that a steady writer never waits.
func (c *credit) unlockAndRefill(now time.Duration) {
	if c.asking || c.closed || c.left > c.size/2 {
		c.mu.Unlock()
		return
	}
	if lasted := now - c.askedAt; lasted < blockSpan && c.refusal == nil {
		c.size = min(2*c.size, maxBlockTokens)
	} else if lasted > 4*blockSpan || c.refusal != nil {
		c.size = max(c.size/2, minBlockTokens)
	}
	c.asking, c.askedAt = true, now
	request, from := &tampv1.TakeBlockRequest{Shard: c.shard, Count: uint32(c.size), Capabilities: c.client.capabilities()}, c.origin
	c.mu.Unlock()
	c.client.session.ask(newCall(&tampv1.Call{Request: &tampv1.Call_TakeBlock{TakeBlock: request}}, func(answer *tampv1.Answer) {
		c.answered(answer, from, now)
	}))
}

func (c *credit) answered(answer *tampv1.Answer, from *origin, askedAt time.Duration) {
	c.mu.Lock()
	c.refusal = answer.GetRefusal()
	granted := answer.GetLease()
	switch {
	case answer == nil:
		c.closed = true
	case granted == nil:
		c.window++
		time.AfterFunc(throttleWait(c.refusal), c.rested)
	default:
		c.asking = false
		first, tokens := granted.GetToken().GetCounter()+1, uint64(granted.GetBlockTokens())
		c.size = max(min(c.size, tokens), minBlockTokens) // A node that rations tokens cuts blocks down.
		until := askedAt + usableLeases*time.Duration(granted.GetDurationMs())*time.Millisecond
		if from == c.origin && from.covers(granted) && c.client.now() < until {
			c.blocks, c.left, c.window = append(c.blocks, block{first, first + tokens, until}), c.left+tokens, 0
		} else {
			c.window++ // If blocks keep coming too late to use, single leases must serve.
		}
	}
	c.serveAndUnlock()
}

func (c *credit) rested() {
	c.mu.Lock()
	c.asking = false
	c.serveAndUnlock()
}

// called follows the answer to a waiter that was let through.
func (c *credit) called() {
	c.mu.Lock()
	c.calls--
	if c.window > 0 {
		c.window++
	}
	c.serveAndUnlock()
}

// serveAndUnlock gives the waiters what turns there are, oldest first, and asks for more if any is left waiting.
func (c *credit) serveAndUnlock() {
	now := c.client.now()
	for c.waiters.Len() > 0 {
		t, ok := c.next(now)
		if !ok {
			c.unlockAndRefill(now)
			return
		}
		t.waited = true
		c.waiters.Remove(c.waiters.Front()).(chan turn) <- t
	}
	c.mu.Unlock()
}

// discard drops the blocks, one of which may have ended early.
func (c *credit) discard() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.blocks, c.left = nil, 0
}

// close sends every writer to the session, which tells it that the client is closed.
func (c *credit) close() {
	c.mu.Lock()
	c.blocks, c.left, c.closed = nil, 0, true
	c.serveAndUnlock()
}
