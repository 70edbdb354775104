package backup_test

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// watchMove puts a proxy before the cluster's store, for its next move. It calls lastLook once that has compared the two
// stores for the last time, and decided once the move is decided, and loses the request that showed that.
func (r *rig) watchMove(lastLook, decided func()) {
	var looks atomic.Int32
	var moving atomic.Bool
	r.tamp("config", "set", "--store-endpoint", r.front(func(w http.ResponseWriter, req *http.Request) bool {
		switch {
		case !moving.Load():
		// Each look ends by asking the old store for its relatives' revocations.
		case req.URL.Query().Get("prefix") == "tamp/revocations/" && looks.Add(1) == 2:
			lastLook()
		case req.Method == http.MethodPut && (strings.Contains(req.URL.Path, "/left-") || strings.Contains(req.URL.Path, "/departed-")):
			moving.Store(false)
			decided()
			w.WriteHeader(http.StatusForbidden)
			return true
		}
		return false
	}))
	moving.Store(true)
}

func (r *rig) crash() {
	r.Nodes[0].Kill()
	must(r.t, r.Nodes[0].Start(r.ctx))
}

func TestAMoveThatIsRetriedCarriesAnExportFromItsLastLook(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	id, other := r.tamp("backup", "create"), r.otherStore()
	other.copyUnder("tamp/")
	r.watchMove(func() {
		r.tamp("export", "--backup", id, "--cluster-gone", "--store-endpoint", r.Settings.Store.Endpoint)
	}, r.crash)
	r.tamp(other.move...)
	if !other.has("tamp/stamps/" + id[:16] + "/0/watched-" + id) {
		t.Error("the new store has no note of the export")
	}
	if notes := r.objectsUnder("tamp/stamps/" + id[:16] + "/left-3"); notes != 1 {
		t.Errorf("the old store has %d notes of the move", notes)
	}
}

func TestATablesRestoreThatMeetsAMoveClaimsItsBackupInTheNewStore(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	table := r.createTables(1)[0]
	r.write([]string{table}, 1)
	id, other := r.tamp("backup", "create"), r.otherStore()
	other.copyUnder("tamp/")
	claim := "tamp/backups/" + id + "/copying-"
	var copies, unclaimed atomic.Int32
	target := r.frontOf(other.move[3], func(_ http.ResponseWriter, req *http.Request) bool {
		if req.Header.Get("X-Amz-Copy-Source") != "" {
			if copies.Add(1); !other.has(claim) {
				unclaimed.Add(1)
			}
		}
		return false
	})
	var restore sync.WaitGroup
	var restoreErr error
	r.watchMove(func() {
		restore.Go(func() { _, restoreErr = run(r.ctx, "", "table", "restore", table, "--backup", id, "--as", "past") })
		r.await("the claim", func() bool { return r.objectsUnder(claim) > 0 })
	}, func() {})
	r.tamp("config", "set", "--store-endpoint", target)
	restore.Wait()
	must(t, restoreErr)
	if copies.Load() == 0 || unclaimed.Load() > 0 || other.has(claim) {
		t.Errorf("of %d copies, the backup could have expired during %d. Is it still claimed? %t", copies.Load(), unclaimed.Load(), other.has(claim))
	}
}

func TestADrillDoesNotFollowAClusterThatHasExpiredItsBackup(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1, Settings: &tampv1.Settings{BackupsKept: 1}})
	r.write(r.createTables(1), 1)
	id, other, drill := r.tamp("backup", "create"), r.otherStore(), servertest.StartNode(t).Address
	other.copyUnder("tamp/")
	r.watchMove(func() { r.tamp("init", drill, "--restore", id, "--store-endpoint", r.Settings.Store.Endpoint) }, func() {})
	r.tamp(other.move...)
	r.tamp("backup", "create")
	r.await("the backup to expire", func() bool { return !other.has("tamp/backups/" + id + "/shard-") })
	r.wantFailure("lacks the newest backup", slices.Concat(other.move, []string{"-c", drill})...)
}

func TestAMoveIsRefusedWithoutTheFilesOfARelativesExportedTable(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	table := r.createTables(1)[0]
	r.write([]string{table}, 1)
	id, inherited, drill := r.tamp("backup", "create"), r.stored()[0], servertest.StartNode(t).Address
	r.tamp("init", drill, "--restore", id, "--store-endpoint", r.Settings.Store.Endpoint)
	other := r.otherStore()
	other.copyUnder("tamp/")
	_, err := run(r.ctx, `{"key": "a", "value": "b"}`, "put", table, "-c", drill)
	must(t, err)
	written := slices.DeleteFunc(r.stored(), func(path string) bool { return path == inherited })[0]
	r.tamp("pause", table, "--merging", "--deleting", "-c", drill)
	r.tamp("export", table, "-c", drill, "--cluster-gone")
	r.wantFailure(written, other.move...)
	other.copyUnder(written)

	// What the cluster itself has uploaded since the restore is in no other's table.
	orphan := fmt.Sprintf("%s/999999-0.sst", path.Dir(inherited))
	r.tamp("pause", table, "--deleting")
	must(t, r.store.Put(r.ctx, orphan, strings.NewReader("x"), 1))
	r.tamp(other.move...)
}

func TestACopyDoesNotReturnToAStoreThatTookNoNoteOfItsLeaving(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	r.watchMove(func() {}, func() {})
	settings, err := r.Client.Configure(r.ctx, nil)
	must(t, err)
	r.stopForGood(1)
	must(t, r.Nodes[0].Start(r.ctx))
	r.awaitCopied()
	other := r.otherStore()
	other.copyUnder("tamp/")
	var down atomic.Bool
	r.tamp("config", "set", "--store-endpoint", r.frontOf(other.move[3], func(w http.ResponseWriter, _ *http.Request) bool {
		refused := down.Load()
		if refused {
			w.WriteHeader(http.StatusForbidden)
		}
		return refused
	}))
	r.await("the copy to go on", func() bool {
		status, err := r.Client.NodeStatus(r.ctx, r.Nodes[0].Address)
		return err == nil && status.GetShards()[0].GetStoreTrouble() == ""
	})
	r.awaitSettled()
	down.Store(true)
	back := []string{"config", "set", "--store-endpoint", settings.Store.Endpoint}
	r.wantFailure("may be the store that this cluster left", back...)
	r.tamp("config", "set", "--accept-store")
	r.tamp(back...)
}

func TestAnExportBesideAGoneClusterFailsIfTheRestoredOneMovesItsStore(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	id, restored := r.tamp("backup", "create"), servertest.StartNode(t).Address
	must(t, r.Nodes[0].Stop())
	r.tamp("init", restored, "--restore", id, "--store-endpoint", r.Settings.Store.Endpoint)
	own, other := r.tamp("backup", "create", "-c", restored), r.otherStore()
	other.copyUnder("tamp/")
	var once sync.Once
	old := r.front(func(_ http.ResponseWriter, req *http.Request) bool {
		if req.Method == http.MethodPut {
			once.Do(func() { r.tamp(slices.Concat(other.move, []string{"-c", restored})...) })
		}
		return false
	})
	for _, backup := range []string{id, own} {
		r.wantFailure(own[:16], "export", "--backup", backup, "--cluster-gone", "--store-endpoint", old)
	}
	r.tamp("export", "--backup", id, "--cluster-gone", "-c", restored)
	if !other.has("tamp/stamps/" + own[:16] + "/0/watched-" + id) {
		t.Error("the new store has no note of the export")
	}
}

func TestAMoveOfManyShardsFromASlowStoreEndsWithinItsFence(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 64})
	r.tamp("config", "set", "--store-endpoint", r.front(func(_ http.ResponseWriter, req *http.Request) bool {
		if strings.HasPrefix(req.URL.Query().Get("prefix"), "tamp/exports/") {
			time.Sleep(400 * time.Millisecond)
		}
		return false
	}))
	r.tamp("config", "set", "--store-endpoint", r.Settings.Store.Endpoint)
}
