package client_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A founder takes any init.
type founder struct {
	tampv1.UnimplementedTampServer
	state *tampv1.NodeStatus
	inits *atomic.Int32
}

func (f founder) Status(context.Context, *tampv1.StatusRequest) (*tampv1.NodeStatus, error) {
	return f.state, nil
}

func (f founder) Init(context.Context, *tampv1.InitRequest) (*tampv1.NodeStatus, error) {
	f.inits.Add(1)
	return f.state, nil
}

// startFounders returns five empty nodes, whose states the test may change before its first call.
func startFounders(t *testing.T) (c *client.Client, states []*tampv1.NodeStatus, members []*tampv1.Member, inits *atomic.Int32) {
	inits = new(atomic.Int32)
	var addresses []string
	for i := range 5 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		states, addresses = append(states, &tampv1.NodeStatus{KnownLevel: wire.BaseLevel}), append(addresses, listener.Addr().String())
		members = append(members, &tampv1.Member{Id: uint64(i + 1), Name: "n" + string(rune('1'+i)), Address: addresses[i]})
		server := grpc.NewServer()
		tampv1.RegisterTampServer(server, founder{state: states[i], inits: inits})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
	}
	c, err := client.New(client.Config{Addresses: addresses, FixedAddresses: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c, states, members, inits
}

func TestInitMakesNoLostShardOfAnEarlierReleaseAnew(t *testing.T) {
	c, states, members, inits := startFounders(t)
	// Only the fourth member, which has no replica, still has its disk.
	states[3].Id, states[3].Genesis = 4, &tampv1.Genesis{ClusterId: 7, Shards: 1, Replicas: 3, Members: members}
	_, err := c.Init(t.Context(), client.InitOptions{Shards: 1, Replicas: 3})
	if err == nil || !strings.Contains(err.Error(), "already made") || inits.Load() > 0 {
		t.Errorf("init reached %d nodes, and gave %v", inits.Load(), err)
	}
}

func TestInitRefusesAFounderOfAnEarlierRelease(t *testing.T) {
	c, states, _, inits := startFounders(t)
	states[1].KnownLevel = wire.BaseLevel - 1
	_, err := c.Init(t.Context(), client.InitOptions{Replicas: 3})
	if err == nil || !strings.Contains(err.Error(), "an earlier release") || inits.Load() > 0 {
		t.Errorf("init reached %d nodes, and gave %v", inits.Load(), err)
	}
}
