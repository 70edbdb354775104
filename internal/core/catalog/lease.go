package catalog

import (
	"container/heap"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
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
	block      *block // Set for an unspent token, whose lease is in no index.
	heapIndex  int
	refused    []uint64 // See refuseForGood. Snapshots share it, so it is only appended to.
}

// A leaseSet finds the open leases by counter, by claim and by deadline.
type leaseSet struct {
	byCounter  map[uint64]*lease
	byClaim    map[ClaimID]*lease
	byDeadline leaseHeap
	holders    holders
}

func newLeaseSet() leaseSet {
	return leaseSet{byCounter: map[uint64]*lease{}, byClaim: map[ClaimID]*lease{}}
}

// OpenLeases returns the number of open leases.
func (c *Catalog) OpenLeases() int { return len(c.leases.byDeadline) }

// Overdue returns the counters of the leases and blocks whose deadline is at or before a time, rising.
func (c *Catalog) Overdue(timeMs int64) []uint64 {
	counters := c.leases.byDeadline.appendOverdue(nil, 0, timeMs)
	c.blocks.byDeadline.Scan(func(b timed) bool {
		if b.timeMs <= timeMs {
			counters = append(counters, b.id)
		}
		return b.timeMs <= timeMs
	})
	slices.Sort(counters)
	return counters
}

// TableOfToken returns the id of the table of an open lease or of a token from a block, or 0, and whether the lease is an attempt.
func (c *Catalog) TableOfToken(token wire.Token) (table TableID, attempt bool) {
	if l := c.leases.byCounter[token.Counter]; l != nil {
		return l.table.table, l.job != nil
	}
	return token.Table, false
}

// Granted returns the open lease that a claim already has, or nil.
func (c *Catalog) Granted(owner uint64, claim ClaimID) *wire.Outcome {
	l := c.leases.byClaim[claim]
	if l == nil {
		return nil
	}
	if l.owner != owner {
		return notOwner()
	}
	return c.describeLease(l)
}

// Committed returns the outcome of a result whose token has committed, which no later entry changes. For any
// other command it returns nil.
func (c *Catalog) Committed(cmd *wire.Command) *wire.Outcome {
	token, _ := cmd.Token()
	if cmd.GetResult() == "" || token.Incarnation != c.Incarnation() || token.Shard != c.shard || c.verdicts.lookUp(token.Counter).end() != endCommitted {
		return nil
	}
	return c.commit(0, cmd.GetResult())
}

func (c *Catalog) openLease(l *lease) *wire.Outcome {
	c.lastCounter++
	l.counter = c.lastCounter
	l.durationMs = int64(c.settings.GetLeaseMs())
	l.deadlineMs, l.progressMs = c.timeMs+l.durationMs, c.timeMs
	c.addLease(l)
	if c.replaying {
		return nil
	}
	return c.describeLease(l)
}

func (c *Catalog) addLease(l *lease) {
	c.leases.byCounter[l.counter] = l
	c.leases.holders.add(l, 1)
	c.digests.leases += l.digest()
	heap.Push(&c.leases.byDeadline, l)
	if l.job != nil {
		l.job.lease = l
		c.leases.byClaim[l.claim] = l
	}
	if l.kind == wire.LeaseKind_LEASE_KIND_PIN {
		l.table.pins.Insert(l.counter)
	}
}

func (c *Catalog) closeLease(l *lease, v verdict) {
	if v.end() != endCommitted && l.kind != wire.LeaseKind_LEASE_KIND_PIN {
		c.suspects.Insert(l.table.table)
	}
	c.verdicts.record(l.counter, v, c.timeMs)
	if l.block != nil {
		c.spend(l.block)
		return
	}
	delete(c.leases.byCounter, l.counter)
	c.leases.holders.add(l, -1)
	c.digests.leases -= l.digest()
	heap.Remove(&c.leases.byDeadline, l.heapIndex)
	if l.job != nil {
		l.job.lease = nil
		delete(c.leases.byClaim, l.claim)
	}
	if l.kind == wire.LeaseKind_LEASE_KIND_PIN {
		l.table.pins.Delete(l.counter)
		c.unblockGarbage(l.table)
		c.noteIfSpent(l.table)
	}
}

// abandon closes a lease that did not commit. Its job, if it has one, waits for a new attempt.
func (c *Catalog) abandon(l *lease, why *tampv1.ReleaseRequest) {
	c.closeLease(l, lateVerdict)
	if l.job != nil {
		c.endAttempt(l.job, l.counter, why)
	}
}

func (c *Catalog) describeLease(l *lease) *wire.Outcome {
	// One allocation serves the whole reply.
	m := new(struct {
		outcome wire.Outcome
		lease   tampv1.Lease
		token   tampv1.Token
		job     tampv1.Job
	})
	m.token.Incarnation, m.token.Shard, m.token.Counter = c.Incarnation(), c.shard, l.counter
	m.lease.Token, m.lease.DurationMs, m.lease.Table = &m.token, uint64(l.durationMs), l.table.spec
	m.lease.Store = c.settings.GetStore()
	m.outcome.Lease, m.outcome.Root, m.outcome.TableId = &m.lease, l.table.root, uint64(l.table.table)
	if l.kind == wire.LeaseKind_LEASE_KIND_INGEST {
		m.lease.Revision = l.table.revision
	}
	if j := l.job; j != nil {
		m.job.Id, m.job.Attempt, m.job.MayDropTombstones = uint64(j.ID), j.attempts, j.mayDropTombstones
		m.job.CutKeys, m.job.Merge = j.part.GetCutKeys(), uint64(j.merge.ID())
		m.lease.Job, m.lease.Table, m.outcome.PackedInputs = &m.job, j.spec(), j.inputs
	}
	return &m.outcome
}

// findLease returns a token's open lease, or else what to answer.
func (c *Catalog) findLease(owner uint64, token *tampv1.Token) (*lease, verdict, *wire.Outcome) {
	counter := token.GetCounter()
	current := token.GetIncarnation() == c.Incarnation()
	switch {
	case !current && slices.Contains(c.incarnations, token.GetIncarnation()):
		return nil, verdict{}, verdict{}.outcome()
	case !current || token.GetShard() != c.shard || counter == 0 || counter > c.lastCounter:
		return nil, verdict{}, invalid("this cluster never issued the token")
	}
	l := c.leases.byCounter[counter]
	if l == nil {
		v := c.verdicts.lookUp(counter)
		if b := c.blocks.find(counter); b != nil && v.end() == endUnknown {
			l, answer := c.leaseOfUnspent(b, owner, token)
			return l, v, answer
		}
		return nil, v, v.outcome()
	}
	if wire.CredentialOf(l.owner) != owner {
		return nil, verdict{}, notOwner()
	}
	return l, verdict{}, nil
}

func notOwner() *wire.Outcome {
	return Refuse(tampv1.RefusalCode_REFUSAL_CODE_DENIED, "the lease was taken with another credential")
}

func (c *Catalog) leaseTable(owner uint64, name string, kind wire.LeaseKind) *wire.Outcome {
	t := c.byName[name]
	if t == nil {
		return noTable(name)
	}
	if reason := t.noWrites(); reason != "" && kind == wire.LeaseKind_LEASE_KIND_INGEST {
		return Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "%s", reason)
	}
	return c.openLease(&lease{kind: kind, table: t, owner: owner})
}

// renew also accepts a lease past its deadline: only an Expire ends one.
func (c *Catalog) renew(owner uint64, req *tampv1.RenewRequest) *wire.Outcome {
	l, _, answer := c.findLease(owner, req.GetToken())
	if l == nil {
		return answer
	}
	l = c.keepOpen(l)
	limitMs, reason := c.settings.GetNoProgressMs(), "it made no progress within the limit"
	if l.kind == wire.LeaseKind_LEASE_KIND_PIN {
		limitMs, reason = c.settings.GetMaxPinMs(), "the pin reached its maximum age"
	} else if req.GetProgress() != l.progress {
		l.progress, l.progressMs = req.GetProgress(), c.timeMs
	}
	if c.timeMs-l.progressMs >= int64(limitMs) {
		c.abandon(l, failure(reason))
		return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_LATE, 0, reason)
	}
	l.deadlineMs = c.timeMs + l.durationMs
	heap.Fix(&c.leases.byDeadline, l.heapIndex)
	return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_RENEWED, 0, "")
}

func (c *Catalog) release(owner uint64, req *tampv1.ReleaseRequest) *wire.Outcome {
	if answer, isBlock := c.releaseBlock(owner, req.GetToken()); isBlock {
		return answer
	}
	l, _, answer := c.findLease(owner, req.GetToken())
	if l == nil {
		return answer
	}
	c.abandon(l, req)
	return lateVerdict.outcome()
}

func (c *Catalog) decline(owner uint64, req *tampv1.DeclineRequest) *wire.Outcome {
	for _, call := range req.GetPolls() {
		if l := c.leases.byClaim[ClaimID{req.GetSession(), call}]; l != nil && l.owner == owner {
			c.abandon(l, nil)
		}
	}
	return &wire.Outcome{}
}

func (c *Catalog) expire(req *wire.Expire) *wire.Outcome {
	if l := c.leases.byCounter[req.GetCounter()]; l != nil && l.deadlineMs <= c.timeMs {
		c.totals.ExpiredLeases++
		c.abandon(l, failure(expiryReason))
	} else if b, open := c.blocks.byCounter.Get(req.GetCounter()); open && b.deadlineMs <= c.timeMs {
		c.closeBlock(b)
	}
	return &wire.Outcome{}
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

func (h leaseHeap) appendOverdue(counters []uint64, i int, timeMs int64) []uint64 {
	if i >= len(h) || h[i].deadlineMs > timeMs {
		return counters
	}
	counters = h.appendOverdue(append(counters, h[i].counter), 2*i+1, timeMs)
	return h.appendOverdue(counters, 2*i+2, timeMs)
}
