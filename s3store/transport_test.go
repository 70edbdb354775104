package s3store

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func TestAConnectionIsUsedAgainOnlyWhileItIsSound(t *testing.T) {
	var connections atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/hint":
			w.WriteHeader(http.StatusEarlyHints)
		case "/close":
			w.Header().Set("Connection", "close")
		}
		fmt.Fprint(w, r.URL.Path, strings.Repeat(" ", 100_000))
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	through := newTransport()
	defer through.CloseIdleConnections()
	ask := func(path string, read, wantConnections int64) {
		t.Helper()
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+path, nil)
		answer, err := through.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		text, err := io.ReadAll(io.LimitReader(answer.Body, read))
		_ = answer.Body.Close()
		if err != nil || strings.TrimSpace(string(text)) != path || connections.Load() != wantConnections {
			t.Fatalf("%s gave %.20q, %v, with %d connections so far", path, text, err, connections.Load())
		}
	}
	const whole = 1 << 20
	ask("/a", whole, 1)
	ask("/hint", whole, 1)
	ask("/unread", 50, 1)
	ask("/close", whole, 2)
	ask("/b", whole, 3)
	server.CloseClientConnections()
	ask("/c", whole, 4)
}

func TestAServersCertificateIsChecked(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a request was sent") }))
	defer server.Close()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	answer, err := newTransport().RoundTrip(request)
	if err == nil {
		_ = answer.Body.Close()
	}
	wantOutage(t, err, "certificate")
}
