package chaos

import (
	"bytes"
	"context"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// A crowd is a load without files. No store limits its rate, so it reaches what only a busy cluster does: clients that
// send to the node that leads, and doors that ration ingests. Each ingest is one file, and all are due at the same moment.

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
