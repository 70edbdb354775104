package backup_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// front returns another address of the store. A request goes on unless answer reports that it has answered.
func (r *rig) front(answer func(http.ResponseWriter, *http.Request) bool) string {
	return r.frontOf(r.Settings.Store.Endpoint, answer)
}

func (r *rig) frontOf(endpoint string, answer func(http.ResponseWriter, *http.Request) bool) string {
	target, err := url.Parse(endpoint)
	must(r.t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if !answer(w, req) {
			proxy.ServeHTTP(w, req)
		}
	}))
	r.t.Cleanup(server.Close)
	return server.URL
}

func (r *rig) survivorsOf(id string, shard uint32) *backup.Survivors {
	parsed, err := backup.ParseID(id)
	must(r.t, err)
	in, err := r.vault.FindComplete(r.ctx, parsed)
	must(r.t, err)
	disk, err := r.vault.Load(r.ctx, in, shard)
	must(r.t, err)
	survivors := backup.NewSurvivors(parsed.Cluster)
	survivors.Add(disk)
	return survivors
}

func (r *rig) objectionTo(id string) string {
	return r.objectionOf(r.survivorsOf(id, catalog.BackupShard))
}

func (r *rig) objectionOf(survivors *backup.Survivors) string {
	objection, err := survivors.Objection(r.ctx)
	must(r.t, err)
	return objection
}

func TestAnOverrideIsRefusedIfTheClusterHasGoneOnElsewhere(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	r.tamp("backup", "create")
	id := r.tamp("backup", "create")
	// A busy machine may delay a stamp for longer than the check waits.
	r.await("an objection while the cluster runs", func() bool { return strings.Contains(r.objectionTo(id), "still running") })
	moved := r.front(func(http.ResponseWriter, *http.Request) bool { return false })
	r.await("the old store to note a move", func() bool {
		r.tamp("config", "set", "--store-endpoint", r.Settings.Store.Endpoint)
		r.tamp("config", "set", "--store-endpoint", moved)
		return r.objectsUnder("tamp/stamps/"+id[:16]+"/left-") > 0
	})
	if objection := r.objectionTo(id); !strings.Contains(objection, "older than a move of the store") {
		t.Errorf("the objection is %q", objection)
	}
}

func TestAnOverrideOfAnotherShardThanTheFirstIsCheckedAlike(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2})
	id := r.tamp("backup", "create")
	survivors := r.survivorsOf(id, 1)
	r.await("an objection while shard 0 runs out of reach", func() bool { return strings.Contains(r.objectionOf(survivors), "still running") })
	survivors.ReachesFirstShard = func() bool { return true }
	if objection := r.objectionOf(survivors); objection != "" {
		t.Errorf("beside its own shard 0 the objection is %q", objection)
	}
	moved := r.front(func(http.ResponseWriter, *http.Request) bool { return false })
	r.await("the old store to note a move", func() bool {
		r.tamp("config", "set", "--store-endpoint", r.Settings.Store.Endpoint)
		r.tamp("config", "set", "--store-endpoint", moved)
		return r.objectsUnder("tamp/stamps/"+id[:16]+"/left-") > 0
	})
	if objection := r.objectionOf(survivors); !strings.Contains(objection, "older than a move of the store") {
		t.Errorf("after a move the objection is %q", objection)
	}
	// With another shard's word for the settings, the disks are compared with the present store.
	r.tamp("backup", "create")
	state, err := r.Client.Status(r.ctx)
	must(t, err)
	survivors.Learn(state.GetSettings())
	if objection := r.objectionOf(survivors); !strings.Contains(objection, "older than the newest backup") {
		t.Errorf("with the present settings the objection is %q", objection)
	}
}

func TestAMoveIsRefusedIfABackupOrItsFilesAreLeftBehind(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	r.write(r.createTables(1), 1)
	r.tamp("backup", "create")
	newest, file := r.tamp("backup", "create"), r.stored()[0]
	r.tamp("table", "drop", "t0", "--yes")
	other := r.otherStore()
	move, copyUnder := other.move, other.copyUnder

	copyUnder("tamp/backups/" + newest)
	r.wantFailure("lacks ", move...)
	copyUnder("tamp/backups/")
	r.wantFailure(file, move...)
	copyUnder(file)
	r.tamp(move...)
}

func TestARevocationIsNotAcknowledgedInAnEmptyStore(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	must(t, r.Client.CreateCredential(r.ctx, "leaked", tampv1.Role_ROLE_ADMIN, client.NewSecret()))
	r.tamp("backup", "create")
	r.Store.Kill()
	must(t, os.Rename(r.Store.DataDir, r.Store.DataDir+".unmounted"))
	must(t, r.Store.Start(r.ctx))
	_, err := servertest.Dial(t, r.Addresses()[0]).RevokeCredential(r.ctx, &tampv1.RevokeCredentialRequest{Name: "leaked"})
	if err == nil || !strings.Contains(err.Error(), "repeat it") {
		t.Errorf("the revocation gave %v", err)
	}
}

func TestACopyThatEndsAnExportLeavesItsOriginalsRecord(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	r.createTables(1)
	id := r.tamp("backup", "create")
	r.tamp("pause", "t0", "--deleting")
	r.tamp("export", "t0")
	othersStamp := "tamp/stamps/" + id[:16] + "/0/09999999999999999999-0000000000000001"
	must(t, r.store.PutStream(r.ctx, othersStamp, strings.NewReader(""), 0))
	r.await("the other's stamp to be found", func() bool { return strings.Contains(r.tamp("status"), "did not write") })
	_, err := servertest.Dial(t, r.Addresses()[0]).AlterTable(r.ctx, &tampv1.AlterTableRequest{Table: "t0", Exported: new(false)})
	if records := r.objectsUnder("tamp/exports/"); err == nil || records != 1 {
		t.Errorf("ending the export gave %v, and left %d records", err, records)
	}
}

func TestClearingAClustersBackupsKeepsAnExportedOne(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	exported := r.tamp("backup", "create")
	r.tamp("export", "--backup", exported)
	r.tamp("backup", "create")
	if said := r.tamp("backup", "delete", exported[:16], "--restored", "--yes"); !strings.Contains(said, "Kept "+exported) {
		t.Errorf("it said %q", said)
	}
	r.awaitBackups(exported)
	r.wantFailure("keep it until nothing reads them", "backup", "delete", exported[:16], "--restored", "--yes")
}

func TestClearingAwayADrillSparesABackupThatATableIsRestoredFrom(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	id := r.tamp("backup", "create")
	must(t, r.vault.ClaimForCopy(r.ctx, r.backups()[0].ID, 1, "t"))
	r.wantFailure("a table is being restored", "backup", "delete", id, "--restored")
	r.tamp("backup", "delete", id, "--copying")
}

func TestABackupsMarksAskForItsEncryption(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	r.tamp("config", "set", "--store-encryption", "AES256")
	id := r.tamp("backup", "create")
	strict := r.front(func(w http.ResponseWriter, req *http.Request) bool {
		denied := req.Method == http.MethodPut && req.Header.Get("X-Amz-Server-Side-Encryption") == ""
		if denied {
			w.WriteHeader(http.StatusForbidden)
		}
		return denied
	})
	r.tamp("export", "--backup", id, "--store-endpoint", strict)
	r.tamp("init", servertest.StartNode(t).Address, "--restore", id, "--store-endpoint", strict)
	r.tamp("backup", "delete", id, "--restored", "--exported", "--store-endpoint", strict)
}

func TestACopyOfTheDataFoldersWaitsForAnOperator(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Shards: 1})
	r.stopForGood(3)
	for _, node := range r.Nodes {
		must(t, node.Start(r.ctx))
	}
	troubled := func() bool {
		ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
		defer cancel()
		said, _ := run(ctx, "", "status")
		return strings.Contains(said, "the data folders were copied")
	}
	r.await("the copy to find itself out", troubled)
	r.wantFailure("the data folders were copied", "backup", "create")
	r.tamp("config", "set", "--accept-store")
	r.tamp("backup", "create")
}

func TestAMissingBackupIsDeletedOnlyByItsIDAndWithConsent(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	id := r.tamp("backup", "create")
	store, err := s3store.Open(r.Settings.GetStore())
	must(t, err)
	defer store.Close()
	folder := "tamp/backups/" + id + "/"
	for _, err := range store.Delete(r.ctx, []string{folder + "complete", folder + "shard-0-of-1"}) {
		must(t, err)
	}
	r.tamp("backup", "create")
	r.await("the backup to be listed as missing", func() bool { return strings.Contains(r.tamp("backup", "list"), "missing, and holds its files") })
	if said := r.tamp("backup", "delete", id[:16], "--yes"); !strings.Contains(said, "Kept the files of "+id) {
		t.Errorf("it said %q", said)
	}
	r.wantFailure("give its id and --yes", "backup", "delete", id[:16], "--yes")
	r.wantFailure("give its id and --yes", "backup", "delete", id)
	r.tamp("backup", "delete", id, "--yes")
	r.awaitBackups()
}

func TestAnExportFromABackupPausesRetention(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	r.tamp("table", "create", "aging")
	r.tamp("table", "retain", "aging", "1h", "--window-length", "1m")
	if exported := r.tamp("export", "aging", "--backup", r.tamp("backup", "create"), "--unpaused"); !strings.Contains(exported, `"paused":true`) {
		t.Errorf("the manifest is %s", exported)
	}
}
