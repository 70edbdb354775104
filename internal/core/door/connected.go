package door

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A leader slows a deep cell's writers only while a worker that could merge the cell is connected. Busy workers send
// it no claims, so each door tells the leaders that offer jobs which kinds of worker it has.
//
// A leader also divides a large merge by the slots that are idle, before most of those have claimed anything. So every
// leader hears of the workers that take slices.

const (
	tellWorkersEvery = time.Second
	// Further kinds are left out, so their tables' writers are slowed only while those workers claim jobs.
	maxWorkerKinds = 256
)

type workerKind struct{ format, tables, build string }

func (d *Door) tellOfWorkers() {
	if d.now-d.toldOfWorkersAt < tellWorkersEvery {
		return
	}
	d.toldOfWorkersAt = d.now
	news := d.workerKinds()
	d.lastWorkerKinds = news
	ofSlicers := slices.DeleteFunc(slices.Clone(news), func(k *wire.WorkerKind) bool { return !strings.HasSuffix(k.GetFormat(), tampv1.SlicesCapability) })
	for _, l := range d.links {
		if l.workerKinds = ofSlicers; len(l.offers) > 0 {
			l.workerKinds = news
		}
	}
}

func (d *Door) workerKinds() []*wire.WorkerKind {
	kinds := map[workerKind]*wire.WorkerKind{}
	for _, w := range d.workers {
		if w.left || d.now-w.heardAt > forgetWorkerAfter {
			continue
		}
		for _, format := range w.poll.GetFormats() {
			key := workerKind{format, w.poll.GetTables(), w.poll.GetBuild()}
			kind := kinds[key]
			if kind == nil {
				kind = &wire.WorkerKind{Format: key.format, Tables: key.tables, Build: key.build}
				kinds[key] = kind
			}
			kind.Slots, kind.IdleSlots = kind.Slots+w.slots(), kind.IdleSlots+w.idle
		}
	}
	inOrder := slices.SortedFunc(maps.Values(kinds), func(a, b *wire.WorkerKind) int {
		return cmp.Or(cmp.Compare(a.GetTables(), b.GetTables()), cmp.Compare(a.GetFormat(), b.GetFormat()), cmp.Compare(a.GetBuild(), b.GetBuild()))
	})
	return inOrder[:min(len(inOrder), maxWorkerKinds)]
}
