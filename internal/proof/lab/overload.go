package lab

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/dev/local"
)

const (
	slowLeader = "leader"
	slowAll    = "all"
	// Under overload the lab keeps this many times more ingests in flight, so that they wait in Tamp and not in the lab.
	floodWriters = 12
)

var overload = scenario{
	name:  "overload",
	about: "The leader's disk is slowed, then every disk, and each time twice what they can take is offered.",
	defaults: func(c *config) {
		c.tables, c.zipf, c.files, c.deleteDelay = 1000, 0, 200_000, 2*time.Second
		// Fewer than two writers a slot would limit the capacity that is measured, and so the load that is offered.
		c.slots, c.listings, c.listCells = 4000, 100, 1
		c.duration, c.window, c.runsPerIngest = 20*time.Second, 2*time.Second, 0
	},
	flags: func(c *config, f *flag.FlagSet) {
		f.DurationVar(&c.slowSync, "slow-sync", 100*time.Millisecond, "what each sync of a slowed disk takes: 100 times a cloud volume's")
		f.StringVar(&c.victim, "victim", "", "slow only the first shard's leader, or only all (default: one after the other)")
		f.IntVar(&c.files, "files", c.files, "live files in all")
	},
	check: func(c *config) error {
		switch {
		case !slices.Contains([]string{"", slowLeader, slowAll}, c.victim):
			return fmt.Errorf("--victim is %q; give leader or all", c.victim)
		case c.cluster != "" || c.slowSync <= 0 || c.jobs > 0 || c.rate > 0:
			return errors.New("overload needs a cluster of its own and --slow-sync above 0, and picks its own rates: drop --jobs and --rate")
		}
		return needsFiles(c)
	},
	run: runOverload,
}

type overloadReport struct {
	SlowSyncMs      float64    `json:"slow_sync_ms"`
	HealthyJobsPerS float64    `json:"healthy_jobs_per_s"`
	Overloads       []overflow `json:"overloads"`
}

// An overflow is one fault under twice its capacity. internal/proof/chaos/README.md explains each field.
type overflow struct {
	Slow              string  `json:"slow"`
	Capacity          float64 `json:"capacity_jobs_per_s"`
	Offered           float64 `json:"offered_jobs_per_s"`
	Goodput           float64 `json:"goodput_jobs_per_s"`
	GoodputShare      float64 `json:"goodput_over_capacity"`
	RedoneAttempts    uint64  `json:"redone_attempts"`
	CommitMs          latency `json:"commit_ms"`
	ThrottledCalls    uint64  `json:"throttled_calls"`
	RecoveryS         float64 `json:"recovery_s"`
	RecoveredJobsPerS float64 `json:"recovered_jobs_per_s"`
	Series            []point `json:"series"`
}

func runOverload(ctx context.Context, b *bench) (err error) {
	if err := b.fillTables(ctx); err != nil {
		return err
	}
	r, length := &overloadReport{SlowSyncMs: millis(b.slowSync)}, b.duration
	b.report.overloadReport = r
	if r.HealthyJobsPerS, _, err = b.offer(ctx, "", 0, length/4); err != nil {
		return err
	}
	for _, slow := range []string{slowLeader, slowAll} {
		if b.victim != "" && b.victim != slow {
			continue
		}
		o := overflow{Slow: slow}
		if o.Capacity, _, err = b.offer(ctx, slow, 0, length/2); err != nil {
			return err
		}
		if o.Capacity == 0 {
			return fmt.Errorf("no job committed in %v with %s slow; give a longer --duration", length/2, slow)
		}
		o.Offered = 2 * o.Capacity
		var t timed
		if o.Goodput, t, err = b.offer(ctx, slow, o.Offered, length); err != nil {
			return err
		}
		b.fillReport(t)
		o.GoodputShare, o.RecoveryS = ratio(o.Goodput, o.Capacity), round(max(b.tally.seconds()-length.Seconds(), 0))
		o.RedoneAttempts, o.CommitMs = b.report.RedoneAttempts, b.report.CommitMs
		o.ThrottledCalls, o.Series = b.report.ThrottledCalls, t.series
		if o.RecoveredJobsPerS, _, err = b.offer(ctx, "", 0, length/4); err != nil {
			return err
		}
		r.Overloads = append(r.Overloads, o)
	}
	return nil
}

// offer runs one load while some disks are slow, mends them, and serves what is still due. It returns the
// jobs/s of the last three quarters of the slow time, by when the queues have filled.
func (b *bench) offer(ctx context.Context, slow string, rate float64, length time.Duration) (jobsPerS float64, t timed, err error) {
	b.sayf("offering %.0f jobs/s (0 is flat out) for %v; slow disks: %q", rate, length, slow)
	b.tally, b.rate, b.duration = newTally(), rate, length
	if rate > 0 {
		defer func(writers int) { b.writers = writers }(b.writers)
		b.writers *= floodWriters
	}
	t, err = b.drive(ctx, load{feed: b.feedMetadata, during: func(ctx context.Context) error {
		var victims []*local.Process
		switch slow {
		case slowAll:
			victims = b.cluster.local.Nodes
		case slowLeader:
			leader, err := b.cluster.local.Leader(ctx, 0)
			if err != nil {
				return err
			}
			victims = append(victims, leader)
		}
		if err := local.SetSyncDelay(b.slowSync, victims...); err != nil {
			return err
		}
		sleep(ctx, length/4)
		before, from := b.tally.jobs.Load(), time.Now()
		sleep(ctx, length-length/4)
		jobsPerS = ratio(b.tally.jobs.Load()-before, time.Since(from).Seconds())
		return local.SetSyncDelay(b.syncDelay, victims...)
	}})
	return jobsPerS, t, err
}
