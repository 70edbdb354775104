package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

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
	ctx, cancel := conn.Bound(ctx)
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
		// A running job may fail and be split just as it is cancelled, so look again until none is left.
		// That ends, since the build gets no new ones.
		cancelled := 0
		for {
			n, _, err := cancelPage(ctx, conn, &tampv1.ListJobsRequest{Build: c.Build})
			if err != nil {
				return fmt.Errorf("the build is blocked, but may still hold jobs; repeat the command: %w", err)
			}
			if n == 0 {
				break
			}
			cancelled += n
		}
		fmt.Fprintf(out.stdout, "Build %s is blocked. Started afresh: %s.\n", words.Printable(c.Build), words.Plural(cancelled, "job"))
		return nil
	})
}

type buildUnblockCmd struct{ buildArg }

func (c *buildUnblockCmd) Run(ctx context.Context, out *console) error {
	return c.stream(ctx, func(conn *connection) error {
		if err := c.setBlocked(ctx, conn, false); err != nil {
			return err
		}
		fmt.Fprintf(out.stdout, "Build %s is not blocked.\n", words.Printable(c.Build))
		return nil
	})
}
