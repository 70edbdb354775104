package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/replica"
)

// A replica whose state was found to differ from a majority's, or from the chain's, is wrong, by a bug or by faulty memory. It goes on
// storing the log and voting, which do not rest on its state. But until it agrees again it serves no read, nobody
// copies its state, and while it leads it takes no command and tries to hand over.
//
// It keeps that state for the operator to examine, unless some member cannot do without a copy. It then takes a sound
// peer's, or rebuilds its own from the chain.

// errOutvoted is a replica.ErrNoLeader, so that the caller goes to another node.
var errOutvoted = fmt.Errorf(`this node's replica differs from the others, see "tamp status": %w`, replica.ErrNoLeader)

func (s *Shard) outvoted() bool {
	named := s.catalog.Reader().Diverged()
	return s.agreement.damaged || slices.Contains(named, s.cfg.Replica.ID) && 2*len(named) < len(s.replica.Holders())
}

// With no leader for so long, the other disks may be lost, and an override has no better state to go on from.
const leaderlessBeforeDonating = 10 * time.Second

// A member that still asks after the first of these has no other donor. One that is silent for the second has found one.
const refuseBeforeMending, refusalMemory = 5 * time.Second, time.Minute

// RefuseToDonate returns why no member should copy this replica's state, or nil. The copy would count as a second vote for it.
func (s *Shard) RefuseToDonate() error {
	// A mended replica stays named until a majority can log otherwise, which may need this copy.
	if !s.outvoted() || s.replica.Replaced() && !s.agreement.damaged || s.now-s.othersServedAt >= leaderlessBeforeDonating {
		return nil
	}
	a := &s.agreement
	if a.lastRefusedAt == 0 || s.now-a.lastRefusedAt > refusalMemory {
		a.firstRefusedAt = s.now
	}
	if a.lastRefusedAt = s.now; s.now-a.firstRefusedAt >= refuseBeforeMending {
		s.replica.SetDisowned(true)
	}
	return errOutvoted
}

func (s *Shard) handOverIfOutvoted() {
	if !s.outvoted() || s.replica.Replaced() && s.agreement.damaged {
		s.replica.SetDisowned(false)
	}
	if !s.outvoted() || s.replica.Status().Leader != 0 {
		s.othersServedAt = s.now
	}
	// It first logs who is wrong, which tells it whom to hand over to.
	if s.leader == nil || !s.outvoted() || !slices.Contains(s.catalog.Reader().Diverged(), s.cfg.Replica.ID) {
		return
	}
	sound := slices.DeleteFunc(s.replica.KeepingUp(), func(member uint64) bool { return slices.Contains(s.catalog.Reader().Diverged(), member) })
	// One that is not named may only be a copy which has yet to be compared.
	if i := slices.IndexFunc(sound, s.leader.jury.wasRight); i >= 0 {
		s.HandOver(sound[i])
	} else if len(sound) > 0 && s.leader.jury.latest == nil {
		s.HandOver(sound[0])
	}
}
