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
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A check names this many of the files that are missing.
const namedMissing = 10

func firstFew[T any](all []T) []T { return all[:min(len(all), namedMissing)] }

func neededBy(images iter.Seq[*catalog.Image]) iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for image := range images {
			for path, bytes := range image.NeededFiles {
				if !yield(path, bytes) {
					return
				}
			}
		}
	}
}

// noteMissing counts a file, and names it if it is among the first few.
func noteMissing(check *tampv1.StoreCheck, path string) {
	at, _ := slices.BinarySearch(check.Missing, path)
	check.MissingFiles, check.Missing = check.MissingFiles+1, firstFew(slices.Insert(check.Missing, at, path))
}

// checkFiles looks for every file that some tables and their backups need.
func (p place) checkFiles(ctx context.Context, images iter.Seq[*catalog.Image]) (*tampv1.StoreCheck, error) {
	check, _, err := p.rollCall(ctx, nil, images)
	return check, err
}

// rollCall leaves out the files that a move has seen, if progress is set.
func (p place) rollCall(ctx context.Context, progress *Progress, images iter.Seq[*catalog.Image]) (*tampv1.StoreCheck, *fileset.Set, error) {
	check := &tampv1.StoreCheck{}
	var store collector.Lister = p.store
	if progress != nil {
		store = watchedLister{store, progress}
	}
	files, err := collector.RollCall(ctx, p.Env, store, func(yield func(string, uint64) bool) {
		neededBy(images)(func(path string, bytes uint64) bool {
			check.Files++
			return progress.hasSeen(path, bytes) || yield(path, bytes)
		})
	})
	if err != nil {
		return nil, nil, p.cannotRead(err)
	}
	for path := range files.Unticked(neededBy(images)) {
		noteMissing(check, path)
	}
	return check, files, nil
}

func (p place) lack(check *tampv1.StoreCheck) string {
	return fmt.Sprintf("%s lacks files of the tables or of their backups, such as %s", p.location.GetEndpoint(), check.GetMissing()[0])
}

// CheckShard looks in a store for the files that a shard needs, as one of its replicas has it.
func (o Operator) CheckShard(ctx context.Context, shard chores.Shard, req *tampv1.CheckStoreRequest) (*tampv1.StoreCheck, error) {
	var images iter.Seq[*catalog.Image]
	var h here
	take := func(c *catalog.Catalog) { h.take(c); images = c.Images() }
	if err := shard.Read(ctx, take); err != nil {
		return nil, err
	}
	at, err := o.open(req.GetStore(), h.record.GetSettings().GetRoot(), o.chainID(&h.view))
	if err != nil {
		return nil, err
	}
	if req.Adopting != nil {
		return o.checkUploadsLostTo(ctx, shard, req.GetAdopting(), at)
	}
	versions := map[uint64]uint64{}
	check, files, err := at.rollCall(ctx, o.Progress, func(yield func(*catalog.Image) bool) {
		images(func(image *catalog.Image) bool {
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
	if check.MissingFiles > 0 || len(absent) > 0 {
		// The store may be the one in use, from which garbage and old backups go.
		if err := shard.Read(ctx, take); err != nil {
			return nil, err
		}
		check.MissingFiles, check.Missing = 0, nil
		for path := range files.Unticked(neededBy(images)) {
			noteMissing(check, path)
		}
	}
	if !h.store().SameObjects(at.location) && len(req.GetChecked()) == 0 {
		missing, err := o.missingOfSalvage(ctx, h.lost, h.store(), at)
		if err == nil {
			err = o.addMissingOfFoundBackups(ctx, &h, at, missing)
		}
		if err != nil {
			return nil, at.cannotRead(err)
		}
		for path := range files.Unticked(neededBy(images)) {
			delete(missing, path)
		}
		for path := range missing {
			noteMissing(check, path)
		}
	}
	check.Checked = versions
	for _, tag := range o.withoutLost(ctx, &h, at, absent) {
		if slices.ContainsFunc(h.tags.GetHolds(), func(now *wire.BackupHold) bool { return now.Number == tag.Number && isKept(now) }) {
			check.MissingBackups = append(check.MissingBackups, nameOfTag(tag))
		}
	}
	return check, nil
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
		files, err := collector.RollCall(ctx, o.Env, at.store, state.LiveSizes)
		if err != nil {
			return err
		}
		maps.Insert(missing, files.Unticked(state.LiveSizes))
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

// withoutLost leaves out the backups that the shard's present store lacks too, if that is another and answers.
func (o Operator) withoutLost(ctx context.Context, h *here, target place, absent []*wire.BackupHold) []*wire.BackupHold {
	if len(absent) == 0 || h.store().SameObjects(target.location) {
		return absent
	}
	present, err := o.open(h.store(), target.Root, target.ID)
	if err != nil {
		return absent
	}
	brief, cancel := context.WithTimeout(ctx, oldStorePatience)
	defer cancel()
	// An empty store says nothing of single backups.
	if head, err := present.OfShard(h.shard).Head(brief); err != nil || head.Link.Name == "" {
		return absent
	}
	lost, _ := present.absentBackups(brief, h.shard, absent)
	return slices.DeleteFunc(absent, func(tag *wire.BackupHold) bool { return slices.Contains(lost, tag) })
}

// FilesAreThere is the shipper's check before a link that does not follow the last one settled in its store.
func (o Operator) FilesAreThere(ctx context.Context, shard chores.Shard) error {
	var h here
	if err := shard.Read(ctx, h.take); err != nil || h.recovery.GetMissingAllowed() {
		return err
	}
	at, err := o.open(h.store(), h.record.GetSettings().GetRoot(), o.chainID(&h.view))
	if err != nil {
		return err
	}
	check, err := o.CheckShard(ctx, shard, &tampv1.CheckStoreRequest{Store: h.store()})
	advice := `%s. It may be empty, rolled back, partly copied or the wrong one. Bring back what it lacks, or to give that up run "tamp takeover --allow-missing"`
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
