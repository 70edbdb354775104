package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/s3store"
)

// watched returns the exported backups that a cluster knows of, its own and its relatives', and whose deletion it has not seen.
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

// missable is watched, with the backups that this cluster, or one that may be related, has noted as missing.
func (v *Vault) missable(ctx context.Context, cluster uint64, stored []Info) ([]Info, error) {
	infos, err := v.watched(ctx, cluster, stored)
	for _, in := range stored {
		if err != nil || !in.Missing() || lists(infos, in.ID) {
			continue
		}
		var stranger bool
		if stranger, err = v.records(cluster).OriginsDiffer(ctx, in.ID.Cluster); !stranger {
			infos = append(infos, in)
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

// mendExports gives a watched backup the mark of its export back, in the store and in the listing.
func (v *Vault) mendExports(ctx context.Context, stored, watched []Info) (err error) {
	for i, in := range stored {
		if in.Complete() && !in.Exported && lists(watched, in.ID) {
			stored[i].Exported = true
			// A full store must not make the next tidying come sooner.
			if markErr := v.claim(ctx, in.ID, exportedName); !errors.Is(markErr, s3store.ErrFull) {
				err = errors.Join(err, markErr)
			}
		}
	}
	return err
}

// watchExports keeps those notes, and lists a backup as missing if it has gone with no record.
func (r *registrar) watchExports(ctx context.Context, vault *Vault, v view, stored, watched []Info) (err error) {
	records := vault.records(r.genesis.GetClusterId())
	for _, in := range watched {
		switch {
		case in.exists() && in.noted:
			err = errors.Join(err, vault.delete(ctx, vault.path(in.ID, missingName)))
		case in.exists() && !r.isStranger(ctx, vault, v, in.ID.Cluster):
		case in.exists() || in.deleted:
			// An export cannot tell strangers from relatives if one of the two clusters is of an earlier release.
			err = errors.Join(err, records.Unwatch(ctx, in.ID.String()))
		default:
			r.noteMissing(ctx, vault, in)
		}
	}
	for _, in := range stored {
		// An earlier release's export leaves no note.
		if lists(watched, in.ID) || !in.Exported || !in.hasParts() || in.deleted || r.isStranger(ctx, vault, v, in.ID.Cluster) {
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
	if stranger, known := r.strangers[cluster]; known {
		return stranger
	}
	var lineage uint32
	if r.shard.Inspect(ctx, func(c *catalog.Catalog) { lineage = c.Incarnations()[0] }) != nil {
		return false
	}
	family := FamilyOf(r.genesis, r.id, r.open)(v.settings, lineage)
	stranger, err := vault.records(r.genesis.GetClusterId()).IsStranger(ctx, r.id, cluster, family)
	if err == nil {
		r.strangers[cluster] = stranger
	}
	return stranger && err == nil
}

// giveUpWatched forgets those that a listing lacks.
func (v *Vault) giveUpWatched(ctx context.Context, cluster uint64, stored []Info) error {
	missable, err := v.missable(ctx, cluster, stored)
	for _, in := range missable {
		if err == nil && !in.exists() {
			err = v.forget(ctx, cluster, in.ID)
		}
	}
	return err
}

// forget removes a cluster's notes of a backup.
func (v *Vault) forget(ctx context.Context, cluster uint64, id ID) error {
	return errors.Join(v.delete(ctx, v.path(id, missingName)), v.records(cluster).Unwatch(ctx, id.String()))
}
