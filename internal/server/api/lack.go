package api

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/collector"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A move is a change of the store's address. The new store is looked at twice, the second time while commits wait.
type move struct {
	from, to *tampv1.Settings
	checked  map[uint64]tableVersion
	// The records of other clusters' exports that were looked at.
	checkedExports     map[string]bool
	again, mayBeCopied bool
	// The old store has not answered, which may be the reason for the move.
	oldIsDown bool
}

// findLack says why a store will not do, or returns "". The cluster takes what its store lacks for lost: it would
// quarantine the tables' runs, which moving back would not undo.
func (s *Service) findLack(ctx context.Context, m *move) (string, error) {
	endpoint := m.to.Store.Endpoint
	store, err := s3store.Open(m.to.Store)
	if err != nil {
		return err.Error(), nil //nolint:nilerr // It is the caller's mistake.
	}
	defer store.Close()
	cannot := func(err error) (string, error) {
		return fmt.Sprintf("cannot look in %s: %v", endpoint, err), statusOfFault(ctx.Err())
	}
	// What the cluster has is read first, since the new address may lead to the same store, in which backups go on.
	overview, err := s.Overview(ctx, &tampv1.OverviewRequest{})
	if err != nil {
		return "", err
	}
	vault, present := backup.NewVault(store, m.to), s.presentBackups(ctx, m)
	stored, err := vault.List(ctx)
	if err != nil {
		return cannot(err)
	}
	for shard := range s.node.Genesis().GetShards() {
		sizes, err := s.liveFiles(ctx, shard, m.checked)
		if err != nil {
			return "", err
		}
		missing, err := collector.Missing(ctx, chores.Machine{}, store, sizes)
		if err != nil {
			return cannot(err)
		}
		if len(missing) > 0 {
			return fmt.Sprintf("%s lacks files of the tables, such as %s", endpoint, missing[0]), nil
		}
	}
	lack := s.lackOfNewest(overview.GetShards(), stored)
	if lack == "" {
		lack, err = vault.LackOfBackups(ctx, present, stored)
	}
	if lack == "" && err == nil && m.oldIsDown {
		lack, err = s.lackOfHeld(ctx, vault)
	}
	// Commits wait for the second look, and change no backup.
	if lack == "" && err == nil && !m.again {
		lack, err = vault.LackOfFiles(ctx, s.node.Genesis(), stored)
	}
	if lack == "" && err == nil && !m.oldIsDown {
		lack, err = s.lackOfExports(ctx, m, store, overview.GetShards())
	}
	switch {
	case err != nil:
		return cannot(err)
	case lack != "":
		return endpoint + " lacks " + lack, nil
	}
	m.mayBeCopied = s.mayBeCopied(ctx, overview)
	// This comes last, since an operator who overrules it skips every other check too.
	if lack = s.prepareStore(ctx, m, store); lack == "" && m.oldIsDown {
		if lack, err = s.doubtOfExports(ctx, m, store); err != nil {
			return cannot(err)
		}
	}
	return lack, statusOfFault(ctx.Err())
}

// doubtOfExports objects to a related cluster's export that the new store has a record of, since only the old one could say which its files are.
func (s *Service) doubtOfExports(ctx context.Context, m *move, store *s3store.Store) (string, error) {
	records := stamp.Records{Store: store, Root: m.to.GetRoot(), Cluster: s.node.Genesis().GetClusterId()}
	exports, err := records.NewRelatedExports(ctx, m.checkedExports)
	if len(exports) == 0 {
		return "", err
	}
	return fmt.Sprintf("%s may lack files of a table that a related cluster has exported, as %s records, and the present store does not answer to say which; "+
		"bring that back, or look for the manifest's files yourself", m.to.Store.Endpoint, exports[0].Path), nil
}

// lackOfExports looks for the files of the tables that related clusters have exported. Only those clusters know which they are,
// so it takes all that the old store has in such a table's folders, but for what this cluster wrote after the two parted.
func (s *Service) lackOfExports(ctx context.Context, m *move, store *s3store.Store, shards []*tampv1.ShardStatus) (string, error) {
	old, err := s.OpenStore(m.from.GetStore())
	if err != nil {
		return "", err
	}
	records := stamp.Records{Store: old, Root: m.from.GetRoot(), Cluster: s.node.Genesis().GetClusterId()}
	exports, err := records.NewRelatedExports(ctx, m.checkedExports)
	if err != nil || len(exports) == 0 {
		return "", err
	}
	through, own := map[catalog.TableID]uint64{}, map[uint32]bool{}
	for _, e := range exports {
		through[e.Table] = max(through[e.Table], e.Through)
	}
	for _, shard := range shards {
		own[shard.GetIncarnation()] = true
	}
	sizes := map[string]uint64{}
	err = old.Walk(ctx, records.Root+"/", func(object s3store.Entry) {
		name, named := rules.ParsePath(records.Root, object.Path)
		if last, exported := through[name.Table]; named && exported && (!own[name.Incarnation] || name.Counter <= last) {
			sizes[object.Path] = uint64(object.Bytes)
		}
	})
	if err != nil {
		return "", err
	}
	missing, err := collector.Missing(ctx, chores.Machine{}, store, sizes)
	for _, path := range missing {
		// The two may be one store, from which garbage goes.
		if _, err := old.Stat(ctx, path); !errors.Is(err, fs.ErrNotExist) {
			return "files of a table that a related cluster has exported, such as " + path, err
		}
	}
	return "", err
}

// mayBeCopied reports whether the cluster may be a copy, or have one, and no operator has accepted the store since.
// A shard's trouble begins a moment after its cold start, and stays until it has stamped the store that was accepted.
func (s *Service) mayBeCopied(ctx context.Context, overview *tampv1.ClusterStatus) bool {
	copiedFolders := slices.ContainsFunc(overview.GetMembers(), func(m *tampv1.MemberStatus) bool { return m.GetStatus().GetCopiedFolder() })
	var accepted, troubleElsewhere bool
	for _, shard := range overview.GetShards() {
		troubled := stamp.MeansACopy(shard.GetStoreTrouble())
		if !troubled && !copiedFolders {
			continue
		}
		var waits bool
		err := s.node.Read(ctx, shard.GetShard(), func(c *catalog.Catalog) {
			waits = c.AcceptanceWaits()
			troubled = stamp.MeansACopy(c.Stamps().GetTrouble()) || copiedFolders && c.AfterColdStart() && !stamp.AcceptedSinceColdStart(c)
		})
		switch {
		case err != nil:
			troubleElsewhere = troubleElsewhere || troubled
		case waits:
			accepted = true
		case troubled:
			return true
		}
	}
	// An acceptance is for every shard, so this member's speak for the others.
	return troubleElsewhere && !accepted
}

func (s *Service) lackOfNewest(shards []*tampv1.ShardStatus, stored []backup.Info) string {
	for _, shard := range shards {
		newest := backup.ID{Number: shard.BackupUnixMs}
		found := func(in backup.Info) bool {
			return in.Complete() && (in.ID.Number == newest.Number || in.ID.Number > newest.Number && in.ID.Cluster == s.node.Genesis().GetClusterId())
		}
		if newest.Number != 0 && !slices.ContainsFunc(stored, found) {
			return "the newest backup, of " + newest.Time().Format(time.RFC3339)
		}
	}
	return ""
}

// lackOfHeld goes by the catalog, where the old store cannot say which backups there are. One that was missing before has a note of that.
func (s *Service) lackOfHeld(ctx context.Context, vault *backup.Vault) (string, error) {
	held, err := s.ListHeldBackups(ctx, &tampv1.ListHeldBackupsRequest{})
	// A member of an earlier release cannot say.
	if err != nil && status.Code(err) != codes.Unimplemented {
		return "", err
	}
	_, lacking, err := vault.ListWithHeld(ctx, s.node.Genesis().GetClusterId(), held.GetIds())
	if len(lacking) == 0 {
		return "", err
	}
	return "backup " + lacking[0].String(), nil
}

// presentBackups returns those that must move with the cluster, or none if the old store is down.
func (s *Service) presentBackups(ctx context.Context, m *move) (needed []backup.Info) {
	if m.oldIsDown {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, oldStoreTimeout)
	defer cancel()
	store, err := s.OpenStore(m.from.GetStore())
	vault := backup.NewVault(store, m.from)
	if err == nil {
		needed, err = vault.List(ctx)
	}
	if err == nil {
		needed, err = vault.NeededBy(ctx, s.node.Genesis(), needed)
	}
	m.oldIsDown = err != nil
	return needed
}

// prepareStore gives the new store the note of the move, and related clusters' records. It says why the move must not happen, or returns "".
func (s *Service) prepareStore(ctx context.Context, m *move, store *s3store.Store) string {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	endpoint := m.to.Store.Endpoint
	old, err := s.recordsIn(m.from)
	next := stamp.Records{Store: store, Root: old.Root, Cluster: old.Cluster}
	if err == nil && m.mayBeCopied {
		err = next.NoteProbe(ctx, m.to.StoreAccepted, endpoint)
	}
	doubt := ""
	if err == nil {
		doubt, err = m.doubt(ctx, old, next)
	}
	if err == nil && doubt != "" {
		return neededByAnother(endpoint, doubt)
	}
	var used bool
	if err == nil {
		used, err = next.CameAsCopy(ctx)
	}
	if used {
		return fmt.Sprintf("%s was used by a copy of this cluster, whose backups and deletions would pass for this one's; "+
			"copy the bucket to an empty one, or if that copy is this very cluster, delete %s there", endpoint, next.CopyNote())
	}
	// A restore takes this for the cluster's return, so it follows the refusals.
	if err == nil {
		err = next.NoteMove(ctx, m.to.StoreAccepted, endpoint)
	}
	if err == nil && !m.oldIsDown {
		err = old.CarryRelatives(ctx, store)
	}
	// It comes last, since another try would take it for a rehearsal's.
	if err == nil && m.mayBeCopied && m.again {
		err = next.NoteCopy(ctx)
	}
	if err != nil {
		return fmt.Sprintf("cannot give %s the records that a move needs: %v", endpoint, err)
	}
	return ""
}

const (
	ofACopy     = "a copy of this cluster"
	sameStore   = "may be the same store as now"
	formerStore = "may be the store that this cluster left after its folders were copied, or an override"
)

func neededByAnother(endpoint, doubt string) string {
	return fmt.Sprintf(`%s %s, where %s, or its original, may need the files; `+
		`if that one can never run again, first say so with "tamp config set --accept-store"`, endpoint, doubt, ofACopy)
}

// doubt says why the new store may be that of another cluster with this one's id, or returns "".
// A move ends a shard's trouble, so one that may be a copy, or have one, must really leave the store that they share, and stay away.
func (m *move) doubt(ctx context.Context, old, next stamp.Records) (string, error) {
	// The settings know better of a move that they describe: a rehearsal of it leaves the same note.
	if accepted := m.from.GetStoreAccepted(); m.from.GetStoreMove().GetRevision() != accepted {
		if left, err := next.HasCopyLeft(ctx, accepted, m.from.GetStore().GetEndpoint()); left || err != nil {
			return formerStore, err
		}
	}
	switch {
	case m.oldIsDown && m.mayBeCopied:
		return sameStore, nil
	case m.oldIsDown:
		return "", nil
	}
	if came, err := old.CameAsCopy(ctx); came || err != nil {
		return formerStore, err
	}
	if !m.mayBeCopied {
		return "", nil
	}
	if has, err := old.HasProbe(ctx, m.to.StoreAccepted, m.to.Store.Endpoint); has || err != nil {
		return sameStore, err
	}
	if ahead, err := next.IsAheadOf(ctx, old); ahead || err != nil {
		return "has later stamps of this cluster than the present store", err
	}
	return "", nil
}
