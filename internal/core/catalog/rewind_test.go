package catalog

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Only a rewind lets a table be dropped after a namesake with a higher id.
func TestAReplicaThatRestartsAgreesOnTheLastDropOfARevivedTable(t *testing.T) {
	c := newBackedUp()
	past, spec := reloaded(t, c.Catalog), c.Table("t").Spec()
	create := func(droppedID *uint64) *wire.Command {
		return &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec, DroppedId: droppedID}}}
	}
	drop := &wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "t", Id: uint64(c.Table("t").ID())}}}
	c.do(drop, create(nil))
	if err := c.Rewind(past); err != nil {
		t.Fatal(err)
	}
	c.Catalog = reloaded(t, c.Catalog)
	c.do(c.beginIngest(1))
	c.do(drop)
	// The namesake is forgotten first, since it has no garbage.
	for _, timeMs := range []int64{0, 1 << 40} {
		c.Apply(&wire.Entry{TimeMs: timeMs})
		entry := &wire.Entry{TimeMs: timeMs, Commands: []*wire.Command{create(new(uint64))}}
		if restarted, running := reloaded(t, c.Catalog).Apply(entry)[0], c.Apply(entry)[0]; !proto.Equal(restarted, running) {
			t.Errorf("one replica answers %v, and the other %v", restarted, running)
		}
	}
}
