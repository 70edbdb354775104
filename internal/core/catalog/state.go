package catalog

import (
	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/cluster"
	"github.com/quarrystone/tamp/internal/core/flatmap"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// This file has the types that own a shard's state. In each of them, the fields come in up to three groups:
//
//   - Replicated fields are saved in snapshots, and are equal on all replicas that have applied the same entries.
//   - Derived fields, such as indexes, are worked out from the replicated ones when a snapshot is loaded.
//   - Local fields differ between replicas, so they must never decide the result of an entry.
//     TestTheApplyUsesNoNewLocalState knows the first and the last local field of each type.

// shardState is all of a shard's state. It is divided among five owners, which have no pointers to each other.
// So a method of an owner can use only the owner's own fields and the shared ones.
//
// The methods of shardState itself span several owners, and more than one role needs them. For example, the applier
// calls JudgeImport before it imports files, and the API calls it, through the Reader, for a dry run.
type shardState struct {
	shared
	tables  tableSet
	leases  leaseBook
	jobs    jobBoard
	history shardHistory
	holds   holdSet
}

// shared is the state that every owner may use: the shard's identity, settings, clocks and counters.
type shared struct {
	// Replicated.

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
	// The last numbers that were issued to a table and to a token.
	lastTable, lastCounter uint64
	totals                 *wire.Totals
	divergence             *wire.Divergence // Replaced, never changed.
	builds                 buildList
	parts                  partSet // See parts.go.

	// Derived.

	gauges     gauges
	digests    digests
	mergedRuns uint64 // See MergedRuns.

	// Local.

	pager      *pager.Pager
	entries    uint64     // How many this process has applied.
	changeLog  *changeLog // Nil until the shard has had a follower.
	observer   Observer
	hiddenWork int  // See HiddenWork.
	triedWork  int  // See TriedWork.
	replaying  bool // Nobody reads the outcomes of the entry being applied.

	scratch
}

// scratch is the buffers that the apply reuses. Nothing in them outlasts a command.
type scratch struct {
	runs, newRuns []Run
	files         []File
	buf, tidied   []byte
	leavingRuns   leavingRuns
	grants        []wire.Grant
	// The cells that the replacement being applied has runs for.
	refilled map[Cell]bool
	// The lease of the block's token that is being used.
	spending lease
}

type gauges struct {
	files, pairs, garbage, held, kept, jobs, quarantined int64
}

// tableSet owns the shard's tables: their names, the indexes by which chores find those that need work, and which of
// them are in memory. One table's own state is in package table.
type tableSet struct {
	*shared

	// Replicated. Each table is either awake or asleep on a shelf, and replicas may differ in which: see idle.go.

	awake   flatmap.Map[TableID, *Table] // Dropped tables too.
	shelves shelves
	byName  map[string]TableID
	// The highest id among the dropped tables that are forgotten.
	forgottenTable TableID
	ledger         ledger // Which table has imported each object.

	// Derived.

	awakeInOrder   btree.Map[TableID, *Table]
	namesInOrder   btree.Map[string, TableID]   // The same as byName.
	spent          *btree.BTreeG[table.TimedID] // Dropped tables with nothing left, by when they are forgotten.
	formats        map[string]int               // How many tables have each.
	droppedIDs     droppedIDs
	dueGarbage     *btree.BTreeG[table.TimedID]
	blockedGarbage *btree.BTreeG[table.TimedID] // Taken out of dueGarbage until a pause or a pin ends.
	holding        btree.Set[TableID]           // Tables with held garbage.
	deleting       btree.Set[TableID]           // Tables with open deletions.
	hadDeletions   btree.Set[TableID]           // Tables with deletions that have ended.
	withUnneeded   btree.Set[TableID]           // Tables with unneeded objects.
	keeping        btree.Set[TableID]           // Tables that keep files for backups.
	retaining      btree.Set[TableID]           // Tables with a retention.
	downsampling   btree.Set[TableID]           // Tables with an age of downsampling.
	addingColumns  btree.Set[TableID]           // Tables with an AddColumnsBefore.
	joiningTables  btree.Set[TableID]           // Tables with steps that join windows.
	tidying        btree.Set[TableID]           // Tables with marks.
	packTables     packTables
	tidyPaused     tidyPause
	tidyBudget     int // What is left of it in the entry being applied.
	slabPool       runstore.Pool
	suspects       btree.Set[TableID]
	ranking        *btree.BTreeG[table.TimedID] // See rankOf.

	// Local.

	images    btree.Map[TableID, *table.Image] // Of the tables that are not in stale.
	stale     []*Table
	staleGoal int // How many the last Prepare left, or 0 after a Freeze.
	sleepers  sleepers
	shedding  shedding
	unsaved   []*Table // They may have changed since the last checkpoint.
	rootSteps int      // Since then.
	followed  followed
}

// leaseBook owns the life of every token: issued ahead in a block, open as a lease, and closed with a verdict.
type leaseBook struct {
	*shared

	// Replicated.

	open     leaseSet
	blocks   blockSet
	verdicts verdictMemory
	// It rises whenever writers must forget what they have cached of the tables. A snapshot stores it as its epoch.
	cacheVersion uint64

	// Derived.

	waste waste
}

// jobBoard owns the jobs that wait for a worker, and the merges that go in parts. A running job is found by its lease.
type jobBoard struct {
	*shared

	// Replicated.

	lastJob JobID // The last number that was issued to a job.
	waiting map[JobID]*Job
	merges  btree.Map[JobID, *Merge]

	// Derived.

	troubled    btree.Map[JobID, *Job] // Jobs that have failed.
	failingJobs int64
	suspected   int64 // Of the quarantined runs.
}

// shardHistory owns what the shard knows of its own past: the chain in which its log is saved to the store, the starts
// of its members, and takeovers. Its methods also keep the parts that say which writes a takeover may have lost.
type shardHistory struct {
	*shared

	// Replicated.

	chain  chainstate.State
	starts *wire.Starts // Replaced, never changed.
	pieces []string     // Of a state that a takeover is sending. See adopt.go.

	// Local.

	activity   uint64    // See Activity.
	cut        *wire.Cut // The link that the last entry named, if any.
	compare    bool      // The last entry asked for a digest.
	adopting   *Catalog  // The state of the pieces, once it has been opened.
	adoptions  uint64    // See Adoptions.
	ownLife    uint64    // See SetOwnLife.
	mayBeStale bool      // See SetMayBeStale.
	noLease    string    // See SetNoStoreLease.
	lookedIn   uint64    // See NoteLook.
}

// holdSet owns the reasons, other than an open pin, to keep a file after it has left its table. Backups are a field.
// Editions, reprieves and the promised delete delay are parts, which its methods keep.
type holdSet struct {
	*shared

	// Replicated.

	backups table.BackupHolds
}
