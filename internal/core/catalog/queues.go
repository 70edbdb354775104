package catalog

import (
	"math"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/hashtrie"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/queue"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/wire"
)

// What has left a table waits in queues: garbage, unneeded objects, and files that backups keep. A snapshot has their
// records, and a stored header only their roots and totals. Verdicts share their segments, since they last about as long.

// The owners of items that are no table's. A table's id is greater.
const (
	verdictOwner = 0
	ledgerOwner  = hashtrie.Owner
)

func (t *tableState) queues() [4]*queue.Queue {
	return [...]*queue.Queue{t.garbage.Queue(), t.unneeded.Queue(), &t.kept.lingering.Queue, &t.kept.recent.Queue}
}

// openQueues leaves them empty unless the header is a stored one.
func (t *tableState) openQueues(h *wire.TableHeader, p *pager.Pager) {
	t.garbage, t.unneeded = garbage.Resume(p, h.GetCollected(), h.GetHeld()), garbage.Resume(p, h.GetReleased(), nil)
	t.kept = keptFiles{lingering: keptQueue{Queue: queue.New(p, 0)}, recent: keptQueue{Queue: queue.New(p, 0)}}
	if r := runstore.NewReader(string(h.GetStoredQueues())); r.More() {
		t.garbage.Open(&r)
		t.unneeded.Open(&r)
		t.kept.open(&r)
	}
}

func (t *tableState) storedQueues() []byte {
	for _, q := range t.queues() {
		if q.Len() > 0 {
			return t.kept.appendRoot(t.unneeded.AppendRoot(t.garbage.AppendRoot(make([]byte, 0, 256))))
		}
	}
	return nil
}

func (im *Image) freezeQueues(view pager.View) {
	for _, q := range im.queues() {
		q.Freeze(view)
	}
}

// queuesSaved reports whether the table's stored header leads to all that has left it.
func (t *tableState) queuesSaved() bool {
	for _, q := range t.queues() {
		if !q.Saved() {
			return false
		}
	}
	return true
}

func (c *Catalog) saveQueues(t *Table, work int) int {
	if !t.queuesSaved() {
		c.dropImage(t)
	}
	for _, q := range t.queues() {
		work = q.Save(uint64(t.table), work)
	}
	return work
}

// relieve is for a catalog that serves nobody, while it fills a table's queues.
func (c *Catalog) relieve(t *Table) {
	if c.pager.HasDisk() && c.pager.DirtyBytes() > loadingBytes {
		c.saveQueues(t, math.MaxInt)
	}
}

func (w *snapshotWriter) queues(im *Image) {
	writeAll := func(l *garbage.Log) {
		for _, packed := range l.Packed {
			w.string(packed)
		}
		w.string("")
	}
	if writeAll(&im.garbage); im.importedRuns > 0 {
		writeAll(&im.unneeded)
	}
	for k := range im.kept.all {
		w.message(&wire.KeptRuns{First: k.first, Last: k.last, Record: []byte(k.record)})
	}
}

// A load saves a table's queues at most once for so many records.
const recordsPerRelief = 4096

func (c *Catalog) loadQueues(t *Table, h *wire.TableHeader, r *snapshotReader) {
	readAll := func(l *garbage.Log) {
		for packed := r.item(); len(packed) > 0; packed = r.item() {
			record := garbage.Parse(string(packed))
			if l.Append(packed, record.CountFiles(), record.Bytes); l.Last()%recordsPerRelief == 0 {
				c.relieve(t)
			}
		}
	}
	if readAll(&t.garbage); t.importedRuns > 0 {
		readAll(&t.unneeded)
	}
	readKept := func(q *keptQueue, n uint64) {
		r.repeat(n, func(r *snapshotReader) error {
			saved := &wire.KeptRuns{}
			r.message(saved)
			if t.kept.add(q, keptRuns{saved.GetFirst(), saved.GetLast(), string(saved.GetRecord())}); q.Last()%recordsPerRelief == 0 {
				c.relieve(t)
			}
			return nil
		})
	}
	readKept(&t.kept.lingering, h.GetKept())
	readKept(&t.kept.recent, h.GetKeptRecently())
}

func (c *Catalog) moveQueued(owner uint64, at segment.Ref, item string) {
	if owner == verdictOwner {
		c.verdicts.move(at, item)
		return
	}
	if t := c.wakeBriefly(TableID(owner)); t != nil {
		for _, q := range t.queues() {
			if q.Move(owner, at, item) {
				c.noteUnsaved(t)
				return
			}
		}
	}
}

func (c *Catalog) eachQueuedRef(visit func(segment.Ref)) {
	for t := range c.TablesAfter(0) {
		for _, q := range t.queues() {
			q.EachRef(visit)
		}
	}
	c.verdicts.eachRef(visit)
}
