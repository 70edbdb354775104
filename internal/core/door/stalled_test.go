package door

import (
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
)

func (r *rig) reportStalled(shard uint32) {
	r.reports[shard]++
	offers := []*wire.Offer{{Format: "f", Jobs: 5}}
	r.Report(r.now, 1, &wire.Report{Shard: shard, Term: 1, Number: r.reports[shard], Door: r.boot, EchoMs: r.now.Milliseconds(), Offers: offers, Stalled: true})
	r.Advance(r.now)
}

func TestAStalledShardKeepsNoSlotFromAnothersJob(t *testing.T) {
	r := newRig(t, 2)
	s := r.open(1)
	r.call(s, poll(1, "f"))
	r.reportStalled(0)
	stuck := r.expect(1)[0]
	for range 10 {
		r.call(s)
		r.reportStalled(0)
		r.report(1, 1, 0)
		r.wait(sweepEvery)
	}
	r.expect(0)

	r.reportStalled(0)
	r.report(1, 1, 5)
	r.wait(sweepEvery)
	claim := r.expect(1)[0]
	r.report(1, 1, 5, granted(claim))
	if claim.shard != 1 || len(r.answers[1]) != 1 {
		t.Fatalf("the slot claimed at shard %d, and has the answers %v", claim.shard, r.answers)
	}
	r.call(s, poll(2, "f"), poll(3, "f"))
	r.wait(shardTurn)
	r.call(s, poll(4, "f"))
	for _, next := range r.expect(3) {
		if next.shard != 1 {
			t.Fatal("a new slot went to the stalled shard")
		}
	}
	r.report(0, 1, 0, granted(stuck))
	if release := r.expect(1)[0]; release.shard != 0 || release.command.GetRelease() == nil {
		t.Fatalf("after the stalled shard's late grant, the door sent %v", release)
	}
}
