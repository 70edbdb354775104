package catalog

import (
	"errors"
	"maps"
	"math/bits"
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A key names the one ingest that may commit under it, so a request that is repeated through another process applies once.
// Keys are forgotten. Each has its maker's time, and a table refuses any that is no newer than one it has forgotten, so
// a wrong clock can get a request refused, but never applied twice.

const (
	maxClaimedKeys = 1 << 17
	keyMemoryMs    = 3_600_000
	// One claim forgets at most so many.
	forgetStepKeys = 64
)

type tableKey struct{ table, key uint64 }

type claimedKeys struct {
	// Snapshots share the list, so it is only appended to or cut at the front.
	claims    []*wire.ClaimedKey
	last      map[tableKey]*wire.ClaimedKey
	forgotten map[uint64]*wire.ClaimedKey
	sum       uint64
}

var onceKeys = registerPart("keys", func() *claimedKeys {
	return &claimedKeys{last: map[tableKey]*wire.ClaimedKey{}, forgotten: map[uint64]*wire.ClaimedKey{}}
})

func init() {
	register[*wire.Command_ClaimKey]((*wire.Command).GetClaimKey, command[*tampv1.ClaimKeyRequest]{
		gate:  (*shardState).RefuseWrite,
		check: rules.CheckNamed[*tampv1.ClaimKeyRequest], table: (*tampv1.ClaimKeyRequest).GetTable,
		needs: func(la *lookahead, req *tampv1.ClaimKeyRequest) {
			la.leases.needsOfToken(wire.TokenOf(req.GetToken()))
			if earlier := onceKeys.of(la.parts).last[tableKey{uint64(la.tables.byName[req.GetTable()]), req.GetKey()}]; earlier != nil {
				la.leases.needsOfToken(wire.Token{Counter: earlier.Counter})
			}
		},
		applyAs: func(ap *applier, cmd *wire.Command, req *tampv1.ClaimKeyRequest) *wire.Outcome {
			return ap.claimKey(cmd.GetOwner(), req)
		},
	})
}

func (ap *applier) claimKey(owner uint64, req *tampv1.ClaimKeyRequest) *wire.Outcome {
	l, _, answer := ap.findLease(owner, wire.TokenOf(req.GetToken()))
	if l == nil {
		return answer
	} else if l.kind != wire.LeaseKind_LEASE_KIND_INGEST || l.table.state.Spec.GetName() != req.GetTable() {
		return invalid("the token is not that of an ingest in this table")
	}
	l = ap.keepOpen(l)
	keys := onceKeys.of(ap.parts)
	claim := &wire.ClaimedKey{Table: uint64(l.table.state.TableID), Key: req.GetKey(), UnixMs: req.GetUnixMs(), Incarnation: ap.Incarnation(), Counter: l.counter, ClaimedMs: ap.timeMs}
	tooOld := verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_TOO_OLD, 0, "the shard no longer knows whether an ingest committed under this key")
	switch earlier := keys.last[tableKey{claim.Table, claim.Key}]; {
	case earlier == nil:
		if gone := keys.forgotten[claim.Table]; gone != nil && claim.UnixMs <= gone.UnixMs {
			return tooOld
		}
	case earlier.Incarnation != claim.Incarnation:
		return tooOld
	case earlier.Counter == claim.Counter:
		return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_RENEWED, 0, "")
	default:
		if open := ap.leases.open.find(earlier.Counter); open != nil {
			ap.abandon(open, nil)
		}
		if end := ap.leases.verdicts.lookUp(earlier.Counter).end(); end == endCommitted {
			return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_DUPLICATE, 0, "")
		} else if end != endLate {
			return tooOld
		}
		claim.UnixMs = max(claim.UnixMs, earlier.UnixMs)
	}
	keys.add(claim)
	keys.forgetOld(ap.shardState)
	return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_RENEWED, 0, "")
}

func hashOfClaim(k *wire.ClaimedKey) uint64 {
	if k == nil {
		return 0
	}
	return table.Mix(k.Table, k.Key, uint64(k.UnixMs), uint64(k.Incarnation), k.Counter, uint64(k.ClaimedMs))
}

func (k *claimedKeys) add(claim *wire.ClaimedKey) {
	k.claims, k.last[tableKey{claim.Table, claim.Key}] = append(k.claims, claim), claim
	k.sum += hashOfClaim(claim)
}

func (k *claimedKeys) forgetOld(ss *shardState) {
	for range forgetStepKeys {
		old := k.claims[0]
		if len(k.claims) <= maxClaimedKeys && old.ClaimedMs > ss.timeMs-keyMemoryMs {
			return
		}
		k.claims, k.sum = k.claims[1:], k.sum-hashOfClaim(old)
		id, before := tableKey{old.Table, old.Key}, k.forgotten[old.Table]
		if k.last[id] != old {
			continue
		}
		if delete(k.last, id); before == nil || before.UnixMs < old.UnixMs {
			k.setForgotten(old.Table, &wire.ClaimedKey{Table: old.Table, UnixMs: old.UnixMs})
		}
		if before == nil && bits.OnesCount(uint(len(k.forgotten))) == 1 {
			for table := range k.forgotten {
				if !ss.tables.hasTable(TableID(table)) {
					k.setForgotten(table, nil)
				}
			}
		}
	}
}

func (k *claimedKeys) setForgotten(table uint64, to *wire.ClaimedKey) {
	k.sum += hashOfClaim(to) - hashOfClaim(k.forgotten[table])
	if k.forgotten[table] = to; to == nil {
		delete(k.forgotten, table)
	}
}

func (k *claimedKeys) save() savedMessage {
	if len(k.claims) == 0 {
		return nil
	}
	saved := &wire.ClaimedKeys{Claims: slices.Clip(k.claims)}
	for _, table := range slices.Sorted(maps.Keys(k.forgotten)) {
		saved.Forgotten = append(saved.Forgotten, k.forgotten[table])
	}
	return saved
}

func (k *claimedKeys) load(_ *shardState, packed []byte) error {
	var saved wire.ClaimedKeys
	err := saved.UnmarshalVT(packed)
	for _, claim := range saved.Claims {
		k.add(claim)
	}
	for _, gone := range saved.Forgotten {
		k.setForgotten(gone.Table, gone)
	}
	return err
}

func (k *claimedKeys) digest(*digests) uint64 { return k.sum }

func (k *claimedKeys) check(*shardState) error {
	sum := k.sum
	for _, claim := range slices.AppendSeq(slices.Clip(k.claims), maps.Values(k.forgotten)) {
		sum -= hashOfClaim(claim)
	}
	if sum != 0 || len(k.last) > len(k.claims) || len(k.claims) > maxClaimedKeys {
		return errors.New("its sum or its size is wrong")
	}
	return nil
}
