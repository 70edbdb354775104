package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/quarrystone/tamp/internal/words"
	"github.com/quarrystone/tamp/tableops"
)

type importCmd struct {
	Manifest    string `arg:"" optional:"" anyBytes:"" help:"A JSON Lines file, or - for standard input."`
	DryRun      bool   `commandLineOnly:"" help:"Check everything, and change nothing."`
	Undo        bool   `commandLineOnly:"" help:"Drop the manifest's tables and free their paths, if nothing has been written to them or merged. No object is deleted."`
	Edited      bool   `commandLineOnly:"" help:"Take an export whose lines you have changed. Otherwise one with lost, moved or changed lines is refused."`
	CheckStore  bool   `default:"true" negatable:"" commandLineOnly:"" help:"Check each object's size in the store and, in a built-in format, its rows and keys. On by default."`
	PathColumns bool   `default:"true" negatable:"" commandLineOnly:"" help:"A folder named name=value in a Parquet file's path gives its rows a column, as in Hive. On by default."`
	prefixFlags
	connectFlags
}

// prefixFlags make an import's manifest from the objects in a folder of the bucket.
type prefixFlags struct {
	Prefix           string `placeholder:"FOLDER" and:"prefix" group:"Without a manifest" commandLineOnly:"" help:"Import every file in this folder of the bucket. Each folder inside it becomes a partition."`
	Table            string `and:"prefix" group:"Without a manifest" commandLineOnly:"" help:"The table, which must exist. It gives the format."`
	Window           *int64 `placeholder:"N" group:"Without a manifest" commandLineOnly:"" help:"The files' window."`
	NewestByName     bool   `group:"Without a manifest" commandLineOnly:"" help:"Of sstables that share keys, the one whose name sorts last is the newest. Numbers in names sort as numbers."`
	OriginalsDeleted bool   `group:"Without a manifest" commandLineOnly:"" help:"Files that an earlier import copied have left the folder because they were deleted. No new file has their rows again."`
	Print            bool   `group:"Without a manifest" commandLineOnly:"" help:"Print the manifest, and import nothing."`
}

func (*importCmd) Help() string {
	return `Each line is a table's spec, or a run. A run may have a "partition" and a "window". Give a cell's runs oldest first.

  {"spec":{"name":"events","format":"sstable"}}
  {"table":"events","files":[{"path":"old/1.sst","bytes":4096,"rows":80,"min_key_text":"a","max_key_text":"m"}]}

A folder of sstables or Parquet files needs no manifest:

  tamp import --prefix old/events --table events

Nothing changes unless the whole manifest is sound, and agrees with the store. If an import is interrupted, run it again. The tables' merging is left paused. Until a table is merged or written to, --undo takes its import back.`
}

func (c *importCmd) Run(ctx context.Context, out *console) error {
	switch {
	case (c.Manifest == "") == (c.Prefix == ""):
		return usagef("give a manifest, or --prefix and --table")
	case c.Prefix == "" && c.prefixFlags != (prefixFlags{}):
		return usagef("--window, --newest-by-name, --originals-deleted and --print go with --prefix")
	}
	draw, endBars := progressBars(out.stderr)
	options := tableops.ImportOptions{Edited: c.Edited, DryRun: c.DryRun, SkipStoreCheck: !c.CheckStore, IgnorePathColumns: !c.PathColumns, Progress: draw}
	switch c.Manifest {
	case "":
		options.Folder = &tableops.Folder{Prefix: c.Prefix, Table: c.Table, Window: c.Window, NewestByName: c.NewestByName, OriginalsDeleted: c.OriginalsDeleted, IgnorePathColumns: !c.PathColumns}
	case "-":
		options.Manifest = out.stdin
	default:
		file, err := os.Open(c.Manifest)
		if err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
		defer file.Close()
		options.Manifest = file
	}
	return c.operate(ctx, func(cluster tableops.Cluster) error {
		switch {
		case c.Print:
			defer endBars()
			return cluster.WriteManifest(ctx, out.stdout, *options.Folder, draw)
		case c.Undo:
			return c.undo(ctx, out, cluster, options)
		}
		report, err := cluster.Import(ctx, options)
		if endBars(); err == nil {
			c.print(out, report)
		}
		return ifUnfinished(err, "Part of the manifest may be imported. Run the same command again to go on")
	})
}

func (c *importCmd) print(out *console, r tableops.ImportReport) {
	summary := fmt.Sprintf("%s into %s", words.Plural(r.Files, "file"), words.Plural(len(r.Tables), "table"))
	if r.FilesBefore > 0 {
		summary += fmt.Sprintf("; %s had been imported before", words.Count(r.FilesBefore))
	}
	if len(r.GoneOriginals) > 0 {
		fmt.Fprintf(out.stdout, "The table keeps the rows of %s that the new files' folders no longer have, such as %q. No new file shares a key with those.\n",
			words.Plural(len(r.GoneOriginals), "imported file"), r.GoneOriginals[0])
	}
	if c.DryRun {
		fmt.Fprintf(out.stdout, "The manifest is sound. Would import %s.\n", summary)
		if r.Copies > 0 {
			fmt.Fprintf(out.stdout, "Would first copy %s to %s, to sort the rows or to add the columns that are only in paths.\n", words.Plural(r.Copies, "file"), r.CopiesFolder)
		}
		return
	}
	fmt.Fprintf(out.stdout, "Imported %s.\n", summary)
	if r.Copies > 0 {
		fmt.Fprintf(out.stdout, "Copied %s to %s, to sort the rows or to add the columns that were only in paths. The table does not use the originals, and Tamp will not delete them.\n",
			words.Plural(r.Copies, "file"), r.CopiesFolder)
	}
	for _, t := range r.Tables {
		if t.GaveUp {
			fmt.Fprintf(out.stdout, "Gave up on the rest of the unfinished import into %q.\n", t.Name)
		}
		if t.Uncompared {
			fmt.Fprintf(out.stdout, "Table %q has been merged or written to since it took these runs, so its rows were not compared with the export's.\n", t.Name)
		}
		if t.ManifestRetention != nil && t.Retention == nil {
			fmt.Fprintf(out.stdout, "Table %q had a retention of %v, which is off here. To drop what has expired since, use \"tamp table retain\".\n", t.Name, period(t.ManifestRetention.GetSeconds()))
		} else if t.Retention.GetPaused() {
			fmt.Fprintf(out.stdout, "The retention of table %q is paused. If %v is still right, run \"tamp resume --retention\" on it.\n", t.Name, period(t.Retention.GetSeconds()))
		}
	}
	if r.Files > 0 {
		fmt.Fprintln(out.stdout, `Merging is paused. Check the tables with "tamp verify", then start it with "tamp resume TABLE..." or "tamp resume --all".`)
	}
}

func (c *importCmd) undo(ctx context.Context, out *console, cluster tableops.Cluster, options tableops.ImportOptions) error {
	dropped, err := cluster.UndoImport(ctx, options)
	switch {
	case err != nil:
		return ifUnfinished(err, "Part of the import may be undone. Run the same command again to go on")
	case c.DryRun:
		fmt.Fprintf(out.stdout, "This would drop %s, and delete no object. Nothing was changed.\n", words.Plural(len(dropped), "table"))
	default:
		fmt.Fprintf(out.stdout, "Dropped %s. The objects are as they were, and may be imported again.\n", words.Plural(len(dropped), "table"))
	}
	return nil
}
