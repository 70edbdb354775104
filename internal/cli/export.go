package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/manifest"
	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type exportCmd struct {
	Tables   []string `arg:"" optional:"" sep:"none" help:"The tables. The default is all."`
	Backup   string   `placeholder:"ID" commandLineOnly:"" help:"Export the tables as this backup has them: an id, or \"latest\"."`
	Unpaused bool     `commandLineOnly:"" help:"Export tables whose deleting is on, and mark no table or backup as exported, although the cluster may then delete files that the manifest names."`
	aloneFlag
	vaultFlags
	connectFlags
}

func (*exportCmd) Help() string {
	return `"tamp import" reads the manifest. Each table is at one version. Stop the writers and run "tamp pause --all --merging --deleting" first, so that its files stay.`
}

func (c *exportCmd) Run(ctx context.Context, out *console) error {
	if c.Backup != "" {
		return c.with(ctx, c.connectFlags, func(vault backups) error { return c.exportBackup(ctx, out, vault) })
	}
	return c.stream(ctx, func(conn *connection) error {
		tables, err := tableChoice{Tables: c.Tables}.find(ctx, conn)
		if err != nil {
			return err
		}
		if !c.Unpaused {
			if err := c.keepFiles(ctx, conn, tables); err != nil {
				return fmt.Errorf("nothing was exported: %w. If nothing will read the files, add --unpaused", err)
			}
		}
		shared, err := sharesFiles(ctx, conn)
		if err != nil {
			return fmt.Errorf("nothing was exported: %w", err)
		}
		w := manifest.NewWriter(out.stdout)
		var files uint64
		var changed []*tampv1.Table
		for _, t := range tables {
			exported, err := exportTable(ctx, conn, t.Spec.Name, shared || c.Unpaused, w)
			if err != nil {
				return fmt.Errorf("the manifest is incomplete: table %q: %w", t.Spec.Name, err)
			}
			if files += exported.GetFiles(); !c.Unpaused && !sameVersion(exported, t) {
				changed = append(changed, exported)
			}
		}
		if err := settleVersions(ctx, conn, changed); err != nil {
			return fmt.Errorf("the manifest is incomplete: %w", err)
		}
		if err := w.Finish(); err != nil {
			return err
		}
		fmt.Fprintf(out.stderr, "Exported %s of %s.\n", words.Plural(files, "file"), words.Plural(len(tables), "table"))
		return nil
	})
}

// keepFiles marks paused tables, so that no routine resume can delete what the manifest will name.
func (c *exportCmd) keepFiles(ctx context.Context, conn *connection, tables []*tampv1.Table) error {
	if i := slices.IndexFunc(tables, func(t *tampv1.Table) bool { return !t.DeletingPaused }); i >= 0 {
		which := "--all"
		if len(c.Tables) > 0 {
			which = "TABLE..."
		}
		return fmt.Errorf("deleting is on in table %q, so this cluster could delete files that the manifest names. "+
			`Run "tamp pause %s --merging --deleting" first`, tables[i].Spec.Name, which)
	}
	// Those that have the mark get it again, in case the store does not have it yet.
	if _, _, err := (remote.Switches{Exported: new(true)}).SetAll(ctx, conn.Cluster, tables); err != nil {
		return fmt.Errorf("marking the tables as exported: %w", err)
	}
	return nil
}

// sharesFiles reports whether the cluster has promised files to a clone or to a backup's export, and so cannot hand them over.
func sharesFiles(ctx context.Context, conn *connection) (bool, error) {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	held, err := conn.HeldBackups(ctx)
	return slices.ContainsFunc(held.GetBackups(), func(b *tampv1.Backup) bool { return b.GetUses().GetExported() || len(b.GetUses().GetClones()) > 0 }), err
}

func sameVersion(a, b *tampv1.Table) bool {
	return a.GetId() == b.GetId() && a.GetIncarnation() == b.GetIncarnation() && a.GetVersion() == b.GetVersion()
}

// settleVersions marks again the tables that have changed since they were marked, as by a merge. A takeover could
// otherwise undo the change, and then nothing would keep the files that it added.
func settleVersions(ctx context.Context, conn *connection, listed []*tampv1.Table) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(remote.ParallelAlters)
	for _, t := range listed {
		group.Go(func() error {
			now, err := remote.Switches{Exported: new(true)}.Set(ctx, conn.Cluster, t)
			if err == nil && (!t.Exported || now.GetId() != t.Id || now.GetIncarnation() != t.Incarnation || now.GetVersion() < t.Version) {
				return fmt.Errorf("table %q was resumed, replaced or taken over meanwhile: export it again", t.Spec.Name)
			}
			return err
		})
	}
	return group.Wait()
}

// exportTable takes the listing whole, so that a slow reader of the output or a failover cannot break it off.
func exportTable(ctx context.Context, conn *connection, name string, lent bool, w *manifest.Writer) (*tampv1.Table, error) {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	listing, err := conn.List(ctx, &tampv1.ListFilesRequest{Table: name, Sequences: true, CopiesJoining: true})
	if err != nil {
		return nil, err
	}
	if listing.GetTable().GetOpenDeletions() > 0 {
		return nil, errors.New("a deletion is open, and the copy would keep its rows: wait for it, or cancel it")
	}
	err = w.ExportedTable(listing.GetTable(), listing.GetSequences(), lent || listing.GetTable().GetBorrowed())
	for _, run := range listing.GetRuns() {
		err = w.Run(name, run)
	}
	return listing.GetTable(), err
}

// exportBackup needs no cluster. It holds one shard in memory at a time.
func (c *exportCmd) exportBackup(ctx context.Context, out *console, vault backups) error {
	if err := remote.NeedAdmin(vault.caller); err != nil && !c.Unpaused {
		return err
	}
	in, err := vault.find(ctx, c.Backup)
	if err != nil {
		return err
	}
	if err := c.mayChange(vault, in); err != nil && !c.Unpaused {
		return fmt.Errorf("nothing was exported: %w. If nothing will read the files, add --unpaused", err)
	}
	w := manifest.NewWriter(out.stdout)
	exported := map[string]bool{}
	var files uint64
	for shard := range in.Shards {
		state, err := vault.Load(ctx, in, shard)
		if err == nil {
			err = vault.EncryptAs(state.Settings())
		}
		if err != nil {
			return fmt.Errorf("the manifest is incomplete: %w", err)
		}
		for t := range state.TablesAfter(0) {
			name := t.Spec().GetName()
			if t.Dropped() || len(c.Tables) > 0 && !slices.Contains(c.Tables, name) {
				continue
			}
			if err := exportImage(t.Image(), w); err != nil {
				return fmt.Errorf("the manifest is incomplete: table %q: %w", name, err)
			}
			exported[name], files = true, files+t.Info().GetFiles()
		}
	}
	for _, name := range c.Tables {
		if !exported[name] {
			return fmt.Errorf("the manifest is incomplete: the backup has no table %q", name)
		}
	}
	until := "only until it expires"
	if !c.Unpaused {
		if err := keepForExport(ctx, vault, in); err != nil {
			return fmt.Errorf("the manifest is incomplete: cannot keep the backup from expiring: %w\nIf nothing will read the files, add --unpaused", err)
		}
		until = "until you delete it"
	}
	if err := w.Finish(); err != nil {
		return err
	}
	fmt.Fprintf(out.stderr, "Exported %s of %s from backup %s, which holds them %s.\n", words.Plural(files, "file"), words.Plural(len(exported), "table"), in.ID, until)
	return nil
}

func keepForExport(ctx context.Context, vault backups, in backup.Info) error {
	if vault.conn == nil {
		return adviseOnRunning(vault.ExportAlone(ctx, in))
	}
	ctx, cancel := vault.conn.Bound(ctx)
	defer cancel()
	return vault.conn.KeepBackup(ctx, &tampv1.KeepBackupRequest{Id: in.ID.String(), Uses: &tampv1.BackupUses{Exported: true}})
}

func exportImage(image *catalog.Image, w *manifest.Writer) error {
	if unfinished := image.Phase().Unfinished(); unfinished != "" {
		return fmt.Errorf("its own %s was unfinished: name the other tables", unfinished)
	}
	err := w.TableOfBackup(image.Info(), slices.Collect(image.Sequences))
	image.List(&tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
		err = cmp.Or(err, w.Run(image.Spec().GetName(), run))
		return err == nil
	})
	return err
}
