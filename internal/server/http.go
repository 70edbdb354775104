package server

import (
	"fmt"
	"net/http"
	"net/http/pprof"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/internal/gateway"
	"github.com/quarrystone/tamp/internal/node"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func newHandler(n *node.Node, self grpc.ClientConnInterface) (*http.ServeMux, error) {
	calls, err := gateway.New(self)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle("/v1/", calls)
	// A node whose disk fails exits, so one that answers is not helped by a restart.
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if why := whyNotReady(n.Status()); why != "" {
			http.Error(w, why, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	// pprof.Cmdline is left out, since a command line may name secrets.
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return mux, nil
}

func whyNotReady(status *tampv1.NodeStatus) string {
	if status.Genesis == nil {
		return "This node is in no cluster yet. Run tamp init."
	}
	for _, shard := range status.Shards {
		if shard.State == tampv1.ReplicaState_REPLICA_STATE_RECOVERING {
			return fmt.Sprintf("This node is recovering shard %d. See tamp status.", shard.Shard)
		}
	}
	if !status.Ready {
		return "This node cannot reach the leader of every shard. See tamp status."
	}
	return ""
}
