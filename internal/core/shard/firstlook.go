package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Status warns of a first look that has taken this long.
const firstLookPatience = 3 * time.Second

// mayBeStale reports whether this replica awaits its first look at the store after a cold start.
func (s *Shard) mayBeStale() bool {
	return s.catalog.AwaitsLook() || !s.catalog.KnowsLife(s.replica.Generation()) && s.catalog.BeginsEpoch(s.replica.Generations())
}

// awaitsFirstLook reports whether a request must.
func (l *leader) awaitsFirstLook(r *request) bool {
	if len(l.early) == 0 && !l.mayBeStale() {
		return false
	}
	_, hasToken := r.Token()
	return hasToken || catalog.NeedsFirstLook(r.Command)
}

// tickFirstLook makes that wait an outage like any other, in which no lease runs out and no verdict is forgotten.
func (l *leader) tickFirstLook() {
	early := l.early
	l.early = nil
	if !l.mayBeStale() {
		for _, w := range early {
			l.take(w.request)
		}
		return
	}
	l.staleFor += l.now - l.began
	l.clock, l.began = newLeaseClock(l.now, l.catalog.TimeMs()), l.now
	l.owesEntry = l.owesEntry || !l.checkedLives
	l.early = slices.DeleteFunc(early, func(w withheld) bool {
		if _, hasToken := w.Token(); hasToken || l.now-w.since < settlePatience {
			return false
		}
		l.answer(w.request, catalog.AwaitFirstLook())
		return true
	})
}

func (s *Shard) describeFirstLook(status *tampv1.ChainStatus) {
	if s.leader != nil && s.leader.staleFor >= firstLookPatience && s.mayBeStale() {
		status.Late = true
		status.Trouble = "after a cold start, no table is served until the store has been read: " + cmp.Or(status.Trouble, "it has not answered")
	}
}
