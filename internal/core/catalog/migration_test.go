package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func migrating(t *testing.T) *Catalog {
	return upgraded(t, &tampv1.Settings{Store: &tampv1.Store{Endpoint: "https://s3.invalid", Bucket: "b"}}, entryOf(t,
		`create_table {spec {name: "t" format: "f"}}`,
		`begin_ingest {table: "t"}`, `release {#1}`,
		`begin_ingest {table: "t"}`, `release {#2}`))
}

// A store that was rolled back can bring back a backup whose files the catalog no longer knows.
func TestNoOrphanIsSweptThatAnOldClaimMayName(t *testing.T) {
	t.Parallel()
	paths := []string{"tamp/00000001/64/1-a", "tamp/00000001/64/2-a"}
	c := migrating(t)
	for _, step := range []struct {
		command string
		orphans []string
	}{
		{`migration {tenure: 9 last: true}`, nil},
		{`migration {last: true records {claims {table: 64 through: 1}}}`, paths[1:]},
		{`migration {tenure: 1 last: true records {claims {table: 64 through: 2}}}`, paths[1:]},
		{`alter_table {table: "t" deleting_paused: false}`, paths[1:]},
		{`alter_table {table: "t" exported: false}`, paths},
	} {
		applyLines(t, c, step.command)
		c = reloaded(t, c)
		if got := collect.NewSweep(c.Reader().Sweep([]TableID{64})).Orphans(paths); !slices.Equal(got, step.orphans) {
			t.Errorf("after %s the orphans are %v", step.command, got)
		}
	}
}

func TestAShardThatLosesHistoryBeforeItsMigrationTakesNoWriteUntilItHasReadTheExports(t *testing.T) {
	t.Parallel()
	c := migrating(t)
	applyLines(t, c, `reincarnate {incarnation: 2}`)
	c.applier.enterPhase(chainstate.Migrating) // As a takeover does.
	if c = reloaded(t, c); c.Reader().RefuseWrite() == nil {
		t.Error("it takes writes")
	}
	applyLines(t, c, fmt.Sprintf(`migration {tenure: %d records {exported_tables: 64}}`, c.Reader().Chain().GetTenure()))
	if c.Reader().RefuseWrite() != nil || c.Reader().Table("t").Phase() != table.PhaseExported || c.Reader().Chain().Phase() != chainstate.Migrating {
		t.Errorf("it refuses with %v, has the table %v, and the chain %v", c.Reader().RefuseWrite(), c.Reader().Table("t").Info(), c.Reader().Chain())
	}
}

// Other shards have been taken over in a copy of the bucket. That may be a rehearsal, which must not seal the real store.
func TestAMigratingShardThatHearsOfAnotherStoreWaitsForItsTakeover(t *testing.T) {
	t.Parallel()
	c := migrating(t)
	record := table.CloneMessage(c.Reader().Cluster())
	record.Version, record.Settings.Store.Endpoint = record.Version+1, "https://copy.invalid"
	applyOne(c, &wire.Command{Op: &wire.Command_CopyCluster{CopyCluster: record}})
	applyLines(t, c, fmt.Sprintf(`migration {tenure: %d last: true}`, c.Reader().Chain().GetTenure()))
	if phase := c.Reader().Chain().Phase(); phase != chainstate.AwaitingTakeover {
		t.Errorf("it is in %v", phase)
	}
}
