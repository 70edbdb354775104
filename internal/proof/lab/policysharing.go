package lab

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The streams that compete for few slots. Their files are tiny, and their jobs are made to take time.

func longJob() time.Duration { return 2*time.Second + rand.N(4*time.Second) }

func lasting(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

func oneRow(window int64, key int) playRun {
	return playRun{window: window, keys: []uint64{0, uint64(key)}, valueBytes: 8}
}

// backfill gives each of some cells two runs.
func (t *playTable) backfill(ctx context.Context, cells int) error {
	const perIngest = 10
	return t.putMany(ctx, cells/perIngest, func(i int) (runs []playRun) {
		for window := range int64(perIngest) {
			window += int64(i*perIngest) + 1
			runs = append(runs, oneRow(window, 1), oneRow(window, 2))
		}
		return runs
	})
}

// pausedBacklog makes a paused table with some jobs of two runs.
func (p *play) pausedBacklog(ctx context.Context, suffix string, jobs int, jobTime func() time.Duration) (*playTable, error) {
	t, err := p.newTable(ctx, suffix, &tampv1.Policy{FanIn: 2})
	if err != nil {
		return nil, err
	}
	t.jobTime = jobTime
	if err := t.alter(ctx, &tampv1.AlterTableRequest{MergingPaused: new(true)}); err != nil {
		return nil, err
	}
	return t, t.backfill(ctx, jobs)
}

func (t *playTable) resume(ctx context.Context) error {
	return t.alter(ctx, &tampv1.AlterTableRequest{MergingPaused: new(false)})
}

// shortJobs times 100 short jobs on 8 slots, alone and then beside a backlog of long ones, in the same shard or another.
func (p *play) shortJobs(ctx context.Context, sameShard bool) error {
	const jobs = 100
	shardOf := func(suffix string) uint32 { return rules.ShardOf(p.name+suffix, p.cluster.genesis.GetShards()) }
	suffix := "-long"
	for i := 0; i < 1000 && (shardOf(suffix) == shardOf("-beside_s")) != sameShard; i++ {
		suffix = fmt.Sprint("-long", i)
	}
	long, err := p.pausedBacklog(ctx, suffix, 2*jobs, longJob)
	if err != nil {
		return err
	}
	p.startWorkers(ctx, 8)
	for _, name := range []string{"alone_s", "beside_s"} {
		short, err := p.pausedBacklog(ctx, "-"+name, jobs, lasting(150*time.Millisecond))
		if err == nil && name == "beside_s" {
			err = long.resume(ctx)
			sleep(ctx, time.Second)
		}
		began := time.Now()
		if err == nil {
			err = short.resume(ctx)
		}
		if err == nil {
			_, err = short.await(ctx, 5*time.Minute, func(info *tampv1.Table) bool { return info.GetRuns() == jobs })
		}
		if err != nil {
			return err
		}
		p.figures[name] = round(time.Since(began).Seconds())
	}
	return nil
}

// flushFor writes a run to window 0 at each gap for a time, and returns the most runs that the cell had.
func (t *playTable) flushFor(ctx context.Context, lasting, gap time.Duration) (deepest float64, err error) {
	began := time.Now()
	for i := 0; time.Since(began) < lasting; i++ {
		sleep(ctx, time.Until(began.Add(time.Duration(i)*gap)))
		if err := t.put(ctx, oneRow(0, i)); err != nil {
			return 0, err
		}
		listing, err := t.client.List(ctx, &tampv1.ListFilesRequest{Table: t.spec.GetName(), MaxWindow: new(int64)})
		if err != nil {
			return 0, err
		}
		deepest = max(deepest, float64(len(listing.GetRuns())))
	}
	return deepest, nil
}

// liveTable flushes ten runs a second into one table, on 4 slots, while 40 others have backlogs of long jobs.
func (p *play) liveTable(ctx context.Context) error {
	const gap = 100 * time.Millisecond
	live, err := p.newTable(ctx, "-live", &tampv1.Policy{})
	if err != nil {
		return err
	}
	live.jobTime = lasting(50 * time.Millisecond)
	for i := range 40 {
		t, err := p.pausedBacklog(ctx, fmt.Sprint("-", i), 10, longJob)
		if err == nil {
			err = t.resume(ctx)
		}
		if err != nil {
			return err
		}
	}
	p.startWorkers(ctx, 4)
	p.figures["arrive_in_longest_job"] = float64(6 * time.Second / gap)
	p.figures["peak_runs"], err = live.flushFor(ctx, time.Minute, gap)
	return err
}

// liveCell flushes ten runs a second into one cell, on 4 slots: alone, and then beside 720 backfilled cells of its table.
func (p *play) liveCell(ctx context.Context) error {
	p.startWorkers(ctx, 4)
	for _, name := range []string{"peak_runs_alone", "peak_runs_beside"} {
		t, err := p.newTable(ctx, "-"+name, &tampv1.Policy{})
		if err != nil {
			return err
		}
		t.jobTime = lasting(100 * time.Millisecond)
		if name == "peak_runs_beside" {
			if err = t.backfill(ctx, 720); err == nil {
				err = t.alter(ctx, &tampv1.AlterTableRequest{Merge: &tampv1.Cells{}})
			}
		}
		if err == nil {
			p.figures[name], err = t.flushFor(ctx, 20*time.Second, 100*time.Millisecond)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
