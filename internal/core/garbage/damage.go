package garbage

import (
	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/wire"
)

// One flipped bit can turn a record's name into that of a live file, and the replicas' digests are of records as they
// were added. So a held record has a sum, as a queued one does, which is checked whenever a Log hands it out.

func sumOfHeld(h *wire.HeldGarbage) uint64 { return h.GetNumber() + xxhash.Sum64(h.GetRecord()) }

func (l *Log) checkHeld(i int) {
	intact.Check("a table's garbage records", sumOfHeld(l.held[i]), l.heldSums[i])
}
