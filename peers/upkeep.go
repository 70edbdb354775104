package main

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

var (
	listings = flag.Float64("listings", 0, "with -pg-schema slice: listings a second, each of a table's newest four jobs")
	free     = flag.Bool("free", false, "with -pg-schema slice: read and delete the records of replaced files, as a collector of garbage must")
)

const (
	listedJobs = 4
	readers    = 16
	collectors = 2
	freeEvery  = 250 * time.Millisecond
)

func hasUpkeep() bool { return *listings > 0 || *free }

// An upkeep is the work that a catalog has beside its jobs: it serves listings, and frees what jobs have replaced.
// The driver works out which rows to list and to free, at no cost to PostgreSQL.
type upkeep struct {
	// newest is, by table, 1 + the highest job that has a durable file. firstListed is, by job, the oldest that a listing up to it covers.
	newest      []atomic.Int32
	firstListed []int32

	mu sync.Mutex
	// Each statement of ingests is a batch. live counts, by batch, the files that no job has replaced.
	batchOf, live []int32
	dead          []int32 // The batches that wait to be freed.
	freed         []bool  // By file.
	freedFiles    int
	listTimes     []time.Duration
}

type upkeepStats struct {
	ListingsPerS float64  `json:"listings_per_s"`
	List         *latency `json:"list_ms,omitempty"`
	FreedShare   float64  `json:"freed_share"`
}

func newUpkeep(p plan) *upkeep {
	files := len(p.tableOf) * p.fanIn
	u := &upkeep{newest: make([]atomic.Int32, p.tables), batchOf: make([]int32, files), freed: make([]bool, files)}
	jobsOf := make([][]int32, p.tables)
	for job, table := range p.tableOf {
		jobsOf[table] = append(jobsOf[table], int32(job))
		u.firstListed = append(u.firstListed, jobsOf[table][max(0, len(jobsOf[table])-listedJobs)])
	}
	return u
}

// newBatch numbers a statement of ingests, before it is sent.
func (u *upkeep) newBatch(files []ingested) int32 {
	u.mu.Lock()
	defer u.mu.Unlock()
	batch := int32(len(u.live))
	u.live = append(u.live, int32(len(files)))
	for _, f := range files {
		u.batchOf[f.file] = batch
	}
	return batch
}

// saved follows a durable row. All of a table's rows go through one lane, so calls for it do not overlap.
func (u *upkeep) saved(table, lastJob int32) {
	if int(lastJob) < *jobs && lastJob >= u.newest[table].Load() {
		u.newest[table].Store(lastJob + 1)
	}
}

// replaced follows a durable batch of results.
func (u *upkeep) replaced(results []lease, accepted []bool, fanIn int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for i, l := range results {
		if !accepted[i] {
			continue
		}
		for _, batch := range u.batchOf[l.job*fanIn:][:fanIn] {
			if u.live[batch]--; u.live[batch] == 0 {
				u.dead = append(u.dead, batch)
			}
		}
	}
}

// keepUp lists and frees until stop is called. It calls fail at an error.
func (s *sliced) keepUp(ctx context.Context, fail func(error)) (stop func() *upkeepStats) {
	var running sync.WaitGroup
	over, began := make(chan struct{}), time.Now()
	repeat := func(width int, every time.Duration, step func(due time.Time) error) {
		var steps atomic.Int64
		for range width {
			running.Go(func() {
				for {
					due := began.Add(time.Duration(steps.Add(1)) * every)
					select {
					case <-over:
						return
					case <-time.After(time.Until(due)):
					}
					if err := step(due); err != nil {
						fail(err)
						return
					}
				}
			})
		}
	}
	if *listings > 0 {
		repeat(readers, time.Duration(float64(time.Second) / *listings), func(due time.Time) error { return s.list(ctx, due) })
	}
	if *free {
		repeat(collectors, freeEvery, func(time.Time) error { return s.freeDead(ctx) })
	}
	return func() *upkeepStats {
		close(over)
		running.Wait()
		u := s.upkeep
		stats := &upkeepStats{ListingsPerS: round3(float64(len(u.listTimes)) / time.Since(began).Seconds()), FreedShare: round3(float64(u.freedFiles) / float64(len(u.freed)))}
		if len(u.listTimes) > 0 {
			stats.List = summarize(u.listTimes)
		}
		return stats
	}
}

// list reads the records of a table's newest jobs: their inputs, and the outputs that say which of those are replaced.
func (s *sliced) list(ctx context.Context, due time.Time) error {
	u, table := s.upkeep, s.plan.tableOf[rand.IntN(*jobs)]
	newest := u.newest[table].Load() - 1
	rows, _ := s.pool.Query(ctx, `
		SELECT ids, metas FROM slices WHERE table_id = $1 AND last_job >= $2
		UNION ALL SELECT int4send(job), meta FROM outputs WHERE table_id = $1 AND job >= $2`, table, u.firstListed[max(newest, 0)])
	var ids, metas []byte
	listed, err := pgx.ForEachRow(rows, []any{&ids, &metas}, func() error { return nil })
	if err != nil {
		return fmt.Errorf("list: %w", err)
	}
	if newest >= 0 && listed.RowsAffected() == 0 {
		return fmt.Errorf("a listing of table %d lacks job %d", table, newest)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.listTimes = append(u.listTimes, time.Since(due))
	return nil
}

// freeDead deletes the batches whose files are all replaced. It reads their records, which name the objects to delete.
func (s *sliced) freeDead(ctx context.Context) error {
	u := s.upkeep
	u.mu.Lock()
	dead := u.dead
	u.dead = nil
	u.mu.Unlock()
	rows, _ := s.pool.Query(ctx, `DELETE FROM slices WHERE batch = ANY ($1::int[]) RETURNING ids, metas`, dead)
	var ids, metas []byte
	_, err := pgx.ForEachRow(rows, []any{&ids, &metas}, func() error {
		if len(metas) != len(ids)/8*recordBytes {
			return errors.New("a freed row lacks records")
		}
		u.mu.Lock()
		defer u.mu.Unlock()
		for ; len(ids) > 0; ids = ids[8:] {
			file := binary.BigEndian.Uint64(ids)
			if u.freed[file] {
				return fmt.Errorf("file %d was stored twice", file)
			}
			u.freed[file] = true
			u.freedFiles++
		}
		return nil
	})
	return err
}

// freeTheRest requires that every file has then been freed.
func (s *sliced) freeTheRest(ctx context.Context) error {
	if err := s.freeDead(ctx); err != nil {
		return err
	}
	if u := s.upkeep; u.freedFiles != len(u.freed) {
		return fmt.Errorf("%d of %d files were freed", u.freedFiles, len(u.freed))
	}
	return nil
}
