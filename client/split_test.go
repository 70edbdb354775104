package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// halves plays six members and two shards. A door answers only for the shards that it reaches.
type halves struct {
	*scripted.Cluster

	mu sync.Mutex
	// These are by shard.
	jobs, renewals [2]int
	polls          []scripted.Frame // Each has one call.
	tokens         uint64
	declines       []scripted.Frame // The same.
}

func withHalves(t *testing.T, test func(*testing.T, *halves, *client.Client), changes ...func(*halves, *client.Config)) {
	synctest.Test(t, func(t *testing.T) {
		h := &halves{Cluster: scripted.New(t, 6)}
		h.reach(func(int, int) bool { return true })
		go func() {
			for t.Context().Err() == nil {
				frame, _ := h.Within(time.Millisecond)
				h.serve(frame)
			}
		}()
		test(t, h, h.Client(func(config *client.Config) {
			for _, change := range changes {
				change(h, config)
			}
		}))
	})
}

func (h *halves) reach(reaches func(node, shard int) bool) {
	for i, n := range h.Nodes {
		epochs := make([]uint64, 2)
		for shard := range epochs {
			if reaches(i, shard) {
				epochs[shard] = 1
			}
		}
		state := proto.CloneOf(n.State.Load())
		state.Ready, state.Serving = !slices.Contains(epochs, 0), true
		n.State.Store(state)
		n.Epochs.Store(&epochs)
		n.Elsewhere.Store(false)
	}
}

// split leaves the first three members only shard 0, and the others only shard 1.
func (h *halves) split() { h.reach(func(node, shard int) bool { return node/3 == shard }) }

func (h *halves) serve(frame scripted.Frame) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, call := range frame.Calls {
		one := frame
		one.Calls = []*tampv1.Call{call}
		shard := call.GetCommit().GetToken().GetShard() + call.GetRenew().GetToken().GetShard() + call.GetRelease().GetToken().GetShard()
		if begin := call.GetBeginIngest(); begin != nil {
			shard = rules.ShardOf(begin.GetTable(), 2)
		}
		switch {
		case call.GetPoll() != nil:
			h.polls = append(h.polls, one)
		case call.GetDecline() != nil:
			h.polls = slices.DeleteFunc(h.polls, func(poll scripted.Frame) bool {
				return poll.Session == call.GetDecline().GetSession() && slices.Contains(call.GetDecline().GetPolls(), poll.Calls[0].GetId())
			})
			h.declines = append(h.declines, one)
			one.Answer(&tampv1.Answer{})
		case (*frame.Node.Epochs.Load())[shard] == 0:
			time.AfterFunc(time.Second, func() { frame.Node.Elsewhere.Store((*frame.Node.Epochs.Load())[shard] == 0) })
		case call.GetBeginIngest() != nil:
			one.Answer(h.grant(shard))
		case call.GetRenew() != nil:
			h.renewals[shard]++
			one.Answer(scripted.Verdict(renewed))
		case call.GetRelease() != nil:
			h.jobs[shard]++
			fallthrough
		default:
			one.Answer(scripted.Verdict(committed))
		}
	}
	h.polls = slices.DeleteFunc(h.polls, func(poll scripted.Frame) bool {
		for shard, epoch := range *poll.Node.Epochs.Load() {
			if epoch != 0 && h.jobs[shard] > 0 {
				h.jobs[shard]--
				poll.Answer(h.grant(uint32(shard)))
				return true
			}
		}
		return false
	})
}

func (h *halves) grant(shard uint32) *tampv1.Answer {
	h.tokens++
	grant := scripted.Grant(h.tokens)
	grant.Lease.Token.Shard = shard
	return grant
}

func (h *halves) offer(near, far int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.jobs = [2]int{near, far}
}

func (h *halves) expect(t *testing.T, want string) {
	t.Helper()
	h.mu.Lock()
	defer h.mu.Unlock()
	if got := fmt.Sprintf("%d jobs, %d polls", h.jobs[0]+h.jobs[1], len(h.polls)); got != want {
		t.Errorf("there are %s, want %s", got, want)
	}
}

func commitTo(t *testing.T, c *client.Client, shard uint32) func() (*tampv1.Verdict, error) {
	ctx := timeout(t, 20*time.Second)
	return start(func() (*tampv1.Verdict, error) {
		return c.Commit(ctx, &tampv1.CommitRequest{Token: &tampv1.Token{Shard: shard}})
	})
}

func TestASplitAmongTheMembersCostsABusyClientNoLeaseAndDelaysNoCommit(t *testing.T) {
	withHalves(t, func(t *testing.T, h *halves, c *client.Client) {
		table := "t"
		for rules.ShardOf(table, 2) != 1 {
			table += "u"
		}
		must(t, func() (*client.Ingest, error) { return c.BeginIngest(t.Context(), table) })
		h.split()
		for i := range uint32(50) {
			began := time.Now()
			must(t, commitTo(t, c, 1-i%2))
			took(t, began, 0, time.Duration(1-min(i, 1))*time.Second)
			time.Sleep(200 * time.Millisecond)
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.renewals[1] != 3 || c.Door() != "node0" {
			t.Errorf("in 10 s, a lease of 9 s was renewed %d times, and the client went to %s", h.renewals[1], c.Door())
		}
	})
}

func TestASplitAmongTheMembersHidesNoJobFromAnIdleWorker(t *testing.T) {
	for _, jobs := range [][2]int{{0, 1}, {1, 0}, {1, 1}} {
		withHalves(t, func(t *testing.T, h *halves, c *client.Client) {
			next := startNext(timeout(t, 15*time.Second), c)
			time.Sleep(time.Second)
			h.split()
			time.Sleep(time.Second)
			h.expect(t, "0 jobs, 2 polls")
			offered := time.Now()
			h.offer(jobs[0], jobs[1])
			must(t, next)
			took(t, offered, 0, 10*time.Millisecond)
			time.Sleep(200 * time.Millisecond)
			h.expect(t, fmt.Sprint(jobs[0]+jobs[1]-1, " jobs, 0 polls"))
		})
	}
}

func TestABusyWorkerServesBothSidesOfASplit(t *testing.T) {
	withHalves(t, func(t *testing.T, h *halves, c *client.Client) {
		h.split()
		must(t, commitTo(t, c, 1))
		h.offer(100, 100)
		var served [2]int
		for range 20 {
			served[must(t, startNext(t.Context(), c)).GetToken().GetShard()]++
		}
		if h.expect(t, "180 jobs, 0 polls"); served != [2]int{10, 10} {
			t.Errorf("it took %v jobs", served)
		}
	})
}

func TestADetourThatLeadsNowhereIsGivenUp(t *testing.T) {
	for name, reaches := range map[string]func(node, shard int) bool{
		"its node is cut off": func(node, shard int) bool { return node != 3 && node/3 == shard },
		"the sides swap":      func(node, shard int) bool { return node/3 != shard },
		"the split ends":      func(node, _ int) bool { return node != 3 },
	} {
		t.Run(name, func(t *testing.T) {
			withHalves(t, func(t *testing.T, h *halves, c *client.Client) {
				h.split()
				must(t, commitTo(t, c, 1))
				h.reach(reaches)
				began := time.Now()
				must(t, commitTo(t, c, 1))
				took(t, began, 0, time.Second)
			})
		})
	}
}

func TestAClientWithOneAddressFindsTheOtherSideOfASplit(t *testing.T) {
	withHalves(t, func(t *testing.T, h *halves, c *client.Client) {
		h.split()
		began := time.Now()
		for i := range uint32(10) {
			must(t, commitTo(t, c, i%2))
		}
		took(t, began, 0, 3*time.Second)
	}, func(h *halves, config *client.Config) {
		var dials atomic.Int32
		config.Addresses = []string{"balancer"}
		config.DialOptions = []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return h.Nodes[(dials.Add(1)-1)%6].Dial(ctx)
		})}
	})
}
