package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// closeWait is how long closing an ingest or a snapshot waits for its release. The lease expires anyway.
const closeWait = 2 * time.Second

// Lease is a lease that the client keeps renewing, until its result has a verdict or it is released.
// Only the cluster's word ends an attempt or an ingest: an outage, however long, does not.
type Lease struct {
	// Lease is as granted: the token, the prefix, the table's spec and, for an attempt, the job.
	*tampv1.Lease

	client *Client
	// The lease's context has the values of parent. Unless the lease outlives parent, it also ends with it.
	parent   context.Context
	outlives bool
	progress atomic.Uint64
	located  atomic.Bool // The holder has asked where the store is.

	mu    sync.Mutex
	ended atomic.Bool
	cause error
	// Most ingests never ask for their context, so it is made on demand.
	ctx context.Context
	end context.CancelCauseFunc

	// kept is nil unless an ingest has kept files for a pack.
	kept atomic.Pointer[keptFiles]

	// These belong to the renewer.
	older     *Lease
	due       time.Duration
	renewing  atomic.Bool   // A renewal is waiting for its answer.
	waited    time.Duration // For that answer, or since the lifeline was last used.
	unrenewed atomic.Int64  // The time for which renewals have waited since the last that succeeded.
	rescuing  atomic.Bool   // One that took the lifeline is waiting.
	// For a pin: the time until which its files are sure to stay.
	safeUntil atomic.Int64
}

// Context ends when the lease does. If the cluster closed it, the cause is [ErrLeaseLost].
// An attempt's may end sooner, with [ErrOvertaken].
func (l *Lease) Context() context.Context {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx == nil {
		parent := l.parent
		if l.outlives {
			parent = context.WithoutCancel(parent)
		}
		l.ctx, l.end = context.WithCancelCause(parent)
		if l.ended.Load() {
			l.end(l.cause)
		}
	}
	return l.ctx
}

// Progress says that work is going on. An attempt or an ingest that does not say so for the cluster's
// no-progress limit, 10 minutes by default, loses its lease. It is cheap and safe for concurrent use.
func (l *Lease) Progress() { l.progress.Add(1) }

// Path returns the object key for a new file. The name may have letters, digits, '.', '_' and '-'.
func (l *Lease) Path(name string) string { return l.GetPrefix() + name }

func (l *Lease) duration() time.Duration { return time.Duration(l.GetDurationMs()) * time.Millisecond }

func (l *Lease) interval() time.Duration { return l.duration() / 3 }

// acquire asks for an ingest lease or a pin, and holds it in l. The lease outlives ctx.
func (c *Client) acquire(ctx context.Context, request *tampv1.Call, l *Lease) error {
	asked := c.now()
	answer, err := c.insist(ctx, request)
	if err != nil {
		return err
	}
	l.Lease, l.parent, l.outlives = answer.GetLease(), ctx, true
	if request.GetPin() != nil {
		l.safeUntil.Store(int64(asked + max(l.duration(), time.Duration(l.GetDeleteDelayMs())*time.Millisecond)))
		// A grant that was long in coming may be old, or new. Only a renewal tells.
		if now := c.now(); now-asked > l.interval() {
			if answer, err = c.insist(ctx, l.renewal()); err != nil {
				return err
			}
			l.renewed(answer, now)
		}
	}
	c.hold(l, c.now())
	return nil
}

// hold starts renewing a lease.
func (c *Client) hold(l *Lease, now time.Duration) {
	l.client, l.due = c, now+l.interval()
	c.store.hear(l.GetStore())
	c.renewer.add(l)
}

// drop stops renewing, and reports whether the lease was still held.
func (l *Lease) drop(cause error) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended.Swap(true) {
		return false
	}
	l.cause = cause
	l.returnBudget()
	if l.end != nil {
		l.end(cause)
	}
	return true
}

// interrupt ends the lease's context, if anything has asked for that. The lease is still held.
func (l *Lease) interrupt(cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.end != nil {
		l.end(cause)
	}
}

// handBack releases the lease, if it is still held.
func (l *Lease) handBack() {
	if l.drop(nil) {
		ctx, cancel := context.WithTimeout(context.Background(), closeWait)
		defer cancel()
		_, _ = l.client.Release(ctx, &tampv1.ReleaseRequest{Token: l.GetToken()})
	}
}
