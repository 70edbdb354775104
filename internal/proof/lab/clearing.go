package lab

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A cell is one window of one table.
type cell struct {
	table  int32
	window int64
}

// A clearing is what the store has seen of a backfill's garbage, in which each cell has one job. It owes nothing to
// what the coordinators say.
type clearing struct {
	delay time.Duration

	mu sync.Mutex
	// waiting has the inputs that are still in the store.
	waiting map[string]cell
	deleted map[cell][]time.Time
	// reads has those of other objects, by the hash of the path.
	reads   map[uint64][]reading
	stopped time.Time
}

type reading struct {
	began, ended time.Time
	bytes        int
}

type clearingReport struct {
	// These run from the start of the clock to the last deletion, or to when the lab gave up.
	ClearedJobsPerS         float64 `json:"cleared_jobs_per_s"`
	ClearedFilesRetiredPerS float64 `json:"cleared_files_retired_per_s"`
	SteadyClearedJobsPerS   float64 `json:"steady_cleared_jobs_per_s"`
	UnclearedJobs           int     `json:"uncleared_jobs"`
	GarbageAgeMs            latency `json:"garbage_age_ms"`
	// CheckAgeMs runs from the end of an output's check to the deletion of its first input.
	CheckAgeMs      latency `json:"check_age_ms"`
	ChecksPerOutput float64 `json:"checks_per_output"`
	CheckMBPerS     float64 `json:"check_mb_per_s"`
}

func newClearing(delay time.Duration) *clearing {
	return &clearing{delay: delay, waiting: map[string]cell{}, deleted: map[cell][]time.Time{}, reads: map[uint64][]reading{}}
}

func (c *clearing) note(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopped.IsZero() {
		change()
	}
}

func (c *clearing) expect(input string, in cell) { c.note(func() { c.waiting[input] = in }) }

func (c *clearing) stop() { c.note(func() { c.stopped = time.Now() }) }

func (c *clearing) done() (done bool) {
	c.note(func() { done = len(c.waiting) == 0 })
	return done
}

// Read implements distant.Watcher.
func (c *clearing) Read(key string, began time.Time, bytes int) {
	c.note(func() {
		if _, isInput := c.waiting[key]; !isInput {
			hash := xxhash.Sum64String(key)
			c.reads[hash] = append(c.reads[hash], reading{began, time.Now(), bytes})
		}
	})
}

// Deleted implements distant.Watcher.
func (c *clearing) Deleted(key string) {
	c.note(func() {
		if in, isInput := c.waiting[key]; isInput {
			delete(c.waiting, key)
			c.deleted[in] = append(c.deleted[in], time.Now())
		}
	})
}

// judge follows stop. It fails if an input went before each output of its job had been read, after the delete delay.
// An input that is left counts with the age that it has reached.
func (c *clearing) judge(jobs []attempt, began time.Time) (r clearingReport, err error) {
	var (
		ages, checkAges histogram
		cleared         []time.Time
		retired         uint64
		outputs, checks int
	)
	for _, job := range jobs {
		deleted, due := c.deleted[cell{job.Table, job.Window}], time.Unix(0, job.Ready).Add(c.delay)
		for _, at := range deleted {
			ages.add(at.Sub(due))
		}
		for range int(job.Inputs) - len(deleted) {
			ages.add(c.stopped.Sub(due))
		}
		if len(deleted) == int(job.Inputs) {
			cleared, retired = append(cleared, deleted[len(deleted)-1]), retired+job.Removed.Files
		}
		for _, output := range job.Outputs {
			if output == 0 || len(deleted) == 0 {
				break
			}
			reads := c.reads[output]
			outputs, checks = outputs+1, checks+len(reads)
			if reads = slices.DeleteFunc(slices.Clone(reads), func(r reading) bool { return r.began.Before(due) || r.ended.After(deleted[0]) }); len(reads) == 0 {
				err = fmt.Errorf("an input in window %d of table %d was deleted before an output of its job had been checked", job.Window, job.Table)
			} else {
				checkAges.add(deleted[0].Sub(reads[len(reads)-1].ended))
			}
		}
	}
	seconds := c.stopped.Sub(began).Seconds()
	r.ClearedJobsPerS, r.ClearedFilesRetiredPerS, r.UnclearedJobs = ratio(len(cleared), seconds), ratio(retired, seconds), len(jobs)-len(cleared)
	if slices.SortFunc(cleared, time.Time.Compare); len(cleared) > 0 {
		middle := cleared[len(cleared)/10 : len(cleared)-len(cleared)/10]
		r.SteadyClearedJobsPerS = ratio(len(middle), middle[len(middle)-1].Sub(middle[0]).Seconds())
	}
	r.GarbageAgeMs, r.CheckAgeMs, r.ChecksPerOutput, r.CheckMBPerS = ages.latency(), checkAges.latency(), ratio(checks, outputs), c.checkSpeed()
	return r, err
}

// checkSpeed includes the wait for the first byte.
func (c *clearing) checkSpeed() (mbPerS float64) {
	var bytes, micros int64
	for _, reads := range c.reads {
		for _, r := range reads {
			bytes, micros = bytes+int64(r.bytes), micros+r.ended.Sub(r.began).Microseconds()
		}
	}
	return ratio(bytes, micros)
}
