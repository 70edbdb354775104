package catalog

import "google.golang.org/protobuf/proto"

// This file carries idempotency keys across a takeover.
//
// Suppose that a writer commits under the key K, and that a takeover leaves that commit out. If the adopted history did
// not know K, the writer's retry would commit the rows, and the salvage would commit them again.

// inheritKeys gives a state that is being adopted the keys that only the local one has, so that no repeat of a request
// commits beside its salvage. It returns the local tokens under whose keys this history may have committed another ingest.
func (ap *applier) inheritKeys(local *Catalog) (contested map[Origin]bool) {
	contested = map[Origin]bool{}
	keys, theirs := onceKeys.of(ap.parts), onceKeys.of(local.state.parts)
	for _, claim := range theirs.claims {
		id := tableKey{claim.Table, claim.Key}
		from, had, gone := Origin{Incarnation: claim.Incarnation, Counter: claim.Counter}, keys.last[id], keys.forgotten[claim.Table]
		switch {
		case theirs.last[id] != claim: // Its ingest did not commit.
		case had != nil:
			contested[from] = contested[from] || had.Incarnation != claim.Incarnation || had.Counter != claim.Counter
		case gone != nil && claim.UnixMs <= gone.UnixMs:
			contested[from] = true
		default:
			claim = proto.CloneOf(claim)
			claim.ClaimedMs = ap.timeMs
			keys.add(claim)
		}
	}
	for len(keys.claims) > maxClaimedKeys {
		keys.forgetOld(ap.shardState)
	}
	return contested
}
