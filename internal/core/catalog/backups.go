package catalog

import (
	"cmp"
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file has the register of backups.
//
// A backup has two parts. Each shard has a tag (tags.go), which keeps one state of that shard restorable. And shard 0
// has the backup's entry in the register, which says whether the backup is complete and who uses it.
//
// Every decision on a backup is an entry in shard 0's log, so an export and an expiry cannot race: whichever is logged
// first wins. The other shards drop a tag only once the store has the register without that backup. Otherwise a restore
// could bring back a register that lists a backup whose files are gone.

const (
	// BackupShard holds the register of backups.
	BackupShard = 0
	// ForgottenFailure stands for the reason why a backup failed, once a later one is complete.
	ForgottenFailure = "see the coordinators' logs"

	// A backup holds every file that it names, so the first one leaves time for the first files to be merged.
	firstBackupAfterMs = 5 * 60_000
	// The rest is room for backups that have a use, or are of epochs.
	maxBackupHolds = 2 * rules.MaxBackupsKept
	// Epochs' backups do not count towards those that are kept, so that restarts cannot take the others. This bounds them.
	maxEpochBackups = 200
	// A backup has at most this many clones, and as many tables that are being restored from it.
	maxBackupUses = 10_000
)

func init() {
	register[*wire.Command_Backup]((*wire.Command).GetBackup, command[*wire.BackupStep]{
		check: rules.CheckBackupStep, apply: (*applier).backupStep,
		level: func(step *wire.BackupStep) uint32 {
			if step.GetKind() == wire.BackupStep_KIND_LACK {
				return wire.Level5
			}
			return 0
		},
		needs: func(la *lookahead, step *wire.BackupStep) {
			if step.Kind == wire.BackupStep_KIND_RELEASE {
				la.needsOfRelease()
			}
		},
	})
}

// Register returns the backups among a shard's tags, oldest first.
func Register(b *wire.Backups) []*wire.BackupHold {
	all := slices.DeleteFunc(slices.Clone(b.GetHolds()), func(h *wire.BackupHold) bool { return h.Id == 0 })
	slices.SortStableFunc(all, func(a, b *wire.BackupHold) int { return cmp.Compare(a.Id, b.Id) })
	return all
}

// BackupsIn returns those of a register that are in one state, oldest first.
func BackupsIn(b *wire.Backups, state wire.BackupState) []*wire.BackupHold {
	return slices.DeleteFunc(Register(b), func(h *wire.BackupHold) bool { return h.State != state })
}

// FollowStep returns the step that brings a shard up to date with the register.
func FollowStep(b *wire.Backups) *wire.BackupStep {
	step := &wire.BackupStep{Kind: wire.BackupStep_KIND_FOLLOW, Id: b.GetLastId()}
	for _, h := range Register(b) {
		step.Holds = append(step.Holds, &wire.BackupHold{Cluster: h.Cluster, Id: h.Id, Request: h.Request, State: h.State, Epoch: h.Epoch, OldLayout: h.OldLayout})
	}
	return step
}

// FollowStepOf is FollowStep for one shard. It has that shard's parts too, so that the answer says which of them the shard does not hold.
func FollowStepOf(b *wire.Backups, shard uint32) *wire.BackupStep {
	step := FollowStep(b)
	for i, h := range Register(b) {
		if part := PartOf(h, shard); part != nil {
			step.Holds[i].At = &wire.TagLink{Link: part.Link, Number: part.Number}
		}
	}
	return step
}

// WithoutCounters returns a copy of all that others need to know of a hold.
func WithoutCounters(h *wire.BackupHold) *wire.BackupHold {
	h = table.CloneMessage(h)
	h.LastCounter, h.Open, h.Unspent = 0, nil, nil
	return h
}

// backupStep is safe against any delay or repetition: ids only rise, and states only move forward.
// At worst a very late step makes one more backup, or keeps one.
func (ap *applier) backupStep(step *wire.BackupStep) *wire.Outcome {
	if refusal := ap.refuseBackupStep(step.Kind); refusal != nil {
		return refusal
	}
	outcome := ap.takeBackupStep(step)
	if outcome.Refusal == nil {
		outcome.Chain = ap.history.chain.Chain
	}
	return outcome
}

func (ap *applier) takeBackupStep(step *wire.BackupStep) *wire.Outcome {
	b := ap.holds.backups.Change()
	switch step.Kind {
	case wire.BackupStep_KIND_BEGIN:
		return ap.beginBackup(step)
	case wire.BackupStep_KIND_FOLLOW:
		return ap.followRegister(step)
	case wire.BackupStep_KIND_START_SCHEDULE:
		b.ScheduleMs = cmp.Or(b.ScheduleMs, step.WallMs)
	case wire.BackupStep_KIND_FIRST_DATA:
		if b.AttemptMs == 0 {
			b.ScheduleMs = min(cmp.Or(b.ScheduleMs, step.WallMs), step.WallMs+firstBackupAfterMs-int64(ap.Settings().GetBackupEveryMs()))
		}
	case wire.BackupStep_KIND_RELEASE:
		ap.releaseKept()
	case wire.BackupStep_KIND_LACK:
		ap.markLacking(step)
	case wire.BackupStep_KIND_EXPIRE:
		for _, h := range PastTheCount(b, ap.Settings(), step.Cluster, ap.Level()) {
			ap.endBackup(h, wire.BackupState_BACKUP_STATE_EXPIRED)
		}
	case wire.BackupStep_KIND_UNKEEP:
		if len(step.Uses.GetCopies()) > 0 && step.CopyUses != b.CopyUses {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, LaterRestore)
		}
		named := slices.DeleteFunc(slices.Clone(b.Holds), func(h *wire.BackupHold) bool { return step.Id != 0 && !names(step, h) })
		if step.Uses.GetExported() && ap.Level() >= wire.Level4 && mayEndOtherExports(named, step.Uses) {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, `the backup may have other exports than yours, and "exported" would end them all. Say which to end: give "exports", with the time of each export that nothing reads any more`)
		}
		for _, h := range named {
			h.Uses = withoutUses(h.Uses, step.Uses)
		}
	default:
		return ap.advanceBackup(step)
	}
	return &wire.Outcome{}
}

// refuseBackupStep keeps a shard from deciding what it could not settle, or would settle in a store that it is leaving.
func (ap *applier) refuseBackupStep(kind wire.BackupStep_Kind) *wire.Outcome {
	promises := []wire.BackupStep_Kind{wire.BackupStep_KIND_BEGIN, wire.BackupStep_KIND_COMPLETE, wire.BackupStep_KIND_KEEP, wire.BackupStep_KIND_DELETE, wire.BackupStep_KIND_LACK}
	switch {
	case !slices.Contains(promises, kind):
	case !ap.HasStore():
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the cluster holds only metadata, so it has no store to back up to")
	case !ap.history.chain.MayDelete():
		return ap.refusalOfPhase()
	}
	return nil
}

func names(step *wire.BackupStep, h *wire.BackupHold) bool {
	return h.Id != 0 && h.Id == step.Id && h.Cluster == step.Cluster
}

func (ap *applier) beginBackup(step *wire.BackupStep) *wire.Outcome {
	b := ap.holds.backups.Backups
	// Shards that began their epochs together share one backup. One that it misses asks again.
	i := slices.IndexFunc(b.Holds, func(h *wire.BackupHold) bool {
		return h.Request == step.Request || step.Epoch && h.Epoch && h.Id != 0 && h.State == wire.BackupState_BACKUP_STATE_RUNNING
	})
	switch {
	case b.FailedRequest == step.Request:
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the backup failed: %s", cmp.Or(b.Failure, ForgottenFailure))
	case i >= 0:
		return &wire.Outcome{Backup: WithoutCounters(b.Holds[i])}
	case ap.Fenced() || ap.history.chain.GetStore() != nil:
		return wire.Throttle(phaseRetryMs, "the store is being moved, and the new one would lack this backup")
	case len(b.Holds) >= maxBackupHolds:
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "there are %d backups, which is the limit: delete some", maxBackupHolds)
	case !step.Epoch:
		b.AttemptMs = step.WallMs
	}
	b.LastId = max(b.LastId+1, uint64(step.WallMs))
	h := ap.tagBackup(&wire.BackupHold{Cluster: step.Cluster, Id: b.LastId, Request: step.Request, Epoch: step.Epoch})
	return &wire.Outcome{Backup: WithoutCounters(h)}
}

// advanceBackup applies a step that names one backup.
func (ap *applier) advanceBackup(step *wire.BackupStep) *wire.Outcome {
	b, h := ap.holds.backups.Backups, &wire.BackupHold{State: wire.BackupState_BACKUP_STATE_EXPIRED}
	if i := slices.IndexFunc(b.Holds, func(h *wire.BackupHold) bool { return names(step, h) }); i >= 0 {
		h = b.Holds[i]
	}
	running, complete := h.State == wire.BackupState_BACKUP_STATE_RUNNING, h.State == wire.BackupState_BACKUP_STATE_COMPLETE
	switch kind := step.Kind; {
	case kind == wire.BackupStep_KIND_COMPLETE && running:
		if h.State, h.Parts = wire.BackupState_BACKUP_STATE_COMPLETE, step.Parts; !h.Epoch {
			b.ScheduleMs, b.Failure = b.AttemptMs, ""
		}
	case kind == wire.BackupStep_KIND_FAIL && running:
		ap.failBackup(h, step.Reason)
	case kind == wire.BackupStep_KIND_DISOWN && complete && h.Request == step.Request:
		for i := range h.Parts {
			h.Parts[i] = &wire.TagLink{}
		}
	case kind == wire.BackupStep_KIND_FORGET && !running && !complete:
		ap.endHolds(func(other *wire.BackupHold) bool { return other == h })
	case kind == wire.BackupStep_KIND_KEEP && !complete:
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, `there is no such complete backup: see "tamp backup list"`)
	case kind == wire.BackupStep_KIND_KEEP:
		uses := ap.withExports(h.Uses, step.Uses)
		if max(len(uses.GetClones()), len(uses.GetCopies()), len(uses.GetExports())) > maxBackupUses {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the backup has %d uses of that kind, which is the limit", maxBackupUses)
		}
		if h.Uses = uses; len(step.Uses.GetCopies()) > 0 && ap.Level() >= wire.Level4 {
			b.CopyUses++
		}
	case kind == wire.BackupStep_KIND_DELETE && (running || complete):
		why := WhyKept(h.Uses, step.Delete)
		if ap.Level() >= wire.Level4 {
			why = cmp.Or(why, WhyShared(withoutUses(h.Uses, step.Uses)))
		}
		if why != "" {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the backup %s", why)
		}
		if running {
			b.Failure, b.FailedRequest = "it was deleted before it was complete", h.Request
		}
		ap.endBackup(h, wire.BackupState_BACKUP_STATE_EXPIRED)
	}
	return &wire.Outcome{Backup: WithoutCounters(h)}
}

// failBackup follows a change.
func (ap *applier) failBackup(h *wire.BackupHold, reason string) {
	ap.holds.backups.Failure, ap.holds.backups.FailedRequest = reason, h.Request
	ap.endBackup(h, wire.BackupState_BACKUP_STATE_FAILED)
}

// endBackup ends a backup's hold, unless it has objects of its own, which must go first.
func (ap *applier) endBackup(h *wire.BackupHold, state wire.BackupState) {
	if h.State = state; !h.OldLayout {
		ap.endHolds(func(other *wire.BackupHold) bool { return other == h })
	}
}

// PastTheCount returns the backups of a chain's register that expire now. Expiry is by count, so that no clock can take
// the last good ones. Those that another cluster made, before there were chains, stay until they are deleted.
// From level 6, those from before a recovery stay as long as its own backup, since they may have the rows that are found to be missing.
func PastTheCount(b *wire.Backups, settings *tampv1.Settings, chain uint64, level uint32) (past []*wire.BackupHold) {
	var newer, newerEpochs uint32
	for _, h := range slices.Backward(BackupsIn(b, wire.BackupState_BACKUP_STATE_COMPLETE)) {
		if h.OldLayout && h.Cluster != chain {
			continue
		}
		if IsOfRecovery(h) && level >= wire.Level6 {
			break
		}
		if (newer >= settings.GetBackupsKept() || h.Epoch && newerEpochs >= maxEpochBackups) && h.Uses.SizeVT() == 0 && !IsOfRecovery(h) {
			past = append(past, h)
		}
		if h.Epoch {
			newerEpochs++
		} else {
			newer++
		}
	}
	return past
}

// followRegister takes a view of the register, which may be old.
func (ap *applier) followRegister(step *wire.BackupStep) *wire.Outcome {
	b := ap.holds.backups.Backups
	if ap.shard != BackupShard {
		ap.endHolds(func(h *wire.BackupHold) bool {
			i, found := slices.BinarySearchFunc(step.Holds, h.Id, func(other *wire.BackupHold, id uint64) int { return cmp.Compare(other.Id, id) })
			if found && step.Holds[i].State != wire.BackupState_BACKUP_STATE_RUNNING {
				h.State = wire.BackupState_BACKUP_STATE_COMPLETE
			}
			return !found && h.Id != 0 && h.Id <= step.Id
		})
		for _, h := range step.Holds {
			if h.State == wire.BackupState_BACKUP_STATE_RUNNING && (h.Id > b.LastId || step.Again && !hasTag(b, h)) {
				ap.tagBackup(h)
			}
		}
		b.LastId = max(b.LastId, step.Id)
	}
	return &wire.Outcome{Tags: ap.answerRegister(step.Holds)}
}

// answerRegister returns a shard's tags of the backups that are running, and the complete backups whose part it does not hold.
// It goes by the register's states, since a takeover in a bucket that two histories were copied into may give the shards different ones.
func (ap *applier) answerRegister(register []*wire.BackupHold) (tags []*wire.BackupHold) {
	tagged := map[[2]uint64]*wire.BackupHold{}
	for _, h := range ap.holds.backups.Holds {
		tagged[[2]uint64{h.Id, h.Request}] = h
	}
	for _, h := range register {
		switch own := tagged[[2]uint64{h.Id, h.Request}]; {
		case h.State == wire.BackupState_BACKUP_STATE_RUNNING && own != nil:
			own = ap.history.describeTag(own)
			own.State = h.State
			tags = append(tags, own)
		case h.State == wire.BackupState_BACKUP_STATE_COMPLETE && !h.OldLayout && !holdsPart(own, h.At):
			tags = append(tags, h)
		}
	}
	return tags
}

func (hs *holdSet) describeBackups(s *tampv1.ShardStatus) {
	s.BackupFiles = uint64(hs.gauges.kept)
	if hs.shard != BackupShard {
		return
	}
	s.BackupFailure = hs.backups.Failure
	if from := hs.backups.ScheduleMs; from > 0 {
		s.BackupDueUnixMs = uint64(from) + hs.Settings().GetBackupEveryMs()
	}
	for _, h := range hs.backups.Holds {
		if h.State == wire.BackupState_BACKUP_STATE_COMPLETE && !h.Epoch {
			s.BackupUnixMs = max(s.BackupUnixMs, h.Id)
		}
	}
}
