package dispatch

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
)

// Slices cost requests, since each opens a file of every run. So a merge has more of them than its size demands only while
// slots are idle, and only if it would otherwise keep its cell waiting.

const (
	// For idle slots, a merge is divided into slices of about this long, if it would take as long as idleJobs of those.
	idleJobTime = 3 * time.Second
	idleJobs    = 3
	// Other shards use the same slots, so they count as idle only while this shard's jobs would fill under this part of them.
	idleShare = 8
	// Until a cell's merges have shown otherwise, a newest-wins merge is taken to keep this part of its rows.
	guessedKeptShare = 0.5
)

// A fleet is what planning knows of the workers that a merge is for.
type fleet struct {
	maySlice bool
	// How many slots are likely to be idle, and the size of a slice for one of those.
	idleSlots    int
	idleJobBytes uint64
	// The size of a job that its worker is likely to outlive, or 0 for any.
	mostJobBytes uint64
}

func (d *Dispatcher) fleetFor(t *catalog.Table, maySlice bool) fleet {
	if !maySlice {
		return fleet{}
	}
	f := d.formatOf(t)
	known := fleet{maySlice: true, mostJobBytes: f.mostJobBytes(d.now), idleJobBytes: uint64(f.speed() * idleJobTime.Seconds())}
	if d.surveyRoom(&f.room); d.now >= f.behindUntil && d.catalog.JobCount()+f.tentative+f.ready.chances() <= f.slots/idleShare+1 {
		known.idleSlots = f.slots
	}
	return known
}
