package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ErrUnconfirmed means that a backup's cluster has left no stamp after a claim.
var ErrUnconfirmed = errors.New("the backup's cluster, or one that it was restored from, has not stamped the store, so it would not notice if the store lost the mark")

// ConfirmExport follows ClaimForExport. It succeeds only once every cluster that could delete the backup's files would notice
// a rollback that took the claim: its own, and those that that was restored from.
func (v *Vault) ConfirmExport(ctx context.Context, env chores.Env, id ID) error {
	clusters, err := v.withForebears(ctx, id.Cluster)
	if err != nil {
		return err
	}
	for _, cluster := range clusters {
		if stamped, err := v.records(cluster).AwaitStamp(ctx, env, stamp.LongestSilence); !stamped {
			return cmp.Or(err, ErrUnconfirmed)
		}
	}
	return v.checkExported(ctx, id)
}

// ConfirmExportBesideAGoneCluster is ConfirmExport on an operator's word that a silent cluster can never run again.
// If there are several, that may be any of them, so each is given a short time. So is every other relative, such as the cluster
// that has taken its place: nothing tells one that is stopped from a drill that was cleared away.
func (v *Vault) ConfirmExportBesideAGoneCluster(ctx context.Context, env chores.Env, id ID) error {
	forebears, err := v.withForebears(ctx, id.Cluster)
	if err != nil {
		return err
	}
	awaited, err := v.records(id.Cluster).Kin(ctx)
	if err != nil {
		return err
	}
	if len(forebears) > 1 {
		awaited = append(awaited, v.records(id.Cluster))
	}
	waits, waiting := errgroup.WithContext(ctx)
	for _, cluster := range awaited {
		waits.Go(func() error {
			_, err := cluster.AwaitStamp(waiting, env, stamp.UsualSilence)
			return err
		})
	}
	if err := waits.Wait(); err != nil {
		return err
	}
	return v.checkExported(ctx, id)
}

func (v *Vault) checkExported(ctx context.Context, id ID) error {
	in, err := v.Find(ctx, id)
	if err == nil && !in.Exported {
		err = fmt.Errorf("the store has lost the mark on backup %s, or the backup was deleted", id)
	}
	return err
}

// withForebears returns a cluster, and then those that it descends from and that no operator has said to be gone.
func (v *Vault) withForebears(ctx context.Context, cluster uint64) ([]uint64, error) {
	backups, err := v.List(ctx)
	if err != nil {
		return nil, err
	}
	clusters := []uint64{cluster}
	for i := 0; i < len(clusters); i++ {
		for _, in := range backups {
			if !slices.Contains(in.RestoredAs, tampv1.FormatClusterID(clusters[i])) || slices.Contains(clusters, in.ID.Cluster) {
				continue
			}
			if parted, err := v.records(clusters[i]).HasParted(ctx); err != nil {
				return nil, err
			} else if !parted {
				clusters = append(clusters, in.ID.Cluster)
			}
		}
	}
	return clusters, nil
}

// Part takes an operator's word that a backup's cluster can never run beside those that were restored from it.
func (v *Vault) Part(ctx context.Context, in Info) (err error) {
	for _, name := range in.RestoredAs {
		if cluster, badName := strconv.ParseUint(name, 16, 64); badName == nil {
			err = errors.Join(err, v.records(cluster).NoteParted(ctx))
		}
	}
	return err
}
