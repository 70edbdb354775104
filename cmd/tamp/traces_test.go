package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"

	"github.com/rogpeppe/go-internal/testscript"
	tracev1 "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

// receiver takes traces at the address in RECEIVER. A scrape of it shows each span, after its parent if that has come too.
func receiveTraces(ts *testscript.TestScript, _ bool, _ []string) {
	type span struct{ name, parent, rest string }
	var mu sync.Mutex
	spans := map[string]span{}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/traces", func(w http.ResponseWriter, r *http.Request) {
		var batch tracev1.TracesData
		if body, err := io.ReadAll(r.Body); err != nil || proto.Unmarshal(body, &batch) != nil {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		for _, s := range batch.ResourceSpans[0].ScopeSpans[0].Spans {
			rest := s.GetStatus().GetCode().String()
			for _, a := range s.Attributes {
				rest += fmt.Sprintf(" %s=%s%.0d", a.Key, a.Value.GetStringValue(), a.Value.GetIntValue())
			}
			spans[string(s.TraceId)+string(s.SpanId)] = span{s.Name, string(s.TraceId) + string(s.ParentSpanId), rest}
		}
	})
	mux.HandleFunc("GET /", func(w http.ResponseWriter, _ *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		for _, s := range spans {
			fmt.Fprintf(w, "%s/%s %s\n", spans[s.parent].name, s.name, s.rest)
		}
	})
	server := httptest.NewServer(mux)
	ts.Defer(server.Close)
	ts.Setenv("RECEIVER", server.Listener.Addr().String())
}
