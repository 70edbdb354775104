package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	movesPoll = 250 * time.Millisecond
	// Progress is printed at most this often.
	movesPrintEvery = time.Second
)

// moveFlags are for a command that changes the members.
type moveFlags struct {
	NoWait bool `help:"Return once the change is recorded. The moves go on either way, and \"tamp status\" shows them."`
	connectFlags
}

type addNodeCmd struct {
	Addresses addresses `arg:"" optional:"" name:"addr" help:"Where members and clients can reach each new node."`
	Replicas  uint32    `commandLineOnly:"" placeholder:"5" help:"Have shards of three replicas grow to five. That cannot be undone."`
	moveFlags
}

func (*addNodeCmd) Help() string {
	return `Start "tamp server" on each with an empty data folder first. Give all the new nodes at once, so that no replica moves twice. ` +
		"Repeating the command is safe. It also keeps a member whose removal has not ended."
}

func (c *addNodeCmd) Run(ctx context.Context, out *console) error {
	nodes, err := c.Addresses.clean()
	if err != nil {
		return err
	}
	return c.change(ctx, out, func(ctx context.Context, cl *connection) (*tampv1.Placement, error) {
		p, err := cl.AddReplicas(ctx, c.Replicas, nodes...)
		for _, m := range p.Current() {
			if slices.Contains(nodes, m.Address) {
				fmt.Fprintf(out.stdout, "%s is member %s.\n", words.Printable(m.Address), words.Printable(m.Name))
			}
		}
		if err == nil && cl.Node.Genesis.Replicas == 1 {
			fmt.Fprintf(out.stdout, "Each shard still has one replica, so the loss of any member loses data. %s.\n", placement.FixedReplicas)
		}
		return p, err
	})
}

type removeNodeCmd struct {
	Names []string `arg:"" name:"name" help:"The members, such as n2. They may be dead."`
	moveFlags
}

func (*removeNodeCmd) Help() string {
	return "Leave each running until the command ends. Its process then stops by itself, and its data folder can be deleted. " +
		`Repeating the command is safe. To take it back before it ends, use "tamp node add".`
}

func (c *removeNodeCmd) Run(ctx context.Context, out *console) error {
	return c.change(ctx, out, func(ctx context.Context, cl *connection) (*tampv1.Placement, error) {
		return cl.RemoveNodes(ctx, c.Names...)
	})
}

func (f *moveFlags) change(ctx context.Context, out *console, change func(context.Context, *connection) (*tampv1.Placement, error)) error {
	return f.stream(ctx, func(cl *connection) error {
		asking, cancel := cl.Bound(ctx)
		defer cancel()
		decided, err := change(asking, cl)
		if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
			return errors.New(err.Error()) // The usual advice is about tables.
		}
		if err != nil {
			return err
		}
		return f.report(ctx, out, cl, decided)
	})
}

func (f *moveFlags) report(ctx context.Context, out *console, cl *connection, decided *tampv1.Placement) error {
	if f.NoWait {
		moving, waiting := decided.Moves()
		fmt.Fprintf(out.stdout, "%s will move. Follow it with \"tamp status\".\n", words.Plural(uint64(moving+waiting), "seat"))
		return nil
	}
	status, err := followMoves(ctx, out, cl.Client, decided)
	if err != nil {
		return err
	}
	if err := checkNotUndone(decided, status.Placement); err != nil {
		return err
	}
	var nodes []string
	for _, m := range status.Members {
		nodes = append(nodes, m.Address)
	}
	fmt.Fprintf(out.stdout, "Done: the cluster has %s. Running clients learn of them by themselves. Start new ones with:\n  --cluster %s\n",
		words.Plural(uint64(len(nodes)), "member"), words.Printable(strings.Join(nodes, ",")))
	return nil
}

// checkNotUndone fails if a later command has kept a member that was leaving.
func checkNotUndone(decided, settled *tampv1.Placement) error {
	for _, m := range decided.GetMembers() {
		if m.IsLeaving() && !settled.Member(m.Id).IsRemoved() {
			return fmt.Errorf("the removal of %s was taken back, so it is still a member: keep it running, and keep its data folder", words.Printable(m.Name))
		}
	}
	return nil
}

// followMoves prints progress until a change has been carried out. It outlasts the failure or removal of the nodes that it asks.
func followMoves(ctx context.Context, out *console, cl *client.Client, decided *tampv1.Placement) (*tampv1.ClusterStatus, error) {
	printed, printedAt := "", time.Time{}
	for {
		status, err := askOverview(ctx, cl, cl.Addresses(), "")
		progress := status.GetMoves()
		if err != nil {
			progress = "no member answers; still asking"
		} else if !decided.Supersedes(status.Placement) && status.Placement.Settled() {
			return status, nil
		}
		if progress != "" && progress != printed && time.Since(printedAt) >= movesPrintEvery && ctx.Err() == nil {
			fmt.Fprintln(out.stdout, "Seats: "+words.Printable(progress))
			printed, printedAt = progress, time.Now()
		}
		select {
		case <-ctx.Done():
			return nil, errors.New(`stopped waiting. The moves go on, and "tamp status" shows them`)
		case <-time.After(movesPoll):
		}
	}
}
