package worker_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/node/codec"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

const instantVariable = "TAMP_TEST_INSTANT_NODE"

func TestMain(m *testing.M) {
	if os.Getenv(instantVariable) != "" {
		serveInstantly()
		return
	}
	os.Exit(m.Run())
}

// instantNode grants every poll a job of 8 inputs and commits every result, a frame at a time.
type instantNode struct {
	tampv1.UnimplementedTampServer
	frames atomic.Uint64
}

// serveInstantly runs in a process of its own, so that the benchmark's CPU time is the workers' alone.
func serveInstantly() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	server := grpc.NewServer(grpc.ForceServerCodecV2(codec.Codec{}), grpc.StaticStreamWindowSize(4<<20), grpc.StaticConnWindowSize(4<<20))
	tampv1.RegisterTampServer(server, &instantNode{})
	go func() { _ = server.Serve(listener) }()
	fmt.Println(listener.Addr())
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func (n *instantNode) Session(stream tampv1.Tamp_SessionServer) error {
	lease, verdict := scripted.Grant(1).GetLease(), &tampv1.Verdict{Kind: committed, Version: 1000}
	lease.Table.Policy, lease.Job.Inputs = &tampv1.Policy{FanIn: 8}, nil
	for i := range uint64(8) {
		lease.Job.Inputs = append(lease.Job.Inputs, &tampv1.Run{Partition: "p-0001", Position: i, Files: []*tampv1.File{{
			Path: "tamp/0123abcd/1234/1234567-0.sst", Bytes: 4000, Rows: 100, MinKey: make([]byte, 16), MaxKey: make([]byte, 16), Digest: &i,
		}}})
	}
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		n.frames.Add(1)
		response := &tampv1.SessionResponse{}
		for _, call := range request.GetCalls() {
			answer := &tampv1.Answer{Id: call.GetId(), Verdict: verdict}
			if call.GetPoll() != nil {
				answer.Lease, answer.Verdict = lease, nil
			}
			response.Answers = append(response.Answers, answer)
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

// Status gives the count of frames in place of the count of sessions.
func (n *instantNode) Status(context.Context, *tampv1.StatusRequest) (*tampv1.NodeStatus, error) {
	return &tampv1.NodeStatus{Sessions: n.frames.Load()}, nil
}

func mergeMetadata(_ context.Context, task *worker.Task) (worker.Result, error) {
	out := &tampv1.File{Path: task.Path("0.sst")}
	for _, run := range task.Job.GetInputs() {
		in := run.GetFiles()[0]
		out.Bytes, out.Rows, out.MinKey, out.MaxKey = out.Bytes+in.Bytes, out.Rows+in.Rows, in.MinKey, in.MaxKey
	}
	return worker.Result{Files: []*tampv1.File{out}}, nil
}

// BenchmarkJob is what a job costs the workers: 60 clients of 10 slots, over loopback, metadata only.
func BenchmarkJob(b *testing.B) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	node := exec.Command(os.Args[0])
	node.Env = append(node.Environ(), instantVariable+"=1")
	stdin, err := node.StdinPipe()
	check(err)
	stdout, err := node.StdoutPipe()
	check(err)
	check(node.Start())
	defer func() { _, _ = stdin.Close(), node.Wait() }()
	var address string
	_, err = fmt.Fscanln(stdout, &address)
	check(err)

	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	var jobs atomic.Int64
	var workers sync.WaitGroup
	var c *client.Client
	before := cpuTime()
	b.ReportAllocs()
	b.ResetTimer()
	for range 60 {
		own, err := client.New(client.Config{Addresses: []string{address}})
		check(err)
		defer own.Close()
		c = own
		workers.Go(func() {
			_ = worker.Run(ctx, own, worker.Config{
				Mergers: map[string]worker.Merger{"text": worker.MergerFunc(mergeMetadata)}, Slots: 10,
				Settled: func(*tampv1.Lease, error) {
					if jobs.Add(1) == int64(b.N) {
						stop()
					}
				},
			})
		})
	}
	workers.Wait()
	b.StopTimer()
	state, err := c.Status(b.Context())
	check(err)
	done := float64(jobs.Load())
	b.ReportMetric(done/b.Elapsed().Seconds(), "jobs/s")
	b.ReportMetric(float64((cpuTime()-before).Microseconds())/done, "cpu-µs/job")
	b.ReportMetric(done/float64(state.GetSessions()), "jobs/frame")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail with these arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
