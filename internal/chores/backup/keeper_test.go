package backup_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (r *rig) write(tables []string, batches uint64) {
	for _, table := range tables {
		for at, n := r.sequence(table), uint64(1); n <= batches; n++ {
			must(r.t, put(r.ctx, table, at+n))
		}
	}
}

func (r *rig) awaitOnlyNamedFiles(tables []string) {
	r.t.Helper()
	r.awaitMerged(tables)
	r.await("the store to hold exactly the files of the tables and the backups", func() bool { return slices.Equal(r.stored(), r.named(tables)) })
}

func (r *rig) awaitBackups(ids ...string) {
	r.t.Helper()
	r.await(fmt.Sprint("the backups to be ", ids), func() bool {
		return slices.EqualFunc(r.backups(), ids, func(in backup.Info, id string) bool { return in.Complete() && in.ID.String() == id })
	})
}

func TestOldBackupsExpireAndTheStoreKeepsOnlyWhatIsNamed(t *testing.T) {
	r := start(t, local.Config{Shards: 2, Workers: 1, Settings: &tampv1.Settings{DeleteDelayMs: 1, BackupsKept: 2}})
	tables := r.createTables(3)
	if len(r.backups()) > 0 {
		t.Error("a backup was made in the cluster's first interval")
	}
	var ids []string
	for range 3 {
		r.write(tables, 3)
		ids = append(ids, r.tamp("backup", "create"))
	}
	r.write(tables, 3)
	r.awaitBackups(ids[1:]...)
	r.awaitOnlyNamedFiles(tables)
	if len(r.stored()) <= len(tables) {
		t.Fatal("no replaced file is kept")
	}

	// What a deposed leader might upload after its backup has ended goes too. Another's object stays.
	late, foreign := "tamp/backups/"+ids[0]+"/shard-1-of-2", "tamp/backups/"+ids[0]+"/notes"
	for _, path := range []string{late, foreign} {
		must(t, r.store.Put(r.ctx, path, strings.NewReader("x"), 1))
	}
	r.tamp("config", "set", "--backup-every", "1s")
	r.await("scheduled backups to replace the others", func() bool {
		infos := r.backups()
		return len(infos) > 0 && infos[0].ID.String() > ids[2]
	})
	r.tamp("config", "set", "--backup-every", "1h")
	r.await("only live files", func() bool { return len(r.stored()) == len(tables) })
	_, err := r.store.Stat(r.ctx, foreign)
	must(t, err)
}

func TestAClaimThatComesTooLateIsWithdrawnOnlyIfTheBackupIsGone(t *testing.T) {
	r := start(t, local.Config{Shards: 1})
	id := backup.ID{Cluster: 7, Number: 1}
	if err := r.vault.ClaimForExport(r.ctx, id); err == nil || len(r.backups()) > 0 {
		t.Fatalf("a claim on an expired backup gave %v, and left %+v", err, r.backups())
	}
	// An expiry that met an earlier claim has unmarked this one, and stopped there.
	must(t, r.store.Put(r.ctx, "tamp/backups/"+id.String()+"/shard-0-of-1", strings.NewReader("x"), 1))
	if err := r.vault.ClaimForExport(r.ctx, id); err == nil || !r.backups()[0].Exported {
		t.Fatalf("a claim on an unmarked backup gave %v, and left %+v", err, r.backups())
	}
}

func TestABackupOutlivesItsLeader(t *testing.T) {
	r := start(t, local.Config{Shards: 2, Workers: 1, Settings: &tampv1.Settings{DeleteDelayMs: 1}})
	tables := r.createTables(3)
	r.write(tables, 2)
	r.awaitMerged(tables)
	leader, err := r.Leader(r.ctx, 0)
	must(t, err)
	// While the store takes no part, the backup has begun and cannot end.
	target, err := url.Parse(r.Settings.Store.Endpoint)
	must(t, err)
	var begun atomic.Bool
	gate, store := make(chan struct{}), httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.Method == http.MethodPut && strings.Contains(req.URL.Path, "/backups/") {
			begun.Store(true)
			<-gate
		}
		store.ServeHTTP(w, req)
	}))
	defer proxy.Close()
	r.tamp("config", "set", "--store-endpoint", proxy.URL)
	made := make(chan error, 1)
	go func() {
		_, err := r.Client.CreateBackup(r.ctx)
		made <- err
	}()
	r.await("the backup to begin", begun.Load)
	leader.Kill()
	close(gate)
	must(t, <-made)
	r.write(tables, 2)
	r.awaitOnlyNamedFiles(tables)
	if infos := r.backups(); len(infos) != 1 || !infos[0].Complete() {
		t.Errorf("got %+v, want one complete backup", infos)
	}
}

// A deposed is a replica that still believes that it leads, and sees an old catalog unless it asks a quorum.
type deposed struct {
	old, current *catalog.Catalog
	looks        atomic.Int64
}

func (*deposed) Leads() bool { return true }

func (d *deposed) Inspect(_ context.Context, see func(*catalog.Catalog)) error {
	d.looks.Add(1)
	see(d.old)
	return nil
}

func (d *deposed) Read(_ context.Context, see func(*catalog.Catalog)) error {
	see(d.current)
	return nil
}

func (*deposed) Step(context.Context, uint32, *wire.BackupStep) (*wire.BackupHold, error) {
	return &wire.BackupHold{}, nil
}

// Such a backup would be offered for ever, while the files that it names were deleted.
func TestADeposedLeaderRevivesNoBackupThatHasEnded(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 1})
	genesis := &tampv1.Genesis{ClusterId: 1, Shards: 1, Settings: r.Settings}
	shard := &deposed{old: catalog.New(0, 1, r.Settings), current: catalog.New(0, 1, r.Settings)}
	for _, step := range []*wire.BackupStep{{Kind: wire.BackupStep_KIND_START_SCHEDULE, WallMs: 1}, backup.Begin(genesis, 1, time.Now())} {
		shard.old.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Backup{Backup: step}}}})
	}
	ctx, stop := context.WithCancel(r.ctx)
	var keeper sync.WaitGroup
	runner := chores.Runner{Env: chores.Machine{}, Shard: shard, Log: slog.New(slog.DiscardHandler)}
	open := func(*tampv1.Settings) (*backup.Vault, error) { return backup.Open(r.Settings) }
	keeper.Go(func() {
		runner.RepeatAll(ctx, backup.Chores(runner.Env, genesis, 0, shard, backup.OwnStore{}, open, runner.Log))
	})
	r.await("many rounds of chores", func() bool { return shard.looks.Load() > 30 })
	stop()
	keeper.Wait()
	if infos := r.backups(); len(infos) > 0 {
		t.Errorf("the store has %+v", infos)
	}
}

func TestAFailedBackupSaysWhyAndHoldsNothing(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Shards: 2, Workers: 1, Settings: &tampv1.Settings{DeleteDelayMs: 1}})
	tables := r.createTables(3)
	r.write(tables, 1)
	r.Store.Kill()
	if _, err := r.Client.CreateBackup(r.ctx); err == nil || !strings.Contains(err.Error(), "the backup failed: ") {
		t.Fatalf("with the store down: %v", err)
	}
	must(t, r.Store.Start(r.ctx))
	r.write(tables, 1)
	r.awaitBackups()
	r.awaitOnlyNamedFiles(tables)
}

// The old cluster may be only cut off, or the restore a drill. The new one is at another address.
func TestTwoClustersOfOneBackupLeaveEachOthersFiles(t *testing.T) {
	r := start(t, local.Config{Nodes: 1, Workers: 1, Settings: &tampv1.Settings{DeleteDelayMs: 1, BackupsKept: 1}})
	tables := r.createTables(2)
	r.write(tables, 1)
	id := r.tamp("backup", "create")
	restored := servertest.StartNode(t).Address
	r.restore(id, restored)

	// Each cluster is done with one table's file, which the other still needs.
	r.tamp("resume", tables[0], "--deleting", "--cluster", restored)
	r.tamp("table", "drop", tables[0], "--yes", "--cluster", restored)
	r.write(tables[1:], 1)
	r.awaitMerged(tables[1:])
	r.tamp("backup", "create")
	newest := r.tamp("backup", "create")
	r.awaitBackups(id, newest)
	r.awaitOnlyNamedFiles(tables)
	r.checkRows(tables[0], 1)
	if rows := r.tamp("scan", tables[1], "--cluster", restored); !strings.Contains(rows, "own1") || strings.Contains(rows, "own2") {
		t.Errorf("the restored cluster has %s", rows)
	}
}
