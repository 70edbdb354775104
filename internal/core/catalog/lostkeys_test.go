package catalog

import (
	"fmt"
	"testing"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestARequestThatTwoHistoriesHeardIsNotAppliedTwiceByASalvage(t *testing.T) {
	claim := func(c *backedUp, key uint64) (commit *wire.Command) {
		lease := c.do(&wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}}).GetLease()
		answer := c.do(&wire.Command{Op: &wire.Command_ClaimKey{ClaimKey: &tampv1.ClaimKeyRequest{Table: "t", Token: lease.GetToken(), Key: key, UnixMs: 1}}})
		if answer.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_RENEWED {
			return nil
		}
		return resultOf(lease, 1, 1)
	}
	for _, repeated := range []bool{false, true} {
		t.Run(fmt.Sprint("the winner had it: ", repeated), func(t *testing.T) {
			loser := newBackedUp()
			loser.do(loser.coldStart(1))
			claimedInBoth := claim(loser, 6)
			head := loser.fork(t)
			loser.do(claimedInBoth)
			loser.do(claim(loser, 7))
			if head.do(head.coldStart(2)); repeated {
				head.do(claim(head, 7))
			}
			head.applier.inheritLost(loser.Catalog)
			head.applier.reincarnate(&wire.Reincarnate{Incarnation: 9}) // As the rest of a takeover does.
			head.applier.enterPhase(chainstate.Open)
			head.Catalog = reloaded(t, head.Catalog)

			list := salvage.get(head.state.parts).Lists[0]
			step := &wire.SalvageStep{Kind: wire.SalvageStep_KIND_FORECAST, List: list.Number, Terms: head.applier.termsOf(list)}
			did := head.do(&wire.Command{Op: &wire.Command_Salvage{Salvage: step}}).GetSalvage().GetDid()
			if (did.GetLeft() == 1) != repeated || did.GetCommitted()+did.GetLeft() != 2 || did.GetCommitted() == 0 {
				t.Errorf("a salvage would do %v", did)
			}
			if claim(head, 7) != nil || claim(head, 8) == nil {
				t.Error("after the takeover, a repeat may commit too, or a new request may not")
			}
		})
	}
}
