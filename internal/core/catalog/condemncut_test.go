package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
)

func TestGarbageThatIsCondemnedJustAfterACutAsksForItsLink(t *testing.T) {
	c := newBackedUp()
	importAndDrop(c, 1, 1)
	passTheDelay(c.Catalog)
	cut := &wire.ChainStep{Tenure: c.Reader().Chain().GetTenure(), Step: &wire.ChainStep_Cut{Cut: &wire.Cut{Name: "turn-ffffffff"}}}
	c.Apply(&wire.Entry{Commands: append([]*wire.Command{{Op: &wire.Command_Chain{Chain: cut}}}, c.Reader().Condemnations(10)()...)})
	settleLastLink(c.Catalog)
	agreeLastLink(c.Catalog)
	if deletable(c.Catalog) == 0 && c.Reader().Chain().IsSettled(c.Reader().Chain().GetWanted()) {
		t.Error("it waits for a link that an idle shard never writes")
	}
}
