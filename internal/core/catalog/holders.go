package catalog

import (
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// holders counts the open ingests and pins, so that admission can tell whose they are. Attempts are left
// out, since the number of workers bounds them.
type holders struct {
	total   int
	byTable map[TableID]int
	byOwner map[uint64]int
}

func (h *holders) add(l *lease, n int) {
	if l.job != nil {
		return
	}
	if h.byTable == nil {
		h.byTable, h.byOwner = map[TableID]int{}, map[uint64]int{}
	}
	h.total += n
	addCount(h.byTable, l.table.state.TableID, n)
	addCount(h.byOwner, l.owner, n)
}

func addCount[K comparable](counts map[K]int, key K, n int) {
	counts[key] += n
	if counts[key] == 0 {
		delete(counts, key)
	}
}

// ClientLeases returns how many ingests and pins are open: in all, of one table, and of one credential.
func (rd *Reader) ClientLeases(table TableID, owner uint64) (all, ofTable, ofOwner int) {
	h := &rd.leases.open.holders
	return h.total, h.byTable[table], h.byOwner[owner]
}

// endUploads ends every attempt, ingest and block, and discards the outputs that wait for a swap.
func (ap *applier) endUploads() {
	ap.discardStaged(ap.jobs.Merges())
	ap.closeAllBlocks()
	for _, l := range ap.leases.leasesWhere(func(l *lease) bool { return l.kind != wire.LeaseKind_LEASE_KIND_PIN }) {
		ap.abandon(l, &tampv1.ReleaseRequest{Cause: tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK})
	}
}
