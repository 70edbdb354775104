package cli

import (
	"context"
	"log/slog"

	"github.com/quarrystone/tamp/internal/telemetry/traces"
)

type traceFlags struct {
	// Traces show where one job's time went. They are off since they need a receiver; turn them on once you have one. See journal/traces.md.
	TraceEndpoint string  `placeholder:"URL" help:"Send traces of jobs to this receiver of OTLP over HTTP, such as http://127.0.0.1:4318."`
	TraceShare    float64 `default:"1" help:"The share of jobs to trace. Give every coordinator and worker the same."`
}

func (f traceFlags) startTracer(ctx context.Context, service, name string, log *slog.Logger) (*traces.Tracer, error) {
	tracer, err := traces.Start(ctx, traces.Config{Endpoint: f.TraceEndpoint, Share: f.TraceShare, Service: service, Name: name, Version: version(), Log: log})
	if err != nil {
		return nil, usageError{err}
	}
	return tracer, nil
}
