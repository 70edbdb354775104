package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// A backup that has run this long has failed, so a shard that is down cannot keep files held.
	maxRunning = time.Hour
	// A scheduled backup that failed is tried again after this, or after the interval if that is shorter.
	retryAfter = 5 * time.Minute
	// How often the register is compared with the store, when it has not changed.
	tidyEvery = 30 * time.Second
	// The store keeps the records of this many deletions, against a frozen leader's late writes, and as many of those that related clusters await.
	deletionsKept = 256
)

// A registrar is the task of shard 0 that begins, completes and expires backups.
type registrar struct {
	*keeper
	tidied   *wire.Backups
	tidiedAt time.Time
	warnedAt time.Time
	// How far the store's clock is ahead of this machine's, and when it was asked.
	clockOffset time.Duration
	askedAt     time.Time
	// The running backup, and when this replica first saw it. No other machine's clock decides that it is late.
	running      uint64
	runningSince time.Time
	// Whether this replica has seen it marked as complete in the store, and the last stamp that was named by then.
	marked bool
}

func (r *registrar) step(ctx context.Context, v view) error {
	vault, err := r.open(v.settings)
	if err != nil {
		return err
	}
	if running := catalog.RunningBackup(v.Backups); running != nil {
		return r.complete(ctx, vault, v, IDOf(running))
	}
	now, err := r.storeTime(ctx, vault)
	if err != nil {
		return err
	}
	if v.ScheduleMs == 0 {
		_, err := r.logStep(ctx, r.id, &wire.BackupStep{Kind: wire.BackupStep_KIND_START_SCHEDULE, WallMs: now.UnixMilli()})
		return err
	}
	untidy := v.Last != 0 && (v.Backups != r.tidied || r.since(r.tidiedAt).Abs() >= tidyEvery)
	if !v.stamped || !v.due(now) && !untidy {
		return nil
	}
	if err := r.shard.Read(ctx, v.take); err != nil || !v.stamped {
		return err
	}
	// Listing first also keeps holds from piling up while the store is down.
	stored, err := vault.list(ctx, vault.folder())
	if err != nil {
		return err
	}
	// A store that refuses to delete must not stop new backups.
	if err = r.tidy(ctx, vault, v, stored); err == nil {
		r.tidied, r.tidiedAt = v.Backups, r.env.Now()
	}
	if v.due(now) {
		_, beginErr := r.logStep(ctx, r.id, Begin(r.genesis, r.env.Uint64()|1, now))
		err = errors.Join(err, beginErr)
	}
	return err
}

// due reports whether the schedule asks for a backup.
func (v view) due(now time.Time) bool {
	every := time.Duration(v.settings.GetBackupEveryMs()) * time.Millisecond
	return catalog.RunningBackup(v.Backups) == nil && apart(now, v.ScheduleMs) >= every && apart(now, v.AttemptMs) >= min(every, retryAfter)
}

// storeTime returns the time by the store's clock, which it asks for now and then.
func (r *registrar) storeTime(ctx context.Context, vault *Vault) (time.Time, error) {
	// Round drops the monotonic reading, so a step of this machine's clock counts as time that has passed.
	if r.env.Now().Round(0).Sub(r.askedAt).Abs() >= tidyEvery {
		theirs, err := vault.Now(ctx)
		if err != nil {
			return time.Time{}, err
		}
		r.askedAt = r.env.Now().Round(0)
		r.clockOffset = theirs.Sub(r.askedAt)
	}
	return r.env.Now().Add(r.clockOffset), nil
}

// apart is unsigned, so that a clock which was once far ahead does not stop the schedule.
func apart(now time.Time, unixMs int64) time.Duration { return now.Sub(time.UnixMilli(unixMs)).Abs() }

// complete marks the backup once every part is acknowledged. It logs that only after a later stamp is written, and the mark
// is still there. So a store that is rolled back to before the backup will be noticed.
func (r *registrar) complete(ctx context.Context, vault *Vault, v view, id ID) error {
	if r.running != id.Number {
		r.running, r.runningSince, r.marked = id.Number, r.env.Now(), false
	}
	if r.since(r.runningSince) > maxRunning {
		return r.fail(ctx, id, fmt.Errorf("it did not finish in %v: check that every shard has a leader that reaches the store", maxRunning))
	}
	in, err := vault.Find(ctx, id)
	if err != nil {
		return err
	}
	if !r.marked && !in.deleted {
		return r.mark(ctx, vault, in)
	}
	if !in.Complete() {
		// It was on offer, so an operator may have deleted it on purpose. Making it again would undo that.
		return r.fail(ctx, id, errors.New("it went from the store just as it was finished"))
	}
	hold, err := r.advance(ctx, wire.BackupStep_KIND_COMPLETE, id)
	if hold.GetState() == wire.BackupState_BACKUP_STATE_COMPLETE {
		r.log.Info("made a backup", "backup", id, "bytes", in.Bytes)
		// Receipts only lengthen listings now. Any that are left go when the backup does.
		_ = vault.delete(ctx, in.receipts...)
	}
	return err
}

// mark makes the running backup complete in the store, if all its parts are saved.
func (r *registrar) mark(ctx context.Context, vault *Vault, in Info) error {
	if !in.hasParts() || len(in.saved) < int(in.Shards) && !in.marked {
		return nil
	}
	if runs, err := r.stillRuns(ctx, in.ID); !runs {
		return err
	}
	if err := vault.mark(ctx, in.ID, completeName); err != nil {
		return err
	}
	r.marked = true
	return nil
}

// tidy makes the register and the store agree. The listing must have begun after the view was read.
func (r *registrar) tidy(ctx context.Context, vault *Vault, v view, stored []Info) error {
	var err error
	byID := map[ID]Info{}
	for _, in := range stored {
		byID[in.ID] = in
	}
	source := sourceOf(r.genesis, v.Holds)
	// Expiry is by count, so that no clock can expire the last good backups.
	keep := v.settings.GetBackupsKept()
	for i, hold := range slices.Backward(v.Holds) {
		id := IDOf(hold)
		in := byID[id]
		delete(byID, id)
		in.ID = id
		own, exists := id.Cluster == r.genesis.GetClusterId(), in.exists()
		// An earlier release expired a claimed backup in the log, and left it in the store.
		vanished := own && hold.State == wire.BackupState_BACKUP_STATE_EXPIRED
		if in.noted && exists {
			err = errors.Join(err, vault.delete(ctx, vault.path(id, missingName)))
		}
		switch complete := hold.State == wire.BackupState_BACKUP_STATE_COMPLETE; {
		case i == source && in.Complete() && !slices.Contains(in.paths, vault.path(id, restoredName(r.genesis.GetClusterId()))):
			// A rollback has taken the mark that keeps the parent from deleting this cluster's files.
			err = errors.Join(err, vault.claim(ctx, id, restoredName(r.genesis.GetClusterId())))
		case hold.State == wire.BackupState_BACKUP_STATE_RUNNING, exists && !own:
		case complete && exists && keep > 0:
			keep--
		case hold.State == wire.BackupState_BACKUP_STATE_FAILED && in.Complete() && keep > 0:
			// It failed once it was on offer. It stays for its time, but no stamp vouches for it, so it displaces no other.
		case complete && in.Claimed():
			// It stays complete, and so is missed if it goes.
		case (complete && (i >= source || in.noted) || vanished) && !exists && !in.deleted:
			r.noteMissing(ctx, vault, in)
		case complete:
			_, expireErr := r.advance(ctx, wire.BackupStep_KIND_EXPIRE, id)
			err = errors.Join(err, expireErr)
		default:
			err = errors.Join(err, r.remove(ctx, vault, in, own))
		}
	}
	unregistered := slices.DeleteFunc(slices.Clone(stored), func(in Info) bool {
		_, found := byID[in.ID]
		return !found || !r.ended(v, in.ID)
	})
	err = errors.Join(err, r.clear(ctx, vault, unregistered))
	if v.Backups != r.tidied {
		err = errors.Join(err, r.abortUploads(ctx, vault, v))
	}
	return err
}

// noteMissing lets an operator list the backup, and delete it.
func (r *registrar) noteMissing(ctx context.Context, vault *Vault, in Info) {
	if !in.noted {
		// It is tried again at the next tidying. A full store must not make that one come sooner.
		_ = vault.mark(ctx, in.ID, missingName)
	}
	if r.since(r.warnedAt).Abs() >= chores.WarningInterval {
		r.warnedAt = r.env.Now()
		r.log.Warn(`a backup is missing from the store, and nothing records its deletion, so its files stay; put it back, or run "tamp backup delete" on it`, "backup", in.ID)
	}
}

// clear takes this cluster's ended backups that the register lacks. It removes what a deposed leader uploaded late, and the oldest
// records of deletions. A complete backup is from lost history, or was put back by an operator. It stays here, and Claims keeps its files.
func (r *registrar) clear(ctx context.Context, vault *Vault, unregistered []Info) (err error) {
	var deletions, awaited []string
	for _, in := range unregistered {
		switch {
		case len(in.paths) == 0 && in.awaited:
			awaited = append(awaited, vault.path(in.ID, deletedName))
		case len(in.paths) == 0:
			deletions = append(deletions, vault.path(in.ID, deletedName))
		case !in.Complete():
			_, expireErr := vault.expire(ctx, in, func(context.Context) error { return nil })
			err = errors.Join(err, expireErr)
		}
	}
	for _, records := range [][]string{deletions, awaited} {
		if len(records) > deletionsKept {
			err = errors.Join(err, vault.delete(ctx, records[:len(records)-deletionsKept]...))
		}
	}
	return err
}

// ended reports whether a backup is this cluster's, and can never again be running.
func (r *registrar) ended(v view, id ID) bool {
	return id.Cluster == r.genesis.GetClusterId() && id.Number <= v.Last && id.Number != catalog.RunningBackup(v.Backups).GetNumber()
}

// remove ends a hold only once its backup is gone. No cluster deletes another's backup.
func (r *registrar) remove(ctx context.Context, vault *Vault, in Info, own bool) error {
	if own {
		if gone, err := vault.expire(ctx, in, func(context.Context) error { return nil }); err != nil || !gone {
			return err
		}
	} else if in.noted {
		if err := vault.delete(ctx, vault.path(in.ID, missingName)); err != nil {
			return err
		}
	}
	_, err := r.advance(ctx, wire.BackupStep_KIND_FORGET, in.ID)
	if err == nil {
		r.log.Info("a backup is gone, and no longer holds files", "backup", in.ID)
	}
	return err
}

// abortUploads ends the multipart uploads that dead leaders left, which no listing of objects shows.
func (r *registrar) abortUploads(ctx context.Context, vault *Vault, v view) error {
	uploads, err := vault.store.ListMultiparts(ctx, vault.folder())
	for _, upload := range uploads {
		folder, _, _ := strings.Cut(strings.TrimPrefix(upload.Path, vault.folder()), "/")
		if id, badID := ParseID(folder); badID == nil && r.ended(v, id) {
			err = errors.Join(err, vault.store.AbortMultipart(ctx, upload))
		}
	}
	return err
}
