package s3store

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// overEachWay runs a test inline and through net/http's transport, each with and without TLS.
func overEachWay(t *testing.T, handle http.HandlerFunc, test func(t *testing.T, s *Store, server *httptest.Server, connections *atomic.Int64)) {
	for _, way := range []string{"inline", "inline with TLS", "transport", "transport with TLS"} {
		t.Run(way, func(t *testing.T) {
			var connections atomic.Int64
			server := httptest.NewUnstartedServer(handle)
			server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
				if state == http.StateNew {
					connections.Add(1)
				}
			}
			secured := strings.HasSuffix(way, "TLS")
			if secured {
				server.StartTLS()
			} else {
				server.Start()
			}
			defer server.Close()
			s := open(t, &tampv1.Store{Endpoint: server.URL, Bucket: "bucket"})
			if secured {
				s.connections.tls.RootCAs = x509.NewCertPool()
				s.connections.tls.RootCAs.AddCert(server.Certificate())
				s.transport.TLSClientConfig = s.connections.tls
			}
			if strings.HasPrefix(way, "transport") {
				s.connections = nil
			}
			test(t, s, server, &connections)
		})
	}
}

func TestAConnectionIsUsedAgainOnlyWhileItIsSound(t *testing.T) {
	handle := func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/bucket/hint":
			w.WriteHeader(http.StatusEarlyHints)
		case "/bucket/close":
			w.Header().Set("Connection", "close")
		}
		fmt.Fprint(w, r.URL.Path, strings.Repeat(" ", 100_000))
	}
	overEachWay(t, handle, func(t *testing.T, s *Store, server *httptest.Server, connections *atomic.Int64) {
		ask := func(path string, read, wantConnections int64) {
			t.Helper()
			answer, err := s.openOnce(t.Context(), request{method: http.MethodGet, path: path})
			if err != nil {
				t.Fatal(err)
			}
			text, err := io.ReadAll(io.LimitReader(answer.Body, read))
			_ = answer.Body.Close()
			if err != nil || strings.TrimSpace(string(text)) != "/bucket/"+path || connections.Load() != wantConnections {
				t.Fatalf("%s gave %.20q, %v, with %d connections so far", path, text, err, connections.Load())
			}
		}
		const whole = 1 << 20
		ask("a", whole, 1)
		ask("hint", whole, 1)
		ask("unread", 50, 1)
		ask("close", whole, 2)
		ask("b", whole, 3)
		server.CloseClientConnections()
		ask("c", whole, 4)
	})
}

func TestAWriteIsNeitherRepeatedNorLostToAClosedConnection(t *testing.T) {
	var lost atomic.Int32
	handle := func(w http.ResponseWriter, r *http.Request) {
		if _, _ = io.Copy(io.Discard, r.Body); strings.HasSuffix(r.URL.Path, "lost") {
			lost.Add(1)
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Etag", `"x"`)
	}
	overEachWay(t, handle, func(t *testing.T, s *Store, server *httptest.Server, _ *atomic.Int64) {
		if err := put(t.Context(), s, "a", []byte("a")); err != nil {
			t.Fatal(err)
		}
		if s.connections != nil {
			server.CloseClientConnections()
			for idle := s.connections.idle[0]; idle.isQuiet(); {
				time.Sleep(time.Millisecond)
			}
		}
		if err := put(t.Context(), s, "b", nil); err != nil {
			t.Fatal(err)
		}
		if err := put(t.Context(), s, "lost", []byte("a")); !errors.Is(err, ErrInDoubt) || lost.Swap(0) != 1 {
			t.Errorf("a write whose answer was lost gave %v", err)
		}
	})
}

func TestCancellingEndsARequestAtAnyPoint(t *testing.T) {
	arrived := make(chan bool)
	handle := func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "body") {
			fmt.Fprint(w, "a")
			_ = http.NewResponseController(w).Flush()
		}
		arrived <- true
		<-r.Context().Done()
	}
	overEachWay(t, handle, func(t *testing.T, s *Store, _ *httptest.Server, _ *atomic.Int64) {
		for _, path := range []string{"head", "body"} {
			ctx, cancel := context.WithCancel(t.Context())
			go func() { <-arrived; cancel() }()
			if _, err := get(ctx, s, path, 0, 10); !errors.Is(err, context.Canceled) {
				t.Errorf("waiting for the %s gave %v", path, err)
			}
		}
	})
}

func TestAServersCertificateIsChecked(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a request was sent") }))
	defer server.Close()
	for _, size := range []int{1, maxInlineBody + 1} {
		wantOutage(t, put(t.Context(), open(t, &tampv1.Store{Endpoint: server.URL, Bucket: "bucket"}), "a", make([]byte, size)), "certificate")
	}
}

func TestNoRequestGoesPastAProxy(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.RequestURI) }))
	defer proxy.Close()
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a request came directly") }))
	defer server.Close()
	s := open(t, &tampv1.Store{Endpoint: server.URL, Bucket: "bucket"})
	s.transport.Proxy = func(*http.Request) (*url.URL, error) { return url.Parse(proxy.URL) }
	s.connections = newConnectionPool(&url.URL{Scheme: s.scheme, Host: s.host}, s.transport.Proxy)
	if got, err := get(t.Context(), s, "a", 0, 100); err != nil || string(got) != server.URL+"/bucket/a" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestOddHeadersAreRefusedBothWays(t *testing.T) {
	s := through(t, nil, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.Header().Set("Long", string(bytes.Repeat([]byte("a"), maxHeadBytes)))
	})
	if _, err := s.Stat(t.Context(), "a"); err == nil {
		t.Error("an endless answer was taken")
	}
	s.keys = fixedKeys(aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret", SessionToken: "a\r\nOther: b"})
	_, err := s.Stat(t.Context(), "a")
	wantOutage(t, err, "invalid header")
}
