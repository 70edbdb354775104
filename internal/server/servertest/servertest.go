// Package servertest runs a real cluster inside a test's process, on loopback and without a store.
package servertest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/quarrystone/tamp/internal/dev/port"
	"github.com/quarrystone/tamp/internal/node/codec"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Node is a running coordinator and a client of it.
type Node struct {
	tampv1.TampClient
	Address string
	// Stop shuts the node down as SIGTERM does. The end of the test does so too.
	Stop func()
}

// StartNode runs a node that is in no cluster.
func StartNode(t testing.TB) *Node {
	t.Helper()
	n := Run(t, server.Config{})
	n.TampClient = Dial(t, n.Address)
	return n
}

// HoldPort keeps a free port until the test ends, so that a node which was stopped can start on it again.
func HoldPort(t testing.TB) string {
	t.Helper()
	address, held, err := port.Hold(0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = held.Close() })
	return address
}

// Run runs a node that has no client. What the config leaves out is temporary, silent or a free port.
func Run(t testing.TB, cfg server.Config) *Node {
	t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	listening, ended := make(chan net.Addr, 1), make(chan error, 1)
	cfg.Node.DataDir, cfg.Node.MarkerDir = cmp.Or(cfg.Node.DataDir, t.TempDir()), cmp.Or(cfg.Node.MarkerDir, t.TempDir())
	cfg.Node.Logger = cmp.Or(cfg.Node.Logger, slog.New(slog.DiscardHandler))
	if cfg.Listen == "" {
		cfg.Listen = HoldPort(t)
	}
	cfg.Listening = func(addr net.Addr) { listening <- addr }
	go func() { ended <- server.Run(ctx, cfg) }()
	n := &Node{Stop: sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			t.Errorf("the node ended with a fault: %v", err)
		}
	})}
	select {
	case err := <-ended:
		t.Fatalf("the node did not start: %v", err)
	case addr := <-listening:
		n.Address = addr.String()
	}
	t.Cleanup(n.Stop)
	return n
}

// Dial returns a client with its own connection. Like any Go client's, its strings are not checked for UTF-8.
func Dial(t testing.TB, address string, options ...grpc.DialOption) tampv1.TampClient {
	t.Helper()
	conn, err := grpc.NewClient(address, append(options,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec.Codec{})))...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return tampv1.NewTampClient(conn)
}

// Start runs a cluster of so many nodes, and returns once each reaches every shard's leader.
func Start(t testing.TB, members int, shards, replicas uint32, settings *tampv1.Settings) []*Node {
	t.Helper()
	nodes := make([]*Node, members)
	for i := range nodes {
		nodes[i] = StartNode(t)
	}
	return Init(t, nodes, shards, replicas, settings)
}

// Init makes such a cluster of nodes that are empty.
func Init(t testing.TB, nodes []*Node, shards, replicas uint32, settings *tampv1.Settings) []*Node {
	t.Helper()
	return InitAtLevel(t, nodes, wire.ReleaseLevel, shards, replicas, settings)
}

// InitAtLevel is Init for a cluster as an earlier release would have made it.
func InitAtLevel(t testing.TB, nodes []*Node, level, shards, replicas uint32, settings *tampv1.Settings) []*Node {
	t.Helper()
	genesis := &tampv1.Genesis{ClusterId: uint64(time.Now().UnixNano()), Incarnation: 1, Shards: shards, Replicas: replicas, Settings: settings, Level: level}
	for i := range nodes {
		genesis.Members = append(genesis.Members, &tampv1.Member{Id: uint64(i + 1), Name: fmt.Sprint("n", i+1), Address: nodes[i].Address})
	}
	for i, n := range nodes {
		if _, err := n.Init(t.Context(), &tampv1.InitRequest{Genesis: genesis, Id: uint64(i + 1)}); err != nil {
			t.Fatal(err)
		}
	}
	for _, n := range nodes {
		n.Await(t, "a leader", func(s *tampv1.NodeStatus) bool { return s.Ready })
	}
	return nodes
}

// Await returns once the node's status passes a check.
func (n *Node) Await(t testing.TB, what string, check func(*tampv1.NodeStatus) bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		status, err := n.Status(t.Context(), &tampv1.StatusRequest{})
		if err == nil && check(status) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s still waits for %s: %v %v", n.Address, what, status, err)
		}
	}
}
