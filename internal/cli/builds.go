package cli

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Cancels that are sent together share log entries.
const cancelsAtOnce = 64

type buildCmd struct {
	Block   buildBlockCmd   `cmd:"" help:"Give a build of the worker no more jobs, and start afresh those that it is running or has failed."`
	Unblock buildUnblockCmd `cmd:"" help:"Give a blocked build jobs again."`
}

type buildArg struct {
	Build string `arg:"" help:"As \"tamp status --workers\" shows it."`
	connectFlags
}

// setBlocked leaves the other blocked builds as they are.
func (c buildArg) setBlocked(ctx context.Context, conn *connection, blocked bool) error {
	if c.Build == "" {
		return usagef(`name a build; "tamp status --workers" shows them`)
	}
	ctx, cancel := conn.bound(ctx)
	defer cancel()
	seen, err := conn.Configure(ctx, &tampv1.Settings{})
	if err != nil {
		return err
	}
	builds := slices.DeleteFunc(slices.Clone(seen.GetBlocked().GetBuilds()), func(b string) bool { return b == c.Build })
	if blocked {
		builds = append(builds, c.Build)
	}
	_, err = conn.Configure(ctx, &tampv1.Settings{Blocked: &tampv1.BuildList{Builds: builds}, Revision: seen.GetRevision()})
	return err
}

type buildBlockCmd struct{ buildArg }

func (c *buildBlockCmd) Run(ctx context.Context, out *console) error {
	return c.stream(ctx, func(conn *connection) error {
		if err := c.setBlocked(ctx, conn, true); err != nil {
			return err
		}
		n, err := cancelAll(ctx, conn, &tampv1.ListJobsRequest{Build: c.Build})
		if err != nil {
			return fmt.Errorf("the build is blocked, but may still hold jobs; repeat the command: %w", err)
		}
		fmt.Fprintf(out.stdout, "Build %s is blocked. Started afresh: %s.\n", printable(c.Build), plural(n, "job"))
		return nil
	})
}

type buildUnblockCmd struct{ buildArg }

func (c *buildUnblockCmd) Run(ctx context.Context, out *console) error {
	return c.stream(ctx, func(conn *connection) error {
		if err := c.setBlocked(ctx, conn, false); err != nil {
			return err
		}
		fmt.Fprintf(out.stdout, "Build %s is not blocked.\n", printable(c.Build))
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
		fmt.Fprintf(out.stdout, "Started afresh: %s.\n", plural(n, "job"))
		return nil
	})
}

// cancelAll cancels the jobs that a filter selects, page by page. It stops at as many as there were
// jobs at the start, since a job that is planned anew may fail anew.
func cancelAll(ctx context.Context, conn *connection, filter *tampv1.ListJobsRequest) (cancelled int, err error) {
	asking, cancel := conn.bound(ctx)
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
	ctx, cancel := conn.bound(ctx)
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
			if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
				return nil // It ended meanwhile.
			}
			return err
		})
	}
	return len(page.Jobs), page.More, cancels.Wait()
}
