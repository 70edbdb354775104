package takeover

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/chores/collector"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/fileset"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A check names this many of the files that are missing.
const namedMissing = 10

func firstFew[T any](all []T) []T { return all[:min(len(all), namedMissing)] }

// noteMissing counts a file, and names it if it is among the first few.
func noteMissing(check *tampv1.StoreCheck, path string) {
	at, _ := slices.BinarySearch(check.Missing, path)
	check.MissingFiles, check.Missing = check.MissingFiles+1, firstFew(slices.Insert(check.Missing, at, path))
	check.MissingSum += catalog.HashOfGivenUp(path)
}

// checkFiles looks in the target for every file that a state's tables and their backups need.
func (p *plan) checkFiles(ctx context.Context, s *shardPlan, state *catalog.Reader) (*tampv1.StoreCheck, error) {
	images := state.Images()
	check, roll, err := p.target.rollCall(ctx, nil, images)
	if err != nil {
		return nil, err
	}
	l := lackOfTables(roll, images)
	l.givenUp, l.leaving, l.compare = state.GivenUpFiles(), s.old, p.req.GetAllowMissing()
	if err = p.noteLack(ctx, check, p.target, l); err == nil && p.req.GetForecast() {
		check.Credentials = validCredentials(state)
		err = p.target.forecastTables(ctx, check, roll, images)
	}
	return check, err
}

// rollCall only counts the files in the check. It leaves out those that a move has seen, if progress is set.
func (p place) rollCall(ctx context.Context, progress *Progress, images iter.Seq[*table.Image]) (*tampv1.StoreCheck, *fileset.Set, error) {
	check := &tampv1.StoreCheck{}
	var store collector.Lister = p.store
	if progress != nil {
		store = watchedLister{store, progress}
	}
	files, err := collector.RollCall(ctx, p.Env, store, func(yield func(string, uint64) bool) {
		// A roll call may read some of the files a second time.
		var counted uint64
		filesOf(images, (*table.Image).NeededFiles)(func(path string, bytes uint64) bool {
			counted++
			return progress.hasSeen(path, bytes) || yield(path, bytes)
		})
		check.Files = max(check.Files, counted)
	})
	if err != nil {
		return nil, nil, p.cannotRead(err)
	}
	return check, files, nil
}

func (p place) lack(check *tampv1.StoreCheck) string {
	return fmt.Sprintf("%s lacks files of the tables or of their backups, such as %s", p.location.GetEndpoint(), check.GetMissing()[0])
}

// CheckShard looks in a store for the files that a shard needs, as one of its replicas has it.
func (o Operator) CheckShard(ctx context.Context, shard chores.Shard, req *tampv1.CheckStoreRequest) (*tampv1.StoreCheck, error) {
	var h holding
	if err := shard.Read(ctx, h.take); err != nil {
		return nil, err
	}
	at, err := o.open(req.GetStore(), h.record.GetSettings().GetRoot(), o.chainID(&h.view))
	if err != nil {
		return nil, err
	}
	if req.Adopting != nil {
		return o.checkUploadsLostTo(ctx, shard, req, at)
	}
	versions := map[uint64]uint64{}
	check, roll, err := at.rollCall(ctx, o.Progress, func(yield func(*table.Image) bool) {
		h.images(func(image *table.Image) bool {
			id, version := uint64(image.ID()), image.Info().GetVersion()
			versions[id] = version
			checked, was := req.GetChecked()[id]
			return was && checked == version || yield(image)
		})
	})
	if err != nil {
		return nil, err
	}
	absent, err := at.absentBackups(ctx, h.shard, h.tags.GetHolds())
	if err != nil {
		return nil, at.cannotRead(err)
	}
	if !roll.AllTicked() || len(absent) > 0 {
		// The store may be the one in use, from which garbage and old backups go.
		if err := shard.Read(ctx, h.take); err != nil {
			return nil, err
		}
	}
	l := lackOfTables(roll, h.images)
	if l.givenUp, l.compare = h.givenUp, req.GetCompare(); !h.store().SameObjects(at.location) {
		l.leaving = h.store()
	}
	if l.leaving != nil && len(req.GetChecked()) == 0 {
		others, err := o.missingOfSalvage(ctx, h.lost, h.store(), at)
		if err == nil {
			err = o.addMissingOfFoundBackups(ctx, &h.here, at, others)
		}
		if err != nil {
			return nil, at.cannotRead(err)
		}
		for path := range joined(l.live, l.kept) {
			delete(others, path)
		}
		l.live = joined(l.live, inOrder(others))
	}
	if err := o.noteLack(ctx, check, at, l); err != nil {
		return nil, err
	}
	check.Checked = versions
	o.noteAbsentBackups(ctx, check, &h.here, at, absent)
	if req.GetForecast() {
		if l.leaving != nil && req.GetCompare() && !check.PresentStoreSilent {
			_, answers := o.reach(ctx, l.leaving, at)
			check.PresentStoreSilent = !answers
		}
		check.Checked, check.Credentials = nil, h.credentials
		return check, at.forecastTables(ctx, check, roll, h.images)
	}
	return check, nil
}

func (o Operator) noteAbsentBackups(ctx context.Context, check *tampv1.StoreCheck, h *here, at place, absent []*wire.BackupHold) {
	absent, copyable := o.withoutLost(ctx, h, at, absent)
	for _, tag := range absent {
		if !slices.ContainsFunc(h.tags.GetHolds(), func(now *wire.BackupHold) bool { return now.Number == tag.Number && isKept(now) }) {
			continue
		}
		if check.MissingBackups = append(check.MissingBackups, nameOfTag(tag)); copyable {
			noteCopyable(check, "the backup "+nameOfTag(tag))
		}
	}
}

func nameOfTag(h *wire.BackupHold) string {
	if h.Id == 0 {
		return "of the last cold start or takeover"
	}
	return backup.IDOf(h).String()
}

// addMissingOfFoundBackups looks for the files of the backups that an upgrade found in the store. The catalog may never have had them.
func (o Operator) addMissingOfFoundBackups(ctx context.Context, h *here, at place, missing map[string]uint64) error {
	found := slices.DeleteFunc(slices.Clone(h.tags.GetHolds()), func(tag *wire.BackupHold) bool {
		return !tag.OldLayout || !isKept(tag) || tag.Number >= catalog.OldHoldsFrom
	})
	if len(found) == 0 {
		return nil
	}
	vault := backup.NewVault(o.Env, at.store, &tampv1.Settings{Root: at.Root})
	stored, err := vault.ListOld(ctx)
	if err != nil {
		return err
	}
	for _, b := range stored {
		if !b.Complete() || !slices.ContainsFunc(found, func(tag *wire.BackupHold) bool { return backup.IDOf(tag) == b.ID }) {
			continue
		}
		state, err := vault.Load(ctx, backup.Info{ID: b.ID, OldLayout: true, Shards: b.Shards}, h.shard)
		if err != nil {
			return err
		}
		files, err := collector.RollCall(ctx, o.Env, at.store, state.Reader().LiveSizes)
		if err != nil {
			return err
		}
		maps.Insert(missing, files.Unticked(state.Reader().LiveSizes))
	}
	return nil
}

// isKept reports whether a tag is one that the store was known to have. That of an epoch may be in no backup yet.
func isKept(h *wire.BackupHold) bool {
	return (h.Settled && h.At.GetLink() != "" || h.OldLayout) && h.State <= wire.BackupState_BACKUP_STATE_COMPLETE
}

// absentBackups returns those of a shard's tags whose states the store lacks.
func (p place) absentBackups(ctx context.Context, shard uint32, holds []*wire.BackupHold) (absent []*wire.BackupHold, err error) {
	var linked []*wire.BackupHold
	var links []*wire.TagLink
	var old []backup.Old
	for _, h := range holds {
		switch {
		case !isKept(h) || h.OldLayout && shard != catalog.BackupShard:
		case !h.OldLayout:
			linked, links = append(linked, h), append(links, h.At)
		default:
			if old == nil {
				if old, err = backup.NewVault(p.Env, p.store, &tampv1.Settings{Root: p.Root}).ListOld(ctx); err != nil {
					return nil, err
				}
			}
			if !slices.ContainsFunc(old, func(b backup.Old) bool { return b.ID == backup.IDOf(h) && b.Complete() }) {
				absent = append(absent, h)
			}
		}
	}
	if len(links) == 0 {
		return absent, nil
	}
	sizes, err := p.OfShard(shard).TagSizes(ctx, links)
	for i, size := range sizes {
		if size == 0 {
			absent = append(absent, linked[i])
		}
	}
	return absent, err
}

// withoutLost leaves out the backups that the shard's present store lacks too, if that is another and answers. It reports whether that store is known to have the rest.
func (o Operator) withoutLost(ctx context.Context, h *here, target place, absent []*wire.BackupHold) (_ []*wire.BackupHold, copyable bool) {
	if len(absent) == 0 || h.store().SameObjects(target.location) {
		return absent, false
	}
	present, err := o.open(h.store(), target.Root, target.ID)
	if err != nil {
		return absent, false
	}
	brief, cancel := context.WithTimeout(ctx, oldStorePatience)
	defer cancel()
	// An empty store says nothing of single backups.
	if head, err := present.OfShard(h.shard).Head(brief); err != nil || head.Link.Name == "" {
		return absent, false
	}
	lost, err := present.absentBackups(brief, h.shard, absent)
	return slices.DeleteFunc(absent, func(tag *wire.BackupHold) bool { return slices.Contains(lost, tag) }), err == nil
}

const adviceOnLack = `%s. It may be empty, rolled back, partly copied or the wrong one. Bring back what it lacks, or run "tamp recover", which first says what would be lost, and then does what "tamp takeover --allow-missing" does`

// FilesAreThere is the shipper's check before a link that does not follow the last one settled in its store.
func (o Operator) FilesAreThere(ctx context.Context, shard chores.Shard) error {
	var h here
	if err := shard.Read(ctx, h.take); err != nil {
		return err
	}
	if allowed := h.recovery.GetMissingAllowed(); allowed || h.recovery.GetRestoring() && o.goesBack() {
		return o.giveUpMissing(ctx, shard, allowed)
	}
	at, err := o.storeOf(&h)
	if err != nil {
		return err
	}
	check, err := o.CheckShard(ctx, shard, &tampv1.CheckStoreRequest{Store: h.store()})
	advice := adviceOnLack
	if h.chain.GetStage() == chainstate.Sealed {
		advice = `%s, so it cannot be sealed. Bring back what it lacks, or repeat the move with --old-store-gone`
	}
	switch {
	case err != nil:
		return err
	case check.MissingFiles > 0:
		return fmt.Errorf(advice, at.lack(check))
	case len(check.MissingBackups) == 0 || h.chain.GetStage() == chainstate.Arriving:
		return nil
	}
	// A rollback takes the later backups with it, but a store with none of the chain may only be a disk that is not mounted.
	// One with a trace of the last settled link is the shard's own, however damaged its checkpoint.
	if head, err := at.OfShard(h.shard).Head(ctx); err != nil || head.Link.Name != "" || head.HasTraceOf(chain.Name(h.chain.GetSettledName())) {
		return err
	}
	return fmt.Errorf(advice, h.store().GetEndpoint()+" lacks the cluster's history and its backups")
}
