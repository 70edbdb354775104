package catalog

import (
	"errors"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// knownBelowLevel4 is for a bug that must stay there, since the last release's members apply the same entries.
func knownBelowLevel4(t *testing.T, what string, shows func(level uint32) bool) {
	t.Helper()
	if shows(wire.Level4) {
		t.Fatal("at level 4 too, ", what)
	}
	var wrong error
	if shows(wire.BaseLevel) {
		wrong = errors.New(what)
	}
	known.Bug(t, wrong)
}

func TestKnownBugBelowLevel4AFoldOutlastsALongerAge(t *testing.T) {
	knownBelowLevel4(t, "a cell is folded that the new age spares", func(level uint32) bool {
		c := New(0, 1, nil)
		c.state.cluster.Level = level
		applyLines(t, addOldRuns(t, c, "1, 2"), `alter_table {table: "t" id: 64 revision: 1 downsampling {age_seconds: 9 before: 999999997 transform: "x"}}`)
		return len(c.Reader().Merges()) > 0
	})
}

func TestKnownBugBelowLevel4ATableWithNoRowsKeepsItsEarlierJoins(t *testing.T) {
	knownBelowLevel4(t, "a backfill goes to a joined cell", func(level uint32) bool {
		c := withAPass(t, "before: 100")
		c.state.cluster.Level = level
		applyLines(t, c, `alter_table {table: "t" id: 64 revision: 1 joining {}}`)
		_, length := c.Reader().Table("t").HomeOf(Cell{Window: 55})
		return length != 0
	})
}

func TestKnownBugBelowLevel4ADroppedCopyForgetsItsSource(t *testing.T) {
	knownBelowLevel4(t, "a restore of the source hears of no deletion", func(level uint32) bool {
		c := newBackedUp()
		c.state.cluster.Level = level
		source, list := c.state.tables.byName["t"], &tampv1.DeletionList{}
		c.act(t, "remake fill delete finish unmake")
		raiseToLevel4(c.Catalog)
		AddCopies(list, "another", source, c.Reader().Copies())
		return len(list.OfSuccessors) == 0
	})
}
