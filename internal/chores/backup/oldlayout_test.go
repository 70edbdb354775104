package backup_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func oldFolder(id backup.ID) string { return "tamp/backups/" + id.String() + "/" }

// putOld stores a complete backup of one empty shard, as an earlier release would have.
func (w world) putOld(cluster, number uint64) backup.ID {
	id := backup.ID{Cluster: cluster, Number: number}
	var content, part bytes.Buffer
	_, headerErr := protodelim.MarshalTo(&content, &wire.BackupHeader{Cluster: cluster, Number: number, Shards: 1})
	_, stateErr := catalog.New(0, 1, nil).Storage().Freeze().WriteTo(&content)
	w.must(errors.Join(headerErr, stateErr, logstore.WriteFramed(&part, "TAMPBACK", &content)))
	w.putBack(onebox.Disk{oldFolder(id) + "shard-0-of-1": part.Bytes(), oldFolder(id) + "complete": {}})
	return id
}

// register enters backups of the old layout as an upgrade does.
func (w world) register(ids ...backup.ID) {
	records := &wire.OldRecords{}
	for _, id := range ids {
		records.Backups = append(records.Backups, &wire.BackupHold{Cluster: id.Cluster, Id: id.Number, State: wire.BackupState_BACKUP_STATE_COMPLETE})
	}
	before, err := chores.AskChain(w.T.Context(), w, catalog.BackupShard)
	w.must(err)
	_, err = w.Log(w.T.Context(), catalog.BackupShard,
		&wire.Command{Op: &wire.Command_Chain{Chain: &wire.ChainStep{Tenure: before.GetTenure(), Step: &wire.ChainStep_Enter{Enter: chainstate.Migrating}}}},
		&wire.Command{Op: &wire.Command_Migration{Migration: &wire.MigrationStep{Tenure: before.GetTenure() + 1, Records: records, Last: true}}})
	w.must(err)
	time.Sleep(time.Minute)
}

func (w world) wantOldObjects(id backup.ID, want int) {
	w.T.Helper()
	if got := w.Store.Paths(oldFolder(id)); len(got) != want {
		w.T.Fatalf("the store has %q, not %d objects of %s", got, want, id)
	}
}

func TestAnEarlierReleasesBackupExpiresUnlessItIsMarkedOrAnothersOwn(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		w.keepBackups(2)
		others, expires, marked := w.putOld(7, 1), w.putOld(w.chain, 2), w.putOld(w.chain, 3)
		w.register(others, expires, marked)
		// An export with no cluster has marked it since the upgrade read the marks.
		w.putBack(onebox.Disk{oldFolder(marked) + "exported": {}, oldFolder(expires) + "notes": {}})
		first, second := w.backUp(), w.backUp()
		time.Sleep(time.Minute)
		w.wantBackups(others, marked, first, second)
		if w.wantOldObjects(expires, 1); !w.find(marked).Uses.GetExported() {
			t.Error("the register does not have the mark")
		}
		w.deleteBackup(others)
		time.Sleep(time.Minute)
		w.wantOldObjects(others, 0)
		w.wantBackups(marked, first, second)
	})
}

func TestNoObjectOfAnEarlierReleasesBackupGoesUnlessItsEndIsInTheStore(t *testing.T) {
	for _, fault := range []string{"takes no link", "is rolled back between two deletions"} {
		t.Run("the store "+fault, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w world) {
				id := w.putOld(w.chain, 1)
				w.register(id)
				before := w.Store.Copy()
				if fault == "takes no link" {
					w.blockLinks(catalog.BackupShard)
				} else {
					w.Store.After(func(r onebox.Request) error {
						if r.Verb == "DELETE" && strings.HasPrefix(r.Path, oldFolder(id)) {
							w.Store.After(nil)
							w.Store.Mount(before)
							w.blockLinks(catalog.BackupShard)
						}
						return nil
					})
				}
				_, err := backup.Log(t.Context(), w, backup.Delete(id, nil))
				w.must(err)
				time.Sleep(aWhile)
				w.wantOldObjects(id, 2)
				w.Store.Before(nil)
				time.Sleep(aWhile)
				w.wantOldObjects(id, 0)
			})
		})
	}
}

func TestABackupThatNoChainHasIsExportedAndDeletedByItsMarks(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		id := w.putOld(7, 1)
		w.must(w.alone().ExportAlone(t.Context(), w.find(id)))
		if err := w.alone().DeleteAlone(t.Context(), w.find(id), nil); err == nil || !strings.Contains(err.Error(), "--exported") {
			t.Fatalf("deleting it gave %v", err)
		}
		in := w.find(id)
		w.must(w.alone().DeleteAlone(t.Context(), in, &tampv1.DeleteBackupRequest{Exported: true}))
		if old, err := w.alone().ListOld(t.Context()); err != nil || len(old) != 1 || !old[0].Deleted || old[0].Shards != 0 {
			t.Errorf("the store has %+v, %v", old, err)
		}
		if err := w.alone().ExportAlone(t.Context(), in); !errors.Is(err, backup.ErrNoBackup) {
			t.Errorf("an export that came too late gave %v", err)
		}
	})
}
