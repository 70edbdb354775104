package dispatch

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Slices cost requests, since each opens a file of every run. So a merge has more of them than its size demands only while
// slots are idle, and only if it would otherwise keep its cell waiting.
//
// The shard's large merges then share those slots by their bytes. Say that 600 slots are idle, and a hundred merges of 1 GB
// are ready. An eighth of the slots is left for other tables' jobs, so a slice may have 100 GB / 525, and each merge gets five.
// See journal/one-big-cell.md.

const (
	// For idle slots, a merge is divided into slices of at least this long, if it would take as long as idleJobs of those.
	idleJobTime = 3 * time.Second
	idleJobs    = 3
	// Slices for idle slots leave this part of all the slots free, since no running job is interrupted.
	spareShare = 8
	// The size of such slices holds for at most this long.
	maxSteady = 2 * time.Minute
	// Until a cell's merges have shown otherwise, a newest-wins merge is taken to keep this part of its rows.
	guessedKeptShare = 0.5
)

// A fleet is what planning knows of the workers that a merge is for.
type fleet struct {
	maySlice bool
	// The size of slices that would fill the idle slots, or 0 if there are none, and the least size that is worth a slot.
	evenBytes, idleJobBytes uint64
	// The size of a job that its worker is likely to outlive, or 0 for any.
	mostJobBytes uint64
}

// fleetFor is given the bytes of a merge that has no job yet.
func (d *Dispatcher) fleetFor(t *catalog.Table, maySlice bool, bytes uint64) fleet {
	if !maySlice {
		return fleet{}
	}
	f := d.formatOf(t)
	return fleet{
		maySlice: true, mostJobBytes: f.mostJobBytes(d.now), idleJobBytes: uint64(f.speed() * idleJobTime.Seconds()),
		evenBytes: d.evenBytes(t, bytes),
	}
}

// evenBytes spreads a merge, and all the shard's other work, over the slots that are there for it.
func (d *Dispatcher) evenBytes(t *catalog.Table, bytes uint64) uint64 {
	f, slots := d.formatOf(t), d.slotsFor(t)
	if bytes/2 < t.Spec().GetPolicy().GetTargetFileBytes() || d.catalog.JobCount()/2 >= slots {
		return 0 // It could not fill two files, or jobs are waiting for every slot.
	}
	bytes += d.catalog.JobBytes() + uint64(f.ready.blockBytes+f.ready.cellBytes)
	return d.fleetNews.steadied(d.now, max(1, bytes/uint64(slots)), f.speed())
}

// steadied keeps slices as large as the last ones for twice the time that those take. The outputs of a tier wait for each other,
// and are then no work that the leader knows of. So the next tier's first merges would take the slots of all its others.
// The same goes for merges that are planned in one batch, whose grants the catalog has yet to apply.
func (n *fleetNews) steadied(now time.Duration, even uint64, bytesPerSecond float64) uint64 {
	if now >= n.lastEvenUntil {
		n.lastEven = 0
	}
	if even >= n.lastEven*3/4 {
		n.lastEven, n.lastEvenUntil = max(even, n.lastEven), now+time.Duration(min(2*float64(even)/bytesPerSecond, maxSteady.Seconds())*float64(time.Second))
	}
	return n.lastEven
}

// fleetNews is what the leader knows of slots beyond its catalog.
type fleetNews struct {
	byDoor map[uint64]doorNews // By node.
	// See steadied.
	lastEven      uint64
	lastEvenUntil time.Duration
}

// doorNews has a door's workers that take slices, and how many jobs the shard had when it heard of them.
type doorNews struct {
	slicers []*wire.WorkerKind
	at      time.Duration
	jobs    int
}

// hearSlots keeps a door's news. Most of its messages have none.
func (d *Dispatcher) hearSlots(node uint64, kinds []*wire.WorkerKind) {
	slicers := slices.DeleteFunc(slices.Clone(kinds), func(k *wire.WorkerKind) bool { return !strings.HasSuffix(k.GetFormat(), tampv1.SlicesCapability) })
	if len(slicers) == 0 {
		return
	}
	if d.fleetNews.byDoor == nil {
		d.fleetNews.byDoor = map[uint64]doorNews{}
	}
	maps.DeleteFunc(d.fleetNews.byDoor, func(_ uint64, news doorNews) bool { return d.now-news.at >= connectedFor })
	d.fleetNews.byDoor[node] = doorNews{slicers, d.now, d.catalog.JobCount()}
}

// slotsFor returns how many slots take a table's slices, less the spare ones and those that other shards keep busy.
func (d *Dispatcher) slotsFor(t *catalog.Table) int {
	var slots, busy, ownJobs int
	capability := t.SliceCapability()
	for _, news := range d.fleetNews.byDoor {
		for _, k := range news.slicers {
			if d.now-news.at < connectedFor && k.GetFormat() == capability && strings.HasPrefix(t.Spec().GetName(), k.GetTables()) && !catalog.Blocked(d.catalog.Settings(), k.GetBuild()) {
				slots, busy, ownJobs = slots+int(k.GetSlots()), busy+int(k.GetSlots())-int(k.GetIdleSlots()), max(ownJobs, news.jobs)
			}
		}
	}
	return slots - slots/spareShare - max(0, busy-ownJobs)
}
