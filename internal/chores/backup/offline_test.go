package backup_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAnExportWithNoClusterBindsWhicheverGoesOn(t *testing.T) {
	for _, next := range []string{"the cluster itself", "a cluster that was restored", "a restore of the head", "a restore of another backup"} {
		t.Run(next, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w world) {
				w.keepBackups(2)
				other := w.backUp()
				files, id := w.Ingest(2), w.backUp()
				if next == "a cluster that was restored" {
					w = w.restore(id)
					time.Sleep(time.Minute)
				}
				w.Merge()
				// The cluster has let the backup expire, and the store does not know yet.
				w.blockLinks(0)
				w.keepBackups(1)
				_, err := backup.Log(t.Context(), w, backup.Delete(id, nil))
				w.must(err)
				time.Sleep(time.Minute)
				w.Stop()
				w.Store.Before(nil)
				for range 2 {
					w.must(w.alone().ExportAlone(t.Context(), w.find(id)))
				}
				switch next {
				case "the cluster itself", "a cluster that was restored":
					w = w.in(w.Image().Start(w.T))
					w.wantAfterAWhile(kept, files...)
					if phase := w.Status(0).GetChain().GetPhase(); phase != tampv1.ChainPhase_CHAIN_PHASE_LOST {
						t.Fatalf("the cluster is in phase %v", phase)
					}
					w.TakeOver(&tampv1.TakeoverRequest{})
					w.PauseDeleting(false)
				case "a restore of the head":
					w = w.restoreLatest()
				default:
					w = w.restore(other)
				}
				w.keepBackups(1)
				w.backUp()
				w.deleteAllBut(id)
				time.Sleep(aWhile)
				w.promise(backup.Unkeep(id, &tampv1.BackupUses{Exports: w.find(id).Uses.GetExports()[:1]}))
				w.wantBackup(id, files...)
				w.deleteBackup(id)
				w.wantAfterAWhile(deleted, files...)
			})
		})
	}
}

func TestAnExportWithNoClusterLeavesOneThatRunsAlone(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		id := w.backUp()
		turn := w.Status(0).GetChain().GetSettledLink()[:16]
		if err := w.alone().ExportAlone(t.Context(), w.find(id)); !errors.Is(err, backup.ErrRunning) {
			t.Errorf("the export gave %v", err)
		}
		if time.Sleep(time.Minute); !strings.HasPrefix(w.Status(0).GetChain().GetSettledLink(), turn) || w.find(id).Uses.GetExported() {
			t.Errorf("the cluster says %v", w.Status(0).GetChain())
		}
	})
}

// Something happens just before, or just after, one of the export's two writes.
func TestAnExportWithNoClusterFailsUnlessItsLinkIsSettled(t *testing.T) {
	for _, event := range []string{"the cluster comes back", "the store is rolled back"} {
		for _, write := range []string{"-00000000", "-00000001"} {
			t.Run(event+" at "+write, func(t *testing.T) {
				inWorld(t, func(t *testing.T, w world) {
					id := w.backUp()
					w.Stop()
					in, before, happened := w.find(id), w.Store.Copy(), false
					hook := func(r onebox.Request) error {
						if r.Verb == "PUT" && strings.HasSuffix(r.Path, write) && !happened {
							if happened = true; event == "the store is rolled back" {
								w.Store.Mount(before)
							} else {
								w.Image().Start(w.T)
								time.Sleep(time.Minute)
							}
						}
						return nil
					}
					if event == "the store is rolled back" {
						w.Store.After(hook)
					} else {
						w.Store.Before(hook)
					}
					if err := w.alone().ExportAlone(t.Context(), in); err == nil || !happened {
						t.Error("the export succeeded")
					}
				})
			})
		}
	}
}

func TestABackupIsDeletedWithNoClusterOnlyAsItWouldBeWithOne(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		files, id := w.Ingest(2), w.backUp()
		w.export(id)
		w.Merge()
		time.Sleep(time.Minute)
		w.Stop()
		objects := len(w.Store.Copy())
		if err := w.alone().DeleteAlone(t.Context(), w.find(id), nil); err == nil || !strings.Contains(err.Error(), "--exported") || len(w.Store.Copy()) != objects {
			t.Fatalf("the deletion gave %v", err)
		}
		w.must(w.alone().DeleteAlone(t.Context(), w.find(id), &tampv1.DeleteBackupRequest{Exported: true}))
		w.wantBackups()
		w.restoreLatest().wantAfterAWhile(deleted, files...)
	})
}

func TestWithNoClusterAHoleInTheChainHidesNoBackupAndIsNotWrittenOver(t *testing.T) {
	for _, how := range []string{"absent", "damaged"} {
		t.Run(how, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w world) {
				files, first := w.Ingest(1), w.backUp()
				w.must(chores.Settle(t.Context(), w, 0))
				hole := fmt.Sprintf("tamp/chain/%016x/0/%s", w.chain, w.Status(0).GetChain().GetSettledLink())
				files = append(files, w.Ingest(1)...)
				second := w.backUp()
				w.Stop()
				link := w.Store.Copy()[hole]
				w.Store.Edit(func(d onebox.Disk) {
					if delete(d, hole); how == "damaged" {
						d[hole] = make([]byte, len(link))
					}
				})

				ctx, vault, in := t.Context(), w.alone(), w.find(first)
				_, listErr := vault.List(ctx)
				_, latestErr := vault.Latest(ctx)
				_, findErr := vault.FindComplete(ctx, second)
				for i, err := range []error{listErr, latestErr, findErr, vault.ExportAlone(ctx, in), vault.DeleteAlone(ctx, in, nil)} {
					if !strings.Contains(fmt.Sprint(err), hole) {
						t.Errorf("call %d gave %v", i, err)
					}
				}
				w.Store.Edit(func(d onebox.Disk) { d[hole] = link })
				w.restoreLatest().wantBackup(second, files...)
			})
		})
	}
}
