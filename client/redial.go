package client

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"
)

// gRPC dials a failed address again and again, whether or not anyone needs it. So after an outage every client would
// make a handshake with every member, all within a moment. The client therefore drops a connection that has failed.
// Its successor dials only when a call needs it, and only after a pause, during which calls get the earlier failure.

const (
	// The pause is a quarter of the time for which the address has been failing, within these bounds.
	minRedialPause = 50 * time.Millisecond
	// This bound is for calls that a caller is waiting for.
	maxRedialPause = 400 * time.Millisecond
	// This one is for the rest: polls, idle sessions and the watch on the members' addresses.
	maxUnhurriedPause = 1600 * time.Millisecond
)

// A failure is what a connection inherits from the one before, if that could not connect.
type failure struct {
	err error
	// since is when the failures in a row began, and at when the last of them ended.
	since, at time.Time
	// jitter is near 1. It keeps clients that failed together from returning together.
	jitter float64
}

type unhurriedKey struct{}

// unhurried marks a context's calls as ones that may be slow to notice a node's return after a long outage.
func unhurried(ctx context.Context) context.Context {
	return context.WithValue(ctx, unhurriedKey{}, true)
}

// recent returns the error of the failure, if it is too soon to dial again for a call.
func (f *failure) recent(ctx context.Context, now time.Time) error {
	longest := maxRedialPause
	if ctx.Value(unhurriedKey{}) != nil {
		longest = maxUnhurriedPause
	}
	pause := min(max(f.at.Sub(f.since)/4, minRedialPause), longest)
	if now.Sub(f.at) < time.Duration(f.jitter*float64(pause)) {
		return f.err
	}
	return nil
}

// pausing returns an error if a call must not make the connection dial yet.
func (c *connection) pausing(ctx context.Context) error {
	if f := c.failure.Load(); f != nil && c.GetState() == connectivity.Idle {
		return f.recent(ctx, time.Now())
	}
	return nil
}

// noteOutcome follows each call that was given to a connection, and returns the call's error.
func (n *node) noteOutcome(ctx context.Context, conn *connection, err error) error {
	last := conn.failure.Load()
	if last != nil && conn.GetState() == connectivity.Ready {
		conn.failure.Store(nil)
	}
	switch code := status.Code(err); {
	case code == codes.Canceled && ctx.Err() == nil && conn.dropped.Load() != nil:
		return conn.dropped.Load().err // Another call has seen the failure first, and has closed the connection.
	case code != codes.Unavailable || conn.GetState() != connectivity.TransientFailure:
		return err
	}
	now := time.Now()
	f := &failure{err: err, since: now, at: now, jitter: 0.8 + 0.4*rand.Float64()}
	if last != nil {
		f.since = last.since
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if conn != n.current || n.closed {
		return err
	}
	if next, dialErr := n.config.connect(n.address); dialErr == nil {
		next.failure.Store(f)
		conn.dropped.Store(f)
		n.current = next
		go conn.close()
	}
	return err
}
