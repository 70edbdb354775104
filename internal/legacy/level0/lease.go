package level0

import (
	"container/heap"
	"slices"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level0/wire"
)

// A ClaimID names the poll that an attempt was granted to.
type ClaimID struct{ Session, Call uint64 }

// A lease is an open attempt, ingest or pin.
type lease struct {
	counter    uint64
	kind       wire.LeaseKind
	table      *Table
	owner      uint64
	durationMs int64 // Fixed at the grant, since the holder paces its renewals by it.
	deadlineMs int64
	progress   uint64
	progressMs int64 // When progress last moved.
	job        *Job
	claim      ClaimID
	heapIndex  int
	refused    []uint64 // See refuseForGood. Snapshots share it, so it is only appended to.
}

// A leaseSet finds the open leases by counter, by claim and by deadline.
type leaseSet struct {
	byCounter  map[uint64]*lease
	byClaim    map[ClaimID]*lease
	byDeadline leaseHeap
}

func newLeaseSet() leaseSet {
	return leaseSet{byCounter: map[uint64]*lease{}, byClaim: map[ClaimID]*lease{}}
}

func (c *Catalog) openLease(l *lease) *refusal {
	c.lastCounter++
	l.counter = c.lastCounter
	l.durationMs = int64(c.settings.GetLeaseMs())
	l.deadlineMs, l.progressMs = c.timeMs+l.durationMs, c.timeMs
	c.addLease(l)
	return nil
}

func (c *Catalog) addLease(l *lease) {
	c.leases.byCounter[l.counter] = l
	heap.Push(&c.leases.byDeadline, l)
	if l.job != nil {
		l.job.lease = l
		c.leases.byClaim[l.claim] = l
	}
}

func (c *Catalog) closeLease(l *lease, v verdict) {
	delete(c.leases.byCounter, l.counter)
	heap.Remove(&c.leases.byDeadline, l.heapIndex)
	if l.job != nil {
		l.job.lease = nil
		delete(c.leases.byClaim, l.claim)
	}
	c.verdicts.record(l.counter, v, c.timeMs)
}

// abandon closes a lease that did not commit. Its job, if it has one, waits for a new attempt.
func (c *Catalog) abandon(l *lease, why *tampv1.ReleaseRequest) {
	c.closeLease(l, lateVerdict)
	if l.job != nil {
		c.endAttempt(l.job, l.counter, why)
	}
}

// findLease returns a token's open lease.
func (c *Catalog) findLease(owner uint64, token *tampv1.Token) (*lease, *refusal) {
	l := c.leases.byCounter[token.GetCounter()]
	if token.GetIncarnation() != c.Incarnation() || token.GetShard() != c.shard || l == nil || l.owner != owner {
		return nil, refuse("the sender holds no such lease")
	}
	return l, nil
}

func (c *Catalog) leaseTable(owner uint64, name string, kind wire.LeaseKind) *refusal {
	t := c.byName[name]
	if t == nil {
		return noTable(name)
	}
	if t.importing && kind == wire.LeaseKind_LEASE_KIND_INGEST {
		return refuse("table %q is part-way through an import, whose older rows would hide this write: let the import finish, or run it again", name)
	}
	return c.openLease(&lease{kind: kind, table: t, owner: owner})
}

// renew also accepts a lease past its deadline: only an Expire ends one.
func (c *Catalog) renew(owner uint64, req *tampv1.RenewRequest) *refusal {
	l, answer := c.findLease(owner, req.GetToken())
	if l == nil {
		return answer
	}
	limitMs, reason := c.settings.GetNoProgressMs(), "it made no progress within the limit"
	if l.kind == wire.LeaseKind_LEASE_KIND_PIN {
		limitMs, reason = c.settings.GetMaxPinMs(), "the pin reached its maximum age"
	} else if req.GetProgress() != l.progress {
		l.progress, l.progressMs = req.GetProgress(), c.timeMs
	}
	if c.timeMs-l.progressMs >= int64(limitMs) {
		c.abandon(l, failure(reason))
		return nil
	}
	l.deadlineMs = c.timeMs + l.durationMs
	heap.Fix(&c.leases.byDeadline, l.heapIndex)
	return nil
}

func (c *Catalog) release(owner uint64, req *tampv1.ReleaseRequest) *refusal {
	l, answer := c.findLease(owner, req.GetToken())
	if l == nil {
		return answer
	}
	c.abandon(l, req)
	return nil
}

func (c *Catalog) decline(owner uint64, req *tampv1.DeclineRequest) *refusal {
	for _, call := range req.GetPolls() {
		if l := c.leases.byClaim[ClaimID{req.GetSession(), call}]; l != nil && l.owner == owner {
			c.abandon(l, nil)
		}
	}
	return nil
}

func (c *Catalog) expire(req *wire.Expire) *refusal {
	if l := c.leases.byCounter[req.GetCounter()]; l != nil && l.deadlineMs <= c.timeMs {
		c.totals.ExpiredLeases++
		c.abandon(l, failure("its lease expired"))
	}
	return nil
}

func failure(reason string) *tampv1.ReleaseRequest {
	return &tampv1.ReleaseRequest{Cause: tampv1.ReleaseCause_RELEASE_CAUSE_FAILED, Reason: reason}
}

// leasesWhere returns the open leases that match, by rising counter.
func (c *Catalog) leasesWhere(match func(*lease) bool) []*lease {
	var found []*lease
	for _, l := range c.leases.byDeadline {
		if match(l) {
			found = append(found, l)
		}
	}
	slices.SortFunc(found, func(a, b *lease) int { return int(a.counter - b.counter) })
	return found
}

type leaseHeap []*lease

func (h leaseHeap) Len() int           { return len(h) }
func (h leaseHeap) Less(i, j int) bool { return h[i].deadlineMs < h[j].deadlineMs }

func (h leaseHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *leaseHeap) Push(x any) {
	l := x.(*lease)
	l.heapIndex = len(*h)
	*h = append(*h, l)
}

func (h *leaseHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last] = nil
	*h = (*h)[:last]
	return nil
}
