package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/s3store"
)

// watched returns the exported backups that a cluster has seen, its relatives' and its own that have no hold,
// and whose deletion it has not.
// Each is as a listing has it, and empty if that lacks it.
func (v *Vault) watched(ctx context.Context, cluster uint64, stored []Info) (infos []Info, err error) {
	names, err := v.records(cluster).Watched(ctx)
	for _, name := range names {
		if id, badID := ParseID(name); badID == nil {
			infos = append(infos, infoOf(stored, id))
		}
	}
	return infos, err
}

func lists(infos []Info, id ID) bool {
	return slices.ContainsFunc(infos, func(in Info) bool { return in.ID == id })
}

func infoOf(stored []Info, id ID) Info {
	if i := slices.IndexFunc(stored, func(in Info) bool { return in.ID == id }); i >= 0 {
		return stored[i]
	}
	return Info{ID: id}
}

// watchRelatives keeps those notes, and lists a backup as missing if it has gone with no record.
func (r *registrar) watchRelatives(ctx context.Context, vault *Vault, v view, stored, watched []Info) (err error) {
	own := r.genesis.GetClusterId()
	records := vault.records(own)
	for _, in := range watched {
		switch {
		case in.exists() && in.noted:
			err = errors.Join(err, vault.delete(ctx, vault.path(in.ID, missingName)))
		case in.exists():
		case r.wasDeleted(ctx, vault, in):
			err = errors.Join(err, records.Unwatch(ctx, in.ID.String()))
		default:
			r.noteMissing(ctx, vault, in)
		}
	}
	for _, in := range stored {
		if lists(watched, in.ID) || !in.Exported || !in.hasParts() {
			continue
		}
		// One of the cluster's own has no hold if an override forgot it, or it was put back.
		held := claimsView{backups: v.Backups}.holds(in.ID)
		if in.ID.Cluster == own && held || in.ID.Cluster != own && r.isStranger(ctx, vault, v, in.ID.Cluster) {
			continue
		}
		// A full store must not make the next tidying come sooner.
		if watchErr := records.Watch(ctx, in.ID.String()); !errors.Is(watchErr, s3store.ErrFull) {
			err = errors.Join(err, watchErr)
		}
	}
	return err
}

// isStranger reports whether a cluster is known to name no file of this one's.
func (r *registrar) isStranger(ctx context.Context, vault *Vault, v view, cluster uint64) bool {
	if slices.Contains(r.strangers, cluster) {
		return true
	}
	var lineage uint32
	if r.shard.Inspect(ctx, func(c *catalog.Catalog) { lineage = c.Incarnations()[0] }) != nil {
		return false
	}
	family := FamilyOf(r.genesis, r.id, r.open)(v.settings, lineage)
	stranger, err := vault.records(r.genesis.GetClusterId()).IsStranger(ctx, r.id, cluster, family)
	if !stranger || err != nil {
		return false
	}
	r.strangers = append(r.strangers, cluster)
	return true
}

// giveUpWatched forgets those that a listing lacks.
func (v *Vault) giveUpWatched(ctx context.Context, cluster uint64, stored []Info) error {
	watched, err := v.watched(ctx, cluster, stored)
	for _, in := range watched {
		if err == nil && !in.exists() {
			err = errors.Join(v.delete(ctx, v.path(in.ID, missingName)), v.records(cluster).Unwatch(ctx, in.ID.String()))
		}
	}
	return err
}
