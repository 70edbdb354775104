package level2

import (
	"cmp"
	"io"
	"slices"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level2/rules"
	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
)

const (
	// ForgottenFailure stands for the reason why a backup failed, once a later one is complete.
	ForgottenFailure = "see the coordinators' logs"

	// A backup holds every file that it names, so the first one leaves time for the first files to be merged.
	firstBackupAfterMs = 5 * 60_000
	// The rest is room for backups that are inherited, restored from or being deleted.
	maxBackupHolds = 2 * rules.MaxBackupsKept
)

type backups struct {
	*wire.Backups // Replaced, never changed.
	// If not 0, the holds from this number on were taken in the entry being applied. They come into force at its end.
	opening uint64
	// The state as of the newest hold, while its backup runs. A replica that loaded a later snapshot has none.
	frozen io.WriterTo
}

// Freezing reports whether what a backup saves needs more entries to be complete. The leader should log some.
func (c *Catalog) Freezing() bool { return c.freezing.frozen != nil }

// RunningBackup returns the backup that is neither complete nor failed, or nil. Only the newest can be.
func RunningBackup(b *wire.Backups) *wire.BackupHold {
	if n := len(b.GetHolds()); n > 0 && b.Holds[n-1].State == wire.BackupState_BACKUP_STATE_RUNNING {
		return b.Holds[n-1]
	}
	return nil
}

func withoutCounters(h *wire.BackupHold) *wire.BackupHold {
	return &wire.BackupHold{Cluster: h.Cluster, Number: h.Number, State: h.State, Request: h.Request}
}

func findHold(holds []*wire.BackupHold, number uint64) (int, bool) {
	return slices.BinarySearchFunc(holds, number, func(h *wire.BackupHold, n uint64) int { return cmp.Compare(h.Number, n) })
}

// backupStep is safe against any delay or repetition: numbers only rise, and states only move forward.
// At worst a very late begin makes one more backup.
func (c *Catalog) backupStep(step *wire.BackupStep) *wire.Outcome {
	if step.Kind == wire.BackupStep_KIND_BEGIN {
		return c.beginBackup(step)
	}
	b := clone(c.backups.Backups)
	c.backups.Backups = b
	outcome := &wire.Outcome{}
	switch i, found := findHold(b.Holds, step.Number); {
	case step.Kind == wire.BackupStep_KIND_START_SCHEDULE:
		b.ScheduleMs = cmp.Or(b.ScheduleMs, step.WallMs)
	case step.Kind == wire.BackupStep_KIND_FIRST_DATA:
		if b.Last == 0 {
			b.ScheduleMs = min(cmp.Or(b.ScheduleMs, step.WallMs), step.WallMs+firstBackupAfterMs-int64(c.Settings().GetBackupEveryMs()))
		}
	case step.Kind == wire.BackupStep_KIND_FOLLOW:
		c.followRegister(step)
	case step.Kind == wire.BackupStep_KIND_RELEASE:
		c.releaseKept()
	case found:
		h := b.Holds[i]
		c.advanceBackup(h, step)
		outcome.Backup = withoutCounters(h)
	}
	if RunningBackup(b) == nil {
		c.backups.frozen = nil
	}
	return outcome
}

func (c *Catalog) beginBackup(step *wire.BackupStep) *wire.Outcome {
	b := c.backups.Backups
	i := slices.IndexFunc(b.Holds, func(h *wire.BackupHold) bool { return h.Request == step.Request })
	switch {
	case c.Settings().GetStore().GetEndpoint() == "":
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the cluster holds only metadata, so it has no store to back up to")
	case b.FailedRequest == step.Request:
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the backup failed: %s", cmp.Or(b.Failure, ForgottenFailure))
	case i >= 0:
		return &wire.Outcome{Backup: withoutCounters(b.Holds[i])}
	case RunningBackup(b) != nil:
		return wire.Throttle(500, "another backup is running")
	case len(b.Holds) >= maxBackupHolds:
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "there are %d backups, which is the limit: delete some", maxBackupHolds)
	}
	b = clone(b)
	c.backups.Backups = b
	b.AttemptMs, b.Last = step.WallMs, max(b.Last+1, uint64(step.WallMs))
	h := &wire.BackupHold{Cluster: step.Cluster, Number: b.Last, Request: step.Request}
	c.addHold(h)
	return &wire.Outcome{Backup: withoutCounters(h)}
}

func (c *Catalog) advanceBackup(h *wire.BackupHold, step *wire.BackupStep) {
	b, running := c.backups.Backups, h.State == wire.BackupState_BACKUP_STATE_RUNNING
	switch {
	case step.Kind == wire.BackupStep_KIND_COMPLETE && running:
		h.State, b.ScheduleMs, b.Failure = wire.BackupState_BACKUP_STATE_COMPLETE, b.AttemptMs, ""
	case step.Kind == wire.BackupStep_KIND_FAIL && running:
		h.State, b.Failure, b.FailedRequest = wire.BackupState_BACKUP_STATE_FAILED, step.Reason, h.Request
	case step.Kind == wire.BackupStep_KIND_EXPIRE && h.State == wire.BackupState_BACKUP_STATE_COMPLETE:
		h.State = wire.BackupState_BACKUP_STATE_EXPIRED
	case step.Kind == wire.BackupStep_KIND_FORGET && h.State >= wire.BackupState_BACKUP_STATE_FAILED:
		c.endHolds(func(other *wire.BackupHold) bool { return other == h })
	}
}

func (c *Catalog) endHolds(ends func(*wire.BackupHold) bool) {
	b, before := c.backups.Backups, len(c.backups.Holds)
	b.Holds = slices.DeleteFunc(b.Holds, ends)
	if len(b.Holds) < before && c.gauges.kept > 0 {
		b.ReleaseFrom = uint64(c.tableID(1))
	}
}

// followRegister takes a view of the register, which may be old.
func (c *Catalog) followRegister(step *wire.BackupStep) {
	b := c.backups.Backups
	c.endHolds(func(h *wire.BackupHold) bool {
		i, found := findHold(step.Holds, h.Number)
		if found {
			h.State = max(h.State, step.Holds[i].State)
		}
		return !found && h.Number <= step.Number
	})
	if h := RunningBackup(&wire.Backups{Holds: step.Holds}); h != nil && h.Number > b.Last {
		c.addHold(withoutCounters(h))
	}
	b.Last = max(b.Last, step.Number)
}

func (c *Catalog) addHold(h *wire.BackupHold) {
	c.backups.Holds, c.backups.opening = append(c.backups.Holds, h), cmp.Or(c.backups.opening, h.Number)
}

// inForce returns the holds that have their counters. A later one names every live file that an earlier one does.
func (b *backups) inForce() []*wire.BackupHold {
	if b.opening == 0 {
		return b.Holds
	}
	n, _ := findHold(b.Holds, b.opening)
	return b.Holds[:n]
}

// openHolds puts new holds into force and freezes the state, with nothing in between. So a hold keeps
// exactly what its backup names, and every replica, and so any later leader, has the same state to save.
func (c *Catalog) openHolds() {
	open := c.openTokens()
	b := &c.backups
	opened := b.Holds[len(b.inForce()):]
	for _, h := range opened {
		h.LastCounter, h.Open, h.Unspent = c.lastCounter, open.leases, open.unspent
	}
	b.opening = 0
	if len(opened) > 0 && RunningBackup(b.Backups) != nil {
		b.frozen = c.beginFreeze()
	}
}
