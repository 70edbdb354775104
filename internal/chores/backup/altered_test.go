package backup_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (w world) flipLastBit(path string) {
	w.Store.Edit(func(d onebox.Disk) {
		d[path] = slices.Clone(d[path])
		d[path][len(d[path])-1] ^= 1
	})
}

func (w world) reports(path string) bool {
	return slices.ContainsFunc(w.Status(w.Shard).GetChain().GetFaults(), func(fault string) bool { return strings.HasPrefix(fault, path+": it is damaged") })
}

func TestABackupWithAnAlteredObjectIsMissingAndItsClusterNotices(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		files, id := w.Ingest(2), w.backUp()
		w.promise(backup.Keep(id, &tampv1.BackupUses{Exported: true}))
		w.Merge()
		w.moveOn()
		time.Sleep(aWhile)
		link := w.linkOf(id)
		w.flipLastBit(link)
		w.wantMissing(id)
		if _, err := w.alone().FindSound(t.Context(), id); !errors.Is(err, backup.ErrNoBackup) {
			t.Errorf("finding it gives %v", err)
		}
		for began := time.Now(); !w.reports(link); time.Sleep(time.Minute) {
			if time.Since(began) > 2*time.Hour {
				t.Fatal("status never names the object")
			}
		}
		w.flipLastBit(link)
		w.wantMissing()
		w.wantBackup(id, files...)
	})
}

func TestAnEarlierReleasesBackupWithAnAlteredPartIsMissing(t *testing.T) {
	inWorld(t, func(_ *testing.T, w world) {
		id := w.putOld(w.chain, 1)
		w.register(id)
		w.wantMissing()
		w.flipLastBit(oldFolder(id) + "shard-0-of-1")
		w.wantMissing(id)
	})
}
