package dispatch

import (
	"maps"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// Slowing a writer helps only while workers merge. A shard may see no claim for minutes while every slot is busy with
// other shards' jobs, so the doors tell it which workers are connected.

const (
	// Doors repeat that news each second.
	connectedFor = 3 * time.Second
	// After so many of a table's attempts in a row have ended without a commit, its workers count as out of order.
	maxVainAttempts = 3
)

// connectedPools has the time of the last news of a format's workers, by the prefix of the tables that they take.
type connectedPools map[string]time.Duration

// HearWorkers takes a door's news of the workers that are connected to it.
func (d *Dispatcher) HearWorkers(node uint64, kinds []*wire.WorkerKind) {
	d.hearSlots(node, kinds)
	for _, kind := range kinds {
		if i, found := d.findFormat(kind.GetFormat()); found && !catalog.Blocked(d.catalog.Settings(), kind.GetBuild()) {
			d.formats[i].connected.note(d.now, kind.GetTables())
		}
	}
}

func (pools connectedPools) note(now time.Duration, prefix string) {
	if len(pools) >= maxPools {
		maps.DeleteFunc(pools, func(_ string, at time.Duration) bool { return now-at >= connectedFor })
	}
	if _, known := pools[prefix]; known || len(pools) < maxPools {
		pools[prefix] = now
	}
}

// hasWorkers reports whether a connected worker could merge a table's runs.
func (d *Dispatcher) hasWorkers(t *table) bool {
	if t.vainAttempts >= maxVainAttempts {
		return false
	}
	for prefix, at := range t.format.connected {
		if d.now-at < connectedFor && strings.HasPrefix(t.Spec().GetName(), prefix) {
			return true
		}
	}
	return false
}
