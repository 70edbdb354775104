package server_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A namedStore is a cluster whose store gives a server's name, and whose writers have an S3 client of their own.
type namedStore struct {
	*testing.T
	node   *servertest.Node
	client *client.Client
	store  *s3store.Store
	// copies counts the store's copies of tables' files. It refuses the next so many.
	copies, refusals atomic.Int32
	// deniesCopies stands for keys that may write only the chain.
	deniesCopies atomic.Bool
}

func newNamedStore(t *testing.T, name string) *namedStore {
	t.Setenv("AWS_ACCESS_KEY_ID", storetest.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", storetest.SecretKey)
	c, config := &namedStore{T: t}, storetest.Start(t).Store
	target, err := url.Parse(config.Endpoint)
	c.check(err)
	server, transport := httputil.NewSingleHostReverseProxy(target), &http.Transport{}
	server.Transport, server.ModifyResponse = transport, func(answer *http.Response) error {
		answer.Header.Set("Server", name)
		return nil
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.Header.Get("X-Amz-Copy-Source"), ".own") {
			if c.deniesCopies.Load() {
				http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
				return
			}
			if c.refusals.Add(-1) >= 0 {
				w.WriteHeader(http.StatusInsufficientStorage)
				return
			}
			c.copies.Add(1)
		}
		server.ServeHTTP(w, r)
	}))
	t.Cleanup(func() { proxy.Close(); transport.CloseIdleConnections() })
	config.Endpoint = proxy.URL
	c.store, err = s3store.Open(config)
	c.check(err)
	t.Cleanup(c.store.Close)
	c.node = servertest.Start(t, 1, 1, 1, &tampv1.Settings{Store: config, LeaseMs: 3_600_000})[0]
	c.client, err = client.New(client.Config{Addresses: []string{c.node.Address}})
	c.check(err)
	t.Cleanup(func() { _ = c.client.Close() })
	_, err = c.client.CreateTable(t.Context(), &tampv1.TableSpec{Name: "t", Format: "own", Policy: &tampv1.Policy{OwnPlanner: new(true)}})
	c.check(err)
	return c
}

func (c *namedStore) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func runOfRow(path string) *tampv1.Run {
	return &tampv1.Run{Files: []*tampv1.File{{Path: path, Bytes: 3, Rows: 1}}}
}

// upload returns a commit that does not vouch for its file.
func (c *namedStore) upload() (commit *tampv1.CommitRequest, path string) {
	lease, err := c.node.BeginIngest(c.Context(), &tampv1.BeginIngestRequest{Table: "t"})
	c.check(err)
	path = lease.Prefix + "0.own"
	c.check(c.store.Put(c.Context(), path, strings.NewReader("row"), 3))
	return &tampv1.CommitRequest{Token: lease.Token, Runs: []*tampv1.Run{runOfRow(path)}}, path
}

// destroy is what a late first write can do on erasure-coded MinIO.
func (c *namedStore) destroy(path string) { c.store.Delete(c.Context(), []string{path}) }

func (c *namedStore) wantReadable(runs int) {
	c.Helper()
	listing, err := c.client.List(c.Context(), &tampv1.ListFilesRequest{Table: "t"})
	if c.check(err); len(listing.Runs) != runs {
		c.Fatalf("the table has %d runs, want %d", len(listing.Runs), runs)
	}
	for _, run := range listing.Runs {
		body, err := c.store.Get(c.Context(), run.Files[0].Path, 0, 3)
		c.check(err)
		if row, _ := io.ReadAll(body); body.Close() != nil || string(row) != "row" {
			c.Fatalf("%s has %q", run.Files[0].Path, row)
		}
	}
}

func (c *namedStore) overHTTP(commit *tampv1.CommitRequest, headers ...string) *tampv1.Verdict {
	verdict := &tampv1.Verdict{}
	c.check(protojson.Unmarshal([]byte(expect(c.T, c.node, http.StatusOK, "", "POST", "/v1/commit", protojson.Format(commit), headers...)), verdict))
	return verdict
}

var waysToCommit = map[string]func(*namedStore, *tampv1.CommitRequest) *tampv1.Verdict{
	"HTTP": func(c *namedStore, commit *tampv1.CommitRequest) *tampv1.Verdict { return c.overHTTP(commit) },
	"a batch": func(c *namedStore, commit *tampv1.CommitRequest) *tampv1.Verdict {
		batch, err := c.node.Batch(c.Context(), &tampv1.BatchRequest{Calls: []*tampv1.Call{{Request: &tampv1.Call_Commit{Commit: commit}}}})
		c.check(err)
		return batch.Answers[0].Verdict
	},
	"a session": func(c *namedStore, commit *tampv1.CommitRequest) *tampv1.Verdict {
		verdict, err := c.client.Commit(c.Context(), commit)
		c.check(err)
		return verdict
	},
}

func TestALateWriteOfAWritersOwnClientCannotReachACommittedFile(t *testing.T) {
	for way, send := range waysToCommit {
		t.Run(way, func(t *testing.T) {
			c := newNamedStore(t, "MinIO")
			want := func(commit *tampv1.CommitRequest, kind tampv1.VerdictKind, reason string) {
				t.Helper()
				if got := send(c, proto.CloneOf(commit)); got.GetKind() != kind || !strings.Contains(got.GetReason(), reason) {
					t.Fatalf("the verdict is %v, want %v", got, kind)
				}
			}
			commit, path := c.upload()
			commit.Producer, commit.Offsets = "log", &tampv1.Offsets{To: 5}
			want(commit, tampv1.VerdictKind_VERDICT_KIND_COMMITTED, "")
			c.destroy(path)
			c.wantReadable(1)
			want(commit, tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED, "")

			commit, path = c.upload()
			c.destroy(path)
			want(commit, tampv1.VerdictKind_VERDICT_KIND_LATE, path)
			commit, _ = c.upload()
			commit.Runs[0].Files[0].Bytes++
			want(commit, tampv1.VerdictKind_VERDICT_KIND_LATE, "has 3 bytes")
			c.wantReadable(1)
		})
	}
}

func TestACommitWaitsWhileItsFilesCannotBeCopied(t *testing.T) {
	c := newNamedStore(t, "nginx")
	commit, path := c.upload()
	c.refusals.Store(100)
	expect(t, c.node, http.StatusTooManyRequests, "could not be copied", "POST", "/v1/commit", protojson.Format(commit))
	c.wantReadable(0)
	c.refusals.Store(0)
	c.overHTTP(commit)
	c.destroy(path)
	c.wantReadable(1)
}

func TestACommitIsRefusedByNameIfTheCoordinatorMayNotCopy(t *testing.T) {
	c := newNamedStore(t, "MinIO")
	commit, _ := c.upload()
	c.deniesCopies.Store(true)
	expect(t, c.node, http.StatusForbidden, "Allow the coordinators PutObject", "POST", "/v1/commit", protojson.Format(commit))
	c.deniesCopies.Store(false)
	if verdict := c.overHTTP(commit); verdict.GetKind() != tampv1.VerdictKind_VERDICT_KIND_LATE {
		t.Errorf("after the writer heard that nothing was committed, its commit gets %v", verdict)
	}
	c.wantReadable(0)
}

func TestNoFileIsCopiedThatWasWrittenOnceOrIsInAnAtomicStore(t *testing.T) {
	c := newNamedStore(t, "MinIO")
	commit, _ := c.upload()
	c.overHTTP(commit, tampv1.WrittenOnceHeader, "true")
	commit, _ = c.upload()
	commit.WrittenOnce = true
	c.overHTTP(commit)
	ingest, err := c.client.BeginIngest(t.Context(), "t")
	c.check(err)
	defer ingest.Close()
	c.check(c.store.Put(t.Context(), ingest.Path("0.own"), strings.NewReader("row"), 3))
	_, err = ingest.Commit(t.Context(), runOfRow(ingest.Path("0.own")))
	c.check(err)
	if c.wantReadable(3); c.copies.Load() != 0 {
		t.Errorf("%d files that were written once were copied", c.copies.Load())
	}

	// Package s3store has not written this file, so the Go client must not vouch for it.
	ingest, err = c.client.BeginIngest(t.Context(), "t")
	c.check(err)
	defer ingest.Close()
	if _, err = ingest.Commit(t.Context(), runOfRow(ingest.Path("0.own"))); err == nil || !strings.Contains(err.Error(), "does not have") {
		t.Errorf("a file that was never uploaded gives %v", err)
	}

	c = newNamedStore(t, "AmazonS3")
	commit, _ = c.upload()
	c.overHTTP(commit)
	if c.wantReadable(1); c.copies.Load() != 0 {
		t.Error("a file in an atomic store was copied")
	}
}
