package backup

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ErrSilentParent means that a drill's export cannot be confirmed. Nothing tells a parent that is stopped from one that is lost.
var ErrSilentParent = errors.New("the cluster that this one was restored from, or one that that came from, has not confirmed the export, so it could yet delete the files")

// A ParentWatch confirms a drill's exports. Once the drill is gone, only their records keep the cluster that it was restored
// from off the files, and only a later stamp of that cluster shows if a rollback has taken one. The zero value is ready.
type ParentWatch struct{ waits singleflight.Group }

const (
	// Calls that come within this time share a wait. A later one starts its own, and does not queue behind theirs.
	gathering = 250 * time.Millisecond
	// A wait outlasts the call that began it, but not a store that hangs.
	longestWait = 3 * stamp.UsualSilence
)

// Confirm follows the record of a table's export. Calls share their waits.
func (w *ParentWatch) Confirm(ctx context.Context, env chores.Env, vault *Vault, genesis *tampv1.Genesis, table *tampv1.Table) error {
	source, err := ParseID(genesis.GetRestoredFrom())
	if err != nil || !table.GetExported() {
		return nil //nolint:nilerr // The cluster was not restored.
	}
	if err := w.await(ctx, env, vault, genesis.GetClusterId(), source); err != nil {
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
	return w.await(ctx, env, vault, genesis.GetClusterId(), source)
}

// await returns once there are stamps from after the call.
func (w *ParentWatch) await(ctx context.Context, env chores.Env, vault *Vault, cluster uint64, source ID) error {
	// An operator who deletes that backup says that only one of the two clusters can run again.
	if in, err := vault.Find(ctx, source); err != nil || len(in.paths) == 0 {
		return err
	}
	// If it was kept for an export, a note says so.
	if parted, err := vault.records(cluster).HasParted(ctx); parted || err != nil {
		return err
	}
	result := w.waits.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), longestWait)
		defer cancel()
		env.Sleep(ctx, gathering)
		w.waits.Forget("")
		return nil, vault.awaitForebears(ctx, env, source)
	})
	select {
	case done := <-result:
		return done.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// awaitForebears waits for a stamp of each cluster whose files one that was restored from this backup may share.
func (v *Vault) awaitForebears(ctx context.Context, env chores.Env, source ID) error {
	clusters, err := v.withForebears(ctx, source.Cluster)
	if err != nil {
		return err
	}
	waits, ctx := errgroup.WithContext(ctx)
	for _, cluster := range clusters {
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
