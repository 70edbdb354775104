// Package iceberg serves a cluster's published tables as an Iceberg REST catalog.
//
// It has no state that matters, and no credential: it makes each call to the cluster as its own caller. What it writes to
// the store is in the folder of an edition, which the coordinators delete.
package iceberg

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/iceberg/manifests"
	"github.com/quarrystone/tamp/internal/iceberg/metadata"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

const (
	// A call to the cluster is given up after this, unless it is a listing.
	callTimeout = 30 * time.Second
	// MaxRequestTime bounds all the work of a request.
	MaxRequestTime = 10 * time.Minute
	maxBodyBytes   = 8 << 20
	// So many staged files are copied and sorted at once.
	maxConversions = 64
	// So many stand-ins are made at once.
	maxCopies = 16
)

type object = metadata.Object

// Config says how to reach a cluster and its store.
type Config struct {
	Addresses []string
	// TLS gives the authorities to trust when a caller has a credential.
	TLS func() *tls.Config
	// Secured refuses callers that have none.
	Secured bool
	// OpenStore is called for every use of the store.
	OpenStore func(*tampv1.Store) (manifests.Store, error)
	// CacheBytes is the memory for manifests.
	CacheBytes int
	// AppendBytes is that for sorting staged files.
	AppendBytes uint64
	Log         *slog.Logger
}

// A Server is the catalog's HTTP handler.
type Server struct {
	config  Config
	mux     http.ServeMux
	callers callers
	tables  tables
	cache   *manifests.Cache
	// Appends and stand-ins share the memory, and each has its turns.
	budget              worker.Budget
	converting, copying turn
}

// A request is one that has been let in.
type request struct {
	*http.Request
	w      http.ResponseWriter
	caller *caller
	// began is set once part of an answer has been sent.
	began bool
}

// New returns a server, which must be closed.
func New(config Config) *Server {
	s := &Server{config: config, callers: callers{config: config}, cache: manifests.NewCache(config.CacheBytes)}
	s.budget, s.converting, s.copying = worker.NewBudget(config.AppendBytes), make(turn, maxConversions), make(turn, maxCopies)
	const namespace = "/v1/{prefix}/namespaces/{namespace}"
	const table = namespace + "/tables/{table}"
	var endpoints []string
	for _, route := range []struct {
		pattern string
		handle  func(*request) error
	}{
		{"GET /v1/{prefix}/namespaces", listNamespaces},
		{"POST /v1/{prefix}/namespaces", createNamespace},
		{"GET " + namespace, s.loadNamespace},
		{"HEAD " + namespace, s.loadNamespace},
		{"GET " + namespace + "/tables", listTables},
		{"POST " + namespace + "/tables", s.createTable},
		{"GET " + table, s.loadTable},
		{"POST " + table, s.commit},
		{"HEAD " + table, acknowledge},
		{"POST " + table + "/metrics", acknowledge},
		{"POST " + table + "/plan", s.plan},
		{"DELETE " + table + "/plan/{plan-id}", acknowledge},
	} {
		endpoints = append(endpoints, route.pattern)
		s.route(strings.NewReplacer("/{prefix}", "", "plan-id", "id").Replace(route.pattern), route.handle)
	}
	s.route("GET /v1/config", func(r *request) error {
		return r.answer(object{"defaults": object{}, "overrides": object{}, "endpoints": endpoints})
	})
	s.route("/", refuseOthers)
	s.mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	return s
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) { s.mux.ServeHTTP(w, r) }

// Close ends the connections to the cluster.
func (s *Server) Close() { s.callers.close() }

func (s *Server) route(pattern string, handle func(*request) error) {
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, raw *http.Request) {
		r := &request{Request: raw, w: w}
		var err error
		if r.caller, err = s.callers.admit(raw); err == nil {
			defer s.callers.release(r.caller)
			err = r.caller.explain(raw.Context(), handle(r))
		}
		if err == nil {
			return
		}
		failure := failureOf(err)
		if raw.Method == http.MethodPost && strings.HasSuffix(pattern, "/{table}") {
			failure = failure.ofCommit()
		}
		if failure.Code >= http.StatusInternalServerError && raw.Context().Err() == nil {
			s.config.Log.Warn("a request failed", "method", raw.Method, "path", raw.URL.Path, "error", err)
		}
		if r.began {
			panic(http.ErrAbortHandler) // Only a broken connection keeps a part from passing for the whole.
		}
		_ = r.send(failure.Code, metadata.JSON(object{"error": failure})) // Nobody is left to tell.
	})
}

// bounded returns the context for a call to the cluster.
func bounded(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, callTimeout)
}

func (r *request) decode(body any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(r.w, r.Body, maxBodyBytes))
	decoder.UseNumber()
	if err := decoder.Decode(body); err != nil {
		return badRequest("the request's body cannot be read: %v", err)
	}
	return nil
}

func (r *request) answer(body any) error {
	if r.Method == http.MethodHead {
		return r.send(http.StatusNoContent, nil)
	}
	return r.send(http.StatusOK, metadata.JSON(body))
}

// send may be repeated, with more of the body.
func (r *request) send(status int, body []byte) error {
	if !r.began {
		r.began = true
		r.w.Header().Set("Content-Type", "application/json")
		r.w.WriteHeader(status)
	}
	if len(body) == 0 {
		return nil
	}
	_, err := r.w.Write(body)
	return err
}

// acknowledge is for a request that needs nothing done, if its table exists.
func acknowledge(r *request) error {
	if _, err := r.table(); err != nil {
		return err
	}
	return r.send(http.StatusNoContent, nil)
}

func refuseOthers(r *request) error {
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		return &failure{http.StatusNotFound, "NotFoundException", "Tamp's Iceberg catalog has no such resource; /v1/config lists what it has"}
	}
	return unsupported(`an engine can create a Tamp table, add columns and append, and nothing was changed; for the rest, see "tamp table --help"`)
}
