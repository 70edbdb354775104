package roster_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) records() stamp.Records {
	return stamp.Records{Store: c.store, Root: "tamp", Cluster: c.genesis.ClusterId}
}

// setExported does what the API does for an export, or for its end.
func (c *cluster) setExported(exported bool) {
	request := &tampv1.AlterTableRequest{Table: "t", DeletingPaused: &exported, Exported: &exported}
	c.must(c.records().NoteExport(c.Context(), c.apply(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: request}}).Table))
}

func (c *cluster) keepBackups(n uint32) {
	c.apply(&wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{Settings: &tampv1.Settings{BackupsKept: n}}}})
}

// settled gives a cluster that has lost history the time to read the store.
func (c *cluster) settled() *cluster {
	time.Sleep(time.Second)
	return c
}

// stranger starts an unrelated cluster under the same root, whose table has the same name and id.
func (c *cluster) stranger() *cluster {
	genesis := &tampv1.Genesis{ClusterId: 99, Incarnation: 0xee, Shards: 1, Settings: c.genesis.Settings}
	other := start(c.T, chores.Machine{}, c.store, genesis, catalog.New(0, genesis.Incarnation, genesis.Settings))
	other.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}}})
	return other.settled()
}

func TestARelatedClustersBackupHoldsItsFiles(t *testing.T) {
	for _, whose := range []string{"parent", "sibling", "child"} {
		t.Run(whose, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				c.keepBackups(2)
				files, shared := c.ingest(2), c.backUp()
				maker, deleter := c, c
				if whose != "parent" {
					maker = c.restore(shared).settled()
				}
				theirs := maker.backUp()
				maker.stop()
				if whose != "child" {
					c.stop()
					deleter = c.restore(shared).settled()
				}
				deleter.resumeDeleting()
				deleter.merge()
				deleter.deleteBackup(shared)
				deleter.wantAfterAWhile(kept, files...)
				deleter.deleteBackup(theirs)
				deleter.wantAfterAWhile(deleted, files...)
			})
		})
	}
}

func TestASecondRestoreKnowsWhatTheFirstExportedAndRevoked(t *testing.T) {
	inCluster(t, func(c *cluster) {
		credential := c.apply(&wire.Command{Op: &wire.Command_CreateCredential{CreateCredential: &tampv1.CreateCredentialRequest{
			Name: "leaked", Role: tampv1.Role_ROLE_ADMIN, Digest: bytes.Repeat([]byte{1}, 32),
		}}}).Credential
		c.ingest(2)
		id := c.backUp()
		c.stop()
		first := c.restore(id).settled()
		first.setExported(true)
		c.must(first.records().NoteRevocation(c.Context(), credential))
		first.stop()

		second := c.restore(id).settled()
		if !second.info().Exported {
			t.Error("the table is not exported")
		}
		second.look(func(state *catalog.Catalog) {
			if got := state.Credentials().GetCredentials()[0]; !got.Revoked {
				t.Errorf("the credential is %v", got)
			}
		})
		second.setExported(false)
		second.stop()
		if c.restore(id).settled().info().Exported {
			t.Error("an export that was ended has come back")
		}
	})
}

func TestADrillsExportHoldsItsFilesAndNoLaterOnes(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, id := c.ingest(2), c.backUp()
		drill := c.restore(id).settled()
		drill.setExported(true)
		drill.stop()
		c.deleteBackup(id)

		later := append([]string{c.merge()}, c.ingest(1)...)
		c.merge()
		c.wantAfterAWhile(kept, files...)
		c.wantAfterAWhile(deleted, later...)
		if c = c.override(c.snapshot()).settled(); c.info().Exported {
			t.Error("the drill's export stops this cluster's writers")
		}
		c.setExported(false)
		c.wantAfterAWhile(deleted, files...)
	})
}

func TestAParentsExportAfterTheRestoreHoldsItsFiles(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, id := c.ingest(2), c.backUp()
		child := c.restore(id).settled()
		c.setExported(true)
		c.stop()
		child.deleteBackup(id)
		child.resumeDeleting()
		child.merge()
		child.wantAfterAWhile(kept, files...)
	})
}

func TestAnUnrelatedClustersExportAndBackupHoldNothing(t *testing.T) {
	inCluster(t, func(c *cluster) {
		other := c.stranger()
		other.ingest(2)
		other.backUp()
		other.setExported(true)
		files, id := c.ingest(2), c.backUp()
		c.stop()
		c = c.restore(id).settled()
		if c.info().Exported {
			t.Fatal("the table is exported")
		}
		c.deleteBackup(id)
		c.setExported(false)
		c.merge()
		c.wantAfterAWhile(deleted, files...)
	})
}

func TestARecordThatTheStoreLosesIsWrittenAgain(t *testing.T) {
	inCluster(t, func(c *cluster) {
		state, before := c.snapshot(), c.store.copyOfDisk()
		c.setExported(true)
		c.store.mount(before)
		time.Sleep(2 * time.Minute)
		if !c.override(state).settled().info().Exported {
			t.Error("the export is forgotten")
		}
	})
}

func TestTheRecordsAreWrittenInTheMinuteAfterAColdStart(t *testing.T) {
	inCluster(t, func(c *cluster) {
		// The first release has marked a table, and kept no record.
		c.stop()
		c.apply(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: "t", DeletingPaused: new(true), Exported: new(true)}}})
		c.apply(&wire.Command{Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: "t"}}})
		c.apply(&wire.Command{Op: &wire.Command_RecordLives{RecordLives: &wire.RecordLives{Lives: []uint64{1}}}})
		c = start(c.T, chores.Machine{}, c.store, c.genesis, c.snapshot()).settled()
		if records, _ := c.store.List(c.Context(), "tamp/exports/", ""); len(records) != 1 {
			t.Errorf("the store has %v", records)
		}
	})
}

func TestAnOverrideFromBeforeAMoveWaitsForTheNewStore(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.must(c.records().NoteLeft(c.Context(), 2))
		c = c.override(c.snapshot())
		time.Sleep(time.Minute)
		c.wantTrouble("moved to another store")
		c.acceptStore()
		time.Sleep(time.Minute)
		c.wantTrouble("")
	})
}

func TestACopyDeletesNothingAfterItsPause(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files := c.ingest(2)
		var step *wire.StampStep
		c.look(func(state *catalog.Catalog) { step = stamp.CopiedStep(state.Stamps()) })
		c.must(c.Stamp(c.Context(), step))
		c.merge()
		c.wantAfterAWhile(kept, files...)
		c.acceptStore()
		c.wantAfterAWhile(deleted, files...)
	})
}

func TestALeaderThatHasYetToLogItsColdStartWritesNoStamp(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.ingest(1)
		time.Sleep(time.Second)
		stamps := func() []s3store.Entry {
			found, _ := c.store.List(c.Context(), "tamp/stamps/", "")
			return found
		}
		before := stamps()
		c.look(func(*catalog.Catalog) {
			c.first = &wire.Command{Op: &wire.Command_RecordLives{RecordLives: &wire.RecordLives{Lives: []uint64{1}}}}
		})
		if time.Sleep(50 * time.Second); !slices.Equal(stamps(), before) {
			t.Errorf("the stamps were %v, and are %v", before, stamps())
		}
		if time.Sleep(time.Minute); slices.Equal(stamps(), before) {
			t.Error("no stamp follows the pause")
		}
	})
}
