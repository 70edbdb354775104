package chainstate

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func nameOf(turn, random, number int) string {
	return fmt.Sprintf("%04d-%d-%04d", turn, random, number)
}

func cut(name string) *wire.ChainStep {
	return &wire.ChainStep{Step: &wire.ChainStep_Cut{Cut: &wire.Cut{Name: name}}}
}

func lost(head string) *wire.ChainStep {
	return &wire.ChainStep{Step: &wire.ChainStep_Lost{Lost: &tampv1.Rival{Link: head}}}
}

func TestAShardOwnsExactlyTheLinksThatItsLogHasNamed(t *testing.T) {
	var s State
	for _, name := range []string{nameOf(1, 5, 1), nameOf(1, 5, 2), nameOf(3, 5, 1)} {
		s = s.Step(cut(name))
	}
	for name, own := range map[string]bool{
		nameOf(1, 5, 1): true, nameOf(1, 5, 2): true, nameOf(3, 5, 1): true,
		nameOf(1, 5, 3): false, nameOf(1, 4, 1): false, nameOf(2, 5, 1): false, nameOf(3, 5, 2): false, nameOf(3, 6, 1): false, nameOf(0, 5, 1): false,
	} {
		// A deposed leader reports its successor's link as a rival's.
		if s.Owns(name) != own || (s.Step(lost(name)).Phase() == Open) != own {
			t.Errorf("%s: owned %t, want %t", name, s.Owns(name), own)
		}
	}
}

// Otherwise a store that is rolled back far would make it lose, and a takeover would go back to that head.
func TestATurnThatIsForgottenIsNoRivals(t *testing.T) {
	var s State
	for turn := range 2 * maxTurns {
		s = s.Step(cut(nameOf(turn, 5, 1)))
	}
	if len(s.GetTurns()) != maxTurns || !s.Owns(nameOf(1, 5, 1)) || s.Owns(nameOf(maxTurns+1, 4, 1)) {
		t.Errorf("it remembers %d turns, from %s", len(s.GetTurns()), s.GetTurns()[0])
	}
}

func TestStepsInAnyOrderKeepTheInvariantsAndChangeNoEarlierState(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var s State
		for range 60 {
			name, count := nameOf(random.IntN(4), 5, random.IntN(4)), random.Uint64N(8)
			steps := []*wire.ChainStep{
				cut(name), cut(name), lost(name),
				{Step: &wire.ChainStep_Want{Want: true}},
				{Step: &wire.ChainStep_Settled{Settled: &wire.Settled{Name: name, Count: count}}},
				{Step: &wire.ChainStep_Agreed{Agreed: &wire.LinkDigest{Count: count}}},
				{Step: &wire.ChainStep_Found{Found: s.GetRival().GetLink()}},
				{Step: &wire.ChainStep_Sibling{Sibling: &wire.Sibling{Shard: random.Uint32N(2), Lost: random.IntN(4) == 0}}},
				{Step: &wire.ChainStep_Enter{Enter: tampv1.ChainPhase(random.Int32N(8))}},
			}
			step, late := steps[random.IntN(len(steps))], random.IntN(5) == 0
			if step.Tenure = s.GetTenure(); late {
				step.Tenure--
			}
			before := proto.CloneOf(s.Chain)
			next := s.Step(step)
			switch {
			case !proto.Equal(before, s.Chain):
				t.Fatalf("%v changed the state before it", step)
			case late && next != s && !step.GetWant() && step.GetSibling() == nil:
				t.Fatalf("%v is of an earlier tenure, and took effect", step)
			case next.GetSettled() < s.GetSettled() || max(next.GetSettled(), next.GetAgreed().GetCount()) > next.GetNamed() || next.GetWanted() > next.Next(),
				next.GetSettled() > 0 && !next.Owns(next.GetSettledName()),
				!s.MayShip() && next.GetNamed()+next.GetSettled() != s.GetNamed()+s.GetSettled(),
				next.GetStage() == Lost || next.GetStage() == Halted:
				t.Fatalf("%v took %v to %v", step, s, next)
			}
			s = next
		}
	}
}
