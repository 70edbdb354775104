package stamp

import (
	"context"
	"strings"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/s3store"
)

// The catalog may have no hold for a related cluster's exported backup. So that one is missed if it goes, it is noted:
//
//	ROOT/stamps/CLUSTER/0/watched-BACKUP

func (r Records) watched() string { return r.stamps(catalog.BackupShard) + "watched-" }

// Watch notes a backup, by its id.
func (r Records) Watch(ctx context.Context, backup string) error {
	return putEmpty(ctx, r.Store, r.watched()+backup)
}

// Unwatch removes the note.
func (r Records) Unwatch(ctx context.Context, backup string) error {
	return r.Store.Delete(ctx, []string{r.watched() + backup})[r.watched()+backup]
}

// Watched returns the ids of the backups that are noted.
func (r Records) Watched(ctx context.Context) (backups []string, err error) {
	err = r.Store.Walk(ctx, r.watched(), func(object s3store.Entry) { backups = append(backups, strings.TrimPrefix(object.Path, r.watched())) })
	return backups, err
}

// Inherited returns the last token of a shard's files that the cluster may have from one that it descends from, which is any if nothing says.
func (r Records) Inherited(ctx context.Context, shard uint32) (uint64, error) {
	o, found, err := r.origin(ctx, shard)
	if !found {
		return anyToken, err
	}
	return o.inherited, err
}
