package level2

import (
	"fmt"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
)

// A slab that gets no run for one or two of these periods is flushed.
const sweepSlabsEveryMs = 5000

// Replay applies a stored entry. The state is of no use after an error.
func (c *Catalog) Replay(data []byte) error {
	e, err := wire.ReadEntry(data)
	if err != nil {
		return err
	}
	c.beginEntry(e.TimeMs, e.AgeMs)
	var (
		grant  wire.Grant
		result wire.Result
	)
	for e.More() {
		switch s, err := e.Next(&grant); {
		case err != nil:
			return err
		case s.Result != "":
			result.Unpack(s.Result)
			c.commit(s.Owner, &result)
		case s.Grant != nil:
			c.grant(s.Owner, s.Grant)
		default:
			c.apply(s.Other)
		}
	}
	c.endEntry()
	return nil
}

func (c *Catalog) beginEntry(timeMs, ageMs int64) {
	c.entries++
	if timeMs/sweepSlabsEveryMs > c.timeMs/sweepSlabsEveryMs {
		c.slabPool.BeginSweep()
	}
	c.timeMs = max(c.timeMs, timeMs)
	c.ageMs = max(c.ageMs, c.timeMs, ageMs)
	c.verdicts.forget(c.timeMs-int64(c.Settings().GetVerdictMemoryMs()), &c.blocks)
	c.forgetSpentTables()
	c.tidyBudget = tidyRunsPerEntry
}

func (c *Catalog) endEntry() {
	c.tidy()
	c.slabPool.Sweep()
	if c.backups.opening != 0 {
		c.openHolds()
	}
	if c.Freezing() {
		c.continueFreeze()
	}
}

func (c *Catalog) apply(cmd *wire.Command) *wire.Outcome {
	switch op := cmd.GetOp().(type) {
	case *wire.Command_Renew:
		return c.renew(cmd.GetOwner(), op.Renew)
	case *wire.Command_Release:
		return c.release(cmd.GetOwner(), op.Release)
	case *wire.Command_BeginIngest:
		return c.leaseTable(cmd.GetOwner(), op.BeginIngest.GetTable(), wire.LeaseKind_LEASE_KIND_INGEST)
	case *wire.Command_TakeBlock:
		return c.takeBlock(cmd.GetOwner(), op.TakeBlock)
	case *wire.Command_Pin:
		return c.leaseTable(cmd.GetOwner(), op.Pin.GetTable(), wire.LeaseKind_LEASE_KIND_PIN)
	case *wire.Command_Decline:
		return c.decline(cmd.GetOwner(), op.Decline)
	case *wire.Command_Expire:
		return c.expire(op.Expire)
	case *wire.Command_MergeStep:
		return c.mergeStep(op.MergeStep)
	case *wire.Command_Narrow:
		return c.narrow(op.Narrow)
	case *wire.Command_Collected:
		return c.collected(op.Collected)
	case *wire.Command_PromiseDelay:
		return c.promiseDelay()
	case *wire.Command_Divergence:
		return c.noteDivergence(op.Divergence)
	case *wire.Command_Stamp:
		return c.stampStep(op.Stamp)
	case *wire.Command_Backup:
		return c.backupStep(op.Backup)
	case *wire.Command_RecordLives:
		return c.recordLives(op.RecordLives)
	case *wire.Command_Reincarnate:
		return c.reincarnate(op.Reincarnate)
	case *wire.Command_CreateCredential:
		return c.createCredential(op.CreateCredential)
	case *wire.Command_CopyCredential:
		return c.credentials.Copy(op.CopyCredential)
	case *wire.Command_RevokeCredential:
		return c.credentials.Revoke(op.RevokeCredential.GetName())
	case *wire.Command_CreateTable:
		return c.createUnlessDropped(op.CreateTable)
	case *wire.Command_AlterTable:
		return c.alterTable(op.AlterTable, cmd.GetExtends())
	case *wire.Command_DropTable:
		return c.dropTable(op.DropTable)
	case *wire.Command_CancelJob:
		return c.cancelJob(op.CancelJob)
	case *wire.Command_Import:
		return c.importRuns(op.Import)
	case *wire.Command_ReservePaths:
		return c.reservePaths(op.ReservePaths)
	case *wire.Command_ReleaseUnneeded:
		return c.releaseUnneeded(op.ReleaseUnneeded)
	case *wire.Command_SubmitJob:
		return c.submitJob(op.SubmitJob)
	case *wire.Command_Place:
		return c.place(op.Place)
	case *wire.Command_CopyCluster:
		return c.copyCluster(op.CopyCluster)
	case *wire.Command_Configure:
		return c.configure(op.Configure.GetSettings())
	}
	// A leader logs only what it knows. Skipping a newer release's command would fork the replicas.
	panic(fmt.Sprintf("the log holds a command that this release does not know (%v): upgrade this node", cmd))
}

func noTable(name string) *wire.Outcome {
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "there is no table %q", name)
}
