package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type okToStopCmd struct {
	Member string        `arg:"" help:"The member's name or address."`
	Wait   time.Duration `placeholder:"TIME" help:"Keep asking for this long, until the answer is yes."`
	clusterFlag
}

func (*okToStopCmd) Help() string {
	return "The exit status is 0 only if every shard of the member keeps a sound majority without it. " +
		"It reserves nothing, so stop one member at a time."
}

func (c *okToStopCmd) Run(ctx context.Context, out *console) error {
	cl, nodes, err := c.dial(nil)
	if err != nil {
		return err
	}
	defer cl.Close()
	for deadline := time.Now().Add(c.Wait); ; {
		err := c.judge(ctx, cl, nodes)
		if err == nil {
			fmt.Fprintf(out.stdout, "%s may be stopped.\n", words.Printable(c.Member))
			return nil
		}
		if errors.As(err, &usageError{}) || time.Now().After(deadline) {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(200 * time.Millisecond):
		}
	}
}

func (c *okToStopCmd) judge(ctx context.Context, cl *client.Client, nodes addresses) error {
	status, err := askOverview(ctx, cl, nodes, "")
	if err != nil {
		return err
	}
	i := slices.IndexFunc(status.Members, func(m *tampv1.MemberStatus) bool { return m.Name == c.Member || m.Address == c.Member })
	if i < 0 {
		return usagef(`the cluster has no member %q; "tamp status" lists them`, c.Member)
	}
	if m := status.Members[i]; m.StopRisk != "" {
		return fmt.Errorf("do not stop %s now: %s", m.Name, m.StopRisk)
	}
	return nil
}
