package stamp

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/s3store"
)

// Clusters are related if restores lead to both from one first cluster. They name some of the same files, so each heeds
// the others' exports. Unrelated clusters may share a root too, and have tables of the same ids and names. So each shard
// leaves its origin beside its stamps:
//
//	ROOT/stamps/CLUSTER/SHARD/origin-INCARNATION-COUNTER-BACKUP

// An origin says where a cluster's shard comes from.
type origin struct {
	// The shard's first incarnation, which is the same in related clusters.
	lineage uint32
	// The shard has no file with a later token from a cluster that it descends from.
	inherited uint64
	// For a restored cluster, the number of the newest backup under the root when it began.
	newestBackup uint64
}

const (
	originFormat = "origin-%08x-%d-%d"
	anyToken     = math.MaxUint64
)

func (r Records) stamps(shard uint32) string {
	return fmt.Sprintf("%s/stamps/%016x/%d/", r.Root, r.Cluster, shard)
}

// origin finds none for a cluster of an earlier release.
func (r Records) origin(ctx context.Context, shard uint32) (o origin, found bool, err error) {
	err = r.Store.Walk(ctx, r.stamps(shard)+"origin-", func(object s3store.Entry) {
		var parsed origin
		if _, err := fmt.Sscanf(strings.TrimPrefix(object.Path, r.stamps(shard)), originFormat, &parsed.lineage, &parsed.inherited, &parsed.newestBackup); err == nil {
			o, found = parsed, true
		}
	})
	return o, found, err
}

// noteOrigin leaves an origin that is there, since a later one could only be less exact.
func (r Records) noteOrigin(ctx context.Context, shard uint32, o origin, family Family) error {
	if _, found, err := r.origin(ctx, shard); found || err != nil {
		return err
	}
	if family.Parent != 0 {
		backups, err := family.Backups(ctx)
		if err != nil {
			return err
		}
		for _, b := range backups {
			o.newestBackup = max(o.newestBackup, b.Number)
		}
	}
	return putEmpty(ctx, r.Store, r.stamps(shard)+fmt.Sprintf(originFormat, o.lineage, o.inherited, o.newestBackup))
}

// A relative is another cluster that may name this one's files.
type relative struct {
	Records
	origin
	// proven is false if it may be a stranger.
	proven bool
}

// relatives returns those that have exports, or revocations. A cluster of which nothing is known counts as one that may have inherited anything.
func (r Records) relatives(ctx context.Context, kind string, shard uint32) (found []relative, err error) {
	clusters, err := r.othersWith(ctx, kind)
	if err != nil || len(clusters) == 0 {
		return nil, err
	}
	own, knowsOwn, err := r.origin(ctx, shard)
	if err != nil {
		return nil, err
	}
	met, err := r.meetings(ctx, shard)
	if err != nil {
		return nil, err
	}
	for _, other := range clusters {
		meeting, hasMet := met[other.Cluster]
		switch theirs, known, err := other.origin(ctx, shard); {
		case err != nil:
			return nil, err
		case known && knowsOwn:
			if theirs.lineage == own.lineage {
				found = append(found, relative{other, theirs, true})
			}
		case !hasMet:
			found = append(found, relative{other, origin{inherited: anyToken}, false})
		case meeting.kinship != unrelated:
			found = append(found, relative{other, origin{inherited: meeting.counter}, meeting.kinship == related})
		}
	}
	return found, nil
}

// forebears returns the relatives whose records of a kind a restored cluster takes for its own. Its parent is not enough,
// since a backup may have been restored before. It leaves out a drill that was cleared away: one that began before the
// backup was made, so that the parent went on beside it, and of which no backup knows any more.
func (r Records) forebears(ctx context.Context, kind string, shard uint32, family Family) ([]relative, error) {
	relatives, err := r.relatives(ctx, kind, shard)
	if err != nil || len(relatives) == 0 {
		return nil, err
	}
	backups, err := family.Backups(ctx)
	return slices.DeleteFunc(relatives, func(other relative) bool {
		cleared := other.cleared(family.Source, backups)
		// A stranger may have a table of the same id and name, but no credential of the same digest. The files of its export are held anyway.
		return other.Cluster != family.Parent && (cleared || kind == exportsFolder && !other.proven)
	}), err
}

func (r relative) cleared(before uint64, backups []Backup) bool {
	return r.newestBackup < before && !slices.ContainsFunc(backups, func(b Backup) bool { return b.knows(r.Cluster) })
}

// WasCleared reports whether the cluster began before the backup of this number was made, and no backup knows of it any more.
func (r Records) WasCleared(ctx context.Context, before uint64, backups []Backup) (bool, error) {
	from, _, err := r.origin(ctx, catalog.BackupShard)
	return err == nil && relative{Records: r, origin: from}.cleared(before, backups), err
}

// othersWith returns the other clusters that have objects in one of this package's folders. It asks for one page of each, at most.
func (r Records) othersWith(ctx context.Context, kind string) (others []Records, err error) {
	folder := r.Root + "/" + kind + "/"
	for after := ""; ; {
		page, err := r.Store.List(ctx, folder, after)
		if err != nil {
			return nil, err
		}
		for _, object := range page {
			if object.Path <= after {
				continue
			}
			other := r
			if _, err := fmt.Sscanf(strings.TrimPrefix(object.Path, folder), "%016x/", &other.Cluster); err != nil {
				after = object.Path
				continue
			}
			// A '0' follows '/'.
			after = max(object.Path, fmt.Sprintf("%s%016x0", folder, other.Cluster))
			if other.Cluster != r.Cluster {
				others = append(others, other)
			}
		}
		if len(page) < s3store.PageSize {
			return others, nil
		}
	}
}

// An Export is a related cluster's export of a table.
type Export struct {
	// Path is its record.
	Path  string
	Table catalog.TableID
	// Of the files that the reader's own cluster wrote, it names none with a later token.
	Through uint64
	// Proven is false if the cluster may be a stranger, so that ending the table's export leaves the record.
	Proven bool
}

// Of reports whether it is the export of this table, and not of another that has the same id in the other cluster.
func (e Export) Of(t *catalog.Table) bool {
	return t != nil && strings.HasSuffix(e.Path, "/"+exportName(uint64(t.ID()), t.Spec().GetName()))
}

// RelatedExports returns the exports that related clusters have made from one shard.
func (r Records) RelatedExports(ctx context.Context, shard uint32) (exports []Export, err error) {
	relatives, err := r.relatives(ctx, exportsFolder, shard)
	for _, other := range relatives {
		err := r.Store.Walk(ctx, other.exports(shard), func(object s3store.Entry) {
			e := Export{Path: object.Path, Through: other.inherited, Proven: other.proven}
			if _, err := fmt.Sscanf(strings.TrimPrefix(e.Path, other.exports(shard)), "%d-", &e.Table); err == nil {
				exports = append(exports, e)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return exports, err
}

// NewRelatedExports is RelatedExports for every shard. It passes over the records that are in seen, and adds the others there.
// Commits may be waiting for it, so it asks nothing about a shard that has no new record.
func (r Records) NewRelatedExports(ctx context.Context, seen map[string]bool) ([]Export, error) {
	others, err := r.othersWith(ctx, exportsFolder)
	fresh, shards := map[string]bool{}, map[uint32]bool{}
	for _, other := range others {
		folder := fmt.Sprintf("%s/%s/%016x/", r.Root, exportsFolder, other.Cluster)
		err = errors.Join(err, r.Store.Walk(ctx, folder, func(object s3store.Entry) {
			var shard uint32
			if _, err := fmt.Sscanf(strings.TrimPrefix(object.Path, folder), "%d/", &shard); err == nil && !seen[object.Path] {
				fresh[object.Path], shards[shard] = true, true
			}
		}))
	}
	if err != nil {
		return nil, err
	}
	found := make([][]Export, len(shards))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelRecords)
	for i, shard := range slices.Sorted(maps.Keys(shards)) {
		reads.Go(func() (err error) {
			found[i], err = r.RelatedExports(ctx, shard)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	exports := slices.DeleteFunc(slices.Concat(found...), func(e Export) bool { return seen[e.Path] })
	maps.Copy(seen, fresh)
	return exports, nil
}

// Deleting the backup that a cluster was restored from says that only one of it and its parent can run again.
// If that backup must stay for an export, a note says so:
//
//	ROOT/stamps/CLUSTER/parted

func (r Records) parted() string { return fmt.Sprintf("%s/stamps/%016x/parted", r.Root, r.Cluster) }

// NoteParted leaves that note, for a restored cluster.
func (r Records) NoteParted(ctx context.Context) error { return putEmpty(ctx, r.Store, r.parted()) }

// HasParted reports whether the store has that note.
func (r Records) HasParted(ctx context.Context) (bool, error) {
	page, err := r.Store.List(ctx, r.parted(), "")
	return len(page) > 0, err
}
