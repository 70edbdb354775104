package lab

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/proof/lab/samples"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

const (
	arriveAsBacklog = "backlog"
	arriveLive      = "live"

	everyKind = "sstable/time/append,parquet/time/append,sstable/series/newest,parquet/series/newest,parquet/tenant/append," +
		"parquet/time/newest,sstable/series/append"
)

// metricsFlags shape the scenario "metrics".
type metricsFlags struct {
	kindNames, arrival          string
	kinds                       []samples.Kind
	cells, deepCells, deepFiles int
	minMB, maxMB, late          float64
	shrink                      uint64
}

var metrics = scenario{
	name:      "metrics",
	about:     "A backfill of large files of metrics, which tamp worker merges. It reports the cost of each GB.",
	realFiles: true,
	ownTables: true,
	defaults: func(c *config) {
		c.tables, c.workerProcesses, c.writers, c.listings, c.deleteDelay, c.store.kind = 40, 4, runtime.NumCPU(), 100, time.Second, distantStore
		c.metrics.cells, c.metrics.maxMB, c.machine.count = 60, 20, 1
	},
	flags: func(c *config, f *flag.FlagSet) { c.metrics.bind(c, f) },
	check: func(c *config) error {
		if c.cluster != "" || c.workerProcesses < 1 {
			return errors.New("metrics needs a cluster of its own, and --worker-processes above 0")
		}
		return c.metrics.check()
	},
	run: runMetrics,
}

func (m *metricsFlags) bind(c *config, f *flag.FlagSet) {
	c.bindPacks(f)
	f.StringVar(&m.kindNames, "kinds", everyKind, "`kinds` that the tables take in turn, separated by commas: sstable or parquet; /time, /series or /tenant; /append or /newest")
	f.IntVar(&m.cells, "cells", m.cells, "cells of --fan-in files each")
	f.IntVar(&m.deepCells, "deep-cells", 4, "further cells of --deep-files files each, in the first tables")
	f.IntVar(&m.deepFiles, "deep-files", 200, "files in each deep cell, which have the smallest size")
	f.Float64Var(&m.minMB, "min-file-mb", 2, "about the smallest size of a cell's files")
	f.Float64Var(&m.maxMB, "max-file-mb", m.maxMB, "about the largest")
	f.Float64Var(&m.late, "late", 0.0001, "share of each file's rows that belong to the times of earlier files")
	f.StringVar(&m.arrival, "arrival", arriveAsBacklog, "backlog, which is committed before the clock starts, or live, which is written inside it")
	f.Uint64Var(&m.shrink, "shrink", 1, "divide the sizes of files, and the tables' target and full sizes, by this")
	f.StringVar(&c.workerProgram, "worker", "", "run this `program`, another build of tamp, as the workers (default: as --coordinator)")
}

func (m *metricsFlags) check() error {
	for name := range strings.SplitSeq(m.kindNames, ",") {
		kind, err := samples.ParseKind(name)
		if err != nil {
			return err
		}
		m.kinds = append(m.kinds, kind)
	}
	switch {
	case m.arrival != arriveAsBacklog && m.arrival != arriveLive:
		return fmt.Errorf("--arrival is %q; give backlog or live", m.arrival)
	case min(m.cells, m.deepCells) < 0 || m.cells+m.deepCells == 0 || m.deepFiles < 2 || m.deepFiles > samples.MaxFiles:
		return fmt.Errorf("give some --cells or --deep-cells, and from 2 to %d --deep-files", samples.MaxFiles)
	case !(m.minMB > 0 && m.maxMB >= m.minMB && m.late >= 0 && m.late <= 1) || m.shrink < 1:
		return errors.New("--min-file-mb and --shrink must be above 0, --max-file-mb no smaller than --min-file-mb, and --late a share of 1")
	}
	return nil
}

func (m *metricsFlags) kindOf(t *table) samples.Kind { return m.kinds[t.index%len(m.kinds)] }

// A metricsRun is the cells of that scenario.
type metricsRun struct {
	*bench
	store *s3store.Store
	// planned has every machine's cells. The deep ones come first, since each takes one writer the longest.
	planned []plannedCell
	// sampled has the cells that this machine has begun to write.
	sampled  []sampledCell
	sampling sync.Mutex
	// met counts the runs of the deepest cell in each listing.
	met depths
	// These time the three steps of an ingest.
	begins, uploads, commits histogram
}

type plannedCell struct {
	table     *table
	window    int64
	files     int
	fileBytes float64
}

type sampledCell struct {
	plannedCell
	*samples.Cell
}

func runMetrics(ctx context.Context, b *bench) error {
	store, err := openStore(b.cluster.settings.GetStore(), b.cluster.credentials)
	if err != nil {
		return err
	}
	defer store.Close()
	m := &metricsRun{bench: b, store: store}
	if err := m.plan(ctx); err != nil {
		return err
	}
	var workers workerPrograms
	defer func() { workers.stop() }()
	write := func(ctx context.Context) error { return parallel(ctx, b.writers, len(m.planned), m.writeCell) }
	if b.metrics.arrival == arriveAsBacklog {
		b.sayf("writing the backlog")
		if err := write(ctx); err != nil {
			return err
		}
		write = func(context.Context) error { return nil }
	}

	b.sayf("the clock starts")
	var drained progress
	used, err := b.cluster.usageDuring(ctx, func() (err error) {
		b.tally.began.Store(time.Now().UnixNano())
		cores := max(runtime.NumCPU()/b.workerProcesses, 1)
		if workers, err = startWorkerPrograms(b.cluster, cmp.Or(b.workerProgram, b.coordinator), b.workerProcesses, cores); err == nil {
			drained, err = m.drain(ctx, write)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("%w\n%s", err, workers.stop())
	}
	drainCPU, _, err := workers.usage()
	if err != nil {
		return err
	}
	b.sayf("letting every cell fall quiet")
	rested, err := m.rest(ctx)
	if err != nil {
		return err
	}
	r, err := m.reportCosts(ctx, timed{usage: used, workerCPU: drainCPU}, drained, rested, workers)
	if err != nil {
		return err
	}
	b.sayf("checking every row")
	return m.checkCells(ctx, r)
}

// plan makes the tables, and chooses the table and the size of each cell.
func (m *metricsRun) plan(ctx context.Context) error {
	f := &m.metrics
	for i := range f.deepCells + f.cells {
		t, files, mb := m.tables[i%len(m.tables)], f.deepFiles, f.minMB
		if i >= f.deepCells {
			t, files, mb = m.tableOf(i), m.fanIn, f.minMB*math.Pow(f.maxMB/f.minMB, fraction(mix(m.seed, uint64(i), 3)))
		}
		m.planned = append(m.planned, plannedCell{t, t.cells.Add(1) - 1, files, mb * 1e6 / float64(f.shrink)})
	}
	if m.machine.index > 0 {
		return nil
	}
	return parallel(ctx, 64, len(m.tables), func(ctx context.Context, i int) error {
		spec := f.kindOf(m.tables[i]).Spec(m.tables[i].name)
		spec.Policy, spec.Packs = &tampv1.Policy{FanIn: uint32(m.fanIn)}, m.packs()
		if f.shrink > 1 {
			spec.Policy.TargetFileBytes, spec.Policy.FullRunBytes = targetFileBytes/f.shrink, fullRunBytes/f.shrink
		}
		if f.arrival == arriveAsBacklog {
			spec.Policy.MaxBacklogRuns, spec.Policy.MaxBacklogBytes = math.MaxInt32, math.MaxInt64
		}
		return m.createCounted(ctx, m.tables[i], spec)
	})
}

// takeCell makes the ith cell one of those that this machine writes and checks.
func (m *metricsRun) takeCell(i int) sampledCell {
	plan := m.planned[i]
	cell := sampledCell{plan, samples.NewCell(m.metrics.kindOf(plan.table), mix(m.seed, uint64(i), 4), plan.fileBytes, m.metrics.late)}
	m.sampling.Lock()
	defer m.sampling.Unlock()
	m.sampled = append(m.sampled, cell)
	return cell
}

// writeCell commits the ith cell's files one after another, each in an ingest of its own.
func (m *metricsRun) writeCell(ctx context.Context, i int) error {
	cell, by := m.takeCell(i), m.cluster.client(i)
	for range cell.files {
		began := time.Now()
		ingest, err := m.beginIngest(ctx, by, cell.table.name)
		if err != nil {
			return fmt.Errorf("begin an ingest into %s: %w", cell.table.name, err)
		}
		begun := time.Now()
		files, err := cell.UploadNext(ctx, by, m.store, ingest)
		if err != nil {
			return fmt.Errorf("upload to %s: %w", cell.table.name, err)
		}
		uploaded := time.Now()
		if err := m.commitIngest(ctx, cell.table, ingest, []*tampv1.Run{{Partition: partition, Window: cell.window, Files: files}}); err != nil {
			return err
		}
		m.timeSteps(began, begun, uploaded)
	}
	return nil
}

// timeSteps records the steps of an ingest, or of a flush, that has just committed.
func (m *metricsRun) timeSteps(began, begun, uploaded time.Time) {
	m.tally.ingest.add(time.Since(began))
	m.begins.add(begun.Sub(began))
	m.uploads.add(uploaded.Sub(begun))
	m.commits.add(time.Since(uploaded))
}

// drain returns once write has returned, no merge is left and the garbage is gone. Readers list the tables meanwhile.
func (m *metricsRun) drain(ctx context.Context, write func(context.Context) error) (drained progress, err error) {
	list := func(ctx context.Context, i int, due time.Time) error {
		return m.listDeepest(ctx, i, due, &m.tally.list, &m.met)
	}
	err = m.listDuring(ctx, list, func(ctx context.Context) (err error) {
		if err = write(ctx); err == nil {
			drained, err = m.awaitRest(ctx)
		}
		return err
	})
	return drained, err
}

// listDuring makes this machine's share of the listings until work returns.
func (m *metricsRun) listDuring(ctx context.Context, list func(ctx context.Context, i int, due time.Time) error, work func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var over atomic.Bool
	group.Go(func() error {
		defer over.Store(true)
		return work(ctx)
	})
	if m.listings > 0 {
		listings := schedule{began: time.Now(), rate: m.listings / float64(m.machine.count), more: func(int, time.Time) bool { return !over.Load() }}
		group.Go(func() error {
			return listings.run(ctx, minReaders, func(ctx context.Context, i int, due time.Time) error {
				return list(ctx, i*m.machine.count+m.machine.index, due)
			})
		})
	}
	return group.Wait()
}

// rest has the merges done that the tables would get after their quiet time, without waiting ten minutes for it.
func (m *metricsRun) rest(ctx context.Context) (progress, error) {
	err := parallel(ctx, 64, len(m.tables), func(ctx context.Context, i int) error {
		_, err := m.cluster.client(i).AlterTable(ctx, &tampv1.AlterTableRequest{Table: m.tables[i].name, Policy: &tampv1.Policy{QuietMs: 1000}})
		return err
	})
	if err != nil {
		return progress{}, err
	}
	return m.awaitRest(ctx)
}

// listCell lists the ith of this machine's cells.
func (m *metricsRun) listCell(ctx context.Context, i int) (*tampv1.Listing, error) {
	cell := m.sampled[i]
	return m.cluster.client(i).List(ctx, &tampv1.ListFilesRequest{
		Table: cell.table.name, Partition: new(partition), MinWindow: &cell.window, MaxWindow: &cell.window,
	})
}

// checkCells reads every row of every cell, and reports the shape in which the cells rest.
func (m *metricsRun) checkCells(ctx context.Context, r *metricsReport) error {
	var rows, stored, runCount, fileCount atomic.Uint64
	var mostRuns, largest atomic.Int64
	err := parallel(ctx, runtime.NumCPU(), len(m.sampled), func(ctx context.Context, i int) error {
		cell := m.sampled[i]
		listing, err := m.listCell(ctx, i)
		if err != nil {
			return err
		}
		runs := listing.GetRuns()
		found, err := cell.Check(runs, func(file *tampv1.File) ([]byte, error) {
			raise(&largest, int64(file.GetBytes()))
			return m.download(ctx, file.GetPath(), int64(file.GetBytes()))
		})
		if err != nil {
			return fmt.Errorf("check window %d of %s, which is %s: %w", cell.window, cell.table.name, cell.Kind, err)
		}
		rows.Add(found)
		stored.Add(bytesOf(runs))
		runCount.Add(uint64(len(runs)))
		fileCount.Add(contentsOf(runs).Files)
		raise(&mostRuns, int64(len(runs)))
		return nil
	})
	r.RowsRead, r.StoredPerByte, r.LargestFileMB = rows.Load(), ratio(stored.Load(), m.tally.ingestedBytes.Load()), ratio(largest.Load(), 1e6)
	r.RunsAtRest, r.MostRunsAtRest, r.FilesAtRest = ratio(runCount.Load(), len(m.sampled)), mostRuns.Load(), fileCount.Load()
	return err
}

func (m *metricsRun) download(ctx context.Context, path string, size int64) ([]byte, error) {
	body, err := m.store.Get(ctx, path, 0, size)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data := make([]byte, size)
	_, err = io.ReadFull(body, data)
	return data, err
}
