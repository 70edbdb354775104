package catalog

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// No item of a snapshot comes near this size.
const maxSnapshotItemBytes = 1 << 30

// LoadOnto keeps about this much in memory.
const loadingBytes = 16 << 20

// ErrNewerFormat means that a later release wrote the snapshot or the log. It is not damage.
var ErrNewerFormat = errors.New("the state was written by a newer release: upgrade this node")

// Load reads what a frozen catalog wrote, to its end, and checks it. For what an earlier level may have written, use legacy.Load.
func Load(from io.Reader) (*Catalog, error) { return load(from, nil, false) }

// LoadOnto is Load for a catalog that need not fit in memory.
func LoadOnto(from io.Reader, disk *segment.Writer) (*Catalog, error) { return load(from, disk, false) }

func load(from io.Reader, disk *segment.Writer, isRoot bool) (_ *Catalog, err error) {
	var site ChainSite
	defer site.explain(&err)
	defer pager.Catch(&err)
	r := &snapshotReader{in: bufio.NewReaderSize(from, 64<<10), isRoot: isRoot}
	switch version := r.length(); {
	case r.err != nil:
	case version > SnapshotVersion:
		return nil, fmt.Errorf("%w (format %d, and this release reads %d)", ErrNewerFormat, version, SnapshotVersion)
	case version < SnapshotVersion:
		return nil, fmt.Errorf("the snapshot has format %d, and was not converted to %d", version, SnapshotVersion)
	}
	h := &wire.CatalogHeader{}
	r.message(h)
	if len(h.GetIncarnations()) == 0 || h.GetShard() >= rules.MaxShards {
		return nil, fmt.Errorf("reading the snapshot's header: %w", cmp.Or(r.err, errors.New("it names no shard")))
	}
	if h.GetLevel() > wire.Level {
		return nil, fmt.Errorf("%w (level %d, and this release knows %d)", ErrNewerFormat, h.GetLevel(), wire.Level)
	}
	c := NewAtLevel(h.GetLevel(), h.GetShard(), 0, h.GetSettings())
	c.state.cluster.Version, c.state.lastTable, c.state.tables.forgottenTable = h.GetClusterVersion(), h.GetLastTable(), TableID(h.GetForgottenTable())
	c.state.credentials.List, c.state.leases.cacheVersion, c.state.divergence = h.GetCredentials(), h.GetEpoch(), h.GetDivergence()
	c.state.incarnations, c.state.totals = h.GetIncarnations(), table.CloneMessage(h.GetTotals())
	c.state.timeMs, c.state.lastRemovalMs, c.state.jobs.lastJob, c.state.lastCounter = h.GetTimeMs(), h.GetLastRemovalMs(), JobID(h.GetLastJob()), h.GetLastCounter()
	c.state.holds.backups.Backups, c.state.ageMs = table.CloneMessage(h.GetBackups()), max(h.GetAgeMs(), h.GetTimeMs())
	c.state.history.chain.Chain, c.state.history.starts = h.GetChain(), h.GetStarts()
	site = c.state.history.ChainSite()
	for _, name := range h.GetBuilds() {
		c.state.builds.number(name)
	}
	if disk != nil {
		c.storage.UseDisk(disk)
	}
	r.repeat(h.GetTables(), c.loader.loadTable)
	if isRoot {
		r.fail(c.state.tables.loadShelves(r))
	}
	r.fail(c.loader.loadMerges(h.GetMerges()))
	r.repeat(h.GetJobs(), c.loader.loadJob)
	r.repeat(h.GetLeases(), c.loader.loadLease)
	r.repeat(h.GetVerdictPages(), c.state.leases.loadVerdicts)
	c.loader.loadLedger(r, h.GetLedgerPages())
	r.fail(c.state.leases.loadBlocks(h.GetBlocks()))
	r.fail(c.loader.loadParts(r))
	r.fail(c.state.history.loadPieces(r))
	if r.err != nil {
		return nil, fmt.Errorf("reading the snapshot: %w", r.err)
	}
	// Reading to the end also lets the file's own reader check its sum.
	if _, err := r.in.ReadByte(); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("reading the snapshot: %w", cmp.Or(err, errors.New("it has bytes after its end")))
	}
	slices.SortFunc(c.state.leases.verdicts.full, table.TimedID.Compare)
	for t := range c.state.tables.AwakeTables {
		for s := range t.heldSpans {
			t.state.RunList.Touch(s)
		}
	}
	c.state.pager.ResetCounts()
	return c, nil
}

func (ld *loader) loadTable(r *snapshotReader) error {
	h := &wire.TableHeader{}
	r.message(h)
	if err := rules.CheckSpec(h.GetSpec()); err != nil || h.GetSpec().GetPolicy().GetFanIn() == 0 {
		return cmp.Or(err, errors.New("a table has no policy"))
	}
	if TableID(h.GetId()) <= r.lastTable || TableID(h.GetId()) > ld.tableID(ld.lastTable) {
		return fmt.Errorf("table %d is out of order", h.GetId())
	}
	if !r.isRoot { // A root's tables must stay awake until its shelves are loaded, which have their older headers.
		ld.storage.ShedAtOnce(loadingBytes)
	}
	t := ld.addSavedTable(h)
	r.lastTable = t.state.TableID
	if r.isRoot {
		t.state.RunList = runstore.OpenList(ld.pager, t.state.LoadStored(h))
		t.state.RunList.LoadSlabs(r.slabs())
		ld.tables.loadMarks(t, h.GetMarks())
	} else {
		for data := r.item(); len(data) > 0; data = r.item() {
			ld.loadPage(t, string(data))
		}
		ld.loadQueues(t, h, r)
	}
	ld.tables.indexTable(t)
	if r.isRoot {
		return nil
	}
	return ld.countRuns(t, h)
}

// loadPage adds a page after a table's last.
func (ld *loader) loadPage(t *Table, packed string) {
	if t.state.RunList.Load(packed); ld.pager.HasDisk() && ld.pager.DirtyBytes() > loadingBytes {
		ld.pager.Aside(func() { ld.storage.save(t, math.MaxInt) })
	}
}

// indexTable enters a loaded table in the catalog's indexes and gauges.
func (ts *tableSet) indexTable(t *Table) {
	if t.state.ForgetMs != 0 {
		ts.spent.Set(table.TimedID{TimeMs: t.state.ForgetMs, ID: uint64(t.state.TableID)})
	}
	ts.setRetention(t, t.state.Retention)
	ts.setJoining(t, t.state.Joining)
	ts.indexDownsampling(t)
	ts.setAddColumnsBefore(t, t.state.AddColumnsBefore)
	ts.indexPacks(t)
	if name := t.state.Spec.GetName(); t.state.Dropped {
		ts.droppedIDs.add(name, t.state.TableID)
	} else {
		ts.name(t)
	}
	ts.gauges.files += int64(t.state.Size.Files)
	ts.gauges.pairs += t.state.Pairs
	ts.gauges.garbage += int64(t.state.Garbage.Totals().Files)
	ts.gauges.held += int64(t.state.Garbage.Totals().HeldFiles)
	ts.indexGarbage(t)
	ts.indexDeletions(t)
	if ts.gauges.kept += int64(t.state.Kept.Files); t.state.Kept.Records() > 0 {
		ts.keeping.Insert(t.state.TableID)
	}
	if t.state.UnneededLog.Totals().Files > 0 {
		ts.withUnneeded.Insert(t.state.TableID)
	}
}

// addSavedTable leaves out the runs, what has left the table, and the indexes.
func (ld *loader) addSavedTable(h *wire.TableHeader) *Table {
	t := ld.applier.addTable(TableID(h.GetId()), h.GetSpec())
	t.state.Load(h, ld.tables.common())
	ld.tables.countProducers(t)
	return t
}

func (ts *tableSet) common() table.ShardContext {
	return table.ShardContext{Root: ts.Settings().GetRoot(), Incarnation: ts.Incarnation(), Builds: ts.builds.names, Pager: ts.pager}
}

// countRuns follows addSavedTable, once the table has its runs.
func (ld *loader) countRuns(t *Table, h *wire.TableHeader) error {
	ld.tables.loadMarks(t, h.GetMarks())
	frozen := t.state.ImageWith(t.state.RunList.Frozen()) // Reading it holds nothing.
	if err := frozen.CheckOrder(); err != nil {
		return err
	}
	size, pairs := frozen.Measure()
	ld.tables.setSize(t, size, pairs)
	return nil
}

func (ld *loader) loadJob(r *snapshotReader) error {
	saved := &wire.SavedJob{}
	r.message(saved)
	var j *Job
	m, _ := ld.jobs.merges.Get(JobID(saved.GetMerge()))
	switch t := ld.tables.table(TableID(saved.GetTable())); {
	case t == nil || ld.jobs.waiting[JobID(saved.GetId())] != nil:
	case m != nil:
		if r.merge != m {
			r.merge, r.drafts = m, ld.drafts(m)
		}
		j = ld.applier.addPart(m, JobID(saved.GetId()), saved.GetPart(), r.drafts)
	default:
		j = ld.applier.reserve(t, JobID(saved.GetId()), Cell{Partition: saved.GetPartition(), Window: saved.GetWindow()}, wire.Convert[Position](saved.GetPositions()))
	}
	if j == nil {
		return fmt.Errorf("job %d holds runs that it cannot", saved.GetId())
	}
	j.mayDropTombstones, j.attempts = saved.GetMayDropTombstones(), saved.GetAttempts()
	j.worker, j.build, j.terms = saved.GetWorker(), saved.GetBuild(), saved.GetTerms()
	ld.applier.setTrouble(j, saved.GetTrouble())
	ld.jobs.waiting[j.ID] = j
	return nil
}

func (ld *loader) loadLease(r *snapshotReader) error {
	saved := &wire.SavedLease{}
	r.message(saved)
	l := &lease{
		counter: saved.GetCounter(), kind: saved.GetKind(), table: ld.tables.table(TableID(saved.GetTable())), owner: saved.GetOwner(),
		durationMs: saved.GetDurationMs(), deadlineMs: saved.GetDeadlineMs(),
		progress: saved.GetProgress(), progressMs: saved.GetProgressMs(), refused: saved.GetRefused(),
		job: ld.jobs.waiting[JobID(saved.GetJob())], claim: ClaimID{saved.GetSession(), saved.GetCall()},
	}
	if l.table == nil || l.counter == 0 || (l.job != nil) != (l.kind == wire.LeaseKind_LEASE_KIND_ATTEMPT) || ld.leases.open.find(l.counter) != nil {
		return fmt.Errorf("lease %d is repeated, or has no table or job", l.counter)
	}
	delete(ld.jobs.waiting, JobID(saved.GetJob()))
	ld.leases.addLease(l)
	return nil
}

// A snapshotReader keeps its first error, and gives empty items after it.
type snapshotReader struct {
	in  *bufio.Reader
	buf []byte
	err error

	isRoot    bool // See checkpoint.go.
	lastTable TableID
	// The runs of the last merge whose part was loaded.
	merge  *Merge
	drafts []draft
}

func (r *snapshotReader) fail(err error) {
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	r.err = cmp.Or(r.err, err)
}

func (r *snapshotReader) repeat(n uint64, load func(*snapshotReader) error) {
	for ; n > 0 && r.err == nil; n-- {
		r.fail(load(r))
	}
}

func (r *snapshotReader) length() int {
	n, err := binary.ReadUvarint(r.in)
	if err == nil && n > maxSnapshotItemBytes {
		err = fmt.Errorf("an item's length is %d, and the limit is %d", n, maxSnapshotItemBytes)
	}
	r.fail(err)
	if r.err != nil {
		return 0
	}
	return int(n)
}

// item returns the next item, which is valid until the next call. A damaged length allocates little.
func (r *snapshotReader) item() []byte {
	r.buf = r.buf[:0]
	for n := r.length(); len(r.buf) < n; {
		start, step := len(r.buf), min(n-len(r.buf), 1<<20)
		r.buf = slices.Grow(r.buf, step)[:start+step]
		if _, err := io.ReadFull(r.in, r.buf[start:]); err != nil {
			r.fail(err)
			return nil
		}
	}
	return r.buf
}

func (r *snapshotReader) message(m interface{ UnmarshalVT([]byte) error }) {
	r.fail(m.UnmarshalVT(r.item()))
}
