package demo

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// Each cell gets one job's worth of runs. They draw on so few keys that a merge in the wrong order would show.
const (
	runsPerCell   = 10
	rowsPerRun    = 30
	keysPerCell   = 100
	cellsPerTable = 10
)

// A cell's rows follow from its name, so the check needs no record of what was written.
type cell struct{ table, window int }

func tableName(table int) string { return fmt.Sprintf("metrics-%03d", table) }

// skew deals n cells to tables, a few of which get most. It returns how many each has.
func skew(n int) []int {
	windows := make([]int, max(1, n/cellsPerTable))
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, uint64(len(windows)-1))
	for i := range n {
		if i < len(windows) {
			windows[i]++
		} else {
			windows[zipf.Uint64()]++
		}
	}
	return windows
}

// runs returns the cell's rows, oldest run first.
func (c cell) runs() [][]format.Row {
	random := rand.New(rand.NewPCG(uint64(c.table), uint64(c.window)))
	runs := make([][]format.Row, runsPerCell)
	for r := range runs {
		for _, k := range random.Perm(keysPerCell)[:rowsPerRun] {
			row := format.Row{Key: fmt.Appendf(nil, "host-%03d", k), Deleted: random.IntN(10) == 0}
			if !row.Deleted {
				row.Value = fmt.Appendf(nil, "%d/%d/%d %016x", c.table, c.window, r, random.Uint64())
			}
			runs[r] = append(runs[r], row)
		}
	}
	return runs
}

func (c cell) ingest(ctx context.Context, cl *client.Client, store worker.Store) error {
	ingest, err := cl.BeginIngest(ctx, tableName(c.table))
	if err != nil {
		return err
	}
	defer ingest.Close()
	writer, err := format.NewRunWriter(ctx, worker.NewTask(ingest.Lease.Lease, store, ingest), sstable.Format)
	if err != nil {
		return err
	}
	defer writer.Close()
	var runs []*tampv1.Run
	for _, rows := range c.runs() {
		files, err := writer.WriteRun(rows)
		if err != nil {
			return err
		}
		runs = append(runs, &tampv1.Run{Window: int64(c.window), Files: files})
	}
	_, err = ingest.Commit(ctx, runs...)
	return err
}

type place struct {
	window int64
	key    string
}

// expectation holds the rows that a scan of one table has yet to return.
type expectation map[place]string

func expect(table, windows int) expectation {
	e := expectation{}
	for window := range windows {
		for _, run := range (cell{table, window}).runs() {
			for _, row := range run {
				if at := (place{int64(window), string(row.Key)}); row.Deleted {
					delete(e, at)
				} else {
					e[at] = string(row.Value)
				}
			}
		}
	}
	return e
}

func (e expectation) visit(cell *tampv1.Run, row *format.Row) error {
	at := place{cell.Window, string(row.Key)}
	want, ok := e[at]
	if !ok {
		return fmt.Errorf("key %q of window %d is repeated, deleted or was never written", at.key, at.window)
	}
	if want != string(row.Value) {
		return fmt.Errorf("key %q of window %d has the value %q, and its newest is %q", at.key, at.window, row.Value, want)
	}
	delete(e, at)
	return nil
}

func (e expectation) finish() error {
	for at := range e {
		return fmt.Errorf("%d rows are missing, such as key %q of window %d", len(e), at.key, at.window)
	}
	return nil
}

// checkTable scans a table and returns its number of rows, if they are exactly those expected.
func checkTable(ctx context.Context, cl *client.Client, store worker.Store, table, windows int) (int, error) {
	snapshot, err := cl.Snapshot(ctx, &tampv1.ListFilesRequest{Table: tableName(table)})
	if err != nil {
		return 0, err
	}
	defer snapshot.Close()
	e := expect(table, windows)
	rows := len(e)
	if err = format.Scan(ctx, store, sstable.Format, snapshot.Table.Spec, snapshot.Runs, e.visit); err == nil {
		err = e.finish()
	}
	if err != nil {
		return 0, fmt.Errorf("table %s: %w", tableName(table), err)
	}
	return rows, nil
}
