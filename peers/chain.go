package main

import (
	"context"
	"fmt"
	"sync/atomic"
)

// chained is PostgreSQL with Tamp's protocol: a worker's commit and its next
// claim share one transaction, so a job costs one durable round trip, not two.
type chained struct{ postgres }

const noJob = -1

// A step is what a worker sends: a result (token 0 for none) and the job to claim next.
type step struct {
	result lease
	next   int
}

type stepAnswer struct {
	accepted bool
	claimed  lease
}

// exchange is one prepared statement. The claim is evaluated first, so that a
// table's version row, if there is one, is still locked last.
func (c *chained) exchange(ctx context.Context, next []int, results []lease) ([]lease, []bool, error) {
	var jobs, places []int
	var tokens []int64
	err := c.pool.QueryRow(ctx, `SELECT claimed, fences, commit_jobs($4, $5, $6, $7) FROM claim_jobs($1, $2, $3)`,
		append(claimArgs(next), commitArgs(results)...)...).Scan(&jobs, &tokens, &places)
	return leasesOf(next, jobs, tokens), acceptedOf(results, places), err
}

// claim and commit make the checks run the statement that was timed.
func (c *chained) claim(ctx context.Context, next []int) ([]lease, error) {
	leases, _, err := c.exchange(ctx, next, nil)
	return leases, err
}

func (c *chained) commit(ctx context.Context, results []lease) ([]bool, error) {
	_, accepted, err := c.exchange(ctx, []int{}, results)
	return accepted, err
}

func (c *chained) steps(ctx context.Context, steps []step) ([]stepAnswer, error) {
	next, results := make([]int, 0, len(steps)), make([]lease, 0, len(steps))
	for _, s := range steps {
		if s.next != noJob {
			next = append(next, s.next)
		}
		if s.result.token != 0 {
			results = append(results, s.result)
		}
	}
	leases, accepted, err := c.exchange(ctx, next, results)
	answers := make([]stepAnswer, len(steps))
	for i, s := range steps {
		if s.next != noJob {
			answers[i].claimed, leases = leases[0], leases[1:]
		}
		if s.result.token != 0 {
			answers[i].accepted, accepted = accepted[0], accepted[1:]
		}
	}
	return answers, err
}

// runChained gives each job one round trip, which also commits the worker's last job.
func (d *driver) runChained(ctx context.Context, sys *chained) error {
	steps := newBatcher(ctx, *lanes, *batchMax, d.laneOf, sys.steps)
	defer func() { d.batch = &batchStats{Lanes: *lanes, Max: *batchMax, Steps: steps.stop()} }()
	var taken atomic.Int64
	return parallel(ctx, *workers, *workers, func(ctx context.Context, _ int) error {
		var held lease
		for last := noJob; ctx.Err() == nil; {
			next := int(taken.Add(1)) - 1
			if next >= *jobs {
				next = noJob
			} else {
				d.at[next].due = d.now()
			}
			answer, err := steps.call(ctx, step{held, next})
			if err != nil {
				return fmt.Errorf("commit and claim: %w", err)
			}
			if last != noJob {
				d.at[last].committed = d.now()
				if !answer.accepted {
					return fmt.Errorf("commit of job %d was refused", held.job)
				}
			}
			if next == noJob {
				return nil
			}
			held, last = answer.claimed, next
			if err := d.claimed(ctx, next, held, alone(sys.commit)); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
}

// laneOf splits steps by table only if commits lock the table's version row.
// Otherwise an even spread keeps a hot table from overloading one lane.
func (d *driver) laneOf(s step) int {
	switch {
	case s.result.token == 0:
		return max(s.next, 0)
	case *pgVersion == "row":
		return d.plan.tableOf[s.result.job]
	}
	return s.result.job
}
