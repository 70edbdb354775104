package backup

import (
	"context"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A scheduled backup that failed is tried again after this, or after the interval if that is shorter.
	retryAfter = 5 * time.Minute
	// How often the store is asked the time.
	setClockEvery = 5 * time.Minute
)

// A scheduler is the tasks of shard 0 that begin and end backups.
type scheduler struct {
	*keeper
	guard Guard
	// How far the store's clock is ahead of this machine's, and when it was asked.
	clockOffset time.Duration
	clockSetAt  time.Time
	// The register and settings of which nothing was found to be past the count.
	counted     *wire.Backups
	countedWith *tampv1.Settings
}

func (s *scheduler) schedule(ctx context.Context, v view) error {
	// Round drops the monotonic reading, so a step of this machine's clock counts as time that has passed.
	if s.env.Now().Round(0).Sub(s.clockSetAt).Abs() < setClockEvery && v.ScheduleMs != 0 && !v.due(s.env.Now().Add(s.clockOffset)) {
		return nil
	}
	// Asking first also keeps backups from being begun while the store is down.
	now, err := s.storeTime(ctx, v)
	if err != nil {
		return err
	}
	s.clockSetAt = s.env.Now().Round(0)
	s.clockOffset = now.Sub(s.clockSetAt)
	if err := s.shard.Read(ctx, s.into(&v)); err != nil {
		return err
	}
	if v.ScheduleMs == 0 {
		_, err = Log(ctx, s, &wire.BackupStep{Kind: wire.BackupStep_KIND_START_SCHEDULE, WallMs: now.UnixMilli()})
	} else if v.due(now) {
		_, err = Log(ctx, s, Begin(v.chain, s.env.Uint64()|1, now))
	}
	return err
}

// due reports whether the schedule asks for a backup.
func (v view) due(now time.Time) bool {
	every := time.Duration(v.settings.GetBackupEveryMs()) * time.Millisecond
	running := func(h *wire.BackupHold) bool { return h.State == wire.BackupState_BACKUP_STATE_RUNNING && !h.Epoch }
	return apart(now, v.ScheduleMs) >= every && apart(now, v.AttemptMs) >= min(every, retryAfter) && !slices.ContainsFunc(v.Holds, running)
}

// apart is unsigned, so that a clock which was once far ahead does not stop the schedule.
func apart(now time.Time, unixMs int64) time.Duration { return now.Sub(time.UnixMilli(unixMs)).Abs() }

func (s *scheduler) expire(ctx context.Context, v view) error {
	if v.Backups == s.counted && v.settings == s.countedWith {
		return nil
	}
	past := catalog.PastTheCount(v.Backups, v.settings, v.chain, v.level)
	if len(past) == 0 {
		s.counted, s.countedWith = v.Backups, v.settings
		return nil
	}
	if err := s.heedOldMarks(ctx, v); err != nil {
		return err
	}
	_, err := Log(ctx, s, &wire.BackupStep{Kind: wire.BackupStep_KIND_EXPIRE, Cluster: v.chain})
	return err
}

// heedOldMarks finds the exports and clones that were made with no cluster, after the upgrade had read the old layout and before
// the chain began. Each marks the backup and then looks for the chain, and this does the reverse.
func (s *scheduler) heedOldMarks(ctx context.Context, v view) error {
	unmarked := slices.DeleteFunc(catalog.BackupsIn(v.Backups, wire.BackupState_BACKUP_STATE_COMPLETE), func(h *wire.BackupHold) bool {
		return !h.OldLayout || h.Uses.GetExported() || len(h.Uses.GetClones()) > 0
	})
	if len(unmarked) == 0 {
		return nil
	}
	vault, err := s.vault(v)
	if err == nil {
		_, err = s.guard.Confirm(ctx)
	}
	if err != nil {
		return err
	}
	stored, err := vault.ListOld(ctx)
	for _, b := range stored {
		if err == nil && b.uses().SizeVT() > 0 && slices.ContainsFunc(unmarked, func(h *wire.BackupHold) bool { return IDOf(h) == b.ID }) {
			_, err = Log(ctx, s, Keep(b.ID, b.uses()))
		}
	}
	return err
}

// removeOld deletes the objects of a backup of the old layout that has ended, and only then ends its hold.
func (s *scheduler) removeOld(ctx context.Context, v view) error {
	ended := func(h *wire.BackupHold) bool { return h.State >= wire.BackupState_BACKUP_STATE_FAILED }
	if !slices.ContainsFunc(v.Holds, ended) {
		return nil
	}
	before, err := s.guard.Confirm(ctx)
	if err == nil {
		err = s.shard.Read(ctx, s.into(&v))
	}
	if err != nil {
		return err
	}
	// The view is between two settled links of one tenure, so every later history has what it shows.
	if _, err := s.guard.Confirm(ctx); err != nil {
		return err
	}
	vault, err := s.vault(v)
	for _, h := range v.Holds {
		if err == nil && ended(h) {
			if err = vault.removeOld(ctx, IDOf(h), func() error { return s.guard.Look(ctx, before) }); err == nil {
				_, err = Log(ctx, s, stepOn(IDOf(h), wire.BackupStep_KIND_FORGET))
			}
		}
	}
	return err
}
