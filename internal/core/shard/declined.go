package shard

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A declined poll is remembered for at least this long, in case its claim is still on the way.
const declineMemory = 30 * time.Second

// declinedClaims keeps two generations, and forgets the older as a whole. Followers keep it too, since the claim may reach
// only the next leader.
type declinedClaims struct {
	newer, older map[catalog.ClaimID]bool
	since        time.Duration
}

func (d *declinedClaims) add(now time.Duration, req *tampv1.DeclineRequest) {
	if req == nil {
		return
	}
	if d.newer == nil || now-d.since > declineMemory || len(d.newer) > 1<<20 {
		d.newer, d.older, d.since = map[catalog.ClaimID]bool{}, d.newer, now
	}
	for _, call := range req.GetPolls() {
		d.newer[catalog.ClaimID{Session: req.GetSession(), Call: call}] = true
	}
}

func (d *declinedClaims) has(claim catalog.ClaimID) bool { return d.newer[claim] || d.older[claim] }
