package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// takeTokens returns a block's tokens, for the first table.
func (c *backedUp) takeTokens(count uint32) (leases []*tampv1.Lease) {
	block := c.do(&wire.Command{Op: &wire.Command_TakeBlock{TakeBlock: &tampv1.TakeBlockRequest{Count: count}}}).GetLease().GetToken()
	for i := range uint64(count) {
		leases = append(leases, &tampv1.Lease{Token: &tampv1.Token{Incarnation: 1, Counter: block.Counter + 1 + i, TableId: rules.MaxShards}})
	}
	return leases
}

func TestABackupHoldsOnlyTheTokensOfABlockThatHadCommitted(t *testing.T) {
	c := newBackedUp()
	tokens := c.takeTokens(3)
	c.do(resultOf(tokens[1], 1, 1))
	c.do(c.backUp()...)
	c.do(resultOf(tokens[0], 1, 1))
	c.do(dropOf(c, &tampv1.Cells{MaxWindow: new(int64(0))}))
	if state := reloaded(t, c.Catalog); state.state.gauges.kept != 1 || state.Reader().GarbageFiles() != 1 {
		t.Errorf("%d files are kept for the backup and %d are garbage, not one each", state.state.gauges.kept, state.Reader().GarbageFiles())
	}
}

func TestABackupKeepsUnspentTokensAsRanges(t *testing.T) {
	c := newBackedUp()
	tokens := append(c.takeTokens(1000), c.takeTokens(1000)...)
	spent := map[int]bool{0: true, 1: true, 500: true, 502: true, 1999: true}
	for i := range tokens {
		if spent[i] {
			c.do(resultOf(tokens[i], 1, 1))
		}
	}
	c.do(c.backUp()...)
	hold := reloaded(t, c.Catalog).Reader().Backups().GetHolds()[0]
	for i, lease := range tokens {
		if got := table.CommittedBefore(hold, lease.GetToken().GetCounter()); got != spent[i] {
			t.Errorf("the backup names the files of token %d: %v", i, got)
		}
	}
	if hold.SizeVT() > 100 {
		t.Errorf("the hold takes %d bytes", hold.SizeVT())
	}
}

// With no verdict, a spent token of an open block would look unspent, and could commit again.
func TestVerdictsOutlastTheirBlock(t *testing.T) {
	c := newBackedUp()
	c.do(&wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{Settings: &tampv1.Settings{VerdictMemoryMs: 1}}}})
	tokens := c.takeTokens(3 * verdictsPerPage)
	for _, lease := range tokens[:len(tokens)-1] {
		c.do(resultOf(lease, 1, 1))
	}
	again := func(timeMs int64) tampv1.VerdictKind {
		c.Apply(&wire.Entry{TimeMs: timeMs})
		c.Catalog = reloaded(t, c.Catalog)
		return c.do(resultOf(tokens[verdictsPerPage], 1, 1)).GetVerdict().GetKind()
	}
	if got := again(30_000); got != tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED {
		t.Errorf("while the block is open, a retry got %v", got)
	}
	c.do(resultOf(tokens[len(tokens)-1], 1, 1))
	if got := again(31_000); got != tampv1.VerdictKind_VERDICT_KIND_TOO_OLD || c.Reader().HasDeadline() {
		t.Errorf("once it is spent, a retry got %v", got)
	}
}
