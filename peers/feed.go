package main

import (
	"context"
	"errors"
	"flag"
	"slices"
	"sync/atomic"
)

var (
	writers = flag.Int("writers", 1200, "with -pg-schema slice: calls that add files, in flight at once")
	flush   = flag.Int("flush", 1, "with -pg-schema slice: files in such a call")
	spread  = flag.Int("spread", 600, "with -pg-schema slice: send each of a job's files this many jobs after the last, so that a batch seldom has two")
)

// feed ingests every job's files, and sends a job to ready once they are all durable.
func (s *sliced) feed(ctx context.Context, ready chan<- int) error {
	fanIn, files := s.plan.fanIn, *jobs*s.plan.fanIn
	sent, saved := make([]atomic.Int32, *jobs), make([]atomic.Int32, *jobs)
	nth := func(i int) ingested {
		job := (i/fanIn + (fanIn-1-i%fanIn)**spread) % *jobs
		return ingested{job*fanIn + i%fanIn, int(sent[job].Add(1)) == fanIn}
	}
	save := func(f ingested) {
		if job := f.file / fanIn; int(saved[job].Add(1)) == fanIn {
			ready <- job
		}
	}
	laneOf := func(f ingested) int { return s.plan.lane(f.file/fanIn) % *lanes }
	if *flush == 1 {
		b := newBatcher(ctx, *lanes, *writers, laneOf, s.ingest)
		defer b.stop()
		return parallel(ctx, *writers, files, func(ctx context.Context, i int) error {
			f := nth(i)
			_, err := b.call(ctx, f)
			if err == nil {
				save(f)
			}
			return err
		})
	}

	// A flush is split among the lanes, where it joins the other flushes that are waiting.
	b := newBatcher(ctx, *lanes, *writers, func(share []ingested) int { return laneOf(share[0]) },
		func(ctx context.Context, shares [][]ingested) ([]struct{}, error) {
			return s.ingest(ctx, slices.Concat(shares...))
		})
	defer b.stop()
	return parallel(ctx, *writers, (files+*flush-1) / *flush, func(_ context.Context, k int) (err error) {
		shares := make([][]ingested, *lanes)
		for i := k * *flush; i < min((k+1)**flush, files); i++ {
			f := nth(i)
			shares[laneOf(f)] = append(shares[laneOf(f)], f)
		}
		var waiters []*waiter[[]ingested, struct{}]
		for _, share := range shares {
			if len(share) > 0 {
				waiters = append(waiters, b.start(share))
			}
		}
		for _, w := range waiters {
			if err = errors.Join(err, <-w.done); err == nil {
				for _, f := range w.request {
					save(f)
				}
			}
		}
		return err
	})
}
