package lab

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"sync/atomic"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// steadyFlags shape the scenario "steady".
type steadyFlags struct {
	backupEvery, censusEvery, revisit time.Duration
	backupsKept                       uint
	samples                           string
}

var steady = scenario{
	name:      "steady",
	about:     "A long, even load of real files that overwrite a fixed set of keys, with samples of all that could grow.",
	realFiles: true,
	defaults: func(c *config) {
		c.duration, c.window, c.rate, c.cells, c.rows = time.Hour, 30*time.Second, 500, 4, 4
		c.flush, c.workerProcesses, c.store.halfPacked = 250, 12, true
	},
	flags: func(c *config, f *flag.FlagSet) {
		f.IntVar(&c.rows, "rows", c.rows, "rows in each ingested file")
		f.IntVar(&c.flush, "flush", c.flush, "files that a writer uploads and then commits in one call, each for another cell")
		f.DurationVar(&c.steady.revisit, "revisit", 40*time.Second, "mean time between the writes to a busy table's cell, which sets the number of cells")
		f.DurationVar(&c.steady.backupEvery, "backup-every", 5*time.Minute, "time between backups")
		f.UintVar(&c.steady.backupsKept, "backups-kept", 2, "backups to keep")
		f.DurationVar(&c.steady.censusEvery, "census-every", 5*time.Minute, "time between listings of the whole store")
		f.StringVar(&c.steady.samples, "samples", "", "write each window to this `file` as it ends, as a line of JSON")
	},
	check: func(c *config) error {
		switch s := c.steady; {
		case c.cluster != "" || c.store.kind != localStore || c.jobs > 0:
			return errors.New("steady needs a cluster and a store of its own, and takes --duration rather than --jobs")
		case c.rows < 1 || !(c.rate > 0) || min(s.revisit, s.backupEvery, s.censusEvery) <= 0 || s.backupsKept < 1:
			return errors.New("--rows, --rate, --revisit, --backup-every, --backups-kept and --census-every must be above 0")
		}
		return nil
	},
	run: runSteady,
}

// A steadyRun is the writers of that scenario.
type steadyRun struct {
	burstRun
	// cellsOf is by table, and then by window.
	cellsOf [][]steadyCell
}

// A steadyCell has one writer at a time, so the order of its runs is known.
type steadyCell struct {
	busy atomic.Bool
	runs int
}

func runSteady(ctx context.Context, b *bench) error {
	store, err := openStore(b.cluster.settings.GetStore(), b.cluster.credentials)
	if err != nil {
		return err
	}
	defer store.Close()
	backups := &tampv1.Settings{BackupEveryMs: uint64(b.steady.backupEvery.Milliseconds()), BackupsKept: uint32(b.steady.backupsKept)}
	if _, err := b.cluster.client(0).Configure(ctx, backups); err != nil {
		return fmt.Errorf("set the backups' schedule: %w", err)
	}
	s := &steadyRun{burstRun: burstRun{bench: b, store: store}}
	s.layOutCells()
	g, err := newGauge(b, store)
	if err != nil {
		return err
	}
	b.gauge = g
	err = b.measure(ctx, load{feed: s.feed, during: func(ctx context.Context) error {
		if err := g.countObjectsFor(ctx, b.duration); err != nil {
			return err
		}
		return s.pauseMerging(ctx)
	}})
	if err = errors.Join(err, g.close()); err != nil {
		return err
	}

	for i, cells := range s.cellsOf {
		for window := range cells {
			s.uploads = append(s.uploads, upload{table: b.tables[i], window: int64(window), written: cells[window].runs})
		}
	}
	b.sayf("checking every row of %d cells", len(s.uploads))
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	b.report.burstReport = &burstReport{}
	b.report.RowsChecked, err = s.checkRows(ctx)
	return err
}

// layOutCells gives busy tables more cells. Those of the quietest tables are written seldom enough to merge as quiet ones.
func (s *steadyRun) layOutCells() {
	before, all := 0.0, s.shares[len(s.shares)-1]
	for i, t := range s.tables {
		n := s.cells + int((s.shares[i]-before)/all*s.rate*s.steady.revisit.Seconds())
		s.cellsOf, before = append(s.cellsOf, make([]steadyCell, n)), s.shares[i]
		t.cells.Store(int64(n))
	}
}

// feed adds a job's worth of runs to each cell of the ith group.
func (s *steadyRun) feed(ctx context.Context, i int, due time.Time) error {
	var uploads []upload
	for j := i * s.flush; j < (i+1)*s.flush; j++ {
		if u, ok := s.claimCell(j); ok {
			uploads = append(uploads, u)
		}
	}
	if len(uploads) == 0 {
		return nil
	}
	if err := s.flushUploads(ctx, i, due, uploads); err != nil {
		return err
	}
	for _, u := range uploads {
		cell := &s.cellsOf[u.table.index][u.window]
		cell.runs += s.fanIn
		cell.busy.Store(false)
	}
	return nil
}

// claimCell finds the jth job a cell that has no writer. If its table has none, the job is left out, and the measured rate shows that.
func (s *steadyRun) claimCell(j int) (upload, bool) {
	t := s.tableOf(j)
	cells := s.cellsOf[t.index]
	first := int(mix(s.seed, uint64(j), 1) % uint64(len(cells)))
	for step := range cells {
		if window := (first + step) % len(cells); cells[window].busy.CompareAndSwap(false, true) {
			return upload{table: t, window: int64(window), written: cells[window].runs}, true
		}
	}
	return upload{}, false
}
