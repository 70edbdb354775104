package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// A timeline holds the moments of one job, counted from the start of the run.
type timeline struct{ due, started, claimed, committed time.Duration }

// A driver runs the timed jobs.
type driver struct {
	plan   plan
	began  time.Time
	at     []timeline
	first  lease // of job 0
	batch  *batchStats
	upkeep *upkeepStats
	ended  time.Duration
}

// drive runs and times the jobs. It returns the lease of one that it committed.
func drive(ctx context.Context, sys peer, p plan, res *result) (first lease, err error) {
	d := &driver{plan: p, at: make([]timeline, *jobs), began: time.Now()}
	if c, ok := sys.(*chained); ok {
		err = d.runChained(ctx, c)
	} else {
		err = d.run(ctx, sys)
	}
	if err == nil {
		d.report(res, cmp.Or(d.ended, d.now()).Seconds())
	}
	return d.first, err
}

func (d *driver) now() time.Duration { return time.Since(d.began) }

// run gives each job two round trips: a claim, then a commit.
func (d *driver) run(ctx context.Context, sys peer) error {
	claim, commit := alone(sys.claim), alone(sys.commit)
	if *batch {
		// Claims share no record, so they are spread evenly. Commits are split
		// by table, so that no two lanes wait for the same table's version.
		claims := newBatcher(ctx, *lanes, *batchMax, d.plan.lane, sys.claim)
		commits := newBatcher(ctx, *lanes, *batchMax, func(l lease) int { return d.plan.tableOf[l.job] }, sys.commit)
		claim, commit = claims.call, commits.call
		defer func() {
			d.batch = &batchStats{Lanes: *lanes, Max: *batchMax, Claims: claims.stop(), Commits: commits.stop()}
		}()
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var ready chan int
	if s, ok := sys.(*sliced); ok {
		ready = make(chan int, *jobs)
		if s.upkeep != nil {
			stop := s.keepUp(ctx, fail)
			defer func() {
				d.ended = d.now() // The clock does not wait for the last listings, or for the last rows to be freed.
				d.upkeep = stop()
			}()
		}
		go func() {
			if err := s.feed(ctx, ready); err != nil {
				fail(fmt.Errorf("ingest: %w", err))
			}
		}()
	}
	return parallel(ctx, *workers, *jobs, func(ctx context.Context, i int) error {
		if ready != nil {
			select {
			case i = <-ready:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		t := &d.at[i]
		t.due = d.now()
		if *rate > 0 {
			t.due = time.Duration(float64(i) / *rate * float64(time.Second))
			select {
			case <-time.After(t.due - d.now()):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		t.started = d.now()
		l, err := claim(ctx, i)
		if err != nil {
			return fmt.Errorf("claim: %w", err)
		}
		if err := d.claimed(ctx, i, l, commit); err != nil {
			return err
		}
		err = expectCommit(ctx, commit, l, true)
		t.committed = d.now()
		return err
	})
}

// claimed notes the answer to the ith claim. The first is also tried with a wrong token.
func (d *driver) claimed(ctx context.Context, i int, l lease, commit caller[lease, bool]) error {
	if l.token == 0 {
		return fmt.Errorf("claim %d was refused", i)
	}
	d.at[i].claimed = d.now()
	if i > 0 {
		return nil
	}
	d.first = l
	if err := expectCommit(ctx, commit, l.stale(), false); err != nil {
		return fmt.Errorf("stale token: %w", err)
	}
	return nil
}

func (d *driver) report(res *result, seconds float64) {
	n := len(d.at)
	over := func(span func(timeline) time.Duration) *latency {
		spans := make([]time.Duration, n)
		for i, t := range d.at {
			spans[i] = span(t)
		}
		return summarize(spans)
	}
	if *rate > 0 {
		res.Late = over(func(t timeline) time.Duration { return t.started - t.due })
	}
	res.Claim = over(func(t timeline) time.Duration { return t.claimed - t.due })
	res.Commit = over(func(t timeline) time.Duration { return t.committed - t.claimed })
	res.Job = over(func(t timeline) time.Duration { return t.committed - t.due })
	hot := 0
	for _, table := range d.plan.tableOf[:n] {
		if table == 0 {
			hot++
		}
	}
	res.Workers, res.Jobs, res.FanIn, res.Rate, res.Batch = *workers, n, d.plan.fanIn, *rate, d.batch
	res.Upkeep = d.upkeep
	res.HotShare = round3(float64(hot) / float64(n))
	res.Seconds, res.JobsPerS = round3(seconds), math.Round(float64(n)/seconds)
}

// parallel calls f(0) to f(n-1) from width goroutines and stops at an error.
func parallel(ctx context.Context, width, n int, f func(context.Context, int) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var next atomic.Int64
	var wg sync.WaitGroup
	for range width {
		wg.Go(func() {
			for ctx.Err() == nil {
				i := int(next.Add(1)) - 1
				if i >= n {
					return
				}
				if err := f(ctx, i); err != nil {
					cancel(err)
				}
			}
		})
	}
	wg.Wait()
	return context.Cause(ctx)
}
