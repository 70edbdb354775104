package lab

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"slices"
	"time"
)

// A scenario is a workload, and the figures that it adds to the report.
type scenario struct {
	name, about string
	realFiles   bool
	preloads    bool // Jobs pile up before any worker polls.
	ownTables   bool // The scenario creates the tables, and checks them.
	defaults    func(*config)
	flags       func(*config, *flag.FlagSet) // Those that only this scenario has. May be nil.
	check       func(*config) error          // May be nil.
	run         func(context.Context, *bench) error
}

func scenarios() []scenario {
	return []scenario{commit, cycle, burst, backfill, metrics, fleetScenario, merge, policy, idle, hotTable, failover, peak, rolling, crowd, overload, badDay, steady, list, scale}
}

func findScenario(args []string, out io.Writer) (scenario, error) {
	all := scenarios()
	if len(args) == 0 || slices.Contains([]string{"-h", "--help"}, args[0]) {
		fmt.Fprint(out, "Usage: tamp-lab bench SCENARIO [flags]\n\n")
		for _, s := range all {
			fmt.Fprintf(out, "  %-10s %s\n", s.name, s.about)
		}
		fmt.Fprintln(out, "\nFor a scenario's flags, add --help after its name.")
		if len(args) == 0 {
			return scenario{}, errors.New("name a scenario")
		}
		return scenario{}, flag.ErrHelp
	}
	i := slices.IndexFunc(all, func(s scenario) bool { return s.name == args[0] })
	if i < 0 {
		return scenario{}, fmt.Errorf("there is no scenario %q; tamp-lab bench --help lists them", args[0])
	}
	return all[i], nil
}

var commit = scenario{
	name:     "commit",
	about:    "A durable grant and a durable commit for each job, of files that are already listed.",
	defaults: func(c *config) { c.jobs, c.fanIn, c.listings = 600_000, 8, 0 },
	check:    needsJobs,
	preloads: true,
	run: func(ctx context.Context, b *bench) error {
		cells := make([]int, len(b.tables))
		for i := range b.jobs {
			cells[b.tableOf(i).index]++
		}
		b.sayf("listing %d files", b.jobs*b.fanIn)
		if err := b.preload(ctx, b.tables, func(t *table) int { return cells[t.index] }, b.fanIn, 0); err != nil {
			return err
		}
		return b.measure(ctx, load{preloaded: b.jobs})
	},
}

var cycle = scenario{
	name:     "cycle",
	about:    "Ingest, plan, grant, commit and list, metadata only.",
	defaults: func(c *config) { c.clients = 1 }, // As in any one program, and in the peers' driver.
	flags: func(c *config, f *flag.FlagSet) {
		f.IntVar(&c.cells, "cells", 0, "cells of each table, whose merged runs are then merged again (default: a new cell for each job)")
		f.IntVar(&c.flush, "flush", c.flush, "files that a writer commits in one call, each for another job")
		f.IntVar(&c.pipeline, "pipeline", 0, "writers that share one goroutine and its pipeline (default: each waits in a goroutine of its own)")
		c.bindShip(f)
	},
	run: func(ctx context.Context, b *bench) error {
		if b.pipeline > 0 {
			return b.measurePipelines(ctx)
		}
		if b.flush > 1 {
			return b.measure(ctx, load{feed: b.feedFlushes})
		}
		return b.measure(ctx, load{feed: b.feedMetadata})
	},
}

func (c *config) bindShip(f *flag.FlagSet) {
	f.BoolVar(&c.ship, "ship", false, `save the chain to "tamp store", which has none of the files; keep the run shorter than the delete delay`)
}

var idle = scenario{
	name:  "idle",
	about: "Polls held open, and single jobs after long gaps.",
	// With two writers for each of 20,000 slots, starting and ending them would delay the first job and the last.
	defaults: func(c *config) { c.jobs, c.gap, c.listings, c.writers = 10, 3*time.Second, 0, 64 },
	flags: func(c *config, f *flag.FlagSet) {
		f.DurationVar(&c.gap, "gap", c.gap, "time between jobs, unless --rate is given")
	},
	run: func(ctx context.Context, b *bench) error {
		report := &idleReport{}
		b.report.idleReport = report
		unpolled, err := b.cluster.statuses(ctx)
		if err != nil {
			return err
		}
		report.ThreadsWithoutPolls = most(unpolled, threads)
		return b.measure(ctx, load{feed: b.feedMetadata, before: func(ctx context.Context) error {
			// The first gap lets the cluster finish with the tables and the connections.
			sleep(ctx, b.gap)
			usage, err := b.cluster.usageDuring(ctx, func() error { sleep(ctx, 2*b.gap); return nil })
			if err != nil {
				return err
			}
			report.Threads, report.IdleCPUCores = most(usage.after, threads), slices.Max(usage.cores())
			return nil
		}})
	},
}

type idleReport struct {
	Threads             uint64  `json:"threads"`
	ThreadsWithoutPolls uint64  `json:"threads_without_polls"`
	IdleCPUCores        float64 `json:"idle_cpu_cores"`
}

func needsJobs(c *config) error {
	if c.jobs == 0 {
		return fmt.Errorf("%s prepares its jobs before the clock starts, so it needs --jobs above 0, not --duration", c.scenario.name)
	}
	return nil
}
