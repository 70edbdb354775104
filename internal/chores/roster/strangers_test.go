package roster_test

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// remove takes the objects whose paths have this text from the store.
func (c *cluster) remove(text string) {
	c.store.with(func() {
		maps.DeleteFunc(c.store.disk, func(path string, _ []byte) bool { return strings.Contains(path, text) })
	})
}

// retireAsOld stops a cluster, and leaves the store as the second release would have.
func (c *cluster) retireAsOld() {
	c.stop()
	c.remove(fmt.Sprintf("stamps/%016x/0/origin-", c.genesis.ClusterId))
}

func (c *cluster) wantExportRecords(n int) {
	c.Helper()
	if records, _ := c.store.List(c.Context(), "tamp/exports/", ""); len(records) != n {
		c.Fatalf("the store has %v", records)
	}
}

func TestAnOldStrangersExportStopsNeitherDeletingNorWrites(t *testing.T) {
	for _, sign := range []string{"its lineage", "its backup"} {
		t.Run(sign, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				other := c.stranger()
				if sign == "its backup" {
					other.backUp()
					c.remove("lineages/")
				}
				files := c.ingest(2)
				other.setExported(true)
				other.retireAsOld()
				c.merge()
				c.wantAfterAWhile(deleted, files...)

				files, id := append(c.ingest(1), c.merge())[1:], c.backUp()
				c.stop()
				if c = c.restore(id).settled(); c.info().Exported {
					t.Fatal("the restored table is exported")
				}
				c.deleteBackup(id)
				c.resumeDeleting()
				c.ingest(1)
				c.merge()
				c.wantAfterAWhile(deleted, files...)
				c.setExported(false)
				c.wantExportRecords(1)
			})
		})
	}
}

// Nothing in the store says whether it was a drill or a stranger.
func TestAnOldDrillsExportHoldsNoLaterFileAndStopsNoWriter(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, id := c.ingest(2), c.backUp()
		drill := c.restore(id).settled()
		drill.retireAsOld()
		c.deleteBackup(id)
		drill.setExported(true)
		time.Sleep(time.Minute)

		later := append([]string{c.merge()}, c.ingest(1)...)
		c.merge()
		c.wantAfterAWhile(kept, files...)
		c.wantAfterAWhile(deleted, later...)
		c.setExported(false)
		c.wantExportRecords(1)
		if c.restore(c.backUp()).settled().info().Exported {
			t.Error("the restored table is exported")
		}
	})
}

func TestAnOldRelativesExportOutlastsARestoreAndCanBeEnded(t *testing.T) {
	for _, whose := range []string{"parent", "sibling"} {
		t.Run(whose, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				c.stranger().retireAsOld()
				files, id := c.ingest(2), c.backUp()
				exporter := c
				if c.retireAsOld(); whose == "sibling" {
					exporter = c.restore(id)
					time.Sleep(time.Minute)
					exporter.retireAsOld()
				}
				exporter.setExported(true)

				if c = c.restore(id).settled(); !c.info().Exported {
					t.Fatal("the export is forgotten")
				}
				c.deleteBackup(id)
				c.setExported(false)
				c.wantExportRecords(0)
				c.merge()
				c.wantAfterAWhile(deleted, files...)
			})
		})
	}
}

func TestOnlyADrillThatWasClearedAwayIsLeftOutOfARestore(t *testing.T) {
	for name, story := range map[string]struct{ beforeBackup, cleared bool }{
		"a drill": {true, true}, "one that a backup knows of": {true, false}, "a restore after the loss": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				c.keepBackups(2)
				credential := c.apply(&wire.Command{Op: &wire.Command_CreateCredential{CreateCredential: &tampv1.CreateCredentialRequest{
					Name: "app", Role: tampv1.Role_ROLE_ADMIN, Digest: bytes.Repeat([]byte{1}, 32),
				}}}).Credential
				files, first := c.ingest(2), c.backUp()
				var other *cluster
				if story.beforeBackup {
					other = c.restore(first).settled()
				}
				second := c.backUp()
				if c.stop(); other == nil {
					other = c.restore(first).settled()
				}
				other.setExported(true)
				c.must(other.records().NoteRevocation(c.Context(), credential))
				time.Sleep(time.Minute)
				if other.stop(); story.cleared {
					c.deleteBackup(first)
				}

				c = c.restore(second).settled()
				var revoked bool
				c.look(func(state *catalog.Catalog) { revoked = state.Credentials().GetCredentials()[0].Revoked })
				if want := name != "a drill"; revoked != want || c.info().Exported != want {
					t.Fatalf("revoked: %t, exported: %t", revoked, c.info().Exported)
				}
				if name == "a drill" {
					c.deleteBackup(second)
					c.resumeDeleting()
					c.merge()
					c.wantAfterAWhile(kept, files...)
				}
			})
		})
	}
}

func TestAStrangersUnreadableBackupStopsNoDeleting(t *testing.T) {
	for _, old := range []bool{false, true} {
		t.Run(fmt.Sprint("old=", old), func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				other := c.stranger()
				id := other.backUp()
				if other.stop(); old {
					other.retireAsOld()
				}
				c.putBack(disk{"tamp/backups/" + id.String() + "/shard-0-of-1": []byte("rot")})
				files := c.ingest(2)
				c.merge()
				c.wantAfterAWhile(deleted, files...)
			})
		})
	}
}

func TestARelativesExportedBackupHoldsItsFilesThoughItLacksAPart(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, shared := c.ingest(2), c.backUp()
		child := c.restore(shared).settled()
		theirs := child.backUp()
		c.must(c.vault().ClaimForExport(c.Context(), theirs))
		child.stop()
		c.remove(theirs.String() + "/shard-")
		c.deleteBackup(shared)
		c.stop()
		c = start(c.T, chores.Machine{}, c.store, c.genesis, c.snapshot())
		c.merge()
		c.wantAfterAWhile(kept, files...)
		c.deleteBackup(theirs)
		c.wantAfterAWhile(deleted, files...)
	})
}
