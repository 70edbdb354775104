package node

import (
	"context"

	"github.com/quarrystone/tamp/internal/node/transport"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// StatusAt asks the node at an address, which need not be of this cluster.
func (n *Node) StatusAt(ctx context.Context, address string) (*tampv1.NodeStatus, error) {
	conn, err := transport.Dial(address, n.cfg.DialOptions)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return tampv1.NewTampClient(conn).Status(ctx, &tampv1.StatusRequest{})
}
