package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/core/timing"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	doubtLimit = timing.ClientDoubt
	// A listing's node is first asked for its status after pingInterval, and may take a moment to give it.
	listingDoubtLimit = pingInterval + 3*tick
	// Another node has this long to answer a ping, to count as prompt.
	probePatience = 2 * tick
	// A node that leaves calls waiting this long without a word, and then speaks, is slow.
	slowAnswer = 3 * tick
	// One that is late by as much in answering a ping is starved.
	starvedSilence = pingInterval + slowAnswer
)

// A suspicion lets waiting calls leave a silent node after doubtLimit, in place of silenceLimit. An overloaded node is
// silent at times too, and each client that left it would add its resent calls to the load. So the node must have been
// prompt until it fell silent, and another node must be prompt now. For the same reason, a node that has lately
// recovered from a long silence is given twice the usual time, unless the other members have taken over its shards.
type suspicion struct {
	// waited is how long calls have waited without a word.
	waited time.Duration
	// slowFor is how much longer the nodes count as slow.
	slowFor time.Duration
	// silence is how long the node had been silent at the last tick, and starvedFor how much longer the nodes count as starved.
	silence, starvedFor time.Duration
	// search is set once other nodes have been pinged.
	search *search
}

// reset is for a new stream.
func (s *suspicion) reset() {
	if s.search != nil {
		s.search.over.Store(true)
	}
	s.waited, s.silence, s.search = 0, 0, nil
}

// tick begins a search when one is due. That is to seek successors if the node is given twice the usual time.
func (s *suspicion) tick(silent time.Duration, callsWait, isIdle bool, beginSearch func(forSuccessors bool) *search) {
	s.slowFor, s.starvedFor = max(s.slowFor-tick, 0), max(s.starvedFor-tick, 0)
	switch {
	case silent == 0:
		if s.waited >= slowAnswer {
			s.slowFor = calmSpell
		}
		if s.silence >= starvedSilence {
			s.starvedFor = calmSpell
		}
		s.reset()
	case callsWait:
		s.waited += tick
	}
	// Without calls, only a ping is owed an answer, and it may have left as late as pingInterval. A job may wait in the node meanwhile.
	searchAfter := starvedSilence
	switch {
	case s.starvedFor > 0:
		searchAfter = silenceLimit - probePatience
	case s.slowFor > 0:
		searchAfter = silenceLimit - pingInterval // This only finds where to go.
	case callsWait:
		searchAfter = doubtLimit - probePatience
	}
	if s.search == nil && !isIdle && silent >= searchAfter {
		s.search = beginSearch(s.starvedFor > 0)
	}
	s.silence = silent
}

// limit returns how long the node may be silent.
func (s *suspicion) limit() time.Duration {
	switch {
	case s.starvedFor > 0 && !s.search.foundSuccessor():
		return 2 * silenceLimit
	case s.starvedFor == 0 && s.slowFor == 0 && s.search.foundPromptly():
		return doubtLimit
	}
	return silenceLimit
}

// A search finds a node to go to, beside one that is silent. The next in order may be silent too, as when a zone is lost.
type search struct {
	nodes []*node
	// answered is set for each node that has, and prompt once any has within probePatience.
	answered [maxSearched]atomic.Bool
	prompt   atomic.Bool
	// successor is set once one of them leads a shard that the silent node led, and over once that node has spoken.
	successor, over atomic.Bool
}

// With a third of the nodes lost, so many others are seldom all among them.
const maxSearched = 4

// searchAfter pings the node after n, and a tick later some more unless that one has answered. If it is given the shards
// that n led, it goes on pinging them all until one leads some of those.
func (c *Client) searchAfter(ctx context.Context, n *node, led uint64) *search {
	s := &search{}
	for next := c.after(n); next != n && len(s.nodes) < min(maxSearched, len(c.nodes())-1); next = c.after(next) {
		s.nodes = append(s.nodes, next)
	}
	for i := range s.nodes {
		go func() {
			if i > 0 && led == 0 && (!sleep(ctx, tick) || s.answered[0].Load()) {
				return
			}
			s.ping(ctx, i, led)
			for led != 0 && sleep(ctx, probePatience) && !s.over.Load() && !s.successor.Load() {
				s.ping(ctx, i, led)
			}
		}()
	}
	return s
}

func (s *search) ping(ctx context.Context, i int, led uint64) {
	began := time.Now()
	if leads, serving := s.nodes[i].ping(ctx); serving {
		s.answered[i].Store(true)
		s.prompt.CompareAndSwap(false, time.Since(began) <= probePatience)
		s.successor.CompareAndSwap(false, leads&led != 0)
	}
}

// found returns the first of the nodes that have answered, or nil. A nil search has found none.
func (s *search) found() *node {
	for i := 0; s != nil && i < len(s.nodes); i++ {
		if s.answered[i].Load() {
			return s.nodes[i]
		}
	}
	return nil
}

func (s *search) foundPromptly() bool { return s != nil && s.prompt.Load() }

func (s *search) foundSuccessor() bool { return s != nil && s.successor.Load() }

// ping reports which shards the node leads, and whether its door answers and is serving.
func (n *node) ping(ctx context.Context) (leads uint64, serving bool) {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	rpc, err := n.Session(ctx)
	if err != nil || rpc.Send(&tampv1.SessionRequest{Session: randomID()}) != nil {
		return 0, false
	}
	response, err := rpc.Recv()
	return response.GetLeads(), err == nil && !response.GetElsewhere()
}
