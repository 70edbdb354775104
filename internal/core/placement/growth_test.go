package placement

import (
	"math/rand/v2"
	"strings"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestOnlyThreeReplicasGrowAndOnlyToFiveMembers(t *testing.T) {
	for _, c := range []struct {
		members  int
		from, to uint32
		refusal  string
	}{{5, 1, 3, "fixed at init"}, {5, 5, 3, "fixed at init"}, {7, 3, 7, "fixed at init"}, {4, 3, 5, "there would be 4"}} {
		if _, err := Grow(newFleet(t, c.members, 2, c.from).Placement, c.to); err == nil || !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}

func TestNoStepOfGrowthBeginsUntilTheLastIsFinished(t *testing.T) {
	f := newFleet(t, 5, 4, 3)
	f.take(Grow(f.Placement, 5))
	f.slow = true
	f.run(10)
	if moving, waiting := f.Moves(); moving+waiting != 8 || waiting == 0 || f.Shards[0].Growth() != tampv1.Growth_GROWTH_LEARNING {
		t.Errorf("%d seats are being added, and %d wait: %v", moving, waiting, f.Shards)
	}
}

func TestShardsGrowThoughAMemberDiesAndIsReplacedAtAnyStep(t *testing.T) {
	for seed := range uint64(100) {
		f, random := newFleet(t, 3, 4, 3), rand.New(rand.NewPCG(seed, 0))
		f.add(make([]string, 2+random.IntN(3))...)
		f.take(Grow(f.Placement, 5))
		f.run(random.IntN(10))
		dead := f.Members[random.IntN(len(f.Members))]
		f.down[dead.Id] = true
		f.add("")
		f.remove(dead.Name)
		f.settle()
		for _, shard := range f.Shards {
			if len(shard.Seats) != 5 || shard.Growth() != tampv1.Growth_GROWTH_DONE {
				t.Fatalf("seed %d: %v", seed, shard)
			}
		}
	}
}
