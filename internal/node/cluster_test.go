package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// patience only turns a hang into a failure.
const patience = 30 * time.Second

// testCluster is nodes in this process, on real disks and loopback sockets. They dial each other
// by made-up addresses that it translates, so that a restart needs no particular port.
type testCluster struct {
	t       *testing.T
	genesis *tampv1.Genesis
	nodes   []*testNode
	// ports maps the made-up address of each running node to its real one.
	ports sync.Map
	// acknowledged holds the tables whose creation was.
	acknowledged []string
}

type testNode struct {
	*Node  // Nil while it is down.
	cfg    Config
	member *tampv1.Member
	server *grpc.Server
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// emptyCluster starts nothing.
func emptyCluster(t *testing.T, members, shards, replicas uint32) *testCluster {
	t.Parallel()
	c := &testCluster{t: t, genesis: &tampv1.Genesis{ClusterId: rand.Uint64() | 1, Incarnation: 1, Shards: shards, Replicas: replicas, Level: wire.ReleaseLevel}}
	var addresses []string
	for id := range uint64(members) {
		name := fmt.Sprint("n", id+1)
		c.genesis.Members = append(c.genesis.Members, &tampv1.Member{Id: id + 1, Name: name, Address: name + ".invalid:1"})
		addresses = append(addresses, c.genesis.Members[id].Address)
	}
	for _, m := range c.genesis.Members {
		c.nodes = append(c.nodes, &testNode{member: m, cfg: Config{
			DataDir: filepath.Join(t.TempDir(), "data"), Name: m.Name, Join: addresses, MarkerDir: markerDir(t),
			DialOptions: []grpc.DialOption{grpc.WithContextDialer(c.dial)},
			Logger:      slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", m.Name),
		}})
	}
	t.Cleanup(func() { c.crash(c.nodes...) })
	return c
}

func markerDir(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "tamp-test") //nolint:usetesting // It must be memory-backed.
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
	return dir
}

func (c *testCluster) found() *testCluster {
	c.start(c.nodes...)
	for _, n := range c.nodes {
		must(c.t, n.Init(c.genesis, n.member.Id))
	}
	return c
}

func threeNodes(t *testing.T) *testCluster { return emptyCluster(t, 3, 1, 3).found() }

func (c *testCluster) dial(ctx context.Context, address string) (net.Conn, error) {
	port, ok := c.ports.Load(address)
	if !ok {
		return nil, errors.New("that node is down")
	}
	return new(net.Dialer).DialContext(ctx, "tcp", port.(string))
}

func (c *testCluster) start(nodes ...*testNode) {
	for _, n := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(c.t, err)
		n.Node, err = Open(n.cfg)
		must(c.t, err)
		server := grpc.NewServer(append(ServerOptions(), grpc.WaitForHandlers(true))...)
		n.Register(server)
		go func() { _ = server.Serve(listener) }()
		n.server = server
		c.ports.Store(n.member.Address, listener.Addr().String())
	}
}

// crash stops nodes without a word to their peers.
func (c *testCluster) crash(nodes ...*testNode) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *testNode) bool { return n.Node == nil })
	for _, n := range nodes {
		n.stop()
	}
	for _, n := range nodes {
		c.ports.Delete(n.member.Address)
		must(c.t, n.Close())
		n.server.Stop()
		n.Node = nil
	}
}

// reboot loses a stopped node's sync markers.
func (c *testCluster) reboot(n *testNode) { n.cfg.MarkerDir = markerDir(c.t) }

func (c *testCluster) needMarkers() {
	if runtime.GOOS != "linux" {
		c.t.Skip("only Linux has sync markers")
	}
	if !c.nodes[0].Status().SyncMarker {
		c.t.Fatal("this machine has no place for sync markers, so durability cannot be tested: mount a tmpfs on /dev/shm")
	}
}

func (c *testCluster) eventually(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// roles waits for shard 0 to have a leader, and returns it and the other nodes.
func (c *testCluster) roles() (leader *testNode, others []*testNode) {
	c.t.Helper()
	var i int
	c.eventually("there is a leader", func() bool {
		i = slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.Node != nil && n.Leads(0) })
		return i >= 0
	})
	return c.nodes[i], slices.Delete(slices.Clone(c.nodes), i, i+1)
}

// submit asks a node's door to create tables, and returns their outcomes as they come.
func (c *testCluster) submit(n *testNode, names ...string) (<-chan *wire.Outcome, *Session) {
	c.t.Helper()
	var commands []*wire.Command
	for _, name := range names {
		create := &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: name, Format: "test"}}
		commands = append(commands, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: create}})
	}
	return c.submitCommands(n, commands...)
}

func (c *testCluster) submitCommands(n *testNode, commands ...*wire.Command) (<-chan *wire.Outcome, *Session) {
	c.t.Helper()
	c.eventually("the node has a genesis", func() bool { return n.Genesis() != nil })
	outcomes := make(chan *wire.Outcome, len(commands))
	session, err := n.OpenSession(rand.Uint64()|1, 0, func(delivered []wire.Reply, _ bool) {
		for _, r := range delivered {
			outcomes <- r.Whole()
		}
	})
	must(c.t, err)
	for i, command := range commands {
		call, refusal := door.Route(uint64(i+1), command, c.genesis.Shards)
		if result := command.GetResult(); result != "" {
			call = door.Call{ID: uint64(i + 1), Shard: catalog.ShardOfToken(wire.TokenOfResult(result), c.genesis.Shards), Result: result}
		} else if refusal != nil {
			c.t.Fatal(refusal)
		}
		session.Submit([]door.Call{call})
	}
	return outcomes, session
}

// write creates new tables through a node, and waits for the acknowledgements.
func (c *testCluster) write(n *testNode, tables int) {
	c.t.Helper()
	var names []string
	for i := range tables {
		names = append(names, fmt.Sprint("table", len(c.acknowledged)+i))
	}
	outcomes, session := c.submit(n, names...)
	defer session.Close()
	for range names {
		select {
		case o := <-outcomes:
			if o.Table == nil {
				c.t.Fatalf("a table was not created: %v", o)
			}
		case <-time.After(patience):
			c.t.Fatalf("%s acknowledged nothing", n.member.Name)
		}
	}
	c.acknowledged = append(c.acknowledged, names...)
}

// check requires the first read that each replica answers to hold everything acknowledged.
func (c *testCluster) check(nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		c.eventually("the node has a genesis", func() bool { return n.Genesis() != nil })
		for _, shard := range placement.ShardsOf(placement.Initial(c.genesis), n.member.Id) {
			c.eventually(n.member.Name+" answers a read", func() bool {
				return n.Read(c.t.Context(), shard, func(state *catalog.Reader) {
					for _, name := range c.acknowledged {
						if rules.ShardOf(name, c.genesis.Shards) == shard && state.Table(name) == nil {
							c.t.Errorf("%s has lost %s", n.member.Name, name)
						}
					}
				}) == nil
			})
		}
	}
}

// checkWaits requires a node to be recovering, to name whom it waits for, and to answer no read.
func (c *testCluster) checkWaits(n, awaited *testNode) {
	c.t.Helper()
	c.eventually(n.member.Name+" waits for "+awaited.member.Name, func() bool {
		shards := n.Status().Shards
		return len(shards) > 0 && slices.Equal(shards[0].WaitingFor, []uint64{awaited.member.Id})
	})
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	if err := n.Read(ctx, 0, func(*catalog.Reader) {}); err == nil {
		c.t.Errorf("%s answered a read before it had recovered", n.member.Name)
	}
}

// failure waits for a node to stop by itself.
func (c *testCluster) failure(n *testNode) error {
	c.t.Helper()
	select {
	case err := <-n.Failed():
		return err
	case <-time.After(patience):
		c.t.Fatalf("%s is still running", n.member.Name)
		return nil
	}
}
