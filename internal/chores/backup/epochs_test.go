package backup_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (w world) epochs() (ids []backup.ID) {
	for _, in := range w.list() {
		if in.Epoch {
			ids = append(ids, in.ID)
		}
	}
	return ids
}

func TestWhatARehearsalDropsAtOnceIsInItsEpochsBackup(t *testing.T) {
	for _, store := range []string{"up", "closed to writes at first", "behind a snapshot", "behind a snapshot, and loses links at first"} {
		t.Run("the store is "+store, func(t *testing.T) {
			inWorld(t, func(t *testing.T, original world) {
				original.backUp()
				// These are in no link yet, and in no backup.
				files := original.Ingest(2)
				if strings.HasPrefix(store, "behind") {
					// No log leads from the store's head to the state in which the rehearsal starts.
					original.On(1, original.Shard, func(s *shard.Shard) { s.Replica().SaveSnapshotSoon() })
					files = append(files, original.Ingest(1)...)
				}
				original.Stop()
				if store == "closed to writes at first" {
					original.Store.Before(onebox.NoWrites)
				} else if strings.HasSuffix(store, "loses links at first") {
					// Each try names another link.
					original.Store.After(func(r onebox.Request) error {
						if r.Verb == "PUT" && strings.HasSuffix(r.Path, "-00000001") {
							original.take(func(path string) bool { return path == r.Path })
						}
						return nil
					})
				}
				rehearsal := original.in(original.Image().Start(original.T))
				rehearsal.Drop()
				time.Sleep(time.Minute)
				original.Store.Before(nil)
				original.Store.After(nil)
				time.Sleep(aWhile)
				rehearsal.moveOn()
				rehearsal.Stop()

				w := original.in(original.Image().Start(original.T))
				time.Sleep(time.Minute)
				w.TakeOver(&tampv1.TakeoverRequest{})
				time.Sleep(aWhile)
				// The second is the takeover's own, which an operator deletes to finish the recovery.
				if epochs := w.epochs(); len(epochs) != 2 || !w.find(epochs[1]).Recovery {
					t.Fatalf("the epochs' backups are %v", epochs)
				}
				w.deleteBackup(w.epochs()[1])
				w.ResumeDropped()
				w.wantAfterAWhile(kept, files...)
				w.wantBackup(w.epochs()[0], files...)
				w.backUp()
				w.wantAfterAWhile(deleted, files...)
			})
		})
	}
}

func TestTheStateThatARestoreGoesBackFromIsABackup(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		earlier, id := w.Ingest(1), w.backUp()
		later := w.Ingest(1)
		time.Sleep(time.Minute)
		w = w.restore(id)
		w.moveOn()
		time.Sleep(aWhile)
		w.wantBackup(w.epochs()[0], slices.Concat(earlier, later)...)
		if latest, err := w.alone().Latest(t.Context()); latest.ID != id {
			t.Errorf("the latest is %v, %v", latest.ID, err)
		}
	})
}

func TestAColdStartInAMoveHasItsBackupInTheNewStore(t *testing.T) {
	const next = "http://next.invalid"
	stores := map[string]*onebox.Store{onebox.Endpoint: onebox.NewStore(), next: onebox.NewStore()}
	inWorldOf(t, onebox.Options{Stores: stores}, func(t *testing.T, w world) {
		files := w.Ingest(2)
		time.Sleep(time.Minute)
		stores[next].Mount(w.Store.Copy())
		// The move is decided, and the power goes before the table's shard has sealed the old store.
		w.Store.Before(func(r onebox.Request) error {
			if r.Verb == "PUT" && w.Status(w.Shard).GetChain().GetPhase() == tampv1.ChainPhase_CHAIN_PHASE_SEALED {
				return onebox.ErrDown
			}
			return nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, _ = w.Operator().Move(ctx, &tampv1.ConfigureRequest{Settings: &tampv1.Settings{Store: &tampv1.Store{Endpoint: next}}})
		if phase := w.Status(w.Shard).GetChain().GetPhase(); phase != tampv1.ChainPhase_CHAIN_PHASE_SEALED {
			t.Fatalf("the shard is in phase %v", phase)
		}
		w.Stop()
		w.Store.Before(nil)
		w = w.in(w.Image().Start(t))
		time.Sleep(3 * time.Minute)
		w.Store = stores[next]
		w.wantBackup(w.epochs()[0], files...)
	})
}

// The epoch's first state is then neither in a log nor in memory.
func TestARehearsalThatRestartsBeforeItReachesTheStoreHasABackupOfWhatItDropped(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		w.backUp() // No other is due for a day.
		files := w.Ingest(2)
		time.Sleep(time.Minute)
		w.Stop()
		w.Store.Before(onebox.NoWrites)
		w = w.in(w.Image().Start(t))
		w.Drop()
		w.On(1, w.Shard, func(s *shard.Shard) { s.Replica().SaveSnapshotSoon() })
		time.Sleep(time.Minute)
		w.Stop()
		w.Store.Before(nil)
		w = w.in(w.Image().Start(t))
		w.wantAfterAWhile(kept, files...)
		w.wantBackup(w.epochs()[0], files...)
	})
}
