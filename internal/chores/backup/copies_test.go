package backup_test

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAnOriginalRefusesToListFilesThatItsCopyHasDeleted(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	tables := r.createTables(2)
	r.tamp("pause", "--all")
	r.write(tables, 1)
	id := r.tamp("backup", "create")
	listing, err := r.Client.List(r.ctx, &tampv1.ListFilesRequest{Table: tables[0]})
	must(t, err)
	gone := listing.Runs[0].Files[0].Path
	must(t, r.store.Delete(r.ctx, []string{gone})[gone])
	must(t, r.store.Put(r.ctx, "tamp/stamps/"+id[:16]+"/0/00000000000009000000-0000000000000001", strings.NewReader(""), 0))

	list := func(req *tampv1.ListFilesRequest) error {
		_, err := r.Client.List(r.ctx, req)
		return err
	}
	r.await("the original to find the copy's stamp", func() bool { return list(&tampv1.ListFilesRequest{Table: tables[0]}) != nil })
	for _, follow := range []bool{false, true} {
		err := list(&tampv1.ListFilesRequest{Table: tables[0], Follow: follow})
		if !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) || !strings.Contains(err.Error(), "a copy of this cluster") || !strings.Contains(err.Error(), gone) {
			t.Errorf("the listing gave %v", err)
		}
	}
	r.checkRows(tables[1], 1)
	r.wantFailure("cannot be read", "verify")
	r.tamp("config", "set", "--accept-store")
	must(t, list(&tampv1.ListFilesRequest{Table: tables[0]}))
}

func TestAnOriginalsListingDoesNotWaitForASilentStore(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	id := r.tamp("backup", "create")
	r.await("the first stamp", func() bool { return r.objectsUnder("tamp/stamps/"+id[:16]+"/0/0") > 0 })
	var silent atomic.Bool
	r.tamp("config", "set", "--store-endpoint", r.front(func(_ http.ResponseWriter, req *http.Request) bool {
		if silent.Load() && req.Method == http.MethodHead && strings.HasSuffix(req.URL.Path, ".sst") {
			time.Sleep(1200 * time.Millisecond) // Longer than a Python client waits for a node.
		}
		return false
	}))
	listing := &tampv1.ListFilesRequest{Table: r.createTables(1)[0]}
	r.write([]string{listing.Table}, 1)
	r.awaitNewSeries(id)
	r.remove(r.store, r.stored()...)
	must(t, r.store.Put(r.ctx, "tamp/stamps/"+id[:16]+"/0/00000000000009000000-0000000000000001", strings.NewReader(""), 0))
	r.await("the original to find the copy's stamp", func() bool {
		_, err := r.Client.List(r.ctx, listing)
		return err != nil
	})
	silent.Store(true)
	_, err := r.Client.List(r.ctx, listing)
	must(t, err)
}

// stopForGood stops every node, and reboots its machine. The first few get copies of their folders, and the rest get none.
func (r *rig) stopForGood(copies int) {
	r.tamp("backup", "create")
	for i, node := range r.Nodes {
		r.await("the folder to be marked", func() bool {
			_, err := os.Stat(node.DataDir + "/home")
			return err == nil
		})
		must(r.t, node.Stop())
		must(r.t, os.RemoveAll(r.MarkerDir(i)))
		must(r.t, os.Mkdir(r.MarkerDir(i), 0o700))
		must(r.t, os.Rename(node.DataDir, node.DataDir+".original"))
		if i < copies {
			must(r.t, os.CopyFS(node.DataDir, os.DirFS(node.DataDir+".original")))
		}
	}
}

// awaitCopied waits until every shard of the first node says that it is a copy.
func (r *rig) awaitCopied() {
	r.await("every shard to find itself out", func() bool {
		status, _ := r.Client.NodeStatus(r.ctx, r.Nodes[0].Address)
		return len(status.GetShards()) > 0 && !slices.ContainsFunc(status.GetShards(), func(s *tampv1.ShardStatus) bool {
			return !strings.Contains(s.GetStoreTrouble(), "the data folders were copied")
		})
	})
}

func TestTheShardsThatAnEmptyMemberLeadsInACopyWaitForAnOperator(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Shards: 12})
	r.stopForGood(2)
	for _, node := range r.Nodes {
		must(t, node.Start(r.ctx))
	}
	r.awaitCopied()
	r.tamp("config", "set", "--accept-store")
	r.tamp("backup", "create")
}

func TestACopyOfOneShardsMembersWaitsForAnOperator(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Replicas: 1, Shards: 3})
	r.stopForGood(1)
	must(t, r.Nodes[0].Start(r.ctx))
	r.awaitCopied()
}

// awaitSettled waits until no member takes its folder for a copy any more.
func (r *rig) awaitSettled() {
	r.await("the folders to count as originals", func() bool {
		return !slices.ContainsFunc(r.Addresses(), func(address string) bool {
			status, err := r.Client.NodeStatus(r.ctx, address)
			return err != nil || status.GetCopiedFolder()
		})
	})
}

func TestAMemberThatStartsLateDoesNotStopACopyThatWasAccepted(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Shards: 2})
	r.stopForGood(3)
	for _, node := range r.Nodes {
		must(t, node.Start(r.ctx))
	}
	r.awaitCopied()
	must(t, r.Nodes[2].Stop())
	r.tamp("config", "set", "--accept-store")
	r.tamp("backup", "create")
	must(t, r.Nodes[2].Start(r.ctx))
	r.awaitSettled()
	r.tamp("backup", "create")
}

func TestACopyIsNotReleasedByAnotherAddressOfTheSameStore(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	r.stopForGood(1)
	must(t, r.Nodes[0].Start(r.ctx))
	r.awaitCopied()
	same := r.front(func(http.ResponseWriter, *http.Request) bool { return false })
	r.wantFailure("may be the same store", "config", "set", "--store-endpoint", same)
	r.wantFailure("the data folders were copied", "backup", "create")

	other := r.otherStore()
	other.copyUnder("tamp/")
	r.tamp(other.move...)
	r.tamp("backup", "create")
}

func TestACopyThatHasJustStartedIsNotReleasedByAMove(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	same := r.front(func(http.ResponseWriter, *http.Request) bool { return false })
	r.stopForGood(1)
	must(t, r.Nodes[0].Start(r.ctx))
	r.wantFailure("may be the same store", "config", "set", "--store-endpoint", same)
}

func TestACopyLeavesNoExportAndNoNoteOfItsMoveInItsOriginalsStore(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	table := r.createTables(1)[0]
	r.tamp("pause", table, "--merging", "--deleting")
	r.stopForGood(1)
	must(t, r.Nodes[0].Start(r.ctx))
	r.awaitCopied()
	r.wantFailure("no export holds the files", "export", table)
	other := r.otherStore()
	other.copyUnder("tamp/")
	r.tamp(other.move...)
	for _, path := range r.pathsUnder("tamp/") {
		if strings.Contains(path, "/left-") || strings.Contains(path, "/exports/") {
			t.Errorf("the original's store has %s", path)
		}
	}
}

func TestAnAcceptedCopyCanLeaveAStoreThatIsGone(t *testing.T) {
	t.Run("alone", func(t *testing.T) { leaveAStoreThatIsGone(t, local.Config{Nodes: 1, Shards: 1}) })
	t.Run("no member has every shard", func(t *testing.T) { leaveAStoreThatIsGone(t, local.Config{Nodes: 3, Replicas: 1, Shards: 3}) })
}

func leaveAStoreThatIsGone(t *testing.T, config local.Config) {
	r := start(t, config)
	var gone atomic.Bool
	r.tamp("config", "set", "--store-endpoint", r.front(func(w http.ResponseWriter, _ *http.Request) bool {
		refused := gone.Load()
		if refused {
			w.WriteHeader(http.StatusForbidden)
		}
		return refused
	}))
	r.stopForGood(config.Nodes)
	other := r.otherStore()
	other.copyUnder("tamp/")
	gone.Store(true)
	for _, node := range r.Nodes {
		must(t, node.Start(r.ctx))
	}
	r.awaitCopied()
	r.wantFailure("may be the same store", other.move...)
	r.tamp("config", "set", "--accept-store")
	r.tamp(other.move...)
	r.tamp("backup", "create")
}

func TestACopyThatHasMovedDoesNotReturnToItsOriginalsStore(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	r.stopForGood(1)
	must(t, r.Nodes[0].Start(r.ctx))
	r.awaitCopied()
	other := r.otherStore()
	other.copyUnder("tamp/")
	r.tamp(other.move...)
	back := []string{"config", "set", "--store-endpoint", r.Settings.Store.Endpoint}
	r.wantFailure("may be the store that this cluster left", back...)
	r.tamp("config", "set", "--accept-store")
	r.tamp(back...)
}

func TestACopyDoesNotFollowItsOriginalToAnotherStore(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	id := r.tamp("backup", "create")
	r.stopForGood(1)
	must(t, r.Nodes[0].Start(r.ctx))
	r.awaitCopied()
	other := r.otherStore()
	other.copyUnder("tamp/")
	must(t, other.Put(r.ctx, "tamp/stamps/"+id[:16]+"/0/00000000000009000000-0000000000000001", strings.NewReader(""), 0))
	r.wantFailure("has later stamps", other.move...)
}
