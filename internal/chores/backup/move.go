package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// NeededBy returns those of a listing's complete backups that must go with a cluster when its store moves: its own, the one that
// it was restored from, and the exported ones of any cluster that may be related.
func (v *Vault) NeededBy(ctx context.Context, genesis *tampv1.Genesis, stored []Info) (needed []Info, err error) {
	own := v.records(genesis.GetClusterId())
	for _, in := range stored {
		wanted := in.ID.Cluster == own.Cluster || in.ID.String() == genesis.GetRestoredFrom()
		if !wanted && in.Exported {
			stranger, err := own.OriginsDiffer(ctx, in.ID.Cluster)
			if err != nil {
				return nil, err
			}
			wanted = !stranger
		}
		if wanted && in.Complete() {
			needed = append(needed, in)
		}
	}
	return needed, nil
}

// LackOfBackups names one of another store's backups that this one lacks, or lacks a mark of, or returns "". This one's
// listing must be the later: the two may be one store, in which backups come and go.
func (v *Vault) LackOfBackups(ctx context.Context, theirs, stored []Info) (string, error) {
	for _, old := range theirs {
		in := infoOf(stored, old.ID)
		unmarked := old.Exported && !in.Exported || old.Copies > 0 && in.Copies == 0 ||
			slices.ContainsFunc(old.RestoredAs, func(cluster string) bool { return !slices.Contains(in.RestoredAs, cluster) })
		if in.Complete() && !unmarked {
			continue
		}
		if now, err := v.Find(ctx, old.ID); err != nil || !now.deleted {
			return fmt.Sprintf("backup %s, or its marks", old.ID), err
		}
	}
	return "", nil
}

// LackOfFiles names a file of a cluster's newest backup, of a claimed one or of a relative's exported one that the store lacks, or returns "".
func (v *Vault) LackOfFiles(ctx context.Context, genesis *tampv1.Genesis, stored []Info) (string, error) {
	needed, err := v.NeededBy(ctx, genesis, stored)
	if err != nil {
		return "", err
	}
	newest := true
	for _, in := range slices.Backward(needed) {
		own := in.ID.Cluster == genesis.GetClusterId()
		if !in.Exported && (!own || !newest && !in.Claimed()) {
			continue
		}
		newest = newest && !own
		file, err := v.Lack(ctx, in)
		if file == "" && err == nil {
			continue
		}
		// It may have expired since the listing.
		if now, findErr := v.Find(ctx, in.ID); findErr != nil || !now.deleted {
			return fmt.Sprintf("files of backup %s, such as %s", in.ID, file), err
		}
	}
	return "", nil
}

// WasLeftBy reports whether a cluster has moved from this store to another, and has not come back.
func (v *Vault) WasLeftBy(ctx context.Context, cluster uint64) (bool, error) {
	records := v.records(cluster)
	arrived, err := records.LastArrival(ctx)
	if err != nil {
		return false, err
	}
	if left, err := records.Left(ctx, arrived); !left || err != nil {
		return false, err
	}
	// A move that allows missing files notes no arrival, but a later backup shows it.
	stored, err := v.List(ctx)
	for _, in := range slices.Backward(stored) {
		if in.ID.Cluster != cluster || !in.Complete() {
			continue
		}
		if saved, err := v.Load(ctx, in, catalog.ClusterShard); err == nil {
			return records.Left(ctx, saved.Settings().GetStoreAccepted())
		}
	}
	return err == nil, err
}
