package shard

import "github.com/quarrystone/tamp/internal/core/pager"

// An entry is applied only once what it needs is in memory, unless that is more than memory may hold. It then reads as it goes,
// and may meet a damaged piece half-way. Such a state is that of no place in the log, so the replica drops it, and goes on as
// after a boot without one: it keeps its log, its vote and its outbox, and copies or rebuilds the state.

// applyOrLose reports whether the whole of a change to the catalog was made.
func (s *Shard) applyOrLose(change func()) bool {
	site := s.catalog.Reader().ChainSite()
	err := pager.Guard(func() error { change(); return nil })
	if err == nil {
		return true
	}
	s.lostTo, s.paging.lastSite = err, site
	s.State, s.agreement = NewState(s.cfg.Genesis, s.cfg.Shard, s.env.Segments(), s.cfg.OldLevels), agreement{appliedAt: s.now}
	s.forgetLead()
	s.replica.LoseState()
	return false
}

// LostTo returns the failed read for which the replica has dropped its state, until it has another.
func (s *Shard) LostTo() error { return s.lostTo }
