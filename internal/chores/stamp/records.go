package stamp

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// An override or a restore goes back to an older catalog. If that forgot an export, the cluster would delete files which
// another has imported. If it forgot a revocation, a leaked credential would work again. So each is also an empty object:
//
//	ROOT/exports/CLUSTER/SHARD/TABLE_ID-HASH   the hash is of the table's name, since a lost id is issued again
//	ROOT/revocations/CLUSTER/HASH              the hash is of the credential's digest
//	ROOT/lineages/INCARNATION                  a cluster with this first incarnation, or one restored from it, uses the root
//
// The call that exports or revokes writes the object before it answers, and a shard writes it again if the store loses it.
// A shard takes them back into its catalog only after it has lost history.

const (
	stampsFolder      = "stamps"
	exportsFolder     = "exports"
	revocationsFolder = "revocations"
	parallelRecords   = 16
)

// IsRecord reports whether a path is in one of this package's folders under a root.
func IsRecord(root, object string) bool {
	rest, underRoot := strings.CutPrefix(object, root+"/")
	folder, _, _ := strings.Cut(rest, "/")
	return underRoot && slices.Contains([]string{stampsFolder, exportsFolder, revocationsFolder, "lineages"}, folder)
}

// Records are one cluster's exports and revocations in a store.
type Records struct {
	Store   Store
	Root    string
	Cluster uint64
}

func (r Records) exports(shard uint32) string {
	return fmt.Sprintf("%s/%s/%016x/%d/", r.Root, exportsFolder, r.Cluster, shard)
}

func (r Records) revocations() string {
	return fmt.Sprintf("%s/%s/%016x/", r.Root, revocationsFolder, r.Cluster)
}

func (r Records) lineage(firstIncarnation uint32) string {
	return fmt.Sprintf("%s/lineages/%08x", r.Root, firstIncarnation)
}

func exportName(id uint64, table string) string {
	return fmt.Sprintf("%d-%016x", id, xxhash.Sum64String(table))
}

func revocationName(c *tampv1.Credential) string {
	return fmt.Sprintf("%016x", xxhash.Sum64(c.GetDigest()))
}

// NoteExport makes the store say whether a table is exported, as the table does. An operator who ends an export says that
// nothing needs the table's files, so related clusters' records of it go too. One that still runs writes its own again.
func (r Records) NoteExport(ctx context.Context, table *tampv1.Table) error {
	shard, name := rules.ShardOfTableID(catalog.TableID(table.GetId())), exportName(table.GetId(), table.GetSpec().GetName())
	paths := []string{r.exports(shard) + name}
	if table.GetExported() {
		return putEmpty(ctx, r.Store, paths[0])
	}
	relatives, err := r.relatives(ctx, exportsFolder, shard)
	for _, other := range relatives {
		if other.proven {
			paths = append(paths, other.exports(shard)+name)
		}
	}
	failed := r.Store.Delete(ctx, paths)
	for _, record := range paths {
		err = errors.Join(err, failed[record])
	}
	return err
}

// HasExport reports whether the store has the record of a table's export.
func (r Records) HasExport(ctx context.Context, table *tampv1.Table) (bool, error) {
	shard := rules.ShardOfTableID(catalog.TableID(table.GetId()))
	page, err := r.Store.List(ctx, r.exports(shard)+exportName(table.GetId(), table.GetSpec().GetName()), "")
	return len(page) > 0, err
}

// NoteRevocation makes the store say that a credential is revoked.
func (r Records) NoteRevocation(ctx context.Context, c *tampv1.Credential) error {
	return putEmpty(ctx, r.Store, r.revocations()+revocationName(c))
}

// Lineages counts the clusters that have used a root. One that was restored counts with the one that it came from.
func Lineages(ctx context.Context, store Store, root string) (n int, err error) {
	err = store.Walk(ctx, root+"/lineages/", func(s3store.Entry) { n++ })
	return n, err
}

// A fact is something that the catalog and the store should both know: a table's export, or a credential's revocation.
type fact struct {
	name      string
	inCatalog bool
	// recall adds the fact to the step, for a catalog that has forgotten it.
	recall func()
}

// reconcile gives the store the facts that only the catalog has, as after an upgrade, a move or a rollback. After a loss
// of history it also adds to the step those that only the store has.
func (s *Stamper) reconcile(ctx context.Context, v view, step *wire.StampStep) error {
	store, err := s.open(v.settings.GetStore())
	if err != nil {
		return err
	}
	var exports, revocations []fact
	from := origin{lineage: v.firstIncarnation}
	err = s.shard.Read(ctx, func(c *catalog.Catalog) {
		if s.genesis.GetRestoredFrom() != "" {
			from.inherited = c.LastCounter()
		}
		for t := range c.TablesAfter(0) {
			if id := t.ID(); v.lostHistory || t.Exported() {
				exports = append(exports, fact{exportName(uint64(id), t.Spec().GetName()), t.Exported(), func() { step.Exported = append(step.Exported, uint64(id)) }})
			}
		}
		for _, credential := range c.Credentials().GetCredentials() {
			if v.lostHistory || credential.Revoked && s.id == catalog.CredentialShard {
				revocations = append(revocations, fact{revocationName(credential), credential.Revoked, func() {
					step.RevokedDigests = append(step.RevokedDigests, credential.Digest)
				}})
			}
		}
	})
	if err != nil {
		return err
	}
	own, family := s.records(store, v), s.Family(v.settings, v.firstIncarnation)
	if err := own.noteOrigin(ctx, s.id, from, family); err != nil {
		return err
	}
	if err := s.meet(ctx, own, family); err != nil {
		return err
	}
	if s.id == catalog.BackupShard && family.Parent != 0 && !v.everStamped {
		if err := own.inheritWatched(ctx, family.Parent); err != nil {
			return err
		}
	}
	if err := s.share(ctx, own, v, exports, exportsFolder, func(r Records) string { return r.exports(s.id) }); err != nil {
		return err
	}
	if err := s.share(ctx, own, v, revocations, revocationsFolder, Records.revocations); err != nil {
		return err
	}
	if s.reconciledAt = s.env.Now(); s.id != catalog.BackupShard || v.current {
		return nil
	}
	return putEmpty(ctx, store, own.lineage(v.firstIncarnation))
}

// share reconciles the facts of one kind, which the store keeps in a folder for each cluster.
func (s *Stamper) share(ctx context.Context, own Records, v view, facts []fact, kind string, folderOf func(Records) string) error {
	if len(facts) == 0 {
		return nil
	}
	clusters := []relative{{Records: own}}
	// A restored cluster reads its relatives' records once, and from then on has its own.
	if v.lostHistory && !v.everStamped && s.genesis.GetRestoredFrom() != "" {
		relatives, err := own.forebears(ctx, kind, s.id, s.Family(v.settings, v.firstIncarnation))
		if err != nil {
			return err
		}
		clusters = append(clusters, relatives...)
	}
	stored, known := map[string]bool{}, map[string]bool{}
	for _, r := range clusters {
		err := own.Store.Walk(ctx, folderOf(r.Records), func(object s3store.Entry) { stored[object.Path], known[path.Base(object.Path)] = true, true })
		if err != nil {
			return err
		}
	}
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(s.env.Parallel(parallelRecords))
	for _, f := range facts {
		forgotten := v.lostHistory && !f.inCatalog && known[f.name]
		if forgotten {
			f.recall()
		}
		if record := folderOf(own) + f.name; (forgotten || f.inCatalog) && !stored[record] {
			writes.Go(func() error { return putEmpty(ctx, own.Store, record) })
		}
	}
	return writes.Wait()
}
