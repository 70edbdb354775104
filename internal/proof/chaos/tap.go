package chaos

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/proof/check"
)

// The lab's own cluster has the default root.
const defaultRoot = "tamp"

// A tap stands between the coordinators and the store, and records what they ask to delete.
type tap struct {
	endpoint string
	server   *http.Server
	proxy    *httputil.ReverseProxy
	history  *recorder
	// While lying is set, requests are carried out and then reported as failed.
	lying atomic.Bool
	// unrecorded has the ids, as text, of the tables that stay out of the history.
	unrecorded sync.Map
}

// leaveOut keeps a table's deletes out of the history. The tap may be nil.
func (t *tap) leaveOut(table uint64) {
	if t != nil {
		t.unrecorded.Store(fmt.Sprint(table), true)
	}
}

func openTap(store string, history *recorder) (_ *tap, err error) {
	t := &tap{history: history}
	t.proxy = &httputil.ReverseProxy{
		// The Host header is signed, so it stays as it is.
		Rewrite:      func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", store },
		Transport:    &http.Transport{MaxIdleConnsPerHost: 64, IdleConnTimeout: time.Second, DisableCompression: true},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusServiceUnavailable) },
		ModifyResponse: func(*http.Response) error {
			if t.lying.Load() {
				return io.ErrUnexpectedEOF
			}
			return nil
		},
		ErrorLog: log.New(io.Discard, "", 0),
	}
	t.server = &http.Server{Handler: t, ReadHeaderTimeout: patience}
	t.endpoint, err = t.listen()
	return t, err
}

// listen gives the tap one more address.
func (t *tap) listen() (endpoint string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	go func() { _ = t.server.Serve(listener) }() // It returns at close.
	return "http://" + listener.Addr().String(), nil
}

func (t *tap) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var request struct {
		Paths []string `xml:"Object>Key"`
	}
	switch query := r.URL.Query(); {
	case r.Method == http.MethodPost && query.Has("delete"):
		body, err := io.ReadAll(r.Body)
		if err == nil {
			err = xml.Unmarshal(body, &request)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
	case r.Method == http.MethodDelete && !query.Has("uploadId"):
		_, path, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		request.Paths = []string{path}
	}
	sent := t.history.now()
	for _, path := range request.Paths {
		if _, leftOut := t.unrecorded.Load(filepath.Base(filepath.Dir(path))); !leftOut && !check.IsOwnRecord(defaultRoot, path) {
			t.history.object(sent, check.Access_ACCESS_DELETE, path, nil)
		}
	}
	t.proxy.ServeHTTP(w, r)
}

func (t *tap) close() error { return t.server.Close() }
