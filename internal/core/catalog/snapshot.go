package catalog

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"io"
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// SnapshotVersion starts every snapshot. The layout is in wire/snapshot.proto.
const SnapshotVersion = 3

// A frozen catalog is written out while the live one moves on.
type frozen struct {
	header *wire.CatalogHeader
	images *btree.Map[TableID, *table.Image]
	jobs   []Job
	leases []*wire.SavedLease
	pages  []verdictPage
	ledger ledger
	parts  []savedPart
	pieces []string

	shelves *shelves
	common  table.ShardContext
	view    pager.View
	isRoot  bool // See checkpoint.go.
}

// tablesPerStep take about a millisecond to prepare.
const tablesPerStep = 512

// Prepare does a step of Freeze's work ahead of it, and reports whether none is left. Each call also
// covers the tables that changed since the last, so it gets there however fast they change.
func (st *Storage) Prepare() (done bool) {
	st.tables.staleGoal = max(0, min(cmp.Or(st.tables.staleGoal, len(st.tables.stale)), len(st.tables.stale))-tablesPerStep)
	st.tables.makeImages(len(st.tables.stale) - st.tables.staleGoal)
	return st.tables.staleGoal == 0
}

// makeImages takes the tables that changed first.
func (ts *tableSet) makeImages(n int) {
	for _, t := range ts.stale[:n] {
		t.stale = false
		if ts.awake.Get(t.state.TableID) == t {
			ts.images.Set(t.state.TableID, t.Image())
		}
	}
	clear(ts.stale[:n])
	ts.stale = ts.stale[n:]
}

// Freeze returns the state as it is now. It visits only the tables that changed since the last
// call, and copies none of their files. Equal states write equal bytes.
func (st *Storage) Freeze() io.WriterTo { return st.freeze() }

func (st *Storage) freeze() *frozen {
	st.tables.makeImages(len(st.tables.stale))
	st.tables.staleGoal = 0
	f := &frozen{images: st.tables.images.Copy(), ledger: st.tables.ledger.frozen(), parts: st.saveParts(), pieces: st.history.pieces}
	f.shelves, f.common, f.view = st.tables.shelves.frozen(), st.tables.common(), st.pager.View()
	for _, j := range st.jobs.waiting {
		f.jobs = append(f.jobs, *j)
	}
	for l := range st.leases.open.all {
		if l.job != nil {
			f.jobs = append(f.jobs, *l.job)
		}
		f.leases = append(f.leases, l.save(&wire.SavedLease{}))
	}
	st.leases.verdicts.epoch++
	for _, p := range st.leases.verdicts.pages.All {
		f.pages = append(f.pages, *p)
	}
	f.header = st.header()
	f.header.Jobs = uint64(len(f.jobs))
	return f
}

// header leaves out the number of jobs.
func (st *Storage) header() *wire.CatalogHeader {
	return &wire.CatalogHeader{
		Level: st.cluster.Level, Shard: st.shard, Incarnations: st.incarnations, Settings: st.cluster.Settings, Credentials: st.credentials.List,
		Builds: st.builds.names, AgeMs: st.ageMs, Merges: st.saveMerges(), Starts: st.history.starts,
		TimeMs: st.timeMs, LastRemovalMs: st.lastRemovalMs, LastJob: uint64(st.jobs.lastJob), LastCounter: st.lastCounter, Totals: table.CloneMessage(st.totals),
		Blocks: st.leases.blocks.save(), Epoch: st.leases.cacheVersion, Divergence: st.divergence,
		ClusterVersion: st.cluster.Version, LastTable: st.lastTable, ForgottenTable: uint64(st.tables.forgottenTable),
		Tables: uint64(st.tables.awake.Len()) + st.tables.sleepers.tables, Leases: uint64(st.leases.OpenLeases()), VerdictPages: uint64(st.leases.verdicts.pages.Len()),
		LedgerPages: st.tables.ledger.pages(),
		Backups:     st.holds.backups.Backups,
		Chain:       st.history.chain.Chain,
	}
}

// save overwrites a message, and returns it.
func (l *lease) save(to *wire.SavedLease) *wire.SavedLease {
	*to = wire.SavedLease{
		Counter: l.counter, Kind: l.kind, Table: uint64(l.table.state.TableID), Owner: l.owner,
		DurationMs: l.durationMs, DeadlineMs: l.deadlineMs, Progress: l.progress, ProgressMs: l.progressMs,
		Session: l.claim.Session, Call: l.claim.Call, Refused: l.refused,
	}
	if l.job != nil {
		to.Job = uint64(l.job.ID)
	}
	return to
}

func (j *Job) save() *wire.SavedJob {
	return &wire.SavedJob{
		Id: uint64(j.ID), Table: uint64(j.Table.state.TableID), Partition: j.spans[0].Partition, Window: j.spans[0].Window,
		Positions: wire.Convert[uint64](j.Positions()), MayDropTombstones: j.mayDropTombstones,
		Attempts: j.attempts, Worker: j.worker, Build: j.build, Trouble: j.Trouble,
		Merge: uint64(j.merge.ID()), Part: j.part, Terms: j.terms,
	}
}

func (f *frozen) WriteTo(to io.Writer) (_ int64, err error) {
	defer pager.Catch(&err)
	w := &snapshotWriter{out: bufio.NewWriterSize(to, 64<<10)}
	w.length(SnapshotVersion)
	w.message(f.header)
	f.writeTables(w)
	for _, j := range sorted(f.jobs, func(j Job) uint64 { return uint64(j.ID) }) {
		w.message(j.save())
	}
	for _, l := range sorted(f.leases, (*wire.SavedLease).GetCounter) {
		w.message(l)
	}
	w.verdicts(f.pages, f.view, f.isRoot)
	f.ledger.write(w, f.isRoot)
	w.parts(f.parts)
	for _, piece := range f.pieces {
		w.string(piece)
	}
	return w.written, cmp.Or(w.err, w.out.Flush())
}

func sorted[T any](items []T, key func(T) uint64) []T {
	return slices.SortedFunc(slices.Values(items), func(a, b T) int { return cmp.Compare(key(a), key(b)) })
}

// A snapshotWriter keeps its first error.
type snapshotWriter struct {
	out     *bufio.Writer
	written int64
	page    []byte // Scratch.
	err     error
}

func (w *snapshotWriter) count(n int, err error) {
	w.written += int64(n)
	w.err = cmp.Or(w.err, err)
}

func (w *snapshotWriter) length(n int) {
	w.count(w.out.Write(binary.AppendUvarint(w.out.AvailableBuffer(), uint64(n))))
}

func (w *snapshotWriter) string(s string) {
	w.length(len(s))
	w.count(w.out.WriteString(s))
}

func (w *snapshotWriter) message(m interface{ MarshalVT() ([]byte, error) }) {
	b, err := m.MarshalVT()
	w.count(0, err)
	w.length(len(b))
	w.count(w.out.Write(b))
}

// Images returns every table as it is now, dropped ones too, by rising id. Any goroutine may range over it, and more than once.
func (rd *Reader) Images() iter.Seq[*table.Image] { return rd.storage.freeze().tables }

func (f *frozen) tables(yield func(*table.Image) bool) {
	for id := range idsAfter(0, f.images, f.shelves, (*shelf).all) {
		im, awake := f.images.Get(id)
		if !awake {
			im = table.StoredImage(unpackHeader(f.shelves.header(id)), f.common, f.view)
		}
		if !yield(im) {
			return
		}
	}
}

func (f *frozen) writeTables(w *snapshotWriter) {
	if f.isRoot {
		f.images.Scan(func(_ TableID, im *table.Image) bool {
			w.message(im.StoredHeader())
			w.slabs(im.RunList())
			return w.err == nil
		})
		w.shelves(f.shelves)
		return
	}
	for im := range f.tables {
		w.message(im.WholeHeader())
		w.runs(im.RunList())
		w.string("")
		if w.queues(im); w.err != nil {
			return
		}
	}
}

func (w *snapshotWriter) runs(l *runstore.List) {
	l.FullPages(w.page[:0], func(page []byte) bool {
		w.page = page
		w.length(len(page))
		w.count(w.out.Write(page))
		return w.err == nil
	})
}
