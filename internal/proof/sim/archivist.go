package sim

import (
	"bytes"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An archivist logs the steps of backups as their keepers do, from views that may be old, and without
// waiting for answers. What a complete backup names must stay in the store.
type archivist struct{ *client }

func startArchivist(c *client) {
	// A hold may be lost with the history that an override gives up.
	if c.weather.archiving || !c.plan.overrides && !c.plan.idleOperator && c.oneIn(2) {
		c.weather.archiving = true
		archivist{c}.rest()
	}
}

func (a archivist) rest() {
	a.after(a.between(50*ms, 300*ms), func() {
		if h := a.leaderOf(a.groups[catalog.BackupShard]); h != nil {
			register := h.shard.Catalog().Backups()
			a.decide(register)
			for _, g := range a.groups {
				a.inform(g, register)
			}
		}
		a.rest()
	})
}

func (a archivist) send(shard uint32, step *wire.BackupStep) {
	delay := a.between(0, 5*ms)
	if a.misbehaves() {
		delay = a.between(0, 2000*ms)
	}
	a.after(delay, func() {
		commandTo(a.process, pick(a.world, a.nodes...).server, &shard, &wire.Command{Op: &wire.Command_Backup{Backup: step}}, func(*wire.Outcome) {})
	})
}

func (a archivist) decide(register *wire.Backups) {
	advance := func(kind wire.BackupStep_Kind, h *wire.BackupHold) {
		a.send(catalog.BackupShard, &wire.BackupStep{Kind: kind, Number: h.GetNumber()})
	}
	for _, h := range register.GetHolds() {
		switch h.GetState() {
		case wire.BackupState_BACKUP_STATE_RUNNING:
			// A keeper asks a quorum first, which knows of at least the endings seen here.
			if !slices.Contains(a.weather.endedBackups, h.GetNumber()) && a.save(h.GetNumber()) {
				advance(wire.BackupStep_KIND_COMPLETE, h)
			} else if a.oneIn(5) {
				advance(wire.BackupStep_KIND_FAIL, h)
			}
		case wire.BackupState_BACKUP_STATE_COMPLETE:
			if a.weather.healed || a.oneIn(15) {
				advance(wire.BackupStep_KIND_EXPIRE, h)
			}
		case wire.BackupState_BACKUP_STATE_FAILED, wire.BackupState_BACKUP_STATE_EXPIRED:
			delete(a.store.backups, h.GetNumber())
			a.weather.endedBackups = append(a.weather.endedBackups, h.GetNumber())
			advance(wire.BackupStep_KIND_FORGET, h)
		}
	}
	if !a.weather.healed && a.oneIn(4) {
		a.send(catalog.BackupShard, &wire.BackupStep{Kind: wire.BackupStep_KIND_BEGIN, Request: a.Uint64() | 1, WallMs: 1 + a.Int64N(1000)})
	}
}

func (a archivist) inform(g *group, register *wire.Backups) {
	h := a.leaderOf(g)
	if h == nil {
		return
	}
	own, follow := h.shard.Catalog().Backups(), catalog.FollowStep(register)
	if !bytes.Equal(a.encode(catalog.FollowStep(own)), a.encode(follow)) {
		a.send(g.id, follow)
	}
	if own.GetReleaseFrom() != 0 {
		a.reach("a backup's files released")
		a.send(g.id, &wire.BackupStep{Kind: wire.BackupStep_KIND_RELEASE})
	}
}

// save reports whether every shard's leader had its part.
func (a archivist) save(number uint64) bool {
	paths := map[string]bool{}
	for _, g := range a.groups {
		h := a.leaderOf(g)
		if h == nil || h.shard.Catalog().FrozenForBackup() == nil || catalog.RunningBackup(h.shard.Catalog().Backups()).GetNumber() != number {
			return false
		}
		saved, err := catalog.Load(bytes.NewReader(h.bytesOf(h.shard.Catalog().FrozenForBackup())))
		if err != nil {
			a.fail("%v froze a backup that does not load: %w", h, err)
			return false
		}
		for t := range saved.TablesAfter(0) {
			t.Image().List(&tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
				for _, f := range run.GetFiles() {
					paths[f.GetPath()] = true
				}
				return true
			})
		}
	}
	a.store.backups[number] = paths
	return true
}

// checkNotBackedUp precedes a deletion.
func (w *world) checkNotBackedUp(path string) {
	for number, paths := range w.store.backups {
		w.reach("checked: deletes beside a backup")
		if paths[path] {
			w.fail("%s is deleted, although backup %d names it", path, number)
		}
	}
}
