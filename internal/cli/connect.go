package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/admin"
	"github.com/quarrystone/tamp/internal/remote"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The defaults of every command agree with those of "tamp up".
const (
	firstPort      = 7400
	defaultListen  = "127.0.0.1:7400"
	defaultCluster = tampv1.LocalCluster
)

type addresses []string

// clean takes addresses that are separated by commas, spaces or both.
func (a addresses) clean() (addresses, error) {
	list := strings.Fields(strings.ReplaceAll(strings.Join(a, " "), ",", " "))
	for _, address := range list {
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" || strings.Contains(address, "/") {
			return nil, usagef("%q is not a node's address; give HOST:PORT, such as %s", address, defaultListen)
		}
	}
	return list, nil
}

type clusterFlag struct {
	Cluster addresses `short:"c" default:"${cluster}" placeholder:"ADDR" help:"The coordinators. The default is those of \"tamp up\"."`
	accessFlags
}

func (f clusterFlag) dial(logger *slog.Logger) (*client.Client, addresses, error) {
	nodes, err := f.Cluster.clean()
	if err != nil {
		return nil, nil, err
	}
	cl, err := f.dialNodes(nodes, logger)
	return cl, nodes, err
}

func isMember(status *tampv1.NodeStatus) bool { return status.GetGenesis() != nil }

// findMember takes a node that is cut off or recovering only as a second choice, since its view may be old.
func findMember(ctx context.Context, cl *client.Client, nodes addresses) (string, error) {
	if address, err := findNode(ctx, cl, nodes, (*tampv1.NodeStatus).GetServing); err == nil {
		return address, nil
	}
	return findNode(ctx, cl, nodes, isMember)
}

// findNode asks all the nodes at once and returns the first whose view will do, so that a silent one costs no wait.
func findNode(ctx context.Context, cl *client.Client, nodes addresses, willDo func(*tampv1.NodeStatus) bool) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		address string
		status  *tampv1.NodeStatus
		err     error
	}
	replies := make(chan reply, len(nodes))
	for _, address := range nodes {
		go func() {
			status, err := admin.Status(ctx, cl, address)
			replies <- reply{address, status, noteIfSecured(ctx, address, err)}
		}()
	}
	var states []string
	next := `Start a local cluster with "tamp up", or name yours with --cluster or TAMP_CLUSTER`
	for range nodes {
		switch r := <-replies; {
		case r.err != nil:
			states = append(states, trouble(r.err))
			next = cmp.Or(accessHint(r.err), next)
		case willDo(r.status):
			id, err := cl.ClusterID(ctx)
			if err != nil {
				return "", err
			}
			switch id {
			case r.status.GetGenesis().GetClusterId():
				return r.address, nil
			case 0:
				states = append(states, r.address+" is in a cluster that does not have most of these addresses")
				next = "If that is your cluster, give only its addresses. Otherwise start your nodes"
			default:
				states = append(states, r.address+" is in another cluster")
			}
		case isMember(r.status):
			states = append(states, r.address+" is starting or recovering")
			next = `See "tamp status"`
		default:
			states = append(states, r.address+" is up, but in no cluster")
			next = `Make a cluster with "tamp init". If these nodes had one and lost their disks, run "tamp recover" instead`
		}
	}
	slices.Sort(states)
	return "", fmt.Errorf("found no cluster:\n  %s\n%s", strings.Join(states, "\n  "), next)
}

// notListening goes by the text, since gRPC gives the cause only so, wrapped three deep.
// A node that runs may quote the same cause, of a peer to which it has relayed the call.
func notListening(err error) bool {
	if err == nil {
		return false
	}
	own, _, _ := strings.Cut(err.Error(), "the last one asked: ")
	return strings.Contains(own, syscall.ECONNREFUSED.Error())
}

// trouble words a failed question, which has no outcome to be unsure of.
func trouble(err error) string {
	text := strings.Trim(strings.TrimPrefix(err.Error(), client.ErrUnknown.Error()), ":; ()")
	_, ofNode, _ := strings.Cut(text, "last trouble: ")
	address, _, _ := strings.Cut(cmp.Or(ofNode, text), ": ")
	if notListening(err) {
		return "nothing is listening at " + address
	}
	if strings.Contains(text, "server preface") {
		return address + " does not answer plain gRPC"
	}
	return text
}

// connectFlags are for a command that needs a serving cluster.
type connectFlags struct {
	clusterFlag
	Timeout time.Duration `default:"15s" help:"How long to wait for each answer from the cluster."`
}

// connection is a cluster, and the address that answered first.
type connection struct {
	*remote.Cluster
	address string
}

// stream connects for a command that may run long, and so bounds its own calls.
// It fails at once if no node is there, and adds the next step to the commonest errors.
func (f connectFlags) stream(ctx context.Context, do func(*connection) error) error {
	cl, nodes, err := f.dial(nil)
	if err != nil {
		return err
	}
	defer cl.Close()
	address, err := findMember(ctx, cl, nodes)
	if err != nil {
		return err
	}
	conn := &connection{&remote.Cluster{Client: cl, Timeout: f.Timeout}, address}
	asking, cancel := conn.Bound(ctx)
	defer cancel()
	// Whatever needs the first look at the store waits for that itself.
	if conn.Node, err = cl.UnprovenStatus(asking); errors.Is(err, client.ErrUnknown) {
		return fmt.Errorf("nothing was added or changed, because the cluster's settings cannot be read: %s\n"+
			`See "tamp status", or wait longer with --timeout`, trouble(err))
	} else if err != nil {
		return err
	}
	err = do(conn)
	switch {
	case ctx.Err() == nil && errors.Is(err, client.ErrUnknown):
		return fmt.Errorf("%w\nSee \"tamp status\", or wait longer with --timeout", err)
	case client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND):
		return fmt.Errorf("%w\nSee \"tamp table list\" and \"tamp jobs\" for what there is", err)
	}
	return err
}

// call connects for a command whose calls all fit in one timeout.
func (f connectFlags) call(ctx context.Context, do func(context.Context, *connection) error) error {
	return f.stream(ctx, func(c *connection) error {
		ctx, cancel := c.Bound(ctx)
		defer cancel()
		return do(ctx, c)
	})
}
