package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/cli/manifest"
	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type exportCmd struct {
	Tables      []string `arg:"" optional:"" sep:"none" help:"The tables. The default is all."`
	Backup      string   `placeholder:"ID" commandLineOnly:"" help:"Export the tables as this backup has them: an id, or \"latest\"."`
	Unpaused    bool     `commandLineOnly:"" help:"Export tables whose deleting is on, and mark no table or backup as exported, although the cluster may then delete files that the manifest names."`
	ClusterGone bool     `commandLineOnly:"" help:"The cluster that made the backup, or that this one was restored from, can never run again, so do not wait for it to confirm the mark."`
	AlsoGone    []string `placeholder:"CLUSTER" commandLineOnly:"" help:"With --backup and --cluster-gone: further related clusters that can never run again, by their ids."`
	vaultFlags
	connectFlags
}

func (*exportCmd) Help() string {
	return `"tamp import" reads the manifest. Each table is at one version. Stop the writers and run "tamp pause --all --merging --deleting" first, so that its files stay.`
}

func (c *exportCmd) Run(ctx context.Context, out *console) error {
	if len(c.AlsoGone) > 0 && (c.Backup == "" || !c.ClusterGone) {
		return usagef("--also-gone needs --backup and --cluster-gone")
	}
	if c.Backup != "" {
		return c.exportBackup(ctx, out)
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
		w := manifest.NewWriter(out.stdout)
		var files uint64
		for _, t := range tables {
			exported, err := exportTable(ctx, conn, t.Spec.Name, w)
			if err != nil {
				return fmt.Errorf("the manifest is incomplete: table %q: %w", t.Spec.Name, err)
			}
			files += exported.GetFiles()
		}
		if err := w.Finish(); err != nil {
			return err
		}
		fmt.Fprintf(out.stderr, "Exported %s of %s.\n", plural(files, "file"), plural(len(tables), "table"))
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
	// Those that have the mark get it again, in case the store has no record of it yet.
	if _, _, err := (switches{exported: new(true), clusterGone: c.ClusterGone}).setAll(ctx, conn, tables); err != nil {
		return fmt.Errorf("marking the tables as exported: %w", err)
	}
	return nil
}

// exportTable takes the listing whole, so that a slow reader of the output or a failover cannot break it off.
func exportTable(ctx context.Context, conn *connection, name string, w *manifest.Writer) (*tampv1.Table, error) {
	ctx, cancel := conn.bound(ctx)
	defer cancel()
	listing, err := conn.List(ctx, &tampv1.ListFilesRequest{Table: name, Sequences: true})
	if err != nil {
		return nil, err
	}
	err = w.Table(listing.GetTable(), listing.GetSequences())
	for _, run := range listing.GetRuns() {
		err = w.Run(name, run)
	}
	return listing.GetTable(), err
}

// exportBackup needs no cluster. It holds one shard in memory at a time.
func (c *exportCmd) exportBackup(ctx context.Context, out *console) error {
	vault, err := c.open(ctx, c.connectFlags)
	if err != nil {
		return err
	}
	defer vault.Close()
	if err := needAdmin(vault.caller); err != nil && !c.Unpaused {
		return err
	}
	in, err := vault.find(ctx, c.Backup)
	if err != nil {
		return err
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
		if err := c.keepBackup(ctx, out, vault.Vault, in.ID); err != nil {
			return fmt.Errorf("the manifest is incomplete: cannot keep the backup from expiring: %w\nIf nothing will read the files, add --unpaused", err)
		}
		until = "until you delete it"
	}
	if err := w.Finish(); err != nil {
		return err
	}
	fmt.Fprintf(out.stderr, "Exported %s of %s from backup %s, which holds them %s.\n", plural(files, "file"), plural(len(exported), "table"), in.ID, until)
	return nil
}

// keepBackup marks a backup as exported.
func (c *exportCmd) keepBackup(ctx context.Context, out *console, vault *backup.Vault, id backup.ID) error {
	if err := vault.ClaimForExport(ctx, id); err != nil {
		return err
	}
	if c.ClusterGone {
		err := vault.ConfirmExportBesideAGoneCluster(ctx, chores.Machine{}, id, c.AlsoGone...)
		if errors.Is(err, backup.ErrSilentRelative) {
			return fmt.Errorf(`%w. Start it, or see "tamp status", and repeat this with the store that it uses now. If it can never run again, name it with --also-gone`, err)
		}
		return err
	}
	fmt.Fprintf(out.stderr, "Waiting up to %v for cluster %016x, and for any that it was restored from, to confirm the mark. If one can never run again, add --cluster-gone.\n", stamp.LongestSilence, id.Cluster)
	err := vault.ConfirmExport(ctx, chores.Machine{}, id)
	if errors.Is(err, backup.ErrUnconfirmed) {
		return fmt.Errorf(`%w. Start it, or accept its store if "tamp status" asks for that, and repeat this. If it can never run again, add --cluster-gone`, err)
	}
	return err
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
