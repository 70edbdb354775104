package backup_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAMissingBackupHoldsItsFilesAndIsWholeOnceItIsPutBack(t *testing.T) {
	for _, head := range []string{"rests on it", "has moved on"} {
		t.Run("the head "+head, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w world) {
				files, id := w.Ingest(2), w.backUp()
				if w.Merge(); head == "has moved on" {
					w.moveOn()
				}
				taken := w.takeAway(id)
				w.wantAfterAWhile(kept, files...)
				w.wantMissing(id)
				w.putBack(taken)
				time.Sleep(aWhile)
				w.wantBackup(id, files...)

				w.takeAway(id)
				w.wantMissing(id)
				w.deleteBackup(id)
				w.wantAfterAWhile(deleted, files...)
				w.wantBackups()
			})
		})
	}
}

func TestABackupThatIsPutBackBitByBitLosesNothingMeanwhile(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		files, id := w.Ingest(2), w.backUp()
		w.Merge()
		w.moveOn()
		time.Sleep(aWhile)
		link := w.linkOf(id)
		taken := w.take(func(path string) bool { return strings.HasPrefix(path, w.folder().Prefix()) && path <= link+"~" })
		for _, path := range slices.Backward(slices.Sorted(maps.Keys(taken))) {
			w.putBack(onebox.Disk{path: taken[path]})
			w.moveOn()
		}
		w.wantBackup(id, files...)
	})
}

func TestABackupThatALifecycleRuleRemovesExpires(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		files, id := w.Ingest(2), w.backUp()
		w.Merge()
		w.takeAway(id)
		w.backUp()
		w.wantAfterAWhile(deleted, files...)
	})
}

// Each of these comes between the loss of an exported backup's objects and the time when its files would go.
var events = map[string]func(w world, exported, other backup.ID) world{
	"nothing": func(w world, _, _ backup.ID) world { return w },
	"a full store": func(w world, _, _ backup.ID) world {
		w.Store.Fill()
		return w
	},
	"a power cut": func(w world, _, _ backup.ID) world {
		w.Stop()
		return w.in(w.Image().Start(w.T))
	},
	"a restore of the head":       func(w world, _, _ backup.ID) world { return w.restoreLatest() },
	"a restore of another backup": func(w world, _, other backup.ID) world { return w.restore(other) },
	"two restores":                func(w world, _, other backup.ID) world { return w.restoreLatest().restore(other) },
}

// Each event has a test of its own, since together they would be the slowest test under the race detector.

func TestAnExportedBackupHoldsItsFilesWhateverBecomesOfItsObjects(t *testing.T) {
	testLosingExported(t, "nothing")
}

func TestAnExportedBackupHoldsItsFilesInAFullStore(t *testing.T) {
	testLosingExported(t, "a full store")
}

func TestAnExportedBackupHoldsItsFilesThroughAPowerCut(t *testing.T) {
	testLosingExported(t, "a power cut")
}

func TestAnExportedBackupHoldsItsFilesThroughARestoreOfTheHead(t *testing.T) {
	testLosingExported(t, "a restore of the head")
}

func TestAnExportedBackupHoldsItsFilesThroughARestoreOfAnotherBackup(t *testing.T) {
	testLosingExported(t, "a restore of another backup")
}

func TestAnExportedBackupHoldsItsFilesThroughTwoRestores(t *testing.T) {
	testLosingExported(t, "two restores")
}

func testLosingExported(t *testing.T, event string) {
	for _, other := range []string{"earlier", "later"} {
		for _, loss := range []string{"nothing", "its link", "its checkpoint's pieces"} {
			t.Run("the other is "+other+"/it loses "+loss, func(t *testing.T) {
				var options onebox.Options
				if event == "two restores" { // The other backup would expire while the first restore waits out the lease.
					options = options.WithoutStoreLease()
				}
				inWorldOf(t, options, func(t *testing.T, w world) { loseExported(w, other == "earlier", loss, events[event]) })
			})
		}
	}
}

func loseExported(w world, otherIsEarlier bool, loss string, happen func(w world, exported, other backup.ID) world) {
	w.keepBackups(2)
	var other backup.ID
	if otherIsEarlier {
		other = w.backUp()
	}
	w.moveOn()
	files, id := w.Ingest(2), w.backUp()
	w.export(id)
	link := w.linkOf(id)
	w.Merge()
	if w.moveOn(); !otherIsEarlier {
		other = w.backUp()
	}
	time.Sleep(aWhile)
	switch loss {
	case "its link":
		w.takeAway(id)
	case "its checkpoint's pieces":
		pieces := slices.DeleteFunc(w.Store.Paths(w.folder().Prefix()), func(path string) bool { return !strings.Contains(path, ".piece-") || path > link+"~" })
		w.take(func(path string) bool { return path == pieces[len(pieces)-1] })
	}
	w = happen(w, id, other)
	w.keepBackups(1)
	w.deleteAllBut(id)
	if w.wantAfterAWhile(kept, files...); loss == "nothing" {
		w.wantBackup(id, files...)
	} else {
		w.wantMissing(id)
	}
	w.deleteBackup(id)
	w.wantAfterAWhile(deleted, files...)
	w.wantBackups()
}

func TestAnExportedBackupOutlastsItsTurn(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		files, id := w.Ingest(2), w.backUp()
		w.export(id)
		w.Merge()
		w.backUp()
		newest := w.backUp()
		w.moveOn()
		time.Sleep(aWhile)
		w.wantBackups(id, newest)
		w.wantBackup(id, files...)
		w.takeAway(id)
		w.backUp()
		w.wantAfterAWhile(kept, files...)
		w.promise(backup.Unkeep(id, &tampv1.BackupUses{Exported: true}))
		w.wantAfterAWhile(deleted, files...)
	})
}

func TestABackupThatAClusterWasRestoredFromHoldsItsFilesWhileItIsMissing(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		files, id := w.Ingest(2), w.backUp()
		w = w.restore(id)
		w.Merge()
		w.deleteAllBut(id)
		taken := w.takeAway(id)
		w.wantAfterAWhile(kept, files...)
		w.putBack(taken)
		w.wantBackup(id, files...)
		w.deleteBackup(id)
		w.wantAfterAWhile(deleted, files...)
	})
}

func TestDisksFromBeforeABackupAndItsExportLearnOfBoth(t *testing.T) {
	for _, loss := range []string{"nothing", "its link"} {
		t.Run("it loses "+loss, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w world) {
				files, old := w.Ingest(2), w.Image()
				w.keepBackups(3)
				id := w.backUp()
				w.export(id)
				w.moveOn()
				expires := w.backUp()
				if w.moveOn(); loss != "nothing" {
					w.takeAway(id)
				}
				w.Stop()
				w = w.in(old.Start(w.T))
				time.Sleep(time.Minute)
				w.TakeOver(&tampv1.TakeoverRequest{})
				w.PauseDeleting(false)
				w.Merge()
				w.wantBackup(expires, files...)
				w.keepBackups(1)
				time.Sleep(time.Minute)
				w.deleteBackup(w.epochs()[len(w.epochs())-1]) // The takeover's.
				newest := w.backUp()
				w.wantAfterAWhile(kept, files...)
				w.wantBackups(id, newest)
				w.deleteBackup(id)
				w.wantAfterAWhile(deleted, files...)
			})
		})
	}
}

// The cluster's own log has what the store has lost, and writes it again.
func TestARollbackThatTakesABackupOrItsExportFreesNoFile(t *testing.T) {
	for _, takes := range []string{"the backup", "the export", "a backup of a cold start's first minute"} {
		t.Run(takes, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w world) {
				files := w.Ingest(2)
				if strings.Contains(takes, "cold") {
					w.Stop()
					w = w.in(w.Image().Start(w.T))
				}
				before, id := w.Store.Copy(), w.backUp()
				if takes == "the export" {
					before = w.Store.Copy()
					w.export(id)
				}
				w.Store.Mount(before)
				w.Drop()
				if time.Sleep(time.Minute); takes == "the export" {
					w.backUp()
				}
				w.deleteAllBut(id)
				if w.wantAfterAWhile(kept, files...); takes == "the export" {
					w.restoreLatest().wantBackup(id, files...)
				} else {
					w.wantMissing(id)
				}
			})
		})
	}
}

func TestAMoveBringsBackNoExportThatHasEnded(t *testing.T) {
	const next = "http://next.invalid"
	stores := map[string]*onebox.Store{onebox.Endpoint: onebox.NewStore(), next: onebox.NewStore()}
	inWorldOf(t, onebox.Options{Stores: stores}, func(t *testing.T, w world) {
		setExported := func(exported bool) {
			w.Do(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: w.Name, DeletingPaused: &exported, Exported: &exported}}})
			w.must(chores.Settle(t.Context(), w, w.Shard))
		}
		setExported(true)
		stores[next].Mount(w.Store.Copy())
		setExported(false)
		_, err := w.Operator().Move(t.Context(), &tampv1.ConfigureRequest{Settings: &tampv1.Settings{Store: &tampv1.Store{Endpoint: next}}})
		w.must(err)
		time.Sleep(time.Minute)
		w.Stop()
		restored := w.in(w.Restore(fmt.Sprintf("%016x-latest", w.chain), &tampv1.TakeoverRequest{MovedTo: next}))
		if restored.Info().GetExported() {
			t.Error("the restored cluster has the table as exported")
		}
	})
}

// A bucket was put together from two copies. The register is from before a deletion, and the table's shard from after it.
func TestABackupThatAShardHasLetGoIsNotOffered(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		w.Ingest(2)
		id := w.backUp()
		w.Merge()
		before := w.Store.Copy()
		w.deleteBackup(id)
		time.Sleep(time.Minute)
		w.Stop()
		w.take(func(path string) bool { return strings.HasPrefix(path, w.folder().OfShard(0).Prefix()) })
		maps.DeleteFunc(before, func(path string, _ []byte) bool { return !strings.HasPrefix(path, "tamp/chain/") })
		w.putBack(before)
		w.Store.Before(func(r onebox.Request) error {
			if r.Verb == "DELETE" {
				return onebox.ErrDown // No trim may settle the matter.
			}
			return nil
		})
		if err := w.alone().ExportAlone(t.Context(), w.find(id)); !errors.Is(err, backup.ErrNotHeld) {
			t.Errorf("an export with no cluster gave %v", err)
		}
		w = w.restoreLatest()
		if _, err := backup.Lend(t.Context(), chores.Machine{}, w, id, &tampv1.BackupUses{Exported: true}); !errors.Is(err, backup.ErrNotHeld) {
			t.Errorf("an export gave %v", err)
		}
		time.Sleep(time.Minute)
		w.wantMissing(id)
	})
}

func TestFilesThatARollbackBringsBackWithTheirBackupOutlastTheirTable(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		inputs := w.Ingest(2)
		w.backUp()
		old := w.Store.Copy()
		w.Merge()
		w.backUp()
		w.wantAfterAWhile(deleted, inputs...)
		w.Store.Mount(old)
		w.wantAfterAWhile(kept, inputs...)

		// They are the only copy of their rows, even once the output and the table are given up.
		w.TakeOver(&tampv1.TakeoverRequest{AllowMissing: true})
		w.PauseDeleting(false)
		fresh := w.Ingest(1)
		w.Drop()
		w.deleteAllBut()
		w.wantAfterAWhile(deleted, fresh...)
		w.WantFiles(kept, inputs...)
	})
}

func TestBackupsOutlastARestoreWhoseFirstShardIsDoneLongBeforeAnother(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		w.Ingest(2)
		id, slow := w.backUp(), w.folder().OfShard(1).Prefix()
		w.Store.Before(func(r onebox.Request) error {
			if r.Verb == "GET" && strings.HasPrefix(r.Path, slow) {
				time.Sleep(time.Second)
			}
			return nil
		})
		w = w.restoreLatest()
		time.Sleep(time.Minute)
		w.find(id)
	})
}
