package stamp

import (
	"context"
	"fmt"
	"math"
	"strings"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/s3store"
)

// Clusters are related if restores lead to both from one first cluster. They name some of the same files, so each heeds
// the others' exports. Unrelated clusters may share a root too, and have tables of the same ids and names. So each shard
// leaves its origin beside its stamps:
//
//	ROOT/stamps/CLUSTER/SHARD/origin-INCARNATION-COUNTER

// An origin says where a cluster's shard comes from.
type origin struct {
	// The shard's first incarnation, which is the same in related clusters.
	lineage uint32
	// The shard has no file with a later token from a cluster that it descends from.
	inherited uint64
}

const originFormat = "origin-%08x-%d"

func (r Records) stamps(shard uint32) string {
	return fmt.Sprintf("%s/stamps/%016x/%d/", r.Root, r.Cluster, shard)
}

// origin finds none for a cluster of an earlier release.
func (r Records) origin(ctx context.Context, shard uint32) (o origin, found bool, err error) {
	err = r.Store.Walk(ctx, r.stamps(shard)+"origin-", func(object s3store.Entry) {
		var parsed origin
		if _, err := fmt.Sscanf(strings.TrimPrefix(object.Path, r.stamps(shard)), originFormat, &parsed.lineage, &parsed.inherited); err == nil {
			o, found = parsed, true
		}
	})
	return o, found, err
}

// noteOrigin leaves an origin that is there, since a later one could only be less exact.
func (r Records) noteOrigin(ctx context.Context, shard uint32, o origin) error {
	if _, found, err := r.origin(ctx, shard); found || err != nil {
		return err
	}
	return putEmpty(ctx, r.Store, r.stamps(shard)+fmt.Sprintf(originFormat, o.lineage, o.inherited))
}

// A relative is another cluster that may name this one's files.
type relative struct {
	Records
	inherited uint64
	// proven is false if either origin is unknown, so that it may be a stranger.
	proven bool
}

// relatives returns those that have exports, or revocations. A cluster of unknown origin counts as one that may have inherited anything.
func (r Records) relatives(ctx context.Context, kind string, shard uint32) (found []relative, err error) {
	clusters, err := r.othersWith(ctx, kind)
	if err != nil || len(clusters) == 0 {
		return nil, err
	}
	own, knowsOwn, err := r.origin(ctx, shard)
	if err != nil {
		return nil, err
	}
	for _, other := range clusters {
		switch theirs, known, err := other.origin(ctx, shard); {
		case err != nil:
			return nil, err
		case !known || !knowsOwn:
			found = append(found, relative{other, math.MaxUint64, false})
		case theirs.lineage == own.lineage:
			found = append(found, relative{other, theirs.inherited, true})
		}
	}
	return found, nil
}

// othersWith returns the other clusters that have records of a kind. It asks for one page of each, at most.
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
			e := Export{Path: object.Path, Through: other.inherited}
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
