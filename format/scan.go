package format

import (
	"context"
	"errors"
	"slices"

	"github.com/quarrystone/tamp/format/internal/merging"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// ErrEnough ends a scan early, if visit returns it. The scan then compares the files that it had begun with their
// checksums, and returns ErrEnough if they match. So it is the only error after which the rows can be trusted.
var ErrEnough = errors.New("enough rows")

// Scan reads a listing's runs, a cell at a time, and passes their rows to visit in key order with
// one of the cell's runs. Of a newest-wins table it passes each undeleted key once, with its newest
// value; of an append-only table, every row. The row's bytes are valid during the call.
//
// If the listing was filtered by key, rows outside that range may be stale: use [ScanRange]. A damaged
// file may be found only at its end, so trust the rows once Scan has returned nil or [ErrEnough].
func Scan(ctx context.Context, store worker.Store, f Format, table *tampv1.TableSpec, runs []*tampv1.Run,
	visit func(cell *tampv1.Run, row *Row) error,
) error {
	return ScanRange(ctx, store, f, table, runs, KeyRange{}, visit)
}

// ScanRange is [Scan] for the rows in a range of keys. If the format's codec is a [Seeker], it fetches little more
// than those rows, and a file of which it reads only a part is checked only by the format's own checksums.
func ScanRange(ctx context.Context, store worker.Store, f Format, table *tampv1.TableSpec, runs []*tampv1.Run, keys KeyRange,
	visit func(cell *tampv1.Run, row *Row) error,
) error {
	codec, err := codecFor(f, table)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	cells := &cellQueue{runs: runs, store: store, from: source{ctx: ctx, codec: codec, rule: merging.RuleOf(table, nil), distance: &distance{}, keys: keys}}
	defer cells.close()
	defer cancel()
	for cell := cells.next(); cell != nil; cell = cells.next() {
		if err := cell.scan(func(row *Row) error { return visit(cell.first, row) }); err != nil {
			return err
		}
	}
	return nil
}

// Each open run takes a reader and its buffers, so a cell with more runs than this is scanned in passes.
const maxOpenRuns = 256

// scanCell emits the rows in s.keys that the table's rule keeps.
func (s source) scanCell(runs []*tampv1.Run, emit func(*Row) error) error {
	if len(runs) <= maxOpenRuns {
		return s.scanRuns(runs, true, emit)
	}
	spilled := &spill{}
	defer spilled.scratch.Close()
	var fewer []*tampv1.Run
	for some := range slices.Chunk(runs, maxOpenRuns) {
		// Tombstones must still hide the rows of older passes.
		run, err := spilled.add(func(emit func(*Row) error) error { return s.scanRuns(some, false, emit) })
		if err != nil {
			return err
		}
		fewer = append(fewer, run)
	}
	s.task, s.codec = worker.NewTask(nil, spilled, nil), spilled
	return s.scanCell(fewer, emit)
}

func (s source) scanRuns(runs []*tampv1.Run, dropTombstones bool, emit func(*Row) error) error {
	return s.newScan(dropTombstones).run(runs, s.onlyWanted(emit))
}

func (s source) newScan(dropTombstones bool) *merge {
	s.rule.DropsTombstones, s.ledger = dropTombstones, &merging.Ledger{}
	return &merge{source: s, width: maxOpening}
}

func (s source) onlyWanted(emit func(*Row) error) func([]*Entry) error {
	return eachRow(func(row *Row, _ uint64) error {
		if !s.keys.Overlaps(row.Key, row.Key) {
			return nil
		}
		return emit(row)
	})
}

// overlapping leaves out the files that have no key in the range.
func overlapping(runs []*tampv1.Run, keys KeyRange) []*tampv1.Run {
	if keys.Min == nil && keys.Max == nil {
		return runs
	}
	var kept []*tampv1.Run
	for _, run := range runs {
		files := slices.DeleteFunc(slices.Clone(run.Files), func(f *tampv1.File) bool { return !keys.Overlaps(f.MinKey, f.MaxKey) })
		if len(files) > 0 {
			kept = append(kept, &tampv1.Run{Files: files})
		}
	}
	return kept
}
