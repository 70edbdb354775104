package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type balancerCmd struct {
	Status balancerStatusCmd `cmd:"" default:"withargs" help:"Show each member's load, and the latest moves. This is the default."`
	Pause  balancerPauseCmd  `cmd:"" help:"Start no more moves. Failovers, and the handovers of a member that stops, still happen."`
	Resume balancerResumeCmd `cmd:"" help:"Start moves again."`
}

type balancerStatusCmd struct {
	clusterFlag
	jsonFlag
}

func (c *balancerStatusCmd) Run(ctx context.Context, out *console) error {
	cl, nodes, err := c.dial(nil)
	if err != nil {
		return err
	}
	defer cl.Close()
	status, err := askOverview(ctx, cl, nodes, "")
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(out.stdout, status.Balancer)
	}
	g := newGrid(out.stdout)
	printBalancer(g, status.Balancer)
	return g.flush()
}

func printBalancer(g *grid, b *tampv1.BalancerStatus) {
	g.row("Balancer", b.GetSummary())
	if len(b.GetMembers()) > 0 {
		g.row()
		g.row("NODE", "LEADS", "COMMANDS/S", "CPU WAIT", "WEIGHT", "MAY TAKE MORE")
	}
	for _, m := range b.GetMembers() {
		mayTake := "yes"
		if m.Excluded != "" {
			mayTake = "no, it " + m.Excluded
		}
		g.row(m.Name, m.Leads, rate(m.CommandsPerSecond), fmt.Sprintf("%.1f ms", m.CpuWaitMs), fmt.Sprintf("%.0f%%", 100*m.Weight), mayTake)
	}
	if len(b.GetMoves()) > 0 {
		g.row()
		g.row("MOVED", "SHARD", "FROM", "TO", "BECAUSE")
	}
	for _, m := range slices.Backward(b.GetMoves()) {
		age := (time.Duration(m.AgeMs) * time.Millisecond).Round(time.Second)
		g.row(fmt.Sprint(age, " ago"), m.Shard, m.From, m.To, m.Reason)
	}
}

type balancerPauseCmd struct{ connectFlags }

func (c *balancerPauseCmd) Run(ctx context.Context, out *console) error {
	return pauseBalancer(ctx, c.connectFlags, out, true)
}

type balancerResumeCmd struct{ connectFlags }

func (c *balancerResumeCmd) Run(ctx context.Context, out *console) error {
	return pauseBalancer(ctx, c.connectFlags, out, false)
}

func pauseBalancer(ctx context.Context, flags connectFlags, out *console, paused bool) error {
	return flags.call(ctx, func(ctx context.Context, conn *connection) error {
		if _, err := conn.Configure(ctx, &tampv1.Settings{BalancerPaused: &paused}); err != nil {
			return err
		}
		fmt.Fprintf(out.stdout, "The balancer is %s.\n", switchWord(paused))
		return nil
	})
}
