package placement

import (
	"slices"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAsManyShardsAsMembersGivesEachOneLeadership(t *testing.T) {
	for _, replicas := range []uint32{1, 3, 5} {
		for n := replicas; n <= 12; n++ {
			genesis := &tampv1.Genesis{Replicas: replicas, Shards: n}
			for id := range n {
				genesis.Members = append(genesis.Members, &tampv1.Member{Id: uint64(id + 1)})
			}
			leads, holds := make([]uint32, n), make([]uint32, n)
			for shard := range n {
				group := Initial(genesis).Holders(shard)
				leads[group[0]-1]++
				for _, id := range slices.Compact(slices.Sorted(slices.Values(group))) {
					holds[id-1]++
				}
			}
			if slices.Min(leads) != 1 || slices.Min(holds) != replicas {
				t.Errorf("%d members, %d replicas: they lead %v and hold %v", n, replicas, leads, holds)
			}
		}
	}
}
