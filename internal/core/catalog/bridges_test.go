package catalog

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// mergeWritesIntoBackedUp has a backup name some files, and then merges each of so many writes into their rows.
func mergeWritesIntoBackedUp(files, writes int) (c *backedUp, named map[string]bool) {
	c = newBackedUp()
	c.do(c.beginIngest(files))
	named, _ = liveIn(c.Catalog)
	c.do(c.backUp()...)
	for range writes {
		c.do(c.beginIngest(1))
		c.mergeAll()
	}
	return c, named
}

// tracedAfterCollecting deletes the garbage, and returns those of some files to which the trace of the table's only file leads.
func (c *backedUp) tracedAfterCollecting(wanted map[string]bool) map[string]bool {
	condemnAll(c.Catalog)
	c.collectAll(false)
	live, _ := liveIn(c.Catalog)
	found := map[string]bool{}
	for _, merge := range Trace(c.Reader().Table("t").Image(), &tampv1.TraceFileRequest{Path: slices.Sorted(maps.Keys(live))[0]}).GetMerges() {
		for _, path := range merge.Inputs {
			if wanted[path] && !merge.DeadEnd {
				found[path] = true
			}
		}
	}
	return found
}

func (c *backedUp) keptRecords() uint64 {
	return c.Reader().TableByID(rules.MaxShards).state.Kept.Records()
}

func TestBridgesLeadToABackupsFilesAfterARestartAndARewindAndEndWithIt(t *testing.T) {
	c, named := mergeWritesIntoBackedUp(2, 10)
	c.rewindTo(t, reloaded(t, c.Catalog))
	if got := c.tracedAfterCollecting(named); !maps.Equal(got, named) {
		t.Errorf("the backup keeps %v, and the trace leads to %v", named, got)
	}
	c.do(&wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "t", Id: rules.MaxShards}}})
	if c.end(1); c.keptRecords() != 0 {
		t.Errorf("%d records outlast their backup", c.keptRecords())
	}
	reloaded(t, c.Catalog)
}

// The second merge has a kept input, and too many others for that input's record to name them.
func TestABridgeNamesTheInputsThatAKeptRecordHasNoRoomFor(t *testing.T) {
	c := newBackedUp()
	c.do(c.beginIngest(3))
	named, positions := liveIn(c.Catalog)
	c.do(c.backUp()...)
	c.do(c.beginJob(positions[1:]))
	c.do(c.beginIngest(maxRepeatedNameBytes / 8))
	c.mergeAll()
	if got := c.tracedAfterCollecting(named); !maps.Equal(got, named) {
		t.Errorf("the backup keeps %v, and the trace leads to %v", named, got)
	}
}

func TestAMergeOfLaterWritesLeavesNoBridge(t *testing.T) {
	c, _ := mergeWritesIntoBackedUp(2, 1)
	before := c.keptRecords()
	for range 2 {
		c.do(c.beginIngest(2))
		_, positions := liveIn(c.Catalog)
		c.do(c.beginJob(positions[1:]))
	}
	if c.keptRecords() != before {
		t.Errorf("the table had %d kept records, and now has %d", before, c.keptRecords())
	}
}

func TestKnownBugATableOutOfRoomForBridgesLosesTheWayToABackupsFiles(t *testing.T) {
	const room = spareKeptRecords + 2*keptRecordsPerFile
	c, named := mergeWritesIntoBackedUp(2, room+1)
	if c.keptRecords() != room {
		t.Errorf("the table has %d kept records, and may have %d", c.keptRecords(), room)
	}
	var wrong error
	if len(c.tracedAfterCollecting(named)) == 0 {
		wrong = errors.New("nothing leads from the live file to the backup's")
	}
	known.Bug(t, wrong)
}
