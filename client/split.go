package client

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A door that misses a shard for less than this is about to find its leader, or to send its clients elsewhere.
	splitAfter = 2 * tick
	// With one address, a connection that has reached no other side is replaced this often.
	sideSearchEvery = minConnectionAge + tick
)

// The members may be split, so that each shard has a majority on some side, and no node reaches them all. Only a client can
// join the sides. So while its door misses some shards, it opens a shortcut to every node and hears which shards those
// miss. If none reaches all, the sessions stay where they are, and send what they cannot deliver by a detour.
type sides struct {
	// reaching has, during a split, a session that reaches each shard.
	reaching [maxShards]atomic.Pointer[session]
	// probing is set while there may be one.
	probing atomic.Bool

	// The rest belongs to the router's ticks.
	partialFor, until, searchedAt time.Duration
	// second stands in for the other nodes, if the client has only one address.
	second *node
}

// A reach is the shards that a door reaches, and those that it misses, as masks.
type reach struct{ has, misses uint64 }

func reachOf(epochs []uint64) *reach {
	r := &reach{}
	for shard, epoch := range epochs {
		if epoch == 0 {
			r.misses |= 1 << shard
		} else {
			r.has |= 1 << shard
		}
	}
	return r
}

func (st *stream) reach() reach {
	if st != nil {
		if r := st.reaches.Load(); r != nil {
			return *r
		}
	}
	return reach{}
}

// suspected takes the main session's stream at each tick, and reports whether there may be a split.
func (s *sides) suspected(now time.Duration, door *stream) bool {
	if r := door.reach(); r.has == 0 || r.misses == 0 {
		s.partialFor = 0
	} else if s.partialFor += tick; s.partialFor >= splitAfter {
		s.until = now + shortcutLinger
	}
	s.probing.Store(now < s.until)
	return now < s.until
}

// homes returns the nodes at which other sides may be found.
func (s *sides) homes(c *Client, nodes []*node) []*node {
	if len(nodes) > 1 {
		return nodes
	}
	if s.second == nil {
		s.second, _ = c.config.dial(nodes[0].address) // It has been dialled before.
	}
	return []*node{s.second}
}

// survey chooses the session for each shard's detours. It is given none unless a split is suspected.
func (s *sides) survey(now time.Duration, sessions []*session) {
	var streams []*stream
	for _, session := range sessions {
		if st, _ := session.state(); st.reach().has != 0 {
			streams = append(streams, st)
		}
	}
	var reaching [maxShards]*stream
	whole := slices.ContainsFunc(streams, func(st *stream) bool { return st.reach().misses == 0 && !st.elsewhere.Load() })
	for _, st := range streams {
		for shard, chosen := range reaching {
			if !whole && st.reach().has>>shard&1 != 0 && (chosen == nil || chosen.elsewhere.Load() && !st.elsewhere.Load()) {
				reaching[shard] = st
			}
		}
	}
	for shard, st := range reaching {
		if st != nil {
			s.reaching[shard].Store(st.session)
		} else if s.reaching[shard].Load() != nil {
			s.reaching[shard].Store(nil)
		}
	}
	s.search(now, sessions)
}

func (s *sides) search(now time.Duration, sessions []*session) {
	for _, session := range sessions {
		door, _ := session.client.session.state()
		if st, _ := session.state(); st != nil && st.node == s.second && st.reach().has&door.reach().misses == 0 && now-s.searchedAt >= sideSearchEvery {
			s.searchedAt = now
			st.end(errElsewhere)
		}
	}
}

// ways returns the sessions through which a stream's own gets to some shards, as far as it misses them.
func (s *sides) ways(st *stream, shards uint64) (ways []*session) {
	for shard, missed := 0, shards&st.reach().misses; missed != 0; shard, missed = shard+1, missed>>1 {
		if via := s.reaching[shard].Load(); missed&1 != 0 && via != nil && via != st.session && !slices.Contains(ways, via) {
			ways = append(ways, via)
		}
	}
	return ways
}

// onlyElsewhere returns the shards that a stream misses and another session reaches.
func (s *sides) onlyElsewhere(st *stream) (shards uint64) {
	for missed := st.reach().misses; missed != 0; missed &= missed - 1 {
		if shard := bits.TrailingZeros64(missed); len(s.ways(st, 1<<shard)) > 0 {
			shards |= 1 << shard
		}
	}
	return shards
}

// holds reports whether a stream would gain nothing by moving, since it only listens, or no other node reaches its shards and more.
func (s *sides) holds(st *stream, owed owing) bool {
	if st.session.shortcut != nil && owed.calls == 0 && s.probing.Load() {
		return true
	}
	ways := s.ways(st, allShards)
	return len(ways) > 0 && !slices.ContainsFunc(ways, func(via *session) bool {
		other, _ := via.state()
		return st.reach().has&^other.reach().has == 0
	})
}
