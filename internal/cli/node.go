package cli

import (
	"context"
	"fmt"
	"time"
)

type nodeCmd struct {
	Override overrideCmd `cmd:"" help:"Make a recovering node go on without the members it waits for. Acknowledged changes may be lost."`
}

type overrideCmd struct {
	Address        string        `arg:"" name:"addr" help:"The waiting node."`
	AcceptDataLoss bool          `commandLineOnly:"" help:"Go ahead. Without this, only say what would happen."`
	Timeout        time.Duration `default:"10s" help:"How long to wait for the node."`
}

func (c *overrideCmd) Run(ctx context.Context, out *console) error {
	cl, err := addresses{c.Address}.dial(nil)
	if err != nil {
		return err
	}
	defer cl.Close()
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	status, err := cl.NodeStatus(ctx, c.Address)
	if err != nil {
		return err
	}
	missing := waitingFor(status)
	if missing == "" {
		return fmt.Errorf("node %s waits for no member, so there is nothing to override; see \"tamp status\"", c.Address)
	}
	if !c.AcceptDataLoss {
		return fmt.Errorf("nothing was changed. Node %s is waiting for %s, because it cannot tell whether its disk is up to date.\n"+
			"The safe way on is to start %[2]s. If that is impossible, repeat this with --accept-data-loss:\n"+
			"changes that were acknowledged may be lost, and every open lease ends", c.Address, missing)
	}
	if _, err := cl.Override(ctx, c.Address); err != nil {
		return err
	}
	fmt.Fprintf(out.stdout, "Node %s goes on without %s. Follow it with \"tamp status\".\n", printable(c.Address), printable(missing))
	return nil
}
