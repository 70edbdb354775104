package catalog

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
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

func TestInputsWaitForTheOutputThatASecondRewindBringsBack(t *testing.T) {
	for _, tc := range []struct{ mergedAgain, backedUp bool }{{true, false}, {false, false}, {true, true}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", tc), func(t *testing.T) {
			c := newBackedUp()
			rewind := func(past *Catalog) {
				if err := c.Rewind(past); err != nil {
					t.Fatal(err)
				}
				adopted, err := Load(bytes.NewReader(snapshotOf(t, c.Catalog)))
				if err != nil {
					t.Fatal(err)
				}
				c.Catalog = reloaded(t, adopted)
			}
			merge := func() {
				_, positions := liveIn(c.Catalog)
				c.do(c.beginJob(positions))
			}
			c.do(c.beginIngest(2))
			inputs, _ := liveIn(c.Catalog)
			unmerged := reloaded(t, c.Catalog)
			merge()
			output, _ := liveIn(c.Catalog)
			merged := reloaded(t, c.Catalog)
			rewind(unmerged)
			c.do(c.beginIngest(1)) // It leaves with the inputs, but was never one.
			if tc.backedUp {
				c.do(c.backUp()...)
			}
			if tc.mergedAgain {
				merge()
			}
			known := slices.Sorted(c.Table("t").Known)
			rewind(merged)
			if tc.backedUp {
				c.end(c.Backups().LastId)
			}
			if now := slices.Sorted(c.Table("t").Known); !slices.Equal(now, known) {
				t.Errorf("the table knew %q, and now knows %q", known, now)
			}
			condemnAll(c.Catalog)
			waiting := map[string]bool{}
			for removal := range c.DueGarbage(1)[0].Due {
				for _, path := range removal.Paths {
					if len(removal.Outputs) == 1 && output[removal.Outputs[0].Path] {
						waiting[path] = true
					}
				}
			}
			if !maps.Equal(waiting, inputs) {
				t.Errorf("%v wait for the check of %v, whose inputs are %v", waiting, output, inputs)
			}
		})
	}
}
