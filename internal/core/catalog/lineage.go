package catalog

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// Two histories of a shard number their tables and changes alike after they have parted. A lineage tells which they shared.

const maxLineage = 1024

var tableLineage = registerRecord[wire.Lineage]("table lineage", nil)

// extended returns a lineage with one more event, which happens now.
func (hist *shardHistory) extended(l *wire.Lineage, number uint64, event string) *wire.Lineage {
	var kept []uint64
	if number == l.GetLast()+1 {
		kept = l.GetMarks()[max(0, len(l.GetMarks())+1-maxLineage):]
	}
	mark := table.Mix(markIn(l, l.GetLast()), xxhash.Sum64String(event), hist.lastCounter, uint64(hist.timeMs)) | 1
	return &wire.Lineage{Last: number, Marks: append(kept, mark)} // Snapshots share the array, and see none of what is added to it.
}

// markIn returns 0 if the lineage has none for that number.
func markIn(l *wire.Lineage, number uint64) uint64 {
	if back := l.GetLast() - number; number <= l.GetLast() && back < uint64(len(l.GetMarks())) {
		return l.Marks[uint64(len(l.Marks))-1-back]
	}
	return 0
}

// parting returns the last number that two lineages surely share, and the first that they surely do not.
func parting(a, b *wire.Lineage) (shared, apart uint64) {
	n := min(a.GetLast(), b.GetLast())
	for apart = math.MaxUint64; markIn(a, n) != 0 && markIn(b, n) != 0; apart, n = n, n-1 {
		if markIn(a, n) == markIn(b, n) {
			return n, n + 1
		}
	}
	return 0, apart
}

// noteNewTable follows the creation of one.
func (hist *shardHistory) noteNewTable(name string) {
	tableLineage.set(hist.parts, hist.extended(tableLineage.get(hist.parts), hist.lastTable, name))
}

// sharesTable reports whether an id means the same table in another history, if that is known.
func (hist *shardHistory) sharesTable(other *Catalog, id TableID) (shares, known bool) {
	shared, apart := parting(tableLineage.get(hist.parts), tableLineage.get(other.state.parts))
	number := uint64(id) / rules.MaxShards
	return number <= shared, number <= shared || number >= apart
}
