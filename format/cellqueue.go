package format

import (
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

const (
	// Cells that wait for their turn may weigh this much.
	aheadBytes = 64 << 20
	// A file weighs at least this, which bounds the requests.
	leastFileWeight = 1 << 20
)

// A cellQueue gives a scan its cells in order, and opens the next ones meanwhile, since it would otherwise mostly wait for the store.
type cellQueue struct {
	from  source
	store worker.Store
	// runs are those of the cells that are not yet in open. The first of those is being scanned, once given is above 0.
	runs   []*tampv1.Run
	open   []*openCell
	given  int
	weight uint64
}

type openCell struct {
	first  *tampv1.Run
	weight uint64
	scan   func(emit func(*Row) error) error
	close  func()
}

// next closes the cell before. It returns nil at the end.
func (q *cellQueue) next() *openCell {
	if q.given > 0 {
		q.open[0].close()
		q.weight -= q.open[0].weight
		q.open[0], q.open = nil, q.open[1:]
	}
	// A scan may end at any time, so it looks ahead little further than it has come.
	for len(q.runs) > 0 && len(q.open) <= 4*q.given && q.openAnother() {
	}
	if q.given++; len(q.open) == 0 {
		return nil
	}
	return q.open[0]
}

func (q *cellQueue) openAnother() (hadRoom bool) {
	cell, n := &openCell{first: q.runs[0]}, 1
	for n < len(q.runs) && q.runs[n].Partition == cell.first.Partition && q.runs[n].Window == cell.first.Window {
		n++
	}
	from, runs := q.from, overlapping(q.runs[:n], q.from.keys)
	if cell.weight = from.weigh(runs); len(q.open) > 0 && q.weight+cell.weight > aheadBytes {
		return false
	}
	q.runs, q.open, q.weight = q.runs[n:], append(q.open, cell), q.weight+cell.weight
	from.task = worker.NewTask(nil, newReadAhead(q.store, runs), nil)
	if len(runs) > maxOpenRuns {
		cell.scan, cell.close = func(emit func(*Row) error) error { return from.scanCell(runs, emit) }, func() {}
		return true
	}
	m := from.newScan(true)
	opened := begin(func() error { return m.open(runs) })
	cell.scan = func(emit func(*Row) error) error {
		if err := opened(); err != nil {
			return err
		}
		return m.finish(from.onlyWanted(emit))
	}
	cell.close = func() {
		_ = opened()
		m.close()
	}
	return true
}

// weigh returns about what opening some runs may fetch.
func (s source) weigh(runs []*tampv1.Run) (weight uint64) {
	_, seeks := s.codec.(Seeker)
	for _, run := range runs {
		for _, file := range run.Files {
			if seeks && !s.keys.covers(file) {
				weight += min(max(file.Bytes, leastFileWeight), 4*leastFileWeight)
			} else {
				weight += min(max(file.Bytes, leastFileWeight), aheadBytes)
			}
		}
	}
	return weight
}

func (q *cellQueue) close() {
	for _, cell := range q.open {
		cell.close()
	}
}
