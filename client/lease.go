package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// closeWait is how long closing an ingest or a snapshot waits for its release. The lease expires anyway.
const closeWait = 2 * time.Second

// Lease is a lease that the client keeps renewing, until its result has a verdict or it is released.
// Only the cluster's word ends it: an outage, however long, does not.
type Lease struct {
	// Lease is as granted: the token, the prefix, the table's spec and, for an attempt, the job.
	*tampv1.Lease

	client   *Client
	ctx      context.Context
	end      context.CancelCauseFunc
	progress atomic.Uint64
	located  atomic.Bool // The holder has asked where the store is.

	// Guarded by renewer.mu.
	due      time.Time // When to renew.
	renewing bool      // A renewal is waiting for its answer.
}

// Context ends when the lease does. If the cluster closed it, the cause is [ErrLeaseLost].
func (l *Lease) Context() context.Context { return l.ctx }

// Progress says that work is going on. An attempt or an ingest that does not say so for the cluster's
// no-progress limit, 10 minutes by default, loses its lease. It is cheap and safe for concurrent use.
func (l *Lease) Progress() { l.progress.Add(1) }

// Path returns the object key for a new file. The name may have letters, digits, '.', '_' and '-'.
func (l *Lease) Path(name string) string { return l.GetPrefix() + name }

// Location returns the store that holds the lease's files. It differs from the one in an earlier
// [Client.Status] after the store has moved, or the cluster has been restored from a copy of its bucket.
func (l *Lease) Location() *tampv1.Store {
	l.located.Store(true)
	return l.GetStore()
}

// checkStore catches a program that opened the store once, and so has uploaded to where the store no longer is.
func (l *Lease) checkStore() error {
	opened, now := l.client.firstStore.Load(), l.GetStore()
	if opened == nil || now == nil || opened.SameObjects(now) || l.located.Load() {
		return nil
	}
	return conflict("the store has moved from %s to %s; upload to the store that the ingest's Location gives, or restart this program",
		opened.GetEndpoint()+"/"+opened.GetBucket(), now.GetEndpoint()+"/"+now.GetBucket())
}

func (l *Lease) interval() time.Duration {
	return time.Duration(l.GetDurationMs()) * time.Millisecond / 3
}

// acquire asks for an ingest lease or a pin. The lease outlives ctx.
func (c *Client) acquire(ctx context.Context, request *tampv1.Call) (*Lease, error) {
	answer, err := c.insist(ctx, request)
	if err != nil {
		return nil, err
	}
	return c.hold(context.WithoutCancel(ctx), answer.GetLease()), nil
}

// hold starts renewing a lease.
func (c *Client) hold(parent context.Context, granted *tampv1.Lease) *Lease {
	l := &Lease{Lease: granted, client: c}
	l.ctx, l.end = context.WithCancelCause(parent)
	l.due = time.Now().Add(l.interval())
	c.renewer.add(l)
	return l
}

// drop stops renewing, and reports whether the lease was still held.
func (l *Lease) drop(cause error) bool {
	held := l.client.renewer.remove(l)
	l.end(cause)
	return held
}

// handBack releases the lease, if it is still held.
func (l *Lease) handBack() {
	if l.drop(nil) {
		ctx, cancel := context.WithTimeout(context.Background(), closeWait)
		defer cancel()
		_, _ = l.client.Release(ctx, &tampv1.ReleaseRequest{Token: l.GetToken()})
	}
}

// The renewer renews all of a client's leases, each every third of its duration.
type renewer struct {
	session *session

	mu     sync.Mutex
	leases map[*Lease]struct{} // Nil once closed.
}

func (r *renewer) add(l *Lease) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.leases == nil {
		l.end(ErrClosed)
		return
	}
	r.leases[l] = struct{}{}
}

func (r *renewer) remove(l *Lease) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, held := r.leases[l]
	delete(r.leases, l)
	return held
}

func (r *renewer) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for l := range r.leases {
		l.end(ErrClosed)
	}
	r.leases = nil
}

func (r *renewer) run(ctx context.Context) {
	for sleep(ctx, tick) {
		if due := r.due(time.Now()); len(due) > 0 {
			r.session.ask(due...)
		}
	}
}

func (r *renewer) due(now time.Time) (calls []*call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for l := range r.leases {
		if l.renewing || now.Before(l.due) {
			continue
		}
		l.renewing, l.due = true, now.Add(l.interval())
		calls = append(calls, &call{
			request:  renewCall(&tampv1.RenewRequest{Token: l.GetToken(), Progress: l.progress.Load()}),
			answered: func(answer *tampv1.Answer) { r.answered(l, answer.GetVerdict()) },
			patient:  true,
		})
	}
	return calls
}

func (r *renewer) answered(l *Lease, verdict *tampv1.Verdict) {
	switch verdict.GetKind() {
	case tampv1.VerdictKind_VERDICT_KIND_RENEWED, tampv1.VerdictKind_VERDICT_KIND_UNSPECIFIED:
		// A refusal says nothing about the lease.
		r.mu.Lock()
		l.renewing = false
		r.mu.Unlock()
	case tampv1.VerdictKind_VERDICT_KIND_COMMITTED, tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED:
		l.drop(nil)
	default:
		l.drop(fmt.Errorf("%w: %w", ErrLeaseLost, &VerdictError{Kind: verdict.GetKind(), Reason: verdict.GetReason()}))
	}
}
