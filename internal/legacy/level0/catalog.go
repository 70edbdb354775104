// Package level0 is the catalog of the first release, frozen and cut down to replaying its log and saving the result.
//
// That release's entries mean what its catalog made of them. Some verdicts have changed since, and an entry
// names garbage by record numbers that depend on how runs lay in its pages. So its entries replay only here,
// and where the log reaches level 1, this state is written as a snapshot, which package level2 loads.
//
// Do not improve this package. Even the size of a page decides which files a stored entry calls deleted.
package level0

import (
	"fmt"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level0/wire"
)

// MaxClockLeadMs is the most by which an entry's time may pass that of the last applied entry.
// So shard time stands still in an outage, and lags a change's visibility by no more than this.
const MaxClockLeadMs = 500

// Catalog is the state of one shard.
type Catalog struct {
	shard uint32
	// The last is the current one.
	incarnations []uint32
	settings     *tampv1.Settings
	credentials  *tampv1.CredentialList
	timeMs       int64
	// The last number issued of each kind.
	lastTable, lastJob, lastCounter uint64
	totals                          *wire.Totals

	tables   map[uint64]*Table // Dropped ones too.
	byName   map[string]*Table
	leases   leaseSet
	waiting  map[uint64]*Job
	verdicts verdictMemory
	builds   buildList
	ledger   ledger
	backups  backups

	// The rest is derived.
	gauges        gauges
	formats       map[string]int    // How many tables have each.
	droppedIDs    map[string]uint64 // The last dropped table of each name.
	lastDueMs     int64
	entries       uint64      // Applied by this process.
	runs, newRuns []Run       // Scratch.
	buf           []byte      // Scratch.
	leavingRuns   leavingRuns // Scratch.
}

type gauges struct {
	files, pairs, garbage, held, kept, jobs, quarantined int64
}

// New returns an empty catalog.
func New(shard, incarnation uint32, settings *tampv1.Settings) *Catalog {
	return &Catalog{
		shard:        shard,
		incarnations: []uint32{incarnation},
		settings:     overlay(defaultSettings, settings),
		totals:       &wire.Totals{},
		tables:       map[uint64]*Table{},
		byName:       map[string]*Table{},
		droppedIDs:   map[string]uint64{},
		formats:      map[string]int{},
		leases:       newLeaseSet(),
		waiting:      map[uint64]*Job{},
		verdicts:     verdictMemory{pages: map[uint64]*verdictPage{}},
		backups:      backups{Backups: &wire.Backups{}},
	}
}

// Replay applies a stored entry.
func (c *Catalog) Replay(data []byte) error {
	e := &wire.Entry{}
	if err := e.UnmarshalVT(data); err != nil {
		return err
	}
	c.entries++
	c.timeMs = max(c.timeMs, e.GetTimeMs())
	c.verdicts.forget(c.timeMs - int64(c.settings.GetVerdictMemoryMs()))
	for _, cmd := range e.GetCommands() {
		c.apply(cmd)
	}
	if c.backups.opening != 0 {
		c.openHolds()
	}
	return nil
}

func (c *Catalog) apply(cmd *wire.Command) *refusal {
	switch op := cmd.GetOp().(type) {
	case *wire.Command_Result:
		return c.commit(cmd.GetOwner(), op.Result)
	case *wire.Command_Grant:
		return c.grant(cmd.GetOwner(), op.Grant)
	case *wire.Command_Renew:
		return c.renew(cmd.GetOwner(), op.Renew)
	case *wire.Command_Release:
		return c.release(cmd.GetOwner(), op.Release)
	case *wire.Command_BeginIngest:
		return c.leaseTable(cmd.GetOwner(), op.BeginIngest.GetTable(), wire.LeaseKind_LEASE_KIND_INGEST)
	case *wire.Command_Pin:
		return c.leaseTable(cmd.GetOwner(), op.Pin.GetTable(), wire.LeaseKind_LEASE_KIND_PIN)
	case *wire.Command_Decline:
		return c.decline(cmd.GetOwner(), op.Decline)
	case *wire.Command_Expire:
		return c.expire(op.Expire)
	case *wire.Command_Narrow:
		return c.narrow(op.Narrow)
	case *wire.Command_Collected:
		return c.collected(op.Collected)
	case *wire.Command_Backup:
		return c.backupStep(op.Backup)
	case *wire.Command_Reincarnate:
		return c.reincarnate(op.Reincarnate)
	case *wire.Command_CreateCredential:
		return c.createCredential(op.CreateCredential)
	case *wire.Command_CopyCredential:
		return c.copyCredential(op.CopyCredential)
	case *wire.Command_RevokeCredential:
		return c.revokeCredential(op.RevokeCredential.GetName())
	case *wire.Command_CreateTable:
		return c.createUnlessDropped(op.CreateTable)
	case *wire.Command_AlterTable:
		return c.alterTable(op.AlterTable)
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
	case *wire.Command_Configure:
		return c.configure(op.Configure.GetSettings())
	}
	panic(fmt.Sprintf("a level 0 entry holds a command that level 0 never had: %v", cmd))
}

// Shard returns the number of the shard whose state this is.
func (c *Catalog) Shard() uint32 { return c.shard }

// TimeMs returns shard time: that of the last entry.
func (c *Catalog) TimeMs() int64 { return c.timeMs }

// Incarnation returns the current incarnation.
func (c *Catalog) Incarnation() uint32 { return c.incarnations[len(c.incarnations)-1] }

// Settings returns the settings in force. They must not be changed.
func (c *Catalog) Settings() *tampv1.Settings { return c.settings }

// TablesAfter yields the tables with higher ids, dropped ones too, by rising id.
func (c *Catalog) TablesAfter(id uint64) func(yield func(*Table) bool) {
	return func(yield func(*Table) bool) {
		for n := id>>shardBits + 1; n <= c.lastTable; n++ {
			if !yield(c.tables[c.tableID(n)]) {
				return
			}
		}
	}
}

// A refusal stops a command before it changes anything. Nobody hears it, since the command's sender has long had its answer.
type refusal struct{ reason string }

func refuse(format string, args ...any) *refusal { return &refusal{fmt.Sprintf(format, args...)} }

func noTable(name string) *refusal {
	return refuse("there is no table %q", name)
}
