package takeover

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// This file keeps a shard's record of the files that were given up. catalog/lacking.go says what the record is for.

const (
	// The record has room for so many files, and as many tables. A file beyond that must be given up again in each recovery.
	maxGivenUp = 1 << 15
	// The files are looked for again this often, in case somebody has put them back. Each new backup has them looked for too.
	lookAgainEvery = 10 * time.Minute
	// The register is told again this often, in case a takeover has made it forget.
	tellAgainEvery = 30 * time.Second
)

// A holding is a shard's files and tags at one moment.
type holding struct {
	here
	images      iter.Seq[*table.Image]
	credentials []string
}

func (h *holding) take(c *catalog.Reader) {
	h.here.take(c)
	h.images, h.credentials = c.Images(), validCredentials(c)
}

func (o Operator) storeOf(h *here) (place, error) {
	return o.open(h.store(), h.record.GetSettings().GetRoot(), o.chainID(&h.view))
}

// giveUpMissing comes before a shard's first link in a store that may lack files, so that the link has the record.
// Unless the tables' own files may be missing too, it gives up only those that backups need.
func (o Operator) giveUpMissing(ctx context.Context, shard chores.Shard, ofTablesToo bool) error {
	var h holding
	if err := shard.Read(ctx, h.take); err != nil || ofTablesToo && h.record.GetLevel() < wire.Level5 {
		return err
	}
	at, err := o.storeOf(&h.here)
	if err != nil {
		return err
	}
	check, roll, err := at.rollCall(ctx, nil, h.images)
	if err != nil {
		return err
	}
	if !ofTablesToo {
		l := lackOfTables(roll, h.images)
		l.kept, l.givenUp = noFiles, h.givenUp
		if err := o.noteLack(ctx, check, at, l); err != nil {
			return err
		}
		if check.MissingFiles > 0 {
			return fmt.Errorf(adviceOnLack, at.lack(check))
		}
	}
	return o.logMissing(ctx, &h, roll.Unticked, func(string) bool { return true })
}

// logMissing replaces the record by what a roll call of a holding's images has found. Only the missing files that are chosen count as given up.
func (o Operator) logMissing(ctx context.Context, h *holding, unticked func(sizes) sizes, chosen func(path string) bool) error {
	next := &wire.GivenUpFiles{Revision: h.givenUp.GetRevision(), CheckedThrough: catalog.SettledThrough(h.tags)}
	for image := range h.images {
		missing := unticked(image.NeededFiles)
		set := setOf(missing)
		if set.Len() == 0 {
			continue
		}
		for path := range missing {
			if len(next.Hashes) == maxGivenUp {
				break
			} else if chosen(path) {
				next.Hashes = append(next.Hashes, catalog.HashOfGivenUp(path))
			}
		}
		next.Tables = append(next.Tables, uint64(image.ID()))
		live := &wire.Unreadable{Table: uint64(image.ID())}
		for range unticked(image.LiveSizes) {
			live.Files++
		}
		if live.Files > 0 && len(next.Unreadable) < maxGivenUp {
			next.Unreadable = append(next.Unreadable, live)
		}
		next.Lacking = sortedSet(append(next.Lacking, image.TagsNaming(h.tags, set.Has)...))
	}
	if next.Hashes, next.Tables = sortedSet(next.Hashes), sortedSet(next.Tables); len(next.Tables) > maxGivenUp {
		next.Tables, next.AnyTable = nil, true
	}
	lacks := catalog.StillLacksFiles
	if h.record.GetLevel() < wire.Level5 || !lacks(next) && !lacks(h.givenUp) || proto.Equal(next, h.givenUp) {
		return nil
	}
	next.Revision++
	_, err := o.step(ctx, h.shard, &wire.RecoveryStep{Tenure: h.chain.GetTenure(), Step: &wire.RecoveryStep_GivenUp{GivenUp: next}})
	return err
}

func sortedSet(numbers []uint64) []uint64 {
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// FollowGivenUp returns the chore that keeps the record true as backups come and go, and tells the register which of them lack files.
// It does nothing in a shard that has never given a file up.
func (o Operator) FollowGivenUp(shard chores.Shard) chores.Chore {
	return chores.Chore{Name: "following the files that were given up", Step: (&follower{Operator: o, shard: shard}).next, Idle: time.Second}
}

type follower struct {
	Operator
	shard    chores.Shard
	lookedAt time.Time
	// What the register was last told, and when.
	told   *wire.BackupStep
	toldAt time.Time
}

func (f *follower) next(ctx context.Context) (time.Duration, error) {
	var givenUp *wire.GivenUpFiles
	var lack *wire.BackupStep
	var settledThrough uint64
	err := f.shard.Inspect(ctx, func(c *catalog.Reader) {
		if c.GivenUpFiles() != nil && c.Chain().MayDelete() {
			givenUp, lack, settledThrough = c.GivenUpFiles(), backup.Lack(c.Shard(), c.Tags()), catalog.SettledThrough(c.Backups())
		}
	})
	now := f.Env.Now()
	switch {
	case err != nil || givenUp == nil:
		return time.Second, err
	case !proto.Equal(lack, f.told) || len(lack.Holds) > 0 && now.Sub(f.toldAt).Abs() >= tellAgainEvery:
		// Shard 0 refuses this until its own recovery has ended.
		if _, err := backup.Log(ctx, f.Cluster, lack); err != nil {
			return time.Second, ctx.Err()
		}
		f.told, f.toldAt = lack, now
	case catalog.StillLacksFiles(givenUp) && (settledThrough > givenUp.CheckedThrough || now.Sub(f.lookedAt).Abs() >= lookAgainEvery):
		if err := f.lookAgain(ctx); err != nil {
			return 0, err
		}
		f.lookedAt = f.Env.Now()
	}
	return pollEvery, nil
}

// lookAgain looks only in the tables that lacked files, and gives up no further file.
func (f *follower) lookAgain(ctx context.Context) error {
	var h holding
	if err := f.shard.Read(ctx, h.take); err != nil {
		return err
	}
	at, err := f.storeOf(&h.here)
	if err != nil {
		return err
	}
	all := h.images
	h.images = func(yield func(*table.Image) bool) {
		all(func(image *table.Image) bool {
			_, lacked := slices.BinarySearch(h.givenUp.GetTables(), uint64(image.ID()))
			return !lacked && !h.givenUp.GetAnyTable() || yield(image)
		})
	}
	_, roll, err := at.rollCall(ctx, nil, h.images)
	if err != nil {
		return err
	}
	return f.logMissing(ctx, &h, roll.Unticked, func(path string) bool { return catalog.IsGivenUp(h.givenUp, path) })
}

// tellRegisterOfLacks follows a recovery or a move that may have given files up, so that a listing right after it is true.
// It ignores failures, since each shard's chore does the same a moment later.
func (o Operator) tellRegisterOfLacks(ctx context.Context, views []*view) {
	_ = chores.Each(o.Env, len(views), parallelChecks, func(i int) error {
		if views[i] == nil || views[i].record.GetLevel() < wire.Level5 {
			return nil
		}
		if tags, _ := o.askTags(ctx, uint32(i)); len(backup.Lack(uint32(i), tags).Holds) > 0 {
			_, _ = backup.Promise(ctx, o.Cluster, backup.Lack(uint32(i), tags))
		}
		return nil
	})
}

// askTags needs level 5.
func (o Operator) askTags(ctx context.Context, shard uint32) ([]*wire.BackupHold, error) {
	outcome, err := o.Cluster.Log(ctx, shard, &wire.Command{Op: &wire.Command_Recovery{Recovery: &wire.RecoveryStep{Step: &wire.RecoveryStep_AskTags{AskTags: true}}}})
	return outcome.GetTags(), err
}

// goesBack reports whether the cluster is a restore to a backup or a past time. Such a restore needs only the files of that state.
func (o Operator) goesBack() bool { return IsPast(o.Genesis.GetRestoredFrom()) }
