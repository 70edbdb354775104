package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A savedBackup is one that was made under load, by a call that lasted from sent to received.
type savedBackup struct {
	id             string
	sent, received int64
}

// makeBackup tries from a third of the way through the load until one is complete. Any fault may fail a try.
func (r *run) makeBackup(ctx, loading context.Context) error {
	sleep(loading, startDelay+r.duration/3)
	return await(ctx, settleTime, time.Second, 11, "no backup", func(ctx context.Context) (err error) {
		r.backup.sent = r.history.now()
		r.backup.id, err = r.operator.CreateBackup(ctx)
		r.backup.received = r.history.now()
		return err
	})
}

// drillRestore restores the backup in a copy of the bucket, and reads every row through that cluster. Each of its
// listings is recorded as an answer to the call that made the backup, so the checker demands that it is a version
// that its table had during that call. Then the backup is deleted, so that its files can go.
func (r *run) drillRestore(ctx context.Context) error {
	if r.noise != nil {
		// The neighbour's files were never stored, so a restore would refuse the backup.
		return r.deleteBackup(ctx)
	}
	r.sayf("restoring backup %s in a copy of the bucket", r.backup.id)
	config := local.Config{
		Dir: filepath.Join(r.dir, disksFolder, "restored"), Nodes: 1, Shards: r.facts.Shards, StoreArgs: []string{"--no-sync"},
		// No other cluster uses the copy, so there is no store lease to wait out.
		Settings: &tampv1.Settings{Root: r.root, StoreLeaseMs: new(uint64(0))}, Credentials: r.cluster.Credentials, Restore: r.backup.id,
		// A backup from after an upgrade needs the new release, which also opens one from before it.
		Executable: r.nextRelease,
	}
	if err := r.cluster.copyBucket(filepath.Join(config.Dir, "store")); err != nil {
		return err
	}
	// The first drill exports a table and is lost. The second must know of that.
	for _, exports := range []bool{true, false} {
		restored, err := local.Start(ctx, config)
		if err != nil {
			return found(11, "backup not restored", "%v", err)
		}
		defer restored.Close()
		if err = r.scanRestored(ctx, restored); err == nil {
			err = setExported(ctx, restored, r.exportableTable(), exports)
		}
		if err != nil {
			return err
		}
		restored.Nodes[0].Kill()
		config.Dir, config.MetadataOnly, config.Settings = config.Dir+"-again", true, restored.Settings
	}
	return r.deleteBackup(ctx)
}

// exportableTable returns the first table that has no packs, since only such a table can be exported.
func (r *run) exportableTable() string {
	for table := range r.plan.Tables {
		if spec := r.plan.spec(table); spec.GetPacks() != tampv1.Packs_PACKS_ON {
			return spec.GetName()
		}
	}
	return r.plan.Name + "-" + partsTable
}

// setExported begins or ends a table's export. One that it is to end must come back from the store.
func setExported(ctx context.Context, restored *local.Cluster, name string, exported bool) error {
	return await(ctx, patience, time.Second, 11, "export lost by a second restore", func(ctx context.Context) error {
		table, err := restored.Client.GetTable(ctx, name)
		if err != nil {
			return err
		}
		if !exported && !table.GetExported() {
			return fmt.Errorf("%s is not exported", name)
		}
		_, err = restored.Client.AlterTable(ctx, &tampv1.AlterTableRequest{Table: name, Exported: &exported})
		return err
	})
}

func (r *run) scanRestored(ctx context.Context, restored *local.Cluster) error {
	// Long enough for a retention that wrongly went on to drop something.
	sleep(ctx, 1500*time.Millisecond)
	reader := reader{run: r, client: restored.Client}
	tables, err := restored.Client.ListTables(ctx, r.plan.Name)
	if err != nil {
		return err
	}
	// The table that is dropped again and again may have been absent just then.
	if want := len(r.tableNames()); len(tables) < want-1 {
		return found(1, "table not restored", "the restored cluster has %d tables of %d", len(tables), want)
	}
	for _, table := range tables {
		request := &tampv1.ListFilesRequest{Table: table.GetSpec().GetName(), ReadsPacks: true}
		listing, err := restored.Client.List(ctx, request)
		if err != nil {
			return err
		}
		if err := reader.readFiles(ctx, listing); err != nil {
			return found(11, "backup not readable", "%s, as restored: %v", request.GetTable(), err)
		}
		// Going back raises a table's version, so the one to judge its runs by is the backup's own.
		// The first cluster reads it, since after an upgrade the store is beyond the lab's own level.
		saved, err := r.operator.List(ctx, &tampv1.ListFilesRequest{Table: request.GetTable(), Backup: r.backup.id})
		if err != nil {
			return found(11, "table not backed up", "%s is restored, and: %v", request.GetTable(), err)
		}
		read := &check.Read{Request: &check.Read_List{List: request}, Table: saved.GetTable(), Runs: listing.GetRuns(), Scanned: true}
		r.history.add(&check.Event{SentNs: r.backup.sent, ReceivedNs: r.backup.received, What: &check.Event_Read{Read: read}})
	}
	r.facts.RestoredTables = len(tables)
	return nil
}

// deleteBackup deletes every backup, and makes a new one. That holds only live files.
// After a silence it first makes one, with which the spared uploads go.
func (r *run) deleteBackup(ctx context.Context) error {
	hadSilence := func(node *local.Process) bool {
		log, _ := os.ReadFile(node.LogPath) // One that never started has none.
		return bytes.Contains(log, []byte(shipper.SilenceMessage))
	}
	if !r.external() && slices.ContainsFunc(r.cluster.Processes(), hadSilence) {
		if err := r.awaitNewBackup(ctx); err != nil {
			return err
		}
	}
	held, err := r.operator.HeldBackups(ctx)
	for _, b := range held.GetBackups() {
		err = errors.Join(err, r.operator.DeleteBackup(ctx, &tampv1.DeleteBackupRequest{Id: b.GetId(), Exported: true}))
	}
	if err != nil {
		return fmt.Errorf("deleting the backups: %w", err)
	}
	return r.awaitNewBackup(ctx)
}

func (r *run) awaitNewBackup(ctx context.Context) error {
	return await(ctx, patience, time.Second, 11, "no backup", func(ctx context.Context) error {
		_, err := r.operator.CreateBackup(ctx)
		return err
	})
}

// backedUpElsewhere returns the files that the backups of a cluster from outside name. They are not the lab's to delete.
func (r *run) backedUpElsewhere(ctx context.Context) (map[string]bool, error) {
	named := map[string]bool{}
	if !r.external() {
		return named, nil
	}
	vault := backup.NewVault(chores.Machine{}, r.store, &tampv1.Settings{Root: r.root})
	stored, err := vault.List(ctx)
	for _, in := range stored {
		for shard := uint32(0); shard < in.Shards && in.Complete(); shard++ {
			saved, err := vault.Load(ctx, in, shard)
			if err != nil {
				return nil, err
			}
			for table := range saved.Reader().TablesAfter(0) {
				for file := range listing.Files(table.Image()) {
					named[file.GetPath()] = true
				}
			}
		}
	}
	return named, err
}
