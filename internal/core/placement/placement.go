// Package placement decides which members hold each shard's replicas, and in what order seats move.
//
// A shard has fixed seats, unless it grows from three to five (Grow). A change of members (Add, Remove) gives some seats a target.
// The Mover then starts those moves a few at a time, and records the end of each. Every function here is pure: it
// proposes the next version of the placement, and shard 0 accepts the first proposal for each version.
//
// Invariants: a member is a claimant of at most one seat of a shard, a shard has at most one seat moving, and a seat's
// epoch rises with each change of holder. They keep shards available. The safety of the data does not rest on
// them: package replica makes each move safe, whatever placement its members have heard of.
package placement

import (
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Initial returns the placement with which a cluster starts. It is never stored, so this layout must not change.
// Groups are laid end to end around the members, and take turns at which seat is first, since that one campaigns first.
func Initial(genesis *tampv1.Genesis) *tampv1.Placement {
	members, replicas := genesis.GetMembers(), int(genesis.GetReplicas())
	if len(members) == 0 {
		return &tampv1.Placement{}
	}
	distinctGroups := 1
	for distinctGroups*replicas%len(members) != 0 {
		distinctGroups++
	}
	p := &tampv1.Placement{Members: members}
	for shard := range int(genesis.GetShards()) {
		seats := make([]*tampv1.Seat, replicas)
		for i := range seats {
			id := members[(shard*replicas+i)%len(members)].GetId()
			seats[i] = &tampv1.Seat{Id: id, Holder: id}
		}
		first := shard / distinctGroups % replicas
		p.Shards = append(p.Shards, &tampv1.ShardPlacement{Seats: slices.Concat(seats[first:], seats[:first])})
	}
	return p
}

// Stored returns the placement of a member file.
func Stored(identity *wire.Identity) *tampv1.Placement {
	if p := identity.GetPlacement(); p != nil {
		return p
	}
	return Initial(identity.GetGenesis())
}
