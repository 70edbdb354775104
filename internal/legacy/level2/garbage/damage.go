package garbage

import (
	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/legacy/level2/runstore"
	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
)

// One flipped bit can turn a record's name into that of a live file, and the replicas' digests are of records as they
// were added. So each has a sum in memory, which is checked whenever a Log hands the record out. It is never stored.

const sumBytes = 4

func sumOf(number, hash uint64) uint32 { return uint32(hash + number + number>>32) }

func sumOfHeld(h *wire.HeldGarbage) uint32 { return sumOf(h.GetNumber(), xxhash.Sum64(h.GetRecord())) }

// readChecked takes the next record of a chunk.
func readChecked(r *runstore.Reader, number uint64) (packed string, hash uint64) {
	packed = r.Text()
	hash = xxhash.Sum64String(packed)
	checkSum(sumOf(number, hash), r.Fixed32())
	return packed, hash
}

func (l *Log) checkHeld(i int) { checkSum(sumOfHeld(l.held[i]), l.heldSums[i]) }

func checkSum(got, want uint32) { intact.Check("a table's garbage records", uint64(got), uint64(want)) }
