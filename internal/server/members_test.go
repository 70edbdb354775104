package server_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/access"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("still waiting for " + what)
		}
	}
}

// settled takes the answer to a change of members, and returns the placement once that has been carried out.
func settled(t *testing.T, c *client.Client) func(*tampv1.Placement, error) *tampv1.Placement {
	return func(decided *tampv1.Placement, err error) (latest *tampv1.Placement) {
		t.Helper()
		check(t, err)
		eventually(t, "the moves to end", func() bool {
			status, err := c.Status(t.Context())
			check(t, err)
			latest = status.Placement
			return !decided.Supersedes(latest) && latest.Settled()
		})
		return latest
	}
}

func connectTo(t *testing.T, config client.Config, nodes ...*servertest.Node) *client.Client {
	for _, n := range nodes {
		config.Addresses = append(config.Addresses, n.Address)
	}
	c, err := client.New(config)
	check(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// keepWriting commits files to several tables until it is stopped. It then checks that each acknowledged one is there, once.
func keepWriting(t *testing.T, admin, writer *client.Client) (stopAndCheck func()) {
	tables := []string{"a", "b", "c", "d", "e"}
	for _, table := range tables {
		_, err := admin.CreateTable(t.Context(), &tampv1.TableSpec{Name: table, Format: "f"})
		check(t, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	stop, ended := make(chan struct{}), make(chan error, 1)
	written := map[string]uint64{}
	write := func(table string) error {
		ingest, err := writer.BeginIngest(ctx, table)
		if err != nil {
			return err
		}
		defer ingest.Close()
		_, err = ingest.Commit(ctx, &tampv1.Run{Files: []*tampv1.File{{Path: ingest.Path("f"), Bytes: 1, Rows: 1}}})
		written[table]++
		return err
	}
	go func() {
		for i := 0; ; i++ {
			if err := write(tables[i%len(tables)]); err != nil {
				ended <- err
				return
			}
			select {
			case <-stop:
				ended <- nil
				return
			case <-time.After(10 * time.Millisecond):
			}
		}
	}()
	return func() {
		t.Helper()
		defer cancel()
		close(stop)
		check(t, <-ended)
		for _, name := range tables {
			if table, err := writer.GetTable(ctx, name); err != nil || table.GetFiles() != written[name] {
				t.Errorf("table %s has %d files of %d: %v", name, table.GetFiles(), written[name], err)
			}
		}
	}
}

func TestThreeReplicasBecomeFiveUnderLoadAndThenOutliveTwoOfTheFirst(t *testing.T) {
	t.Parallel()
	nodes := servertest.Start(t, 3, 3, 3, nil)
	c := connectTo(t, client.Config{}, nodes...)
	stopAndCheck := keepWriting(t, c, c)
	added := []string{servertest.StartNode(t).Address, servertest.StartNode(t).Address}
	if _, err := c.AddReplicas(t.Context(), 5, added[0]); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
		t.Errorf("five replicas on four members gave %v", err)
	}
	for range 2 {
		if p := settled(t, c)(c.AddReplicas(t.Context(), 5, added...)); len(p.Holders(2)) != 5 {
			t.Fatalf("the placement is %v", p)
		}
	}
	nodes[0].Stop()
	nodes[1].Stop()
	stopAndCheck()
	_, err := c.Configure(t.Context(), &tampv1.Settings{LeaseMs: 12_345})
	check(t, err)
}

func TestEveryMemberOfASecuredClusterIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 3, client.InitOptions{Shards: 2})
	keys, err := access.LoadSecrets(s.folder.Node())
	check(t, err)
	idle := s.client("reader", s.addresses[0])
	_, err = idle.GetTable(t.Context(), "t")
	check(t, err)
	stopAndCheck := keepWriting(t, s.root, s.client("writer", s.addresses...))

	var added []string
	for range 3 {
		added = append(added, servertest.Run(t, server.Config{Secrets: keys}).Address)
	}
	_, stranger := newFolder(t)
	if _, err := s.root.AddNodes(t.Context(), servertest.Run(t, server.Config{Secrets: stranger}).Address); err == nil {
		t.Error("a node with another cluster's secrets was added")
	}
	settled(t, s.root)(s.root.AddNodes(t.Context(), added...))
	eventually(t, "an idle client to learn the new addresses", func() bool { return len(idle.Addresses()) == 6 })
	p := settled(t, s.root)(s.root.RemoveNodes(t.Context(), "n1", "n2", "n3"))
	if current := p.Current(); len(current) != 3 || current[0].Name != "n4" {
		t.Errorf("the members are %v", current)
	}
	for _, n := range s.nodes {
		n.Stop()
	}
	stopAndCheck()
	_, err = idle.GetTable(t.Context(), "t")
	check(t, err)
	settings, err := s.root.Configure(t.Context(), &tampv1.Settings{LeaseMs: 12_345})
	if settings.GetLeaseMs() != 12_345 {
		t.Errorf("the settings are %v: %v", settings, err)
	}
}

func TestADeadMemberIsRemovedAndCannotComeBack(t *testing.T) {
	t.Parallel()
	doomed := node.Config{DataDir: t.TempDir()}
	nodes := []*servertest.Node{servertest.Run(t, server.Config{Node: doomed}), servertest.StartNode(t), servertest.StartNode(t)}
	c := connectTo(t, client.Config{}, nodes...)
	_, err := c.Init(t.Context(), client.InitOptions{Shards: 2})
	check(t, err)
	stopAndCheck := keepWriting(t, c, c)
	for _, n := range nodes {
		eventually(t, "every member to take part", func() bool {
			status, err := c.NodeStatus(t.Context(), n.Address)
			return err == nil && status.Unfit == ""
		})
	}
	nodes[0].Stop()

	_, err = c.AddNodes(t.Context(), servertest.StartNode(t).Address)
	check(t, err)
	eventually(t, "status to say what the moves wait for", func() bool {
		overview, _ := c.Overview(t.Context(), nodes[1].Address, "")
		return strings.Contains(overview.GetMoves(), "n1, which is down: start it, or remove it")
	})
	settled(t, c)(c.RemoveNodes(t.Context(), "n1"))
	nodes[1].Stop() // The new member is now needed for a majority.
	stopAndCheck()

	// It hears of its removal and stops, and from then on refuses to start.
	doomed.MarkerDir = t.TempDir()
	check(t, server.Run(t.Context(), server.Config{Node: doomed, Listen: "127.0.0.1:0"}))
	if err := server.Run(t.Context(), server.Config{Node: doomed, Listen: "127.0.0.1:0"}); err == nil || !strings.Contains(err.Error(), "has been removed") {
		t.Errorf("a removed member started: %v", err)
	}
}

func TestAMemberThatDiesJustAfterAnAddIsRemoved(t *testing.T) {
	t.Parallel()
	nodes := servertest.Start(t, 3, 6, 3, nil)
	c := connectTo(t, client.Config{}, nodes...)
	stopAndCheck := keepWriting(t, c, c)
	p, err := c.AddNodes(t.Context(), servertest.StartNode(t).Address)
	check(t, err)
	var third *tampv1.Member
	for third == nil && !p.Settled() {
		status, err := c.Status(t.Context())
		check(t, err)
		p = status.Placement
		for _, shard := range p.Shards {
			if i := slices.IndexFunc(shard.Seats, (*tampv1.Seat).IsMoving); i >= 0 {
				third = p.Member(shard.Seats[(i+1)%3].Holder)
			}
		}
	}
	if third == nil {
		third = p.Member(1)
	}
	nodes[third.Id-1].Stop()
	settled(t, c)(c.RemoveNodes(t.Context(), third.Name))
	stopAndCheck()
}

func TestALoneReplicaMovesAndItsNewHolderRestarts(t *testing.T) {
	t.Parallel()
	first := servertest.Start(t, 1, 2, 1, nil)[0]
	c, fixed := connectTo(t, client.Config{}, first), connectTo(t, client.Config{FixedAddresses: true}, first)
	stopAndCheck := keepWriting(t, fixed, c)
	config := server.Config{Node: node.Config{DataDir: t.TempDir(), Name: "second", Zone: "b"}}
	second := servertest.Run(t, config)
	p := settled(t, c)(c.AddNodes(t.Context(), second.Address))
	if again, err := c.AddNodes(t.Context(), second.Address); err != nil || len(again.Members) != 2 || p.Named("second").GetZone() != "b" {
		t.Errorf("the members are %v, and after a repeat %v: %v", p.Members, again.GetMembers(), err)
	}
	eventually(t, "the client to learn the new address", func() bool { return slices.Contains(c.Addresses(), second.Address) })
	if len(fixed.Addresses()) != 1 {
		t.Errorf("a client with fixed addresses uses %v", fixed.Addresses())
	}
	settled(t, c)(c.RemoveNodes(t.Context(), "n1"))
	first.Stop()
	second.Stop()
	config.Listen = second.Address
	servertest.Run(t, config)
	stopAndCheck()
}

func TestRunningClientsSpreadOverNewMembers(t *testing.T) {
	t.Parallel()
	first, second := servertest.Start(t, 1, 1, 1, nil)[0], servertest.StartNode(t)
	clients := make([]*client.Client, 40) // Each moves with a chance of one half.
	for i := range clients {
		clients[i] = connectTo(t, client.Config{}, first)
		_, err := clients[i].CreateTable(t.Context(), &tampv1.TableSpec{Name: "t", Format: "f"})
		check(t, err)
		_, err = clients[i].BeginIngest(t.Context(), "t")
		check(t, err)
	}
	_, err := clients[0].AddNodes(t.Context(), second.Address)
	check(t, err)
	eventually(t, "a client to move", func() bool {
		return slices.ContainsFunc(clients, func(c *client.Client) bool { return c.Door() == second.Address })
	})
}

func TestAChangeOfMembersThatCannotBeMadeChangesNothing(t *testing.T) {
	t.Parallel()
	first, stranger, empty := servertest.Start(t, 1, 1, 1, nil)[0], servertest.Start(t, 1, 1, 1, nil)[0], servertest.StartNode(t)
	for want, request := range map[string]*tampv1.AddNodesRequest{
		"give 1 to 64":         {},
		"not an address":       {Addresses: []string{"nowhere"}},
		"of another cluster":   {Addresses: []string{empty.Address, stranger.Address}},
		"the same node":        {Addresses: []string{empty.Address, empty.Address}},
		"replicas is fixed at": {Addresses: []string{empty.Address}, Replicas: 3},
	} {
		if _, err := first.AddNodes(t.Context(), request); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%v: got %v, want %q", request, err, want)
		}
	}
	for name, want := range map[string]string{"n1": "replicas is fixed at", "n2": "no such member"} {
		if _, err := first.RemoveNodes(t.Context(), &tampv1.RemoveNodesRequest{Names: []string{name}}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("removing %s: got %v, want %q", name, err, want)
		}
	}
	if status, err := first.Status(t.Context(), &tampv1.StatusRequest{}); err != nil || status.Placement.Version != 0 {
		t.Errorf("the placement is %v: %v", status.GetPlacement(), err)
	}
}

func TestAClientOfACopyDoesNotLearnTheOriginalsAddresses(t *testing.T) {
	t.Parallel()
	config := server.Config{Node: node.Config{DataDir: t.TempDir()}}
	original, added := servertest.Run(t, config), servertest.StartNode(t)
	c := connectTo(t, client.Config{}, original)
	_, err := c.Init(t.Context(), client.InitOptions{})
	check(t, err)
	settled(t, c)(c.AddNodes(t.Context(), added.Address))
	settled(t, c)(c.RemoveNodes(t.Context(), "n2"))
	original.Stop()
	copied := t.TempDir()
	check(t, os.CopyFS(copied, os.DirFS(config.Node.DataDir)))
	config.Listen = original.Address
	servertest.Run(t, config)

	// It probes again only if it has not taken the address.
	var probes atomic.Int64
	count := grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, req, reply, conn, options...)
		if err == nil && strings.HasSuffix(conn.Target(), original.Address) {
			probes.Add(1)
		}
		return err
	})
	ofCopy := connectTo(t, client.Config{DialOptions: []grpc.DialOption{count}}, servertest.Run(t, server.Config{Node: node.Config{DataDir: copied}}))
	_, err = ofCopy.Status(t.Context())
	check(t, err)
	eventually(t, "the client to probe the original", func() bool { return probes.Load() > 1 || len(ofCopy.Addresses()) > 1 })
	if got := ofCopy.Addresses(); len(got) > 1 {
		t.Errorf("it uses %v", got)
	}
}
