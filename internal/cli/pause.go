package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/chores/retention"
	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// tableChoice picks tables by name, by prefix or all.
type tableChoice struct {
	Tables []string `arg:"" optional:"" help:"The tables' names."`
	Prefix string   `placeholder:"TEXT" commandLineOnly:"" help:"Every table whose name starts with this."`
	All    bool     `commandLineOnly:"" help:"Every table."`
}

func (c tableChoice) check() error {
	if named := len(c.Tables) > 0; named == (c.Prefix != "" || c.All) || (c.All && c.Prefix != "") {
		return usagef("name some tables, or give --prefix, or give --all")
	}
	return nil
}

func (c tableChoice) find(ctx context.Context, conn *connection) ([]*tampv1.Table, error) {
	if len(c.Tables) > 0 || c.Prefix == "" {
		return conn.FindTables(ctx, c.Tables)
	}
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	tables, err := conn.ListTables(ctx, c.Prefix)
	if err == nil && len(tables) == 0 {
		err = fmt.Errorf(`no table's name starts with %q; see "tamp table list"`, c.Prefix)
	}
	return tables, err
}

type switchFlags struct {
	tableChoice
	Merging  bool `commandLineOnly:"" help:"The granting of jobs. This is the default."`
	Deleting bool `commandLineOnly:"" help:"The deleting of files that have left the table. Add --merging for both."`
	connectFlags
}

type pauseCmd struct{ switchFlags }

type resumeCmd struct {
	switchFlags
	Exported  bool `commandLineOnly:"" help:"Resume deleting in exported tables too, although a cluster that imported them may then lose files."`
	Retention bool `commandLineOnly:"" help:"Resume only retention, joining and open deletions of rows, which a restore, an override or a long outage stops. Windows that have expired meanwhile are dropped at once."`
}

func (*pauseCmd) Help() string {
	return "Running jobs may still commit, and a round of deletes that has begun may still finish."
}

func (c *pauseCmd) Run(ctx context.Context, out *console) error { return c.set(ctx, out, true, nil) }

func (c *resumeCmd) Run(ctx context.Context, out *console) error {
	if c.Retention {
		return c.resumeRetention(ctx, out)
	}
	if !c.Exported {
		return c.set(ctx, out, false, nil)
	}
	if !c.Deleting {
		return usagef("--exported needs --deleting")
	}
	return c.set(ctx, out, false, new(false))
}

// resumeRetention moves each cutoff that waits for an operator to where this machine's clock puts it.
func (c *resumeCmd) resumeRetention(ctx context.Context, out *console) error {
	if c.Merging || c.Deleting || c.Exported {
		return usagef("--retention removes rows, so give it in a command of its own")
	}
	if err := c.check(); err != nil {
		return err
	}
	return c.stream(ctx, func(conn *connection) error {
		tables, err := c.find(ctx, conn)
		if err != nil {
			return err
		}
		tables = slices.DeleteFunc(tables, func(t *tampv1.Table) bool { return !retentionWaits(t) })
		if err := alterEach(ctx, conn, tables, resumptionOfRetention); err != nil {
			return err
		}
		fmt.Fprintf(out.stdout, "Retention is resumed for %s.\n", words.Plural(len(tables), "table"))
		for _, t := range tables {
			if t.DeletionsPaused {
				fmt.Fprintf(out.stdout, "The open deletions of table %q go on.\n", t.Spec.Name)
			}
		}
		return nil
	})
}

// retentionWaits reports whether a table's retention, joining or open deletions of rows wait for an operator.
func retentionWaits(t *tampv1.Table) bool {
	return t.DeletionsPaused || t.Joining.GetPaused() || retention.Stalled(t.Retention, time.Now())
}

// resumptionOfRetention returns the change that resumes all three.
func resumptionOfRetention(t *tampv1.Table) *tampv1.AlterTableRequest {
	request := remote.AlterationOf(t)
	if request.ResumeDeletions = t.DeletionsPaused; t.Retention != nil {
		request.Retention = retention.At(t.Retention, time.Now())
	}
	if t.Joining.GetPaused() {
		request.Joining = t.Joining
	}
	return request
}

func alterEach(ctx context.Context, conn *connection, tables []*tampv1.Table, change func(*tampv1.Table) *tampv1.AlterTableRequest) error {
	var group errgroup.Group
	group.SetLimit(remote.ParallelAlters)
	for _, t := range tables {
		group.Go(func() error {
			ctx, cancel := conn.Bound(ctx)
			defer cancel()
			_, err := conn.AlterTable(ctx, change(t))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("not every table is done, and repeating this is safe: %w", err)
	}
	return nil
}

func (c *switchFlags) set(ctx context.Context, out *console, paused bool, exported *bool) error {
	if err := c.check(); err != nil {
		return err
	}
	what, want := "Merging and deleting are", remote.Switches{MergingPaused: &paused, DeletingPaused: &paused, Exported: exported}
	if !c.Deleting {
		what, want.DeletingPaused = "Merging is", nil
	} else if !c.Merging {
		what, want.MergingPaused = "Deleting is", nil
	}
	return c.stream(ctx, func(conn *connection) error {
		tables, err := c.find(ctx, conn)
		if err != nil {
			return err
		}
		found := len(tables)
		// The cluster would refuse these. Only those that were named are worth an error.
		if c.Deleting && !paused && exported == nil && len(c.Tables) == 0 {
			tables = slices.DeleteFunc(tables, (*tampv1.Table).GetExported)
		}
		done, notDeleting, err := want.SetAll(ctx, conn.Cluster, tables)
		if err != nil {
			return err
		}
		fmt.Fprintf(out.stdout, "%s %s for %s.\n", what, switchWord(paused), words.Plural(done, "table"))
		if c.Deleting && !paused && len(c.Tables) == 0 {
			dropped, err := conn.ResumeDropped(ctx, c.Prefix)
			if err != nil {
				return fmt.Errorf("deleting may still be paused in dropped tables, and repeating this is safe: %w", err)
			}
			if dropped > 0 {
				fmt.Fprintf(out.stdout, "Deleting is on for %s too.\n", words.Plural(dropped, "dropped table"))
			}
		}
		if n := found - len(tables); n > 0 {
			fmt.Fprintf(out.stderr, "tamp: note: left alone: %s that had been exported. If no cluster needs the files, add --exported.\n", words.Plural(n, "table"))
		}
		if notDeleting > 0 && !paused {
			fmt.Fprintf(out.stderr, "tamp: note: deleting is still paused for %s. Add --deleting to resume that.\n", words.Plural(notDeleting, "table"))
		}
		return nil
	})
}

func switchWord(paused bool) string {
	if paused {
		return "paused"
	}
	return "on"
}
