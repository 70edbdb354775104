package lab

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A storeMeter stands between a cluster and its store, and counts the requests for one table's objects.
type storeMeter struct {
	server            *httptest.Server
	folder            atomic.Pointer[string]
	requests, fetched atomic.Uint64
}

// meterStore moves the cluster's store to a new meter.
func meterStore(ctx context.Context, c *client.Client, store *tampv1.Store, delay time.Duration) (*storeMeter, error) {
	target, err := url.Parse(store.GetEndpoint())
	if err != nil {
		return nil, err
	}
	m := &storeMeter{}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, 0) // A client abandons the slower copy of a request.
	proxy.ModifyResponse = func(response *http.Response) error {
		request := response.Request
		if folder := m.folder.Load(); folder != nil && strings.Contains(request.URL.Path, *folder) {
			m.requests.Add(1)
			if request.Method == http.MethodGet {
				m.fetched.Add(uint64(max(response.ContentLength, 0)))
			}
		}
		sleep(request.Context(), delay)
		return nil
	}
	m.server = httptest.NewServer(proxy)
	moved := proto.CloneOf(store)
	moved.Endpoint = m.server.URL
	if _, err := c.Configure(ctx, &tampv1.Settings{Store: moved}); err != nil {
		m.close()
		return nil, fmt.Errorf("put a meter before the store: %w", err)
	}
	return m, nil
}

// count starts again, with the objects that share a folder with this one.
func (m *storeMeter) count(object string) {
	m.folder.Store(new(path.Dir(object) + "/"))
	m.requests.Store(0)
	m.fetched.Store(0)
}

func (m *storeMeter) close() { m.server.Close() }
