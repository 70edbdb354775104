package shard

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/batcher"
)

// A leader with a backlog does not wait longer than this for an entry to commit before it cuts the next, unless this
// many entries' worth is already in flight.
const (
	backlogPatience = 5 * time.Millisecond
	backlogEntries  = 3
)

// A leader does not choose when to cut an entry. Its driver lets all the shards of a node cut at the same
// moment, so that their entries share one sync and one frame to each peer. Package pace has the rule.

// Commands counts a leader's commands: those that wait for AllowCut, and those that have had it and are not yet applied.
func (s *Shard) Commands() (waiting, inFlight int) {
	l := s.leader
	if l == nil {
		return 0, 0
	}
	for _, p := range l.proposed {
		inFlight += len(p.requests)
	}
	if l.cutAllowed {
		return 0, inFlight + l.waiting().Items
	}
	return l.waiting().Items, inFlight
}

// AllowCut lets a leader log the commands that wait, at the next Exchange or Advance.
func (s *Shard) AllowCut() {
	if s.leader != nil {
		s.leader.cutAllowed = true
	}
}

// hasSlice reports whether more of what waits may leave at once.
func (l *leader) hasSlice() bool {
	return l.cutAllowed && l.unproposed == nil && l.waiting().Items > 0 && l.mayCut()
}

// mayCut reports whether an entry should leave now. Any number of small ones may be in flight. A backlog has only
// entryLimit in flight, so that what comes later and deserves a turn has less in front of it. But where commits are slow,
// that would leave the leader idle, and hold a shard to one entry for each round trip: see journal/scaling-to-24.md.
func (l *leader) mayCut() bool {
	waiting := l.waiting()
	uncommitted := l.replica.Uncommitted()
	if waiting.Items == 0 {
		// The leader's own business, such as keeping the clock going, needs no permission and is in no hurry.
		l.cutAllowed = false
		return uncommitted == 0
	}
	if !l.cutAllowed || uncommitted == 0 {
		return l.cutAllowed
	}
	var inFlight batcher.Size
	for _, p := range l.proposed[max(0, len(l.proposed)-uncommitted):] {
		inFlight = batcher.Size{Items: inFlight.Items + p.work, Bytes: inFlight.Bytes + len(p.data)}
	}
	all := batcher.Size{Items: inFlight.Items + min(waiting.Items, sliceLimit.Items-1), Bytes: inFlight.Bytes + waiting.Bytes*min(waiting.Items, sliceLimit.Items)/waiting.Items}
	if !all.Reaches(entryLimit) {
		return true
	}
	idle := l.now-l.clock.readAt >= backlogPatience && !l.replica.HasUnapplied()
	return idle && !inFlight.Reaches(batcher.Size{Items: backlogEntries * entryLimit.Items, Bytes: backlogEntries * entryLimit.Bytes})
}

// A leader keeps the requests' memory of about as many entries as are usually in flight.
const spareEntries = 4

func (l *leader) takeSpare() (requests []request) {
	if last := len(l.spare) - 1; last >= 0 {
		requests, l.spare = l.spare[last], l.spare[:last]
	}
	return requests
}

func (l *leader) keepSpare(requests []request) {
	if len(l.spare) < spareEntries && cap(requests) <= 2*entryLimit.Items {
		clear(requests)
		l.spare = append(l.spare, requests[:0])
	}
}
