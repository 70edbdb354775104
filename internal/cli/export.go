package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/catalog"
	"github.com/quarrystone/tamp/internal/manifest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type exportCmd struct {
	Tables []string `arg:"" optional:"" sep:"none" help:"The tables. The default is all."`
	Backup string   `placeholder:"ID" commandLineOnly:"" help:"Export the tables as this backup has them: an id, or \"latest\"."`
	vaultFlags
	connectFlags
}

func (*exportCmd) Help() string {
	return `"tamp import" reads the manifest. Each table is at one version. Its files stay only for the delete delay once they are merged, so stop the writers and run "tamp pause --all --merging --deleting" first.`
}

func (c *exportCmd) Run(ctx context.Context, out *console) error {
	if c.Backup != "" {
		return c.exportBackup(ctx, out)
	}
	return c.stream(ctx, func(conn *connection) error {
		names, err := c.names(ctx, conn)
		if err != nil {
			return err
		}
		w := manifest.NewWriter(out.stdout)
		var files uint64
		unpaused := 0
		for _, name := range names {
			table, err := exportTable(ctx, conn, name, w)
			if err != nil {
				return fmt.Errorf("the manifest is incomplete: table %q: %w", name, err)
			}
			if files += table.GetFiles(); !table.GetDeletingPaused() {
				unpaused++
			}
		}
		if err := w.Finish(); err != nil {
			return err
		}
		fmt.Fprintf(out.stderr, "Exported %s of %s.\n", plural(files, "file"), plural(len(names), "table"))
		if unpaused > 0 {
			fmt.Fprintf(out.stderr, "tamp: note: deleting is on in %s, so this cluster may yet delete files that the manifest names. See \"tamp pause\".\n", plural(unpaused, "table"))
		}
		return nil
	})
}

func (c *exportCmd) names(ctx context.Context, conn *connection) ([]string, error) {
	if len(c.Tables) > 0 {
		return slices.Compact(slices.Sorted(slices.Values(c.Tables))), nil
	}
	ctx, cancel := conn.bound(ctx)
	defer cancel()
	tables, err := conn.ListTables(ctx, "")
	names := make([]string, len(tables))
	for i, t := range tables {
		names[i] = t.GetSpec().GetName()
	}
	return names, err
}

// exportTable takes the listing whole, so that a slow reader of the output or a failover cannot break it off.
func exportTable(ctx context.Context, conn *connection, name string, w *manifest.Writer) (*tampv1.Table, error) {
	ctx, cancel := conn.bound(ctx)
	defer cancel()
	listing, err := conn.List(ctx, &tampv1.ListFilesRequest{Table: name, Sequences: true})
	if err != nil {
		return nil, err
	}
	if listing.GetTable().GetImporting() {
		return nil, errors.New(`its own import is unfinished: run "tamp import" again`)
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
	in, err := findBackup(ctx, vault, c.Backup)
	if err != nil {
		return err
	}
	w := manifest.NewWriter(out.stdout)
	exported := map[string]bool{}
	var files uint64
	for shard := range in.Shards {
		state, err := vault.Load(ctx, in, shard)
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
	if err := w.Finish(); err != nil {
		return err
	}
	fmt.Fprintf(out.stderr, "Exported %s of %s from backup %s.\n", plural(files, "file"), plural(len(exported), "table"), in.ID)
	return nil
}

func exportImage(image *catalog.Image, w *manifest.Writer) error {
	if image.Info().GetImporting() {
		return errors.New("its own import was unfinished: name the other tables")
	}
	err := w.Table(image.Info(), slices.Collect(image.Sequences))
	image.List(&tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
		err = cmp.Or(err, w.Run(image.Spec().GetName(), run))
		return err == nil
	})
	return err
}
