package catalog

import (
	"errors"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestKnownBugARestoreMissesADeletionMadeInACopyAtLevel3(t *testing.T) {
	t.Parallel()
	named := func(level uint32) bool {
		c := newBackedUp()
		c.cluster.Level = level
		source := c.byName["t"]
		c.act(t, "remake fill delete finish")
		c.cluster.Level = wire.Level4
		list := &tampv1.DeletionList{}
		AddCopies(list, "another", source, c.Copies())
		return len(list.OfSuccessors) == 1
	}
	if !named(wire.Level4) {
		t.Fatal("even a deletion of level 4 is not named")
	}
	var wrong error
	if !named(wire.BaseLevel) {
		wrong = errors.New("after the upgrade, a source of another name does not hear of its copy's deletion")
	}
	known.Bug(t, wrong)
}
