package level0

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/quarrystone/tamp/internal/legacy/level0/wire"
)

// No item of a snapshot comes near this size.
const maxSnapshotItemBytes = 1 << 30

// Load reads what a frozen catalog wrote, to its end, and checks it.
func Load(from io.Reader) (*Catalog, error) {
	r := &snapshotReader{in: bufio.NewReaderSize(from, 64<<10)}
	if version := r.length(); r.err == nil && version != SnapshotVersion {
		return nil, fmt.Errorf("the snapshot has format %d, which is not that of level 0", version)
	}
	h := &wire.CatalogHeader{}
	if r.message(h); len(h.GetIncarnations()) == 0 || h.GetShard() >= MaxShards {
		return nil, fmt.Errorf("reading the snapshot's header: %w", cmp.Or(r.err, errors.New("it names no shard")))
	}
	c := New(h.GetShard(), 0, h.GetSettings())
	c.credentials = h.GetCredentials()
	c.incarnations, c.totals = h.GetIncarnations(), clone(h.GetTotals())
	c.timeMs, c.lastDueMs, c.lastJob, c.lastCounter = h.GetTimeMs(), h.GetLastDueMs(), h.GetLastJob(), h.GetLastCounter()
	c.backups.Backups = clone(h.GetBackups())
	for _, name := range h.GetBuilds() {
		c.builds.number(name)
	}
	r.repeat(h.GetTables(), c.loadTable)
	r.repeat(h.GetJobs(), c.loadJob)
	r.repeat(h.GetLeases(), c.loadLease)
	r.repeat(h.GetVerdictPages(), c.verdicts.loadPage)
	r.repeat(h.GetLedgerPages(), c.ledger.loadPage)
	if r.err != nil {
		return nil, fmt.Errorf("reading the snapshot: %w", r.err)
	}
	// Reading to the end also lets the file's own reader check its sum.
	if _, err := r.in.ReadByte(); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("reading the snapshot: %w", cmp.Or(err, errors.New("it has bytes after its end")))
	}
	slices.SortStableFunc(c.verdicts.full, func(a, b uint64) int {
		return cmp.Compare(c.verdicts.pages[a].closedMs, c.verdicts.pages[b].closedMs)
	})
	return c, nil
}

func (c *Catalog) loadTable(r *snapshotReader) error {
	h := &wire.TableHeader{}
	r.message(h)
	if err := checkSpec(h.GetSpec()); err != nil || h.GetSpec().GetPolicy().GetFanIn() == 0 {
		return cmp.Or(err, errors.New("a table has no policy"))
	}
	c.lastTable++
	t := c.addTable(c.tableID(c.lastTable), h.GetSpec())
	t.version, t.lastPosition = h.GetVersion(), h.GetLastPosition()
	t.dropped, t.mergingPaused, t.deletingPaused, t.exported = h.GetDropped(), h.GetMergingPaused(), h.GetDeletingPaused(), h.GetExported()
	t.revision, t.builds = h.GetRevision(), c.builds.names
	t.forced, t.lastAlter = h.GetForced(), h.GetLastAlter()
	c.setRetention(t, h.GetRetention())
	if t.dropped {
		c.droppedIDs[t.spec.GetName()] = t.table
	} else {
		c.name(t)
	}
	for _, p := range h.GetProducers() {
		t.producers.Set(p.GetName(), p.GetSequence())
	}
	for data := r.item(); len(data) > 0; data = r.item() {
		t.runs.pages.Load(newPage(string(data), len(data)))
	}
	if err := t.checkOrder(); err != nil {
		return err
	}
	size, pairs := t.measure()
	c.setSize(t, size, pairs)

	g := &t.garbage
	g.collected, g.last, g.held = h.GetCollected(), h.GetCollected(), h.GetHeld()
	c.buf = c.buf[:0]
	for body := r.item(); len(body) > 0; body = r.item() {
		if g.last++; len(c.buf)+len(body) > garbageChunkBytes && len(c.buf) > 0 {
			g.chunks, c.buf = append(g.chunks, string(c.buf)), c.buf[:0]
		}
		c.buf = appendString(c.buf, body)
	}
	g.tail = string(c.buf)
	g.files, g.heldFiles = g.measure()
	c.gauges.garbage += int64(g.files)
	c.gauges.held += int64(g.heldFiles)
	c.loadImports(t, h, r)
	r.repeat(h.GetKept(), func(r *snapshotReader) error { return c.loadKept(t, r) })
	return nil
}

func (c *Catalog) loadJob(r *snapshotReader) error {
	saved := &wire.SavedJob{}
	r.message(saved)
	var j *Job
	if t := c.tables[saved.GetTable()]; t != nil && c.waiting[saved.GetId()] == nil {
		j = c.reserve(t, saved.GetId(), Cell{saved.GetPartition(), saved.GetWindow()}, saved.GetPositions())
	}
	if j == nil {
		return fmt.Errorf("job %d holds runs that it cannot", saved.GetId())
	}
	j.mayDropTombstones, j.attempts = saved.GetMayDropTombstones(), saved.GetAttempts()
	j.worker, j.build = saved.GetWorker(), saved.GetBuild()
	c.setTrouble(j, saved.GetTrouble())
	c.waiting[j.ID] = j
	return nil
}

func (c *Catalog) loadLease(r *snapshotReader) error {
	saved := &wire.SavedLease{}
	r.message(saved)
	l := &lease{
		counter: saved.GetCounter(), kind: saved.GetKind(), table: c.tables[saved.GetTable()], owner: saved.GetOwner(),
		durationMs: saved.GetDurationMs(), deadlineMs: saved.GetDeadlineMs(),
		progress: saved.GetProgress(), progressMs: saved.GetProgressMs(), refused: saved.GetRefused(),
		job: c.waiting[saved.GetJob()], claim: ClaimID{saved.GetSession(), saved.GetCall()},
	}
	if l.table == nil || (l.job != nil) != (l.kind == wire.LeaseKind_LEASE_KIND_ATTEMPT) || c.leases.byCounter[l.counter] != nil {
		return fmt.Errorf("lease %d is repeated, or has no table or job", l.counter)
	}
	delete(c.waiting, saved.GetJob())
	c.addLease(l)
	return nil
}

func (m *verdictMemory) loadPage(r *snapshotReader) error {
	saved := &wire.SavedVerdicts{}
	r.message(saved)
	words := saved.GetWords()
	if len(words) != 2*verdictsPerPage || m.pages[saved.GetNumber()] != nil {
		return fmt.Errorf("verdict page %d is repeated or cut short", saved.GetNumber())
	}
	p := m.writable(saved.GetNumber())
	p.closedMs = saved.GetClosedMs()
	for i := range p.verdicts {
		if p.verdicts[i] = (verdict{words[2*i], words[2*i+1]}); p.verdicts[i].end() != endUnknown {
			p.closed++
		}
	}
	if p.closed == verdictsPerPage {
		m.full = append(m.full, p.number)
	}
	return nil
}

// A snapshotReader keeps its first error, and gives empty items after it.
type snapshotReader struct {
	in  *bufio.Reader
	buf []byte
	err error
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
	if r.fail(cmp.Or(err, atMost("an item's length", n, maxSnapshotItemBytes))); r.err != nil {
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

func (t *tableState) checkOrder() error {
	previous := firstPlace
	for run := range t.Runs {
		if !previous.Less(run.Place) || run.Position == 0 || run.Position > t.lastPosition {
			return fmt.Errorf("the run at %v follows that at %v, with last position %d", run.Place, previous, t.lastPosition)
		}
		previous = run.Place
	}
	return nil
}

func (g *garbageLog) measure() (files, held uint64) {
	for _, h := range g.held {
		held += countGarbage(string(h.GetRecord()))
	}
	for _, body := range g.records {
		files += countGarbage(body)
	}
	return files + held, held
}
