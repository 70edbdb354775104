package check

import (
	"path"
	"strconv"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A name is what is known of a table's name, which tables may hold one after another.
type name struct {
	tables []*table
	pins   []*lease
	// cancels has, by job, when a cancel was first sent and when one was first answered.
	cancels map[uint64]stamp
	// cancelledParts has the jobs among those that were listed as parts, by their merge.
	cancelledParts map[uint64][]uint64
	// altered is when a change other than the removal of a file was first asked for.
	altered time.Duration
	// replanned is when a change of policy or an import was.
	replanned  time.Duration
	operations []operation
	// submitted has, by cell, when an own planner first asked for a job.
	submitted map[*cellKey]time.Duration
}

type table struct {
	id    uint64
	shard uint32
	name  *name
	spec  *tampv1.TableSpec
	// seen is the first answer that showed the table.
	seen stamp
	// dropSent is when a drop was first asked for, and dropped when one was first acknowledged.
	dropSent time.Duration
	dropped  stamp
	// These are when a change of its format options or its export was first asked for, and the time of its import.
	respecified, importBegan, importEnded time.Duration
	leases                                []*lease
	reads                                 []*read
	swaps                                 []*swap
	cuts                                  []*cut
	deletions                             []*deletion
	// sequences holds the ingests that may have committed each step of a producer.
	sequences map[step][]*lease
	// jobs holds the attempts that may have committed each job.
	jobs map[uint64][]*lease
	// attempts holds every attempt, by its cell.
	attempts map[*cellKey][]*lease
	merges   map[uint64]*merge

	// The model, as far as the table has been replayed, and the latest listing that had no filter.
	cells     map[*cellKey]*cell
	cellOrder []*cell
	lastWhole *read
	// overfull is nil until a job of the table is timed.
	overfull *timeline
}

type step struct {
	producer string
	sequence uint64
}

type read struct {
	stamp
	version uint64
	// list is nil for GetTable.
	list    *tampv1.ListFilesRequest
	runs    []shownRun
	scanned bool
	step    step
}

// An absence is an answer that no table has a name.
type absence struct {
	stamp
	name *name
}

// Add takes one event. It keeps no reference to runs or rows, so a long history fits in memory.
func (c *Checker) Add(e *Event) {
	c.events++
	at := stamp{event: c.events, sent: time.Duration(e.GetSentNs()), received: time.Duration(e.GetReceivedNs())}
	if at.received == 0 {
		at.received = never
	}
	switch what := e.GetWhat().(type) {
	case *Event_Settings:
		c.settings = what.Settings
	case *Event_Exchange:
		c.addExchange(at, e.GetClient(), what.Exchange.GetCall(), what.Exchange.GetAnswer())
	case *Event_Read:
		c.addRead(at, what.Read)
	case *Event_Admin:
		c.addAdmin(at, what.Admin)
	case *Event_Deletion:
		c.addDeletion(at, what.Deletion)
	case *Event_Object:
		c.addObject(at, what.Object)
	case *Event_Inventory:
		c.addInventory(at, what.Inventory)
	case *Event_Fault:
		f := fault{at, what.Fault.GetEffect(), time.Duration(what.Fault.GetJumpNs()), what.Fault.Shard, what.Fault.GetTarget(), what.Fault.GetRolledBack(), false}
		c.faults = append(c.faults, f)
		if f.jump > 0 {
			c.jumps = append(c.jumps, f)
		}
		if f.effect == Effect_EFFECT_STORE_MOVE {
			c.verified("moves of the store")
		}
		if what.Fault.GetEffect() == Effect_EFFECT_OVERRIDE {
			c.overridden = min(c.overridden, at.sent)
		}
	}
}

func (c *Checker) addExchange(at stamp, client string, call *tampv1.Call, answer *tampv1.Answer) {
	if client != "" {
		c.clients[client] = true
	}
	if answer == nil {
		at.received = never
	}
	use := use{stamp: at, client: client, verdict: answer.GetVerdict().GetKind(), version: answer.GetVerdict().GetVersion(), refusal: answer.GetRefusal()}
	switch request := call.GetRequest().(type) {
	case *tampv1.Call_BeginIngest:
		c.addGrant(at, ingest, request.BeginIngest.GetTable(), answer)
	case *tampv1.Call_TakeBlock:
		c.addGrant(at, block, "", answer)
	case *tampv1.Call_Pin:
		c.addGrant(at, pin, request.Pin.GetTable(), answer)
	case *tampv1.Call_Poll:
		c.addPoll(at, client, request.Poll, answer)
		c.addGrant(at, attempt, answer.GetLease().GetTable().GetName(), answer)
		if token := answer.GetLease().GetToken(); token != nil {
			l := c.lease(token)
			l.client, l.worker = client, request.Poll.GetWorker()
		}
	case *tampv1.Call_Renew:
		use.progress = request.Renew.GetProgress()
		c.lease(request.Renew.GetToken()).add(use)
	case *tampv1.Call_Release:
		use.noRoom = request.Release.GetCause() == tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM
		use.release, use.failed = true, request.Release.GetCause() != tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK
		use.badPath = request.Release.GetBadPath()
		c.lease(request.Release.GetToken()).add(use)
	case *tampv1.Call_Commit:
		l := c.lease(request.Commit.GetToken())
		use.result = c.result(l, request.Commit)
		if s := use.result.swap; s != nil {
			s.note(use)
		}
		if path := request.Commit.GetReplaces(); path != "" {
			c.addReplacement(at, l, path)
			c.noteRebuild(at, request.Commit)
		}
		l.add(use)
	}
}

func (c *Checker) addGrant(at stamp, kind leaseKind, tableName string, answer *tampv1.Answer) {
	granted := answer.GetLease()
	if granted.GetToken() == nil {
		if kind != attempt && answer.GetRefusal().GetCode() == tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND {
			c.absences = append(c.absences, absence{at, c.name(tableName)})
		}
		return
	}
	l := c.lease(granted.GetToken())
	if l.kind != unissued {
		c.violate(4, "token reused", by(l.granted, at), "%v was granted to two calls", l.token)
		return
	}
	c.verified("grants")
	l.kind, l.granted, l.prefix, l.duration = kind, at, granted.GetPrefix(), millis(granted.GetDurationMs())
	if kind == block {
		c.addBlock(l, granted)
		return
	}
	l.name = c.name(tableName)
	if kind == pin {
		l.name.pins = append(l.name.pins, l)
		return
	}
	id, err := strconv.ParseUint(path.Base(path.Dir(l.prefix)), 10, 64)
	if other := c.byPrefix[l.prefix]; err != nil || other != nil {
		c.violate(4, "prefix reused", by(at), "the prefix %q of %v names no table, or is another lease's", l.prefix, l.token)
	}
	c.byPrefix[l.prefix] = l
	l.table = c.seeTable(at, id, granted.GetTable())
	l.table.leases, l.table.shard = append(l.table.leases, l), l.token.shard
	job := granted.GetJob()
	l.job, l.attempt, l.mayDropTombstones = job.GetId(), job.GetAttempt(), job.GetMayDropTombstones()
	l.hasCuts, l.rewrites = len(job.GetCutKeys()) > 0, job.GetRewrite() != nil
	if l.slice = sliceOf(job.GetSlice()); l.slice != nil {
		l.capability = tampv1.SlicesCapability
	} else if job.GetRewrite().GetFold() != nil {
		l.capability = "+fold"
	} else if l.rewrites {
		l.capability = "+delete"
	}
	if job.GetMerge() != 0 {
		l.joinMerge(job.GetMerge())
	}
	for _, input := range job.GetInputs() {
		l.take(c.seeRun(at, input, !l.isPart()))
	}
	if deletes := job.GetRewrite().GetDeletes(); len(deletes) > 0 && len(l.inputRuns) > 0 {
		l.crossesFence = deletes[0].GetThrough() < l.highestInput()
	}
}

// take adds to an attempt's inputs.
func (l *lease) take(r shownRun) {
	if len(l.inputRuns) == 0 {
		l.table.attempts[r.cell] = append(l.table.attempts[r.cell], l)
	}
	l.inputRuns, l.inputs = append(l.inputRuns, r), append(l.inputs, r.files...)
	for _, f := range r.files {
		f.takers = append(f.takers, l)
	}
}

func (c *Checker) addRead(at stamp, e *Read) {
	if e.GetTable() == nil {
		c.absences = append(c.absences, absence{at, c.name(e.GetList().GetTable() + e.GetGet().GetTable())})
		return
	}
	r := &read{
		stamp: at, version: e.GetTable().GetVersion(), list: e.GetList(), scanned: e.GetScanned(),
		step: step{e.GetGet().GetProducer(), e.GetSequence()}, runs: make([]shownRun, len(e.GetRuns())),
	}
	for i, listed := range e.GetRuns() {
		r.runs[i] = c.seeRun(at, listed, !hasKeyFilter(r.list))
	}
	t := c.seeTable(at, e.GetTable().GetId(), e.GetTable().GetSpec())
	t.reads = append(t.reads, r)
}

func (c *Checker) addAdmin(at stamp, e *Admin) {
	c.noteClosings(at, e)
	c.addOperation(at, e)
	switch request := e.GetRequest().(type) {
	case *Admin_Create:
		if e.GetTable() != nil {
			c.seeTable(at, e.GetTable().GetId(), e.GetTable().GetSpec())
		}
	case *Admin_Alter:
		if n := c.name(request.Alter.GetTable()); request.Alter.GetRemove() == nil {
			n.altered = min(n.altered, at.sent)
		}
		c.addCut(at, request.Alter, e.GetTable() != nil)
	case *Admin_Drop:
		t := c.table(request.Drop.GetId())
		t.dropSent = min(t.dropSent, at.sent)
		if e.GetTable() != nil && at.received < t.dropped.received {
			t.dropped = at
		}
	case *Admin_Import:
		c.addImport(at, request.Import, e)
	case *Admin_Release:
		c.addRelease(at, request.Release)
	case *Admin_Cancel:
		n := c.name(request.Cancel.GetTable())
		if merge := e.GetMerge(); merge != 0 {
			n.cancelledParts[merge] = append(n.cancelledParts[merge], request.Cancel.GetJob())
		}
		cancels := n.cancels
		if other, ok := cancels[request.Cancel.GetJob()]; ok {
			at.sent, at.received = min(at.sent, other.sent), min(at.received, other.received)
		}
		cancels[request.Cancel.GetJob()] = at
	}
}

func (c *Checker) name(text string) *name {
	n := c.names[text]
	if n == nil {
		n = &name{cancels: map[uint64]stamp{}, cancelledParts: map[uint64][]uint64{}, submitted: map[*cellKey]time.Duration{}, altered: never, replanned: never}
		c.names[text] = n
	}
	return n
}

func (c *Checker) table(id uint64) *table {
	t := c.tables[id]
	if t == nil {
		t = &table{
			id: id, dropSent: never, respecified: never, importBegan: never, importEnded: never, seen: stamp{received: never}, dropped: stamp{received: never},
			sequences: map[step][]*lease{}, jobs: map[uint64][]*lease{}, attempts: map[*cellKey][]*lease{}, cells: map[*cellKey]*cell{},
			merges: map[uint64]*merge{},
		}
		c.tables[id] = t
		c.tableOrder = append(c.tableOrder, t)
	}
	return t
}

func (c *Checker) seeTable(at stamp, id uint64, spec *tampv1.TableSpec) *table {
	t := c.table(id)
	if t.name == nil {
		t.name, t.spec = c.name(spec.GetName()), spec
		t.name.tables = append(t.name.tables, t)
	} else if spec.GetName() != t.spec.GetName() {
		c.violate(1, "table id reused", by(t.seen, at), "table %d is both %q and %q", id, t.spec.GetName(), spec.GetName())
	}
	if at.received < t.seen.received {
		t.seen = at
	}
	return t
}

func (t *table) String() string { return "table " + strconv.Quote(t.spec.GetName()) }

func (t *table) newestWins() bool {
	return t.spec.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_NEWEST_WINS
}
