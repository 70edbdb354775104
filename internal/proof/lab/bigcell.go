package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/proof/lab/samples"
	"github.com/quarrystone/tamp/internal/proof/lab/timeline"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The small tables are written for this long before the big cell merges, which shows how soon their jobs start on an idle fleet.
const smallJobsAlone = 5 * time.Second

// bigCellFlags shape the one cell that all the machines of the scenario "fleet" may write together.
type bigCellFlags struct {
	gb, fileMB float64
	kindName   string
	kind       samples.Kind
}

func (b *bigCellFlags) bind(f *flag.FlagSet) {
	f.Float64Var(&b.gb, "big-cell-gb", 0, "the backlog is one cell of about this size, and the other --cells come at --rate while it merges")
	f.Float64Var(&b.fileMB, "big-file-mb", 100, "about the size of each of the big cell's runs, which is one file")
	f.StringVar(&b.kindName, "big-kind", "sstable/series/newest", "the big cell's `kind`, as in --kinds; its runs overlap wholly if the series leads the key")
}

// check also gives the small cells their own defaults.
func (b *bigCellFlags) check(c *config) (err error) {
	switch {
	case b.gb == 0:
		return nil
	case !(b.gb > 0 && b.fileMB > 0) || b.files() < 2:
		return errors.New("--big-cell-gb and --big-file-mb must be above 0, and come to two files or more")
	case c.machine.control > 0 || c.machine.faults || c.flush > 1 || c.given["arrival"] || c.given["deep-cells"]:
		return errors.New("--big-cell-gb takes no --control, --faults, --flush, --arrival or --deep-cells")
	}
	if c.metrics.deepCells = 0; c.rate == 0 {
		c.rate = 20
	}
	if !c.given["min-file-mb"] && !c.given["max-file-mb"] {
		c.metrics.minMB, c.metrics.maxMB = 0.02, 0.2
	}
	b.kind, err = samples.ParseKind(b.kindName)
	return err
}

func (b *bigCellFlags) files() int { return int(math.Round(1000 * b.gb / b.fileMB)) }

// A bigCell is one machine's part in that cell. Its table has the default policy, and is paused until the workers are waiting.
type bigCell struct {
	*fleetRun
	table *table
	rows  *samples.Cell
	// mu guards part and the record's BigCell.
	mu   sync.Mutex
	part bigCellPart
}

// A bigCellPart is the files that one machine has written, and by their paths those that it has read back.
type bigCellPart struct {
	Written []samples.Portion
	Read    map[string]samples.Portion
}

func (f *fleetRun) planBigCell(ctx context.Context) (*bigCell, error) {
	flags := f.machine.bigCell
	c := &bigCell{
		fleetRun: f, table: f.newTable(len(f.tables)), part: bigCellPart{Read: map[string]samples.Portion{}},
		rows: samples.NewCell(flags.kind, f.seed, flags.fileMB*1e6/float64(f.metrics.shrink), 0),
	}
	f.record.BigCell = &timeline.BigCell{Table: c.table.name}
	if f.machine.index > 0 {
		return c, nil
	}
	spec := flags.kind.Spec(c.table.name)
	if shrink := f.metrics.shrink; shrink > 1 {
		spec.Policy = &tampv1.Policy{TargetFileBytes: targetFileBytes / shrink, FullRunBytes: fullRunBytes / shrink}
	}
	if err := f.createCounted(ctx, c.table, spec); err != nil {
		return nil, err
	}
	return c, c.alter(ctx, &tampv1.AlterTableRequest{MergingPaused: new(true)})
}

func (c *bigCell) alter(ctx context.Context, request *tampv1.AlterTableRequest) error {
	request.Table = c.table.name
	_, err := c.cluster.client(0).AlterTable(ctx, request)
	return err
}

// writeFile commits the cell's ith file, as a run.
func (c *bigCell) writeFile(ctx context.Context, i int) error {
	by, rows := c.cluster.client(i), c.rows.Only(i)
	ingest, err := c.beginIngest(ctx, by, c.table.name)
	if err != nil {
		return fmt.Errorf("begin an ingest into %s: %w", c.table.name, err)
	}
	files, err := rows.UploadNext(ctx, by, c.store, ingest)
	if err != nil {
		return fmt.Errorf("upload to %s: %w", c.table.name, err)
	}
	c.mu.Lock()
	c.part.Written = append(c.part.Written, rows.Written())
	c.mu.Unlock()
	return c.commitIngest(ctx, c.table, ingest, []*tampv1.Run{{Partition: partition, Files: files}})
}

// merge writes this machine's share of the small cells, until the big one is at rest.
func (c *bigCell) merge(ctx context.Context) error {
	if err := c.meet(ctx, "started"); err != nil {
		return err
	}
	group, feeding := errgroup.WithContext(ctx)
	var over atomic.Bool
	group.Go(func() error {
		defer over.Store(true)
		if c.machine.index == 0 {
			if err := c.watch(feeding); err != nil {
				return err
			}
		}
		return c.meet(feeding, "rested")
	})
	// The machines take the cells in turn, so their jobs come at even gaps.
	number := func(i int) int { return i*c.machine.count + c.machine.index }
	lead := time.Duration(float64(c.machine.count-1-c.machine.index) / c.rate * float64(time.Second))
	feeds := schedule{began: time.Now().Add(-lead), rate: c.rate / float64(c.machine.count), more: func(i int, _ time.Time) bool {
		return !over.Load() && number(i) < len(c.planned)
	}}
	group.Go(func() error {
		return feeds.run(feeding, minReaders, func(ctx context.Context, i int, _ time.Time) error { return c.feed(ctx, number(i)) })
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return c.meet(ctx, "fed")
}

func (c *bigCell) feed(ctx context.Context, i int) error {
	if err := c.writeCell(ctx, i); err != nil {
		return err
	}
	fed := timeline.FedCell{Table: c.planned[i].table.name, Window: c.planned[i].window, At: time.Now()}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.record.BigCell.Fed = append(c.record.BigCell.Fed, fed)
	return nil
}

// watch resumes the table's merging, and follows it to its end. It does not wait ten minutes for the quiet merges.
func (c *bigCell) watch(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, 4*checkTimeout, errors.New("the big cell did not come to rest"))
	defer cancel()
	sleep(ctx, smallJobsAlone)
	if _, err := c.look(ctx); err != nil {
		return err
	}
	c.sayf("the big cell merges")
	if err := c.alterAndFollow(ctx, &tampv1.AlterTableRequest{MergingPaused: new(false)}); err != nil {
		return err
	}
	c.sayf("letting the big cell fall quiet")
	c.record.BigCell.QuietFrom = time.Now()
	return c.alterAndFollow(ctx, &tampv1.AlterTableRequest{Policy: &tampv1.Policy{QuietMs: 1000}})
}

// alterAndFollow returns once the table has had no job for a while.
func (c *bigCell) alterAndFollow(ctx context.Context, request *tampv1.AlterTableRequest) error {
	if err := c.alter(ctx, request); err != nil {
		return err
	}
	var last timeline.Look
	for busy, said := time.Now(), time.Now(); time.Since(busy) < restAfter; sleep(ctx, 100*time.Millisecond) {
		look, err := c.look(ctx)
		if err != nil {
			return errors.Join(err, context.Cause(ctx))
		}
		if look.Jobs > 0 || look.Version != last.Version {
			busy = look.At
		}
		if last = look; time.Since(said) > 10*time.Second {
			c.sayf("the big cell has %d runs and %d jobs, and its merges have written %.1f GB", look.Runs, look.Jobs, float64(look.MergedBytes)/1e9)
			said = look.At
		}
	}
	return nil
}

func (c *bigCell) look(ctx context.Context) (timeline.Look, error) {
	info, err := c.cluster.client(0).GetTable(ctx, c.table.name)
	if err != nil {
		return timeline.Look{}, err
	}
	look := timeline.Look{At: time.Now(), Version: info.GetVersion(), Runs: info.GetRuns(), Jobs: info.GetJobs(), MergedBytes: info.GetMergedBytes()}
	record := c.record.BigCell
	record.Looks, record.IngestedBytes, record.FilesAtRest = append(record.Looks, look), info.GetIngestedBytes(), info.GetFiles()
	return look, nil
}

// check reads this machine's share of the cell's files. The first machine then adds up what all have written and read.
func (c *bigCell) check(ctx context.Context) error {
	listing, err := c.cluster.client(0).List(ctx, &tampv1.ListFilesRequest{Table: c.table.name})
	if err != nil {
		return err
	}
	var files []*tampv1.File
	for _, run := range listing.GetRuns() {
		files = append(files, run.GetFiles()...)
	}
	err = parallel(ctx, runtime.NumCPU(), len(files), func(ctx context.Context, i int) error {
		if i%c.machine.count != c.machine.index {
			return nil
		}
		return c.readBack(ctx, files[i])
	})
	if err == nil {
		err = c.publishPart(ctx)
	}
	if err == nil && c.machine.index == 0 {
		err = c.addUp(ctx, listing.GetRuns())
	}
	if err != nil {
		return fmt.Errorf("check %s: %w", c.table.name, err)
	}
	return nil
}

func (c *bigCell) readBack(ctx context.Context, file *tampv1.File) error {
	data, err := c.download(ctx, file.GetPath(), int64(file.GetBytes()))
	if err != nil {
		return err
	}
	portion, err := c.rows.ReadPortion(data)
	if err != nil {
		return fmt.Errorf("read %s: %w", file.GetPath(), err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.part.Read[file.GetPath()] = portion
	return nil
}

func (c *bigCell) partPath(machine int) string {
	return fmt.Sprintf("labs/%s/big-cell/%d", c.name, machine)
}

func (c *bigCell) publishPart(ctx context.Context) error {
	data, err := json.Marshal(c.part)
	if err != nil {
		return err
	}
	if err := c.store.Put(ctx, c.partPath(c.machine.index), bytes.NewReader(data), int64(len(data))); err != nil {
		return err
	}
	return c.meet(ctx, "read")
}

func (c *bigCell) addUp(ctx context.Context, listed []*tampv1.Run) (err error) {
	var all bigCellPart
	for machine := range c.machine.count {
		size, err := c.store.Stat(ctx, c.partPath(machine))
		if err != nil {
			return err
		}
		data, err := c.download(ctx, c.partPath(machine), size)
		part := bigCellPart{Read: all.Read}
		if err := errors.Join(err, json.Unmarshal(data, &part)); err != nil {
			return err
		}
		all = bigCellPart{slices.Concat(all.Written, part.Written), part.Read}
	}
	runs := make([][]samples.Portion, len(listed))
	for i, run := range listed {
		for _, file := range run.GetFiles() {
			portion, ok := all.Read[file.GetPath()]
			if !ok {
				return fmt.Errorf("no machine read %s", file.GetPath())
			}
			runs[i] = append(runs[i], portion)
		}
	}
	if want := c.machine.bigCell.files(); len(all.Written) != want {
		return fmt.Errorf("the machines wrote %d of its %d files", len(all.Written), want)
	}
	rows, err := c.rows.CheckPortions(all.Written, runs)
	if err == nil {
		c.record.BigCell.RowsRead = rows
	}
	return err
}
