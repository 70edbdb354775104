package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A switchboard counts a client's dials and writes, and can take the whole cluster out of its reach.
type switchboard struct {
	*scripted.Cluster
	dials, connections, writes atomic.Int64
	down                       atomic.Bool
	open                       chan net.Conn
}

type tappedConn struct {
	net.Conn
	writes *atomic.Int64
}

func (c tappedConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func (b *switchboard) dial(ctx context.Context, address string) (net.Conn, error) {
	if b.dials.Add(1); b.down.Load() {
		return nil, errors.New("connection refused")
	}
	conn, err := b.Nodes[address[len(address)-1]-'0'].Dial(ctx)
	if err != nil {
		return nil, err
	}
	b.connections.Add(1)
	b.open <- conn
	return tappedConn{conn, &b.writes}, nil
}

// outage returns the dials that the client made during it.
func (b *switchboard) outage(length time.Duration) int64 {
	b.dials.Store(0)
	for b.down.Store(true); len(b.open) > 0; {
		_ = (<-b.open).Close()
	}
	time.Sleep(length)
	b.connections.Store(0)
	b.down.Store(false)
	return b.dials.Load()
}

func startBareCommit(ctx context.Context, c *client.Client) func() (*tampv1.Verdict, error) {
	return start(func() (*tampv1.Verdict, error) { return c.Commit(ctx, &tampv1.CommitRequest{}) })
}

// withSwitchboard runs a test whose client has made one call, and has none now.
func withSwitchboard(t *testing.T, test func(*testing.T, *switchboard, *client.Client)) {
	synctest.Test(t, func(t *testing.T) {
		b := &switchboard{Cluster: scripted.New(t, 3), open: make(chan net.Conn, 1000)}
		c := b.Client(func(config *client.Config) {
			config.FixedAddresses, config.DialOptions = true, []grpc.DialOption{grpc.WithContextDialer(b.dial)}
		})
		commit := startBareCommit(t.Context(), c)
		b.Expect("commit").Answer(scripted.Verdict(committed))
		must(t, commit)
		test(t, b, c)
	})
}

// timeCommit answers the commit that the client sends next, and returns how long that took to come.
func timeCommit(t *testing.T, b *switchboard, commit func() (*tampv1.Verdict, error)) time.Duration {
	began := time.Now()
	b.Expect("commit").Answer(scripted.Verdict(committed))
	must(t, commit)
	return time.Since(began)
}

func TestAnIdleSessionPingsRarelyAndAPollingOneOften(t *testing.T) {
	withSwitchboard(t, func(t *testing.T, b *switchboard, c *client.Client) {
		b.writes.Store(0)
		time.Sleep(30 * time.Second)
		// The fake node's gRPC pings too, once for each of the client's.
		if pings := b.writes.Swap(0); pings < 5 || pings > 14 || c.Door() != "node0" {
			t.Errorf("an idle client wrote %d times in 30 s, and is at %q", pings, c.Door())
		}
		poll := start(func() (*client.Lease, error) {
			return c.NewSlot(&tampv1.PollRequest{}, nil).Next(timeout(t, 5*time.Second))
		})
		if _, err := poll(); err == nil || b.writes.Load() < 18 {
			t.Errorf("a polling client wrote %d times in 5 s, and ended with %v", b.writes.Load(), err)
		}
	})
}

func TestAnIdleClientLeavesASilentNode(t *testing.T) {
	withSwitchboard(t, func(t *testing.T, b *switchboard, c *client.Client) {
		time.Sleep(time.Second)
		b.Nodes[0].Silent.Store(true)
		time.Sleep(time.Second)
		commit, began := startBareCommit(t.Context(), c), time.Now()
		if b.Expect("commit").Node != b.Nodes[0] {
			t.Fatal("the client has noticed the silence without a ping")
		}
		if timeCommit(t, b, commit); time.Since(began) > 400*time.Millisecond {
			t.Errorf("its next call moved after %v", time.Since(began))
		}
		b.Nodes[1].Silent.Store(true)
		if time.Sleep(12 * time.Second); c.Door() != "node2" {
			t.Errorf("with no call, the client is at %q", c.Door())
		}
	})
}

func TestAPollBacksOffInAnOutageAndReturnsThroughOneConnection(t *testing.T) {
	withSwitchboard(t, func(t *testing.T, b *switchboard, c *client.Client) {
		poll := start(func() (*client.Lease, error) { return c.NewSlot(&tampv1.PollRequest{}, nil).Next(t.Context()) })
		b.Expect("poll")
		if dials := b.outage(time.Minute); dials > 150 {
			t.Errorf("the client dialled %d times in a minute", dials)
		}
		began := time.Now()
		b.Expect("decline poll").Answer(&tampv1.Answer{}, scripted.Grant(1))
		if must(t, poll); time.Since(began) > 2200*time.Millisecond {
			t.Errorf("the poll returned after %v", time.Since(began))
		}
		if time.Sleep(2 * time.Second); b.connections.Load() != 1 {
			t.Errorf("the client made %d connections", b.connections.Load())
		}
	})
}

func TestACommitReturnsPromptlyAfterALongOutage(t *testing.T) {
	withSwitchboard(t, func(t *testing.T, b *switchboard, c *client.Client) {
		commit := startBareCommit(t.Context(), c)
		b.Expect("commit")
		b.outage(time.Minute)
		if took := timeCommit(t, b, commit); took > 500*time.Millisecond {
			t.Errorf("a commit that had waited was sent %v after the outage", took)
		}
		time.Sleep(10 * time.Second)
		if dials := b.outage(time.Minute); dials > 60 {
			t.Errorf("an idle client dialled %d times in a minute", dials)
		}
		time.Sleep(500 * time.Millisecond)
		if took := timeCommit(t, b, startBareCommit(t.Context(), c)); took > 0 {
			t.Errorf("the first commit of a client that was idle waited for %v", took)
		}
	})
}
