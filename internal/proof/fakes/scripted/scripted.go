// Package scripted gives tests of the client and the worker fake nodes, whose every answer the test chooses.
// They speak real gRPC over pipes in memory, so a test can run in a synctest bubble and assert exact times.
package scripted

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/node/codec"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Cluster is a set of fake nodes. They answer pings, and pass every other frame to the test.
type Cluster struct {
	Nodes []*Node
	// BytesPerSecond slows what each connection carries, both ways, unless it is 0.
	BytesPerSecond atomic.Int64
	// Epoch is that of the one shard. While it is 0, clients use no blocks.
	Epoch Epoch

	t      testing.TB
	frames chan Frame
}

// An Epoch is told to every open session when it changes, as a real door tells it.
type Epoch struct {
	atomic.Uint64
	sessions sync.Map // Its keys are pointers to functions that send a response.
}

// Store changes the epoch.
func (e *Epoch) Store(epoch uint64) {
	e.Uint64.Store(epoch)
	for send := range e.sessions.Range {
		(*send.(*func(*tampv1.SessionResponse)))(&tampv1.SessionResponse{})
	}
}

// Node is one fake node. Set its functions before the client calls them.
type Node struct {
	tampv1.UnimplementedTampServer
	Address string
	// Silent makes the node say nothing, with its connections open. Elsewhere makes it say that.
	Silent, Elsewhere atomic.Bool
	// Leads is the mask of the shards that it says it leads.
	Leads atomic.Uint64
	// Epochs, if set, are what it says in place of the cluster's one.
	Epochs atomic.Pointer[[]uint64]
	// Sessions counts the streams that it has been asked to open.
	Sessions atomic.Int64
	// Reject, if set, ends each session.
	Reject error
	// State is its status. Init stores the genesis there.
	State atomic.Pointer[tampv1.NodeStatus]
	List  func(grpc.ServerStreamingServer[tampv1.Listing]) error
	// Table answers GetTable, DropTable and CancelJob.
	Table func(context.Context) (*tampv1.Table, error)

	cluster  *Cluster
	server   *grpc.Server
	listener *listener
}

// Frame is a request that has calls.
type Frame struct {
	Node    *Node
	Session uint64
	Calls   []*tampv1.Call
	send    func(*tampv1.SessionResponse)
}

// New starts nodes, which stop with the test.
func New(t testing.TB, nodes int) *Cluster {
	c := &Cluster{t: t, frames: make(chan Frame, 1<<12)}
	genesis := &tampv1.Genesis{ClusterId: 1, Shards: 1}
	for i := range nodes {
		n := &Node{Address: fmt.Sprintf("node%d", i), cluster: c, listener: newListener()}
		genesis.Members = append(genesis.Members, &tampv1.Member{Address: n.Address})
		n.State.Store(&tampv1.NodeStatus{Ready: true, KnownLevel: wire.Level, Genesis: genesis, Settings: &tampv1.Settings{}})
		n.server = grpc.NewServer(grpc.ForceServerCodecV2(codec.Codec{}), grpc.WaitForHandlers(true))
		tampv1.RegisterTampServer(n.server, n)
		go func() { _ = n.server.Serve(n.listener) }()
		t.Cleanup(n.Kill)
		c.Nodes = append(c.Nodes, n)
	}
	for _, n := range c.Nodes {
		n.State.Load().Addresses = c.Config().Addresses
	}
	return c
}

// Config starts a client on the first node.
func (c *Cluster) Config() client.Config {
	config := client.Config{InOrder: true}
	byAddress := map[string]*Node{}
	for _, n := range c.Nodes {
		config.Addresses = append(config.Addresses, n.Address)
		byAddress[n.Address] = n
	}
	config.DialOptions = []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return byAddress[address].Dial(ctx)
	})}
	return config
}

// Dial opens a connection to the node.
func (n *Node) Dial(ctx context.Context) (net.Conn, error) {
	conn, err := n.listener.dial(ctx)
	if err != nil {
		return nil, err
	}
	return slowConn{conn, &n.cluster.BytesPerSecond}, nil
}

// Client returns a client, which is closed with the test.
func (c *Cluster) Client(changes ...func(*client.Config)) *client.Client {
	config := c.Config()
	for _, change := range changes {
		change(&config)
	}
	cl, err := client.New(config)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() {
		c.BytesPerSecond.Store(0)
		_ = cl.Close()
		time.Sleep(time.Minute) // Lets slow transfers end inside the bubble.
	})
	return cl
}

// Within returns the next frame, if one comes in time.
func (c *Cluster) Within(d time.Duration) (Frame, bool) {
	select {
	case frame := <-c.frames:
		return frame, true
	case <-time.After(d):
		return Frame{}, false
	}
}

// Expect returns the next frame, whose calls must be of these kinds: "commit poll", say.
func (c *Cluster) Expect(kinds string) Frame {
	c.t.Helper()
	frame, ok := c.Within(5 * time.Minute)
	if !ok || frame.Kinds() != kinds {
		c.t.Fatalf("the client sent %q, want %q", frame.Kinds(), kinds)
	}
	return frame
}

// Quiet fails the test if a frame comes within d.
func (c *Cluster) Quiet(d time.Duration) {
	c.t.Helper()
	if frame, ok := c.Within(d); ok {
		c.t.Fatalf("the client sent %v, want nothing", frame.Calls)
	}
}

// Kinds names the frame's calls.
func (f Frame) Kinds() (kinds string) {
	for i, call := range f.Calls {
		if i > 0 {
			kinds += " "
		}
		m := call.ProtoReflect()
		kinds += string(m.WhichOneof(m.Descriptor().Oneofs().Get(0)).Name())
	}
	return kinds
}

// Answer answers the frame's first calls in one response. A nil answer skips its call.
func (f Frame) Answer(answers ...*tampv1.Answer) {
	response := &tampv1.SessionResponse{}
	for i, answer := range answers {
		if answer != nil {
			answer.Id = f.Calls[i].GetId()
			response.Answers = append(response.Answers, answer)
		}
	}
	f.send(response)
}

// Grant is a lease of 9 s on a job of the format "text", with one input of 5 bytes named "in".
func Grant(counter uint64) *tampv1.Answer {
	return &tampv1.Answer{Lease: &tampv1.Lease{
		Token: &tampv1.Token{Counter: counter}, TableId: 1, DurationMs: 9000, Prefix: fmt.Sprintf("t/%d-", counter),
		Table: &tampv1.TableSpec{Name: "t", Format: "text"},
		Job:   &tampv1.Job{Id: counter, Inputs: []*tampv1.Run{{Files: []*tampv1.File{{Path: "in", Bytes: 5}}}}},
	}}
}

// Verdict is an answer with a verdict at version 7.
func Verdict(kind tampv1.VerdictKind) *tampv1.Answer {
	return &tampv1.Answer{Verdict: &tampv1.Verdict{Kind: kind, Version: 7, Reason: "scripted"}}
}

// Refusal is an answer with a refusal, and a time to retry of 2 s.
func Refusal(code tampv1.RefusalCode) *tampv1.Answer {
	return &tampv1.Answer{Refusal: &tampv1.Refusal{Code: code, Reason: "scripted", RetryAfterMs: 2000}}
}

// Kill breaks the node's connections and refuses new ones.
func (n *Node) Kill() { n.server.Stop() }

// Session implements [tampv1.TampServer].
func (n *Node) Session(stream grpc.BidiStreamingServer[tampv1.SessionRequest, tampv1.SessionResponse]) error {
	n.Sessions.Add(1)
	if n.Reject != nil {
		return n.Reject
	}
	// A channel, because a bubble's clock stops while a goroutine waits for a mutex.
	responses := make(chan *tampv1.SessionResponse, 1<<12)
	ended := make(chan struct{})
	var sender sync.WaitGroup
	defer sender.Wait()
	defer close(ended)
	sender.Go(func() {
		for {
			select {
			case response := <-responses:
				_ = stream.Send(response)
			case <-ended:
				return
			}
		}
	})
	send := func(response *tampv1.SessionResponse) {
		if !n.Silent.Load() {
			response.Elsewhere, response.Epochs = n.Elsewhere.Load(), []uint64{n.cluster.Epoch.Load()}
			response.Leads = n.Leads.Load()
			if epochs := n.Epochs.Load(); epochs != nil {
				response.Epochs = *epochs
			}
			responses <- response
		}
	}
	n.cluster.Epoch.sessions.Store(&send, nil)
	defer n.cluster.Epoch.sessions.Delete(&send)
	var session uint64
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		session |= request.GetSession()
		if len(request.GetCalls()) == 0 {
			send(&tampv1.SessionResponse{})
		} else {
			n.cluster.frames <- Frame{n, session, request.GetCalls(), send}
		}
	}
}

func (n *Node) hush(ctx context.Context) error {
	if n.Silent.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

// Status implements [tampv1.TampServer].
func (n *Node) Status(ctx context.Context, _ *tampv1.StatusRequest) (*tampv1.NodeStatus, error) {
	return n.State.Load(), n.hush(ctx)
}

// Init implements [tampv1.TampServer].
func (n *Node) Init(_ context.Context, request *tampv1.InitRequest) (*tampv1.NodeStatus, error) {
	n.State.Store(&tampv1.NodeStatus{KnownLevel: wire.Level, Genesis: request.GetGenesis(), Id: request.GetId()})
	return n.State.Load(), nil
}

// ListFiles implements [tampv1.TampServer].
func (n *Node) ListFiles(_ *tampv1.ListFilesRequest, stream grpc.ServerStreamingServer[tampv1.Listing]) error {
	if err := n.hush(stream.Context()); err != nil {
		return err
	}
	return n.List(stream)
}

// GetTable implements [tampv1.TampServer].
func (n *Node) GetTable(ctx context.Context, _ *tampv1.GetTableRequest) (*tampv1.GetTableResponse, error) {
	table, err := n.DropTable(ctx, nil)
	return &tampv1.GetTableResponse{Table: table}, err
}

// CancelJob implements [tampv1.TampServer].
func (n *Node) CancelJob(ctx context.Context, _ *tampv1.CancelJobRequest) (*tampv1.Table, error) {
	return n.DropTable(ctx, nil)
}

// DropTable implements [tampv1.TampServer].
func (n *Node) DropTable(ctx context.Context, _ *tampv1.DropTableRequest) (*tampv1.Table, error) {
	if err := n.hush(ctx); err != nil {
		return nil, err
	}
	return n.Table(ctx)
}

type slowConn struct {
	net.Conn
	rate *atomic.Int64
}

func (c slowConn) carry(bytes int) {
	if rate := c.rate.Load(); rate > 0 {
		time.Sleep(time.Duration(int64(bytes) * int64(time.Second) / rate))
	}
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.carry(n)
	return n, err
}

func (c slowConn) Write(p []byte) (int, error) {
	c.carry(len(p))
	return c.Conn.Write(p)
}
