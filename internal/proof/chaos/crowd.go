package chaos

import (
	"bytes"
	"context"
	"log/slog"
	"sync"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// A crowd is a load without files. No store limits its rate, so it reaches what only a busy cluster does: clients that
// send to the node that leads, and doors that ration ingests. Each ingest is one file, and all are due at the same moment.

// logSessions has a client's log say when it has more sessions at once than before. It has several only while it sends
// to the nodes that lead.
func logSessions() grpc.DialOption {
	var mu sync.Mutex
	open, most := 0, 1
	count := func(change int) {
		mu.Lock()
		defer mu.Unlock()
		open += change
		if open > most {
			most = open
			slog.Info("more sessions at once", "sessions", most)
		}
	}
	return grpc.WithChainStreamInterceptor(func(
		ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, start grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := start(ctx, desc, conn, method, options...)
		if err == nil && desc.ClientStreams {
			count(1)
			context.AfterFunc(ctx, func() { count(-1) })
		}
		return stream, err
	})
}

func (c *child) ingestDeclared(ctx context.Context, ingest *client.Ingest, producer int, step uint64) error {
	partition, window := cellAt(c.Plan.random(streamRows, uint64(producer), step), step)
	file := &tampv1.File{Path: ingest.Path("0"), Bytes: 100, Rows: rowsPerRun, MinKey: []byte("a"), MaxKey: []byte("z")}
	_, err := ingest.CommitSequence(ctx, producerName(producer), step, &tampv1.Run{Partition: partition, Window: window, Files: []*tampv1.File{file}})
	return err
}

// mergeDeclared declares one file with all the rows of a job's inputs.
func (c *child) mergeDeclared(ctx context.Context, task *worker.Task) (worker.Result, error) {
	sleep(ctx, c.Plan.jobTime(xxhash.Sum64String(task.Path(""))))
	out := &tampv1.File{Path: task.Path("0")}
	for _, run := range task.Job.GetInputs() {
		for _, in := range run.GetFiles() {
			if out.MinKey == nil || bytes.Compare(in.GetMinKey(), out.GetMinKey()) < 0 {
				out.MinKey = in.GetMinKey()
			}
			if bytes.Compare(in.GetMaxKey(), out.GetMaxKey()) > 0 {
				out.MaxKey = in.GetMaxKey()
			}
			out.Bytes, out.Rows = out.GetBytes()+in.GetBytes(), out.GetRows()+in.GetRows()
		}
	}
	return worker.Result{Files: []*tampv1.File{out}}, nil
}
