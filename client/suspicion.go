package client

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/core/timing"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	doubtLimit = timing.ClientDoubt
	// A listing's node is first asked for its status after pingInterval, and may take a moment to give it.
	listingDoubtLimit = pingInterval + 3*tick
	// The next node has this long to answer a ping.
	probePatience = 2 * tick
	// A node that leaves calls waiting this long without a word, and then speaks, is slow.
	slowAnswer = 3 * tick
	// One that is late by as much in answering a ping is starved.
	starvedSilence = pingInterval + slowAnswer
)

// A suspicion lets waiting calls leave a silent node after doubtLimit, in place of silenceLimit. An overloaded node is
// silent at times too, and each client that left it would add its resent calls to the load. So the node must have been
// prompt until it fell silent, and the next node must be prompt now. For the same reason, a node that has lately
// recovered from a long silence is given twice the usual time.
type suspicion struct {
	// waited is how long calls have waited without a word.
	waited time.Duration
	// slowFor is how much longer the nodes count as slow.
	slowFor time.Duration
	// silence is how long the node had been silent at the last tick, and starvedFor how much longer the nodes count as starved.
	silence, starvedFor time.Duration
	// probe is set once the next node has been pinged, and gets a value if it answers in time.
	probe chan struct{}
}

// reset is for a new stream.
func (s *suspicion) reset() { s.waited, s.silence, s.probe = 0, 0, nil }

func (s *suspicion) tick(ctx context.Context, silent time.Duration, callsWait bool, next *node) {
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
		if s.probe == nil && s.slowFor == 0 && silent >= doubtLimit-probePatience {
			s.probe = make(chan struct{}, 1)
			go next.ping(ctx, s.probe)
		}
	}
	s.silence = silent
}

// limit returns how long the node may be silent.
func (s *suspicion) limit() time.Duration {
	switch {
	case s.starvedFor > 0:
		return 2 * silenceLimit
	case len(s.probe) > 0:
		return doubtLimit
	}
	return silenceLimit
}

// ping signals if the node's door answers promptly, and is serving.
func (n *node) ping(ctx context.Context, answered chan<- struct{}) {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	rpc, err := n.Session(ctx)
	if err != nil || rpc.Send(&tampv1.SessionRequest{Session: randomID()}) != nil {
		return
	}
	if response, err := rpc.Recv(); err == nil && !response.GetElsewhere() {
		signal(answered)
	}
}
