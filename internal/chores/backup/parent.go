package backup

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ErrSilentParent means that a drill's export cannot be confirmed. Nothing tells a parent that is stopped from one that is lost.
var ErrSilentParent = errors.New("the cluster that this one was restored from, or one that that came from, has not confirmed the export, so it could yet delete the files")

// A ParentWatch confirms a drill's exports. Once the drill is gone, only their records keep the cluster that it was restored
// from off the files, and only a later stamp of that cluster shows if a rollback has taken one. The zero value is ready.
type ParentWatch struct {
	mu sync.Mutex
	// When the last wait began, and whether no stamp came.
	began  time.Time
	silent bool
}

// Confirm follows the record of a table's export. Calls share their waits.
func (w *ParentWatch) Confirm(ctx context.Context, env chores.Env, vault *Vault, genesis *tampv1.Genesis, table *tampv1.Table) error {
	recordedAt := env.Now()
	source, err := ParseID(genesis.GetRestoredFrom())
	if err != nil || !table.GetExported() {
		return nil //nolint:nilerr // The cluster was not restored.
	}
	if err := w.await(ctx, env, vault, source, recordedAt); err != nil {
		return err
	}
	found, err := vault.records(genesis.GetClusterId()).HasExport(ctx, table)
	if err == nil && !found {
		return errors.New("the store has lost the record")
	}
	return err
}

// Expect comes before an export's mark, so that a parent which is stopped has it refused with nothing changed.
func (w *ParentWatch) Expect(ctx context.Context, env chores.Env, vault *Vault, genesis *tampv1.Genesis) error {
	source, err := ParseID(genesis.GetRestoredFrom())
	if err != nil {
		return nil //nolint:nilerr // The cluster was not restored.
	}
	return w.await(ctx, env, vault, source, env.Now())
}

func (w *ParentWatch) await(ctx context.Context, env chores.Env, vault *Vault, source ID, since time.Time) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	began := env.Now()
	if !w.began.After(since) {
		err := vault.awaitForebears(ctx, env, source)
		if err != nil && !errors.Is(err, ErrSilentParent) {
			return err
		}
		w.began, w.silent = began, err != nil
	}
	if w.silent {
		return ErrSilentParent
	}
	return nil
}

// awaitForebears waits for a stamp of each cluster whose files one that was restored from this backup may share.
func (v *Vault) awaitForebears(ctx context.Context, env chores.Env, source ID) error {
	backups, err := v.List(ctx)
	// An operator who deletes that backup says that only one of the two clusters can run again.
	if err != nil || !lists(backups, source) {
		return err
	}
	waits, ctx := errgroup.WithContext(ctx)
	for _, cluster := range withForebears(backups, source.Cluster) {
		waits.Go(func() error {
			stamped, err := v.records(cluster).AwaitStamp(ctx, env, stamp.UsualSilence)
			if err == nil && !stamped {
				return ErrSilentParent
			}
			return err
		})
	}
	return waits.Wait()
}
