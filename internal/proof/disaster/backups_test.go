package disaster

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// alone returns a command that goes to a store, and asks no cluster.
func (s *store) alone(args ...string) []string {
	return append(args, "--store-endpoint", s.endpoint, "--bucket", storetest.Bucket)
}

func (o operator) backups() (ids []string) {
	for line := range strings.Lines(o.tamp("backup", "list")) {
		if id := strings.Fields(line)[0]; id != "BACKUP" {
			ids = append(ids, id)
		}
	}
	return ids
}

// awaitOnlyNamedFiles waits until the store holds exactly the files of the tables and of the backups.
func (r *rig) awaitOnlyNamedFiles(tables []string) {
	r.t.Helper()
	r.await("the store to hold only files that are named", func() bool {
		var named []string
		for _, table := range tables {
			named = append(named, r.liveFiles(table)...)
			for _, id := range r.backups() {
				listed, _ := r.run("", "files", table, "--backup", id) // It may be expiring.
				named = append(named, slices.DeleteFunc(strings.Fields(listed), func(word string) bool { return !strings.HasPrefix(word, "tamp/") })...)
			}
		}
		slices.Sort(named)
		return slices.Equal(slices.Compact(named), r.store.files())
	})
}

func TestOldBackupsExpireAndTheStoreKeepsOnlyWhatIsNamed(t *testing.T) {
	r := start(t, local.Config{Shards: 2, Settings: &tampv1.Settings{BackupsKept: 2}})
	tables := r.createTables(3)
	if len(r.backups()) > 0 {
		t.Error("a backup was made in the cluster's first interval")
	}
	var ids []string
	for round := range uint64(4) {
		for _, table := range tables {
			r.write(table, 3*round+1, 3*round+3)
		}
		if r.merge(tables...); round < 3 {
			ids = append(ids, r.tamp("backup", "create"))
		}
	}
	r.await("the first backup to expire", func() bool { return slices.Equal(r.backups(), ids[1:]) })
	r.awaitOnlyNamedFiles(tables)
	if len(r.store.files()) != 3*len(tables) {
		t.Fatalf("the store has %v", r.store.files())
	}
	r.wantRows(tables[0], 6, "--backup", ids[1])

	foreign := contents{"tamp/backups/" + ids[0] + "/notes": []byte("x"), "tamp/chain/" + ids[0][:16] + "/1/notes": []byte("x")}
	r.store.put(foreign)
	r.tamp("config", "set", "--backup-every", "1s")
	r.await("scheduled backups to replace the others", func() bool { return r.backups()[0] > ids[2] })
	r.tamp("config", "set", "--backup-every", "1h")
	r.await("only live files", func() bool { return len(r.store.files()) == len(tables) })
	for path := range foreign {
		_, err := r.store.Stat(r.ctx, path)
		must(t, err)
	}
}

func TestABackupOutlivesItsLeader(t *testing.T) {
	r := start(t, local.Config{Shards: 2})
	tables := r.createTables(3)
	for _, table := range tables {
		r.write(table, 1, 2)
	}
	leader, err := r.Leader(r.ctx, 0)
	must(t, err)
	// While the store takes no link, the backup has begun and cannot end.
	gate := make(chan struct{})
	r.store.watch(func(req *http.Request) bool {
		if req.Method == http.MethodPut && strings.Contains(req.URL.Path, "/chain/") {
			<-gate
		}
		return false
	})
	made := make(chan error, 1)
	go func() {
		_, err := r.Client.CreateBackup(r.ctx)
		made <- err
	}()
	r.await("the backup to begin", func() bool { return len(r.backups()) > 0 })
	leader.Kill()
	close(gate)
	must(t, <-made)
	for _, table := range tables {
		r.write(table, 3, 4)
	}
	r.merge(tables...)
	r.awaitOnlyNamedFiles(tables)
	if listed := r.tamp("backup", "list"); len(r.backups()) != 1 || !strings.HasSuffix(listed, " complete") {
		t.Errorf("the backups are:\n%s", listed)
	}
	r.wantRows(tables[0], 2, "--backup", "latest")
}

func TestAFailedBackupSaysWhyAndHoldsNothing(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2})
	tables := r.createTables(1)
	r.write(tables[0], 1, 1)
	r.store.down.Store(true)
	r.wantFailure("the backup failed: ", "backup", "create")
	r.store.down.Store(false)
	r.write(tables[0], 2, 2)
	r.merge(tables...)
	if r.awaitOnlyNamedFiles(tables); len(r.backups()) > 0 {
		t.Errorf("the backups are %v", r.backups())
	}
}

func TestLatestAndTheFlagsPickNoOtherClustersBackup(t *testing.T) {
	r := start(t, oneNode)
	beside, elsewhere := r.spare(), r.spare()
	r.tamp(r.store.alone("init", beside.addresses[0], "--shards", "1")...)
	r.tamp(r.store.alone("init", elsewhere.addresses[0], "--shards", "1", "--root", "other")...)
	r.createTables(1)
	own, others := r.tamp("backup", "create"), elsewhere.tamp("backup", "create")
	beside.awaitShipped()

	beside.wantFailure("has no complete backup", "backup", "check", "latest")
	beside.wantFailure("has no complete backup", "export", "--backup", "latest")
	beside.wantFailure("no complete backup", "scan", "t0", "--backup", own)
	r.wantFailure("several clusters", r.store.alone("backup", "check", "latest")...)
	r.wantFailure("NoSuchBucket", "backup", "list", "--bucket", "absent")
	besides := beside.tamp("backup", "create")
	for want, got := range map[string]string{
		own: r.tamp("backup", "check", "latest", "--root", "tamp"), besides: beside.tamp("backup", "check", "latest"), others: r.tamp("backup", "check", "latest", "--root", "other"),
	} {
		if !strings.Contains(got, want) {
			t.Errorf("got %s; want %s", got, want)
		}
	}
}

func TestAnExportIsAcknowledgedOnlyOnceTheStoreHasIt(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2, Settings: &tampv1.Settings{ShipEveryMs: 60_000}})
	tables := r.createTables(3)
	for _, table := range tables {
		r.write(table, 1, 1)
	}
	id := r.tamp("backup", "create")
	r.tamp("pause", "--all", "--deleting")
	r.store.blockChain()
	for _, export := range [][]string{{"export", "--backup", id}, {"export", "t0"}} {
		if manifest, err := r.run("", append(export, "--timeout", "2s")...); err == nil || strings.Contains(manifest, `"end"`) {
			t.Fatalf("with no link written, tamp %v gave %q, %v", export, manifest, err)
		}
	}
	r.store.unblock()
	r.tamp("export", "--backup", id, "t1", "t2") // The mark of t0 holds already.
	r.tamp("export")
	r.tamp("resume", "t0", "--deleting", "--exported")

	// A copy of the bucket has no writer to wait for.
	restored, copied := r.spare(), r.store.copy()
	restored.tamp(restored.restore("latest", copied)...)
	for i, table := range tables {
		if shown := restored.tamp("table", "show", table); strings.Contains(shown, "and exported") != (i > 0) {
			t.Errorf("the restored cluster has:\n%s", shown)
		}
	}
	restored.wantFailure("--exported", "backup", "delete", id)
}

func TestAnExportThatListsALaterVersionThanItMarkedSettlesThatToo(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2, Settings: &tampv1.Settings{ShipEveryMs: 60_000}})
	table := r.createTable(tableIn(1))
	r.write(table, 1, 2)
	id, err := strconv.ParseUint(r.tamp("backup", "create")[:16], 16, 64)
	must(t, err)
	folder := chain.Folder{Env: chores.Machine{}, Store: r.store.Store, Root: "tamp", ID: id, Shard: 1}
	r.tamp("pause", table, "--deleting")
	// The mark's link is unanswered while a worker merges the table, and is the last that the store takes. Only its
	// contents tell it from the pause's link, which may arrive after the mark was set.
	var marked atomic.Bool
	merged := make(chan struct{})
	r.store.watch(func(req *http.Request) bool {
		_, name, found := strings.Cut(req.URL.Path, folder.Prefix())
		if req.Method != http.MethodPut || !found {
			return false
		}
		if marked.Load() || !chain.Name(name).Valid() || req.ContentLength == 0 {
			return marked.Load()
		}
		hasMark, err := storeAndLookForMark(folder, chain.Name(name), req)
		if err != nil && req.Context().Err() == nil {
			t.Error(err)
		}
		if hasMark {
			marked.Store(true)
			<-merged
		}
		return false
	})
	exported := make(chan error, 1)
	go func() {
		_, err := r.run("", "export", table, "--timeout", "8s")
		exported <- err
	}()
	r.await("the mark's link", marked.Load)
	r.merge(table)
	close(merged)
	if err := <-exported; err == nil || !strings.Contains(err.Error(), "the manifest is incomplete") {
		t.Errorf("the export gave %v", err)
	}
}

// storeAndLookForMark stores the link that a request puts, and reports whether it marks a table as exported.
func storeAndLookForMark(folder chain.Folder, name chain.Name, req *http.Request) (bool, error) {
	body, err := io.ReadAll(req.Body)
	if err != nil {
		return false, err
	}
	req.Body = io.NopCloser(bytes.NewReader(body))
	if err := folder.Store.Put(req.Context(), folder.Prefix()+string(name), bytes.NewReader(body), int64(len(body))); err != nil {
		return false, err
	}
	_, entries, err := folder.Entries(req.Context(), name)
	return slices.ContainsFunc(entries, func(data []byte) bool {
		entry, _ := wire.DecodeEntry(data)
		return slices.ContainsFunc(entry.GetCommands(), func(c *wire.Command) bool { return c.GetAlterTable().GetExported() })
	}), err
}

func TestCommandsSayUntilWhenBackupsKeepRemovedRows(t *testing.T) {
	r := start(t, oneNode)
	for _, table := range r.createTables(2) {
		r.write(table, 1, 1)
	}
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
	for _, table := range r.createTables(12) {
		r.write(table, 1, 1)
	}
	owners := map[uint32]uint32{}
	for _, path := range r.store.files() {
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

func TestAShardWithNoTableHasAChain(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2})
	if id := r.tamp("backup", "create"); len(r.store.paths("tamp/chain/"+id[:16]+"/1/")) == 0 {
		t.Errorf("the store has %v", r.store.paths("tamp/"))
	}
}

func TestDeletingSparesABackupThatHasAUse(t *testing.T) {
	r := start(t, oneNode)
	exported := r.tamp("backup", "create")
	r.tamp("export", "--backup", exported)
	r.tamp("backup", "create")
	r.wantFailure("add --yes", "backup", "delete", exported[:16])
	if said := r.tamp("backup", "delete", exported[:16], "--yes"); !strings.Contains(said, "Kept "+exported) || !slices.Equal(r.backups(), []string{exported}) {
		t.Errorf("it said %q", said)
	}
	r.wantFailure("keep it until nothing reads them", "backup", "delete", exported[:16], "--yes")

	for flag, uses := range map[string]*tampv1.BackupUses{"--copying": {Copies: []string{"t"}}, "--cloned": {Clones: []uint64{7}}} {
		id := r.tamp("backup", "create")
		must(t, r.Client.KeepBackup(r.ctx, &tampv1.KeepBackupRequest{Id: id, Uses: uses}))
		r.wantFailure(flag, "backup", "delete", id, "--exported")
		// The cluster judges it too.
		if err := r.Client.DeleteBackup(r.ctx, &tampv1.DeleteBackupRequest{Id: id, Exported: true}); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
			t.Errorf("without %s the API gave %v", flag, err)
		}
		r.tamp("backup", "delete", id, flag)
	}
	if !slices.Equal(r.backups(), []string{exported}) {
		t.Errorf("the backups are %v", r.backups())
	}
}

func TestAMissingBackupIsListedThroughAnyMemberAndKeepsItsUses(t *testing.T) {
	// Some members have no replica of the register.
	r := start(t, local.Config{Nodes: 3, Replicas: 1, Shards: 1})
	r.awaitShipped()
	before := r.store.contents("tamp/")
	lost := []string{r.tamp("backup", "create"), r.tamp("backup", "create"), r.tamp("backup", "create")}
	r.tamp("export", "--backup", lost[0])
	r.store.rollBack(before)
	kept := r.tamp("backup", "create")
	members := make([]operator, len(lost))
	for i := range members {
		members[i] = operator{t, r.ctx, r.addresses[i : i+1], nil}
		if listed := members[i].tamp("backup", "list"); strings.Count(listed, "missing, and holds its files") != len(lost) {
			t.Errorf("the backups are:\n%s", listed)
		}
	}
	r.wantFailure("the store has lost part of it", "export", "--backup", lost[1])
	r.wantFailure("--exported", "backup", "delete", lost[0], "--yes")
	for i, id := range lost {
		members[i].tamp("backup", "delete", id, "--exported")
	}
	if held, err := r.Client.HeldBackups(r.ctx); !slices.Equal(held.GetIds(), []string{kept}) {
		t.Errorf("the cluster holds %v, %v", held, err)
	}
}

func TestWhatIsDoneWithNoClusterNeedsConsentAndAsksForItsEncryption(t *testing.T) {
	r := start(t, oneNode)
	r.tamp("config", "set", "--store-encryption", "AES256")
	id := r.tamp("backup", "create")
	strict := r.store.alias()
	strict.watch(func(req *http.Request) bool {
		return req.Method == http.MethodPut && req.Header.Get("X-Amz-Server-Side-Encryption") == ""
	})
	export, remove := strict.alone("export", "--backup", id), strict.alone("backup", "delete", id, "--exported")
	r.wantFailure("its cluster is running", append(export, "--accept-data-loss")...)
	r.takeDisks()
	unchanged := r.store.unchanged()
	r.wantFailure("--accept-data-loss", export...)
	r.wantFailure("--accept-data-loss", remove...)
	r.tamp(append(export, "--unpaused")...)
	unchanged()
	r.tamp(append(export, "--accept-data-loss")...)
	if listed := r.tamp(strict.alone("backup", "list")...); !strings.HasSuffix(listed, "complete, exported") {
		t.Errorf("the backups are:\n%s", listed)
	}
	r.tamp(append(remove, "--accept-data-loss")...)
	r.wantFailure("no complete backup", strict.alone("backup", "check", id)...)
}

func TestAnExportFromABackupPausesRetention(t *testing.T) {
	r := start(t, oneNode)
	r.tamp("table", "create", "aging")
	r.tamp("table", "retain", "aging", "1h", "--window-length", "1m")
	if exported := r.tamp("export", "aging", "--backup", r.tamp("backup", "create"), "--unpaused"); !strings.Contains(exported, `"paused":true`) {
		t.Errorf("the manifest is %s", exported)
	}
}

func TestASnapshotOfAPastTimeKeepsADroppedTablesFilesUntilItIsClosed(t *testing.T) {
	r := start(t, local.Config{Nodes: 3, Replicas: 1, Shards: 1})
	r.tamp("config", "set", "--delete-delay", "2s")
	table := r.createTables(1)[0]
	r.write(table, 1, 2)
	files := r.liveFiles(table)
	time.Sleep(200 * time.Millisecond)
	then := time.Now().Format(time.RFC3339Nano)
	time.Sleep(200 * time.Millisecond)
	// Another pin keeps the files until the snapshot is taken, however slow this machine is.
	pin, err := r.Client.Snapshot(r.ctx, &tampv1.ListFilesRequest{Table: table})
	must(t, err)
	r.tamp("table", "drop", table, "--yes")
	past, err := r.Client.Snapshot(r.ctx, &tampv1.ListFilesRequest{Table: table, At: then})
	must(t, err)
	pin.Close()
	r.wantDeleting(r.store)
	time.Sleep(aWhile)
	r.store.wantFiles(files)
	// Some members have no replica.
	for _, address := range r.addresses {
		operator{t, r.ctx, []string{address}, nil}.wantRows(table, 2, "--at", then)
	}
	past.Close()
	r.await("the files to be deleted", func() bool { return r.store.hasNone(files) })
	r.wantFailure("past the delete delay", "scan", table, "--at", then)
}

func TestInitRefusesAStoreWhoseListingsLag(t *testing.T) {
	t.Parallel()
	lagging := newStore(t)
	lagging.watch(func(req *http.Request) bool {
		// By the time of a listing, what was written is not there.
		if prefix := req.URL.Query().Get("prefix"); strings.Contains(prefix, "/check-") {
			lagging.remove(lagging.paths(prefix)...)
		}
		return false
	})
	node := operator{t: t, ctx: t.Context()}.spare()
	node.wantFailure("the store does not behave as Tamp needs: a listing after a write", lagging.alone("init", node.addresses[0])...)
	lagging.unblock()
	node.tamp(lagging.alone("init", node.addresses[0])...)
}

// The cluster that has moved would never hear of it.
func TestAnExportWithNoClusterIsRefusedAStoreThatItsClusterHasLeft(t *testing.T) {
	for how, flags := range map[string][]string{"with a seal": nil, "while it was down": {"--old-store-gone"}} {
		t.Run(how, func(t *testing.T) {
			r := start(t, oneNode)
			id := r.tamp("backup", "create")
			next := r.store.copy()
			r.store.down.Store(flags != nil)
			r.tamp(next.move(flags...)...)
			r.store.down.Store(false)
			r.await("the old store's note", func() bool { return flags == nil || len(r.store.paths("tamp/chain/"+id[:16]+"/left/")) > 0 })
			r.takeDisks()
			unchanged := r.store.unchanged()
			r.wantFailure("has moved to "+next.endpoint, r.store.alone("export", "--backup", id, "--accept-data-loss")...)
			unchanged()
			r.tamp(next.alone("export", "--backup", id, "--accept-data-loss")...)
		})
	}
}
