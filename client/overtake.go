package client

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
)

// Calls for a shard that has no leader stay unanswered, and can take all that a node may owe. While they do, each tick
// lets a few calls of every other shard go ahead of the queue. That stays under what stops a node from reading the session.
var shardReserve = owing{calls: rules.ShardReserveCalls, bytes: rules.ShardReserveBytes}

// A call that is too large for what is left of its shard's reserve goes only while less than this is owed in all.
const sharedReserveBytes = maxOwedBytes * 3 / 2

type owing struct{ calls, bytes int }

func (o *owing) add(bytes int) { o.calls, o.bytes = o.calls+1, o.bytes+bytes }

func (o *owing) reaches(limit owing) bool { return o.calls >= limit.calls || o.bytes >= limit.bytes }

// noShard stands for the calls whose shard the client does not know.
const noShard = maxShards

func (c *call) shardAmong(shards int) uint32 {
	switch {
	case c.table != "" && shards > 0:
		return rules.ShardOf(c.table, uint32(shards))
	case c.hasShard:
		return c.shard % maxShards
	}
	return noShard
}

// overtake keeps the order of each shard's calls. Renewals have a reserve of their own. Polls are not owed, so they always go.
func (s *session) overtake() {
	holdsRenewals, holdsOthers := len(s.renewals) > 0 && !s.mayRenew(), len(s.queue) > 0 && s.owedTooMuch()
	if !holdsRenewals && !holdsOthers || len(s.ahead) > 0 {
		return
	}
	shards, totalBytes := min(len(s.client.blocks.credits()), maxShards), s.owed.bytes
	var renewals, others [noShard + 1]owing
	for _, sent := range s.sent.all {
		if sent.isRenewal() {
			renewals[sent.call.shardAmong(shards)].add(0)
		} else if sent.owedBytes > 0 {
			others[sent.call.shardAmong(shards)].add(sent.owedBytes)
		}
	}
	pass := func(calls []*call, byShard []owing) []*call {
		return slices.DeleteFunc(calls, func(c *call) bool {
			switch own := &byShard[c.shardAmong(shards)]; {
			case c.over:
				return true
			case c.kind == pollKind:
			case own.reaches(shardReserve):
				return false
			case own.bytes+len(c.encoded) > shardReserve.bytes && totalBytes >= sharedReserveBytes:
				*own = shardReserve // Its later calls wait behind it.
				return false
			default:
				own.add(len(c.encoded))
				totalBytes += len(c.encoded)
			}
			s.ahead = append(s.ahead, c)
			return true
		})
	}
	if holdsRenewals {
		s.renewals = pass(s.renewals, renewals[:])
	}
	if holdsOthers {
		s.queue = pass(s.queue, others[:])
	}
	if len(s.ahead) > 0 {
		s.signal()
	}
}

// takeBackAhead returns the calls that were to overtake to the heads of their queues.
func (s *session) takeBackAhead() {
	n := 0
	for n < len(s.ahead) && s.ahead[n].kind == renewKind {
		n++
	}
	s.renewals, s.queue, s.ahead = slices.Concat(s.ahead[:n], s.renewals), slices.Concat(s.ahead[n:], s.queue), nil
}
