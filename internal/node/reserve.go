package node

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/quarrystone/tamp/internal/heap"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A node keeps a reserve of memory and of disk, so that it can still merge, delete, save a snapshot and restart when
// the catalog has grown as far as it may. As use rises, the node first warns, then has leaders refuse the ingests of
// the largest tables, and then those of all.
const (
	measureEvery = 250 * time.Millisecond
	// The heap is measured only by a collection, and a node that refuses ingests might not have one for minutes.
	collectEveryWhileShort = 10 * time.Second
	// A table is among the largest if it has this part of the node's files.
	largeTableShare = 16
)

// A gauge is one resource's use, and the uses at which each step is taken.
type gauge struct {
	name                         string
	used, warn, large, allTables uint64
}

// memoryGauge leaves room for the heap to grow between collections.
func memoryGauge(used, limit uint64) gauge {
	return gauge{name: "memory", used: used, warn: limit / 10 * 6, large: limit / 10 * 7, allTables: limit / 10 * 8}
}

// diskGauge counts the next snapshot as used, since it is written before the old one and its log can go.
// The reserve is for what is logged meanwhile.
func diskGauge(size, free, nextSnapshot uint64) gauge {
	reserve := diskReserve(size)
	return gauge{name: "disk", used: size - free + nextSnapshot, warn: size - 3*reserve, large: size - reserve*3/2, allTables: size - reserve}
}

func diskReserve(size uint64) uint64 { return min(size/4, 1<<30) }

// reserves is one reading of the gauges. It never changes.
type reserves struct {
	resources []*tampv1.Resource
	warnings  []string
	shortage  *wire.Shortage
	// diskTight says that the log should give back the room that it can do without.
	diskTight bool
	// memoryTight says that whatever can be read or made again should give back memory.
	memoryTight bool
}

func judgeReserves(gauges []gauge, files uint64) *reserves {
	r := &reserves{}
	for _, g := range gauges {
		r.resources = append(r.resources, &tampv1.Resource{Name: g.name, UsedBytes: g.used, LimitBytes: g.large})
		if g.used < g.warn {
			continue
		}
		r.diskTight = r.diskTight || g.name == "disk"
		r.warnings = append(r.warnings, fmt.Sprintf(
			`uses %s of %s. The largest tables' ingests are refused from %s, and all from %s. See "Memory or disk runs short" in the runbook`,
			humanize.IBytes(g.used), g.name, humanize.IBytes(g.large), humanize.IBytes(g.allTables)))
		if g.used >= g.allTables && (r.shortage == nil || r.shortage.LargeTableFiles > 0) {
			r.shortage = &wire.Shortage{Reason: "is short of " + g.name}
		} else if g.used >= g.large && r.shortage == nil {
			r.shortage = &wire.Shortage{Reason: "is short of " + g.name, LargeTableFiles: max(files/largeTableShare, 1)}
		}
	}
	return r
}

// keepReserves measures until the node stops.
func (n *Node) keepReserves(m *member) {
	memoryLimit := n.MemoryBytes()
	var collectedAt, warnedAt time.Time
	ticker := time.NewTicker(measureEvery)
	defer ticker.Stop()
	for last := (&reserves{}); ; {
		memory := memoryGauge(readMetric("/gc/heap/live:bytes"), memoryLimit)
		r := judgeReserves(append(n.diskGauges(m.log.nextSnapshot.Load()), memory), m.files())
		r.memoryTight = isMemoryTight(memory, last.memoryTight, m.shipsLate())
		n.reserves.Store(r)
		n.divideBudgets(m.hosted(), r.memoryTight)
		for _, h := range m.hosted() {
			h.measureSegments(r.diskTight)
		}
		if r.shortage != nil || last.shortage != nil {
			m.door.mailbox.post(func(time.Duration) { m.door.door.SetShortage(r.shortage) })
		}
		if len(r.warnings) > 0 && time.Since(warnedAt) >= time.Minute {
			warnedAt = time.Now()
			n.cfg.Logger.Warn("this node is running short", "state", r.warnings)
		}
		if memory.used >= memory.large && time.Since(collectedAt) >= collectEveryWhileShort {
			runtime.GC()
			collectedAt = time.Now()
		}
		last = r
		select {
		case <-ticker.C:
		case <-n.ctx.Done():
			return
		}
	}
}

// isMemoryTight starts early while the store is out of reach, since the entries that wait for it then pile up.
// It lasts until well below its start, or what was given back would at once be taken again.
func isMemoryTight(memory gauge, was, shipsLate bool) bool {
	from := memory.warn
	if shipsLate {
		from /= 2
	}
	return memory.used >= from || was && memory.used >= from/3*2
}

func (m *member) shipsLate() bool {
	return slices.ContainsFunc(m.hosted(), func(h *shardHost) bool { return h.view.Load().status.GetChain().GetLate() })
}

// diskGauges is empty if the file system does not give its size.
func (n *Node) diskGauges(nextSnapshot uint64) []gauge {
	size, free := n.diskSpace()
	if size == 0 {
		return nil
	}
	return []gauge{diskGauge(size, free, nextSnapshot)}
}

// diskSpace gives a size of 0, and no limit on what is free, if the file system does not say.
func (n *Node) diskSpace() (size, free uint64) {
	if n.cfg.diskSpace != nil {
		return n.cfg.diskSpace()
	}
	var fs syscall.Statfs_t
	if err := syscall.Statfs(n.cfg.DataDir, &fs); err != nil || fs.Blocks == 0 {
		return 0, math.MaxUint64
	}
	block := uint64(fs.Bsize)
	return fs.Blocks * block, fs.Bavail * block
}

func (n *Node) freeDisk() uint64 {
	_, free := n.diskSpace()
	return free
}

// files returns the number of live files in the member's replicas.
func (m *member) files() (files uint64) {
	for _, h := range m.hosted() {
		files += h.view.Load().status.Files
	}
	return files
}

// MemoryBytes returns the memory that the node plans for.
func (n *Node) MemoryBytes() uint64 {
	if n.cfg.MemoryBytes != 0 {
		return n.cfg.MemoryBytes
	}
	return heap.Usable()
}
