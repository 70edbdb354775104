package check

import (
	"encoding/binary"
	"path"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A name is what is known of a table's name, which tables may hold one after another.
type name struct {
	tables  []*table
	pins    []*lease
	cancels map[uint64]time.Duration
	// altered is when a change other than the removal of a file was first asked for.
	altered time.Duration
}

type table struct {
	id   uint64
	name *name
	spec *tampv1.TableSpec
	// seen is the first answer that showed the table.
	seen stamp
	// dropSent is when a drop was first asked for, and dropped when one was first acknowledged.
	dropSent time.Duration
	dropped  stamp
	leases   []*lease
	reads    []*read
	cuts     []*cut
	// sequences holds the ingests that may have committed each step of a producer.
	sequences map[step][]*lease
	// jobs holds the attempts that may have committed each job.
	jobs map[uint64][]*lease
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
	runs    []*run
	scanned bool
	step    step
}

// An absence is an answer that no table has a name.
type absence struct {
	stamp
	name *name
}

type cellKey struct {
	partition string
	window    int64
}

// A run is kept once, however many results, grants and listings hold it.
type run struct {
	files []file
	// cell and position are as a listing or a grant first showed them.
	cell     *cellKey
	position uint64
	takers   []*lease

	// Set by Finish.
	maker      *lease
	replacedBy *lease
	live       bool
	// cut is the first that can have taken the run away, and lost is true if one took its rows.
	cut   *cut
	lost  bool
	place place
	// lastRead is the latest listing, in order of version, that showed the run.
	lastRead *read
	// readers is the listing that needs the run longest.
	readers need
}

type file struct {
	object         *object
	minKey, maxKey string
	bytes, rows    uint64
	digest         uint64
	hasDigest      bool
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
		c.addExchange(at, what.Exchange.GetCall(), what.Exchange.GetAnswer())
	case *Event_Read:
		c.addRead(at, what.Read)
	case *Event_Admin:
		c.addAdmin(at, what.Admin)
	case *Event_Object:
		c.addObject(at, what.Object)
	case *Event_Inventory:
		c.inventories = append(c.inventories, inventory{at, what.Inventory.GetPaths()})
	case *Event_Fault:
		c.faults = append(c.faults, fault{at, what.Fault.GetEffect(), time.Duration(what.Fault.GetJumpNs()), what.Fault.Shard})
		if what.Fault.GetEffect() == Effect_EFFECT_OVERRIDE {
			c.overridden = min(c.overridden, at.sent)
		}
	}
}

func (c *Checker) addExchange(at stamp, call *tampv1.Call, answer *tampv1.Answer) {
	if answer == nil {
		at.received = never
	}
	use := use{stamp: at, verdict: answer.GetVerdict().GetKind(), version: answer.GetVerdict().GetVersion(), refusal: answer.GetRefusal()}
	switch request := call.GetRequest().(type) {
	case *tampv1.Call_BeginIngest:
		c.addGrant(at, ingest, request.BeginIngest.GetTable(), answer)
	case *tampv1.Call_Pin:
		c.addGrant(at, pin, request.Pin.GetTable(), answer)
	case *tampv1.Call_Poll:
		c.addPoll(at, request.Poll, answer)
		c.addGrant(at, attempt, answer.GetLease().GetTable().GetName(), answer)
	case *tampv1.Call_Renew:
		use.progress = request.Renew.GetProgress()
		c.lease(request.Renew.GetToken()).add(use)
	case *tampv1.Call_Release:
		use.release = true
		c.lease(request.Release.GetToken()).add(use)
	case *tampv1.Call_Commit:
		l := c.lease(request.Commit.GetToken())
		use.result = c.result(l, request.Commit)
		if path := request.Commit.GetReplaces(); path != "" {
			c.addReplacement(at, l, path)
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
	l.table.leases = append(l.table.leases, l)
	job := granted.GetJob()
	l.job, l.attempt, l.mayDropTombstones = job.GetId(), job.GetAttempt(), job.GetMayDropTombstones()
	for _, input := range job.GetInputs() {
		r := c.seeRun(at, input)
		r.takers = append(r.takers, l)
		l.inputs = append(l.inputs, r)
	}
}

func (c *Checker) addRead(at stamp, e *Read) {
	if e.GetTable() == nil {
		c.absences = append(c.absences, absence{at, c.name(e.GetList().GetTable() + e.GetGet().GetTable())})
		return
	}
	r := &read{
		stamp: at, version: e.GetTable().GetVersion(), list: e.GetList(), scanned: e.GetScanned(),
		step: step{e.GetGet().GetProducer(), e.GetSequence()}, runs: make([]*run, len(e.GetRuns())),
	}
	for i, listed := range e.GetRuns() {
		r.runs[i] = c.seeRun(at, listed)
	}
	t := c.seeTable(at, e.GetTable().GetId(), e.GetTable().GetSpec())
	t.reads = append(t.reads, r)
}

func (c *Checker) addAdmin(at stamp, e *Admin) {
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
		cancels := c.name(request.Cancel.GetTable()).cancels
		if first, ok := cancels[request.Cancel.GetJob()]; !ok || at.sent < first {
			cancels[request.Cancel.GetJob()] = at.sent
		}
	}
}

func (c *Checker) name(text string) *name {
	n := c.names[text]
	if n == nil {
		n = &name{cancels: map[uint64]time.Duration{}, altered: never}
		c.names[text] = n
	}
	return n
}

func (c *Checker) table(id uint64) *table {
	t := c.tables[id]
	if t == nil {
		t = &table{
			id: id, dropSent: never, seen: stamp{received: never}, dropped: stamp{received: never},
			sequences: map[step][]*lease{}, jobs: map[uint64][]*lease{},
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

// seeRun records a run that the coordinator showed.
func (c *Checker) seeRun(at stamp, shown *tampv1.Run) *run {
	r, cell := c.run(shown.GetFiles()), cellKey{shown.GetPartition(), shown.GetWindow()}
	if r.cell == nil {
		r.cell, r.position = c.cellKey(cell), shown.GetPosition()
	} else if *r.cell != cell || r.position != shown.GetPosition() {
		c.violate(3, "run moved", by(at), "%v was at %d in cell %v, and is at %d in cell %v", r, r.position, *r.cell, shown.GetPosition(), cell)
	}
	return r
}

func (c *Checker) cellKey(key cellKey) *cellKey {
	kept := c.cellKeys[key]
	if kept == nil {
		kept = new(key)
		c.cellKeys[key] = kept
	}
	return kept
}

// run finds a run by every field of its files, so one that comes back altered is a different run.
func (c *Checker) run(files []*tampv1.File) *run {
	text := c.scratch[:0]
	for _, f := range files {
		text = appendField(appendField(text, f.GetPath()), f.GetBlob())
		text = appendField(appendField(text, f.GetMinKey()), f.GetMaxKey())
		text = binary.AppendUvarint(binary.AppendUvarint(text, f.GetBytes()), f.GetRows())
		if f != nil && f.Digest != nil {
			text = binary.LittleEndian.AppendUint64(text, f.GetDigest())
		}
	}
	c.scratch = text
	id := xxhash.Sum64(text)
	r := c.runs[id]
	if r == nil {
		r = &run{files: make([]file, len(files))}
		for i, f := range files {
			r.files[i] = file{
				object: c.object(f.GetPath()), minKey: string(f.GetMinKey()), maxKey: string(f.GetMaxKey()),
				bytes: f.GetBytes(), rows: f.GetRows(), digest: f.GetDigest(), hasDigest: f != nil && f.Digest != nil,
			}
		}
		c.runs[id] = r
	}
	return r
}

func appendField[T string | []byte](text []byte, field T) []byte {
	return append(binary.AppendUvarint(text, uint64(len(field))), field...)
}

func (r *run) String() string {
	if len(r.files) == 0 {
		return "an empty run"
	}
	return "the run of " + r.files[0].object.path
}

func (t *table) String() string { return "table " + strconv.Quote(t.spec.GetName()) }

func (t *table) newestWins() bool {
	return t.spec.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_NEWEST_WINS
}
