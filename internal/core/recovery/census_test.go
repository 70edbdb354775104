package recovery

import (
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
)

// Member 3 recovers, in a generation that member 2 does not know.
func TestAnUnknownGenerationCountsOnlyIfItWasAskedAfterTheOthersReplied(t *testing.T) {
	members := []uint64{1, 2, 3}
	for name, c := range map[string]struct{ askedAgain, seatMoved, proven bool }{
		"asked before, and heard after":      {},
		"asked after":                        {askedAgain: true, proven: true},
		"asked after, but its seat is moved": {askedAgain: true, seatMoved: true},
	} {
		known, own := NewGenerations(members, nil), NewGenerations(members, nil)
		own.Begin(2, 7)
		if c.seatMoved {
			known.Assign(2, 4, 1)
		}
		census := NewCensus(1, members, &wire.Standing{Origin: wire.Origin_ORIGIN_RECOVERED})
		hello := census.Ask()
		census.Record(2, &wire.Standing{Origin: wire.Origin_ORIGIN_RECOVERED, Generations: known, Round: hello.GetRound()})
		if c.askedAgain {
			hello = census.Ask()
		}
		census.Record(3, &wire.Standing{Origin: wire.Origin_ORIGIN_RECOVERED, Generations: own, Round: hello.GetRound(), Recovering: true})
		if _, proven := census.Proof(); proven != c.proven {
			t.Errorf("%s: proven is %v", name, proven)
		}
	}
}

func TestOfDonorsWithTheSameLogTheOneThatHasFailedLeastIsAsked(t *testing.T) {
	holding := func(index uint64) *wire.Standing {
		return &wire.Standing{Origin: wire.Origin_ORIGIN_RECOVERED, Last: Position{Index: index, Term: 1}.Wire()}
	}
	census := NewCensus(3, []uint64{1, 2, 3}, &wire.Standing{})
	census.Record(1, holding(5))
	census.Record(2, holding(5))
	for _, want := range []uint64{1, 2, 1} {
		if proof, ok := census.Proof(); !ok || proof.Donor != want {
			t.Fatalf("got %+v, want the donor %d", proof, want)
		}
		census.Forget(want)
		census.Record(want, holding(5))
	}
	census.Record(1, holding(6))
	if proof, _ := census.Proof(); proof.Donor != 1 {
		t.Errorf("the donor %d has a shorter log", proof.Donor)
	}
}

func TestADonorThatRefusesIsPassedOverThoughItsLogIsTheLongest(t *testing.T) {
	census := NewCensus(3, []uint64{1, 2, 3}, &wire.Standing{})
	// The shard is busy, and member 1's reply is always the later.
	wantDonor := func(want, index uint64, why string) {
		t.Helper()
		for member, last := range map[uint64]uint64{1: index + 1, 2: index} {
			census.Record(member, &wire.Standing{Origin: wire.Origin_ORIGIN_RECOVERED, Last: Position{Index: last, Term: 1}.Wire()})
		}
		if proof, ok := census.Proof(); !ok || proof.Donor != want {
			t.Fatalf("got %+v, want the donor %d, since %s", proof, want, why)
		}
	}
	wantDonor(1, 5, "its log is the best")
	census.Fail(1)
	wantDonor(1, 5, "only it has entry 6, which the lost disk may have helped to commit")
	census.Fail(1)
	wantDonor(2, 6, "it now has that entry")
	census.Forget(1)
	wantDonor(1, 7, "the first proof rested on a generation that is superseded")
}
