package api

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/cluster"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// vetMove refuses a move to a store that lacks a file. Files go on arriving while it looks, so it then raises the fence,
// and looks again in the tables that have changed. The change that it prepares holds only if that fence still stands.
// It reports whether the cluster may be a copy, or have one.
func (s *Service) vetMove(ctx context.Context, seen, change *tampv1.Settings) (mayBeCopied bool, err error) {
	m := newMove(seen, change)
	if err := s.refuseLack(ctx, m); err != nil {
		return false, err
	}
	now, err := s.clusterRecord(ctx)
	if err != nil {
		return false, err
	}
	change.StoreFence = cluster.RaisedFence(now.GetSettings())
	if err := s.stepFence(ctx, change.StoreFence); err != nil {
		return false, err
	}
	m.again = true
	err = s.refuseLack(ctx, m)
	return m.mayBeCopied, err
}

func newMove(seen, change *tampv1.Settings) *move {
	moved := proto.CloneOf(seen)
	proto.Merge(moved, &tampv1.Settings{Store: change.Store, StoreAccepted: change.Revision + 1})
	return &move{from: seen, to: moved, checked: map[uint64]tableVersion{}, checkedExports: map[string]bool{}}
}

// vetLeaving is for a cluster that may be a rehearsal, and is allowed a store with files missing. That ends its shards'
// trouble as any move does, so it too must leave the store that it may share.
func (s *Service) vetLeaving(ctx context.Context, seen, change *tampv1.Settings) error {
	if change.Revision != seen.GetRevision() {
		return nil // It repeats a change that was made, or is refused as out of date.
	}
	doubt, err := s.doubtOfLeaving(ctx, newMove(seen, change))
	if err != nil || doubt == "" {
		return err
	}
	return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, neededByAnother(change.Store.Endpoint, doubt))
}

func (s *Service) doubtOfLeaving(ctx context.Context, m *move) (string, error) {
	overview, err := s.Overview(ctx, &tampv1.OverviewRequest{})
	if err != nil {
		return "", err
	}
	m.mayBeCopied = s.mayBeCopied(ctx, overview)
	switch {
	// A checked move passes for an acceptance for a moment, but is none after an override.
	case !m.mayBeCopied && s.justAccepted(ctx) && (!justMoved(m.from) || !s.isOverridden(ctx)):
		return "", nil
	case m.to.Store.Endpoint == m.from.GetStore().GetEndpoint():
		return sameStore, nil
	}
	old, err := s.recordsIn(m.from)
	if err != nil {
		return "", err
	}
	store, err := s3store.Open(m.to.Store)
	if err != nil {
		return "", badRequest(err)
	}
	defer store.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*oldStoreTimeout)
	defer cancel()
	next := stamp.Records{Store: store, Root: old.Root, Cluster: old.Cluster}
	err = next.NoteProbe(ctx, m.to.StoreAccepted, m.to.Store.Endpoint)
	doubt := ""
	if err == nil && m.mayBeCopied {
		doubt, err = m.doubt(ctx, old, next)
	}
	if err == nil && doubt == "" {
		doubt, err = s.doubtAfterOverride(ctx, m, old, next)
	}
	if err != nil {
		return fmt.Sprintf("%s, since the two cannot be compared (%v)", sameStore, err), nil
	}
	return doubt, nil
}

// doubtAfterOverride is doubt for a cluster that may be overridden. It cannot accept a store that is down,
// so it must be able to leave one.
func (s *Service) doubtAfterOverride(ctx context.Context, m *move, old, next stamp.Records) (string, error) {
	last := m.from.GetStoreMove()
	left, err := next.LeftAsRehearsal(ctx)
	// A store that was down at the move gets only the usual note, later.
	if err == nil && !left && justMoved(m.from) {
		left, err = next.Left(ctx, last.GetRevision()-1)
	}
	if err != nil {
		return "", err
	}
	// The store may have been down when that note was due. A move at level 1 is not described.
	back := justMoved(m.from) && (left || last.GetFrom().GetEndpoint() == m.to.Store.Endpoint) || last == nil && m.from.GetStoreAccepted() != 0 && left
	if back && s.isOverridden(ctx) {
		return formerStore, nil
	}
	if same, _ := old.HasProbe(ctx, m.to.StoreAccepted, m.to.Store.Endpoint); same {
		return sameStore, nil
	}
	return "", nil
}

// justMoved reports whether the settings describe a move that no acceptance has followed.
func justMoved(settings *tampv1.Settings) bool {
	return settings.GetStoreAccepted() != 0 && settings.GetStoreMove().GetRevision() == settings.GetStoreAccepted()
}

// isOverridden reports whether a shard may wait for an acceptance after an override.
func (s *Service) isOverridden(ctx context.Context) bool {
	genesis := s.node.Genesis()
	for shard := range genesis.GetShards() {
		trouble, err := s.troubleOf(ctx, shard, func(c *catalog.Catalog) string { return stamp.TroubleOf(genesis, c) })
		if err != nil || trouble == stamp.ErrOverridden.Error() {
			return true
		}
	}
	return false
}

// justAccepted reports whether this member's replica of shard 0 knows of an acceptance that troubles and folders' marks may not show yet.
func (s *Service) justAccepted(ctx context.Context) (accepted bool) {
	_ = s.node.Read(ctx, catalog.ClusterShard, func(c *catalog.Catalog) {
		accepted = c.AcceptanceWaits() || c.AfterColdStart() && stamp.AcceptedSinceColdStart(c)
	})
	return accepted
}

func (s *Service) clusterRecord(ctx context.Context) (*wire.ClusterRecord, error) {
	now, err := s.command(ctx, &wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{}}})
	return now.GetCluster(), err
}

// describeMove adds to a change what must be decided along with it, since the node may die, or either store fail, before any note is written.
func describeMove(seen, change *tampv1.Settings, moves, asCopy bool) {
	if !moves && !asCopy {
		return
	}
	change.StoreMove = &tampv1.StoreMove{}
	if moves {
		change.StoreMove.Revision, change.StoreMove.From = change.StoreAccepted, seen.GetStore()
	}
	if asCopy {
		change.StoreMove.AsCopy = change.StoreAccepted
	}
}

// RepeatLeftNote reports whether the store that the last move left has its note now, or needs none. No client can make this call.
func (s *Service) RepeatLeftNote(ctx context.Context, settings *tampv1.Settings) bool {
	move := settings.GetStoreMove()
	if move.GetFrom() == nil {
		return true
	}
	// The store that a copy leaves is still its original's, until an operator accepts the new one.
	if movedAsCopy(settings) {
		return false
	}
	store, err := s3store.Open(move.GetFrom())
	if err != nil {
		return false
	}
	defer store.Close()
	ctx, cancel := context.WithTimeout(ctx, oldStoreTimeout)
	defer cancel()
	old := stamp.Records{Store: store, Root: settings.GetRoot(), Cluster: s.node.Genesis().GetClusterId()}
	// A restored cluster has its backup's settings, but was never in that store.
	stamped, err := old.Stamped(ctx)
	return err == nil && (!stamped || old.NoteLeft(ctx, move.GetRevision()) == nil)
}

func movedAsCopy(settings *tampv1.Settings) bool {
	return settings.GetStoreAccepted() != 0 && settings.GetStoreMove().GetAsCopy() == settings.GetStoreAccepted()
}

// notedAsCopy stands in for movedAsCopy after a move at level 1, which the settings do not describe. It goes by the note of
// a copy's arrival in the present store, and that of its leaving in the next. Either store may be down.
func (s *Service) notedAsCopy(ctx context.Context, seen, change *tampv1.Settings) bool {
	if seen.GetStoreAccepted() == 0 || seen.GetStoreMove() != nil {
		return false
	}
	present, err := s.recordsIn(seen)
	if err == nil {
		brief, cancel := context.WithTimeout(ctx, oldStoreTimeout)
		defer cancel()
		if came, _ := present.CameAsCopy(brief); came {
			return true
		}
	}
	to := proto.CloneOf(seen.GetStore())
	proto.Merge(to, change.GetStore())
	store, err := s3store.Open(to)
	if err != nil {
		return false
	}
	defer store.Close()
	brief, cancel := context.WithTimeout(ctx, oldStoreTimeout)
	defer cancel()
	next := stamp.Records{Store: store, Root: present.Root, Cluster: present.Cluster}
	left, _ := next.HasCopyLeft(brief, seen.GetStoreAccepted(), seen.GetStore().GetEndpoint())
	if !left {
		left, _ = next.HasOverrideLeft(brief, seen.GetStoreAccepted(), seen.GetStore().GetEndpoint())
	}
	return left
}

// beforeMove returns the settings from before the move that a request has made or repeats, or nil. An earlier try may have ended
// just after the move was decided. A client's retry names the revision from before that, and an operator's repeat the one after.
func beforeMove(req *tampv1.ConfigureRequest, now *tampv1.Settings) *tampv1.Settings {
	move, seen := now.GetStoreMove(), req.GetSettings().GetRevision()
	if req.GetSettings().GetStore().GetEndpoint() == "" || move.GetFrom() == nil || move.GetRevision() != now.GetStoreAccepted() ||
		move.GetRevision() != seen+1 && move.GetRevision() != seen {
		return nil
	}
	before := proto.CloneOf(now)
	before.Store = move.GetFrom()
	return before
}

func (s *Service) refuseLack(ctx context.Context, m *move) error {
	lacks, err := s.findLack(ctx, m)
	if err != nil || lacks == "" {
		return err
	}
	// The command line advises no --allow-missing after these words.
	if !strings.Contains(lacks, ofACopy) && s.mayBeRehearsal(ctx) {
		lacks += "; check the address, and that " + ofACopy + ", or its original, does not use that store"
	}
	return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, lacks)
}

// stepFence returns once every shard's count of the fence has reached this one.
func (s *Service) stepFence(ctx context.Context, count uint64) error {
	step := &tampv1.ConfigureRequest{Settings: &tampv1.Settings{StoreFence: count}}
	decided, err := s.command(ctx, &wire.Command{Op: &wire.Command_Configure{Configure: step}})
	if err == nil {
		_, err = s.CopyClusterRecord(ctx, decided.GetCluster())
	}
	return err
}

// LowerFence ends the fence of a move that did not happen. No client can make this call.
func (s *Service) LowerFence(ctx context.Context, raised uint64) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storeTimeout)
	defer cancel()
	return s.stepFence(ctx, raised+1)
}

// FindObject implements tampv1.TampServer.
func (s *Service) FindObject(ctx context.Context, req *tampv1.FindObjectRequest) (*tampv1.FindObjectResponse, error) {
	table, err := s.GetTable(ctx, &tampv1.GetTableRequest{Table: req.Table})
	if err != nil {
		return nil, err
	}
	settings, err := s.currentSettings(ctx)
	if err != nil {
		return nil, err
	}
	if name, ok := rules.ParsePath(settings.GetRoot(), req.Path); !ok || uint64(name.Table) != table.GetTable().GetId() {
		return nil, badRequest(fmt.Errorf("%q is under no lease's prefix of table %q", req.Path, req.Table))
	}
	if settings.GetStore().GetEndpoint() == "" {
		return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the cluster has no store")
	}
	store, err := s.OpenStore(settings.GetStore())
	if err == nil {
		asking, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		_, err = store.Stat(asking, req.Path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, status.Errorf(codes.Unavailable, "cannot look in the store: %v", err)
	}
	return &tampv1.FindObjectResponse{Found: err == nil}, nil
}
