package stamp

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/s3store"
)

// A cluster of an earlier release has left no origin. When a shard first sees one that has exports, it works out from the
// rest of the store whether they are related. Backups will expire, so it keeps the answer:
//
//	ROOT/stamps/CLUSTER/SHARD/met-OTHER-KINSHIP-COUNTER

// A Family is what a shard knows of its descent.
type Family struct {
	// Lineage is the shard's first incarnation.
	Lineage uint32
	// The cluster and the number of the backup that its cluster was restored from, or 0.
	Parent, Source uint64
	// Backups lists those of every cluster under the root, oldest first.
	Backups func(context.Context) ([]Backup, error)
}

// A Backup is what one shows of its clusters' descent.
type Backup struct {
	Cluster, Number uint64
	// The ids of the clusters that were restored from it, as 16 digits each.
	RestoredAs []string
	// Related reads it, and reports whether it has the shard's lineage.
	Related func(context.Context) (bool, error)
}

func (b Backup) knows(cluster uint64) bool {
	return b.Cluster == cluster || slices.Contains(b.RestoredAs, fmt.Sprintf("%016x", cluster))
}

// The values are stored.
type kinship uint8

const (
	undecided kinship = iota
	related
	unrelated
)

func kinshipIf(same bool) kinship {
	if same {
		return related
	}
	return unrelated
}

type meeting struct {
	kinship kinship
	// The other cluster had begun by the time of this token, so it names no later file of the shard's own.
	counter uint64
}

const meetingFormat = "met-%016x-%d-%d"

func (r Records) meetings(ctx context.Context, shard uint32) (map[uint64]meeting, error) {
	met := map[uint64]meeting{}
	return met, r.Store.Walk(ctx, r.stamps(shard)+"met-", func(object s3store.Entry) {
		var cluster uint64
		var m meeting
		if _, err := fmt.Sscanf(strings.TrimPrefix(object.Path, r.stamps(shard)), meetingFormat, &cluster, &m.kinship, &m.counter); err == nil {
			met[cluster] = m
		}
	})
}

// meet keeps what can be known of each cluster that has exports and no origin, unless it has met that one before.
func (s *Stamper) meet(ctx context.Context, own Records, family Family) error {
	relatives, err := own.relatives(ctx, exportsFolder, s.id)
	if err != nil {
		return err
	}
	for _, other := range relatives {
		if other.proven || other.inherited != anyToken {
			continue
		}
		var m meeting
		if m.kinship, err = own.kinship(ctx, s.id, other.Cluster, family); err != nil {
			return err
		}
		if err := s.shard.Read(ctx, func(c *catalog.Catalog) { m.counter = c.LastCounter() }); err != nil {
			return err
		}
		if err := putEmpty(ctx, own.Store, own.stamps(s.id)+fmt.Sprintf(meetingFormat, other.Cluster, m.kinship, m.counter)); err != nil {
			return err
		}
	}
	return nil
}

// IsStranger reports whether the store shows that another cluster is not related.
func (r Records) IsStranger(ctx context.Context, shard uint32, cluster uint64, family Family) (bool, error) {
	k, err := r.kinship(ctx, shard, cluster, family)
	return k == unrelated, err
}

func (r Records) kinship(ctx context.Context, shard uint32, cluster uint64, family Family) (kinship, error) {
	if cluster == r.Cluster || cluster == family.Parent {
		return related, nil
	}
	if theirs, known, err := (Records{r.Store, r.Root, cluster}).origin(ctx, shard); known || err != nil {
		return kinshipIf(theirs.lineage == family.Lineage), err
	}
	backups, err := family.Backups(ctx)
	if err != nil {
		return undecided, err
	}
	for _, b := range slices.Backward(backups) {
		if !b.knows(cluster) {
			continue
		}
		if b.knows(r.Cluster) || b.Cluster == family.Parent {
			return related, nil
		}
		// One that cannot be read shows nothing.
		if same, err := b.Related(ctx); err == nil {
			return kinshipIf(same), nil
		}
	}
	if alone, err := r.hasOwnLineage(ctx, cluster); !alone || err != nil {
		return undecided, err
	}
	return unrelated, nil
}

// hasOwnLineage reports whether a cluster with no origin is related to no other. Every lineage has a cluster. So if there are as
// many lineages that no origin names as clusters that have none, each of those clusters has one to itself.
func (r Records) hasOwnLineage(ctx context.Context, cluster uint64) (bool, error) {
	unnamed := map[string]bool{}
	if err := r.Store.Walk(ctx, r.Root+"/lineages/", func(object s3store.Entry) { unnamed[object.Path] = true }); err != nil {
		return false, err
	}
	clusters, err := r.othersWith(ctx, stampsFolder)
	if err != nil {
		return false, err
	}
	unknown := map[uint64]bool{cluster: true}
	for _, c := range append(clusters, r) {
		switch o, known, err := c.origin(ctx, catalog.BackupShard); {
		case err != nil:
			return false, err
		case !known:
			unknown[c.Cluster] = true
		case c.Cluster == cluster:
			// It is of this release, and its other shards will leave theirs.
			return false, nil
		default:
			delete(unnamed, r.lineage(o.lineage))
		}
	}
	return len(unnamed) >= len(unknown), nil
}
