package disaster

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pq "github.com/parquet-go/parquet-go"

	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/iceberg/metadata"
	"github.com/quarrystone/tamp/internal/secret"
	"github.com/quarrystone/tamp/internal/server/access"
)

// An engine speaks to one "tamp iceberg".
type engine struct {
	*rig
	catalog *local.Process
	token   string
}

func (r *rig) startCatalog() engine {
	catalog, err := r.AddIceberg(r.ctx)
	must(r.t, err)
	return engine{rig: r, catalog: catalog}
}

func (r *rig) publish(table string, flags ...string) {
	r.t.Helper()
	r.tamp(append([]string{"table", "create", table, "--format", "parquet", "--format-options", `{"sort_by":["N"]}`, "--fan-in", "2", "--iceberg"}, flags...)...)
	r.putRow(table)
	r.putRow(table)
}

func (r *rig) putRow(table string) {
	r.t.Helper()
	file := filepath.Join(r.t.TempDir(), "row.parquet")
	must(r.t, pq.WriteFile(file, []struct{ N int64 }{{1}}))
	r.tamp("put", table, file)
}

func (e engine) call(method, path, body string) (status int, answer string) {
	e.t.Helper()
	scheme, transport := "http://", &http.Transport{DisableKeepAlives: true}
	if e.Admin.CA != "" {
		roots, err := secret.ReadPool(e.Admin.CA)
		must(e.t, err)
		scheme, transport.TLSClientConfig = "https://", &tls.Config{RootCAs: roots}
	}
	request, err := http.NewRequestWithContext(e.ctx, method, scheme+e.catalog.Address+"/v1/"+path, strings.NewReader(body))
	must(e.t, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + e.token}}
	response, err := transport.RoundTrip(request)
	must(e.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(e.t, err)
	return response.StatusCode, string(text)
}

func (e engine) want(status int, text, method, path, body string) string {
	e.t.Helper()
	got, answer := e.call(method, path, body)
	if got != status || !strings.Contains(answer, text) {
		e.t.Fatalf("%s %s: got %d %s, want %d with %q", method, path, got, answer, status, text)
	}
	return answer
}

const tableT = "namespaces/default/tables/t"

// load returns the snapshot's id, and the path of its manifest list.
func (e engine) load() (id int64, list string) {
	e.t.Helper()
	var answer struct {
		Metadata struct {
			Snapshots []struct {
				ID   int64  `json:"snapshot-id"`
				List string `json:"manifest-list"`
			}
		}
	}
	must(e.t, json.Unmarshal([]byte(e.want(200, "", "GET", tableT, "")), &answer))
	return answer.Metadata.Snapshots[0].ID, pathOf(answer.Metadata.Snapshots[0].List)
}

func pathOf(address string) string { return strings.TrimPrefix(address, "s3://"+storetest.Bucket+"/") }

func (e engine) wantFiles(snapshot int64, paths []string) {
	e.t.Helper()
	var answer struct {
		Tasks []map[string]struct {
			Path string `json:"file-path"`
		} `json:"file-scan-tasks"`
	}
	must(e.t, json.Unmarshal([]byte(e.want(200, "", "POST", tableT+"/plan", fmt.Sprintf(`{"snapshot-id":%d}`, snapshot))), &answer))
	var planned []string
	for _, task := range answer.Tasks {
		planned = append(planned, pathOf(task["data-file"].Path))
	}
	if slices.Sort(planned); !slices.Equal(planned, slices.Sorted(slices.Values(paths))) {
		e.t.Fatalf("snapshot %d has %v, want %v", snapshot, planned, paths)
	}
}

// wantPresent has another process, which has nothing cached, read the manifests of a load.
func (e engine) wantPresent() (list string) {
	e.t.Helper()
	snapshot, list := e.load()
	other := e.startCatalog()
	defer other.catalog.Kill()
	other.wantFiles(snapshot, e.liveFiles("t"))
	return list
}

func TestALoadOutlastsItsCatalogAndEveryDisk(t *testing.T) {
	r := start(t, oneNode)
	r.publish("t")
	e, files := r.startCatalog(), r.liveFiles("t")
	snapshot, _ := e.load()
	e.catalog.Kill()
	e = r.startCatalog()
	r.merge("t")
	e.wantFiles(snapshot, files)
	e.wantPresent()
	manifests := r.store.paths("tamp/iceberg/")

	r.takeDisks()
	r.boot(nil)
	r.tamp(r.restore("latest", r.store)...)
	r.tamp("resume", "--all", "--deleting")
	r.merge("t")
	r.turnOver()
	r.wantDeleting(r.store)
	r.store.wantFiles(files)
	if left := r.store.paths("tamp/iceberg/"); !slices.Equal(left, manifests) {
		t.Errorf("%v are left of %v", left, manifests)
	}
	r.putRow("t")
	e.wantPresent()
}

func TestAPlanNeverHasTheFilesOfALaterTableOfThatName(t *testing.T) {
	r := start(t, oneNode)
	r.publish("t")
	e := r.startCatalog()
	snapshot, _ := e.load()
	r.tamp("table", "drop", "t", "--yes")
	r.publish("t")
	e.load()
	e.want(400, "must name the snapshot", "POST", tableT+"/plan", "{}")
	e.want(400, "load the table again", "POST", tableT+"/plan", fmt.Sprintf(`{"snapshot-id":%d}`, snapshot))
}

func TestAnAppendThatCannotBeLookedUpIsNotSaidToHaveFailed(t *testing.T) {
	r := start(t, oneNode)
	r.publish("t")
	e := r.startCatalog()
	const repeat = `{"updates":[{"action":"add-snapshot","snapshot":{"snapshot-id":7,"summary":{"operation":"append"}}},
		{"action":"set-snapshot-ref","ref-name":"main","snapshot-id":7}]}`
	r.tamp("table", "alter", "t", "--no-iceberg")
	e.want(500, "CommitStateUnknown", "POST", tableT, repeat)
	r.tamp("table", "alter", "t", "--iceberg")
	r.tamp("pause", "t", "--deleting")
	r.tamp("export", "t")
	e.want(500, "CommitStateUnknown", "POST", tableT, repeat)
	e.want(404, "NoSuchTable", "POST", tableT+"2", repeat)
}

func TestACommitIsNotAcknowledgedAfterARestoreThatMayHaveLostIt(t *testing.T) {
	r := start(t, oneNode)
	r.publish("t")
	r.tamp("backup", "create")
	table, err := r.Client.GetTable(r.ctx, "t")
	must(t, err)
	e, answered := r.startCatalog(), make(chan int, 1)
	r.store.blockChain() // The answer has a load, which waits for a link.
	go func() {
		defer close(answered)
		status, _ := e.call("POST", tableT, fmt.Sprintf(`{"requirements":[{"type":"assert-table-uuid","uuid":%q}]}`, metadata.UUID(table)))
		answered <- status
	}()
	time.Sleep(time.Second)
	e.catalog.Pause()
	r.takeDisks()
	r.store.unblock()
	r.boot(nil)
	r.tamp(r.restore("latest", r.store)...)
	e.catalog.Resume()
	if status := <-answered; status < http.StatusInternalServerError {
		t.Errorf("the commit got %d", status)
	}
}

func TestWhatALoadKeptGoesInTheEnd(t *testing.T) {
	r := start(t, oneNode)
	r.publish("t", "--iceberg-keep", "1s")
	e, files := r.startCatalog(), r.liveFiles("t")
	if unread := r.store.paths("tamp/iceberg/"); len(unread) > 0 {
		t.Errorf("nobody has read the table, and the store has %v", unread)
	}
	snapshot, _ := e.load()
	r.merge("t")
	r.await("the manifests and the merged files to go", func() bool { return r.store.hasNone(files) && len(r.store.paths("tamp/iceberg/")) == 0 })
	e.want(400, "load the table again", "POST", tableT+"/plan", fmt.Sprintf(`{"snapshot-id":%d}`, snapshot))
	r.tamp("table", "alter", "t", "--iceberg", "--iceberg-keep", "1h")
	e.wantPresent()
	if report := r.tamp("verify"); strings.Contains(report, "iceberg") {
		t.Errorf("verify says: %s", report)
	}
}

func TestACatalogFollowsAMoveToAStoreThatLacksItsManifests(t *testing.T) {
	r := start(t, oneNode)
	r.publish("t")
	e := r.startCatalog()
	e.load()
	other := r.store.copy()
	other.remove(other.paths("tamp/iceberg/")...)
	r.tamp(other.move()...)
	r.putRow("t")
	r.store.rollBack(nil)
	e.wantPresent()
	e.want(200, other.endpoint, "GET", tableT, "")
}

func TestAClonePublishesUnderItsOwnRoot(t *testing.T) {
	r := start(t, oneNode)
	r.publish("t")
	clone := r.emptyNodes(1)
	r.tamp(cloneOnto(clone.operator)...)
	if list := clone.startCatalog().wantPresent(); !strings.HasPrefix(list, "tamp-clone-") || len(r.store.paths("tamp/iceberg/")) > 0 {
		t.Errorf("the clone's manifest list is %s", list)
	}
}

func TestACatalogGivesACallerOnlyWhatItsCredentialOpens(t *testing.T) {
	config := oneNode
	config.TLS = true
	r := start(t, config)
	r.publish("t", "--iceberg-tags", "1")
	r.publish("ads/t", "--iceberg-tags", "1")
	backup, nobody := r.tamp("backup", "create"), r.startCatalog()
	as := func(name string, flags ...string) (e engine) {
		file := filepath.Join(t.TempDir(), name)
		r.tamp(append([]string{"credential", "create", name, "--out", file}, flags...)...)
		token, err := secret.Read(file)
		must(t, err)
		return engine{r, nobody.catalog, token}
	}
	reader, team, worker := as("all", "--role", "reader"), as("ads", "--role", "reader", "--tables", "ads/"), as("fleet", "--role", "worker")
	const adsTable = "namespaces/ads/tables/t"
	r.await("the tag", func() bool { return strings.Contains(reader.want(200, "", "GET", adsTable, ""), backup) })
	if answer := reader.want(200, "", "GET", tableT, ""); strings.Contains(answer, keys.SecretKey) {
		t.Errorf("a load has the store's keys: %s", answer)
	}

	// The catalog now has both tables' answers at hand.
	nobody.want(401, "tamp credential create", "GET", tableT, "")
	engine{r, nobody.catalog, secret.New()}.want(401, "NotAuthorized", "GET", "config", "")
	worker.want(403, "has the role worker", "GET", tableT, "")
	team.want(403, "limited", "GET", tableT, "")
	team.want(403, "limited", "POST", tableT+"/plan", "{}")
	team.want(200, `{"identifiers":[]}`, "GET", "namespaces/default/tables", "")
	if strings.Contains(team.want(200, "", "GET", adsTable, ""), backup) {
		t.Error("a credential that may not read backups is shown one")
	}
	r.tamp("credential", "revoke", "all")
	r.await("the revocation", func() bool {
		status, _ := reader.call("GET", tableT, "")
		return status == http.StatusUnauthorized
	})
}

func TestACatalogTrustsANewAuthorityAtOnce(t *testing.T) {
	config := oneNode
	config.TLS = true
	r := start(t, config)
	r.publish("t")
	token, err := secret.Read(r.Admin.Credential)
	must(t, err)
	e := engine{r, r.startCatalog().catalog, token}
	e.load()
	newer := filepath.Join(t.TempDir(), "keys")
	must(t, access.Folder(newer).Generate([]string{"127.0.0.1"}, nil))
	write := func(to string, from ...string) {
		var joined []byte
		for _, path := range from {
			text, err := os.ReadFile(path)
			must(t, err)
			joined = append(joined, text...)
		}
		must(t, os.WriteFile(to, joined, 0o600))
	}
	r.Nodes[0].Kill()
	write(r.Admin.CA, r.Admin.CA, filepath.Join(newer, "ca.crt"))
	for _, name := range []string{"node/tls.crt", "node/tls.key"} {
		write(filepath.Join(filepath.Dir(r.Admin.CA), name), filepath.Join(newer, name))
	}
	must(t, r.Nodes[0].Start(r.ctx))
	e.load()
}
