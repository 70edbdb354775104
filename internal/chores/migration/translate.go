package migration

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// After so many failures to read other clusters' backups, the fault is taken to be theirs and not the store's.
const maxFailedLoads = 5

// unknownCopy stands for a table that an earlier release was restoring from a backup, and of which it kept only a hash.
const unknownCopy = "(one that an earlier release began)"

// relatives returns the other clusters that restores may lead to from the same first one, and so may name the shard's files.
// For each it gives the last token whose files the two can share.
func (m *migrator) relatives(ctx context.Context, v view, r *records) (map[uint64]uint64, error) {
	own, all := r.of(m.genesis.GetClusterId()), v.had.GetLastCounter()
	inherited := all
	if m.genesis.GetRestoredFrom() == "" {
		inherited = 0
	} else if own.hasOrigin {
		inherited = own.inherited
	}
	relatives := map[uint64]uint64{}
	for _, id := range r.ids() {
		switch other := r.of(id); {
		case id == m.genesis.GetClusterId():
		case other.hasOrigin:
			if other.lineage == v.had.GetIncarnations()[0] {
				relatives[id] = min(all, max(inherited, other.inherited))
			}
		default:
			stranger, err := m.isStranger(ctx, v, r, id)
			if err != nil {
				return nil, err
			}
			if !stranger {
				relatives[id] = all
			}
		}
	}
	return relatives, nil
}

// isStranger judges a cluster that left no origin, as the first two releases did not, by its latest backup.
func (m *migrator) isStranger(ctx context.Context, v view, r *records, cluster uint64) (bool, error) {
	if stranger, known := m.strangers[cluster]; known {
		return stranger, nil
	}
	for _, b := range slices.Backward(r.backups) {
		if b.ID.Cluster != cluster || !b.Complete() {
			continue
		}
		if b.Shards != m.genesis.GetShards() { // A restore keeps their number.
			return true, nil
		}
		saved, err := v.vault.Load(ctx, backup.Info{ID: b.ID, OldLayout: true, Shards: b.Shards}, m.id)
		if err == nil {
			m.strangers[cluster] = saved.Reader().Incarnations()[0] != v.had.GetIncarnations()[0]
			return m.strangers[cluster], nil
		}
		if m.failedLoads++; m.failedLoads < maxFailedLoads {
			return false, err
		}
	}
	return false, nil // Nothing shows it, so what it may need is kept.
}

// translate turns the store's records into what the shard logs.
func (m *migrator) translate(v view, r *records, relatives map[uint64]uint64) *wire.OldRecords {
	out := &wire.OldRecords{}
	for _, digest := range v.digests {
		if r.revoked[revocationName(digest)] {
			out.RevokedDigests = append(out.RevokedDigests, digest)
		}
	}
	for _, t := range v.tables {
		var claim *wire.OldClaim
		for _, id := range r.ids() {
			through, related := relatives[id]
			switch {
			case !r.of(id).exports[exportName(t.id, t.name)]:
			case v.forgetful && !t.dropped && (id == m.genesis.GetClusterId() || id == m.genesis.Source()):
				out.ExportedTables = append(out.ExportedTables, t.id)
			case related && !t.exported:
				claim = &wire.OldClaim{Table: t.id, Through: max(claim.GetThrough(), through)}
			}
		}
		if claim != nil {
			out.Claims = append(out.Claims, claim)
		}
	}
	for _, b := range m.withWatched(v, r) {
		m.addBackup(out, v, b, relatives)
	}
	if newest := newestComplete(out); newest != nil {
		for _, id := range estranged(v, r, relatives) {
			newest.Uses = cmp.Or(newest.Uses, &tampv1.BackupUses{})
			newest.Uses.Clones = append(newest.Uses.Clones, id)
			out.Claims = append(out.Claims, &wire.OldClaim{Cluster: newest.Cluster, Backup: newest.Id, Through: relatives[id]})
		}
	}
	return out
}

// estranged returns the relatives that have a chain, and whose files no backup keeps here. An operator has told such a one
// that this cluster is gone, by deleting the backup between them. It is then taken for a clone of the newest.
func estranged(v view, r *records, relatives map[uint64]uint64) []uint64 {
	return slices.DeleteFunc(r.ids(), func(id uint64) bool {
		_, related := relatives[id]
		ancestor := slices.ContainsFunc(v.holds, func(h *wire.BackupHold) bool { return h.GetCluster() == id })
		marked := slices.ContainsFunc(r.backups, func(b backup.Old) bool {
			return !b.Deleted && slices.Contains(b.RestoredAs, tampv1.FormatClusterID(id))
		})
		return id == v.chainID || !related || !r.of(id).upgraded || ancestor || marked
	})
}

func newestComplete(found *wire.OldRecords) (newest *wire.BackupHold) {
	for _, h := range found.GetBackups() {
		if h.GetState() == wire.BackupState_BACKUP_STATE_COMPLETE && h.GetId() > newest.GetId() {
			newest = h
		}
	}
	return newest
}

// withWatched returns the backups in the store, the exported ones that it has lost, and those that the shard holds.
func (m *migrator) withWatched(v view, r *records) []backup.Old {
	all := slices.Clone(r.backups)
	find := func(id backup.ID) *backup.Old {
		i := slices.IndexFunc(all, func(b backup.Old) bool { return b.ID == id })
		if i < 0 {
			i, all = len(all), append(all, backup.Old{ID: id})
		}
		return &all[i]
	}
	for _, id := range slices.Concat(r.of(m.genesis.GetClusterId()).watched, r.of(v.chainID).watched) {
		find(id).Exported = true
	}
	for _, h := range v.holds {
		if h.GetOldLayout() {
			// The mark of an export may have gone with whatever else is missing, and nothing else records it.
			b := find(backup.IDOf(h))
			b.Exported = b.Exported || h.GetState() == wire.BackupState_BACKUP_STATE_COMPLETE && !b.Complete()
		}
	}
	return all
}

func (m *migrator) addBackup(out *wire.OldRecords, v view, b backup.Old, relatives map[uint64]uint64) {
	const complete = wire.BackupState_BACKUP_STATE_COMPLETE
	i := slices.IndexFunc(v.holds, func(h *wire.BackupHold) bool { return backup.IDOf(h) == b.ID })
	through, related := relatives[b.ID.Cluster]
	own := b.ID.Cluster == m.genesis.GetClusterId()
	if own || b.ID.Cluster == v.chainID {
		through = v.had.GetLastCounter()
	}
	found := &wire.BackupHold{Cluster: b.ID.Cluster, Id: b.ID.Number, State: complete, Uses: m.usesOf(b)}
	claimed := true
	switch held := i >= 0; {
	case b.Deleted && held:
		found.State, found.Uses, claimed = wire.BackupState_BACKUP_STATE_EXPIRED, nil, false
	case b.Deleted:
		return
	case held && (v.holds[i].GetState() == complete || v.holds[i].GetState() == wire.BackupState_BACKUP_STATE_RUNNING && b.Complete()):
		// The cluster that this one was restored from may still read what was garbage in that backup, which no hold covers.
		claimed = b.ID.Cluster != v.chainID && related
	case held && found.Uses == nil:
		return // It has ended, or was never finished.
	case !held && (!own && !related || !b.Complete() && found.Uses == nil):
		return
	}
	out.Backups = append(out.Backups, found)
	if claimed {
		out.Claims = append(out.Claims, &wire.OldClaim{Cluster: b.ID.Cluster, Backup: b.ID.Number, Through: through})
	}
}

// usesOf takes a cluster that was restored from a backup for its clone, since the two share its files in the same way.
func (m *migrator) usesOf(b backup.Old) *tampv1.BackupUses {
	uses := &tampv1.BackupUses{Exported: b.Exported}
	for _, text := range b.RestoredAs {
		if id, _ := strconv.ParseUint(text, 16, 64); id != m.genesis.GetClusterId() {
			uses.Clones = append(uses.Clones, id)
		}
	}
	if b.Copies > 0 {
		uses.Copies = []string{unknownCopy}
	}
	if uses.SizeVT() == 0 {
		return nil
	}
	return uses
}
