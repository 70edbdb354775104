package catalog

// This file is all that the catalog knows of level 0: how that level's snapshots differ from today's. They come
// from old backups, and from package level0 when a shard's level rises. A message's new field needs nothing here,
// as long as its zero value is right for old data. A packed record that changes is converted here.

// levelZeroVersion starts a snapshot of level 0.
const levelZeroVersion = 1

// runs returns a snapshot's page of packed runs in today's form.
func (r *snapshotReader) runs(packed string) string {
	return packed
}
