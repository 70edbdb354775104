package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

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

// ErrSilentRelative means that a cluster which no operator has said to be gone has left no stamp after a claim.
var ErrSilentRelative = errors.New("has not stamped the store, so it may be stopped or moving to another, and could yet delete the files")

// ConfirmExportBesideAGoneCluster is ConfirmExport on an operator's word that one cluster can never run again: the backup's,
// or one that that was restored from. Every other that may be in use must stamp the store, such as the one that has taken its place,
// unless the operator has named it as gone too. Nothing else tells a lost cluster from one that is stopped, or has moved its store.
func (v *Vault) ConfirmExportBesideAGoneCluster(ctx context.Context, env chores.Env, id ID, alsoGone ...string) error {
	line, err := v.withForebears(ctx, id.Cluster)
	if err != nil {
		return err
	}
	awaited, err := v.records(id.Cluster).Kin(ctx)
	if err != nil {
		return err
	}
	if len(line) > 1 {
		awaited = append(awaited, v.records(id.Cluster))
	}
	silent, err := silentAmong(ctx, env, awaited)
	if err != nil {
		return err
	}
	// A forebear that was named is not the one that the operator meant.
	if slices.Contains(silent, id.Cluster) {
		silent = slices.DeleteFunc(silent, func(c uint64) bool { return c != id.Cluster && slices.Contains(alsoGone, tampv1.FormatClusterID(c)) })
	}
	// If several are silent, nothing says which of them the operator meant.
	if others := slices.DeleteFunc(slices.Clone(silent), func(c uint64) bool { return slices.Contains(line, c) }); len(others) == len(silent)-1 {
		silent = others
	}
	var inDoubt []string
	for _, cluster := range silent {
		cleared, err := v.wasCleared(ctx, cluster, id.Cluster)
		if err != nil {
			return err
		}
		if name := tampv1.FormatClusterID(cluster); !cleared && !slices.Contains(alsoGone, name) {
			inDoubt = append(inDoubt, name)
		}
	}
	if len(inDoubt) > 0 {
		return fmt.Errorf("cluster %s %w", strings.Join(inDoubt, " or "), ErrSilentRelative)
	}
	return v.checkExported(ctx, id)
}

// silentAmong gives each cluster a short time to stamp the store, and returns those that do not.
func silentAmong(ctx context.Context, env chores.Env, clusters []stamp.Records) (silent []uint64, err error) {
	stamped := make([]bool, len(clusters))
	waits, ctx := errgroup.WithContext(ctx)
	for i, cluster := range clusters {
		waits.Go(func() (err error) {
			stamped[i], err = cluster.AwaitStamp(ctx, env, stamp.UsualSilence)
			return err
		})
	}
	err = waits.Wait()
	for i, cluster := range clusters {
		if !stamped[i] {
			silent = append(silent, cluster.Cluster)
		}
	}
	return silent, err
}

// wasCleared reports whether an operator has cleared a cluster away, and another went on beside it or after it.
func (v *Vault) wasCleared(ctx context.Context, cluster, beside uint64) (bool, error) {
	stored, err := v.List(ctx)
	if err != nil {
		return false, err
	}
	var newest uint64
	var backups []stamp.Backup
	for _, in := range stored {
		backups = append(backups, stamp.Backup{Cluster: in.ID.Cluster, RestoredAs: in.RestoredAs})
		if in.ID.Cluster == beside {
			newest = max(newest, in.ID.Number)
		}
	}
	return v.records(cluster).WasCleared(ctx, newest, backups)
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
