package format

import (
	"context"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// Scan reads a listing's runs, a cell at a time, and passes their rows to visit in key order with
// one of the cell's runs. Of a newest-wins table it passes each undeleted key once, with its newest
// value; of an append-only table, every row. The row's bytes are valid during the call.
//
// If the listing was filtered by key, rows outside that range may be stale: skip them. A damaged
// file may be found only at its end, so trust the rows once Scan has returned nil.
func Scan(ctx context.Context, store worker.Store, f Format, table *tampv1.TableSpec, runs []*tampv1.Run,
	visit func(cell *tampv1.Run, row *Row) error,
) error {
	codec, err := codecFor(f, table)
	if err != nil {
		return err
	}
	task := worker.NewTask(&tampv1.Lease{Table: table}, store, nil)
	m := merge{source: source{ctx, task, codec, appendOnly(table), &distance{}}, width: maxOpening, dropTombstones: true}
	for len(runs) > 0 {
		cell, n := runs[0], 1
		for n < len(runs) && runs[n].Partition == cell.Partition && runs[n].Window == cell.Window {
			n++
		}
		if err := m.run(runs[:n], func(row *Row) error { return visit(cell, row) }); err != nil {
			return err
		}
		runs = runs[n:]
	}
	return nil
}
