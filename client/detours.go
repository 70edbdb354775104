package client

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	allShards = math.MaxUint64
	// A poll waits on one side for this long before it waits on all. So while there is work, few are granted two jobs.
	oneSideFor = 2 * tick
)

// A detour is for a network that is split so that no node reaches every shard (split.go). If a call's own session cannot reach the
// shard, copies of the call are sent on sessions to other nodes. The first answer is the call's, and a lease that a later one brings is released.
type detour struct {
	copies map[*session]*call
	// away says that the call itself is neither queued nor sent.
	away bool
	age  time.Duration
}

// errands are what must be done to other sessions, once this one's lock is free.
type errands []func()

func (e *errands) run() {
	for _, errand := range *e {
		errand()
	}
}

// shardsOf returns the shard of a call as a mask, or 0 if it has none.
func (r reach) shardsOf(c *call) uint64 { return 1 << c.shardAmong(bits.Len64(r.has|r.misses)) }

// divert reports whether a call that was about to be sent has taken a detour instead. Polls take the sides in turn.
func (s *session) divert(st *stream, c *call, later *errands) bool {
	r := st.reach()
	shard := r.shardsOf(c)
	if c.kind == pollKind && s.detours[c] == nil {
		s.pollTurn++
		shard = 1 << (s.pollTurn % bits.Len64(r.has|r.misses))
	}
	ways := s.client.router.sides.ways(st, shard)
	if len(ways) > 0 {
		s.copyTo(ways[0], c, later).away = true
	}
	return len(ways) > 0
}

func (s *session) copyTo(via *session, c *call, later *errands) *detour {
	d := s.detours[c]
	if d == nil {
		d = &detour{copies: map[*session]*call{}}
		s.detours[c] = d
	}
	if d.copies[via] != nil {
		return d
	}
	c.resends++
	other := &call{kind: c.kind, encoded: c.encoded, pollWait: c.pollWait, patient: c.patient, asked: c.asked, isCopy: true}
	other.answered = func(answer *tampv1.Answer) {
		if s.cancel(c, ignore) {
			c.deliver(answer)
		} else if token := answer.GetLease().GetToken(); token != nil {
			via.ask(newCall(releaseCall(&tampv1.ReleaseRequest{Token: token}), ignore))
		}
	}
	d.copies[via], *later = other, append(*later, func() { via.ask(other) })
	return d
}

// steer runs once a tick. It begins detours for calls that wait at the door in vain, and ends those that lead nowhere.
func (s *session) steer() {
	var later errands
	defer later.run()
	s.mu.Lock()
	defer s.mu.Unlock()
	sides := &s.client.router.sides
	allWays := sides.ways(s.stream, allShards)
	waysOf := func(c *call) []*session {
		if c.kind == pollKind {
			return allWays
		}
		return sides.ways(s.stream, s.stream.reach().shardsOf(c))
	}
	for c, d := range s.detours {
		maps.DeleteFunc(d.copies, func(via *session, other *call) bool {
			useless := c.over || !slices.Contains(waysOf(c), via)
			if useless {
				later = append(later, func() { via.cancel(other, ignore) })
			}
			return useless
		})
		if d.age += tick; d.away && !c.over && (len(d.copies) == 0 || c.kind == pollKind && d.age >= oneSideFor) {
			d.away = false
			s.push(c)
		}
		if len(d.copies) == 0 {
			delete(s.detours, c)
		}
	}
	s.declineAcrossSplit(allWays, &later)
	if len(allWays) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(maps.Collect(s.sent.all))) {
		c := s.sent.get(id).call
		if c.over || c.id != id || c.isCopy || c.kind == pollKind && s.talked+c.allowance()-s.sent.get(id).lostAt < oneSideFor {
			continue
		}
		for _, via := range waysOf(c) {
			if d := s.copyTo(via, c, &later); c.kind != pollKind {
				c.id, d.away = 0, true
			}
		}
	}
}

// declineAcrossSplit acts once for each shard that a split takes away. That shard may have granted a job to a poll, though the
// door never heard of it, and the job would then wait for its lease to end. So the polls are declined on the other sides, and asked anew.
// The session may have declined some just before it knew of the split, so those go too.
func (s *session) declineAcrossSplit(ways []*session, later *errands) {
	before := s.splitFrom
	if s.splitFrom = s.client.router.sides.onlyElsewhere(s.stream); s.splitFrom&^before == 0 {
		return
	}
	var polls []uint64
	for id, sent := range s.sent.all {
		if c := sent.call; c.kind == pollKind && c.id == id && !c.over {
			polls = append(polls, id)
		}
	}
	declines := s.lastDeclines
	if len(polls) > 0 {
		s.requeue(s.stream, polls)
		declines = slices.Concat(declines, s.lastDeclines)
	}
	for _, via := range ways {
		for _, decline := range declines {
			other := newPatientCall(decline, ignore)
			*later = append(*later, func() { via.ask(other) })
		}
	}
}
