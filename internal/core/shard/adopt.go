package shard

import "github.com/quarrystone/tamp/internal/core/dispatch"

// followAdoption ends each entry, given the catalog's count of adoptions before it. If a takeover has replaced the
// whole state, all that was derived from the old one starts again. The shard took no writes meanwhile, so a leader
// has no grant on its way, and keeps its term.
func (s *Shard) followAdoption(before uint64) {
	if s.catalog.Reader().Adoptions() == before {
		return
	}
	s.outbox.Reset(s.catalog.Reader())
	s.agreement, s.dispatcher = agreement{appliedAt: s.now}, dispatch.New(s.catalog)
	if l := s.leader; l != nil {
		l.clock, l.decisions, l.jury = newLeaseClock(s.now, s.catalog.Reader().TimeMs()), nil, jury{}
		s.dispatcher.SetTime(s.now)
		s.dispatcher.Lead()
	}
}
