package client

import (
	"slices"
	"sync/atomic"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A lifeline renews leases while the session is silent: a large commit fills a slow link, or its node has stopped and
// a lease is shorter than the session's patience. It is a second client, so it waits behind nothing on the first's
// connections, and it starts on the next node. It exists only while it is needed.
//
// Like a stream, it counts ticks that were handled, so a process that is starved opens none.
type lifeline struct {
	// heard is the node that the session has heard from since the last tick, if any.
	heard atomic.Pointer[node]

	// These belong to the renewer.
	last   *node
	silent time.Duration
	spare  *Client
}

// tick follows the renewer's own.
func (f *lifeline) tick(c *Client, leases []*Lease, now, step time.Duration) {
	if n := f.heard.Swap(nil); n != nil {
		f.last, f.silent = n, 0
	} else {
		f.silent += step
	}
	waiting := false
	for _, l := range leases {
		if !l.renewing.Load() || l.ended.Load() {
			l.waited = 0
			continue
		}
		// By then the lease is lost, or the cluster is down and the session will be back as soon as any other.
		if time.Duration(l.unrenewed.Add(int64(step))) > max(l.duration(), 2*silenceLimit) {
			continue
		}
		waiting = true
		if min(l.waited, f.silent) >= l.interval()/2 && f.open(c) && !l.rescuing.Swap(true) {
			l.waited = 0
			f.spare.Send(func(_ *tampv1.Call, answer *tampv1.Answer) {
				l.heed(answer, now)
				l.rescuing.Store(false)
			}, l.renewal())
		}
		l.waited += step
	}
	if !waiting {
		f.close(c)
	}
}

func (f *lifeline) open(c *Client) bool {
	if f.spare != nil {
		return true
	}
	config, nodes := c.config, c.nodes()
	config.Addresses, config.FixedAddresses, config.InOrder, config.Logger = nil, true, true, nil
	next := slices.Index(nodes, f.last) + 1
	for _, n := range slices.Concat(nodes[next:], nodes[:next]) {
		config.Addresses = append(config.Addresses, n.address)
	}
	spare, err := New(config)
	if err != nil {
		return false
	}
	spare.membership.id.Store(c.membership.id.Load())
	f.spare = spare
	return true
}

func (f *lifeline) close(c *Client) {
	if spare := f.spare; spare != nil {
		f.spare = nil
		c.background.Go(func() { _ = spare.Close() })
	}
}
