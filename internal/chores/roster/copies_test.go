package roster_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// overrideCopy starts an override whose operator has not accepted the store, and stops nobody.
func (c *cluster) overrideCopy(old *catalog.Catalog) *cluster {
	incarnation := 0xb1 + uint32(len(old.Incarnations()))
	old.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Reincarnate{Reincarnate: &wire.Reincarnate{Incarnation: incarnation, SuspendCredentials: true}}}}})
	return start(c.T, chores.Machine{}, c.store, c.genesis, old)
}

// acceptOverride leaves the record that the API does when an operator accepts the store.
func (c *cluster) acceptOverride() *cluster {
	var incarnation uint32
	c.look(func(state *catalog.Catalog) { incarnation = state.Incarnation() })
	c.must(c.records().NoteAccepted(c.Context(), 0, incarnation))
	return c
}

// moveStore changes the settings as a move does.
func (c *cluster) moveStore() {
	moved := &tampv1.Settings{StoreAccepted: 9, Store: &tampv1.Store{Endpoint: "http://moved.invalid"}}
	c.apply(&wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{Settings: moved}}})
}

func TestAnOverrideOnACopyLeavesAStoppedOriginalWhole(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, id := c.ingest(2), c.backUp()
		files = append(files, c.ingest(1)...)
		c.stop()
		copied := c.overrideCopy(c.snapshot()).settled()
		if refusal := copied.resumeDeleting(); refusal != nil {
			t.Fatal(refusal)
		}
		copied.merge()
		copied.beginBackup()
		copied.wantAfterAWhile(kept, files...)
		copied.wantTrouble("--accept-store")
		// Another address may lead to the same store.
		copied.moveStore()
		copied.wantAfterAWhile(kept, files...)
		c.wantBackup(id)
		if infos, _ := c.vault().List(c.Context()); len(infos) != 1 {
			t.Errorf("the backups are %+v", infos)
		}

		copied.stop()
		c = start(c.T, chores.Machine{}, c.store, c.genesis, c.snapshot()).settled()
		c.wantTrouble("a copy of the cluster")
		c.acceptStore()
		c.settled().wantTrouble("")
		c.wantAfterAWhile(kept, files...)
	})
}

func TestMembersThatReturnAfterAnOverrideDeleteNoneOfItsFiles(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files := c.ingest(2)
		c.stop()
		overridden := c.overrideCopy(c.snapshot()).settled()
		returned := start(c.T, chores.Machine{}, c.store, c.genesis, c.snapshot())
		returned.merge()
		returned.wantAfterAWhile(kept, files...)

		overridden.acceptOverride().resumeDeleting()
		returned.wantAfterAWhile(kept, files...)
		overridden.wantTrouble("")
		overridden.merge()
		overridden.backUp()
		overridden.wantAfterAWhile(deleted, files...)
	})
}

func TestEachOverrideIsAcceptedOnce(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c = c.override(c.snapshot()).settled()
		c.store.mount(disk{})
		c.moveStore()
		time.Sleep(time.Minute)
		c.wantTrouble("")
		c.backUp()

		c.stop()
		c = c.overrideCopy(c.snapshot())
		time.Sleep(time.Minute)
		c.wantTrouble("--accept-store")
	})
}

func TestAnOverrideThatWaitsStillKnowsItsStore(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.stop()
		c = c.overrideCopy(c.snapshot()).settled()
		c.setExported(true)
		own := c.store.mount(disk{})
		time.Sleep(time.Minute)
		c.wantTrouble("empty")
		c.stop()
		c = c.overrideCopy(c.snapshot())
		time.Sleep(time.Minute)
		c.wantTrouble("empty")
		if written := c.store.mount(own); len(written) > 0 {
			t.Errorf("the wrong store was given %v", written)
		}
		time.Sleep(time.Minute)
		c.wantTrouble("--accept-store")
	})
}

func TestEveryRoundOfDeletingChecksTheStoreFirst(t *testing.T) {
	inCluster(t, func(c *cluster) {
		// These leave a look at the store that the next round could go by.
		for range 2 {
			c.ingest(2)
			c.merge()
			time.Sleep(5 * time.Second)
		}
		files := c.ingest(2)
		c.merge()
		c.putBack(disk{"tamp/stamps/0000000000000001/0/00000000000009000000-0000000000000001": nil})
		c.wantAfterAWhile(kept, files...)
	})
}

func TestABackupThatAnOverrideForgotExpires(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.keepBackups(2)
		old := c.snapshot()
		exported, forgotten := c.backUp(), c.backUp()
		c.must(c.vault().ClaimForExport(c.Context(), exported))
		folder, saved := "tamp/backups/"+forgotten.String()+"/", c.store.copyOfDisk()
		maps.DeleteFunc(saved, func(path string, _ []byte) bool { return !strings.HasPrefix(path, folder) })
		c = c.override(old).settled()
		c.backUp()
		c.wantAfterAWhile(kept, folder+"complete")
		c.backUp()
		c.wantAfterAWhile(deleted, folder+"complete")
		c.wantBackup(exported)

		// Once it is put back, it is the operator's.
		c.store.with(func() { delete(c.store.disk, folder+"deleted") })
		c.putBack(saved)
		c.backUp()
		c.wantAfterAWhile(kept, folder+"complete")
	})
}

// startCold runs a catalog on other machines. As in a real leader, the cold start is logged only with the first command.
func (c *cluster) startCold(state *catalog.Catalog, loggedAtOnce bool) *cluster {
	cold := &wire.Command{Op: &wire.Command_RecordLives{RecordLives: &wire.RecordLives{Lives: []uint64{1}}}}
	other := &cluster{T: c.T, store: c.store, genesis: c.genesis, catalog: state, first: cold}
	if loggedAtOnce {
		other.apply(cold)
		other.catalog = other.snapshot()
	}
	return other.run(chores.Machine{})
}

func TestACopyInheritsNoUnfinishedAcceptance(t *testing.T) {
	for _, loggedAtOnce := range []bool{true, false} {
		t.Run(fmt.Sprint("logged at once: ", loggedAtOnce), func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				files := c.ingest(2)
				c.settled().stop()
				c.acceptStore()
				c = c.startCold(c.snapshot(), loggedAtOnce)
				time.Sleep(time.Second)
				if stamp.AcceptedSinceColdStart(c.snapshot()) {
					t.Error("the copy takes the acceptance for its own")
				}
				c.must(c.Stamp(c.Context(), stamp.CopiedStep(c.snapshot().Stamps())))
				c.merge()
				c.wantAfterAWhile(kept, files...)
				c.wantTrouble("were copied")
				c.moveStore()
				c.wantAfterAWhile(deleted, files...)
			})
		})
	}
}

// Shard 0 decides an acceptance while this shard has no quorum, and then the folders are copied.
func TestACopysShardInheritsNoAcceptanceThatItHadMissed(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files := c.ingest(2)
		c.settled().stop()
		missed := c.snapshot()
		c.acceptStore()
		c.apply(&wire.Command{Op: &wire.Command_RecordLives{RecordLives: &wire.RecordLives{Lives: []uint64{2}}}})
		record := c.snapshot().Cluster()
		c = c.startCold(missed, true)
		c.must(c.Stamp(c.Context(), stamp.CopiedStep(c.snapshot().Stamps())))
		c.apply(&wire.Command{Op: &wire.Command_CopyCluster{CopyCluster: record}})
		c.merge()
		c.wantAfterAWhile(kept, files...)
		c.wantTrouble("were copied")
		c.moveStore()
		c.wantAfterAWhile(deleted, files...)
	})
}

func TestAnImageWithAnUnfinishedAcceptanceDoesNotTakeItsRunningOriginalsStore(t *testing.T) {
	for _, loggedAtOnce := range []bool{true, false} {
		t.Run(fmt.Sprint("logged at once: ", loggedAtOnce), func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				files := c.ingest(2)
				c.settled().stop()
				c.acceptStore()
				saved := c.snapshot()
				original := start(c.T, chores.Machine{}, c.store, c.genesis, c.snapshot()).settled()
				image := c.startCold(saved, loggedAtOnce).settled()
				image.merge()
				image.wantAfterAWhile(kept, files...)
				original.wantTrouble("")
			})
		})
	}
}

func TestAnUnfinishedAcceptanceOfTheSameStoreEndsByItselfAfterAReboot(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files := c.ingest(2)
		c.settled().stop()
		c.acceptStore()
		c = c.startCold(c.snapshot(), true)
		c.merge()
		c.wantAfterAWhile(deleted, files...)
	})
}

func TestAClusterThatGoesOnRemovesARehearsalsNoteOfAMove(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.must(c.records().NoteLeft(c.Context(), 9))
		time.Sleep(time.Minute)
		c = c.override(c.snapshot())
		time.Sleep(time.Minute)
		c.wantTrouble("")
	})
}
