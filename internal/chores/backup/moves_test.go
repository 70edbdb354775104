package backup_test

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// An otherStore starts empty.
type otherStore struct {
	*s3store.Store
	rig *rig
	// The command that moves the cluster there.
	move []string
}

func (r *rig) otherStore() otherStore {
	other, err := local.Start(r.ctx, local.Config{Nodes: 1, Shards: 1, Credentials: r.Credentials, Settings: &tampv1.Settings{Root: "unused"}, StoreArgs: []string{"--no-sync"}})
	must(r.t, err)
	r.t.Cleanup(func() { must(r.t, other.Close()) })
	store, err := s3store.Open(other.Settings.Store)
	must(r.t, err)
	r.t.Cleanup(store.Close)
	return otherStore{store, r, []string{"config", "set", "--store-endpoint", other.Settings.Store.Endpoint}}
}

func (o otherStore) copyUnder(prefix string) {
	r := o.rig
	must(r.t, r.store.Walk(r.ctx, prefix, func(object s3store.Entry) {
		if object.Bytes == 0 {
			must(r.t, o.Put(r.ctx, object.Path, strings.NewReader(""), 0))
		} else if body, err := r.store.Get(r.ctx, object.Path, 0, object.Bytes); err == nil { // A receipt may go meanwhile.
			must(r.t, o.PutStream(r.ctx, object.Path, body, object.Bytes))
		}
	}))
}

func (o otherStore) has(prefix string) bool {
	page, err := o.List(o.rig.ctx, prefix, "")
	must(o.rig.t, err)
	return len(page) > 0
}

func (r *rig) remove(store *s3store.Store, paths ...string) {
	for _, err := range store.Delete(r.ctx, paths) {
		must(r.t, err)
	}
}

func TestAMoveLeavesNoExportOfADrillOrABackupBehind(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	table := r.createTables(1)[0]
	id, drill := r.tamp("backup", "create"), servertest.StartNode(t).Address
	r.tamp("init", drill, "--restore", id, "--store-endpoint", r.Settings.Store.Endpoint)
	other := r.otherStore()
	other.copyUnder("tamp/backups/")

	r.tamp("export", "--backup", id, "--cluster-gone")
	r.tamp("pause", table, "--merging", "--deleting", "-c", drill)
	r.tamp("export", table, "-c", drill, "--cluster-gone")
	r.wantFailure("or its marks", other.move...)
	other.copyUnder("tamp/backups/")
	r.tamp(other.move...)
	record := r.pathsUnder("tamp/exports/")[0]
	if origin := "tamp/stamps/" + strings.Split(record, "/")[2] + "/0/origin-"; !other.has(record) || !other.has(origin) {
		t.Errorf("the new store lacks %s or %s", record, origin)
	}
}

func TestAMoveIsRefusedWithoutARelativesExportedBackupOrItsFiles(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	source := r.tamp("backup", "create")
	r.write(r.createTables(1), 1)
	exported, file := r.tamp("backup", "create"), r.stored()[0]
	r.tamp("export", "--backup", exported, "--cluster-gone")
	restored := servertest.StartNode(t).Address
	r.tamp("init", restored, "--restore", source, "--store-endpoint", r.Settings.Store.Endpoint)

	other := r.otherStore()
	move := slices.Concat(other.move, []string{"-c", restored})
	other.copyUnder("tamp/backups/" + source)
	r.wantFailure("lacks backup "+exported, move...)
	other.copyUnder("tamp/backups/")
	r.wantFailure(file, move...)
	other.copyUnder(file)
	r.tamp(move...)
}

func TestAMoveGivesUpNoMissingBackup(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	id := r.tamp("backup", "create")
	r.remove(r.store, r.pathsUnder("tamp/backups/"+id)...)
	r.tamp("backup", "create")
	r.await("the backup to be missing", func() bool { return slices.ContainsFunc(r.backups(), backup.Info.Missing) })
	r.tamp("config", "set", "--store-endpoint", r.front(func(http.ResponseWriter, *http.Request) bool { return false }))
	r.awaitNewSeries(id)
	if !slices.ContainsFunc(r.backups(), backup.Info.Missing) {
		t.Errorf("the backups are %+v", r.backups())
	}
}

// awaitNewSeries waits until shard 0 has acted on the first move of the store, and has tidied the backups since.
func (r *rig) awaitNewSeries(backupID string) {
	r.await("a second series of stamps", func() bool { return r.objectsUnder("tamp/stamps/"+backupID[:16]+"/0/00000000000000002") > 0 })
	newest := r.tamp("backup", "create")
	r.tamp("config", "set", "--backups-kept", "1")
	r.await("older backups to expire", func() bool {
		return !slices.ContainsFunc(r.backups(), func(in backup.Info) bool { return in.Complete() && in.ID.String() != newest })
	})
}

func TestAMoveIsNotRefusedForBackupsThatComeAndGoMeanwhile(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1, Settings: &tampv1.Settings{BackupsKept: 1}})
	r.write(r.createTables(1), 1)
	r.tamp("backup", "create")
	var once sync.Once
	same := r.front(func(_ http.ResponseWriter, req *http.Request) bool {
		if file := strings.Contains(req.URL.String(), ".sst"); file || strings.Contains(req.URL.Path, "/shard-") {
			once.Do(func() { r.awaitBackups(r.tamp("backup", "create")) })
		}
		return false
	})
	r.tamp("config", "set", "--store-endpoint", same)
}

func TestAMoveFromAStoreThatIsDownIsRefusedWithoutAnOlderBackup(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	var down atomic.Bool
	r.tamp("config", "set", "--store-endpoint", r.front(func(w http.ResponseWriter, _ *http.Request) bool {
		refused := down.Load()
		if refused {
			w.WriteHeader(http.StatusForbidden)
		}
		return refused
	}))
	older, newest := r.tamp("backup", "create"), r.tamp("backup", "create")
	other := r.otherStore()
	other.copyUnder("tamp/backups/" + newest)
	down.Store(true)
	r.wantFailure("lacks backup "+older, other.move...)
	other.copyUnder("tamp/backups/")
	r.tamp(other.move...)
}

func TestAMoveCarriesTheNoteOfAnExportedBackupThatIsMissing(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	id := r.tamp("backup", "create")
	r.tamp("export", "--backup", id, "--cluster-gone")
	r.tamp("backup", "create")
	r.remove(r.store, r.pathsUnder("tamp/backups/"+id)...)
	other := r.otherStore()
	other.copyUnder("tamp/backups/")
	r.tamp(other.move...)
	if note := "tamp/stamps/" + id[:16] + "/0/watched-" + id; !other.has(note) {
		t.Errorf("the new store lacks %s", note)
	}
}

func TestAMoveCarriesAnExportFromDuringItsLastLook(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	id, other := r.tamp("backup", "create"), r.otherStore()
	other.copyUnder("tamp/")
	// Each look ends by asking the old store for its relatives' revocations.
	var looks atomic.Int32
	var moving atomic.Bool
	r.tamp("config", "set", "--store-endpoint", r.front(func(_ http.ResponseWriter, req *http.Request) bool {
		if moving.Load() && req.URL.Query().Get("prefix") == "tamp/revocations/" && looks.Add(1) == 2 {
			r.tamp("export", "--backup", id, "--cluster-gone", "--store-endpoint", r.Settings.Store.Endpoint)
		}
		return false
	}))
	moving.Store(true)
	r.tamp(other.move...)
	if !other.has("tamp/stamps/" + id[:16] + "/0/watched-" + id) {
		t.Fatal("the new store has no note of the export")
	}
}

func TestAMoveFromAStoreThatIsDownIsRefusedIfARelativeHasExportedATable(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	var down atomic.Bool
	r.tamp("config", "set", "--store-endpoint", r.front(func(w http.ResponseWriter, _ *http.Request) bool {
		refused := down.Load()
		if refused {
			w.WriteHeader(http.StatusForbidden)
		}
		return refused
	}))
	table := r.createTables(1)[0]
	r.write([]string{table}, 1)
	id, inherited, drill := r.tamp("backup", "create"), r.stored()[0], servertest.StartNode(t).Address
	r.tamp("init", drill, "--restore", id, "--store-endpoint", r.Settings.Store.Endpoint)
	_, err := run(r.ctx, `{"key": "a", "value": "b"}`, "put", table, "-c", drill)
	must(t, err)
	written := slices.DeleteFunc(r.stored(), func(path string) bool { return path == inherited })[0]
	r.tamp("pause", table, "--merging", "--deleting", "-c", drill)
	r.tamp("export", table, "-c", drill)
	other := r.otherStore()
	other.copyUnder("tamp/")
	r.remove(other.Store, written)

	down.Store(true)
	r.wantFailure("a related cluster has exported", other.move...)
	r.tamp(slices.Concat(other.move, []string{"--allow-missing"})...)
}
