package s3store

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/quarrystone/tamp/internal/socket"
)

const (
	maxIdleConns = 1024
	idleTimeout  = time.Minute
	dialTimeout  = 5 * time.Second
	tlsTimeout   = 10 * time.Second
	// A body is sent after this long, even if the server has not asked for it.
	continueTimeout = 2 * time.Second
	// A small object and its headers take one call.
	bufferBytes = 8 << 10
)

var defaultPorts = map[string]string{"http": "80", "https": "443"}

// sendByTransport is for large bodies, which a server may answer early, and for whatever goes through a proxy.
// It returns an unsentError if the server cannot have had all of a write.
func (s *Store) sendByTransport(ctx context.Context, r request, h *head) (*http.Response, error) {
	signed := s.httpRequest(ctx, r, h)
	if r.method != http.MethodPut && r.method != http.MethodPost {
		return s.transport.RoundTrip(signed)
	}
	// A server may refuse a request by its headers and close the connection, and net/http then often reports only its failed
	// write. Asking before the body is sent costs a round trip, so that is done only for a while after such a failure.
	if signed.Body != nil && time.Since(time.Unix(0, s.cutOffAt.Load())).Abs() < s.patience {
		signed.Header.Set("Expect", "100-continue")
		signed.ProtoMajor, signed.ProtoMinor = 1, 1 // Otherwise net/http does not wait for the answer.
	}
	leaving := &departure{}
	answer, err := s.transport.RoundTrip(leaving.follow(signed, r.body))
	if err != nil && leaving.holdBack() {
		if leaving.connected.Load() && ctx.Err() == nil {
			s.cutOffAt.Store(time.Now().UnixNano())
		}
		return nil, unsentError{err}
	}
	return answer, err
}

func (s *Store) httpRequest(ctx context.Context, r request, h *head) *http.Request {
	header := make(http.Header, len(h.fields))
	for _, f := range h.fields {
		header.Set(f.Name, f.Value) // The host and the length are taken from the request's own fields.
	}
	target := &url.URL{Scheme: s.scheme, Host: s.host, Path: s.base + "/" + r.path, RawPath: h.path, RawQuery: h.query}
	signed := (&http.Request{Method: r.method, URL: target, Header: header}).WithContext(ctx)
	if r.bodyBytes() > 0 {
		signed.Body, signed.ContentLength = io.NopCloser(fromStart(r.body)), r.body.Size()
	}
	return signed
}

func newTransport() *http.Transport {
	return &http.Transport{
		Proxy:                 http.ProxyFromEnvironment,
		DialContext:           dialDirect,
		TLSHandshakeTimeout:   tlsTimeout,
		ExpectContinueTimeout: continueTimeout,
		MaxIdleConnsPerHost:   maxIdleConns,
		IdleConnTimeout:       idleTimeout,
		DisableCompression:    true,
		ReadBufferSize:        bufferBytes,
		WriteBufferSize:       bufferBytes,
	}
}

func dialDirect(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return socket.Direct(conn), nil
}
