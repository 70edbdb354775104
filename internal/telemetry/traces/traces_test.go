package traces

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
	"unicode/utf8"

	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"

	"github.com/quarrystone/tamp/internal/chores/collector"
	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// start returns a tracer, and what plays one attempt's life through it.
func start(t testing.TB, share float64, receive func()) (*Tracer, func(counter uint64, err error)) {
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		receive()
	}))
	t.Cleanup(receiver.Close)
	tracer, err := Start(t.Context(), Config{Endpoint: receiver.URL, Share: share, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(tracer.Close)
	var hooks worker.Config
	tracer.Follow(&hooks)
	return tracer, func(counter uint64, err error) {
		lease := &tampv1.Lease{TableId: 7, Token: &tampv1.Token{Incarnation: 3, Counter: counter}}
		hooks.Began(lease)()
		hooks.Settled(lease, err)
		tracer.Collected(collector.Collection{TableID: 7, Job: catalog.Origin{Incarnation: 3, Counter: counter}, Began: time.Now(), Kept: err})
	}
}

func TestASampledTraceIsWholeAndHasItsErrors(t *testing.T) {
	tracer, play := start(t, 0.1, func() {})
	recorder := tracetest.NewSpanRecorder()
	tracer.provider.RegisterSpanProcessor(recorder)
	for counter := range uint64(2000) {
		play(counter, errors.New("the key \xff is out of order"))
	}
	spans := map[trace.TraceID]int{}
	for _, span := range recorder.Ended() {
		spans[span.SpanContext().TraceID()]++
		if status := span.Status(); span.Name() != "merge" && status.Code != codes.Error || !utf8.ValidString(status.Description) {
			t.Fatalf("%s has the status %+v", span.Name(), status)
		}
	}
	if len(spans) < 150 || len(spans) > 250 || len(recorder.Ended()) != 3*len(spans) {
		t.Errorf("a tenth of 2,000 attempts gave %d spans in %d traces", len(recorder.Ended()), len(spans))
	}
}

// BenchmarkAnAttempt has a receiver that never answers, so it also shows that no job waits for one.
func BenchmarkAnAttempt(b *testing.B) {
	_, play := start(b, 1, func() { <-b.Context().Done() })
	for counter := uint64(0); b.Loop(); counter++ {
		play(counter, nil)
	}
}
