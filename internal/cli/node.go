package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/admin"
	"github.com/quarrystone/tamp/internal/server/overview"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type nodeCmd struct {
	Add      addNodeCmd    `cmd:"" help:"Make empty nodes members, and move replicas to them."`
	Remove   removeNodeCmd `cmd:"" help:"Move members' replicas to the others, and take those members out of the cluster."`
	OkToStop okToStopCmd   `cmd:"" help:"Say whether a member can be stopped now without stopping a shard."`
	Override overrideCmd   `cmd:"" help:"Make a recovering node go on without the members it waits for. Acknowledged changes may be lost."`
}

type overrideCmd struct {
	Address string `arg:"" name:"addr" help:"A member that is recovering."`
	takeoverFlags
	Timeout time.Duration `default:"1h" help:"How long to wait for the node, which reads the store's history and looks for every file."`
	accessFlags
}

func (c *overrideCmd) Run(ctx context.Context, out *console) error {
	cl, err := c.dialNodes(addresses{c.Address}, nil)
	if err != nil {
		return err
	}
	defer cl.Close()
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	status, err := admin.Status(ctx, cl, c.Address)
	if err != nil {
		return err
	}
	recovery := overview.Recovery(status)
	if recovery == "" && overview.AwaitsTakeover(status) {
		recovery = "waits for the takeover that ends an override"
	}
	if recovery == "" {
		return fmt.Errorf("node %s is not recovering, so there is nothing to override there; name a member that \"tamp status\" shows as recovering", c.Address)
	}
	if !c.AcceptDataLoss {
		return fmt.Errorf("nothing was changed. Node %s %s.\n"+
			"An override may lose changes that were acknowledged. It ends every open lease, and suspends every credential but the root one. "+
			"If there is no other way, add --accept-data-loss",
			c.Address, recovery)
	}
	req := &tampv1.OverrideRequest{MovedTo: c.MovedTo, OldStoreGone: c.OldStoreGone, AllowMissing: c.AllowMissing, GiveUpCommits: c.GiveUpCommits}
	if _, err := explainingTheWait(ctx, out, cl, c.Address, func() (*tampv1.NodeStatus, error) { return cl.OverrideWith(ctx, c.Address, req) }); err != nil {
		return err
	}
	fmt.Fprintf(out.stdout, "Node %s goes on with the disks that there are. Follow it with \"tamp status\".\n", words.Printable(c.Address))
	fmt.Fprintln(out.stdout, afterTakeover)
	if c.Credential != "" {
		fmt.Fprintln(out.stdout, `Credentials are suspended. Revocations hold if there is a store; otherwise repeat them. Check "tamp credential list", then: tamp credential resume --all`)
	}
	return nil
}
