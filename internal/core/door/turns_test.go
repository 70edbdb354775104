package door

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// offering returns a door whose two shards make these offers.
func offering(t *testing.T, offers ...*wire.Offer) *rig {
	r := newRig(t, 2)
	for shard, offer := range offers {
		r.reports[shard]++
		r.Report(0, 1, &wire.Report{Shard: uint32(shard), Term: 1, Number: 1, Door: r.boot, Offers: []*wire.Offer{offer}})
	}
	r.Advance(0)
	return r
}

func TestClaimsGoToTheShardThatIsBehindUntilItHasCaughtUp(t *testing.T) {
	const second = int64(time.Second)
	r := offering(t,
		&wire.Offer{Format: "f", Jobs: 100, Clock: 10 * second, Finish: 14 * second, Step: 4 * second},
		&wire.Offer{Format: "f", Jobs: 100, Clock: 9 * second, Finish: 10 * second, Step: second})
	var polls []*tampv1.Call
	for id := range uint64(10) {
		polls = append(polls, poll(id+1, "f"))
	}
	r.call(r.open(1), polls...)
	r.wait(25 * time.Millisecond)
	var claims [2]int
	for _, claim := range r.expect(10) {
		claims[claim.shard]++
		if clock := claim.command.GetClaim().GetClock(); clock != 10*second {
			t.Errorf("a claim carries the clock %v", time.Duration(clock))
		}
	}
	// The short jobs finish at 10 to 17 s, and the long ones at 14 and 18 s, or one more short one at 18 s.
	if claims[0] < 1 || claims[0] > 2 {
		t.Errorf("the shards of long and of short jobs got %v claims", claims)
	}
}

func TestAWorkerThatAShardPassesOverIsSentToAnother(t *testing.T) {
	r := offering(t, &wire.Offer{Format: "f", Jobs: 5}, &wire.Offer{Format: "f", Jobs: 5, Finish: int64(time.Hour)})
	r.call(r.open(1), poll(1, "f"))
	first := r.expect(1)[0]
	r.report(0, 1, 5, &wire.Outcome{Id: first.id, Refusal: &tampv1.Refusal{Code: tampv1.RefusalCode_REFUSAL_CODE_NO_JOB, RetryAfterMs: 100}})
	if second := r.expect(1)[0]; first.shard != 0 || second.shard != 1 {
		t.Errorf("the claims went to shards %d and %d", first.shard, second.shard)
	}
}

func TestJobsThatNeedCutsWakeOnlyWorkersThatHonourThem(t *testing.T) {
	r := offering(t, &wire.Offer{Format: "f", Jobs: 5, NeedsCuts: true})
	cutter := poll(2, "f")
	cutter.GetPoll().HonoursCuts = true
	r.call(r.open(1), poll(1, "f"), cutter)
	if claim := r.expect(1)[0].command.GetClaim(); claim.GetCall() != 2 {
		t.Errorf("the claim is %v", claim)
	}
}
