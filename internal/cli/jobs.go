package cli

import (
	"context"
	"fmt"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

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
