package lab

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/proof/lab/timeline"
)

// machineFlags say which part of the scenario "fleet" a lab has. The scenario "metrics" is the one machine of its run.
type machineFlags struct {
	index, count int
	out, dealer  string
	control      time.Duration
	faults       bool
	bigCell      bigCellFlags
}

var fleetScenario = scenario{
	name:      "fleet",
	about:     "One machine's part of a backfill of metrics, which many machines write and merge together on a running cluster.",
	realFiles: true,
	ownTables: true,
	defaults: func(c *config) {
		c.writers, c.slots, c.clients, c.machine.count = 2*runtime.NumCPU(), 3*runtime.NumCPU(), 1, 1
		c.metrics.cells, c.metrics.maxMB = 40_000, 2
	},
	flags: func(c *config, f *flag.FlagSet) {
		c.metrics.bind(c, f)
		c.machine.bigCell.bind(f)
		f.IntVar(&c.machine.count, "machines", c.machine.count, "machines that take part, each with a lab of its own")
		f.IntVar(&c.machine.index, "machine", 0, "this machine's number among them, from 0")
		f.StringVar(&c.machine.dealer, "dealer", "127.0.0.1:0", "`host:port` of the first machine, whose lab listens there and deals out the cells to write")
		f.DurationVar(&c.machine.control, "control", 0, "before the workers start, merge for this long with no coordinator, and then as long again with each output read back")
		f.IntVar(&c.flush, "flush", c.flush, "files that a writer uploads and then commits in one call, each for another cell")
		f.BoolVar(&c.machine.faults, "faults", false, "something else stops or cuts off machines during the merging: wait for them, and allow files to be held for a while")
		f.StringVar(&c.machine.out, "out", "", "this machine's `folder`, which gets its record for tamp-lab timeline")
	},
	check: func(c *config) error {
		switch m := c.machine; {
		case m.index < 0 || m.index >= m.count || m.out == "":
			return errors.New("fleet needs --out, and a --machine from 0 up to one less than --machines")
		case m.count > 1 && (c.cluster == "" || !c.given["name"] || !c.given["seed"] || !c.given["dealer"]):
			return errors.New("several machines must all be given the same --cluster, --dealer, --name and --seed")
		case m.control < 0 || m.control > 0 && c.metrics.arrival != arriveAsBacklog:
			return errors.New("--control needs a time above 0, and --arrival backlog")
		}
		return errors.Join(c.machine.bigCell.check(c), c.metrics.check())
	},
	run: runFleet,
}

// A fleetRun is one machine's part. The first machine also makes the tables, and sees when the cluster has come to rest.
type fleetRun struct {
	*metricsRun
	record timeline.Record
	worker *workerProgram
	// big is nil without --big-cell-gb.
	big *bigCell
	// rested is set only on the first machine.
	rested progress
}

func runFleet(ctx context.Context, b *bench) error {
	store, err := openStore(b.cluster.settings.GetStore(), b.cluster.credentials)
	if err != nil {
		return err
	}
	defer store.Close()
	f := &fleetRun{metricsRun: &metricsRun{bench: b, store: store}}
	if err := errors.Join(os.MkdirAll(b.machine.out, 0o755), f.plan(ctx)); err != nil {
		return err
	}
	if b.machine.bigCell.gb > 0 {
		if f.big, err = f.planBigCell(ctx); err != nil {
			return err
		}
	}
	if b.machine.index == 0 {
		dealer, err := startDealer(b.machine.dealer)
		if err != nil {
			return err
		}
		defer dealer.Close()
		b.machine.dealer = dealer.Addr
	}
	if err := f.meet(ctx, "planned"); err != nil {
		return err
	}
	write := f.write
	if b.metrics.arrival == arriveAsBacklog {
		if err := write(ctx); err != nil {
			return err
		}
		write = func(context.Context) error { return nil }
	}
	if f.big != nil {
		write = f.big.merge
	}
	if err := f.runControls(ctx); err != nil {
		return err
	}
	f.record.MergingBegan, f.record.Slots = time.Now(), b.slots
	b.tally.began.Store(f.record.MergingBegan.UnixNano())
	f.worker, err = startWorkerProgram(b.cluster, cmp.Or(b.workerProgram, b.coordinator), runtime.NumCPU(),
		"--slots", strconv.Itoa(b.slots), "--log-level", "debug", "--log-format", "json")
	if err != nil {
		return err
	}
	defer f.worker.stop()
	used, err := b.cluster.usageDuring(ctx, func() error { return f.drain(ctx, write) })
	if err = errors.Join(err, f.save()); err != nil {
		return err
	}
	f.fillReport(timed{usage: used})
	f.report.metricsReport = &metricsReport{Kinds: b.metrics.kindNames, Arrival: b.metrics.arrival, Late: b.metrics.late, IngestedFiles: f.filesWritten()}
	if err := f.check(ctx); err != nil {
		return err
	}
	if err := f.record.Save(b.machine.out); err != nil || b.machine.faults {
		return err
	}
	return f.rested.heldError()
}

func (f *fleetRun) check(ctx context.Context) error {
	f.sayf("checking every row")
	if f.big != nil {
		if err := f.big.check(ctx); err != nil {
			return err
		}
	}
	if err := f.checkCells(ctx, f.report.metricsReport); err != nil {
		return err
	}
	f.record.PlannedCells, f.record.CheckedCells, f.record.CheckedRows = len(f.planned), len(f.sampled), f.report.RowsRead
	return nil
}

func (f *fleetRun) filesWritten() (files uint64) {
	if f.big != nil {
		files = uint64(len(f.big.part.Written))
	}
	for _, cell := range f.sampled {
		files += uint64(cell.files)
	}
	return files
}

// meet returns once every machine has reached the step. Each leaves an object in the store, outside the cluster's root.
func (f *fleetRun) meet(ctx context.Context, step string) error {
	mark := func(machine int) string { return fmt.Sprintf("labs/%s/%s/%d", f.name, step, machine) }
	if err := f.store.Put(ctx, mark(f.machine.index), strings.NewReader("."), 1); err != nil {
		return err
	}
	f.sayf("%s; waiting for the other machines", step)
	for machine := 0; machine < f.machine.count; {
		if err := fetch(ctx, f.store, mark(machine), 1); err == nil {
			machine++
		} else if !errors.Is(err, fs.ErrNotExist) && !f.machine.faults || !sleep(ctx, 250*time.Millisecond) {
			return fmt.Errorf("wait for machine %d to have %s: %w", machine, step, err)
		}
	}
	return nil
}

func (f *fleetRun) write(ctx context.Context) error {
	f.record.Writing.From = time.Now()
	write, count := f.writeCell, (len(f.planned)+f.flush-1)/f.flush
	if f.big != nil {
		write, count = f.big.writeFile, f.machine.bigCell.files()
	} else if f.flush > 1 {
		write = f.flushCells
	}
	err := parallel(ctx, f.writers, f.writers, func(ctx context.Context, writer int) error {
		// Each machine's own number is not dealt, so that even the last to start has something to write.
		if writer == 0 && f.machine.index < count {
			if err := write(ctx, f.machine.index); err != nil {
				return err
			}
		}
		for {
			i, err := takeNumber(ctx, f.machine.dealer)
			if i += f.machine.count; err != nil || i >= count {
				return err
			}
			if err := write(ctx, i); err != nil {
				return err
			}
		}
	})
	if err != nil {
		return err
	}
	f.record.Writing.To = time.Now()
	return f.meet(ctx, "written")
}

// drain returns once all the machines have written, no merge is left and the garbage is gone. Readers list the tables meanwhile.
func (f *fleetRun) drain(ctx context.Context, write func(context.Context) error) error {
	return f.listDuring(ctx, f.list, func(ctx context.Context) error {
		if err := write(ctx); err != nil {
			return err
		}
		if f.machine.index == 0 {
			rested, err := f.awaitRest(ctx)
			if err != nil {
				return err
			}
			f.rested, f.record.ShardsIdle = rested, slices.Collect(maps.Values(rested.shardsIdle))
		}
		return f.meet(ctx, "drained")
	})
}

// save stops the worker, and writes this machine's record.
func (f *fleetRun) save() error {
	r := &f.record
	r.Attempts, r.WorkerLog = timeline.AttemptsIn([]byte(f.worker.stop()))
	for _, a := range r.Attempts {
		if !a.Acknowledged.IsZero() {
			f.tally.jobs.Add(1)
			f.tally.commit.add(a.Acknowledged.Sub(a.Ended))
			raise(&f.tally.lastAnswer, a.Acknowledged.UnixNano())
		}
	}
	r.IngestedBytes = f.tally.ingestedBytes.Load()
	r.Requests = map[string]map[time.Duration]uint64{
		"Ingest, step 1: begin": f.begins.buckets(), "Ingest, step 2: make and upload the file": f.uploads.buckets(),
		"Ingest, step 3: commit": f.commits.buckets(), "Listing": f.tally.list.buckets(),
	}
	return r.Save(f.machine.out)
}
