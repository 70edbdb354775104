package backup_test

import (
	"context"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// startCopy returns a cluster of one node that runs on a copy of its folder, and knows it.
func startCopy(t *testing.T) *rig {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	r.stopForGood(1)
	must(t, r.Nodes[0].Start(r.ctx))
	r.awaitCopied()
	return r
}

func TestACopyDoesNotReturnToItsOriginalsStoreFromOneThatIsDown(t *testing.T) {
	r := startCopy(t)
	other := r.otherStore()
	other.copyUnder("tamp/")
	var down atomic.Bool
	r.tamp("config", "set", "--allow-missing", "--store-endpoint", r.frontOf(other.move[3], func(w http.ResponseWriter, _ *http.Request) bool {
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
	down.Store(true)
	back := []string{"config", "set", "--store-endpoint", r.Settings.Store.Endpoint}
	r.wantFailure("may be the store that this cluster left", back...)
	r.tamp("config", "set", "--accept-store")
	r.tamp(back...)
}

// wantToStay tries the ways to name the present store with --allow-missing, none of which may count as an acceptance.
func (r *rig) wantToStay() {
	r.t.Helper()
	alias := r.front(func(http.ResponseWriter, *http.Request) bool { return false })
	for _, change := range [][]string{{"--store-endpoint", alias}, {"--store-endpoint", r.Settings.Store.Endpoint}, {"--store-region", "eu-west-1"}} {
		r.wantFailure("may be the same store as now", slices.Concat([]string{"config", "set", "--allow-missing"}, change)...)
	}
	if settings, err := r.Client.Configure(r.ctx, nil); err != nil || settings.GetStoreAccepted() != 0 {
		r.t.Errorf("the settings are %v, with error %v", settings, err)
	}
}

func TestACopyIsNotAllowedIntoTheStoreThatItShares(t *testing.T) {
	r := startCopy(t)
	r.wantToStay()
	r.tamp("config", "set", "--accept-store")
	r.tamp("config", "set", "--allow-missing", "--store-endpoint", r.front(func(http.ResponseWriter, *http.Request) bool { return false }))
}

// Its folder counts as a copy for some seconds more.
func TestACopyThatHasJustStampedTheStoreThatItAcceptedMayRenameIt(t *testing.T) {
	r := startCopy(t)
	r.tamp("config", "set", "--accept-store")
	r.await("its first stamp", func() bool {
		status, err := r.Client.NodeStatus(r.ctx, r.Nodes[0].Address)
		return err == nil && status.GetShards()[0].GetStoreTrouble() == ""
	})
	r.tamp("config", "set", "--allow-missing", "--store-endpoint", r.front(func(http.ResponseWriter, *http.Request) bool { return false }))
}

func TestACopyDoesNotFollowItsOriginalFromAStoreThatWasEmptied(t *testing.T) {
	r := startCopy(t)
	other := r.otherStore()
	other.copyUnder("tamp/")
	r.remove(r.store, r.pathsUnder("tamp/")...)
	r.wantFailure("has later stamps", other.move...)
	r.wantFailure("has later stamps", slices.Concat(other.move, []string{"--allow-missing"})...)
	r.tamp("config", "set", "--accept-store")
	r.tamp(other.move...)
}

func TestAClusterDoesNotMoveIntoItsRehearsalsBucket(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	r.tamp("backup", "create")
	other := r.otherStore()
	other.copyUnder("tamp/")
	rehearsal := stamp.Records{Store: other.Store, Root: "tamp", Cluster: r.backups()[0].ID.Cluster}
	must(t, rehearsal.NoteCopy(r.ctx))
	r.wantFailure("was used by a copy", other.move...)
	must(t, rehearsal.ForgetCopy(r.ctx))
	r.tamp(other.move...)
}

func TestAClusterDoesNotMoveIntoABucketThatItsRehearsalWasAllowedInto(t *testing.T) {
	r := startCopy(t)
	other := r.otherStore()
	other.copyUnder("tamp/")
	r.tamp(slices.Concat(other.move, []string{"--allow-missing"})...)
	r.tamp("backup", "create")
	node := r.Nodes[0]
	must(t, node.Stop())
	must(t, os.RemoveAll(node.DataDir))
	must(t, os.RemoveAll(r.MarkerDir(0)))
	must(t, os.Mkdir(r.MarkerDir(0), 0o700))
	must(t, os.Rename(node.DataDir+".original", node.DataDir))
	must(t, node.Start(r.ctx))
	other.copyUnder("tamp/")
	_, err := run(r.ctx, "", other.move...)
	if err == nil || !strings.Contains(err.Error(), "a copy of this cluster") || strings.Contains(err.Error(), "--allow-missing") {
		t.Errorf("the move gave %v", err)
	}
}

func TestACopyThatHasJustStartedExportsNothing(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	table := r.createTables(1)[0]
	r.tamp("pause", table, "--merging", "--deleting")
	r.stopForGood(1)
	must(t, r.Nodes[0].Start(r.ctx))
	r.wantFailure("no export holds the files", "export", table)
	r.tamp("config", "set", "--accept-store")
	r.tamp("export", table)
}

func TestAnOverrideFromBeforeAMigratedClustersMoveIsRefused(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Shards: 1})
	r.stopForGood(3)
	for _, node := range r.Nodes {
		must(t, node.Start(r.ctx))
	}
	r.awaitCopied()
	must(t, r.Nodes[0].Stop())
	other := r.otherStore()
	other.copyUnder("tamp/")
	r.tamp(other.move...)
	for _, node := range r.Nodes[1:] {
		must(t, node.Stop())
		must(t, os.RemoveAll(node.DataDir))
	}
	for _, node := range r.Nodes {
		must(t, node.Start(r.ctx))
	}
	r.await("the override to be refused", func() bool {
		_, err := run(r.ctx, "", "node", "override", r.Nodes[1].Address, "--accept-data-loss")
		if err == nil {
			t.Fatal("the override went on from before the move")
		}
		return strings.Contains(err.Error(), "older than a move of the store")
	})
}

func TestAKeptExportDoesNotKeepItsDeadClusterAForebear(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	table := r.createTables(1)[0]
	r.tamp("backup", "create")
	id := r.tamp("backup", "create")
	r.tamp("export", "--backup", id, "--cluster-gone")
	must(t, r.Nodes[0].Stop())
	restored, drill := servertest.StartNode(t).Address, servertest.StartNode(t).Address
	r.tamp("init", restored, "--restore", id, "--store-endpoint", r.Settings.Store.Endpoint)
	later := r.tamp("backup", "create", "-c", restored)
	r.tamp("backup", "delete", id[:16], "--restored", "--yes", "-c", restored)
	r.tamp("init", drill, "--restore", later, "--store-endpoint", r.Settings.Store.Endpoint)
	r.tamp("pause", table, "--merging", "--deleting", "-c", drill)
	r.tamp("export", table, "-c", drill)
	if kept := r.backups()[0]; kept.ID.String() != id || !kept.Complete() || !kept.Exported {
		t.Errorf("the backups are %+v", r.backups())
	}
}

// An earlierNode answers only for its status.
type earlierNode struct {
	tampv1.UnimplementedTampServer
	status *tampv1.NodeStatus
}

func (n earlierNode) Status(context.Context, *tampv1.StatusRequest) (*tampv1.NodeStatus, error) {
	return n.status, nil
}

func TestAnEarlierReleaseIsNotSaidToHoldAMissingBackupsFiles(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	id := r.tamp("backup", "create")
	r.tamp("export", "--backup", id, "--cluster-gone")
	status, err := r.Client.NodeStatus(r.ctx, r.Nodes[0].Address)
	must(t, err)
	must(t, r.Nodes[0].Stop())
	r.remove(r.store, r.pathsUnder("tamp/backups/"+id)...)

	listener, err := new(net.ListenConfig).Listen(r.ctx, "tcp", "127.0.0.1:0")
	must(t, err)
	server := grpc.NewServer()
	tampv1.RegisterTampServer(server, earlierNode{status: status})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	if listed := r.tamp("backup", "list", "-c", listener.Addr().String()); slices.Contains(strings.Fields(listed), id) {
		t.Errorf("the listing is:\n%s", listed)
	}
}

func TestARehearsalsRepeatedMoveIsNoAcceptance(t *testing.T) {
	r := startCopy(t)
	other := r.otherStore()
	other.copyUnder("tamp/")
	for range 2 {
		r.tamp(slices.Concat(other.move, []string{"--allow-missing"})...)
	}
	note := stamp.Records{Root: "tamp", Cluster: r.backups()[0].ID.Cluster}.CopyNote()
	if !other.has(note) {
		t.Error("nothing keeps the original out of the rehearsal's bucket")
	}
	third := r.otherStore()
	third.copyUnder("tamp/")
	r.wantFailure("a copy of this cluster", third.move...)
	r.tamp("config", "set", "--accept-store")
	if other.has(note) {
		t.Error("the note outlasts an acceptance")
	}
}

// rehearseOverride returns a cluster that was overridden on a copy of one member's folder.
func rehearseOverride(t *testing.T) *rig {
	r := start(t, local.Config{Nodes: 3, Shards: 1})
	r.stopForGood(1)
	for _, node := range r.Nodes {
		must(t, node.Start(r.ctx))
	}
	r.await("the override", func() bool {
		_, err := run(r.ctx, "", "node", "override", r.Nodes[0].Address, "--accept-data-loss")
		return err == nil
	})
	r.awaitSettled()
	return r
}

func TestARehearsedOverrideIsNotAllowedBackAfterACheckedMove(t *testing.T) {
	r := rehearseOverride(t)
	r.awaitTrouble(r.Nodes[0].Address, func(trouble string) bool { return trouble == stamp.ErrOverridden.Error() })
	allowed := func(endpoint string) []string {
		return []string{"config", "set", "--allow-missing", "--store-endpoint", endpoint}
	}
	r.wantFailure("cannot be compared", allowed(r.front(func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusForbidden)
		return true
	}))...)
	other := r.otherStore()
	other.copyUnder("tamp/")
	r.tamp(other.move...)
	back := allowed(r.front(func(http.ResponseWriter, *http.Request) bool { return false }))
	r.wantFailure("may be the store that this cluster left", back...)
	r.await("the note", func() bool { return r.objectsUnder(r.notes("left")) > 0 })
	r.wantFailure("has moved to another store", r.restoreLatest()...)
	if r.objectsUnder(r.notes("departed")) > 0 {
		t.Error("it left a copy's note, which would refuse its original's override")
	}
}

func TestARehearsedOverrideDoesNotReturnToItsOriginalsStore(t *testing.T) {
	r := rehearseOverride(t)
	r.wantToStay()
	other := r.otherStore()
	other.copyUnder("tamp/")
	r.tamp(slices.Concat(other.move, []string{"--allow-missing"})...)
	back := []string{"config", "set", "--store-endpoint", r.Settings.Store.Endpoint}
	r.wantFailure("may be the store that this cluster left", back...)
	r.tamp("config", "set", "--accept-store")
	r.tamp(back...)
}

func TestAMigratedClusterDoesNotMoveIntoItsRehearsalsBucket(t *testing.T) {
	r := startCopy(t)
	other := r.otherStore()
	other.copyUnder("tamp/")
	rehearsal := stamp.Records{Store: other.Store, Root: "tamp", Cluster: r.backups()[0].ID.Cluster}
	must(t, rehearsal.NoteCopy(r.ctx))
	r.wantFailure("was used by a copy", other.move...)
	must(t, rehearsal.ForgetCopy(r.ctx))
	r.tamp(other.move...)
	if !other.has(rehearsal.CopyNote()) {
		t.Error("the move left no note")
	}
}

func TestARehearsalIsNeitherAdvisedNorAllowedToGoBackWithFilesMissing(t *testing.T) {
	r := startCopy(t)
	other := r.otherStore()
	wantNoAdvice := func(move ...string) {
		t.Helper()
		if _, err := run(r.ctx, "", move...); err == nil || !strings.Contains(err.Error(), "a copy of this cluster") || strings.Contains(err.Error(), "--allow-missing") {
			t.Errorf("%v gave %v", move, err)
		}
	}
	wantNoAdvice(other.move...)
	other.copyUnder("tamp/")
	r.tamp(other.move...)
	r.tamp("backup", "create")
	back := []string{"config", "set", "--store-endpoint", r.Settings.Store.Endpoint}
	wantNoAdvice(back...)
	wantNoAdvice(append(back, "--allow-missing")...)
	wantNoAdvice("config", "set", "--allow-missing", "--store-endpoint", r.front(func(http.ResponseWriter, *http.Request) bool { return false }))
}

func TestACopyDoesNotReturnToItsOriginalsStoreThroughAThird(t *testing.T) {
	r := startCopy(t)
	second, third := r.otherStore(), r.otherStore()
	second.copyUnder("tamp/")
	third.copyUnder("tamp/")
	r.tamp(second.move...)
	onward := slices.Concat(third.move, []string{"--allow-missing"})
	r.wantFailure("a copy of this cluster", onward...)
	r.tamp("config", "set", "--accept-store")
	r.tamp(onward...)
}

func TestAClusterGoesBackToAStoreThatItsRehearsalLeftInTheSameWay(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	r.tamp("backup", "create")
	other := r.otherStore()
	must(t, stamp.Records{Store: r.store, Root: "tamp", Cluster: r.backups()[0].ID.Cluster}.NoteCopyLeft(r.ctx, 2, other.move[3]))
	other.copyUnder("tamp/")
	r.tamp(other.move...)
	r.tamp("config", "set", "--store-endpoint", r.Settings.Store.Endpoint)
}

func TestARestoredClusterPartsFromOneWhoseOnlyBackupIsExported(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	table, id := r.createTables(1)[0], r.tamp("backup", "create")
	r.tamp("export", "--backup", id, "--cluster-gone")
	must(t, r.Nodes[0].Stop())
	restored := servertest.StartNode(t).Address
	r.tamp("init", restored, "--restore", id, "--store-endpoint", r.Settings.Store.Endpoint)
	r.wantFailure("nothing was deleted", "backup", "delete", id[:16], "--restored", "-c", restored)
	if said := r.tamp("backup", "delete", id[:16], "--restored", "--yes", "-c", restored); !strings.Contains(said, "Kept "+id) {
		t.Errorf("it said %q", said)
	}
	r.tamp("export", table, "-c", restored)
	r.awaitBackups(id)
}

// startCopyInProcess is startCopy for a cluster that runs in this process. Its store is that of the rig.
func (r *rig) startCopyInProcess() (address string) {
	dir, copied := r.t.TempDir(), r.t.TempDir()
	original := servertest.Run(r.t, server.Config{Node: node.Config{DataDir: dir}})
	original.TampClient = servertest.Dial(r.t, original.Address)
	servertest.Init(r.t, []*servertest.Node{original}, 1, 1, &tampv1.Settings{Store: r.Settings.Store})
	r.tamp("backup", "create", "-c", original.Address)
	r.await("the folder to be marked", func() bool {
		_, err := os.Stat(dir + "/home")
		return err == nil
	})
	original.Stop()
	must(r.t, os.CopyFS(copied, os.DirFS(dir)))
	servertest.Run(r.t, server.Config{Listen: original.Address, Node: node.Config{DataDir: copied}})
	r.awaitTrouble(original.Address, stamp.WasCopied)
	return original.Address
}

func (r *rig) awaitTrouble(address string, wanted func(string) bool) {
	member := &servertest.Node{TampClient: servertest.Dial(r.t, address)}
	member.Await(r.t, "the shard's trouble to change", func(s *tampv1.NodeStatus) bool {
		return s.Ready && len(s.Shards) > 0 && wanted(s.Shards[0].StoreTrouble)
	})
}

func TestACopyIsNotAllowedBackWithFilesMissing(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	must(t, r.Nodes[0].Stop())
	copied, other := r.startCopyInProcess(), r.otherStore()
	t.Setenv("TAMP_CLUSTER", copied)
	other.copyUnder("tamp/")
	var down atomic.Bool
	r.tamp("config", "set", "--store-endpoint", r.frontOf(other.move[3], func(w http.ResponseWriter, _ *http.Request) bool {
		refused := down.Load()
		if refused {
			w.WriteHeader(http.StatusForbidden)
		}
		return refused
	}))
	r.awaitTrouble(copied, func(trouble string) bool { return trouble == "" })
	back := []string{"config", "set", "--allow-missing", "--store-endpoint", r.Settings.Store.Endpoint}
	r.wantFailure("may be the store that this cluster left", back...)
	r.wantFailure("may be the store that this cluster left", slices.Concat(r.otherStore().move, []string{"--allow-missing"})...)
	down.Store(true)
	r.wantFailure("may be the store that this cluster left", back...)
	down.Store(false)
	r.tamp("config", "set", "--accept-store")
	r.tamp(back...)
}
