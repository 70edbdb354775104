package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A call waits this long for the store before it tells its client to try another node.
const storeTimeout = 10 * time.Second

// A move waits only this long for the store that it leaves.
const oldStoreTimeout = 2 * time.Second

// OpenStore returns this node's one client of the store.
func (s *Service) OpenStore(config *tampv1.Store) (*s3store.Store, error) {
	return s.store.Open(config)
}

// CloseStore ends that client's idle connections.
func (s *Service) CloseStore() { s.store.Close() }

// LogStamp logs a step of a shard's stamps. No client can make this call.
func (s *Service) LogStamp(ctx context.Context, shard uint32, step *wire.StampStep) error {
	call, err := s.route(&wire.Command{Op: &wire.Command_Stamp{Stamp: step}})
	if err == nil {
		_, err = s.perform(ctx, door.Call{Shard: shard, Command: call.Command})
	}
	return err
}

// record puts in the store what a call has just changed, so that no override can undo the change. The call fails
// without it, and is safe to repeat.
func (s *Service) record(ctx context.Context, what string, note func(context.Context, stamp.Records) error) error {
	if s.node.Genesis().GetSettings().GetStore().GetEndpoint() == "" {
		return nil
	}
	// The context of callers who revoke their own credential ends early.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storeTimeout)
	defer cancel()
	settings, err := s.currentSettings(ctx)
	if err != nil {
		return err
	}
	records, err := s.recordsIn(settings)
	if err == nil {
		err = note(ctx, records)
	}
	if err == nil {
		err = s.checkOwnStore(ctx, records)
	}
	if err != nil {
		return status.Errorf(codes.Unavailable, "%s holds, but an override could undo it until the store has a record; repeat it until it succeeds: %v", what, err)
	}
	return nil
}

func (s *Service) recordsIn(settings *tampv1.Settings) (stamp.Records, error) {
	store, err := s.OpenStore(settings.GetStore())
	return stamp.Records{Store: store, Root: settings.GetRoot(), Cluster: s.node.Genesis().GetClusterId()}, err
}

// checkOwnStore fails if a record may have gone to the wrong store. If nothing shows that yet, the shard writes it again later.
func (s *Service) checkOwnStore(ctx context.Context, records stamp.Records) error {
	switch trouble, err := s.storeTrouble(ctx); {
	case err != nil:
		return err
	case trouble != "" && trouble != stamp.ErrOverridden.Error():
		return errors.New(trouble)
	}
	stamped, err := records.Stamped(ctx)
	if err == nil && !stamped {
		return errors.New("the store has no stamp of this cluster, so it is empty or another one")
	}
	return err
}

// storeTrouble returns why a replica of shard 0 takes the store for the wrong one.
func (s *Service) storeTrouble(ctx context.Context) (string, error) {
	return s.troubleOf(ctx, catalog.BackupShard, func(c *catalog.Catalog) string { return c.Stamps().GetTrouble() })
}

// troubleOf asks this node's replica of a shard, or else goes by the status of another.
func (s *Service) troubleOf(ctx context.Context, id uint32, ask func(*catalog.Catalog) string) (trouble string, err error) {
	err = read[tampv1.NodeStatus]{
		method: tampv1.Tamp_Status_FullMethodName, request: &tampv1.StatusRequest{},
		local: func(shard uint32) error {
			return s.node.Inspect(ctx, shard, func(c *catalog.Catalog) { trouble = ask(c) })
		},
		send: func(theirs *tampv1.NodeStatus) error {
			for _, shard := range theirs.GetShards() {
				if shard.GetShard() == id {
					trouble = shard.GetStoreTrouble()
					return nil
				}
			}
			return fmt.Errorf("the member that was asked has no replica of shard %d any more", id)
		},
	}.ofShard(ctx, s, id)
	return trouble, err
}

// noteLeft follows a change of settings that may have moved the store. It does its best, since an old store may be gone for good.
// The trouble is shard 0's, from before the change. A repeat no longer has that, and goes by the settings.
func (s *Service) noteLeft(ctx context.Context, before, after *tampv1.Settings, trouble string, repeat, asCopy bool) {
	if before.GetStore().GetEndpoint() == after.GetStore().GetEndpoint() {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), oldStoreTimeout)
	defer cancel()
	store, err := s3store.Open(before.GetStore())
	if err != nil {
		return
	}
	defer store.Close()
	old := stamp.Records{Store: store, Root: before.GetRoot(), Cluster: s.node.Genesis().GetClusterId()}
	// The store that a copy leaves is still its original's.
	if !stamp.WasCopied(trouble) && (!repeat || !movedAsCopy(after)) {
		_ = old.NoteLeft(ctx, after.GetStoreAccepted())
	}
	if asCopy || stamp.MeansACopy(trouble) || s.CopiedFolder.Load() || repeat && movedAsCopy(after) {
		_ = old.NoteCopyLeft(ctx, after.GetStoreAccepted(), after.GetStore().GetEndpoint())
	} else if trouble == stamp.ErrOverridden.Error() {
		_ = old.NoteOverrideLeft(ctx, after.GetStoreAccepted(), after.GetStore().GetEndpoint())
	}
}

// troubleBeforeMove is storeTrouble, but knows of an override before the shard has logged that it waits.
func (s *Service) troubleBeforeMove(ctx context.Context) string {
	trouble, _ := s.troubleOf(ctx, catalog.BackupShard, func(c *catalog.Catalog) string {
		return cmp.Or(c.Stamps().GetTrouble(), stamp.TroubleOf(s.node.Genesis(), c))
	})
	return trouble
}

// carryLateExports follows a move. Until it was decided, an export could be confirmed in the old store alone.
func (s *Service) carryLateExports(ctx context.Context, before, after *tampv1.Settings) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storeTimeout)
	defer cancel()
	store, err := s3store.Open(before.GetStore())
	if err != nil {
		return err
	}
	defer store.Close()
	old := stamp.Records{Store: store, Root: before.GetRoot(), Cluster: s.node.Genesis().GetClusterId()}
	brief, cancel := context.WithTimeout(ctx, oldStoreTimeout)
	defer cancel()
	if _, err := old.Stamped(brief); err != nil {
		return nil //nolint:nilerr // It is down, which may be the reason for the move.
	}
	next, err := s.recordsIn(after)
	if err == nil {
		err = old.CarryRelatives(ctx, next.Store)
	}
	return err
}

// noteAccepted tells the shards that an override has left waiting that an operator has accepted the store.
// If the change names an endpoint, the operator may only have allowed missing files, so a copy leaves its note there, or keeps it.
func (s *Service) noteAccepted(ctx context.Context, settings *tampv1.Settings, namesEndpoint, arrivesAsCopy bool) error {
	if settings.GetStore().GetEndpoint() == "" {
		return nil
	}
	overview, err := s.Overview(ctx, &tampv1.OverviewRequest{})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	records, err := s.recordsIn(settings)
	if err == nil {
		// With the store down the note stays, and the next move asks again.
		brief, cancel := context.WithTimeout(ctx, oldStoreTimeout)
		defer cancel()
		if arrivesAsCopy {
			_ = records.NoteCopy(brief)
		} else if !namesEndpoint {
			_ = records.ForgetCopy(brief)
		}
	}
	for _, shard := range overview.GetShards() {
		if id := shard.GetShard(); err == nil && shard.GetIncarnation() != rules.FirstIncarnation(s.node.Genesis(), id) {
			err = records.NoteAccepted(ctx, id, shard.GetIncarnation())
		}
	}
	if err != nil {
		return status.Errorf(codes.Unavailable, "the settings are changed, but after an override the store must record that it is accepted; repeat it until it succeeds: %v", err)
	}
	return nil
}

func (s *Service) recordExport(ctx context.Context, table *tampv1.Table) error {
	return s.record(ctx, "the change of the export's mark", func(ctx context.Context, r stamp.Records) error {
		// A copy of a cluster must not delete its original's record.
		if !table.GetExported() {
			if trouble, err := s.storeTrouble(ctx); trouble != "" || err != nil {
				return cmp.Or(err, errors.New(trouble))
			}
		}
		return r.NoteExport(ctx, table)
	})
}

func (s *Service) recordRevocation(ctx context.Context, revoked *tampv1.Credential) error {
	return s.record(ctx, "the revocation", func(ctx context.Context, r stamp.Records) error { return r.NoteRevocation(ctx, revoked) })
}

// storeTime returns the time by the store's clock, or by this node's in a cluster that has no store.
func (s *Service) storeTime(ctx context.Context) (time.Time, error) {
	settings, err := s.currentSettings(ctx)
	if err != nil || settings.GetStore().GetEndpoint() == "" {
		return time.Now(), err
	}
	store, err := s.OpenStore(settings.GetStore())
	if err != nil {
		return time.Time{}, err
	}
	now, err := backup.NewVault(store, settings).Now(ctx)
	if err != nil && ctx.Err() == nil {
		return now, refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the backup failed: "+err.Error())
	}
	return now, statusOfFault(err)
}

// vetStore looks in a store that the cluster is asked to move to, and marks the change as one after which
// the shards take the store for their own. It reports whether the cluster moves, or stays, as one that may be a copy.
func (s *Service) vetStore(ctx context.Context, req *tampv1.ConfigureRequest) (asCopy bool, err error) {
	endpoint := req.GetSettings().GetStore().GetEndpoint()
	if req.Settings != nil {
		req.Settings.StoreAccepted, req.Settings.StoreFence, req.Settings.StoreMove = 0, 0, nil
	}
	if endpoint == "" && !req.AcceptStore {
		return false, nil
	}
	seen, err := s.Configure(ctx, &tampv1.ConfigureRequest{})
	if err != nil {
		return false, err
	}
	if req.Settings == nil {
		req.Settings = &tampv1.Settings{}
	}
	if req.Settings.Revision == 0 {
		req.Settings.Revision = seen.Revision
	}
	moves := endpoint != "" && endpoint != seen.GetStore().GetEndpoint() && seen.GetStore().GetEndpoint() != ""
	if !moves && !req.AcceptStore {
		return false, nil
	}
	// A request that names an endpoint may only allow missing files, so a copy stays one.
	asCopy = endpoint != "" && movedAsCopy(seen)
	// Any address may lead to the store that it left.
	if moves && (asCopy || req.AcceptStore && s.notedAsCopy(ctx, seen, req.Settings)) {
		return false, refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, neededByAnother(endpoint, formerStore))
	}
	if !req.AcceptStore {
		if asCopy, err = s.vetMove(ctx, seen, req.Settings); err != nil {
			return false, err
		}
	} else if endpoint != "" && !asCopy && s.mayBeRehearsal(ctx) {
		if err := s.vetLeaving(ctx, seen, req.Settings); err != nil {
			return false, err
		}
		asCopy = moves
	}
	req.Settings.StoreAccepted = req.Settings.Revision + 1
	describeMove(seen, req.Settings, moves, asCopy)
	return asCopy, nil
}

type tableVersion struct {
	incarnation uint32
	version     uint64
}

func versionOf(table *tampv1.Table) tableVersion {
	return tableVersion{table.GetIncarnation(), table.GetVersion()}
}

// liveFiles returns the size of every live file in a shard, by path. It passes over the tables that are still as checked has
// them, by their ids, and adds the others there.
func (s *Service) liveFiles(ctx context.Context, shard uint32, checked map[uint64]tableVersion) (map[string]uint64, error) {
	sizes := map[string]uint64{}
	listing := read[tampv1.Listing]{method: tampv1.Tamp_ListFiles_FullMethodName, send: func(part *tampv1.Listing) error {
		for _, run := range part.GetRuns() {
			for _, f := range run.GetFiles() {
				sizes[f.GetPath()] = f.GetBytes()
			}
		}
		return nil
	}}
	err := read[tampv1.ListTablesResponse]{
		method: tampv1.Tamp_ListTables_FullMethodName, request: &tampv1.ListTablesRequest{},
		local: func(uint32) error {
			var images []*catalog.Image
			err := s.readShard(ctx, shard, func(c *catalog.Catalog) {
				for t := range c.TablesAfter(0) {
					images = append(images, t.Image())
				}
			})
			for _, image := range images {
				table := image.Info()
				if checked[table.GetId()] == versionOf(table) {
					continue
				}
				checked[table.GetId()] = versionOf(table)
				for f := range image.LiveFiles {
					sizes[f.GetPath()] = f.GetBytes()
				}
			}
			return statusOfFault(err)
		},
		send: func(part *tampv1.ListTablesResponse) error {
			for _, table := range part.GetTables() {
				if checked[table.GetId()] == versionOf(table) {
					continue
				}
				name := table.GetSpec().GetName()
				listing.request = &tampv1.ListFilesRequest{Table: name, Unfinished: true}
				if err := listing.elsewhere(ctx, s, shard); err != nil && status.Code(err) != codes.NotFound {
					return err
				}
				checked[table.GetId()] = versionOf(table)
			}
			return nil
		},
	}.ofShard(ctx, s, shard)
	return sizes, err
}
