package door

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// offer has a member lead a shard, and offer some jobs.
func (r *rig) offer(shard uint32, leader uint64, offer *wire.Offer) {
	offer.Format = "f"
	r.Report(r.now, leader, &wire.Report{Shard: shard, Term: 1, Offers: []*wire.Offer{offer}})
}

// picks counts where the claims of some new sessions would go.
func (r *rig) picks(sessions int) map[uint32]int {
	picks := map[uint32]int{}
	for range sessions {
		l, _ := r.linkWithWork(&Session{}, &slots{formats: []string{"f"}})
		picks[l.shard]++
	}
	return picks
}

func TestABusyDoorServesAnotherNodeOnlyIfThatFallsBehind(t *testing.T) {
	for name, c := range map[string]struct {
		own, other *wire.Offer
		turns      int
	}{
		"as fast":                {&wire.Offer{Jobs: 1000, Rate: 30_000}, &wire.Offer{Jobs: 1000, Rate: 30_000}, 0},
		"a little slower":        {&wire.Offer{Jobs: 1000, Rate: 30_000}, &wire.Offer{Jobs: 1 << 20, Rate: 20_000}, 0},
		"far slower":             {&wire.Offer{Jobs: 1000, Rate: 30_000}, &wire.Offer{Jobs: 1000, Rate: 9000}, 5},
		"one job and no workers": {&wire.Offer{Jobs: 1000, Rate: 30_000}, &wire.Offer{Jobs: 1}, 5},
		"slow, and keeping up":   {&wire.Offer{Jobs: 1000, Rate: 30_000}, &wire.Offer{Jobs: 1, Prompt: true}, 0},
		"long jobs":              {&wire.Offer{Jobs: 1000, Rate: 30_000}, &wire.Offer{Jobs: 1000, Rate: 30_000, UsualJob: int64(time.Second)}, 5},
		"not busy":               {&wire.Offer{Jobs: 1000, Rate: 2000}, &wire.Offer{Jobs: 1000, Rate: 2000}, 5},
	} {
		r := newRig(t, 2)
		r.now++
		r.offer(0, r.member, c.own)
		r.offer(1, 2, c.other)
		if turns := r.picks(10)[1]; turns != c.turns {
			t.Errorf("%s: the other node got %d turns of 10, want %d", name, turns, c.turns)
		}
	}
}

func TestABusyDoorServesTheLongestBacklogAndEachOtherInTurn(t *testing.T) {
	r, served := newRig(t, 4), map[uint32]int{}
	for turn := range 3 {
		r.now = time.Duration(1+turn) * shardTurn
		for shard, jobs := range []uint32{1000, 9000, 1000, 1000} {
			r.offer(uint32(shard), r.member, &wire.Offer{Jobs: jobs, Rate: busyRate})
		}
		picks := r.picks(8)
		if len(picks) != 2 {
			t.Errorf("in one turn, the claims went to %v", picks)
		}
		for shard, n := range picks {
			served[shard] += n
		}
	}
	if served[0] != 4 || served[1] != 12 || served[2] != 4 || served[3] != 4 {
		t.Errorf("the claims went to %v", served)
	}
}

func TestShardsWithFewJobsGoFirstButStarveNoBacklog(t *testing.T) {
	r := newRig(t, 3)
	r.now++
	for shard, jobs := range []uint32{fewJobs, 9000, 1} {
		r.offer(uint32(shard), r.member, &wire.Offer{Jobs: jobs, Rate: busyRate})
	}
	if picks := r.picks(8); picks[0] != 3 || picks[1] != 2 || picks[2] != 3 {
		t.Errorf("the claims went to %v", picks)
	}
}
