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
	out          string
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
		f.IntVar(&c.machine.count, "machines", c.machine.count, "machines that take part, each with a lab of its own")
		f.IntVar(&c.machine.index, "machine", 0, "this machine's number among them, from 0")
		f.StringVar(&c.machine.out, "out", "", "this machine's `folder`, which gets its record for tamp-lab timeline")
	},
	check: func(c *config) error {
		switch m := c.machine; {
		case m.index < 0 || m.index >= m.count || m.out == "":
			return errors.New("fleet needs --out, and a --machine from 0 up to one less than --machines")
		case m.count > 1 && (c.cluster == "" || !c.given["name"] || !c.given["seed"]):
			return errors.New("several machines must all be given the same --cluster, --name and --seed")
		}
		return c.metrics.check()
	},
	run: runFleet,
}

// A fleetRun is one machine's part. The first machine also makes the tables, and sees when the cluster has come to rest.
type fleetRun struct {
	*metricsRun
	record timeline.Record
	worker *workerProgram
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
	f.report.metricsReport = &metricsReport{Kinds: b.metrics.kindNames, Arrival: b.metrics.arrival, Late: b.metrics.late, IngestedFiles: b.tally.ingest.count()}
	b.sayf("checking every row")
	return f.checkCells(ctx, f.report.metricsReport)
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
		} else if !errors.Is(err, fs.ErrNotExist) || !sleep(ctx, 250*time.Millisecond) {
			return fmt.Errorf("wait for machine %d to have %s: %w", machine, step, err)
		}
	}
	return nil
}

func (f *fleetRun) write(ctx context.Context) error {
	f.record.Writing.From = time.Now()
	if err := parallel(ctx, f.writers, len(f.sampled), f.writeCell); err != nil {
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
			f.record.ShardsIdle = slices.Collect(maps.Values(rested.shardsIdle))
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
