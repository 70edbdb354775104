package backup_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

func (r *rig) wantFailure(text string, args ...string) {
	r.t.Helper()
	if out, err := run(r.ctx, "", args...); err == nil || !strings.Contains(err.Error(), text) {
		r.t.Errorf("tamp %v gave %q, %v; want a failure with %q", args, out, err, text)
	}
}

func (r *rig) objectsUnder(prefix string) (n int) {
	must(r.t, r.store.Walk(r.ctx, prefix, func(s3store.Entry) { n++ }))
	return n
}

func TestLatestAndTheFlagsPickNoOtherClustersBackup(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	endpoint := r.Settings.Store.Endpoint
	beside, elsewhere := servertest.StartNode(t).Address, servertest.StartNode(t).Address
	r.tamp("init", beside, "--store-endpoint", endpoint, "--shards", "1")
	r.tamp("init", elsewhere, "--store-endpoint", endpoint, "--shards", "1", "--root", "other")
	own, others := r.tamp("backup", "create"), r.tamp("backup", "create", "--cluster", elsewhere)
	r.await("both clusters to stamp the root", func() bool { return r.objectsUnder("tamp/lineages/") == 2 })

	r.wantFailure("no complete backup of its own", "backup", "check", "latest", "--cluster", beside)
	r.wantFailure("no complete backup of its own", "export", "--backup", "latest", "--cluster", beside)
	r.wantFailure("several clusters", "backup", "check", "latest", "--store-endpoint", endpoint)
	r.wantFailure("NoSuchBucket", "backup", "list", "--bucket", "absent")
	besides := r.tamp("backup", "create", "--cluster", beside)
	for want, flags := range map[string][]string{own: {"--root", "tamp"}, besides: {"--cluster", beside}, others: {"--root", "other"}} {
		if got := r.tamp(append([]string{"backup", "check", "latest"}, flags...)...); !strings.Contains(got, want) {
			t.Errorf("with %v, got %s; want %s", flags, got, want)
		}
	}
}

func TestExportsAndRevocationsAreInTheStoreWhenTheyAreAcknowledged(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2})
	r.write(r.createTables(3), 1)
	r.tamp("pause", "--all", "--deleting")
	r.tamp("export")
	must(t, r.Client.CreateCredential(r.ctx, "old", tampv1.Role_ROLE_READER, client.NewSecret()))
	r.tamp("credential", "revoke", "old")
	if exports, revocations := r.objectsUnder("tamp/exports/"), r.objectsUnder("tamp/revocations/"); exports != 3 || revocations != 1 {
		t.Errorf("the store has %d exports and %d revocations", exports, revocations)
	}
	r.tamp("resume", "t0", "--deleting", "--exported")
	if exports := r.objectsUnder("tamp/exports/"); exports != 2 {
		t.Errorf("the store has %d exports", exports)
	}
}

// With four nodes, each lacks a replica of some shard.
func TestTheAPIRefusesAMoveToAStoreThatLacksAnything(t *testing.T) {
	r := start(t, local.Config{Nodes: 4, Shards: 4})
	other, err := local.Start(r.ctx, local.Config{Nodes: 1, Shards: 1, Credentials: r.Credentials, Settings: &tampv1.Settings{Root: "unused"}, StoreArgs: []string{"--no-sync"}})
	must(t, err)
	defer other.Close()
	target, err := s3store.Open(other.Settings.Store)
	must(t, err)
	copyObject := func(object s3store.Entry) {
		body, err := r.store.Get(r.ctx, object.Path, 0, object.Bytes)
		must(t, err)
		must(t, target.PutStream(r.ctx, object.Path, body, object.Bytes))
	}
	move := &tampv1.Settings{Store: &tampv1.Store{Endpoint: other.Settings.Store.Endpoint}}
	wantRefusal := func(text string) {
		t.Helper()
		if _, err := r.Client.Configure(r.ctx, move); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) || !strings.Contains(err.Error(), text) {
			t.Fatalf("got %v, want a refusal with %q", err, text)
		}
	}
	tables := r.createTables(12)
	r.write(tables, 1)
	id := r.tamp("backup", "create")
	files := r.stored()
	for _, path := range files {
		must(t, r.store.Walk(r.ctx, path, copyObject))
	}
	wantRefusal("lacks the newest backup")
	must(t, r.store.Walk(r.ctx, "tamp/backups/"+id+"/complete", copyObject))
	must(t, r.store.Walk(r.ctx, "tamp/backups/"+id+"/shard-", copyObject))
	for _, path := range files {
		target.Delete(r.ctx, []string{path})
		wantRefusal(path)
		must(t, r.store.Walk(r.ctx, path, copyObject))
	}
	_, err = r.Client.Configure(r.ctx, move)
	must(t, err)

	// The stamps were not copied, and the shards start afresh.
	r.store = target
	r.tamp("backup", "create")
	r.await("a stamp in the new store", func() bool { return r.objectsUnder("tamp/stamps/") > 0 })
}

func TestCommandsSayUntilWhenBackupsKeepRemovedRows(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	r.write(r.createTables(2), 1)
	r.tamp("backup", "create")
	r.tamp("table", "drop-windows", "t0", "--no-partition", "--yes")
	for _, args := range [][]string{{"table", "show", "t0"}, {"status", "t0"}, {"table", "drop", "t1", "--yes"}} {
		_, when, _ := strings.Cut(r.tamp(args...), "until about ")
		when, _, _ = strings.Cut(when, " UTC")
		if expiry, err := time.Parse("2006-01-02 15:04", when); err != nil || time.Until(expiry).Round(time.Hour) != 24*time.Hour {
			t.Errorf("tamp %v says %q", args, when)
		}
	}
}

// A sweep for orphans lists a shard's whole folder.
func TestEachShardHasAFolderOfItsOwn(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 3})
	r.write(r.createTables(12), 1)
	owners := map[uint32]uint32{}
	for _, path := range r.stored() {
		name, _ := rules.ParsePath("tamp", path)
		shard := rules.ShardOfTableID(name.Table)
		if owner, taken := owners[name.Incarnation]; taken && owner != shard {
			t.Fatalf("%s, of shard %d, is in the folder of shard %d", path, shard, owner)
		}
		owners[name.Incarnation] = shard
	}
	if len(owners) != 3 {
		t.Errorf("the folders are %v", owners)
	}
}

func TestARestoreVouchesForNoCredentialUntilItHasReadTheRevocations(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2})
	must(t, r.Client.CreateCredential(r.ctx, "leaked", tampv1.Role_ROLE_ADMIN, client.NewSecret()))
	id := r.tamp("backup", "create")
	r.tamp("credential", "revoke", "leaked")

	// The new cluster reaches the store through a proxy that holds back the revocations.
	target, err := url.Parse(r.Settings.Store.Endpoint)
	must(t, err)
	proxy, released := httputil.NewSingleHostReverseProxy(target), make(chan struct{})
	slowStore := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if strings.Contains(req.URL.RawQuery, "revocations") {
			<-released
		}
		proxy.ServeHTTP(w, req)
	}))
	t.Cleanup(slowStore.Close)
	restored := servertest.StartNode(t)
	r.tamp("init", restored.Address, "--store-endpoint", slowStore.URL, "--restore", id, "--old-credentials", "keep")

	// A node lets in whom this list names, and nobody while it gets none.
	list, err := restored.ListCredentials(r.ctx, &tampv1.ListCredentialsRequest{})
	close(released)
	if err == nil {
		t.Errorf("before the store has answered, the cluster vouches for %v", list)
	}
	r.await("the revocations to be read", func() bool {
		list, err = restored.ListCredentials(r.ctx, &tampv1.ListCredentialsRequest{})
		return err == nil
	})
	if got := list.GetCredentials(); len(got) != 1 || !got[0].GetRevoked() {
		t.Errorf("the credentials are %v", got)
	}
}

func TestAnExportedTableTakesNoWriteBeforeARestoreHasReadTheExports(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	r.write(r.createTables(2), 1)
	id := r.tamp("backup", "create")
	r.tamp("pause", "t0", "--deleting")
	r.tamp("export", "t0")

	target, err := url.Parse(r.Settings.Store.Endpoint)
	must(t, err)
	proxy, released := httputil.NewSingleHostReverseProxy(target), make(chan struct{})
	slowStore := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if strings.Contains(req.URL.RawQuery, "exports") {
			<-released
		}
		proxy.ServeHTTP(w, req)
	}))
	t.Cleanup(slowStore.Close)
	restored := servertest.StartNode(t)
	r.tamp("init", restored.Address, "--store-endpoint", slowStore.URL, "--restore", id)

	_, writeErr := restored.BeginIngest(r.ctx, &tampv1.BeginIngestRequest{Table: "t0"})
	_, resumeErr := restored.AlterTable(r.ctx, &tampv1.AlterTableRequest{Table: "t0", DeletingPaused: new(false)})
	close(released)
	for _, err := range []error{writeErr, resumeErr} {
		if err == nil || !strings.Contains(err.Error(), "which tables were exported") {
			t.Errorf("before the store has answered, a change gave %v", err)
		}
	}
	t.Setenv("TAMP_CLUSTER", restored.Address)
	must(t, put(r.ctx, "t1", 2))
	if err := put(r.ctx, "t0", 2); err == nil || !strings.Contains(err.Error(), "was exported") {
		t.Errorf("a write to the exported table gave %v", err)
	}
}

func TestAShardWithNoTableKnowsItsStore(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2})
	r.tamp("backup", "create")
	r.await("shard 1 to stamp the store", func() bool {
		stamped := false
		must(t, r.store.Walk(r.ctx, "tamp/stamps/", func(e s3store.Entry) { stamped = stamped || strings.Contains(e.Path, "/1/0") }))
		return stamped
	})
}
