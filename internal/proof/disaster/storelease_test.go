package disaster

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	leaseHasEnded     = "the store lease has ended"
	defaultStoreLease = chainstate.DefaultLeaseMs * time.Millisecond
)

// withStoreLease gives a cluster another lease than the rig's short one.
func withStoreLease(config local.Config, length time.Duration) local.Config {
	if config.Settings == nil {
		config.Settings = &tampv1.Settings{}
	}
	config.Settings.StoreLeaseMs = new(uint64(length.Milliseconds()))
	return config
}

func (o operator) awaitEndOfStoreLease() {
	o.t.Helper()
	o.await("the store lease to end", func() bool {
		said, err := o.run("", "status")
		return err != nil && strings.Contains(said, "The store lease has ended")
	})
}

func (o operator) get(path string) (status int, body string) {
	o.t.Helper()
	request, err := http.NewRequestWithContext(o.ctx, http.MethodGet, "http://"+o.addresses[0]+path, nil)
	must(o.t, err)
	answer, err := http.DefaultClient.Do(request)
	must(o.t, err)
	defer answer.Body.Close()
	data, err := io.ReadAll(answer.Body)
	must(o.t, err)
	return answer.StatusCode, string(data)
}

// denyKey has the store refuse one of the names that processes are given for the same key. No signature covers that name.
func (s *store) denyKey(denied *atomic.Value) {
	s.watch(func(req *http.Request) bool {
		before, rest, _ := strings.Cut(req.Header.Get("Authorization"), "Credential=")
		name, after, _ := strings.Cut(rest, "/")
		req.Header.Set("Authorization", before+"Credential="+keys.AccessKey+"/"+after)
		return denied.Load() == name
	})
}

func TestAPausedClusterThatResumesWithoutItsStoreServesNothingBesideItsSuccessor(t *testing.T) {
	r := start(t, withStoreLease(oneNode, defaultStoreLease))
	r.write(r.createTable("t"), 1, 1)
	r.awaitShipped()
	r.Nodes[0].Pause()
	restored, began := r.spare(), time.Now()
	restored.tamp(restored.restore("latest", r.store.alias())...)
	if waited := time.Since(began); waited < defaultStoreLease {
		t.Errorf("the restore served after %v", waited)
	}
	restored.write("t", 2, 2)
	r.store.down.Store(true)
	r.Nodes[0].Resume()
	r.wantFailure(leaseHasEnded, "files", "t", "--timeout", "25s")
	r.wantFailure(leaseHasEnded, "table", "create", "later", "--timeout", "3s")
	restored.wantRows("t", 2)
}

func TestEveryDoorSaysWhyItWaitsForTheStoreLease(t *testing.T) {
	r := start(t, oneNode)
	r.publish("t")
	catalog, writer := r.startCatalog(), r.client()
	ingest, err := writer.BeginIngest(r.ctx, r.createTable("rows"))
	must(t, err)
	defer ingest.Close()
	r.awaitShipped()
	r.store.down.Store(true)
	r.awaitEndOfStoreLease()

	r.wantFailure(leaseHasEnded, "files", "t", "--timeout", "3s")
	if status, body := r.get("/v1/tables/t"); status != http.StatusTooManyRequests || !strings.Contains(body, leaseHasEnded) {
		t.Errorf("HTTP gives %d, %s", status, body)
	}
	if status, body := catalog.call(http.MethodGet, "namespaces/default/tables/t", ""); status != http.StatusServiceUnavailable || !strings.Contains(body, leaseHasEnded) {
		t.Errorf("the Iceberg catalog gives %d, %s", status, body)
	}
	if _, metrics := r.get("/metrics"); !strings.Contains(metrics, `tamp_store_lease_ended{shard="0"} 1`) {
		t.Errorf("the metrics are:\n%s", metrics)
	}
	for name, call := range map[string]func(context.Context) error{
		"a listing": func(ctx context.Context) error {
			_, err := writer.List(ctx, &tampv1.ListFilesRequest{Table: "t"})
			return err
		},
		"a commit": func(ctx context.Context) error {
			_, err := writer.Commit(ctx, &tampv1.CommitRequest{Token: ingest.GetToken()})
			return err
		},
	} {
		brief, cancel := context.WithTimeout(r.ctx, aWhile)
		if err := call(brief); err == nil || !strings.Contains(err.Error(), leaseHasEnded) {
			t.Errorf("in Go, %s gives %v", name, err)
		}
		cancel()
	}

	r.store.down.Store(false)
	r.write("rows", 1, 1)
}

func TestTheStoreLeaseIsTurnedOffOnlyWithConsent(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.awaitShipped()
	r.store.down.Store(true)
	r.awaitEndOfStoreLease()
	r.wantFailure("must be from 1000 to 3600000", "config", "set", "--store-lease", "10ms")
	r.wantFailure("add --accept-data-loss", "config", "set", "--store-lease", "off")
	if settings := r.tamp("config", "set", "--store-lease", "off", "--accept-data-loss"); !strings.Contains(strings.Join(strings.Fields(settings), " "), "store-lease off") {
		t.Errorf("the settings are:\n%s", settings)
	}
	r.tamp("files", "t")

	other := r.spare()
	found := []string{"init", other.addresses[0], "--store-endpoint", newStore(t).endpoint, "--bucket", r.store.location().GetBucket(), "--store-lease", "off"}
	other.wantFailure("add --accept-data-loss", found...)
	other.tamp(append(found, "--accept-data-loss")...)
}

func TestAWorkerKeepsTheClusterServingWhenTheCoordinatorsKeysExpire(t *testing.T) {
	env := []string{"AWS_ACCESS_KEY_ID=" + keys.AccessKey}
	r := start(t, local.Config{Nodes: 3, Shards: 2, Env: env})
	var denied atomic.Value
	r.store.denyKey(&denied)
	env[0] = "AWS_ACCESS_KEY_ID=coordinator"
	for _, node := range r.Nodes {
		node.Kill()
		must(t, node.Start(r.ctx))
	}
	r.write(r.createTable("t"), 1, 1)
	r.awaitShipped()
	denied.Store("coordinator")
	r.awaitEndOfStoreLease()

	// It must be able to start, and to connect, while there is no lease.
	env[0] = "AWS_ACCESS_KEY_ID=worker"
	must(t, r.AddWorkers(1))
	for sequence := range uint64(4) {
		r.write("t", sequence+2, sequence+2)
		time.Sleep(storeLease)
	}
	r.wantRows("t", 5)
	r.await("a merge", func() bool { return len(r.liveFiles("t")) == 1 })
}

func TestOneMembersKeysKeepTheClusterServing(t *testing.T) {
	env := []string{"AWS_ACCESS_KEY_ID=" + keys.AccessKey}
	r := start(t, local.Config{Nodes: 3, Shards: 3, Env: env})
	var denied atomic.Value
	r.store.denyKey(&denied)
	env[0] = "AWS_ACCESS_KEY_ID=expired"
	for _, node := range r.Nodes[:2] {
		node.Kill()
		must(t, node.Start(r.ctx))
	}
	r.write(r.createTable("t"), 1, 1)
	denied.Store("expired")
	time.Sleep(2 * storeLease)
	for _, address := range r.addresses {
		member := operator{t, r.ctx, []string{address}, nil}
		r.await("a listing through "+address, func() bool { status, _ := member.get("/v1/tables/t"); return status == http.StatusOK })
	}
	r.write("t", 2, 2)
}

func TestNoWriteIsAcknowledgedIntoAStoreThatIsKnownToBeEmpty(t *testing.T) {
	r := start(t, withStoreLease(local.Config{Nodes: 1, Shards: 2}, time.Hour))
	full, empty := r.createTable(tableIn(0)), r.createTable(tableIn(1))
	r.write(full, 1, 1)
	r.awaitShipped()
	r.store.down.Store(true)
	disk := r.store.contents("tamp/")
	r.store.rollBack(nil)
	r.store.down.Store(false)
	r.awaitEndOfStoreLease()
	time.Sleep(aWhile)
	for _, table := range []string{full, empty} {
		if _, err := r.run(`{"key": "k", "value": "v"}`+"\n", "put", table, "--timeout", "3s"); err == nil || !strings.Contains(err.Error(), "empty, rolled back or another store") {
			t.Errorf("a put to %s gave %v", table, err)
		}
	}
	r.store.rollBack(disk)
	r.write(empty, 1, 1)
	r.wantRows(full, 1)
	r.wantRows(empty, 1)
}

func TestARestoreIsRefusedInAStoreThatARunningClusterHasLeft(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 1)
	r.awaitShipped()
	r.store.down.Store(true) // So the cluster's note never arrives.
	other := r.store.copy()
	r.tamp(other.move("--old-store-gone")...)
	r.write("t", 2, 2)
	restored := r.spare()
	restored.wantFailure("has moved from", restored.restore("latest", r.store.alias())...)
	restored.wantFailure(other.endpoint, restored.restore("latest", r.store.alias())...)
}

// The old cluster cannot know that its successor has revoked the credential.
func TestAnAdminOtherThanRootCannotTurnOffAStoreLeaseThatHasEnded(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1, TLS: true})
	admin := r.operator
	admin.login = r.Admin.Args()
	r.createTable("t")
	r.store.down.Store(true)
	admin.awaitEndOfStoreLease()
	turnOff := []string{"config", "set", "--store-lease", "off", "--accept-data-loss", "--timeout", "3s"}
	r.await("the admin to be shut out", func() bool {
		_, err := admin.run("", "credential", "list", "--timeout", "2s")
		return err != nil && strings.Contains(err.Error(), "only the root credential")
	})
	admin.wantFailure("only the root credential", turnOff...)
	admin.wantFailure(leaseHasEnded, "files", "t", "--timeout", "3s")
	r.tamp(turnOff...)
	admin.tamp("files", "t")
}
