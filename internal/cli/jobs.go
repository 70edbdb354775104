package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Cancels that are sent together share log entries.
const cancelsAtOnce = 64

type jobsCmd struct {
	List   jobsListCmd   `cmd:"" default:"withargs" help:"List jobs that are running, waiting to retry or quarantined. This is the default."`
	Retry  jobsRetryCmd  `cmd:"" help:"Cancel every job that has failed or is quarantined, so that its inputs are planned anew at once."`
	Cancel jobsCancelCmd `cmd:"" help:"End a job and free its inputs, quarantined ones too. They will be planned anew."`
}

type jobsListCmd struct {
	Table   string `arg:"" optional:"" help:"Only this table's jobs."`
	Failing bool   `help:"Only jobs that have failed or are quarantined."`
	Limit   uint32 `default:"1000" help:"At most this many."`
	connectFlags
	jsonFlag
}

func (c *jobsListCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		list, err := conn.ListJobs(ctx, &tampv1.ListJobsRequest{Table: c.Table, Failing: c.Failing, Limit: c.Limit})
		if err != nil {
			return err
		}
		if list.More {
			defer fmt.Fprintln(out.stderr, "There are more. Name a table, or raise --limit.")
		}
		if c.JSON {
			return printJSONLines(out.stdout, list.Jobs)
		}
		if len(list.Jobs) == 0 {
			fmt.Fprintln(out.stderr, `No jobs found. A job exists from its grant to its commit; "tamp status" shows the backlog.`)
			return nil
		}
		g := newGrid(out.stdout, "TABLE", "JOB", "STATE", "INPUTS", "ATTEMPT", "WORKER", "BUILD", "FAILURES", "LAST FAILURE")
		for _, j := range list.Jobs {
			failure := j.LastFailure
			if !strings.Contains(failure, j.BadPath) {
				failure = "bad file " + j.BadPath + ": " + failure
			}
			g.row(j.Table, j.Job.GetId(), enumWord(j.State, "JOB_STATE_"), len(j.Job.GetInputs()), j.Job.GetAttempt(), j.Worker, j.Build, j.Failures, failure)
		}
		return g.flush()
	})
}

type jobsCancelCmd struct {
	tableArg
	Job uint64 `arg:"" help:"The job's number, from \"tamp jobs\"."`
	connectFlags
}

func (c *jobsCancelCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		if err := conn.CancelJob(ctx, c.Table, c.Job); err != nil {
			return err
		}
		fmt.Fprintf(out.stdout, "Job %d is cancelled, and its inputs are free.\n", c.Job)
		return nil
	})
}

type jobsRetryCmd struct {
	Table string `arg:"" optional:"" help:"Only this table's jobs."`
	Build string `help:"Only jobs whose last attempt was by this build."`
	connectFlags
}

func (c *jobsRetryCmd) Run(ctx context.Context, out *console) error {
	return c.stream(ctx, func(conn *connection) error {
		n, err := cancelAll(ctx, conn, &tampv1.ListJobsRequest{Table: c.Table, Build: c.Build, Failing: true})
		if err != nil {
			return err
		}
		fmt.Fprintf(out.stdout, "Started afresh: %s.\n", words.Plural(n, "job"))
		return nil
	})
}

// cancelAll cancels the jobs that a filter selects, page by page. It stops at as many as there were
// jobs at the start, since a job that is planned anew may fail anew.
func cancelAll(ctx context.Context, conn *connection, filter *tampv1.ListJobsRequest) (cancelled int, err error) {
	asking, cancel := conn.Bound(ctx)
	defer cancel()
	status, err := conn.Overview(asking, conn.address, "")
	if err != nil {
		return 0, err
	}
	for most, more := int(status.Totals.GetRunningJobs()+status.Totals.GetWaitingJobs()), true; more && cancelled <= most; {
		var n int
		if n, more, err = cancelPage(ctx, conn, filter); err != nil {
			return cancelled, err
		}
		cancelled += n
	}
	return cancelled, nil
}

func cancelPage(ctx context.Context, conn *connection, filter *tampv1.ListJobsRequest) (n int, more bool, err error) {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	page, err := conn.ListJobs(ctx, filter)
	if err != nil {
		return 0, false, err
	}
	var cancels errgroup.Group
	cancels.SetLimit(cancelsAtOnce)
	for _, j := range page.Jobs {
		cancels.Go(func() error {
			err := conn.CancelJob(ctx, j.Table, j.Job.GetId())
			if errors.Is(err, client.ErrUnknown) { // It matters only that the job has ended.
				err = conn.CancelJob(ctx, j.Table, j.Job.GetId())
			}
			if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
				return nil // It ended meanwhile.
			}
			return err
		})
	}
	return len(page.Jobs), page.More, cancels.Wait()
}
