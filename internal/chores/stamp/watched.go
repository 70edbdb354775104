package stamp

import (
	"context"
	"errors"
	"strings"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/s3store"
)

// An exported backup may go from the store with its mark, or lose just that, and a related cluster has no hold for it. So the
// export leaves a note, outside the backup's folder, for each cluster that could delete its files:
//
//	ROOT/stamps/CLUSTER/0/watched-BACKUP

func (r Records) watched() string { return r.stamps(catalog.BackupShard) + "watched-" }

// Watch notes a backup, by its id.
func (r Records) Watch(ctx context.Context, backup string) error {
	return putEmpty(ctx, r.Store, r.watched()+backup)
}

// WatchEverywhere notes one of the cluster's backups, for it and for each cluster that may be related.
func (r Records) WatchEverywhere(ctx context.Context, backup string) error {
	// A cluster that is restored meanwhile is listed below, or inherits this one.
	if err := r.Watch(ctx, backup); err != nil {
		return err
	}
	kin, err := r.Kin(ctx)
	for _, other := range kin {
		err = errors.Join(err, other.Watch(ctx, backup))
	}
	return err
}

// Kin returns the other clusters that may be related, whether or not they can ever run again.
func (r Records) Kin(ctx context.Context) (kin []Records, err error) {
	others, err := r.othersWith(ctx, stampsFolder)
	for _, other := range others {
		stranger, otherErr := r.OriginsDiffer(ctx, other.Cluster)
		if otherErr == nil && !stranger {
			kin = append(kin, other)
		}
		err = errors.Join(err, otherErr)
	}
	return kin, err
}

// UnwatchEverywhere removes every cluster's note of a backup.
func (r Records) UnwatchEverywhere(ctx context.Context, backup string) error {
	others, err := r.othersWith(ctx, stampsFolder)
	var notes []string
	for _, cluster := range append(others, r) {
		notes = append(notes, cluster.watched()+backup)
	}
	failed := r.Store.Delete(ctx, notes)
	for _, note := range notes {
		err = errors.Join(err, failed[note])
	}
	return err
}

// inheritWatched gives a restored cluster the notes of the one that it came from.
func (r Records) inheritWatched(ctx context.Context, parent uint64) error {
	backups, err := Records{r.Store, r.Root, parent}.Watched(ctx)
	for _, backup := range backups {
		err = errors.Join(err, r.Watch(ctx, backup))
	}
	return err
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
