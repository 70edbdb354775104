package onebox

import (
	"context"
	"maps"

	"github.com/quarrystone/tamp/s3store"
)

// KeepsDeleted implements erasure.Store.
func (s *Store) KeepsDeleted(context.Context) (keeps string, _ error) {
	s.Edit(func(Disk) {
		if s.versions != nil {
			keeps = "old versions, since the bucket has versioning"
		}
	})
	return keeps, nil
}

// ExpireVersions ends all old versions. From the first call on, the store keeps one of each object that is deleted.
func (s *Store) ExpireVersions() { s.Edit(func(Disk) { s.versions = Disk{} }) }

// shownTo returns what a listing sees.
func (s *Store) shownTo(ctx context.Context, d Disk) Disk {
	if !s3store.ListsOldVersions(ctx) {
		return d
	}
	all := maps.Clone(d)
	maps.Copy(all, s.versions)
	return all
}
