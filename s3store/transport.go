package s3store

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/quarrystone/tamp/internal/socket"
)

const (
	maxIdleConns = 1024
	idleTimeout  = time.Minute
	dialTimeout  = 5 * time.Second
	tlsTimeout   = 10 * time.Second
)

func newTransport() *http.Transport {
	return &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         dialDirect,
		TLSHandshakeTimeout: tlsTimeout,
		MaxIdleConnsPerHost: maxIdleConns,
		IdleConnTimeout:     idleTimeout,
		DisableCompression:  true,
		// A small object and its headers take one call.
		ReadBufferSize:  8 << 10,
		WriteBufferSize: 8 << 10,
	}
}

func dialDirect(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return socket.Direct(conn), nil
}
