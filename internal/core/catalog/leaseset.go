package catalog

import (
	"math"

	"github.com/quarrystone/tamp/internal/core/flatmap"
	"github.com/quarrystone/tamp/internal/core/table"
)

// A leaseSet finds the open leases by counter, by claim and by deadline. The zero value is empty.
type leaseSet struct {
	byCounter flatmap.Map[uint64, indexedLease]
	// Attempts, by their claims' hashes.
	byClaim flatmap.Map[uint64, *lease]
	// No deadline is earlier. Nearly all leases close long before theirs, so keeping them in order would be wasted:
	// they are searched only once this time has come.
	earliestMs int64
	holders    holders
}

// An indexedLease repeats the fields of its lease that a search for overdue ones, and a prefetch, should not wait for.
type indexedLease struct {
	deadlineMs int64
	job        *Job
	lease      *lease
}

func (id ClaimID) hash() uint64 { return max(1, table.Mix(id.Session, id.Call)) }

func (s *leaseSet) find(counter uint64) *lease { return s.byCounter.Get(counter).lease }

func (s *leaseSet) findClaim(id ClaimID) *lease {
	l := s.byClaim.Get(id.hash())
	for l != nil && l.claim != id {
		l = l.sameHash
	}
	return l
}

// all yields the leases in no order.
func (s *leaseSet) all(yield func(*lease) bool) {
	s.byCounter.All(func(_ uint64, l indexedLease) bool { return yield(l.lease) })
}

func (s *leaseSet) add(l *lease) {
	s.noteDeadline(l)
	s.holders.add(l, 1)
	if l.job != nil {
		l.sameHash = s.byClaim.Get(l.claim.hash())
		s.byClaim.Set(l.claim.hash(), l)
	}
}

func (s *leaseSet) noteDeadline(l *lease) {
	s.byCounter.Set(l.counter, indexedLease{l.deadlineMs, l.job, l})
	s.earliestMs = min(s.earliestMs, l.deadlineMs)
}

func (s *leaseSet) remove(l *lease) {
	s.byCounter.Delete(l.counter)
	s.holders.add(l, -1)
	if l.job == nil {
		return
	}
	first := s.byClaim.Get(l.claim.hash())
	link := &first
	for *link != l {
		link = &(*link).sameHash
	}
	*link = l.sameHash
	if first == nil {
		s.byClaim.Delete(l.claim.hash())
	} else {
		s.byClaim.Set(l.claim.hash(), first)
	}
}

// overdue returns the counters of the leases whose deadline is at or before a time, in no order.
func (s *leaseSet) overdue(timeMs int64) (counters []uint64) {
	if timeMs < s.earliestMs {
		return nil
	}
	s.earliestMs = math.MaxInt64
	for counter, l := range s.byCounter.All {
		s.earliestMs = min(s.earliestMs, l.deadlineMs)
		if l.deadlineMs <= timeMs {
			counters = append(counters, counter)
		}
	}
	return counters
}
