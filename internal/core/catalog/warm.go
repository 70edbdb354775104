package catalog

import (
	"runtime"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// An ingest reads a few scattered words, in its table and in its cell's slab, and waiting for them one after another
// is much of its time. So results are looked at a batch ahead, in loops so short that the processor waits for many
// at once. This changes nothing but what is in its caches.
const warmBatch = 32

// A warmer holds the tables and the hashes of the cells that the next results write to.
type warmer struct {
	n      int
	ids    [warmBatch]TableID
	hashes [warmBatch]uint64
}

// note adds a command to the batch, if it is a result that has runs.
func (w *warmer) note(result string) {
	if table, runs := wire.PeekResult(result); table != 0 && runs != "" {
		w.ids[w.n], w.hashes[w.n] = table, runstore.HashCell(uint64(table), runstore.FirstCell(runs))
		w.n++
	}
}

// warm reads a word from each cache line that the batch will need, and empties it.
func (c *Catalog) warm(w *warmer) {
	var (
		tables [warmBatch]*Table
		sum    uint64
	)
	for i, id := range w.ids[:w.n] {
		tables[i] = c.tables[id]
	}
	for _, t := range tables[:w.n] {
		if t != nil {
			sum += uint64(t.version) + t.size.runs + t.changedIn + t.runs.Digest() + t.optionsRevision + uint64(t.spec.MergeRule)
		}
	}
	for _, t := range tables[:w.n] {
		if t != nil {
			sum += t.spec.Policy.FullRunBytes
		}
	}
	runtime.KeepAlive(sum)
	c.slabPool.Warm(w.hashes[:w.n])
	w.n = 0
}
