package door

import (
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A result needs a lease, so admission bounds results. Nothing bounds requests for leases, and a flood of them would
// fill a leader's queue, or keep it busy refusing them, at the cost of its other tables. So a door lets only so many
// wait at one leader for any one table or client, and refuses that one's further requests itself.
const (
	maxTableRequests = 512
	maxOwnerRequests = 2048
	requestsRetryMs  = 50
)

// leaseRequests counts the requests for ingests, pins and blocks that wait at one leader.
type leaseRequests struct {
	byTable map[string]int
	byOwner map[uint64]int
}

func newLeaseRequests() leaseRequests {
	return leaseRequests{byTable: map[string]int{}, byOwner: map[uint64]int{}}
}

// refusal returns the answer to a request whose table or owner has its share, or nil.
func (r leaseRequests) refusal(cmd *wire.Command) *wire.Outcome {
	const throttled = tampv1.RefusalCode_REFUSAL_CODE_THROTTLED
	var outcome *wire.Outcome
	switch table := catalog.TableNameOf(cmd); {
	case table != "" && r.byTable[table] >= maxTableRequests:
		outcome = wire.Refuse(throttled, "table %q has %d requests for leases waiting at this node, which is its limit", table, maxTableRequests)
	case cmd.GetOwner() != 0 && r.byOwner[cmd.GetOwner()] >= maxOwnerRequests:
		outcome = wire.Refuse(throttled, "this client or its credential has %d requests for leases waiting at one shard, which is its limit", maxOwnerRequests)
	default:
		return nil
	}
	outcome.Refusal.RetryAfterMs = requestsRetryMs
	return outcome
}

func (r leaseRequests) count(cmd *wire.Command, n int) {
	addCount(r.byTable, catalog.TableNameOf(cmd), n)
	addCount(r.byOwner, cmd.GetOwner(), n)
}

func addCount[K comparable](counts map[K]int, key K, n int) {
	counts[key] += n
	if counts[key] == 0 {
		delete(counts, key)
	}
}
