package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
)

// A shard that comes from an earlier release begins its chain only once it has what that release kept in the store and
// not in the log. Package chores/migration reads it, and these steps log it.

// OldHoldsFrom is below the number of every hold that a shard with an inheritance takes. The numbers under it are for
// backups that it finds in the store. Their holds must come first, since they have no counters.
const OldHoldsFrom = 1 << 20

var (
	inheritance = registerRecord[wire.Inheritance]("inheritance", nil)
	oldClaims   = registerRecord[wire.OldClaims]("old claims", nil)
)

func init() {
	register[*wire.Command_Migration]((*wire.Command).GetMigration, command[*wire.MigrationStep]{
		check: unchecked[*wire.MigrationStep], apply: (*applier).migrationStep,
	})
}

// Inheritance is nil unless the shard has yet to read an earlier release's records. It must not be changed.
func (hist *shardHistory) Inheritance() *wire.Inheritance { return inheritance.get(hist.parts) }

func (hist *shardHistory) setForgetful(forgetful bool) {
	if had := hist.Inheritance(); had != nil {
		inheritance.set(hist.parts, &wire.Inheritance{Packed: had.GetPacked(), Forgetful: forgetful})
	}
}

// refuseWhileForgetful keeps writes from a table whose export the shard has forgotten. Its loss of history has closed every lease.
func (hist *shardHistory) refuseWhileForgetful() *wire.Outcome {
	if !hist.Inheritance().GetForgetful() {
		return nil
	}
	return wire.Throttle(phaseRetryMs, `after a restore or a takeover, the shard must first read which tables an earlier release exported: if this lasts, see "tamp status"`)
}

func (ap *applier) migrationStep(step *wire.MigrationStep) *wire.Outcome {
	if ap.history.chain.Phase() != chainstate.Migrating || step.GetTenure() != ap.history.chain.GetTenure() {
		return &wire.Outcome{Chain: ap.history.chain.Chain}
	}
	ap.history.chain = ap.history.chain.HoldUp(step.GetHeldUp())
	if records := step.GetRecords(); records != nil {
		ap.recall(records)
		ap.history.setForgetful(false)
	}
	if step.GetLast() {
		ap.holds.adoptOldBackups(step.GetRecords().GetBackups())
		if claims := step.GetRecords().GetClaims(); len(claims) > 0 {
			oldClaims.set(ap.parts, &wire.OldClaims{List: claims})
		}
		inheritance.set(ap.parts, nil)
		ap.enterPhase(chainstate.Open)
	}
	return &wire.Outcome{Chain: ap.history.chain.Chain}
}

// recall marks again the exports and revocations that a loss of history has undone.
func (ap *applier) recall(records *wire.OldRecords) {
	for _, id := range records.GetExportedTables() {
		// Once it has taken writes again, an operator may have ended the export.
		if t := ap.tables.table(TableID(id)); t != nil && !t.state.Dropped && !t.state.Exported && ap.history.Inheritance().GetForgetful() {
			ap.touch(t)
			t.state.DeletingPaused, t.state.Exported = true, true
			t.state.Revision++
			ap.leases.cacheVersion++
		}
	}
	for _, digest := range records.GetRevokedDigests() {
		ap.credentials.RevokeDigest(digest)
	}
}

func (hs *holdSet) adoptOldBackups(found []*wire.BackupHold) {
	b, number := hs.backups.Change(), uint64(0)
	for _, old := range found {
		i := slices.IndexFunc(b.Holds, func(h *wire.BackupHold) bool { return h.Cluster == old.Cluster && h.Id == old.Id })
		if i < 0 {
			i, number = int(number), number+1
			b.Holds = slices.Insert(b.Holds, i, &wire.BackupHold{Cluster: old.Cluster, Id: old.Id, Number: number, OldLayout: true})
		}
		b.Holds[i].State = old.State
		if hs.shard == BackupShard {
			b.Holds[i].Uses, b.LastId = old.Uses, max(b.LastId, old.Id)
		}
	}
}

// endOldExport follows an operator's word that nothing needs a table's export, which covers those of related clusters.
func (hs *holdSet) endOldExport(t *Table) {
	ofTable := func(claim *wire.OldClaim) bool { return TableID(claim.GetTable()) == t.state.TableID }
	if list := oldClaims.get(hs.parts).GetList(); slices.ContainsFunc(list, ofTable) {
		oldClaims.set(hs.parts, &wire.OldClaims{List: slices.DeleteFunc(slices.Clone(list), ofTable)})
	}
}

// oldClaimOn returns the claim in force that reaches furthest into a table's files, or nil.
func (hs *holdSet) oldClaimOn(table TableID) (furthest *wire.OldClaim) {
	for _, claim := range oldClaims.get(hs.parts).GetList() {
		itsBackup := func(h *wire.BackupHold) bool { return h.Cluster == claim.Cluster && h.Id == claim.Backup }
		if (furthest == nil || claim.Through > furthest.Through) && (TableID(claim.Table) == table || claim.Table == 0 && slices.ContainsFunc(hs.backups.Holds, itsBackup)) {
			furthest = claim
		}
	}
	return furthest
}
