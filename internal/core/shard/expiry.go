package shard

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/wire"
)

// Terms that are each shorter than the grace stand in for it once they add up to this. Each begins with the doors
// finding their leader, so it takes more of them.
const graceOfShortTerms = 4 * timing.ExpiryGrace

// shortTerms adds up a replica's latest terms of leadership, if all ended within their grace. Through all of them, no
// door spoke for any lease that was overdue at the shard time sinceMs.
type shortTerms struct {
	sinceMs int64
	led     time.Duration
}

// grace is how long a new leader expires nothing. A door must hear of it, and then resend.
func (l *leader) grace() time.Duration {
	return timing.ExpiryGrace + time.Duration(l.replica.RoundTripTicks())*timing.Tick
}

// appendExpiries spares a lease with a command in the queue: waiting here never makes a result late.
// Commands already cut come before the expiry in the log, and so beat it.
func (l *leader) appendExpiries(requests []request, timeMs int64) []request {
	if l.now-l.began < l.grace() {
		if l.shortTerms.led < graceOfShortTerms {
			return requests
		}
		timeMs = l.shortTerms.sinceMs
	}
	overdue := l.catalog.Reader().Overdue(timeMs)
	if len(overdue) == 0 {
		return requests
	}
	overdue = slices.DeleteFunc(overdue, l.spokenFor())
	for _, counter := range overdue[:min(len(overdue), 8*entryLimit.Items)] {
		op := &wire.Command_Expire{Expire: &wire.Expire{Counter: counter}}
		requests = append(requests, own(&wire.Command{Op: op}))
	}
	return requests
}

// spokenFor returns whether a lease has a command in the queue, or in one of some proposals.
func (l *leader) spokenFor(proposals ...*proposal) func(counter uint64) bool {
	waiting := map[uint64]bool{}
	note := func(r request) {
		token, _ := r.Token()
		waiting[l.catalog.Reader().KeptOpenBy(token.Counter)] = true
	}
	for r := range l.queue.All {
		note(r)
	}
	for _, r := range slices.Concat(l.renewals, l.carried) {
		note(r)
	}
	for _, c := range l.cold.waiting {
		note(c.request)
	}
	for _, w := range l.unsaved.commits {
		note(w.request)
	}
	for _, p := range proposals {
		for _, r := range p.requests {
			note(r)
		}
	}
	return func(counter uint64) bool { return waiting[counter] }
}

// noteShortTerm is called as the term ends.
func (l *leader) noteShortTerm() {
	s, led := &l.shortTerms, l.now-l.began
	overdue, unapplied := l.catalog.Reader().Overdue(s.sinceMs), l.proposed
	if l.unproposed != nil {
		unapplied = append(slices.Clip(unapplied), l.unproposed)
	}
	if led >= l.grace() || len(overdue) == 0 || slices.ContainsFunc(overdue, l.spokenFor(unapplied...)) {
		*s = shortTerms{sinceMs: l.catalog.Reader().TimeMs()}
	} else {
		s.led += led
	}
}
