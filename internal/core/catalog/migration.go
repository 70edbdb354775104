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
		check: unchecked[*wire.MigrationStep], apply: (*Catalog).migrationStep,
	})
}

// Inheritance is nil unless the shard has yet to read an earlier release's records. It must not be changed.
func (c *Catalog) Inheritance() *wire.Inheritance { return inheritance.get(c) }

func (c *Catalog) setForgetful(forgetful bool) {
	if had := c.Inheritance(); had != nil {
		inheritance.set(c, &wire.Inheritance{Packed: had.GetPacked(), Forgetful: forgetful})
	}
}

// refuseWhileForgetful keeps writes from a table whose export the shard has forgotten. Its loss of history has closed every lease.
func (c *Catalog) refuseWhileForgetful() *wire.Outcome {
	if !c.Inheritance().GetForgetful() {
		return nil
	}
	return wire.Throttle(phaseRetryMs, `after a restore or a takeover, the shard must first read which tables an earlier release exported: if this lasts, see "tamp status"`)
}

func (c *Catalog) migrationStep(step *wire.MigrationStep) *wire.Outcome {
	if c.chain.Phase() != chainstate.Migrating || step.GetTenure() != c.chain.GetTenure() {
		return &wire.Outcome{Chain: c.chain.Chain}
	}
	c.chain = c.chain.HoldUp(step.GetHeldUp())
	if records := step.GetRecords(); records != nil {
		c.recall(records)
		c.setForgetful(false)
	}
	if step.GetLast() {
		c.adoptOldBackups(step.GetRecords().GetBackups())
		if claims := step.GetRecords().GetClaims(); len(claims) > 0 {
			oldClaims.set(c, &wire.OldClaims{List: claims})
		}
		inheritance.set(c, nil)
		c.enterPhase(chainstate.Open)
	}
	return &wire.Outcome{Chain: c.chain.Chain}
}

// recall marks again the exports and revocations that a loss of history has undone.
func (c *Catalog) recall(records *wire.OldRecords) {
	for _, id := range records.GetExportedTables() {
		// Once it has taken writes again, an operator may have ended the export.
		if t := c.table(TableID(id)); t != nil && !t.state.Dropped && !t.state.Exported && c.Inheritance().GetForgetful() {
			c.touch(t)
			t.state.DeletingPaused, t.state.Exported = true, true
			t.state.Revision++
			c.epoch++
		}
	}
	for _, digest := range records.GetRevokedDigests() {
		c.credentials.RevokeDigest(digest)
	}
}

func (c *Catalog) adoptOldBackups(found []*wire.BackupHold) {
	b, number := c.backups.Change(), uint64(0)
	for _, old := range found {
		i := slices.IndexFunc(b.Holds, func(h *wire.BackupHold) bool { return h.Cluster == old.Cluster && h.Id == old.Id })
		if i < 0 {
			i, number = int(number), number+1
			b.Holds = slices.Insert(b.Holds, i, &wire.BackupHold{Cluster: old.Cluster, Id: old.Id, Number: number, OldLayout: true})
		}
		b.Holds[i].State = old.State
		if c.shard == BackupShard {
			b.Holds[i].Uses, b.LastId = old.Uses, max(b.LastId, old.Id)
		}
	}
}

// endOldExport follows an operator's word that nothing needs a table's export, which covers those of related clusters.
func (c *Catalog) endOldExport(t *Table) {
	ofTable := func(claim *wire.OldClaim) bool { return TableID(claim.GetTable()) == t.state.TableID }
	if list := oldClaims.get(c).GetList(); slices.ContainsFunc(list, ofTable) {
		oldClaims.set(c, &wire.OldClaims{List: slices.DeleteFunc(slices.Clone(list), ofTable)})
	}
}

// oldClaimOn returns the claim in force that reaches furthest into a table's files, or nil.
func (c *Catalog) oldClaimOn(table TableID) (furthest *wire.OldClaim) {
	for _, claim := range oldClaims.get(c).GetList() {
		itsBackup := func(h *wire.BackupHold) bool { return h.Cluster == claim.Cluster && h.Id == claim.Backup }
		if (furthest == nil || claim.Through > furthest.Through) && (TableID(claim.Table) == table || claim.Table == 0 && slices.ContainsFunc(c.backups.Holds, itsBackup)) {
			furthest = claim
		}
	}
	return furthest
}
