package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// Status warns of a first look that has taken this long.
	firstLookPatience = 3 * time.Second
	// After a lapse, a store that has not answered by then counts as down.
	lapsePatience = 20 * time.Second
)

// mayBeStale reports whether this replica awaits its first look at the store after a cold start.
func (s *Shard) mayBeStale() bool {
	return s.catalog.Reader().AwaitsLook() || !s.catalog.Reader().KnowsLife(s.replica.Generation()) && s.catalog.Reader().BeginsEpoch(s.replica.Generations())
}

// mustLook is mayBeStale for commands. After a lapse, the replica itself holds back reads.
func (l *leader) mustLook() bool { return l.replica.Lapse(l.now) != 0 || l.mayBeStale() }

// reviewLapse has the shipper look at the store after one, and ends it once that is done or needless.
func (l *leader) reviewLapse() {
	lapse := l.replica.Lapse(l.now)
	if chain := l.catalog.Reader().Chain(); lapse != 0 && (l.outbox.LookedAfter == lapse || l.replica.LapsedFor() >= lapsePatience || chain.GetNamed() == 0 || !chain.MayRead() || l.mayBeStale()) {
		l.replica.EndLapse(lapse)
	}
	l.outbox.Lapse = l.replica.Lapse(l.now)
}

// awaitsStore reports whether a request must wait for the first look, or for the store lease.
func (l *leader) awaitsStore(r *request) bool {
	switch {
	case l.unleased && !l.mustLook():
		return needsStoreLease(r)
	case len(l.early) == 0 && !l.mustLook():
		return false
	}
	_, hasToken := r.Token()
	return hasToken || catalog.NeedsFirstLook(r.Command)
}

// tickFirstLook makes either wait an outage like any other, in which no lease or pin runs out and no verdict is forgotten.
func (l *leader) tickFirstLook() {
	early := l.early
	l.early = nil
	l.reviewLapse()
	mustLook := l.mustLook()
	if mustLook {
		l.staleFor += l.now - l.began
		l.owesEntry = l.owesEntry || !l.checkedLives
	}
	if mustLook || l.unleased {
		l.stopClock()
	}
	var released []request
	l.early = slices.DeleteFunc(early, func(w withheld) bool {
		switch _, hasToken := w.Token(); {
		case !mustLook && !l.awaitsStoreLease(&w.request):
			released = append(released, w.request)
		case hasToken:
			return false
		case mustLook && l.now-w.since >= settlePatience:
			l.answer(w.request, catalog.AwaitFirstLook())
		case !mustLook && l.now-w.since >= storeLeasePatience:
			l.answer(w.request, catalog.AwaitStoreLease(l.whyNoStoreLease()))
		default:
			return false
		}
		return true
	})
	for _, r := range released {
		l.take(r)
	}
}

// stopClock keeps shard time where it is, and puts off expiries as at the start of a term.
func (l *leader) stopClock() {
	l.clock, l.began = newLeaseClock(l.now, l.catalog.Reader().TimeMs()), l.now
}

func (s *Shard) describeFirstLook(status *tampv1.ChainStatus) {
	status.AwaitsLook = s.leader != nil && (s.outbox.Lapse != 0 || s.mayBeStale())
	if s.leader != nil && s.leader.staleFor >= firstLookPatience && s.mayBeStale() {
		status.Late = true
		status.Trouble = "after a cold start, no table is served until the store has been read: " + cmp.Or(status.Trouble, "it has not answered")
	}
}
