package backup

import (
	"context"

	"github.com/quarrystone/tamp/internal/chores/stamp"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// FamilyOf returns what tells a shard of its descent.
func FamilyOf(genesis *tampv1.Genesis, shard uint32, open func(*tampv1.Settings) (*Vault, error)) func(*tampv1.Settings, uint32) stamp.Family {
	// A cluster that was not restored has none.
	source, _ := ParseID(genesis.GetRestoredFrom())
	return func(settings *tampv1.Settings, lineage uint32) stamp.Family {
		return stamp.Family{Lineage: lineage, Parent: source.Cluster, Source: source.Number, Backups: func(ctx context.Context) (backups []stamp.Backup, err error) {
			vault, err := open(settings)
			if err != nil {
				return nil, err
			}
			stored, err := vault.List(ctx)
			for _, in := range stored {
				backups = append(backups, stamp.Backup{Cluster: in.ID.Cluster, Number: in.ID.Number, RestoredAs: in.RestoredAs, Related: func(ctx context.Context) (bool, error) {
					// A restore keeps the number of shards.
					if in.parts > 0 && in.Shards != genesis.GetShards() {
						return false, nil
					}
					saved, err := vault.Load(ctx, in, shard)
					return err == nil && saved.Incarnations()[0] == lineage, err
				}})
			}
			return backups, err
		}}
	}
}
