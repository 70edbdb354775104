package level2

import (
	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/flatmap"
	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level2/cluster"
	"github.com/quarrystone/tamp/internal/legacy/level2/runstore"
	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
)

// MaxClockLeadMs is the most by which an entry's time may pass that of the last applied entry.
// So shard time stands still in an outage, and lags a change's visibility by no more than this.
const MaxClockLeadMs = 500

// Catalog is the state of one shard.
type Catalog struct {
	shard uint32
	// The last is the current one.
	incarnations []uint32
	cluster      cluster.Record
	credentials  cluster.Credentials
	timeMs       int64
	// The clock by which runs age: shard time, and the time for which the shard was idle.
	ageMs int64
	// When files last became garbage.
	lastRemovalMs int64
	promise       *wire.DelayPromise // It is replaced, never changed.
	// The last number issued of each kind.
	lastTable, lastCounter uint64
	lastJob                JobID
	starts                 *wire.Starts // Replaced, never changed.
	totals                 *wire.Totals
	// The highest id among the dropped tables that are forgotten.
	forgottenTable TableID
	divergence     *wire.Divergence  // Replaced, never changed.
	placement      *tampv1.Placement // Only in shard 0.
	epoch          uint64            // See Epoch.

	tables   flatmap.Map[TableID, *Table] // Dropped ones too.
	byName   map[string]*Table
	leases   leaseSet
	blocks   blockSet
	waiting  map[JobID]*Job
	merges   btree.Map[JobID, *Merge]
	verdicts verdictMemory
	builds   buildList
	ledger   ledger
	backups  backups
	stamps   *wire.Stamps // Replaced, never changed.

	// The rest is derived.
	gauges         gauges
	tablesInOrder  btree.Map[TableID, *Table]
	spent          *btree.BTreeG[timed] // Dropped tables with nothing left, by when they are forgotten.
	formats        map[string]int       // How many tables have each.
	droppedIDs     map[string]TableID   // The last dropped table of each name.
	dueGarbage     *btree.BTreeG[timed]
	blockedGarbage *btree.BTreeG[timed]       // Taken out of dueGarbage until a pause or a pin ends.
	holding        btree.Map[TableID, *Table] // Tables with held garbage.
	withUnneeded   btree.Map[TableID, *Table] // Tables with unneeded objects.
	retaining      btree.Map[TableID, *Table] // Tables with a retention.
	tidying        btree.Map[TableID, *Table] // Tables with marks.
	tidyBudget     int                        // What is left of it in the entry being applied.
	slabPool       runstore.Pool
	suspects       btree.Set[TableID]
	troubled       btree.Map[JobID, *Job] // Jobs that have failed.
	failingJobs    int64
	images         btree.Map[TableID, *Image] // Of the tables that are not in stale.
	stale          []*Table
	staleGoal      int // How many the last Prepare left, or 0 after a Freeze.
	freezing       gradualFreeze
	// As starts has it from level 2. Below that, only a replica that applied the cold start knows it, and no entry's outcome depends on it.
	acceptedAtColdStart uint64

	entries uint64 // Applied by this process.
	scratch
}

// scratch is the buffers that the apply reuses. Nothing in them outlasts a command.
type scratch struct {
	runs, newRuns []Run
	files         []File
	buf, tidied   []byte
	leavingRuns   leavingRuns
	// The cells that the replacement being applied has runs for.
	refilled map[Cell]bool
	// The lease of the block's token that is being used.
	spending lease
}

type gauges struct {
	files, pairs, garbage, held, kept, jobs, quarantined int64
}

// NewAtLevel returns an empty catalog. Level 0 means wire.BaseLevel.
func NewAtLevel(level, shard, incarnation uint32, settings *tampv1.Settings) *Catalog {
	return &Catalog{
		shard:          shard,
		incarnations:   []uint32{incarnation},
		cluster:        cluster.Record{Version: 1, Settings: overlay(defaultSettings, settings), Level: max(level, wire.BaseLevel)},
		totals:         &wire.Totals{},
		byName:         map[string]*Table{},
		droppedIDs:     map[string]TableID{},
		formats:        map[string]int{},
		blocks:         newBlockSet(),
		waiting:        map[JobID]*Job{},
		dueGarbage:     newTimedSet(),
		blockedGarbage: newTimedSet(),
		spent:          newTimedSet(),
		backups:        backups{Backups: &wire.Backups{}},
	}
}

// Incarnation returns the current incarnation.
func (c *Catalog) Incarnation() uint32 { return c.incarnations[len(c.incarnations)-1] }

// Settings returns the settings in force. They must not be changed.
func (c *Catalog) Settings() *tampv1.Settings { return c.cluster.Settings }

// TablesAfter yields the tables with higher ids, dropped ones too, by rising id.
func (c *Catalog) TablesAfter(id TableID) func(yield func(*Table) bool) {
	return func(yield func(*Table) bool) {
		c.tablesInOrder.Ascend(id+1, func(_ TableID, t *Table) bool { return yield(t) })
	}
}
