package client_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// behindABalancer has a client with one address use the cluster, break its node, and use it again within 3 s.
func behindABalancer(t *testing.T, use func(*testing.T, *scripted.Cluster, *client.Client) *scripted.Node) {
	for name, fail := range map[string]func(*scripted.Node){
		"frozen": func(n *scripted.Node) { n.Silent.Store(true) },
		"cut off": func(n *scripted.Node) {
			state := proto.CloneOf(n.State.Load())
			state.Ready = false
			n.State.Store(state)
			n.Elsewhere.Store(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := scripted.New(t, 2)
				var backend atomic.Int32
				c := cluster.Client(func(config *client.Config) {
					config.Addresses = []string{"balancer"}
					config.DialOptions = []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
						return cluster.Nodes[backend.Load()].Dial(ctx)
					})}
				})
				use(t, cluster, c)
				time.Sleep(5 * time.Second)
				backend.Store(1)
				fail(cluster.Nodes[0])
				began := time.Now()
				if n := use(t, cluster, c); n != cluster.Nodes[1] || time.Since(began) > 3*time.Second {
					t.Errorf("%s answered after %v", n.Address, time.Since(began))
				}
			})
		})
	}
}

func isWell(n *scripted.Node) bool { return !n.Silent.Load() && !n.Elsewhere.Load() }

func TestASessionWithOneAddressLeavesANodeThatHasFailed(t *testing.T) {
	behindABalancer(t, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) *scripted.Node {
		commit := startCommit(timeout(t, 10*time.Second), c, bigRun(1))
		frame := cluster.Expect("commit")
		for !isWell(frame.Node) {
			frame = cluster.Expect("commit")
		}
		frame.Answer(scripted.Verdict(committed))
		must(t, commit)
		return frame.Node
	})
}

func TestAPlainCallWithOneAddressLeavesANodeThatHasFailed(t *testing.T) {
	behindABalancer(t, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) *scripted.Node {
		for i, n := range cluster.Nodes {
			n.Table = func(ctx context.Context) (*tampv1.Table, error) {
				if !isWell(n) {
					<-ctx.Done()
				}
				return &tampv1.Table{Id: uint64(i)}, nil
			}
		}
		return cluster.Nodes[must(t, func() (*tampv1.Table, error) { return c.GetTable(timeout(t, 10*time.Second), "t") }).GetId()]
	})
}

// A deadConn loses what is written to it once its node has moved.
type deadConn struct {
	net.Conn
	moved func() bool
}

func (c deadConn) Write(b []byte) (int, error) {
	if c.moved() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// Nothing tells a client that an idle connection has died, until its own node fails and it needs that one.
func TestASessionWaitsForOnlyOneIdleConnectionThatHasDied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := scripted.New(t, 5)
		var moves atomic.Int32
		c := cluster.Client(func(config *client.Config) {
			config.DialOptions = []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
				before := moves.Load()
				conn, err := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(n *scripted.Node) bool { return n.Address == address })].Dial(ctx)
				return deadConn{conn, func() bool { return moves.Load() > before }}, err
			})}
		})
		commit := func() {
			commit := startCommit(timeout(t, 10*time.Second), c, bigRun(1))
			cluster.Expect("commit").Answer(scripted.Verdict(committed))
			must(t, commit)
		}
		commit()
		for _, n := range cluster.Nodes {
			must(t, func() (*tampv1.NodeStatus, error) { return c.NodeStatus(t.Context(), n.Address) })
		}
		time.Sleep(5 * time.Second)
		moves.Add(1)
		began := time.Now()
		if commit(); time.Since(began) > 2*time.Second {
			t.Errorf("the commit took %v", time.Since(began))
		}
	})
}

func TestANodesStatusIsAskedForAnewJustAfterAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := scripted.New(t, 1)
		var down atomic.Bool
		c := cluster.Client(func(config *client.Config) {
			config.DialOptions = append(config.DialOptions, grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				if down.Load() {
					return nil, errUnavailable
				}
				return cluster.Nodes[0].Dial(ctx)
			}))
		})
		down.Store(true)
		if _, err := c.NodeStatus(t.Context(), cluster.Nodes[0].Address); err == nil {
			t.Fatal("a dead node answered")
		}
		down.Store(false)
		if _, err := c.NodeStatus(t.Context(), cluster.Nodes[0].Address); err != nil {
			t.Error(err)
		}
	})
}
