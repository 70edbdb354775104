package door

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// A leader slows a deep cell's writers only while a worker that could merge the cell is connected. Busy workers send
// it no claims, so each door tells the leaders that offer jobs which kinds of worker it has.

const (
	tellWorkersEvery = time.Second
	// Further kinds are left out, so their tables' writers are slowed only while those workers claim jobs.
	maxWorkerKinds = 256
)

type workerKind struct{ format, tables, build string }

func (d *Door) tellOfWorkers() {
	if d.now-d.toldOfWorkersAt < tellWorkersEvery || !slices.ContainsFunc(d.links, func(l *link) bool { return len(l.offers) > 0 }) {
		return
	}
	d.toldOfWorkersAt = d.now
	kinds := map[workerKind]bool{}
	for _, w := range d.workers {
		for _, format := range w.poll.GetFormats() {
			if !w.left && d.now-w.heardAt <= forgetWorkerAfter {
				kinds[workerKind{format, w.poll.GetTables(), w.poll.GetBuild()}] = true
			}
		}
	}
	inOrder := slices.SortedFunc(maps.Keys(kinds), func(a, b workerKind) int {
		return cmp.Or(cmp.Compare(a.tables, b.tables), cmp.Compare(a.format, b.format), cmp.Compare(a.build, b.build))
	})
	var news []*wire.WorkerKind
	for _, kind := range inOrder[:min(len(inOrder), maxWorkerKinds)] {
		news = append(news, &wire.WorkerKind{Format: kind.format, Tables: kind.tables, Build: kind.build})
	}
	for _, l := range d.links {
		if len(l.offers) > 0 {
			l.workerKinds = news
		}
	}
}
