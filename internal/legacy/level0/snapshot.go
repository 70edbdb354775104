package level0

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"io"
	"slices"

	"github.com/quarrystone/tamp/internal/legacy/level0/wire"
)

// SnapshotVersion starts every snapshot. The layout is in wire/snapshot.proto.
const SnapshotVersion = 1

// A frozen catalog is written out while the live one moves on.
type frozen struct {
	header *wire.CatalogHeader
	images []*Image
	jobs   []Job
	leases []*wire.SavedLease
	pages  []verdictPage
	ledger ledger
}

// Freeze returns the state as it is now. Equal states write equal bytes.
func (c *Catalog) Freeze() io.WriterTo {
	f := &frozen{ledger: c.ledger.copy()}
	for t := range c.TablesAfter(0) {
		image := t.Image()
		image.producers = t.producers.Copy()
		f.images = append(f.images, image)
	}
	for _, j := range c.waiting {
		f.jobs = append(f.jobs, *j)
	}
	for _, l := range c.leases.byDeadline {
		saved := &wire.SavedLease{
			Counter: l.counter, Kind: l.kind, Table: l.table.table, Owner: l.owner,
			DurationMs: l.durationMs, DeadlineMs: l.deadlineMs, Progress: l.progress, ProgressMs: l.progressMs,
			Session: l.claim.Session, Call: l.claim.Call, Refused: l.refused,
		}
		if l.job != nil {
			saved.Job = l.job.ID
			f.jobs = append(f.jobs, *l.job)
		}
		f.leases = append(f.leases, saved)
	}
	c.verdicts.epoch++
	for _, p := range c.verdicts.pages {
		f.pages = append(f.pages, *p)
	}
	f.header = &wire.CatalogHeader{
		Shard: c.shard, Incarnations: c.incarnations, Settings: c.settings, Credentials: c.credentials,
		Builds: c.builds.names,
		TimeMs: c.timeMs, LastDueMs: c.lastDueMs, LastJob: c.lastJob, LastCounter: c.lastCounter, Totals: clone(c.totals),
		Tables: c.lastTable, Jobs: uint64(len(f.jobs)), Leases: uint64(len(f.leases)), VerdictPages: uint64(len(f.pages)),
		LedgerPages: c.ledger.pages(),
		Backups:     c.backups.Backups,
	}
	return f
}

func (f *frozen) WriteTo(to io.Writer) (int64, error) {
	w := &snapshotWriter{out: bufio.NewWriterSize(to, 64<<10)}
	w.length(SnapshotVersion)
	w.message(f.header)
	for _, im := range f.images {
		w.table(im)
	}
	for _, j := range sorted(f.jobs, func(j Job) uint64 { return j.ID }) {
		w.message(&wire.SavedJob{
			Id: j.ID, Table: j.Table.table, Partition: j.spans[0].Partition, Window: j.spans[0].Window,
			Positions: j.Positions(), MayDropTombstones: j.mayDropTombstones,
			Attempts: j.attempts, Worker: j.worker, Build: j.build, Trouble: j.Trouble,
		})
	}
	for _, l := range sorted(f.leases, (*wire.SavedLease).GetCounter) {
		w.message(l)
	}
	words := make([]uint64, 0, 2*verdictsPerPage)
	for _, p := range sorted(f.pages, func(p verdictPage) uint64 { return p.number }) {
		words = words[:0]
		for _, v := range p.verdicts {
			words = append(words, v.state, v.fingerprint)
		}
		w.message(&wire.SavedVerdicts{Number: p.number, ClosedMs: p.closedMs, Words: words})
	}
	f.ledger.write(w)
	return w.written, cmp.Or(w.err, w.out.Flush())
}

func sorted[T any](items []T, key func(T) uint64) []T {
	return slices.SortedFunc(slices.Values(items), func(a, b T) int { return cmp.Compare(key(a), key(b)) })
}

// A snapshotWriter keeps its first error.
type snapshotWriter struct {
	out     *bufio.Writer
	written int64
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

func (w *snapshotWriter) table(im *Image) {
	header := &wire.TableHeader{
		Spec: im.spec, Version: im.version, LastPosition: im.lastPosition,
		Dropped: im.dropped, MergingPaused: im.mergingPaused, DeletingPaused: im.deletingPaused, Exported: im.exported, Revision: im.revision,
		Collected: im.garbage.collected, Held: im.garbage.held,
		ImportedRuns: im.importedRuns, Importing: im.importing, Released: im.unneeded.collected,
		Kept:      uint64(len(im.kept)),
		Retention: im.retention, Forced: im.forced, LastAlter: im.lastAlter,
	}
	im.producers.Scan(func(name string, sequence uint64) bool {
		header.Producers = append(header.Producers, &wire.Producer{Name: name, Sequence: sequence})
		return true
	})
	w.message(header)
	im.runs.pages.Scan(func(p page) bool {
		w.string(p.data)
		return true
	})
	w.string("")
	for _, body := range im.garbage.records {
		w.string(body)
	}
	w.string("")
	im.writeUnneeded(w)
	for _, k := range im.kept {
		w.message(&wire.KeptRuns{First: k.first, Last: k.last, Record: []byte(k.record)})
	}
}
