package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func raiseToLevel4(c *Catalog) {
	applyOne(c, &wire.Command{Op: &wire.Command_CopyCluster{CopyCluster: table.OverlayMessage(c.Reader().Cluster(), &wire.ClusterRecord{Level: wire.Level4})}})
}

func TestARestoreHearsOfADeletionMadeInACopyAtLevel3(t *testing.T) {
	t.Parallel()
	for name, rise := range map[string]func(*Catalog){
		"an upgrade":                  raiseToLevel4,
		"an upgrade of an idle table": func(c *Catalog) { c.state.tables.sleep(c.Reader().Table("t")); raiseToLevel4(c) },
		"a takeover":                  func(c *Catalog) { c.applier.inherit(New(0, 2, nil)) },
	} {
		c := newBackedUp()
		c.state.cluster.Level = wire.BaseLevel
		source := c.state.tables.byName["t"]
		c.act(t, "remake fill delete finish")
		rise(c.Catalog)
		list := &tampv1.DeletionList{}
		if AddCopies(list, "another", source, c.Reader().Copies()); len(list.OfSuccessors) != 1 {
			t.Errorf("after %s, a source of another name hears of %v", name, list)
		}
	}
}

func TestALineOfSourcesShowsWhereLevel3MayHaveCutIt(t *testing.T) {
	t.Parallel()
	c := newBackedUp()
	c.state.cluster.Level = wire.BaseLevel
	early := c.state.tables.byName["t"]
	c.act(t, "remake")
	raiseToLevel4(c.Catalog)
	late := c.state.tables.byName["t"]
	c.act(t, "remake")
	if before, after := c.Reader().Remains(early, 0), c.Reader().Remains(late, 0); !before.Early || !before.Dropped || after.Early {
		t.Errorf("a table that was dropped before the rise is %v, and one after it %v", before, after)
	}
}
