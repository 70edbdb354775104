package lab

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"path"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// backfillFlags shape the scenario "backfill".
type backfillFlags struct {
	realWorkers      bool
	mergeTime        time.Duration
	killWorkersAfter time.Duration
	giveUpAfter      time.Duration
}

var backfill = scenario{
	name:      "backfill",
	about:     "A backfill of large files on the distant store, until its garbage is gone. The workers are stand-ins.",
	realFiles: true,
	defaults: func(c *config) {
		c.jobs, c.writers, c.deleteDelay, c.store.kind, c.merge.shape = 40_000, 1800, time.Second, distantStore, "wide"
	},
	flags: func(c *config, f *flag.FlagSet) {
		b := &c.backfill
		f.Float64Var(&c.merge.fileMB, "file-mb", 20, "size of each ingested file")
		f.BoolVar(&b.realWorkers, "real-workers", false, "have the workers read, merge and write every byte")
		f.DurationVar(&b.mergeTime, "merge-time", 1750*time.Millisecond, "what a stand-in takes for a job, give or take a quarter")
		f.DurationVar(&c.killLeaderAfter, "kill-leader-after", 0, "kill the first shard's leader this long after the clock starts, for as long again")
		f.DurationVar(&b.killWorkersAfter, "kill-workers-after", 0, "a fifth of the stand-ins vanish for good this long after the clock starts")
		f.DurationVar(&b.giveUpAfter, "give-up-after", 2*time.Minute, "report what garbage is left this long after the last job")
	},
	check: func(c *config) error {
		switch b := c.backfill; {
		case c.cluster != "" || c.store.kind != distantStore:
			return errors.New("backfill needs a cluster of its own, on the distant store")
		case !(c.merge.fileMB > 0) || min(b.mergeTime, b.killWorkersAfter, b.giveUpAfter) < 0:
			return errors.New("--file-mb must be above 0, and no time may be negative")
		case c.runsPerIngest != 1:
			return errors.New("backfill commits one run in each ingest")
		case !b.realWorkers && c.workerProcesses > 0:
			return errors.New("stand-ins run in the lab's own process, so --worker-processes needs --real-workers")
		case b.realWorkers && b.killWorkersAfter > 0:
			return errors.New("--kill-workers-after is for stand-ins; chaos kills real workers")
		}
		return errors.Join(c.checkKillLeader(), needsJobs(c))
	},
	run: runBackfill,
}

type backfillReport struct {
	FileMB   float64 `json:"file_mb"`
	MergedMB float64 `json:"merged_mb"`
	// MergeS is the mean from a grant to its result, and FleetJobsPerS what the slots could do at that.
	MergeS        float64 `json:"merge_s"`
	FleetJobsPerS float64 `json:"fleet_jobs_per_s"`
	clearingReport
	CoordinatorsShareOfBytes float64 `json:"coordinators_percent_of_bytes"`
}

// A backfillRun gives every cell copies of the same files, so the store holds their bytes once.
type backfillRun struct {
	burstRun
	seeds    []*tampv1.File
	merged   worker.Result
	clearing *clearing
}

func runBackfill(ctx context.Context, b *bench) error {
	store, err := openStore(b.cluster.settings.GetStore(), billedTo("lab"))
	if err != nil {
		return err
	}
	defer store.Close()
	f := &backfillRun{burstRun: burstRun{bench: b, store: store}, clearing: newClearing(b.deleteDelay)}
	b.sayf("making and merging one cell's files")
	if err := f.makeSeeds(ctx); err != nil {
		return err
	}
	b.cluster.distant.Watch(f.clearing)
	b.tally.keeping.Store(true)
	if !b.backfill.realWorkers {
		b.standIns = &standIns{store: b.cluster.distant.StandIn("workers"), flags: b.backfill, inputs: f.seeds, result: f.merged, doom: make(chan struct{})}
	}
	if err := b.measure(ctx, load{feed: f.feed, during: f.strike, until: f.awaitClearing}); err != nil {
		return err
	}
	if b.standIns != nil {
		b.report.Files = "stand-in workers"
	}
	if err := f.summarize(); err != nil || b.report.UnclearedJobs > 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	var originals []string
	for _, file := range slices.Concat(f.seeds, f.merged.Files) {
		originals = append(originals, file.GetPath())
	}
	for name, err := range store.Delete(ctx, originals) {
		return fmt.Errorf("delete %s: %w", name, err)
	}
	if err := f.awaitCollector(ctx); err != nil {
		return err
	}
	return f.awaitExactStore(ctx)
}

// makeSeeds stores the files of one cell, and what a real worker makes of them.
func (f *backfillRun) makeSeeds(ctx context.Context) error {
	info, err := f.cluster.client(0).GetTable(ctx, f.tables[0].name)
	if err != nil {
		return err
	}
	job := &tampv1.Job{Inputs: make([]*tampv1.Run, f.fanIn), MayDropTombstones: true}
	task := func(prefix string) *worker.Task {
		return worker.NewTask(&tampv1.Lease{Table: info.GetSpec(), Job: job, Prefix: prefix}, f.store, nil)
	}
	f.seeds = make([]*tampv1.File, f.fanIn)
	err = parallel(ctx, f.fanIn, f.fanIn, func(ctx context.Context, i int) (err error) {
		f.seeds[i], err = f.uploadSstable(ctx, task("originals/in-"), i)
		job.Inputs[i] = &tampv1.Run{Files: f.seeds[i : i+1]}
		return err
	})
	if err == nil {
		f.merged, err = format.Merger(sstables(f.name)).Merge(ctx, task("originals/out-"))
	}
	return err
}

// feed uploads and commits the ith job's inputs, one after another. The uploads are a stand-in's.
func (f *backfillRun) feed(ctx context.Context, i int, due time.Time) error {
	t, window := f.cellOf(i)
	return f.inIngests(due, func(n, _ int, due time.Time) error {
		ingest, err := f.beginIngest(ctx, f.cluster.client(i), t.name)
		if err != nil {
			return fmt.Errorf("begin an ingest into %s: %w", t.name, err)
		}
		file := proto.CloneOf(f.seeds[n])
		file.Path = ingest.Path(path.Base(file.Path))
		took, err := f.cluster.distant.StandIn("writers").Write(ctx, f.seeds[n].Path, file.Path)
		if err != nil {
			return err
		}
		sleep(ctx, took)
		f.clearing.expect(file.Path, cell{int32(t.index), window})
		run := &tampv1.Run{Partition: partition, Window: window, Files: []*tampv1.File{file}}
		stamp(run, due)
		return f.commitIngest(ctx, t, ingest, []*tampv1.Run{run})
	})
}

func (f *backfillRun) strike(ctx context.Context) error {
	return parallel(ctx, 2, 2, func(ctx context.Context, i int) error {
		if i == 0 && f.killLeaderAfter > 0 {
			return f.killLeader(ctx)
		}
		if after := f.backfill.killWorkersAfter; i == 1 && after > 0 && sleep(ctx, after) {
			f.sayf("a fifth of the workers vanish")
			close(f.standIns.doom)
		}
		return nil
	})
}

func (f *backfillRun) awaitClearing(ctx context.Context) error {
	f.sayf("waiting for the garbage to go")
	defer f.reportStore()
	defer f.clearing.stop()
	return await(ctx, func() (bool, error) {
		return f.clearing.done() || f.tally.quietFor() >= f.backfill.giveUpAfter, nil
	})
}

func (f *backfillRun) summarize() (err error) {
	r := &backfillReport{FileMB: ratio(f.seeds[0].GetBytes(), 1e6), MergedMB: ratio(bytesOf([]*tampv1.Run{{Files: f.merged.Files}}), 1e6)}
	f.report.backfillReport = r
	jobs := slices.DeleteFunc(f.tally.kept, func(a attempt) bool { return !a.Committed })
	var merging time.Duration
	for _, a := range jobs {
		merging += time.Duration(a.Ready - a.Granted)
	}
	r.MergeS = ratio(merging.Seconds(), len(jobs))
	r.FleetJobsPerS = ratio(f.slots, r.MergeS)
	var all uint64
	for _, usage := range f.report.Bill {
		all += usage.BytesRead + usage.BytesWritten
	}
	theirs := f.report.Bill["coordinators"]
	r.CoordinatorsShareOfBytes = ratio(100*(theirs.BytesRead+theirs.BytesWritten), all)
	r.clearingReport, err = f.clearing.judge(jobs, time.Unix(0, f.tally.began.Load()))
	return err
}
