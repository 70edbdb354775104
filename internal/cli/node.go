package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/admin"
	"github.com/quarrystone/tamp/internal/server/overview"
)

type nodeCmd struct {
	Add      addNodeCmd    `cmd:"" help:"Make empty nodes members, and move replicas to them."`
	Remove   removeNodeCmd `cmd:"" help:"Move members' replicas to the others, and take those members out of the cluster."`
	OkToStop okToStopCmd   `cmd:"" help:"Say whether a member can be stopped now without stopping a shard."`
	Override overrideCmd   `cmd:"" help:"Make a recovering node go on without the members it waits for. Acknowledged changes may be lost."`
}

type overrideCmd struct {
	Address        string        `arg:"" name:"addr" help:"A member that is recovering."`
	AcceptDataLoss bool          `commandLineOnly:"" help:"Go ahead. Without this, only say what would happen."`
	SkipStoreCheck bool          `commandLineOnly:"" help:"Go ahead even if the surviving disks name files that the store lacks, or are older than a backup."`
	Timeout        time.Duration `default:"1h" help:"How long to wait for the node, which first lists the store."`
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
	if recovery == "" {
		return fmt.Errorf("node %s is not recovering, so there is nothing to override there; name a member that \"tamp status\" shows as recovering", c.Address)
	}
	if !c.AcceptDataLoss {
		return fmt.Errorf("nothing was changed. Node %s %s.\n"+
			"An override may lose changes that were acknowledged. It ends every open lease, and suspends every credential but the root one. "+
			"If there is no other way, add --accept-data-loss",
			c.Address, recovery)
	}
	override := cl.Override
	if c.SkipStoreCheck {
		override = cl.OverrideUnchecked
	}
	if _, err := override(ctx, c.Address); err != nil {
		return err
	}
	fmt.Fprintf(out.stdout, "Node %s goes on with the disks that there are. Follow it with \"tamp status\".\n", printable(c.Address))
	fmt.Fprintln(out.stdout, `Deleting and retention will be paused in every table of its shards. Check them with "tamp verify", then: tamp resume --all --deleting; tamp resume --all --retention`)
	if c.Credential != "" {
		fmt.Fprintln(out.stdout, `Credentials will be suspended. Revocations come back from the store, if there is one. Check "tamp credential list", then: tamp credential resume --all`)
	}
	return nil
}
