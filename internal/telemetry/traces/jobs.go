package traces

import (
	"context"
	"strconv"
	"sync"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/trace"

	"github.com/quarrystone/tamp/internal/chores/collector"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// Follow adds to a worker's hooks. An attempt's span ends with its verdict, so what follows its merge is the commit.
func (t *Tracer) Follow(config *worker.Config) {
	var open sync.Map // From a lease to its attempt's span.
	began, settled := config.Began, config.Settled
	config.Began = func(lease *tampv1.Lease) func() {
		ended := func() {}
		if began != nil {
			ended = began(lease)
		}
		root := rootOf(lease.GetTableId(), lease.GetToken().GetIncarnation(), lease.GetToken().GetCounter())
		ctx, attempt := t.spans.Start(context.WithValue(context.Background(), rootKey{}, root), "job")
		if !attempt.IsRecording() {
			return ended
		}
		attempt.SetAttributes(describe(lease)...)
		open.Store(lease, attempt)
		_, merge := t.spans.Start(ctx, "merge")
		return func() { merge.End(); ended() }
	}
	config.Settled = func(lease *tampv1.Lease, err error) {
		if attempt, ok := open.LoadAndDelete(lease); ok {
			end(attempt.(trace.Span), err)
		}
		if settled != nil {
			settled(lease, err)
		}
	}
}

func describe(lease *tampv1.Lease) []attribute.KeyValue {
	files, bytes := 0, uint64(0)
	for _, run := range lease.GetJob().GetInputs() {
		for _, file := range run.GetFiles() {
			files, bytes = files+1, bytes+file.GetBytes()
		}
	}
	return []attribute.KeyValue{
		attribute.String("tamp.table", lease.GetTable().GetName()), attribute.String("tamp.prefix", lease.GetPrefix()),
		attribute.String("tamp.job", strconv.FormatUint(lease.GetJob().GetId(), 10)), attribute.Int64("tamp.attempt", int64(lease.GetJob().GetAttempt())),
		attribute.Int("tamp.files", files), attribute.Int64("tamp.bytes", int64(bytes)),
	}
}

// Collected adds the checking of a job's outputs and the deleting of its inputs to the trace of the attempt that committed.
func (t *Tracer) Collected(c collector.Collection) {
	ctx := trace.ContextWithRemoteSpanContext(context.Background(), rootOf(uint64(c.TableID), c.Job.Incarnation, c.Job.Counter))
	_, span := t.spans.Start(ctx, "check and delete", trace.WithTimestamp(c.Began))
	span.SetAttributes(attribute.String("tamp.table", c.Table), attribute.Int("tamp.files", c.Files))
	end(span, c.Kept)
}
