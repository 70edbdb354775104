// Package proxy stands between a gRPC client and a node, and gives answers of its own.
package proxy

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Fault is an answer of the proxy's own.
type Fault func(http.ResponseWriter)

// A Proxy adds TLS and a credential, if its node is secured.
type Proxy struct {
	Address string
	// LosesVerdict has a session reset in place of its next word that a result is committed.
	LosesVerdict atomic.Bool

	node   *httputil.ReverseProxy
	mu     sync.Mutex
	fault  Fault
	acted  bool
	tries  map[string]int
	copies []func()
}

// Start returns one that ends with the test. Its clients must have been closed by then.
func Start(t *testing.T, node string, config *tls.Config, secret string) *Proxy {
	t.Helper()
	p := &Proxy{tries: map[string]int{}}
	upstream := &http.Transport{TLSClientConfig: config.Clone(), Protocols: &http.Protocols{}}
	upstream.Protocols.SetHTTP2(config != nil)
	upstream.Protocols.SetUnencryptedHTTP2(config == nil)
	p.node = &httputil.ReverseProxy{Transport: upstream, ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(r *httputil.ProxyRequest) {
		if r.SetURL(&url.URL{Scheme: "http", Host: node}); config != nil {
			r.Out.URL.Scheme = "https"
			r.Out.Header.Set("Authorization", "Bearer "+secret)
		}
	}}
	front := httptest.NewUnstartedServer(p)
	front.Config.Protocols = &http.Protocols{}
	front.Config.Protocols.SetUnencryptedHTTP2(true)
	front.Start()
	t.Cleanup(func() { front.Close(); upstream.CloseIdleConnections() })
	p.Address = front.Listener.Addr().String()
	return p
}

// Faults returns one of each kind.
func Faults() []Fault {
	faults := []Fault{
		func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
		func(w http.ResponseWriter) {
			w.Header().Set("Content-Type", "application/grpc")
			_, _ = w.Write([]byte{0, 0, 0, 0, 9, 1}) // Part of a message.
		},
	}
	for i, code := range []int{200, 400, 401, 403, 404, 413, 429, 500, 502} {
		faults = append(faults, func(w http.ResponseWriter) {
			w.WriteHeader(code)
			fmt.Fprint(w, []string{"<html>No</html>", "", `{"error":"no"}`}[i%3])
		})
	}
	return append(faults, Status(codes.Unknown), Status(codes.ResourceExhausted), Status(codes.Unimplemented), Status(codes.Internal))
}

// Status returns a fault in gRPC's own form.
func Status(code codes.Code) Fault {
	return func(w http.ResponseWriter) {
		w.Header().Set("Content-Type", "application/grpc")
		w.Header().Set("Grpc-Status", strconv.Itoa(int(code)))
	}
}

// Answer has a fault answer every other try of each call, before the node has acted or after. Nil ends that.
func (p *Proxy) Answer(fault Fault, acted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.fault, p.acted = fault, acted
}

// RepeatAll sends the node a late copy of each plain call since it was last called.
func (p *Proxy) RepeatAll() {
	p.mu.Lock()
	copies := p.copies
	p.copies = nil
	p.mu.Unlock()
	for _, send := range copies {
		send()
	}
}

func (p *Proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if isPing(r) || strings.HasSuffix(r.URL.Path, "/ListAddresses") {
		p.node.ServeHTTP(w, r) // The client makes these by itself.
		return
	}
	p.mu.Lock()
	p.tries[r.URL.Path]++
	fault, acted := p.fault, p.acted
	if p.tries[r.URL.Path]%2 == 0 {
		fault = nil
	}
	p.mu.Unlock()
	if isSession := strings.HasSuffix(r.URL.Path, "/Session") || strings.HasSuffix(r.URL.Path, "/CheckOutputs"); isSession && fault != nil {
		fault(w)
		return
	} else if isSession {
		p.node.ServeHTTP(verdictLoser{w, p}, r)
		return
	}
	body, _ := io.ReadAll(r.Body)
	kept := r.Clone(context.WithoutCancel(r.Context()))
	forward := func() *http.Response {
		request, answer := kept.Clone(kept.Context()), httptest.NewRecorder()
		request.Body = io.NopCloser(bytes.NewReader(body))
		p.node.ServeHTTP(answer, request)
		return answer.Result()
	}
	unheard := func() { _ = forward().Body.Close() }
	p.mu.Lock()
	p.copies = append(p.copies, unheard)
	p.mu.Unlock()
	if fault != nil {
		if acted {
			unheard()
		}
		fault(w)
		return
	}
	answer := forward()
	defer answer.Body.Close()
	w.Header().Set("Content-Type", "application/grpc")
	_ = http.NewResponseController(w).Flush()
	_, _ = io.Copy(w, answer.Body)
	for _, name := range []string{"Grpc-Status", "Grpc-Message", "Grpc-Status-Details-Bin"} {
		w.Header()[http.TrailerPrefix+name] = slices.Concat(answer.Header[name], answer.Trailer[name])
	}
}

// isPing reports whether a request is for a node's status, with no options.
func isPing(r *http.Request) bool {
	if !strings.HasSuffix(r.URL.Path, "/Status") {
		return false
	}
	const emptyMessage = "\x00\x00\x00\x00\x00"
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	return string(body) == emptyMessage
}

type verdictLoser struct {
	http.ResponseWriter
	proxy *Proxy
}

func (v verdictLoser) Unwrap() http.ResponseWriter { return v.ResponseWriter }

func (v verdictLoser) Write(frames []byte) (int, error) {
	// A verdict begins with its kind, and then the tag of its version.
	if bytes.Contains(frames, []byte{0x08, byte(tampv1.VerdictKind_VERDICT_KIND_COMMITTED), 0x10}) && v.proxy.LosesVerdict.Swap(false) {
		panic(http.ErrAbortHandler)
	}
	return v.ResponseWriter.Write(frames)
}
