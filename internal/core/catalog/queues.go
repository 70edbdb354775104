package catalog

import (
	"math"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/hashtrie"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// What has left a table waits in queues: garbage, unneeded objects, and files that backups keep. A snapshot has their
// records, and a stored header only their roots and totals. Verdicts share their segments, since they last about as long.

// The owners of items that are no table's. A table's id is greater.
const (
	verdictOwner = 0
	ledgerOwner  = hashtrie.Owner
)

func (st *Storage) saveQueues(t *Table, work int) int {
	if !t.state.QueuesSaved() {
		st.tables.dropImage(t)
	}
	for _, q := range t.state.Queues() {
		work = q.Save(uint64(t.state.TableID), work)
	}
	return work
}

// relieve is for a catalog that serves nobody, while it fills a table's queues.
func (ld *loader) relieve(t *Table) {
	if ld.pager.HasDisk() && ld.pager.DirtyBytes() > loadingBytes {
		ld.storage.saveQueues(t, math.MaxInt)
	}
}

func (w *snapshotWriter) queues(im *table.Image) {
	writeAll := func(l *garbage.Log) {
		for _, packed := range l.Packed {
			w.string(packed)
		}
		w.string("")
	}
	if writeAll(im.Garbage()); im.ImportedRuns() > 0 {
		writeAll(im.UnneededLog())
	}
	for k := range im.Kept().All {
		w.message(&wire.KeptRuns{First: k.First, Last: k.Last, Record: []byte(k.Record)})
	}
}

// A load saves a table's queues at most once for so many records.
const recordsPerRelief = 4096

func (ld *loader) loadQueues(t *Table, h *wire.TableHeader, r *snapshotReader) {
	readAll := func(l *garbage.Log) {
		for packed := r.item(); len(packed) > 0; packed = r.item() {
			record := garbage.Parse(string(packed))
			if l.Append(packed, record.CountFiles(), record.Bytes); l.Last()%recordsPerRelief == 0 {
				ld.relieve(t)
			}
		}
	}
	if readAll(&t.state.Garbage); t.state.ImportedRuns > 0 {
		readAll(&t.state.UnneededLog)
	}
	readKept := func(q *table.KeptQueue, n uint64) {
		r.repeat(n, func(r *snapshotReader) error {
			saved := &wire.KeptRuns{}
			r.message(saved)
			if t.state.Kept.Add(q, table.KeptRuns{First: saved.GetFirst(), Last: saved.GetLast(), Record: string(saved.GetRecord())}); q.Last()%recordsPerRelief == 0 {
				ld.relieve(t)
			}
			return nil
		})
	}
	readKept(&t.state.Kept.Lingering, h.GetKept())
	readKept(&t.state.Kept.Recent, h.GetKeptRecently())
}

func (st *Storage) moveQueued(owner uint64, at segment.Ref, item string) {
	if owner == verdictOwner {
		st.leases.verdicts.move(at, item)
		return
	}
	if t := st.tables.wakeBriefly(TableID(owner)); t != nil {
		for _, q := range t.state.Queues() {
			if q.Move(owner, at, item) {
				st.tables.noteUnsaved(t)
				return
			}
		}
	}
}

func (st *Storage) eachQueuedRef(visit func(segment.Ref)) {
	for t := range st.tables.TablesAfter(0) {
		for _, q := range t.state.Queues() {
			q.EachRef(visit)
		}
	}
	st.leases.verdicts.eachRef(visit)
}
