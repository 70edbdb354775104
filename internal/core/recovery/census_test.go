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
