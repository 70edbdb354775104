package backup

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// NoteForgotten returns what shard 0 does after an override: it notes the backups of the history that was lost.
func NoteForgotten(genesis *tampv1.Genesis, shard Shard, open func(*tampv1.Settings) (*Vault, error)) func(context.Context) error {
	return func(ctx context.Context) error {
		var v view
		var incarnation uint32
		if err := shard.Read(ctx, func(c *catalog.Catalog) { v.take(c); incarnation = c.Incarnation() }); err != nil {
			return err
		}
		vault, err := open(v.settings)
		if err != nil {
			return err
		}
		stored, err := vault.List(ctx)
		if err != nil {
			return err
		}
		lost := slices.DeleteFunc(stored, func(in Info) bool {
			return in.ID.Cluster != genesis.GetClusterId() || in.ID.Number <= v.Last || !in.Complete()
		})
		if len(lost) == 0 {
			return nil
		}
		// One that had outlived its count may have been put back. The lost history may have kept more, as its newest backup shows.
		var registered []*wire.BackupHold
		if newest, err := vault.Load(ctx, lost[len(lost)-1], catalog.BackupShard); err == nil {
			registered = newest.Backups().GetHolds()
		}
		for i, in := range lost {
			if len(lost)-i <= int(v.settings.GetBackupsKept()) || slices.ContainsFunc(registered, func(h *wire.BackupHold) bool { return IDOf(h) == in.ID }) {
				err = errors.Join(err, vault.records(in.ID.Cluster).NoteForgotten(ctx, incarnation, in.ID.Number))
			}
		}
		return err
	}
}

// expireForgotten removes each backup that an override forgot, once as many later ones exist as are kept.
func (r *registrar) expireForgotten(ctx context.Context, vault *Vault, v view, stored []Info) error {
	var incarnations []uint32
	if err := r.shard.Inspect(ctx, func(c *catalog.Catalog) { incarnations = c.Incarnations() }); err != nil || len(incarnations) == 1 {
		return err
	}
	complete := map[ID]Info{}
	for _, in := range stored {
		if in.Complete() {
			complete[in.ID] = in
		}
	}
	notes, err := vault.records(r.genesis.GetClusterId()).Forgotten(ctx, incarnations)
	for _, note := range slices.Sorted(maps.Keys(notes)) {
		in, exists := complete[ID{Cluster: r.genesis.GetClusterId(), Number: notes[note]}]
		if !exists {
			err = errors.Join(err, vault.delete(ctx, note))
			continue
		}
		later := slices.DeleteFunc(slices.Clone(v.Holds), func(h *wire.BackupHold) bool {
			id := IDOf(h)
			return h.State != wire.BackupState_BACKUP_STATE_COMPLETE || id.Cluster != in.ID.Cluster || id.Number <= in.ID.Number || !complete[id].Complete()
		})
		if len(later) >= int(v.settings.GetBackupsKept()) {
			gone, expireErr := vault.expire(ctx, in, r.stamper.Check)
			if err = errors.Join(err, expireErr); gone && expireErr == nil {
				err = errors.Join(err, vault.delete(ctx, note))
			}
		}
	}
	return err
}
