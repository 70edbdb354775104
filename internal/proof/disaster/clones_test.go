package disaster

import (
	"archive/zip"
	"context"
	"encoding/json"
	"io/fs"
	"maps"
	"net/http"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// emptyNodes returns nodes, as real processes, that are to use the rig's store.
func (r *rig) emptyNodes(nodes int) *rig {
	cluster, err := local.Start(r.ctx, local.Config{Nodes: nodes, Shards: 1, MetadataOnly: true, Credentials: keys, WorkerArgs: []string{"--slots", "2"}})
	must(r.t, err)
	r.t.Cleanup(func() { must(r.t, cluster.Close()) })
	other := &rig{operator{r.t, r.ctx, cluster.Addresses(), nil}, cluster, r.store}
	other.takeDisks()
	other.boot(nil)
	return other
}

// cloneOnto returns the parent's command that makes some empty nodes its clone.
func cloneOnto(nodes operator, flags ...string) []string {
	return append([]string{"clone", strings.Join(nodes.addresses, ",")}, flags...)
}

func (o operator) genesis() *tampv1.Genesis {
	status, err := servertest.Dial(o.t, o.addresses[0]).Status(o.ctx, &tampv1.StatusRequest{})
	must(o.t, err)
	return status.GetGenesis()
}

// deleteRecoveryBackups is the last step after a real recovery.
func (o operator) deleteRecoveryBackups() {
	o.t.Helper()
	held, err := o.client().HeldBackups(o.ctx)
	must(o.t, err)
	for _, b := range held.Backups {
		record := &wire.BackupHold{}
		if must(o.t, record.UnmarshalVT(b.Record)); catalog.IsOfRecovery(record) && b.Uses.SizeVT() == 0 {
			o.tamp("backup", "delete", b.Id, "--yes")
		}
	}
}

// turnOver ends every backup that has no use.
func (o operator) turnOver() {
	o.t.Helper()
	o.tamp("config", "set", "--backups-kept", "1")
	cluster, newest := o.client(), o.tamp("backup", "create")
	o.await("the other backups to expire", func() bool {
		o.deleteRecoveryBackups()
		held, err := cluster.HeldBackups(o.ctx)
		must(o.t, err)
		if held.Backups[len(held.Backups)-1].Id != newest { // An epoch's has come later.
			newest = o.tamp("backup", "create")
		}
		return !slices.ContainsFunc(held.Backups, func(b *tampv1.Backup) bool { return b.Id != newest && b.Uses.SizeVT() == 0 })
	})
}

// awaitNoGarbage waits until a cluster has deleted all that it ever will of what has left its tables.
func (o operator) awaitNoGarbage() {
	o.t.Helper()
	node := servertest.Dial(o.t, o.addresses[0])
	o.await("the garbage to go", func() bool {
		overview, _ := node.Overview(o.ctx, &tampv1.OverviewRequest{})
		if overview.GetTotals().GetBackupFiles() > 0 {
			o.turnOver() // An epoch's backup may be registered at any time.
		}
		return overview.GetReady() && overview.GetUnknownShards() == 0 && overview.GetTotals().GetGarbageFiles()+overview.GetTotals().GetBackupFiles() == 0
	})
}

// dropAll has a cluster delete all that it may.
func (o operator) dropAll(tables ...string) {
	o.t.Helper()
	o.tamp("resume", "--all", "--deleting")
	for _, table := range tables {
		o.tamp("table", "drop", table, "--yes")
	}
	o.awaitNoGarbage()
	if listed := o.tamp("unneeded"); listed != "" {
		o.t.Errorf("the cluster offers to delete %s", listed)
	}
	o.tamp("unneeded", "release", "--yes")
	o.awaitNoGarbage()
}

// onlyWrites returns an address of the store that fails the test on any request to change an object outside a root.
func (s *store) onlyWrites(root string) *store {
	guarded := s.alias()
	guarded.watch(func(req *http.Request) bool {
		path := strings.TrimPrefix(req.URL.Path, "/"+storetest.Bucket)
		if req.Method != http.MethodGet && req.Method != http.MethodHead && len(path) > 1 && !strings.HasPrefix(path, "/"+root+"/") {
			s.t.Errorf("the clone sent %s %s", req.Method, req.URL)
		}
		return false
	})
	return guarded
}

func TestACloneHasItsParentsRowsAndCopiesNoFile(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Shards: 3})
	tables := r.createTables(5)
	for _, table := range tables {
		r.write(table, 1, 3)
	}
	r.createTable("empty")
	r.createCredential("admin")
	r.export("t4")
	clone := r.emptyNodes(3)
	r.tamp(cloneOnto(clone.operator, "--allow-missing")...)

	root := clone.genesis().GetSettings().GetRoot()
	for _, path := range r.store.paths(root + "/") {
		if !strings.HasPrefix(path, root+"/chain/") {
			t.Errorf("the clone has written %s", path)
		}
	}
	if listed := clone.tamp("credential", "list"); strings.Contains(listed, "admin") {
		t.Errorf("the clone has the credentials %s", listed)
	}
	if status := clone.tamp("status"); !strings.Contains(status, "of backup "+clone.genesis().GetClonedFrom().GetBackup()) {
		t.Errorf("the status is:\n%s", status)
	}
	clone.wantRows("empty", 0)
	for _, table := range tables {
		if got, want := clone.liveFiles(table), r.liveFiles(table); !slices.Equal(got, want) {
			t.Errorf("the clone has %v, and its parent %v", got, want)
		}
		clone.write(table, 3, 5) // The first is a replay.
		clone.wantRows(table, 5)
		r.wantRows(table, 3)
	}
	r.write("t0", 4, 8)
	clone.wantRows("t0", 5)
	clone.tamp("verify")
	r.tamp("verify")
}

func TestNothingThatIsRunInACloneDeletesItsParentsFiles(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2})
	tables := r.createTables(6)
	for _, table := range tables {
		r.write(table, 1, 2)
	}
	_, err := r.run(`{"key": "k", "value": "v"}`, "put", r.createTable("timed"), "--window", "1600000000")
	must(t, err)
	clone := r.emptyNodes(1)
	r.tamp(cloneOnto(clone.operator, "--clone-root", "staging")...)
	later := r.createTable("later")
	r.write(later, 1, 1)
	manifest := r.tamp("export", later, "--unpaused")
	// From here on, only the live tables keep these files.
	r.tamp("backup", "delete", clone.genesis().GetClonedFrom().GetBackup(), "--cloned")
	shared := r.store.files()

	clone.tamp(r.store.onlyWrites("staging").move()...)
	clone.tamp("resume", "--all", "--deleting")
	clone.write("t0", 3, 3)
	own := clone.liveFiles("t0")[2]
	clone.tamp("table", "drop-windows", "t1", "--window", "0", "--yes")
	clone.tamp("table", "remove-file", "t2", clone.liveFiles("t2")[0], "--yes")
	clone.merge("t0")
	clone.export("t3")
	clone.tamp("resume", "t3", "--deleting", "--exported")
	clone.tamp("table", "retain", "timed", "1d", "--window-length", "1h", "--yes")
	clone.wantRows("timed", 0)
	_, err = clone.run(manifest+"\n", "import", "-")
	must(t, err)
	id := clone.tamp("backup", "create")

	// Neither a copy that takes over nor a restore forgets what it is.
	clone.awaitShipped()
	clone.boot(clone.copyOf(clone.takeDisks()))
	clone.awaitPhase(chainstate.Copy)
	clone.tamp(takeover()...)
	clone.takeDisks()
	clone.boot(nil)
	clone.tamp(clone.restore(id, r.store.onlyWrites("staging"), "--root", "staging")...)
	clone.wantRows("t0", 3)
	clone.dropAll(append(tables, later, "timed")...)

	if left := r.store.paths("staging/"); slices.Contains(left, own) {
		t.Errorf("the clone has not deleted its own file %s", own)
	}
	r.store.wantFiles(shared)
	for _, table := range tables {
		r.wantRows(table, 2)
	}
	r.awaitPhase(chainstate.Open)
	r.wantDeleting(r.store)
}

func TestNothingThatBefallsAParentCostsItsCloneAFileUntilAnOperatorEndsIt(t *testing.T) {
	r := start(t, oneNode)
	table := r.createTable("t")
	r.write(table, 1, 1)
	earlier := r.tamp("backup", "create")
	stale := r.restart()
	r.write(table, 2, 3)
	shared := r.liveFiles(table)
	clone := r.spare()
	r.tamp(cloneOnto(clone)...)
	id := clone.genesis().GetClonedFrom().GetBackup()

	// A disk that never knew of the clone takes over, and then the cluster goes back to before it.
	r.takeDisks()
	r.boot(stale)
	r.awaitPhase(chainstate.Lost)
	r.tamp(takeover()...)
	r.takeDisks()
	r.boot(nil)
	r.tamp(r.restore(earlier, r.store)...)
	r.tamp("resume", "--all", "--deleting")
	r.tamp("table", "drop", table, "--yes")
	r.turnOver()
	r.wantDeleting(r.store)
	clone.wantRows(table, 3)

	// The parent moves first, and keeps the files in both stores.
	moved := r.store.copy()
	r.tamp(moved.move()...)
	r.turnOver()
	r.wantDeleting(moved)
	clone.wantRows(table, 3)
	moved.put(r.store.contents("tamp-clone-")) // The copy may lack its backup.
	clone.tamp(moved.move()...)
	clone.wantRows(table, 3)

	r.wantFailure("they lose rows", "backup", "delete", id)
	r.tamp("backup", "delete", id, "--cloned")
	r.await("the shared files to go", func() bool { return moved.hasNone(shared) })
}

func TestACloneOfACloneHarmsNeitherAndOutlivesTheirDrops(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	r.write(r.createTable("u"), 1, 2)
	first, second := r.spare(), r.spare()
	r.tamp(cloneOnto(first, "--clone-root", "a/first")...)
	first.write("t", 3, 4)
	first.write("u", 3, 4)
	for _, root := range []string{"tamp", "tamp/chain", "a", "a/first/x"} {
		first.wantFailure("root", cloneOnto(second, "--clone-root", root)...)
	}
	backups := r.tamp("backup", "list", "--json")
	r.wantFailure("has used the root", cloneOnto(second, "--clone-root", "a/first")...)
	if now := r.tamp("backup", "list", "--json"); now != backups {
		t.Errorf("a refused clone changed the backups from\n%s\nto\n%s", backups, now)
	}
	first.tamp(cloneOnto(second)...)

	for _, forebear := range []operator{r.operator, first} {
		forebear.tamp("resume", "--all", "--deleting")
		forebear.tamp("table", "drop", "t", "--yes")
		forebear.turnOver()
	}
	r.wantDeleting(r.store)
	second.wantRows("t", 4)
	second.dropAll("t", "u")
	first.wantRows("u", 4)
	r.wantRows("u", 2)
}

func TestACloneServesNothingUntilItsParentHasPromisedAndCanBeRepeated(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2})
	table := r.createTable("t")
	r.write(table, 1, 2)
	id := r.tamp("backup", "create")
	r.write(table, 3, 3)
	clone := r.emptyNodes(1)

	// The parent logs its promise, and cannot settle it.
	r.store.blockChain()
	r.wantFailure("not finished", cloneOnto(clone.operator, "--backup", id, "--timeout", "5s")...)
	clone.awaitPhase(chainstate.AwaitingTakeover)
	clone.wantFailure("has not promised", takeover()...)
	clone.wantFailure("", "table", "create", "u", "--timeout", "1s")
	r.wantFailure("its start from "+id, cloneOnto(clone.operator, "--backup", "0123456789abcdef-20260102T150405.000Z")...)

	// Then the clone loses power with one shard's first link on its way.
	var reached atomic.Bool
	r.store.watch(func(req *http.Request) bool {
		blocked := req.Method == http.MethodPut && strings.Contains(req.URL.Path, "-clone-") && strings.HasSuffix(req.URL.Path, ".checkpoint")
		return blocked && !reached.Swap(true)
	})
	interrupted := r.operator
	var interrupt context.CancelFunc
	interrupted.ctx, interrupt = context.WithCancel(r.ctx)
	var cloning sync.WaitGroup
	cloning.Go(func() { _, _ = interrupted.run("", cloneOnto(clone.operator)...) })
	r.await("the clone's first link", reached.Load)
	folders := clone.takeDisks()
	interrupt()
	cloning.Wait()
	clone.boot(folders)
	r.tamp(cloneOnto(clone.operator)...)
	clone.wantRows(table, 2)

	// A repeat after the end changes nothing, and takes over nothing.
	clone.write(table, 3, 4)
	r.tamp(cloneOnto(clone.operator)...)
	clone.wantRows(table, 4)
	if listed := r.tamp("backup", "list"); strings.Count(listed, "cloned as") != 1 {
		t.Errorf("the backups are:\n%s", listed)
	}
	clone.awaitShipped()
	clone.boot(clone.copyOf(clone.takeDisks()))
	clone.awaitPhase(chainstate.Copy)
	r.tamp(cloneOnto(clone.operator)...)
	clone.awaitPhase(chainstate.Copy)
}

func TestACloneOfAStoppedParentSaysWhatToDoAndChangesNothing(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	id := r.tamp("backup", "create")
	folders := r.takeDisks()
	defer r.store.unchanged()()
	clone := r.spare()
	r.wantFailure("needs its parent running", cloneOnto(clone)...)
	r.wantFailure("needs its parent running", cloneOnto(clone, "--backup", id, "--store-endpoint", r.store.endpoint, "--bucket", storetest.Bucket)...)
	if clone.genesis() != nil || len(folders) == 0 {
		t.Error("the node is in a cluster")
	}
}

func TestTheAPIGivesNoCloneItsParentsRootOrABackupThatCanExpire(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	clone := r.spare()
	node := servertest.Dial(t, clone.addresses[0])
	genesis := r.genesis()
	genesis.ClusterId, genesis.Members[0].Address = 7, clone.addresses[0]
	genesis.ClonedFrom = &tampv1.Parent{Root: "tamp", Backup: r.tamp("backup", "create")}
	for _, genesis.Settings.Root = range []string{"", "tamp", "tamp/x"} {
		if _, err := node.Init(r.ctx, &tampv1.InitRequest{Genesis: genesis, Id: 1}); err == nil || !strings.Contains(err.Error(), "root of its own") {
			t.Fatalf("an init under %q gave %v", genesis.Settings.Root, err)
		}
	}
	genesis.Settings.Root = "staging"
	_, err := node.Init(r.ctx, &tampv1.InitRequest{Genesis: genesis, Id: 1})
	must(t, err)
	clone.awaitPhase(chainstate.AwaitingTakeover)
	keep := &tampv1.KeepBackupRequest{Id: genesis.ClonedFrom.Backup, Uses: &tampv1.BackupUses{Exported: true, Clones: []uint64{8}}}
	must(t, r.Client.KeepBackup(r.ctx, keep))
	clone.wantFailure("has not promised", takeover()...)
	keep.Uses.Clones[0] = 7
	must(t, r.Client.KeepBackup(r.ctx, keep))
	clone.tamp(takeover()...)
	clone.wantRows("t", 2)
}

func TestACloneIsRefusedABackupThatLacksAFileUnlessAllowed(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	r.write(r.createTable("u"), 1, 2)
	r.store.remove(r.liveFiles("u")[0])
	clone := r.spare()
	r.wantFailure("--allow-missing", cloneOnto(clone)...)
	r.tamp(cloneOnto(clone, "--allow-missing")...)
	clone.wantRows("t", 2)
}

func TestASecuredParentsCloneIsSecuredAndHasNoneOfItsCredentials(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1, TLS: true})
	r.write(r.createTable("t"), 1, 2)
	leaked := filepath.Join(t.TempDir(), "leaked")
	r.tamp("credential", "create", "leaked", "--role", "admin", "--out", leaked)
	r.wantFailure("TLS", cloneOnto(r.spare())...)

	cluster, err := local.Start(r.ctx, local.Config{Nodes: 1, Shards: 1, MetadataOnly: true, Credentials: keys, TLS: true})
	must(t, err)
	t.Cleanup(func() { must(t, cluster.Close()) })
	root := filepath.Join(filepath.Dir(cluster.Admin.CA), "root.credential")
	clone := &rig{operator{t, r.ctx, cluster.Addresses(), []string{"--ca", cluster.Admin.CA, "--credential", root}}, cluster, r.store}
	clone.takeDisks()
	clone.boot(nil)
	r.tamp(cloneOnto(clone.operator, "--clone-ca", cluster.Admin.CA, "--clone-credential", root)...)
	clone.wantRows("t", 2)
	clone.login[3] = leaked
	clone.wantFailure("credential", "table", "list")
}

// A drill that was exported had to wait for its parent's stamps. A clone's export rests on the parent's tag alone.
func TestAClonesExportNeedsNoParentAndStopsNoneOfItsWriters(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	clone := r.spare()
	r.tamp(cloneOnto(clone)...)
	pinned, err := clone.client().Snapshot(r.ctx, &tampv1.ListFilesRequest{Table: "t"})
	must(t, err)
	defer pinned.Close()
	folders := r.takeDisks()
	exported := clone.export("t")
	clone.tamp("export", "--backup", clone.tamp("backup", "create"))

	r.boot(folders)
	r.turnOver()
	r.write("t", 3, 4)
	later := r.liveFiles("t")[2:]
	r.merge("t")
	r.await("the parent's later files to go", func() bool { return r.store.hasNone(later) })
	time.Sleep(aWhile)
	r.store.wantFiles(exported)
}

func TestAParentThatIsRolledBackToBeforeItsCloneGoesOnKeepingItsFiles(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	r.createCredential("app")
	r.awaitShipped()
	earlier, clone := r.store.contents("tamp/"), r.spare()
	r.tamp(cloneOnto(clone)...)
	clone.createCredential("app")
	clone.tamp("credential", "revoke", "app")
	exported := clone.export("t")
	r.store.rollBack(earlier)
	r.merge("t")
	r.turnOver()
	r.wantDeleting(r.store)

	// A restore of the parent keeps them too, and takes over nothing that the clone did.
	r.takeDisks()
	r.boot(nil)
	r.tamp(r.restore("latest", r.store, "--old-credentials", "keep")...)
	r.wantCredential("app", "working")
	r.write("t", 3, 3)
	r.tamp("resume", "--all", "--deleting")
	r.turnOver()
	r.wantDeleting(r.store)
	r.store.wantFiles(exported)
	clone.wantRows("t", 2)
}

func TestEndingACloneSparesABackupThatHasAnotherUse(t *testing.T) {
	r := start(t, oneNode)
	id := r.tamp("backup", "create")
	r.tamp(cloneOnto(r.spare(), "--backup", "latest")...)
	must(t, r.Client.KeepBackup(r.ctx, &tampv1.KeepBackupRequest{Id: id, Uses: &tampv1.BackupUses{Copies: []string{"t"}}}))
	r.wantFailure("is being copied", "backup", "delete", id, "--cloned")
	r.wantFailure("was cloned", "backup", "delete", id, "--copying")
}

func TestEndingOneCloneKeepsTheBackupForAnother(t *testing.T) {
	r := start(t, oneNode)
	id := r.tamp("backup", "create")
	var endings [][]string
	for range 2 {
		_, advice, _ := strings.Cut(r.tamp(cloneOnto(r.spare(), "--backup", id)...), "run there: tamp ")
		endings = append(endings, strings.Fields(advice))
	}
	r.wantFailure("was cloned", "backup", "delete", id, "--cloned")
	r.wantOutput("Kept", endings[0]...)
	r.wantFailure("was cloned", endings[0]...)
	r.wantOutput("Deleted", endings[1]...)
}

func TestACloneWhoseBackupEndsBeforeItIsKeptNeverServes(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	id, clone := r.tamp("backup", "create"), r.spare()
	var once sync.Once
	r.store.watch(func(req *http.Request) bool {
		// Init tries the store just before the node takes its genesis.
		if req.Method == http.MethodPut && strings.Contains(req.URL.Path, "/staging/") {
			once.Do(func() { _, _ = r.run("", "backup", "delete", id) })
		}
		return false
	})
	r.wantFailure("start again", cloneOnto(clone, "--backup", id, "--clone-root", "staging")...)
	clone.awaitPhase(chainstate.AwaitingTakeover)
	clone.wantFailure("start again", takeover()...)
}

// A recordedBackup is one that an earlier release made, with the rows that it served.
type recordedBackup struct {
	ID     string
	Tables map[string]struct{ Rows []any }
}

// recorded fills a store with that of a recorded cluster, and returns the objects and the backups.
func (s *store) recorded(name string) (contents, map[string]recordedBackup) {
	archive, err := zip.OpenReader("../compat/crashed/" + name + ".zip")
	must(s.t, err)
	defer archive.Close()
	objects := contents{}
	for _, f := range archive.File {
		if path, stored := strings.CutPrefix(f.Name, "store/tamp/"); stored && strings.HasPrefix(path, "tamp/") && !strings.HasSuffix(path, "/") {
			objects[path], err = fs.ReadFile(archive, f.Name)
			must(s.t, err)
		}
	}
	s.put(objects)
	var served struct{ Backups map[string]recordedBackup }
	text, err := fs.ReadFile(archive, "served.json")
	must(s.t, err)
	must(s.t, json.Unmarshal(text, &served))
	if len(served.Backups) == 0 {
		s.t.Fatal("the cluster has no backup")
	}
	return objects, served.Backups
}

// cloneRecorded returns a clone that has every row of a backup.
func (s *store) cloneRecorded(backup recordedBackup) operator {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	s.t.Cleanup(cancel)
	clone := operator{s.t, ctx, nil, nil}.spare()
	clone.tamp(cloneOnto(clone, "--backup", backup.ID, "--store-endpoint", s.endpoint, "--bucket", storetest.Bucket)...)
	clone.wantRecorded(backup)
	return clone
}

func (o operator) wantRecorded(backup recordedBackup) {
	o.t.Helper()
	for table, want := range backup.Tables {
		rows := []any{}
		for line := range strings.Lines(o.tamp("scan", table, "--json")) {
			rows = append(rows, nil)
			must(o.t, json.Unmarshal([]byte(line), &rows[len(rows)-1]))
		}
		if !reflect.DeepEqual(rows, want.Rows) {
			o.t.Errorf("table %s of %s has %v, and had %v", table, backup.ID, rows, want.Rows)
		}
	}
}

func TestTheBackupsOfEarlierReleasesAreCloned(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"second", "third", "third-restored"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStore(t)
			objects, backups := s.recorded(name)
			for _, backup := range backups {
				clone := s.cloneRecorded(backup)
				clone.tamp("config", "set", "--delete-delay", "1ms", "--ship-every", "200ms")
				clone.dropAll(slices.Collect(maps.Keys(backup.Tables))...)
				mark := "tamp/backups/" + backup.ID + "/restored-" + tampv1.FormatClusterID(clone.genesis().GetClusterId())
				objects[mark] = []byte(backup.ID + "\n")
				// One more object stands for the mark, with a name of its own.
				seconds := slices.Collect(maps.Keys(s.contents(mark + ".")))
				if len(seconds) != 1 {
					t.Fatalf("beside %s are %q", mark, seconds)
				}
				objects[seconds[0]] = objects[mark]
			}
			if now := s.contents("tamp/"); !maps.EqualFunc(now, objects, slices.Equal) {
				t.Errorf("the parent's root has %v; want what it had, and the marks: %v", slices.Sorted(maps.Keys(now)), slices.Sorted(maps.Keys(objects)))
			}
		})
	}
}

func TestAParentThatIsUpgradedKeepsTheFilesOfItsOldBackupsClone(t *testing.T) {
	t.Parallel()
	s := newStore(t)
	_, backups := s.recorded("third")
	plain, exported := backups["plain"], backups["exported"].ID
	clone := s.cloneRecorded(plain)

	parent := clone.spare()
	parent.tamp(parent.restore(plain.ID, s, "--old-credentials", "revoke", "--delete-delay", "1ms", "--ship-every", "200ms")...)
	parent.awaitPhase(chainstate.Open)
	parent.tamp("backup", "delete", exported, "--exported")
	parent.tamp("resume", "--all", "--deleting", "--exported")
	for table := range plain.Tables {
		parent.tamp("table", "drop", table, "--yes")
	}
	parent.turnOver()
	time.Sleep(aWhile)
	clone.wantRecorded(plain)
	parent.wantFailure("was cloned", "backup", "delete", plain.ID)
	parent.wantFailure("needs its parent running", cloneOnto(clone.spare(), "--backup", plain.ID, "--store-endpoint", s.endpoint, "--bucket", storetest.Bucket)...)
	second := clone.spare()
	parent.wantFailure("an importer may delete its files", cloneOnto(second, "--backup", plain.ID)...)
	parent.tamp("backup", "check", plain.ID)
	parent.tamp(cloneOnto(second, "--backup", plain.ID, "--allow-missing")...)
	second.wantRecorded(plain)
}

func TestACloneDeletesNothingThatItsParentHasPinned(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	files := r.store.files()
	pinned, err := r.client().Snapshot(r.ctx, &tampv1.ListFilesRequest{Table: "t"})
	must(t, err)
	defer pinned.Close()
	r.tamp("table", "drop", "t", "--yes")
	clone := r.spare()
	r.tamp(cloneOnto(clone)...)
	clone.dropAll()
	time.Sleep(aWhile)
	r.store.wantFiles(files)
}
