package client

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A lease that is shorter than this many ticks has the renewer take short ones, or there would be no time left for its lifeline.
const minTicksInLease, shortTick = 4, tick / 5

func (l *Lease) isShort() bool { return l.duration() < minTicksInLease*tick && l.duration() > 0 }

// The renewer renews all of a client's leases, each every third of its duration. Most leases end long before their
// first renewal, so taking and ending one share no lock: new leases go on a stack, which each tick sorts out.
type renewer struct {
	client *Client
	newest atomic.Pointer[Lease]
	closed atomic.Bool
	// holdsLeases is as of the last tick.
	holdsLeases atomic.Bool
	hurry       chan struct{} // Says that a lease has come which cannot wait for the next tick.
	lifeline    lifeline
	leases      []*Lease // Only the goroutine that calls renew and close uses these.
}

func (r *renewer) add(l *Lease) {
	for {
		l.older = r.newest.Load()
		if r.newest.CompareAndSwap(l.older, l) {
			break
		}
	}
	if r.closed.Load() {
		l.drop(ErrClosed)
	} else if l.isShort() {
		signal(r.hurry)
	}
}

// renew follows a tick of some length, and returns that of the next.
func (r *renewer) renew(now, step time.Duration) time.Duration {
	r.collect()
	r.holdsLeases.Store(len(r.leases) > 0)
	if due := r.due(now); len(due) > 0 {
		r.client.session.ask(due...)
	}
	r.lifeline.tick(r.client, r.leases, now, step)
	if slices.ContainsFunc(r.leases, (*Lease).isShort) {
		return shortTick
	}
	return tick
}

func (r *renewer) close() {
	r.closed.Store(true)
	r.lifeline.close(r.client)
	r.collect()
	for _, l := range r.leases {
		l.drop(ErrClosed)
	}
}

// collect brings the list of open leases up to date.
func (r *renewer) collect() {
	r.leases = slices.DeleteFunc(r.leases, func(l *Lease) bool { return l.ended.Load() })
	for l := r.newest.Swap(nil); l != nil; {
		if !l.ended.Load() {
			r.leases = append(r.leases, l)
		}
		older := l.older
		l.older = nil // Or a lease that lasts would keep all those before it in memory.
		l = older
	}
}

func (r *renewer) due(now time.Duration) (calls []*call) {
	for _, l := range r.leases {
		if until := l.safeUntil.Load(); until != 0 && now >= time.Duration(until) {
			// A reader that is cut off hears no verdict, while the cluster goes on without it.
			l.drop(fmt.Errorf("%w: %w", ErrLeaseLost, ErrCutOff))
			continue
		}
		if now < l.due || l.renewing.Swap(true) {
			continue
		}
		l.due, l.waited = now+l.interval(), 0
		calls = append(calls, newPatientCall(l.renewal(), func(answer *tampv1.Answer) { l.renewed(answer, now) }))
	}
	return calls
}

func (l *Lease) renewal() *tampv1.Call {
	return renewCall(&tampv1.RenewRequest{Token: l.GetToken(), Progress: l.progress.Load()})
}

// renewed takes the answer to the session's renewal.
func (l *Lease) renewed(answer *tampv1.Answer, asked time.Duration) {
	l.heed(answer, asked)
	l.renewing.Store(l.ended.Load())
}

func (l *Lease) heed(answer *tampv1.Answer, asked time.Duration) {
	switch verdict := answer.GetVerdict(); verdict.GetKind() {
	case tampv1.VerdictKind_VERDICT_KIND_UNSPECIFIED: // A refusal says nothing about the lease.
	case tampv1.VerdictKind_VERDICT_KIND_RENEWED:
		l.unrenewed.Store(0)
		if verdict.GetHandBack() {
			l.interrupt(ErrOvertaken)
		}
		if until := l.safeUntil.Load(); until != 0 {
			l.safeUntil.CompareAndSwap(until, max(until, int64(asked+l.duration())))
		}
	case tampv1.VerdictKind_VERDICT_KIND_COMMITTED, tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED:
		l.drop(nil)
	default:
		l.drop(fmt.Errorf("%w: %w", ErrLeaseLost, &VerdictError{Kind: verdict.GetKind(), Reason: verdict.GetReason()}))
	}
}
