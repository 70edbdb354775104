// Package traces sends an OpenTelemetry trace of each attempt at a job, from its grant to the deletion of its inputs.
//
// A trace's ids are a hash of the attempt's token. So a worker, and whichever coordinator deletes the inputs
// much later, add to one trace and sample alike, though no message or log entry carries anything for that.
package traces

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

const (
	// Spans beyond this many are dropped, so that a slow receiver delays no job. One round of deletes makes up to 8,000.
	maxQueuedSpans = 16 << 10
	flushPatience  = 3 * time.Second
)

// Config describes one process's traces.
type Config struct {
	// Endpoint is the URL of a receiver of OTLP over HTTP.
	Endpoint string
	// Share is the part of all attempts that are traced.
	Share                  float64
	Service, Name, Version string
	Log                    *slog.Logger
}

// A Tracer makes spans, and sends them in the background.
type Tracer struct {
	provider *sdk.TracerProvider
	spans    trace.Tracer
}

// Start sends nothing yet.
func Start(ctx context.Context, config Config) (*Tracer, error) {
	endpoint, err := url.Parse(config.Endpoint)
	if err != nil || endpoint.Host == "" || endpoint.User != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, errors.New("the endpoint for traces must be a URL with no password, such as http://127.0.0.1:4318")
	}
	if sound := config.Share > 0 && config.Share <= 1; !sound {
		return nil, fmt.Errorf("the share of jobs to trace must be over 0 and at most 1, not %v", config.Share)
	}
	if strings.Trim(endpoint.Path, "/") == "" {
		endpoint.Path = "/v1/traces"
	}
	exporter, err := otlptracehttp.New(ctx, otlptracehttp.WithEndpointURL(endpoint.String()))
	if err != nil {
		return nil, err
	}
	process, err := resource.New(ctx, resource.WithHost(), resource.WithAttributes(attribute.String("service.name", config.Service),
		attribute.String("service.instance.id", config.Name), attribute.String("service.version", config.Version)), resource.WithFromEnv())
	if err != nil {
		return nil, err
	}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { config.Log.Warn("some traces were lost", "cause", err) }))
	provider := sdk.NewTracerProvider(sdk.WithResource(process), sdk.WithIDGenerator(hashedIDs{}),
		sdk.WithSampler(sdk.TraceIDRatioBased(config.Share)), sdk.WithBatcher(exporter, sdk.WithMaxQueueSize(maxQueuedSpans)))
	return &Tracer{provider, provider.Tracer("github.com/quarrystone/tamp")}, nil
}

// Close sends what is queued, if the receiver takes it soon.
func (t *Tracer) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), flushPatience)
	defer cancel()
	if err := t.provider.Shutdown(ctx); err != nil {
		otel.Handle(err)
	}
}

// rootOf returns the ids of an attempt's first span.
func rootOf(table uint64, incarnation uint32, counter uint64) trace.SpanContext {
	sum := sha256.Sum256(fmt.Append(nil, table, incarnation, counter))
	return trace.NewSpanContext(trace.SpanContextConfig{TraceID: trace.TraceID(sum[:16]), SpanID: trace.SpanID(sum[16:24])})
}

type rootKey struct{}

// hashedIDs gives a root the ids that its context has under rootKey.
type hashedIDs struct{}

func (hashedIDs) NewIDs(ctx context.Context) (trace.TraceID, trace.SpanID) {
	root, _ := ctx.Value(rootKey{}).(trace.SpanContext)
	return root.TraceID(), root.SpanID()
}

func (hashedIDs) NewSpanID(context.Context, trace.TraceID) (id trace.SpanID) {
	_, _ = rand.Read(id[:]) // It never fails.
	return id
}

func end(span trace.Span, err error) {
	if err != nil {
		// One string that is not UTF-8 would lose its whole batch.
		span.SetStatus(codes.Error, strings.ToValidUTF8(fmt.Sprintf("%.1000s", err), "?"))
	}
	span.End()
}
