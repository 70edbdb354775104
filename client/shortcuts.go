package client

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxShards = 64
	// A client takes shortcuts once it has this many calls in flight for each node. With fewer, its calls hardly wait for
	// each other, and further streams would cost the nodes more than forwarding does.
	shortcutCalls = 8
	// It keeps them for this long after it was last that busy.
	shortcutLinger = 3 * time.Second
)

var errUnwanted = errors.New("the shortcut is not needed")

// The router sends a busy client's ingests straight to the nodes that lead their shards, which saves each two hops.
//
// A shortcut is a further session, whose home is one of the client's nodes. It is given a shard's commits while it is
// at home and that node says that it leads the shard. This is only a hint, since any node forwards any call. A shortcut
// whose node fails takes its calls elsewhere, as any session does, and goes home again once they are answered.
type router struct {
	client    *Client
	routes    [maxShards]atomic.Pointer[session]
	busyUntil time.Duration
	// ingests is set by the first commit of one. A worker's results take no shortcut, so it needs none.
	ingests atomic.Bool
	sides   sides

	mu        sync.Mutex
	shortcuts []*session // One for each node that has been in use.
}

func newRouter(c *Client) *router {
	return &router{client: c}
}

// shortcutsFor returns all the shortcuts, after making one for each of these nodes that has none.
func (r *router) shortcutsFor(nodes []*node) []*session {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, home := range nodes {
		if r.client.ctx.Err() == nil && !slices.ContainsFunc(r.shortcuts, func(s *session) bool { return s.shortcut.home == home }) {
			s := newSession(r.client)
			s.shortcut = &shortcut{home: home}
			r.shortcuts = append(r.shortcuts, s)
		}
	}
	return r.shortcuts
}

// close is called once the client's context has ended.
func (r *router) close() {
	for _, s := range r.shortcutsFor(nil) {
		s.close()
	}
}

// shortcut is what a session has if it is one.
type shortcut struct {
	home   *node
	wanted atomic.Bool
}

// sessionOf returns the session for the commits of a shard.
func (r *router) sessionOf(shard uint32) *session {
	if !r.ingests.Load() {
		r.ingests.Store(true)
	}
	if s := r.routes[shard%maxShards].Load(); s != nil {
		return s
	}
	return r.client.session
}

// update is called once a tick.
func (r *router) update(now time.Duration) {
	c := r.client
	nodes := c.nodes()
	door, inFlight := c.session.state()
	split := r.sides.suspected(now, door)
	if split {
		nodes = r.sides.homes(c, nodes)
	}
	shortcuts := r.shortcutsFor(nodes)
	for _, s := range shortcuts {
		_, calls := s.state()
		inFlight += calls
	}
	if r.ingests.Load() && inFlight >= shortcutCalls*len(nodes) {
		r.busyUntil = now + shortcutLinger
	}
	var routes [maxShards]*session
	for _, s := range shortcuts {
		home := s.shortcut.home
		wanted := (now < r.busyUntil && door != nil && door.node != home || split) && slices.Contains(nodes, home)
		s.shortcut.wanted.Store(wanted)
		switch st, calls := s.state(); {
		case st == nil && wanted:
			s.ask()
		case st == nil:
		case wanted && st.node == home:
			for shard := range routes {
				if st.leads.Load()>>shard&1 != 0 && !st.elsewhere.Load() {
					routes[shard] = s
				}
			}
		case calls == 0:
			st.end(errUnwanted)
		}
	}
	for shard, s := range routes {
		if r.routes[shard].Load() != s {
			r.routes[shard].Store(s)
		}
	}
	var all []*session
	if split {
		all = append([]*session{c.session}, shortcuts...)
	}
	r.sides.survey(now, all)
	c.session.steer()
	for _, s := range shortcuts {
		s.steer()
	}
}

// state returns the session's stream, if it has one, and how many calls wait in it, apart from polls and renewals.
func (s *session) state() (*stream, int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stream, len(s.queue) + len(s.ahead) + s.owed.calls
}

// awaitUse parks a shortcut that has no calls, until it has some or is wanted. It reports whether it had none.
func (s *session) awaitUse() (idle bool) {
	for {
		if _, calls := s.state(); calls > 0 {
			return idle
		}
		idle = true
		select {
		case <-s.wake:
		case <-s.client.ctx.Done():
			return true
		}
		if s.shortcut.wanted.Load() {
			return true
		}
	}
}
