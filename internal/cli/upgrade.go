package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type upgradeCmd struct {
	Status   upgradeStatusCmd   `cmd:"" default:"withargs" help:"Show where each member stands. This is the default."`
	Finish   upgradeFinishCmd   `cmd:"" help:"Put the new release's level in force. No member can go back afterwards."`
	Defaults upgradeDefaultsCmd `cmd:"" help:"Give an upgraded cluster and its tables the safe defaults that new ones have."`
}

type upgradeStatusCmd struct{ clusterFlag }

func (c *upgradeStatusCmd) Run(ctx context.Context, out *console) error {
	cl, nodes, err := c.dial(nil)
	if err != nil {
		return err
	}
	defer cl.Close()
	status, err := askOverview(ctx, cl, nodes, "")
	if err != nil {
		return err
	}
	g := newGrid(out.stdout)
	g.row("NODE", "BUILD", "KNOWS LEVEL", "FOLDER'S LEVEL", "LEVEL IN FORCE")
	for _, m := range status.Members {
		if node := m.Status; node == nil {
			g.row(m.Name, "down", "-", "-", "-")
		} else {
			g.row(m.Name, node.Build, node.KnownLevel, node.StoredLevel, levelInForce(node))
		}
	}
	g.row()
	g.row("Upgrade", cmp.Or(status.Upgrade, "nothing to finish"))
	return g.flush()
}

// levelInForce gives the level of a node's replicas, or their range.
func levelInForce(node *tampv1.NodeStatus) string {
	var levels []uint32
	for _, shard := range node.Shards {
		if shard.Level != 0 {
			levels = append(levels, shard.Level)
		}
	}
	switch {
	case len(levels) == 0:
		return "-"
	case slices.Min(levels) == slices.Max(levels):
		return fmt.Sprint(levels[0])
	}
	return fmt.Sprintf("%d to %d", slices.Min(levels), slices.Max(levels))
}

type upgradeFinishCmd struct {
	DryRun bool `commandLineOnly:"" help:"Only name the programs and tables for which the new level refuses more."`
	connectFlags
}

func (*upgradeFinishCmd) Help() string {
	return "Every member must be up, and run the new release. It is safe to repeat, and must be repeated if it is interrupted."
}

func (c *upgradeFinishCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		// An interrupted run may have stored the level, and has then said this already.
		if conn.Node.GetStoredLevel() < wire.Level6 {
			tables, err := tablesWithOldDefaults(ctx, conn)
			if err != nil {
				return err
			}
			if cluster := !conn.Node.GetSettings().GetSafeDefaults(); cluster || len(tables) > 0 {
				fmt.Fprintln(out.stdout, "From level 6, the refusals of the safe defaults hold for every table.")
				nameRefusals(out, cluster, tables)
				fmt.Fprintln(out.stdout)
			}
		}
		if c.DryRun {
			fmt.Fprintln(out.stdout, "Nothing was changed.")
			return nil
		}
		level, err := conn.FinishUpgrade(ctx)
		if err == nil {
			fmt.Fprintf(out.stdout, "The cluster is at level %d.\n", level)
		}
		return err
	})
}
