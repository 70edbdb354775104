package server_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A proxy adds TLS and the root credential. Unless fault is nil, that answers every other try of each call.
type proxy struct {
	node *httputil.ReverseProxy
	// losesVerdict has a session reset in place of its next word that a result is committed.
	losesVerdict atomic.Bool

	mu     sync.Mutex
	fault  func(http.ResponseWriter)
	acted  bool
	tries  map[string]int
	copies []func()
}

func behindProxy(t *testing.T, s *secured) (*proxy, *client.Client) {
	t.Helper()
	p := &proxy{tries: map[string]int{}}
	upstream := &http.Transport{TLSClientConfig: s.tls.Clone(), Protocols: &http.Protocols{}}
	upstream.Protocols.SetHTTP2(true)
	p.node = &httputil.ReverseProxy{Transport: upstream, ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(&url.URL{Scheme: "https", Host: s.addresses[len(s.addresses)-1]})
		r.Out.Header.Set("Authorization", "Bearer "+s.secrets["root"])
	}}
	front := httptest.NewUnstartedServer(p)
	front.Config.Protocols = &http.Protocols{}
	front.Config.Protocols.SetUnencryptedHTTP2(true)
	front.Start()
	c, err := client.New(client.Config{Addresses: []string{front.Listener.Addr().String()}})
	check(t, err)
	t.Cleanup(func() { _ = c.Close(); front.Close(); upstream.CloseIdleConnections() })
	return p, c
}

func (p *proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if strings.HasSuffix(r.URL.Path, "/Status") || strings.HasSuffix(r.URL.Path, "/ListAddresses") {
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
	if isSession := strings.HasSuffix(r.URL.Path, "/Session"); isSession && fault != nil {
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

type verdictLoser struct {
	http.ResponseWriter
	proxy *proxy
}

func (v verdictLoser) Unwrap() http.ResponseWriter { return v.ResponseWriter }

func (v verdictLoser) Write(frames []byte) (int, error) {
	// A verdict begins with its kind, and then the tag of its version.
	if bytes.Contains(frames, []byte{0x08, byte(tampv1.VerdictKind_VERDICT_KIND_COMMITTED), 0x10}) && v.proxy.losesVerdict.Swap(false) {
		panic(http.ErrAbortHandler)
	}
	return v.ResponseWriter.Write(frames)
}

func parquetSpec(name string) *tampv1.TableSpec {
	return &tampv1.TableSpec{
		Name: name, Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64","v":"FLOAT"}}`,
	}
}

// changeAndDrop makes a table, changes it in each way, and drops it.
func changeAndDrop(t *testing.T, c *client.Client, name string) {
	t.Helper()
	table, err := c.CreateTable(t.Context(), parquetSpec(name))
	check(t, err)
	_, err = c.DeclareSchema(t.Context(), &tampv1.DeclareSchemaRequest{Table: name, Drop: []string{"v"}})
	check(t, err)
	_, err = c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: name, MergingPaused: new(true)})
	check(t, err)
	listing, err := c.List(t.Context(), &tampv1.ListFilesRequest{Table: name})
	if check(t, err); listing.GetTable().GetRevision() != table.GetRevision()+2 {
		t.Errorf("two changes took %v to %v", table, listing.GetTable())
	}
	check(t, c.DropTable(t.Context(), name, table.GetId()))
}

func TestNoAnswerOfAProxyEndsAPlainCall(t *testing.T) {
	p, c := behindProxy(t, startSecured(t, 2, client.InitOptions{Shards: 1, Replicas: 1}))
	faults := []func(http.ResponseWriter){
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
	for i := range 2 * len(faults) {
		p.mu.Lock()
		p.fault, p.acted = faults[i/2], i%2 == 1
		p.mu.Unlock()
		changeAndDrop(t, c, fmt.Sprint("t", i))
	}
}

func TestNoAnswerOfAProxyEndsACommit(t *testing.T) {
	p, c := behindProxy(t, startSecured(t, 2, client.InitOptions{Shards: 1, Replicas: 1}))
	for i, code := range []int{400, 401, 403, 404, 502} {
		p.mu.Lock()
		p.fault = func(w http.ResponseWriter) { w.WriteHeader(code) }
		p.mu.Unlock()
		ingest, err := c.BeginIngest(t.Context(), "t")
		check(t, err)
		p.losesVerdict.Store(true)
		version, err := ingest.Commit(t.Context(), &tampv1.Run{Files: []*tampv1.File{{Path: ingest.Path("0"), Bytes: 1, Rows: 1}}})
		if ingest.Close(); err != nil || version != uint64(i+1) || p.losesVerdict.Load() {
			t.Errorf("after a reset and a %d, commit %d got version %d and %v", code, i+1, version, err)
		}
	}
}

func TestABareDenialIsNoVerdictOnAChange(t *testing.T) {
	s := startSecured(t, 1, client.InitOptions{Shards: 1, Replicas: 1})
	p, c := behindProxy(t, s)
	table, err := c.GetTable(t.Context(), "t")
	check(t, err)
	p.mu.Lock()
	p.acted, p.fault = true, func(w http.ResponseWriter) {
		w.Header().Set("Content-Type", "application/grpc")
		w.Header().Set("Grpc-Status", "16")
	}
	p.mu.Unlock()
	if err := c.DropTable(t.Context(), "t", table.GetId()); !errors.Is(err, client.ErrUnknown) {
		t.Errorf("a drop that was carried out was told: %v", err)
	}
}

func TestLateCopiesOfChangesLeaveASuccessorAlone(t *testing.T) {
	s := startSecured(t, 1, client.InitOptions{Shards: 1, Replicas: 1})
	p, c := behindProxy(t, s)
	changeAndDrop(t, c, "m")
	before, err := s.root.CreateTable(t.Context(), parquetSpec("m"))
	check(t, err)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, send := range p.copies {
		send()
	}
	after, err := s.root.GetTable(t.Context(), "m")
	if check(t, err); after.GetRevision() != before.GetRevision() || !proto.Equal(after.GetSpec(), before.GetSpec()) {
		t.Errorf("%v became %v", before, after)
	}
}

func TestARevocationRefusesNoCallThatIsUnderWay(t *testing.T) {
	s := startSecured(t, 1, client.InitOptions{Shards: 1, Replicas: 1})
	conn := s.dial(0, withTLS(s.tls))
	first, err := s.root.List(t.Context(), &tampv1.ListFilesRequest{Table: "t", Follow: true})
	check(t, err)
	// A relayed follower is sent signs of life, which show that its call was let in.
	waiting, err := tampv1.NewTampClient(conn).ListFiles(metadata.AppendToOutgoingContext(s.as("writer"), "tamp-shard", "0"),
		&tampv1.ListFilesRequest{Table: "t", Since: first.GetCursor(), WaitMs: 50_000})
	check(t, err)
	_, err = waiting.Recv()
	check(t, err)
	check(t, s.root.RevokeCredential(t.Context(), "writer"))
	for err == nil {
		_, err = waiting.Recv()
	}
	if st := status.Convert(err); st.Code() != codes.Unavailable || len(st.Details()) > 0 {
		t.Errorf("it ended with %v", err)
	}
	_, err = tampv1.NewTampClient(conn).GetTable(s.as("writer"), &tampv1.GetTableRequest{Table: "t"})
	if st := status.Convert(err); st.Code() != codes.Unauthenticated || len(st.Details()) != 1 {
		t.Errorf("the next call was told %v, with %v", err, st.Details())
	}
}

func TestARelayedListingBeginsWithItsTable(t *testing.T) {
	s := startSecured(t, 2, client.InitOptions{Shards: 1, Replicas: 1})
	_, err := s.root.CreateTable(t.Context(), parquetSpec("m"))
	check(t, err)
	first, err := s.root.List(t.Context(), &tampv1.ListFilesRequest{Table: "m", Follow: true})
	check(t, err)
	for i := range s.nodes {
		request := &tampv1.ListFilesRequest{Table: "m", Where: "k = 1", Since: first.GetCursor(), WaitMs: 200}
		parts, err := tampv1.NewTampClient(s.dial(i, withTLS(s.tls))).ListFiles(s.as("reader"), request)
		check(t, err)
		if head, err := parts.Recv(); head.GetTable() == nil && status.Code(err) != codes.Unavailable {
			t.Errorf("node %d began with %v, %v", i, head, err)
		}
	}
}

func TestAFilteredFollowerListsAfreshOnceColumnsChange(t *testing.T) {
	c := startSecured(t, 1, client.InitOptions{Shards: 1, Replicas: 1}).root
	spec := parquetSpec("m")
	_, err := c.CreateTable(t.Context(), spec)
	check(t, err)
	first, err := c.List(t.Context(), &tampv1.ListFilesRequest{Table: "m", Follow: true})
	check(t, err)
	_, err = c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: "m", FormatOptions: strings.Replace(spec.FormatOptions, "FLOAT", "DOUBLE", 1)})
	check(t, err)
	for _, where := range []string{"", "v > 0.1"} {
		next, err := c.List(t.Context(), &tampv1.ListFilesRequest{Table: "m", Where: where, Since: first.GetCursor()})
		if check(t, err); next.GetCursor() == first.GetCursor() || next.GetChangesOnly() != (where == "") {
			t.Errorf("after %s, a follower of %q got %v", first.GetCursor(), where, next)
		}
	}
}
