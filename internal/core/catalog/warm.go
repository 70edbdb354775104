package catalog

import (
	"runtime"

	"github.com/quarrystone/tamp/internal/wire"
)

// An ingest reads a few scattered words, in its table and in its cell's slab, and waiting for them one after another
// is much of its time. So results are looked at a batch ahead, in loops so short that the processor waits for many
// at once. This changes nothing but what is in its caches.
const warmBatch = 32

// A warmer holds the tables and the hashes of the cells that the next results write to.
type warmer struct {
	n      int
	ids    [warmBatch]uint64
	hashes [warmBatch]uint64
}

// note adds a command to the batch, if it is a result that has runs.
func (w *warmer) note(result string) {
	if table, runs := wire.PeekResult(result); table != 0 && runs != "" {
		w.ids[w.n], w.hashes[w.n] = table, hashCell(table, firstCell(runs))
		w.n++
	}
}

// warm reads a word from each cache line that the batch will need, and empties it.
func (c *Catalog) warm(w *warmer) {
	var (
		tables [warmBatch]*Table
		slabs  [warmBatch]*slab
		sum    uint64
	)
	for i, hash := range w.hashes[:w.n] {
		slabs[i] = c.slabPool.byHash[hash]
	}
	for i, id := range w.ids[:w.n] {
		tables[i] = c.tables[id]
	}
	for _, t := range tables[:w.n] {
		if t != nil {
			sum += t.version + t.size.runs + t.changedIn + t.runs.sum + uint64(len(t.runs.slabs.all)) + t.optionsRevision + uint64(t.spec.MergeRule)
		}
	}
	for _, s := range slabs[:w.n] {
		if s != nil {
			sum += s.nextNumber + uint64(s.cell.Window) + uint64(s.counter.pairs)
		}
	}
	for i := range w.n {
		if t := tables[i]; t != nil {
			sum += t.spec.Policy.FullRunBytes
		}
		if s := slabs[i]; s != nil && s.packed.Len() > 0 {
			packed := s.packed.String()
			sum += uint64(packed[len(packed)-1])
		}
	}
	runtime.KeepAlive(sum)
	w.n = 0
}
