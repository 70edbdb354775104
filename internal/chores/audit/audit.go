// Package audit compares the digests of a shard's replicas, and stops the shard's deleting while they differ.
//
// A difference means a bug or a fault in memory. Package shard silences a replica that is in the minority. The result is logged,
// so it holds whichever replica leads, until the members that it names agree with the others again.
package audit

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This is far shorter than the default delete delay, so a difference is found before its garbage is due.
const compareEvery = 10 * time.Second

// A Node is this member, and its way to the others.
type Node interface {
	// Leads reports whether it leads a shard.
	Leads(shard uint32) bool
	// Hosts returns the members that may have a replica of a shard.
	Hosts(shard uint32) []uint64
	// Statuses returns the status of each member that answers.
	Statuses(context.Context) []*tampv1.NodeStatus
	// LogDivergence returns once the result is applied.
	LogDivergence(ctx context.Context, shard uint32, found *wire.Divergence) error
}

// Run compares the replicas of the shards that a member leads, until ctx ends. It asks each member once for all shards.
func Run(ctx context.Context, node Node, member uint64, shards uint32, log *slog.Logger) {
	for (chores.Machine{}).Sleep(ctx, compareEvery) {
		statuses := node.Statuses(ctx)
		for shard := range shards {
			if !node.Leads(shard) {
				continue
			}
			replicas := replicasOf(statuses, shard)
			found := compare(replicas, node.Hosts(shard), member)
			if found == nil && lacksCheckpoint(replicas, member) {
				found = &wire.Divergence{} // It is older than any result, so it undoes none. But a checkpoint follows every command.
			}
			if found == nil {
				continue
			}
			if len(found.GetMembers()) > 0 {
				log.Error("replicas differ, so the shard deletes nothing", "shard", shard, "members", found.GetMembers())
			}
			if err := node.LogDivergence(ctx, shard, found); err != nil && ctx.Err() == nil {
				log.Warn("the comparison of replicas could not be logged, and will be repeated", "shard", shard, "error", err)
			}
		}
	}
}

func replicasOf(statuses []*tampv1.NodeStatus, shard uint32) map[uint64]*tampv1.ShardStatus {
	replicas := map[uint64]*tampv1.ShardStatus{}
	for _, status := range statuses {
		for _, replica := range status.GetShards() {
			if replica.GetShard() == shard {
				replicas[status.GetId()] = replica
			}
		}
	}
	return replicas
}

// compare returns what the leader should log, or nil if there is no news.
func compare(replicas map[uint64]*tampv1.ShardStatus, holders []uint64, leader uint64) *wire.Divergence {
	own := replicas[leader]
	// The checkpoint to compare is the newest of those that the most replicas have.
	var number uint64
	var digests map[uint64]uint64
	for _, checkpoint := range own.GetCheckpoints() {
		if found := digestsAt(replicas, own.GetIncarnation(), checkpoint.GetNumber()); len(found) >= len(digests) {
			number, digests = checkpoint.GetNumber(), found
		}
	}
	if len(digests) < 2 {
		return nil
	}
	odd := outsideMajority(digests, nil)
	// A tie overturns no verdict: those that were named have no vote in it.
	if len(odd) == len(digests) {
		odd = outsideMajority(digests, own.GetDiverged())
	}
	// A member that was named stays so until it has been compared again, or has given up its seat.
	for _, member := range own.GetDiverged() {
		if _, compared := digests[member]; !compared && slices.Contains(holders, member) {
			odd = append(odd, member)
		}
	}
	slices.Sort(odd)
	if slices.Equal(odd, own.GetDiverged()) {
		return nil
	}
	return &wire.Divergence{Members: odd, Checkpoint: number}
}

// outsideMajority returns the members whose digest is not that of most who have a vote.
func outsideMajority(digests map[uint64]uint64, voteless []uint64) (odd []uint64) {
	votes, voters := map[uint64]int{}, 0
	for member, digest := range digests {
		if !slices.Contains(voteless, member) {
			votes[digest]++
			voters++
		}
	}
	for member, digest := range digests {
		if 2*votes[digest] <= voters {
			odd = append(odd, member)
		}
	}
	return odd
}

// lacksCheckpoint reports whether the leader and a replica that is level with it cannot be compared, since one has loaded
// a snapshot and the shard has been quiet since.
func lacksCheckpoint(replicas map[uint64]*tampv1.ShardStatus, leader uint64) bool {
	own := replicas[leader]
	for member, replica := range replicas {
		if member != leader && own != nil && replica.GetAppliedIndex() == own.GetAppliedIndex() && min(len(replica.GetCheckpoints()), len(own.GetCheckpoints())) == 0 {
			return true
		}
	}
	return false
}

// digestsAt returns the members' digests at a checkpoint. A replica of another incarnation may have had another log.
func digestsAt(replicas map[uint64]*tampv1.ShardStatus, incarnation uint32, number uint64) map[uint64]uint64 {
	digests := map[uint64]uint64{}
	for member, replica := range replicas {
		for _, checkpoint := range replica.GetCheckpoints() {
			if checkpoint.GetNumber() == number && replica.GetIncarnation() == incarnation {
				digests[member] = checkpoint.GetDigest()
			}
		}
	}
	return digests
}
