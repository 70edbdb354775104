package level2

import (
	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level2/cluster"
	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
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
	addCount(h.byTable, l.table.table, n)
	addCount(h.byOwner, l.owner, n)
}

func addCount[K comparable](counts map[K]int, key K, n int) {
	counts[key] += n
	if counts[key] == 0 {
		delete(counts, key)
	}
}

// storeMoved ends every attempt and ingest. Their holders upload to the old store, where nobody would find the files.
func (c *Catalog) storeMoved() {
	c.closeAllBlocks()
	for _, l := range c.leasesWhere(func(l *lease) bool { return l.kind != wire.LeaseKind_LEASE_KIND_PIN }) {
		c.abandon(l, &tampv1.ReleaseRequest{Cause: tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK})
	}
}

// storeMayHaveMoved reports whether a program may have been set up with another store: it has moved, or the cluster
// may have been restored from a copy of it. Below level 2 not every member can look for a holder's upload.
func (c *Catalog) storeMayHaveMoved() bool {
	return (c.Settings().GetStoreAccepted() != 0 || len(c.incarnations) > 1) && c.AtLevel2()
}

// Fenced reports whether no table may gain a file, for the reason in fencedReason.
func (c *Catalog) Fenced() bool { return cluster.Fenced(c.Settings()) }

const fencedReason = "the store is being moved, and the new one would lack these files"
