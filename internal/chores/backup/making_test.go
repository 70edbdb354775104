package backup_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestABackupKeepsJustItsFilesAndLinksUntilItExpires(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		files, id := w.Ingest(2), w.backUp()
		link := w.linkOf(id)
		between := append(w.Ingest(1), w.Merge())
		w.Ingest(1)
		output := w.Merge()
		w.moveOn()
		w.wantAfterAWhile(deleted, between...)
		w.wantBackup(id, files...)

		later := w.backUp()
		w.wantAfterAWhile(deleted, append(files, link)...)
		w.wantBackups(later)
		w.wantBackup(later, output)
	})
}

func TestEndedBackupsLeaveNothingInTheStore(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		for range 300 {
			w.backUp()
		}
		w.moveOn()
		time.Sleep(aWhile)
		w.backUp()
		time.Sleep(aWhile)
		if left := w.Store.Paths("tamp/"); len(left) > 100 {
			t.Errorf("the store has %d objects", len(left))
		}
	})
}

func TestTheFirstBackupFollowsTheFirstDataAndATableSaysWhichHoldsItsRows(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		if time.Sleep(aWhile); w.Status(0).BackupUnixMs != 0 {
			t.Fatal("an empty cluster was backed up early")
		}
		w.Ingest(2)
		time.Sleep(6 * time.Minute)
		first := w.Status(0).BackupUnixMs
		if w.Merge(); first == 0 || w.Info().HeldByBackupUnixMs != first {
			t.Fatalf("the first backup is of %d, and the table is %v", first, w.Info())
		}
		if time.Sleep(aWhile); w.Status(0).BackupUnixMs != first {
			t.Error("the second backup did not wait for the schedule")
		}
		w.backUp()
		if time.Sleep(time.Minute); w.Info().HeldByBackupUnixMs != 0 {
			t.Errorf("the table is %v", w.Info())
		}
	})
}

// fastClock is the Env of a machine whose clock is a month ahead.
type fastClock struct{ chores.Machine }

func (fastClock) Now() time.Time { return time.Now().Add(30 * 24 * time.Hour) }

func TestALeadersWrongClockNeitherFailsNorMisdatesBackups(t *testing.T) {
	inWorldOf(t, onebox.Options{Env: fastClock{}}, func(t *testing.T, w world) {
		id := w.backUp()
		time.Sleep(time.Hour)
		w.wantBackup(id)
		w.configure(&tampv1.Settings{BackupEveryMs: 1000})
		time.Sleep(time.Minute)
		if age := time.Since(time.UnixMilli(int64(w.Status(0).BackupUnixMs))); age < 0 || age > 10*time.Second {
			t.Errorf("the newest backup is %v old", age)
		}
	})
}

func TestABackupOutlivesTheLeaderThatNamedItsLink(t *testing.T) {
	for name, shard := range map[string]uint32{"the register's": catalog.BackupShard, "the table's": 1} {
		t.Run(name, func(t *testing.T) {
			inWorldOf(t, onebox.Options{Members: 3}, func(t *testing.T, w world) {
				w.Ingest(2)
				w.blockLinks(shard)
				begin := w.begin()
				first, err := backup.Log(t.Context(), w, begin)
				w.must(err)
				time.Sleep(2 * time.Second)
				// The backup's state is now a later one, whose files it must hold.
				files := []string{w.Merge()}
				w.Crash(w.Leader(shard))
				w.Store.Before(nil)
				hold, err := backup.Create(t.Context(), chores.Machine{}, w, begin)
				w.must(err)
				w.Ingest(1)
				w.Merge()
				time.Sleep(aWhile)
				w.wantBackups(backup.IDOf(first))
				w.wantBackup(backup.IDOf(hold), files...)
			})
		})
	}
}

func TestABackupThatAShardCannotSettleFailsSaysWhyAndHoldsNothing(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		earlier := w.backUp()
		files := w.Ingest(2)
		w.blockLinks(w.Shard)
		_, err := backup.Create(t.Context(), chores.Machine{}, w, w.begin())
		if err == nil || !strings.Contains(err.Error(), "the backup failed: shard 1: ") || !strings.Contains(w.Status(0).BackupFailure, onebox.ErrDown.Error()) {
			t.Fatalf("it gave %v, and status says %q", err, w.Status(0).BackupFailure)
		}
		w.Merge()
		w.Store.Before(nil)
		w.wantAfterAWhile(deleted, files...)
		w.wantBackups(earlier)
	})
}

func TestALinkThatIsListedButNotAcknowledgedCompletesNoBackup(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		w.Store.After(func(r onebox.Request) error {
			if r.Verb != "PUT" || !strings.HasPrefix(r.Path, w.folder().Prefix()) {
				return nil
			}
			time.Sleep(time.Minute)
			return errors.New("the store lost power")
		})
		_, err := backup.Log(t.Context(), w, w.begin())
		w.must(err)
		for range 240 {
			w.wantIDs("complete backups", backup.Info.Complete)
			time.Sleep(time.Second)
		}
	})
}

func TestABackupThatTheStoreLosesBeforeItIsCompleteTakesNoOthersPlace(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		files, earlier := w.Ingest(2), w.backUp()
		w.Merge()
		hold, err := backup.Log(t.Context(), w, w.begin())
		w.must(err)
		// The first request after the table's shard has settled its part finds that gone.
		var lost atomic.Bool
		w.Store.Before(func(onebox.Request) error {
			settled := false
			w.Look(w.Shard, func(c *catalog.Reader) { settled = len(c.Backups().Holds) == 2 && c.Backups().Holds[1].Settled })
			if settled && !lost.Swap(true) {
				w.takeAway(backup.IDOf(hold))
			}
			return nil
		})
		time.Sleep(time.Minute)
		if !lost.Load() || !strings.Contains(w.Status(0).BackupFailure, "went from the store") {
			t.Fatalf("the failure is %q", w.Status(0).BackupFailure)
		}
		time.Sleep(aWhile)
		w.wantBackup(earlier, files...)
	})
}

func TestABackupThatIsDeletedWhileItIsMadeIsNotMadeAgain(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		begin := w.begin()
		hold, err := backup.Log(t.Context(), w, begin)
		w.must(err)
		w.deleteBackup(backup.IDOf(hold))
		time.Sleep(time.Minute)
		if _, err := backup.Create(t.Context(), chores.Machine{}, w, begin); err == nil || w.Status(0).BackupFailure == "" {
			t.Errorf("its request gave %v, and the failure is %q", err, w.Status(0).BackupFailure)
		}
		w.wantBackups()
	})
}

func TestAnOutageOrALateFailureEndsNoBackupThatIsComplete(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		files, id := w.Ingest(2), w.backUp()
		w.Drop()
		_, err := backup.Log(t.Context(), w, &wire.BackupStep{Kind: wire.BackupStep_KIND_FAIL, Cluster: id.Cluster, Id: id.Number})
		w.must(err)
		own := w.Store.Mount(onebox.Disk{})
		time.Sleep(5 * time.Minute)
		w.Store.Mount(own)
		time.Sleep(aWhile)
		w.wantBackup(id, files...)
		if status := w.Status(0); status.BackupUnixMs != id.Number {
			t.Errorf("the backup failed: %s", status.BackupFailure)
		}
		w.deleteBackup(id)
		w.wantAfterAWhile(deleted, files...)
	})
}

func TestAFrozenLeadersLateLinksOfferNoBackupThatHasExpired(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		files, id := w.Ingest(2), w.backUp()
		late := w.Store.Copy()
		w.Merge()
		w.moveOn()
		later := w.backUp()
		w.wantAfterAWhile(deleted, files...)
		for _, path := range files {
			delete(late, path)
		}
		w.putBack(late)
		if in, err := w.alone().FindComplete(t.Context(), id); !errors.Is(err, backup.ErrNoBackup) {
			t.Errorf("the store offers %+v, %v", in, err)
		}
		w.wantBackups(later)
	})
}

// The other shards go by the register only once it is settled. Otherwise the takeover would bring the backup back without its files.
func TestADeletionThatATakeoverUndoesHasFreedNoFile(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		files, id := w.Ingest(2), w.backUp()
		w.Merge()
		w.blockLinks(catalog.BackupShard)
		_, err := backup.Log(t.Context(), w, backup.Delete(id, nil))
		w.must(err)
		time.Sleep(aWhile)
		w.Stop()
		w.Store.Before(nil)
		w.restoreLatest().wantBackup(id, files...)
	})
}

func TestAFullStoreIsFreedByDeletingOrExpiringABackup(t *testing.T) {
	for _, how := range []string{"deleting", "expiring", "expiring across a power cut", "deleting one that is missing"} {
		t.Run(how, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w world) {
				w.keepBackups(2)
				files, id := w.Ingest(2), w.backUp()
				w.Merge()
				w.moveOn()
				newest := w.backUp()
				if strings.HasPrefix(how, "deleting") {
					w.export(id)
				}
				if how == "deleting one that is missing" {
					w.takeAway(id)
				}
				w.Store.Fill()
				if w.wantAfterAWhile(kept, files...); strings.HasPrefix(how, "deleting") {
					w.deleteBackup(id)
				} else {
					w.keepBackups(1)
				}
				if how == "expiring across a power cut" {
					w.Stop()
					w = w.in(w.Image().Start(w.T))
				}
				w.wantAfterAWhile(deleted, files...)
				w.wantIDs("backups", func(in backup.Info) bool { return !in.Epoch }, newest)
			})
		})
	}
}
