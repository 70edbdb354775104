// Package dispatch decides which jobs start, and what becomes of those that fail.
//
// It runs only on a shard's leader, and nothing in it is replicated: the catalog checks each decision again. All
// that it knows can be derived from the catalog, which a new leader does in small steps (scan.go, recent.go).
// So it keeps only the work that is near (bounds.go, backlog.go), and never waits for runs that are on disk (cold.go).
//
// As entries are applied it notes the cells where a merge may have become possible (cells.go), or will with time
// (timers.go). It looks at them only to make an offer (offers.go) or to serve a free slot (plan.go), so planning costs
// the same for each job whatever the size of the table. A slot goes to the table that is furthest behind in its share
// of time (share.go). There the picker chooses runs (picker.go), and a large merge is divided into jobs (parts.go, slices.go).
// Jobs that need the same packs follow each other to one worker (packmates.go).
// A cell with too many runs gets more slots (depth.go, founddepth.go), and its writers are slowed (writers.go).
// Jobs that fail are retried (retries.go) or split (narrowing.go), and workers that keep failing back off (failures.go).
// Some jobs wait for a worker with more memory (room.go), or one that is known to be sound (witnesses.go), and a slow
// worker is asked to make way for an idle one (stragglers.go). Where workers are often stopped, jobs are shorter (preemption.go).
//
// Invariant: in a merging table that is not being scanned, every merge that the picker would choose is in a cell
// that is ready or being read, or that a timer or a later scan makes ready in time. So no chance to merge is lost. A cell that is ready may turn
// out to have none, and search.go keeps many such cells from delaying a job.
package dispatch

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// A search for work stops after this many looks that came to nothing, so that the step loop goes on.
	// A commit waits for several steps, so each must stay near a millisecond.
	maxMisses = 256
	// A claim passes over at most this many tables whose jobs are not for its worker.
	maxPassed = 1024
	// On a busy node a shard's turns are far apart. Scans then take more steps in each, so that a new leader's jobs do not
	// wait for thousands of turns. A step must take well under this time, or the scan's own work would lengthen the turns.
	timeForEachStep, maxStepsAtOnce = 2 * time.Millisecond, 8
	// An idle shard logs the age clock this often while anything waits for it. A restart of every replica loses at most this.
	ageLogEveryMs = 60_000
)

// A Dispatcher plans for one catalog.
type Dispatcher struct {
	catalog *catalog.Reader
	observe func(catalog.Observer) // Sets the catalog's observer.
	now     time.Duration
	// The age clock read this at that time. A follower notes the entries that it applies, and a leader goes on from
	// the last, so that a change of leader loses none of an idle shard's time.
	ageBaseMs int64
	ageBaseAt time.Duration
	started   bool
	recent    recent
	bounds    Bounds
	plans
	runs []catalog.Run // Scratch.
	view []seenRun     // Scratch.
}

// plans is all that a leader knows. It is zero on a follower.
type plans struct {
	leading     bool
	ledAt       time.Duration
	loggedAgeMs int64
	asked       askedTokens

	tables      map[catalog.TableID]*table
	formats     []*format // By name.
	turn        int       // Rotates among the formats of a poll.
	timers      indexedHeap[*table]
	cellTimers  int
	cellRoster  roster[*cell]
	tableRoster roster[*table]
	coldCells   []*cell
	// A new leader walks through the tables once. This is the last whose scan it has started.
	walking bool
	walked  catalog.TableID
	// The scans that wait for a turn, for the disk, and for their time.
	scans, reading []*scan
	later          laterScans
	backlogs       map[catalog.TableID]*backlog
	deferredCells  int
	cache          cellCache
	searches       []*table
	overruns       uint64 // How often claims have used up a step's looks.
	doubtUntil     time.Duration
	retries        retries
	failures       failures
	crowding       crowding
	watched        watchedTables
	survey         depthSurvey
	habits         habits
	fleetNews      fleetNews
	packs          lately[packname.Pack, *packmates]
	streaks        lately[string, streak] // By worker.
	roomWaits      []roomWait             // In order.
	// What is to be logged next, and the merges whose next step is yet to be planned.
	decisions         []*wire.Command
	idleMerges        []catalog.JobID
	costlyMerges      []catalog.JobID // Their files are judged first, a few at a time.
	waitingForCutters []*table
	cutterWaits       []cutterWait // In order.

	waited    time.Duration
	packmates int
	misses    int
	passed    bool // The last claim passed over a job.
}

// A format holds the tables that may have work for the workers that can merge it. Its name is their catalog.WorkKind.
type format struct {
	name    string
	queue   queue
	granted int // To the first table of the queue, in this turn.
	// What this shard adds to its tags to compare them with those of other shards.
	offset time.Duration
	// When a worker that honours cut keys last asked for a job. Until one has, it is when the leader met the format.
	cutterSeen time.Duration
	hadCutter  bool
	forCutters []*table
	cellsForCutters
	forRewriters []*asideRewrites
	dormantTables
	// The worker of the last claim honours cut keys. A search goes by it, since the next claim is likely the same.
	lastClaimCuts bool
	lastDeclared  []string // Its formats and capabilities.
	lastCommit    lastCommit
	lifetimes
	room
	testimony
	stragglers []*straggler
	connected  connectedPools

	ready     workload
	tentative int // Grants that are planned and not yet settled.
	offering
}

type table struct {
	*catalog.Table
	format *format
	share
	cells
	waiting waitingJobs
	// It is among its format's tables that have jobs for cutters, and it has a cutterWait.
	listedAside, awaitsCutter bool
	rosterPlace               int
	scans
	search
	backlog   *backlog // Nil if it has none.
	ready     workload
	tentative catalog.Positions
	unsettled int // Its share of its format's tentative grants.
	timerSlot int
	wakesMs   int64
	fanIn     uint32 // That of its cells' hints.
	// How many jobs it has been given, which decides where it looks for the next.
	grants     int
	lastCommit lastCommit
}

// New returns a dispatcher that does nothing until Lead.
func New(c *catalog.Catalog) *Dispatcher {
	d := &Dispatcher{catalog: c.Reader(), observe: c.Observe, bounds: DefaultBounds}
	c.Observe(&d.recent)
	return d
}

// Lead starts planning. The short delays of jobs that have failed start again.
func (d *Dispatcher) Lead() {
	d.followAge()
	d.plans = plans{
		leading: true, ledAt: d.now, loggedAgeMs: d.catalog.AgeMs(),
		tables: map[catalog.TableID]*table{}, timers: newTableTimers(), retries: newRetries(),
		walking: true, later: newLaterScans(), backlogs: map[catalog.TableID]*backlog{},
		watched: watchedTables{tables: map[catalog.TableID]*watchedTable{}, leases: map[uint64]followedLease{}},
	}
	d.observe(d)
	d.scanRecent()
	d.walkTables()
	for _, j := range d.catalog.WaitingJobs() {
		d.JobWaits(j)
	}
	for _, m := range d.catalog.Merges() {
		if m.BetweenRounds() {
			d.RoundEnded(m)
		}
	}
}

// Follow drops every plan.
func (d *Dispatcher) Follow() {
	d.observe(&d.recent)
	d.ageBaseMs, d.ageBaseAt = d.catalog.AgeMs(), d.now-time.Duration(d.ageMs()-d.catalog.AgeMs())*time.Millisecond
	d.plans = plans{}
}

// SetTime gives the node's monotonic time, and does a bounded step of what was waiting for it.
func (d *Dispatcher) SetTime(now time.Duration) {
	before := d.now
	d.now, d.misses = now, 0
	if !d.leading {
		d.followAge()
		return
	}
	if d.ageMs() > d.ageBaseMs+(now-d.ageBaseAt).Milliseconds() {
		d.followAge() // Or the clock would stand still until it had caught up with the log.
	}
	fade := min(1, math.Exp(-float64(now-before)/float64(rateMemory)))
	for _, f := range d.formats {
		f.recent *= fade
		f.queue.now = now
	}
	for range min(1+(now-before)/timeForEachStep, maxStepsAtOnce) {
		d.scanStep()
		d.searchStep()
	}
	d.misses = 0
	d.lookAtColdCells()
	d.misses = 0
	d.wakeCells()
	d.keepToBounds()
	d.misses = 0 // Claims have looks of their own.
	d.wakeRetries()
	d.giveUpOnRoom()
	d.forgetWorkers()
	d.forgetWriters(now)
}

func (d *Dispatcher) followAge() {
	if age := d.catalog.AgeMs(); age != d.ageBaseMs || !d.started {
		d.ageBaseMs, d.ageBaseAt, d.started = age, d.now, true
	}
}

// ageMs reads the clock by which runs age. Unlike shard time, it goes on while nothing is logged.
func (d *Dispatcher) ageMs() int64 {
	return max(d.catalog.AgeMs(), d.ageBaseMs+(d.now-d.ageBaseAt).Milliseconds())
}

// AgeDue reports whether an entry should be logged only to carry the age clock.
func (d *Dispatcher) AgeDue() bool {
	return (d.cellTimers+len(d.later.ofTable) > 0 || d.catalog.HasQuarantine()) && d.ageMs()-d.loggedAgeMs >= ageLogEveryMs
}

// StampAge sets the age clock of an entry that is about to be logged.
func (d *Dispatcher) StampAge(e *wire.Entry) {
	d.loggedAgeMs = d.ageMs()
	e.AgeMs = d.loggedAgeMs
}

func (d *Dispatcher) table(of *catalog.Table) *table {
	t := d.tables[of.ID()]
	if t == nil {
		t = &table{Table: of, format: d.formatOf(of), cells: newCells(), fanIn: of.Spec().GetPolicy().GetFanIn(), waiting: newWaitingJobs()}
		d.tables[of.ID()], t.backlog = t, d.backlogs[of.ID()]
		d.tableRoster.add(t)
	}
	return t
}

func (d *Dispatcher) formatOf(of *catalog.Table) *format {
	i, found := d.findFormat(of.WorkKind())
	if !found {
		d.formats = slices.Insert(d.formats, i, &format{
			name: of.WorkKind(), queue: newQueue(d.now), cutterSeen: d.now, lastClaimCuts: true, connected: connectedPools{},
			room: room{needRoom: newChoosyJobs()}, testimony: newTestimony(), dormantTables: newDormantTables(),
		})
	}
	return d.formats[i]
}

// moveTo takes a table to other workers, once it needs another capability.
func (t *table) moveTo(to *format) {
	from := t.format
	from.queue.remove(t)
	from.forCutters, t.listedAside = slices.DeleteFunc(from.forCutters, func(other *table) bool { return other == t }), false
	from.forgetRewrites(t)
	from.ready.add(t.ready.negated())
	to.ready.add(t.ready)
	from.tentative, to.tentative = from.tentative-t.unsettled, to.tentative+t.unsettled
	from.queue.countDeep(t.doublings, -1)
	to.queue.countDeep(t.doublings, +1)
	t.format, t.tag = to, 0
	t.enqueue()
}

func (d *Dispatcher) findFormat(name string) (int, bool) {
	return slices.BinarySearchFunc(d.formats, name, func(f *format, name string) int { return strings.Compare(f.name, name) })
}

// looking reports whether there may be jobs that the dispatcher has not had the time to find.
func (d *Dispatcher) looking() bool {
	return d.misses >= maxMisses || len(d.searches) > 0 || d.canScan() || d.scanIsDue() || d.timerDue() || slices.ContainsFunc(d.formats, d.mayRevive)
}

// TakeDecisions returns the commands, other than grants, that were decided on since the last call.
// Each must be settled.
func (d *Dispatcher) TakeDecisions() []*wire.Command {
	d.planNextRound()
	d.giveUpWithoutCutters()
	decisions := d.decisions
	d.decisions = nil
	return decisions
}

// Settle ends the tentative reservation of a command that was applied, refused or lost.
func (d *Dispatcher) Settle(cmd *wire.Command) {
	d.asked.count(cmd, -1)
	if step := cmd.GetMergeStep(); step != nil && d.tables[catalog.TableID(step.GetTable())] != nil {
		d.unreserve(d.tables[catalog.TableID(step.GetTable())], catalog.Cell{Partition: step.GetPartition(), Window: step.GetWindow()}, wire.Convert[catalog.Position](step.GetPositions()))
	}
	g := cmd.GetGrant()
	t := d.tables[catalog.TableID(g.GetTable())]
	if t == nil {
		return
	}
	t.format.tentative--
	t.unsettled--
	refused := d.unreserve(t, catalog.Cell{Partition: g.GetPartition(), Window: g.GetWindow()}, wire.Convert[catalog.Position](g.GetPositions()))
	if j := d.catalog.Waiting(catalog.JobID(g.GetJob())); j != nil && !d.retries.scheduled(j.ID) {
		refused = true
		d.JobWaits(j)
	}
	if refused {
		t.correct(0)
	}
}

// unreserve offers runs again if they are still reserved only tentatively, and reports whether they were.
func (d *Dispatcher) unreserve(t *table, cell catalog.Cell, positions []catalog.Position) (were bool) {
	for _, position := range positions {
		were = t.tentative.Set(position, false) || were
	}
	if were {
		cell, _ = t.HomeOf(cell) // A join may be why the grant was refused.
		s := catalog.Span{Cell: cell, First: positions[0], Last: positions[len(positions)-1]}
		t.forgetSinking(s)
		if t.Try(func() { d.runs = t.Around(s, 1, d.runs) }) {
			d.Freed(t.Table, s, d.runs)
		} else if t.Planned() {
			d.scanCell(t, cell)
		}
	}
	return were
}
