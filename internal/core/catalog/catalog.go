package catalog

import (
	"github.com/quarrystone/tamp/internal/core/cluster"
	"github.com/quarrystone/tamp/internal/core/hashtrie"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// MaxClockLeadMs is the most by which an entry's time may pass that of the last applied entry.
// So shard time stands still in an outage, and lags a change's visibility by no more than this.
const MaxClockLeadMs = 500

// An Observer hears, during Apply, of changes that may make a chance to merge. The runs that it is shown are reused.
type Observer interface {
	// Prefetch says that the cell with this runstore.HashCell may soon have an ingest.
	Prefetch(cellHash uint64)
	// Ingested reports a run that has become the newest of its cell.
	Ingested(t *Table, at Place, bytes uint64, facts Facts)
	// IngestedInPack follows Ingested if the run's last file is packed.
	IngestedInPack(t *Table, at Place, pack packname.Pack)
	// Freed reports that the runs in s have changed or are no longer reserved. It is shown them with up to one
	// neighbour on each side.
	Freed(t *Table, s Span, around []Run)
	// Reserved reports that a new job or merge holds the runs at some positions.
	Reserved(t *Table, positions []Position)
	// JobWaits reports a job that needs an attempt.
	JobWaits(j *Job)
	// AttemptEnded reports that a job's lease has closed, for any reason.
	AttemptEnded(j *Job, end AttemptEnd)
	// RoundEnded reports a merge in parts that has no jobs left, and waits for its next step.
	RoundEnded(m *Merge)
	// TableChanged reports a change of policy, a pause, a resume or a drop.
	TableChanged(t *Table)
	// Forced reports an operator's request to merge some cells.
	Forced(t *Table, cells *tampv1.Cells)
	// Unfenced reports that merges may now cross a deletion's fence in some cells from first to last, or to the table's end.
	Unfenced(t *Table, first Cell, last *Cell)
	// Uses is asked between entries. If it says no, the table may fall asleep, and is another Table when it wakes.
	Uses(t *Table) bool
	// MayMerge is asked between entries. It reports whether a merge in a cell may be waiting for a worker.
	MayMerge(t *Table, cell Cell) bool
}

// Catalog is the state of one shard, with the roles that act on it. The package's comment has a map of those.
// Only a shard's own loop, and code that has loaded a private copy, hold a whole Catalog. Others are given its Reader.
//
// A Catalog points into itself, so it must not be copied, except by become.
type Catalog struct {
	applier applier
	state   shardState
	reader  Reader
	ahead   lookahead
	storage Storage
	loader  loader
	offline Offline
}

// The applier has the rules that change the state when a log entry is applied, and that span its owners.
// Every replica runs them, so a change to what they do needs a new level. The applier has no pointer to the Reader.
type applier struct {
	*shardState
	whole       *Catalog // Only for adopt, which replaces all of it.
	committedAt Version  // Of the last result that committed. It is local.
}

// A Reader answers questions about a shard. It has no pointer to the applier, and so cannot apply a command.
// The apply never calls a method that is declared on Reader, so a change to one needs no level.
//
// A read may still change what is local to this replica. For example, Table wakes a table that is asleep.
// So a Reader belongs to its catalog's goroutine.
type Reader struct {
	*shardState
	ahead   *lookahead
	storage *Storage
}

// lookahead examines a command before it is applied. It fetches from disk what the command will use (needs.go),
// and estimates what the command will cost (work.go).
type lookahead struct{ *shardState }

// Storage writes snapshots and checkpoints, moves the state's bulk from memory to disk, and computes digests.
// It changes how this replica holds the state, and never what the state says.
type Storage struct{ *shardState }

// The loader fills a new catalog from a snapshot or a checkpoint.
type loader struct {
	*shardState
	applier *applier // Jobs and tables are added as they were when their entries were applied.
	storage *Storage
}

// Offline changes a private copy of the state without a log entry, as a restore or a clone must. Never use it on a
// replica's catalog, which would then differ from the others. The result reaches replicas whole, through a takeover.
type Offline struct {
	*shardState
	applier *applier
	reader  *Reader
	storage *Storage
	loader  *loader
}

// New returns an empty catalog at this release's level.
func New(shard, incarnation uint32, settings *tampv1.Settings) *Catalog {
	return NewAtLevel(wire.ReleaseLevel, shard, incarnation, settings)
}

// NewAtLevel returns an empty catalog. A lower level means wire.BaseLevel.
func NewAtLevel(level, shard, incarnation uint32, settings *tampv1.Settings) *Catalog {
	p := &pager.Pager{}
	c := &Catalog{state: shardState{
		shared: shared{
			shard:        shard,
			incarnations: []uint32{incarnation},
			cluster:      cluster.Record{Version: 1, Settings: table.OverlayMessage(defaultSettings, settings), Level: max(level, wire.BaseLevel)},
			totals:       &wire.Totals{},
			parts:        newParts(),
			pager:        p,
			observer:     Nobody{},
		},
		tables: tableSet{
			shelves:        shelves{shard: shard},
			byName:         map[string]TableID{},
			ledger:         ledger{entries: hashtrie.New(p)},
			spent:          newTimedSet(),
			formats:        map[string]int{},
			droppedIDs:     droppedIDs{},
			dueGarbage:     newTimedSet(),
			blockedGarbage: newTimedSet(),
			ranking:        newTimedSet(),
		},
		leases: leaseBook{blocks: newBlockSet(), verdicts: verdictMemory{pager: p}},
		jobs:   jobBoard{waiting: map[JobID]*Job{}},
		holds:  holdSet{backups: table.BackupHolds{Backups: &wire.Backups{}}},
	}}
	c.connect()
	return c
}

// connect points each owner and each role at what it may use.
func (c *Catalog) connect() {
	s, sh := &c.state, &c.state.shared
	s.tables.shared, s.leases.shared, s.jobs.shared, s.history.shared, s.holds.shared = sh, sh, sh, sh, sh
	c.applier.shardState, c.applier.whole = s, c
	c.ahead, c.storage = lookahead{s}, Storage{s}
	c.reader = Reader{s, &c.ahead, &c.storage}
	c.loader = loader{s, &c.applier, &c.storage}
	c.offline = Offline{s, &c.applier, &c.reader, &c.storage, &c.loader}
}

// become takes all of another catalog's state. Pointers to c and to its roles stay valid. The other must not be used again.
func (c *Catalog) become(next *Catalog) {
	*c = *next
	c.connect()
}

// Reader returns the role that answers questions, or nil for a nil catalog.
func (c *Catalog) Reader() *Reader {
	if c == nil {
		return nil
	}
	return &c.reader
}

// Storage returns the role that saves and pages the state.
func (c *Catalog) Storage() *Storage { return &c.storage }

// Offline returns the role that changes a private copy.
func (c *Catalog) Offline() *Offline { return &c.offline }

// Observe sets the observer, or with nil removes it.
func (c *Catalog) Observe(o Observer) {
	c.state.observer = o
	if o == nil {
		c.state.observer = Nobody{}
	}
}

// Shard returns the number of the shard whose state this is.
func (sh *shared) Shard() uint32 { return sh.shard }

// TimeMs returns shard time: that of the last entry.
func (rd *Reader) TimeMs() int64 { return rd.timeMs }

// AgeMs returns the time on the clock by which runs age, as of the last entry.
func (rd *Reader) AgeMs() int64 { return rd.ageMs }

// HasDeadline reports whether anything waits for shard time to pass.
func (rd *Reader) HasDeadline() bool {
	tokensExpire := rd.leases.OpenLeases() > 0 || rd.leases.blocks.unspent > 0
	garbageWaits := rd.gauges.garbage > 0 && rd.lastRemovalMs > rd.holds.dueBeforeMs()
	verdictsWait := len(rd.leases.verdicts.full) > restingVerdictPages
	return tokensExpire || garbageWaits || verdictsWait || rd.tables.spent.Len() > 0 || rd.holds.EditionClock() < rd.holds.LastEdition()
}

// Incarnation returns the current incarnation.
func (sh *shared) Incarnation() uint32 { return sh.incarnations[len(sh.incarnations)-1] }

// Settings returns the settings in force. They must not be changed.
func (sh *shared) Settings() *tampv1.Settings { return sh.cluster.Settings }

// Table returns the table of that name, or nil.
func (ts *tableSet) Table(name string) *Table { return ts.table(ts.byName[name]) }

// TableByID returns a table, dropped or not, or nil.
func (rd *Reader) TableByID(id TableID) *Table { return rd.tables.table(id) }

// RetainingAfter is TablesAfter for the tables that have a retention.
func (rd *Reader) RetainingAfter(id TableID) func(yield func(*Table) bool) {
	return rd.ahead.tablesOf(&rd.tables.retaining, id)
}

// GarbageFiles returns the number of replaced files that are not yet deleted.
func (rd *Reader) GarbageFiles() uint64 { return uint64(rd.gauges.garbage) }

// Describe fills in the catalog's part of a status.
func (rd *Reader) Describe(s *tampv1.ShardStatus) {
	s.Shard, s.Incarnation, s.TimeMs = rd.shard, rd.Incarnation(), uint64(rd.timeMs)
	s.Tables, s.Files = uint64(len(rd.tables.byName)), uint64(rd.gauges.files)
	s.BacklogRuns = table.Backlog(rd.gauges.pairs, rd.gauges.quarantined)
	s.GarbageFiles, s.HeldFiles = uint64(rd.gauges.garbage), uint64(rd.gauges.held)
	s.GarbageOverdueMs = rd.garbageOverdueMs()
	rd.holds.describeBackups(s)
	rd.history.describeSalvage(s)
	rd.describeUnreadable(s)
	rd.describePacks(s)
	if rd.history.isClone() {
		s.ClonedFrom = rd.history.Parents()[0]
	}
	s.Chain = rd.chainStatus()
	s.Diverged, s.TablesDeletingRows = rd.Diverged(), uint64(rd.tables.deleting.Len())
	s.OpenLeases = uint64(rd.leases.OpenLeases())
	s.WaitingJobs = uint64(len(rd.jobs.waiting))
	s.RunningJobs = uint64(rd.gauges.jobs) - s.GetWaitingJobs()
	s.QuarantinedRuns, s.FailingJobs = uint64(rd.gauges.quarantined-rd.jobs.suspected), uint64(rd.jobs.failingJobs)
	s.CommittedJobs, s.RetiredFiles = rd.totals.GetCommittedJobs(), rd.totals.GetRetiredFiles()
	s.ExpiredLeases = rd.totals.GetExpiredLeases()
	s.IngestedBytes, s.MergedBytes = rd.totals.GetIngestedBytes(), rd.totals.GetMergedBytes()
}

// Nobody is an Observer that does nothing.
type Nobody struct{}

func (Nobody) Prefetch(uint64)                             {}
func (Nobody) Ingested(*Table, Place, uint64, Facts)       {}
func (Nobody) Freed(*Table, Span, []Run)                   {}
func (Nobody) Reserved(*Table, []Position)                 {}
func (Nobody) IngestedInPack(*Table, Place, packname.Pack) {}
func (Nobody) Unfenced(*Table, Cell, *Cell)                {}
func (Nobody) JobWaits(*Job)                               {}
func (Nobody) AttemptEnded(*Job, AttemptEnd)               {}
func (Nobody) RoundEnded(*Merge)                           {}
func (Nobody) MayMerge(*Table, Cell) bool                  { return false }
func (Nobody) Uses(*Table) bool                            { return false }
func (Nobody) TableChanged(*Table)                         {}
func (Nobody) Forced(*Table, *tampv1.Cells)                {}
