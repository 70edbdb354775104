package api

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	pingInterval = 200 * time.Millisecond
	// A call waits out an ordinary election before it is sent elsewhere.
	leaderPatience = 700 * time.Millisecond
	// If a grant cannot be handed back in this time, its lease is left to expire.
	handBackLimit = 5 * time.Second
)

var errNoLeader = status.Error(codes.Unavailable,
	"this node cannot reach a leader, and the call may or may not have been applied; ask again, of any node")

// errDoubtful replaces a refusal that the door cannot vouch for.
func errDoubtful(refusal *tampv1.Refusal) error {
	return status.Errorf(codes.Unavailable, "the call was resent after a fault, so it may or may not have been applied; its copy was told: %s", refusal.GetReason())
}

// exchange takes calls through a session of their own. Their ids are their indexes, and so are those of
// the outcomes.
func (s *Service) exchange(ctx context.Context, owner uint64, calls []door.Call) ([]*wire.Outcome, error) {
	var (
		mu        sync.Mutex
		outcomes  = make([]*wire.Outcome, len(calls))
		replies   []wire.Reply
		missing   = len(calls)
		elsewhere bool
		abandoned bool
		done      = make(chan struct{}, 1)
	)
	session, err := s.node.OpenSession(rand.Uint64()|1, owner, func(delivered []wire.Reply, noLeader bool) {
		mu.Lock()
		defer mu.Unlock()
		if abandoned {
			s.handBack(owner, delivered)
			return
		}
		for _, r := range delivered {
			outcomes[r.ID] = r.Whole()
		}
		replies = append(replies, delivered...)
		elsewhere = noLeader
		missing -= len(delivered)
		if missing == 0 {
			signal(done)
		}
	})
	if err != nil {
		return nil, statusOfFault(err)
	}
	defer session.Close()
	session.Submit(calls)

	ping := time.NewTicker(pingInterval)
	defer ping.Stop()
	for start := time.Now(); err == nil; {
		select {
		case <-done:
			if i := slices.IndexFunc(outcomes, (*wire.Outcome).GetDoubtful); i >= 0 {
				err = errDoubtful(outcomes[i].Refusal)
			} else if ctx.Err() == nil {
				return outcomes, nil
			}
		case <-ctx.Done():
			err = statusOfFault(ctx.Err())
		case <-ping.C:
			session.Submit(nil)
			mu.Lock()
			if elsewhere && missing > 0 && time.Since(start) >= leaderPatience {
				err = errNoLeader
			} else if missing > 0 && time.Since(start) >= storeLeasePatience {
				err = s.explainStoreLease(calls, outcomes)
			}
			mu.Unlock()
		}
	}
	mu.Lock()
	defer mu.Unlock()
	abandoned = true
	s.handBack(owner, replies)
	return nil, err
}

// handBack releases the grants among replies that no client will see, so that their jobs need not
// wait for the lease to end. It does not block.
func (s *Service) handBack(owner uint64, replies []wire.Reply) {
	var releases []door.Call
	for _, r := range replies {
		o := r.Outcome
		if o.GetLease().GetJob() == nil {
			continue
		}
		release := &tampv1.ReleaseRequest{Token: o.Lease.Token, Cause: tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK}
		releases = append(releases, door.Call{
			ID:      uint64(len(releases)),
			Shard:   o.Lease.Token.GetShard(),
			Command: &wire.Command{Op: &wire.Command_Release{Release: release}},
		})
	}
	if len(releases) == 0 {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), handBackLimit)
		defer cancel()
		_, _ = s.exchange(ctx, owner, releases)
	}()
}
