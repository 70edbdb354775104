package tableops

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/manifest"
	"github.com/quarrystone/tamp/internal/remote"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// Backups says where a cluster that does not run has left its backups.
type Backups struct {
	Store        *tampv1.Store
	StoreOptions []s3store.Option
	// Root is the one that was given at init. Empty means "tamp".
	Root string
	// AcceptDataLoss allows taking over the cluster's history in the store, which marking a backup needs.
	// If the cluster is only stopped, it will then need a takeover, which leaves out its last few seconds of commits.
	AcceptDataLoss bool
}

// ExportWithoutCluster is [Cluster.Export] for a cluster that is lost. The options must name a backup.
func ExportWithoutCluster(ctx context.Context, from Backups, to io.Writer, o ExportOptions) (ExportReport, error) {
	vault, err := backup.Open(&tampv1.Settings{Store: from.Store, Root: from.Root}, from.StoreOptions...)
	if err != nil {
		return ExportReport{}, err
	}
	defer vault.Close()
	in, err := vault.Find(ctx, o.Backup)
	if err != nil {
		return ExportReport{}, err
	}
	if err := remote.MayChangeAlone(in, from.AcceptDataLoss); err != nil && !o.Unpaused {
		return ExportReport{}, markf(ErrFilesNotKept, "nothing was exported: %w", err)
	}
	return o.exportBackup(ctx, vault, in, to, readDeletions(vault, in), func(lent loan) error {
		if err := lent.refuseHandedOver(vault.PresentTables(ctx, in)); err != nil {
			return err
		}
		return vault.ExportAlone(ctx, in)
	})
}

func (o ExportOptions) exportHeldBackup(ctx context.Context, conn *connection, to io.Writer) (ExportReport, error) {
	vault, err := conn.openBackups()
	if err != nil {
		return ExportReport{}, err
	}
	defer vault.Close()
	if err := remote.NeedAdmin(conn.Node.GetCaller()); err != nil && !o.Unpaused {
		return ExportReport{}, err
	}
	in, err := vault.Find(ctx, o.Backup)
	if err != nil {
		return ExportReport{}, err
	}
	var tables []*tampv1.Table
	if len(o.Tables) == 0 {
		if tables, err = conn.FindTables(ctx, nil); err != nil {
			return ExportReport{}, err
		}
	}
	return o.exportBackup(ctx, vault, in, to, askDeletions(conn, tables...), func(lent loan) error {
		if err := lent.refuseHandedOver(conn.presentTables(ctx)); err != nil {
			return err
		}
		keeping, cancel := conn.Bound(ctx)
		defer cancel()
		if err := conn.KeepBackup(keeping, &tampv1.KeepBackupRequest{Id: in.ID.String(), Uses: backup.Export(time.Now()), MindsExports: true}); err != nil {
			return err
		}
		// A table's export that this misses will see the backup's mark, and only lend its files.
		return lent.refuseHandedOver(conn.presentTables(ctx))
	})
}

// presentTables includes the dropped ones that were handed over.
func (c *connection) presentTables(ctx context.Context) ([]*tampv1.Table, error) {
	live, err := c.FindTables(ctx, nil)
	if err != nil {
		return nil, err
	}
	ctx, cancel := c.Bound(ctx)
	defer cancel()
	handedOver, err := c.ListHandedOver(ctx)
	return append(live, handedOver...), err
}

// A loan is the tables that a backup's export names, by id.
type loan map[uint64]lentTable

type lentTable struct {
	name        string
	incarnation uint32
	hasImported bool
}

// refuseHandedOver is given the cluster's present tables. An undo or a recovery frees imported paths, which another table may then have taken.
func (lent loan) refuseHandedOver(present []*tampv1.Table, err error) error {
	var handedOver *tampv1.Table
	keepsPaths := map[uint64]bool{}
	for _, t := range present {
		was, isLent := lent[t.Id]
		if isLent && t.HandedOver() {
			return fmt.Errorf("table %q was exported itself, so an importer may delete its files: name the other tables", t.Spec.Name)
		}
		if keepsPaths[t.Id] = t.Incarnation == was.incarnation; t.HandedOver() {
			handedOver = t
		}
	}
	for _, id := range slices.Sorted(maps.Keys(lent)) {
		if handedOver != nil && lent[id].hasImported && !keepsPaths[id] {
			return fmt.Errorf(`the files that table %q had imported may now be those of exported table %q, so an importer may delete them: `+
				`export a new backup, or name the other tables`, lent[id].name, handedOver.Spec.Name)
		}
	}
	return err
}

// exportBackup holds one shard in memory at a time. It calls keep, to mark the backup, before it ends the manifest.
func (o ExportOptions) exportBackup(ctx context.Context, vault *backup.Vault, in backup.Info, to io.Writer, deletions presentDeletions, keep func(loan) error) (ExportReport, error) {
	w := manifest.NewWriter(to)
	exported, lent := map[string]bool{}, loan{}
	report := ExportReport{Backup: in.ID.String()}
	for shard := range in.Shards {
		state, err := vault.Load(ctx, in, shard)
		if err == nil {
			err = vault.EncryptAs(state.Reader().Settings())
		}
		if err != nil {
			return ExportReport{}, fmt.Errorf("the manifest is incomplete: %w", err)
		}
		for t := range state.Reader().TablesAfter(0) {
			name := t.Spec().GetName()
			if t.Dropped() || len(o.Tables) > 0 && !slices.Contains(o.Tables, name) {
				continue
			}
			image := t.Image()
			undone, err := deletions.undoneBy(ctx, image)
			if err == nil {
				err = exportImage(image, w)
			}
			if err != nil {
				return ExportReport{}, fmt.Errorf("the manifest is incomplete: table %q: %w", name, err)
			}
			if undone != nil {
				report.Undone = append(report.Undone, undone)
			}
			lent[uint64(t.ID())] = lentTable{name, image.Info().GetIncarnation(), image.HasImportedFiles()}
			exported[name], report.Tables, report.Files = true, report.Tables+1, report.Files+t.Info().GetFiles()
		}
	}
	for _, name := range o.Tables {
		if !exported[name] {
			return ExportReport{}, fmt.Errorf("the manifest is incomplete: the backup has no table %q", name)
		}
	}
	if !o.Unpaused {
		if err := keep(lent); err != nil {
			return ExportReport{}, markf(ErrFilesNotKept, "the manifest is incomplete: cannot keep the backup from expiring: %w", err)
		}
	}
	return report, w.Finish()
}

func exportImage(image *table.Image, w *manifest.Writer) error {
	if unfinished := image.Phase().Unfinished(); unfinished != "" {
		return fmt.Errorf("its own %s was unfinished: name the other tables", unfinished)
	}
	err := w.TableOfBackup(image.Info(), slices.Collect(image.Sequences))
	listing.Runs(image, &tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
		err = cmp.Or(err, w.Run(image.Spec().GetName(), run))
		return err == nil
	})
	return err
}
