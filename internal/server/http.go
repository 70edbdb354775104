package server

import (
	"context"
	"fmt"
	"net/http"
	"net/http/pprof"
	"strconv"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server/api"
	"github.com/quarrystone/tamp/internal/server/dashboard"
	"github.com/quarrystone/tamp/internal/server/gateway"
	"github.com/quarrystone/tamp/internal/server/metrics"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func newHandler(n *node.Node, service *api.Service, self grpc.ClientConnInterface) (*http.ServeMux, error) {
	calls, err := gateway.New(self)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(tampv1.MembersHeader, strconv.FormatUint(n.Placement().GetVersion(), 10))
		calls.ServeHTTP(w, r)
	})
	mux.HandleFunc("GET /{$}", dashboard.Serve)
	mux.HandleFunc("GET /dashboard/{file}", dashboard.Serve)
	mux.Handle("GET /healthz", probe(n.Stuck))
	mux.Handle("GET /readyz", probe(service.Unfit))
	mux.Handle("GET /metrics", metrics.Handler(func() *tampv1.NodeStatus {
		// The detail comes first, since asking for it counts the sizes.
		detail := n.Detail(context.Background(), "")
		status := service.NodeStatus()
		status.Detail = detail
		return status
	}))
	// pprof.Cmdline is left out, since a command line may name secrets.
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return mux, nil
}

// probe fails with whatever reason the check gives.
func probe(check func() string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if why := check(); why != "" {
			http.Error(w, why, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}
}
