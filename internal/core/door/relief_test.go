package door

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// A pacedRig has four shards: the door's member leads the first two, and members 2 and 3 the others.
type pacedRig struct {
	*rig
	leaders  [4]uint64
	commitMs [4]uint32
	asked    []*wire.Forward // Those that name successors.
	relieved bool
}

func newPacedRig(t *testing.T, commands int, commitMs [4]uint32) *pacedRig {
	r := &pacedRig{rig: newRig(t, 4), commitMs: commitMs}
	r.env, r.leaders = r, [4]uint64{r.member, r.member, 2, 3}
	for shard := range uint32(4) {
		r.commit(shard, commands/4)
	}
	return r
}

func (r *pacedRig) Forward(_ uint64, f *wire.Forward) {
	if r.relieved = f.GetRelieved(); len(f.GetSuccessors()) > 0 {
		r.asked = append(r.asked, f)
	}
}

func (r *pacedRig) run(d time.Duration) {
	for range d / sweepEvery {
		for shard, leader := range r.leaders {
			r.Report(r.now, leader, &wire.Report{Shard: uint32(shard), Term: 10 - leader, CommitUs: 1000 * r.commitMs[shard]})
		}
		r.wait(sweepEvery)
	}
}

func TestOnlyAMemberThatIsSlowInEveryShardOfASaturatedClusterGivesOneAway(t *testing.T) {
	for _, c := range []struct {
		name       string
		commands   int
		commitMs   [4]uint32
		lasting    time.Duration
		successors []uint64
	}{
		{"slow", 4000, [4]uint32{50, 60, 20, 10}, time.Second, []uint64{3, 2}},
		{"slow, and so is another", 4000, [4]uint32{50, 60, 10, 30}, time.Second, []uint64{2}},
		{"slow for a moment", 4000, [4]uint32{50, 60, 20, 10}, slowFor - sweepEvery, nil},
		{"slow, but not saturated", 1600, [4]uint32{50, 60, 20, 10}, time.Second, nil},
		{"one hot shard", 4000, [4]uint32{15, 90, 10, 10}, time.Second, nil},
		{"all are slow", 4000, [4]uint32{50, 60, 30, 30}, time.Second, nil},
		{"all are quick", 4000, [4]uint32{15, 15, 1, 1}, time.Second, nil},
		{"the others are idle", 4000, [4]uint32{50, 60, 0, 0}, time.Second, nil},
	} {
		r := newPacedRig(t, c.commands, c.commitMs)
		r.run(c.lasting)
		if c.successors == nil && len(r.asked) == 0 && !r.relieved {
			continue
		}
		if len(r.asked) != 1 || r.asked[0].GetShard() != 1 || !slices.Equal(r.asked[0].GetSuccessors(), c.successors) {
			t.Errorf("%s: the door asked %v, want the successors %v for shard 1", c.name, r.asked, c.successors)
		}
	}
}

func TestAMemberGivesItsLastShardAwayOnlyAfterAnother(t *testing.T) {
	r := newPacedRig(t, 4000, [4]uint32{50, 60, 20, 10})
	r.leaders[1] = 2
	if r.run(5 * time.Second); len(r.asked) != 0 {
		t.Fatalf("a member with one shard asked %v", r.asked)
	}

	r = newPacedRig(t, 4000, [4]uint32{50, 60, 20, 10})
	r.run(time.Second)
	r.leaders[1] = 3
	if r.run(slowFor); len(r.asked) != 2 || r.asked[1].GetShard() != 0 {
		t.Fatalf("a member that is still slow asked %v", r.asked)
	}
	r.leaders[0] = 3
	if r.run(reliefFor - time.Second); len(r.asked) != 2 || !r.relieved {
		t.Fatalf("with no shard, the door asked %d times, and is relieved: %v", len(r.asked), r.relieved)
	}
	if r.run(2 * time.Second); r.relieved {
		t.Fatal("under lasting load, the member never wants its shards back")
	}
}
