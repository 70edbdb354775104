package level2

import (
	"encoding/binary"
	"math"

	"github.com/quarrystone/tamp/internal/legacy/level2/runstore"
	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
)

// This file is all that the catalog knows of level 0: how that level's snapshots differ from today's. They come
// from old backups, and from package level0 when a shard's level rises. A message's new field needs nothing here,
// as long as its zero value is right for old data. A packed record that changes is converted here.

// levelZeroVersion starts a snapshot of level 0.
const levelZeroVersion = 1

// upgradePage returns a table's next page of runs in today's form. Level 0 kept no facts. Its runs are numbered as if
// each had been ingested just now, so they keep their order, and rest for the quiet time before anything is forced.
func (r *snapshotReader) upgradePage(c *Catalog, t *Table, packed string) string {
	if !r.levelZero {
		return packed
	}
	facts := Facts{ArrivedMs: c.ageMs, TombstoneMs: runstore.Never, Inherited: true}
	if r.past {
		// All that was written before the upgrade has 0 in the cluster, so a guard of 0 would miss the writes since this snapshot.
		facts.Written = t.version
	}
	cell := runstore.FirstCell(packed)
	if newest, ok := t.Newest(cell); ok {
		facts.First = newest.Last + 1
	}
	c.buf = c.buf[:0]
	for run := range runstore.Each(packed) {
		if run.Cell != cell {
			cell, facts.First = run.Cell, 0
		}
		facts.Last = facts.First
		c.files = run.AppendFiles(c.files[:0])
		c.buf = t.appendLive(c.buf, run.Place, facts, c.files)
		facts.First++
	}
	// Facts make a page a little too long. It is split at its next change, which spares a sliver now.
	return string(c.buf)
}

func (r *snapshotReader) upgradeHeader(h *wire.CatalogHeader) {
	if r.levelZero {
		h.ClusterVersion, h.LastTable, h.LastRemovalMs = h.GetSettings().GetRevision(), h.GetTables(), h.GetTimeMs()
	}
}

// upgradeTable numbers the table: level 0 forgot none, so its snapshots have no ids.
func (r *snapshotReader) upgradeTable(c *Catalog, h *wire.TableHeader) {
	if r.levelZero {
		h.Id, h.LowestWindow = uint64(c.tableID(uint64(c.tables.Len())+1)), math.MinInt64
	}
}

// upgradeGarbage replaces a record's deadline by its time of removal, which level 0 did not keep. What was due
// stays due. The rest counts as removed now, and so waits at most one more delay. Its size was not kept either, and counts as 0.
func (r *snapshotReader) upgradeGarbage(c *Catalog, body []byte) []byte {
	if !r.levelZero {
		return body
	}
	dueMs, n := binary.Varint(body)
	removedMs := c.timeMs
	if overdueMs := c.timeMs - dueMs; overdueMs >= 0 {
		removedMs = c.dueBeforeMs() - overdueMs
	}
	return append(append(binary.AppendVarint(nil, removedMs), 0), body[max(n, 0):]...)
}

// finishUpgrade starts the wait of the dropped tables, which level 0 kept for ever.
func (r *snapshotReader) finishUpgrade(c *Catalog) {
	if r.levelZero {
		for t := range c.TablesAfter(0) {
			c.noteIfSpent(t)
		}
	}
}
