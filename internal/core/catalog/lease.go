package catalog

import (
	"cmp"
	"slices"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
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
	// The next lease whose claim has the same hash.
	sameHash *lease
	refused  []uint64 // See refuseForGood. Snapshots share it, so it is only appended to.
}

func init() {
	register[*wire.Command_Renew]((*wire.Command).GetRenew, command[*tampv1.RenewRequest]{
		check: rules.CheckRenew, frequent: true,
		applyAs: func(ap *applier, cmd *wire.Command, req *tampv1.RenewRequest) *wire.Outcome {
			return ap.renew(cmd.GetOwner(), req)
		},
	})
	register[*wire.Command_Release]((*wire.Command).GetRelease, command[*tampv1.ReleaseRequest]{
		check: rules.CheckRelease, frequent: true,
		applyAs: func(ap *applier, cmd *wire.Command, req *tampv1.ReleaseRequest) *wire.Outcome {
			return ap.release(cmd.GetOwner(), req)
		},
	})
	register[*wire.Command_BeginIngest]((*wire.Command).GetBeginIngest, command[*tampv1.BeginIngestRequest]{
		gate:  (*shardState).RefuseWrite,
		check: rules.CheckBeginIngest, table: (*tampv1.BeginIngestRequest).GetTable, frequent: true, grows: true,
		applyAs: func(ap *applier, cmd *wire.Command, req *tampv1.BeginIngestRequest) *wire.Outcome {
			return ap.beginIngest(cmd.GetOwner(), req)
		},
	})
	register[*wire.Command_Pin]((*wire.Command).GetPin, command[*tampv1.PinRequest]{
		gate:  (*shardState).RefuseRead,
		check: rules.CheckNamed[*tampv1.PinRequest], table: (*tampv1.PinRequest).GetTable, frequent: true,
		applyAs: func(ap *applier, cmd *wire.Command, req *tampv1.PinRequest) *wire.Outcome {
			if req.GetId() != 0 {
				return ap.pinByID(cmd.GetOwner(), req.GetTable(), TableID(req.GetId()))
			}
			return ap.leaseTable(cmd.GetOwner(), req.GetTable(), wire.LeaseKind_LEASE_KIND_PIN)
		},
	})
	register[*wire.Command_Decline]((*wire.Command).GetDecline, command[*tampv1.DeclineRequest]{
		check: rules.CheckDecline, frequent: true,
		applyAs: func(ap *applier, cmd *wire.Command, req *tampv1.DeclineRequest) *wire.Outcome {
			return ap.decline(cmd.GetOwner(), req)
		},
	})
	register[*wire.Command_Expire]((*wire.Command).GetExpire, command[*wire.Expire]{apply: (*applier).expire})
}

// OpenLeases returns the number of open leases.
func (lb *leaseBook) OpenLeases() int { return lb.open.byCounter.Len() }

// Overdue returns the counters of the leases and blocks whose deadline is at or before a time, rising.
func (rd *Reader) Overdue(timeMs int64) []uint64 {
	counters := rd.leases.open.overdue(timeMs)
	rd.leases.blocks.byDeadline.Scan(func(b table.TimedID) bool {
		if b.TimeMs <= timeMs {
			counters = append(counters, b.ID)
		}
		return b.TimeMs <= timeMs
	})
	slices.Sort(counters)
	return counters
}

// TableOfToken returns the id of the table of an open lease or of a token from a block, or 0, and whether the lease is an attempt.
func (rd *Reader) TableOfToken(token wire.Token) (table TableID, attempt bool) {
	if l := rd.leases.open.find(token.Counter); l != nil {
		return l.table.state.TableID, l.job != nil
	}
	return token.Table, false
}

// Granted returns the open lease that a claim already has, or nil.
func (lb *leaseBook) Granted(owner uint64, claim ClaimID) *wire.Outcome {
	l := lb.open.findClaim(claim)
	if l == nil {
		return nil
	}
	if l.owner != owner {
		return notOwner()
	}
	return lb.describeLease(l)
}

// Committed returns the outcome of a packed result whose token has committed, which no later entry changes, or else nil.
func (c *Catalog) Committed(packed string) *wire.Outcome {
	token := wire.TokenOfResult(packed)
	if token.Incarnation != c.state.Incarnation() || token.Shard != c.state.shard || c.state.leases.verdicts.lookUp(token.Counter).end() != endCommitted {
		return nil
	}
	var result wire.Result
	result.Unpack(packed)
	return c.applier.commit(0, &result)
}

func (ap *applier) openLease(l *lease) *wire.Outcome {
	ap.lastCounter++
	l.counter = ap.lastCounter
	l.durationMs = int64(ap.Settings().GetLeaseMs())
	l.deadlineMs, l.progressMs = ap.timeMs+l.durationMs, ap.timeMs
	ap.leases.addLease(l)
	if ap.replaying {
		return nil
	}
	return ap.leases.describeLease(l)
}

func (lb *leaseBook) addLease(l *lease) {
	lb.open.add(l)
	lb.digests.leases += l.digest()
	if l.job != nil {
		l.job.lease = l
	}
	if l.kind == wire.LeaseKind_LEASE_KIND_PIN {
		l.table.pins.Insert(l.counter)
	}
}

func (ap *applier) closeLease(l *lease, v verdict) {
	if v.end() != endCommitted && l.kind != wire.LeaseKind_LEASE_KIND_PIN {
		ap.tables.suspects.Insert(l.table.state.TableID)
	}
	ap.leases.verdicts.record(l.counter, v, ap.timeMs)
	if v.end() != endCommitted && l.job == nil {
		ap.leases.waste.add(l.owner, 1)
	}
	if l.block != nil {
		ap.spend(l.block)
		return
	}
	ap.leases.open.remove(l)
	ap.digests.leases -= l.digest()
	if l.job != nil {
		l.job.lease = nil
	}
	if l.kind == wire.LeaseKind_LEASE_KIND_PIN {
		l.table.pins.Delete(l.counter)
		ap.tables.unblockGarbage(l.table)
		ap.noteIfSpent(l.table)
	}
}

// abandon closes a lease that did not commit. Its job, if it has one, waits for a new attempt.
func (ap *applier) abandon(l *lease, why *tampv1.ReleaseRequest) {
	ap.closeLease(l, lateVerdict)
	if l.job != nil {
		ap.endAttempt(l, why)
	}
}

func (lb *leaseBook) describeLease(l *lease) *wire.Outcome {
	// One allocation serves the whole reply.
	m := new(struct {
		outcome wire.Outcome
		lease   tampv1.Lease
		token   tampv1.Token
		job     tampv1.Job
	})
	m.token.Incarnation, m.token.Shard, m.token.Counter = lb.Incarnation(), lb.shard, l.counter
	m.lease.Token, m.lease.DurationMs, m.lease.Table = &m.token, uint64(l.durationMs), l.table.state.Spec
	m.lease.Store, m.lease.StoreMoved = lb.Settings().GetStore(), lb.storeMayHaveMoved()
	m.outcome.Lease, m.outcome.Root, m.outcome.TableId = &m.lease, l.table.state.Root, uint64(l.table.state.TableID)
	if l.kind == wire.LeaseKind_LEASE_KIND_INGEST {
		m.lease.Revision = l.table.state.Revision
	}
	if l.kind == wire.LeaseKind_LEASE_KIND_PIN {
		m.lease.DeleteDelayMs = lb.Settings().GetDeleteDelayMs()
	}
	if j := l.job; j != nil {
		m.job.Id, m.job.Attempt, m.job.MayDropTombstones = uint64(j.ID), j.attempts, j.mayDropTombstones
		m.job.CutKeys, m.job.Merge, m.job.Rewrite = j.part.GetCutKeys(), uint64(j.merge.ID()), j.describeRewrite()
		m.job.Slice = j.sliceForLease()
		_, m.job.WindowSeconds = l.table.HomeOf(j.spans[0].Cell)
		m.lease.Job, m.lease.Table, m.outcome.PackedInputs = &m.job, j.spec(), j.checkedInputs()
	}
	return &m.outcome
}

const neverIssued = "this cluster never issued the token"

// findLease returns a token's open lease, or else what to answer.
func (ap *applier) findLease(owner uint64, token wire.Token) (*lease, verdict, *wire.Outcome) {
	counter := token.Counter
	current := token.Incarnation == ap.Incarnation()
	switch {
	// The state that a takeover is about to adopt may have committed it.
	case !current && (slices.Contains(ap.incarnations, token.Incarnation) || ap.history.chain.GetStage() == chainstate.AwaitingTakeover):
		return nil, verdict{}, verdict{}.outcome()
	case !current || token.Shard != ap.shard || counter == 0 || counter > ap.lastCounter:
		return nil, verdict{}, invalid(neverIssued)
	}
	l := ap.leases.open.find(counter)
	if l == nil {
		v := ap.leases.verdicts.lookUp(counter)
		if b := ap.leases.blocks.find(counter); b != nil && v.end() == endUnknown {
			l, answer := ap.leaseOfUnspent(b, owner, token)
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
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_DENIED, "the lease was taken with another credential")
}

func (ap *applier) beginIngest(owner uint64, req *tampv1.BeginIngestRequest) *wire.Outcome {
	if t := ap.tables.Table(req.GetTable()); t != nil {
		if reason := cmp.Or(t.state.NoWrites(), t.state.UnfitWriter(req.GetCapabilities())); reason != "" {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "%s", reason)
		}
	}
	return ap.leaseTable(owner, req.GetTable(), wire.LeaseKind_LEASE_KIND_INGEST)
}

func (ap *applier) leaseTable(owner uint64, name string, kind wire.LeaseKind) *wire.Outcome {
	t := ap.tables.Table(name)
	if t == nil {
		return noTable(name)
	}
	return ap.openLease(&lease{kind: kind, table: t, owner: owner})
}

// renew also accepts a lease past its deadline: only an Expire ends one.
func (ap *applier) renew(owner uint64, req *tampv1.RenewRequest) *wire.Outcome {
	l, _, answer := ap.findLease(owner, wire.TokenOf(req.GetToken()))
	if l == nil {
		return answer
	}
	l = ap.keepOpen(l)
	limitMs, reason := ap.Settings().GetNoProgressMs(), noProgressReason
	if l.kind == wire.LeaseKind_LEASE_KIND_PIN {
		limitMs, reason = ap.Settings().GetMaxPinMs(), "the pin reached its maximum age"
	} else if req.GetProgress() != l.progress {
		l.progress, l.progressMs = req.GetProgress(), ap.timeMs
	}
	if ap.timeMs-l.progressMs >= int64(limitMs) {
		ap.noteLost(l)
		ap.abandon(l, failure(reason))
		return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_LATE, 0, reason)
	}
	l.deadlineMs = ap.timeMs + l.durationMs
	ap.leases.open.noteDeadline(l)
	return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_RENEWED, 0, "")
}

func (ap *applier) release(owner uint64, req *tampv1.ReleaseRequest) *wire.Outcome {
	if answer, isBlock := ap.releaseBlock(owner, req.GetToken()); isBlock {
		return answer
	}
	l, _, answer := ap.findLease(owner, wire.TokenOf(req.GetToken()))
	if l == nil {
		return answer
	}
	if l.job.lostStaged(req) {
		ap.giveUp(l.job.merge)
	} else {
		ap.abandon(l, req)
	}
	return lateVerdict.outcome()
}

func (ap *applier) decline(owner uint64, req *tampv1.DeclineRequest) *wire.Outcome {
	for _, call := range req.GetPolls() {
		if l := ap.leases.open.findClaim(ClaimID{req.GetSession(), call}); l != nil && l.owner == owner {
			ap.abandon(l, nil)
		}
	}
	return &wire.Outcome{}
}

func (ap *applier) expire(req *wire.Expire) *wire.Outcome {
	if l := ap.leases.open.find(req.GetCounter()); l != nil && l.deadlineMs <= ap.timeMs {
		ap.totals.ExpiredLeases++
		if l.kind == wire.LeaseKind_LEASE_KIND_INGEST {
			ap.noteLapse(l.counter, l.counter+1)
		}
		ap.noteLost(l)
		ap.abandon(l, failure(expiryReason))
	} else if b, open := ap.leases.blocks.byCounter.Get(req.GetCounter()); open && b.deadlineMs <= ap.timeMs {
		ap.closeBlock(b)
	}
	return &wire.Outcome{}
}

func failure(reason string) *tampv1.ReleaseRequest {
	return &tampv1.ReleaseRequest{Cause: tampv1.ReleaseCause_RELEASE_CAUSE_FAILED, Reason: reason}
}

// leasesWhere returns the open leases that match, by rising counter.
func (lb *leaseBook) leasesWhere(match func(*lease) bool) []*lease {
	var found []*lease
	for l := range lb.open.all {
		if match(l) {
			found = append(found, l)
		}
	}
	slices.SortFunc(found, func(a, b *lease) int { return int(a.counter - b.counter) })
	return found
}
