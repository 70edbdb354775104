package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
)

func TestASecondTakeoverStillOwesTheOldStoreItsNote(t *testing.T) {
	c := newBackedUp()
	for i, left := range []*wire.LeftStore{{Link: linkName(1)}, nil} {
		c.do(c.ofChain(&wire.ChainStep{Step: &wire.ChainStep_Enter{Enter: chainstate.AwaitingTakeover}}))
		take := &wire.RecoveryStep_Take{Take: &wire.Takeover{Record: c.Reader().Cluster(), Left: left}}
		step := &wire.RecoveryStep{Tenure: c.Reader().Chain().GetTenure(), Takeover: uint64(i + 2), Step: take}
		if outcome := c.do(&wire.Command{Op: &wire.Command_Recovery{Recovery: step}}); outcome.GetRecovery().GetLeft().GetLink() != linkName(1) {
			t.Errorf("takeover %d gave %v", i+1, outcome)
		}
	}
}
