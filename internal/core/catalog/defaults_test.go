package catalog

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (c *backedUp) alterT(req *tampv1.AlterTableRequest) *wire.Outcome {
	req.Table = "t"
	return c.do(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: req}})
}

func backedUpAtLevel(level uint32) *backedUp {
	c := &backedUp{Catalog: NewAtLevel(level, 0, 1, &tampv1.Settings{Store: &tampv1.Store{Endpoint: "http://store.invalid"}})}
	c.createT("")
	return c
}

func (c *backedUp) riseTo(level uint32) {
	c.do(&wire.Command{Op: &wire.Command_CopyCluster{CopyCluster: &wire.ClusterRecord{Level: level}}})
}

func TestFromLevel6AResultMustNameItsInputsAlsoAfterARewind(t *testing.T) {
	c := backedUpAtLevel(wire.Level4)
	c.do(c.beginIngest(2))
	past := reloaded(t, c.Catalog)
	c.riseTo(wire.Level6)
	c.rewindTo(t, past)
	if verdict := c.do(c.beginJob([]Position{1, 2})).GetVerdict(); !strings.Contains(verdict.GetReason(), "inputs_hash") {
		t.Errorf("a result that names no inputs hears %v", verdict)
	}
}

func TestARewindKeepsATablesSafeDefaults(t *testing.T) {
	c := backedUpAtLevel(wire.Level4)
	past := reloaded(t, c.Catalog)
	c.riseTo(wire.Level6)
	c.alterT(&tampv1.AlterTableRequest{SafeDefaults: true})
	if c.rewindTo(t, past); !c.Reader().Table("t").Spec().GetSafeDefaults() {
		t.Error("the table has lost them")
	}
}

func TestAnExportedTableThatARewindGivesItsPacksBackCanStillBeChanged(t *testing.T) {
	c := newBackedUp()
	packed := c.fork(t)
	packed.alterT(&tampv1.AlterTableRequest{Packs: new(true)})
	c.applier.tables.Table("t").state.Exported, c.applier.tables.Table("t").state.DeletingPaused = true, true
	c.rewindTo(t, packed.Catalog)
	for _, req := range []*tampv1.AlterTableRequest{{MergingPaused: new(true)}, {Packs: new(false)}} {
		if refusal := c.alterT(req).GetRefusal(); refusal != nil {
			t.Errorf("%v hears %v", req, refusal)
		}
	}
	if c.alterT(&tampv1.AlterTableRequest{Exported: new(true)}).GetRefusal() == nil {
		t.Error("the table can be exported again, with its packs")
	}
}
