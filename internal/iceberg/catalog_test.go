package iceberg_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/iceberg"
	"github.com/quarrystone/tamp/internal/secret"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const tablesPath = "/v1/namespaces/default/tables"

// A rig is a secured cluster and a catalog, with the published table "t".
type rig struct {
	*testing.T
	*local.Cluster
	address, token string
	web            *http.Client
	admin          *client.Client
}

func (r rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func newRig(t *testing.T, published *tampv1.Iceberg) (r rig) {
	t.Helper()
	var err error
	r.T = t
	r.Cluster, err = local.Start(t.Context(), local.Config{Nodes: 1, Replicas: 1, Shards: 1, TLS: true})
	r.check(err)
	t.Cleanup(func() { r.check(r.Close()) })
	catalog, err := r.AddIceberg(t.Context())
	r.check(err)
	r.token, err = secret.Read(r.Admin.Credential)
	r.check(err)
	roots, err := secret.ReadPool(r.Admin.CA)
	r.check(err)
	r.address, r.web = catalog.Address, &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	credential, err := client.NewCredential(r.token, &tls.Config{RootCAs: roots})
	r.check(err)
	r.admin, err = client.New(client.Config{Addresses: r.Addresses(), Credential: credential, Capabilities: []string{parquet.TiedCells}})
	r.check(err)
	t.Cleanup(func() { r.check(r.admin.Close()) })
	_, err = r.admin.CreateTable(t.Context(), &tampv1.TableSpec{
		Name: "t", Format: parquet.Name, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, Iceberg: published,
		FormatOptions: `{"sort_by":["id"],"columns":{"id":"INT64"}}`,
	})
	r.check(err)
	ingest, err := r.admin.BeginIngest(t.Context(), "t")
	r.check(err)
	defer ingest.Close()
	_, err = ingest.Commit(t.Context(), &tampv1.Run{Files: []*tampv1.File{{Path: ingest.Path("only.parquet"), Bytes: 1, Rows: 9, MaxKey: []byte{0xff}}}})
	r.check(err)
	return r
}

// ask posts a body, or gets the path if there is none.
func (r rig) ask(path, body string) (status int, answer string) {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, _ := http.NewRequestWithContext(r.Context(), method, "https://"+r.address+tablesPath+path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+r.token)
	request.Header.Set("Content-Type", "application/json")
	response, err := r.web.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

// load returns the snapshot of each of the table's refs.
func (r rig) load() map[string]int64 {
	r.Helper()
	var loaded struct {
		Metadata struct {
			Refs map[string]struct {
				ID int64 `json:"snapshot-id"`
			}
		}
	}
	status, text := r.ask("/t", "")
	if status != http.StatusOK {
		r.Fatal(text)
	}
	r.check(json.Unmarshal([]byte(text), &loaded))
	refs := map[string]int64{}
	for name, ref := range loaded.Metadata.Refs {
		refs[name] = ref.ID
	}
	return refs
}

func TestEachTaskOfAPlanRepeatsItsFilter(t *testing.T) {
	t.Parallel()
	const filter = `{"term":"id","type":"lt","value":9007199254740993}`
	r := newRig(t, &tampv1.Iceberg{})
	if _, plan := r.ask("/t/plan", fmt.Sprintf(`{"snapshot-id":%d,"filter":%s}`, r.load()["main"], filter)); !strings.Contains(plan, `"residual-filter":`+filter) {
		t.Error(plan)
	}
}

func TestACommitThatCannotBeJudgedIsUnknown(t *testing.T) {
	t.Parallel()
	const commit, unknown = `{"updates":[{"action":"add-snapshot"}]}`, "CommitStateUnknownException"
	cutOff := iceberg.New(iceberg.Config{Addresses: []string{servertest.HoldPort(t)}, Log: slog.New(slog.DiscardHandler)})
	defer cutOff.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	answer := httptest.NewRecorder()
	cutOff.ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodPost, tablesPath+"/t", strings.NewReader(commit)))
	if !strings.Contains(answer.Body.String(), unknown) {
		t.Errorf("a catalog that is cut off said %s", answer.Body)
	}
	r := newRig(t, &tampv1.Iceberg{})
	r.token = client.NewSecret()
	if _, text := r.ask("/t", commit); !strings.Contains(text, unknown) {
		t.Errorf("a credential that is no longer known was told %s", text)
	}
}

func TestOnlyOneOfManyCreationsAtOnceSucceeds(t *testing.T) {
	t.Parallel()
	r := newRig(t, &tampv1.Iceberg{})
	for i := range 5 {
		var created atomic.Int32
		var rivals sync.WaitGroup
		for range 8 {
			rivals.Go(func() {
				status, text := r.ask("", fmt.Sprintf(`{"name":"n%d","schema":{"type":"struct","fields":[{"id":1,"name":"id","type":"long"}]}}`, i))
				if status == http.StatusOK {
					created.Add(1)
				} else if status != http.StatusConflict {
					t.Error(text)
				}
			})
		}
		if rivals.Wait(); created.Load() != 1 {
			t.Errorf("%d requests made one table", created.Load())
		}
	}
}

func TestALoadSharesNoManifestOfAShorterEdition(t *testing.T) {
	t.Parallel()
	r := newRig(t, &tampv1.Iceberg{})
	first := r.load()["main"]
	_, err := r.admin.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: "t", Iceberg: &tampv1.IcebergChange{KeepMs: 86_400_000}})
	if r.check(err); r.load()["main"] == first {
		t.Error("a load that must last for a day got the manifests of an hour")
	}
}

func TestOnlyACallerThatMaySeeBackupsPlansATag(t *testing.T) {
	t.Parallel()
	r := newRig(t, &tampv1.Iceberg{Tags: new(uint32(100))})
	backup, err := r.admin.CreateBackup(t.Context())
	r.check(err)
	refs := r.load()
	for refs[backup] == 0 {
		time.Sleep(100 * time.Millisecond)
		refs = r.load()
	}
	scoped := r
	scoped.token = client.NewSecret()
	r.check(r.admin.CreateLimitedCredential(t.Context(), "scoped", tampv1.Role_ROLE_READER, "t", scoped.token))
	for _, test := range []struct {
		caller rig
		ref    string
		want   int
	}{{r, backup, http.StatusOK}, {scoped, "main", http.StatusOK}, {scoped, backup, http.StatusForbidden}} {
		if status, text := test.caller.ask("/t/plan", fmt.Sprintf(`{"snapshot-id":%d}`, refs[test.ref])); status != test.want {
			t.Errorf("a plan of %s got %d, not %d: %s", test.ref, status, test.want, text)
		}
	}
}

func TestNoFieldOfAStructThatMayBeNullIsCalledRequired(t *testing.T) {
	t.Parallel()
	r := newRig(t, &tampv1.Iceberg{})
	status, text := r.ask("", `{"name":"n","schema":{"type":"struct","fields":[{"id":1,"name":"id","type":"long"},
		{"id":2,"name":"geo","type":{"type":"struct","fields":[{"id":3,"name":"lat","required":true,"type":"double"}]}}]}}`)
	if status != http.StatusOK || !strings.Contains(text, `"name":"lat","required":false`) {
		t.Error(text)
	}
}
