package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/builtin"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/core/dispatch"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type tableCmd struct {
	Create tableCreateCmd `cmd:"" help:"Make a table. Repeating this with the same flags is safe."`
	List   tableListCmd   `cmd:"" aliases:"ls" help:"List tables."`
	Show   tableShowCmd   `cmd:"" help:"Show a table's totals and policy."`
	Schema tableSchemaCmd `cmd:"" help:"Show a Parquet table's columns, with their ids and types."`
	Alter  tableAlterCmd  `cmd:"" help:"Change a table's policy, or pause its merging or deleting."`
	Drop   tableDropCmd   `cmd:"" help:"Drop a table. Its files are deleted after the delete delay."`

	Merge       tableMergeCmd       `cmd:"" help:"Merge a table, or some of its cells, without waiting for more runs."`
	Retain      tableRetainCmd      `cmd:"" help:"Set how long a table keeps its windows."`
	DropWindows tableDropWindowsCmd `cmd:"" help:"Drop some windows or a partition."`
	DeleteRows  tableDeleteRowsCmd  `cmd:"" help:"Delete the rows that have some keys, or that meet a predicate."`
	Deletions   tableDeletionsCmd   `cmd:"" help:"Show how far deletions of rows are, or cancel one."`
	Restore     tableRestoreCmd     `cmd:"" help:"Make a new table from what one had, in a backup or at some time."`
	Bounds      tableBoundsCmd      `cmd:"" help:"Show or choose the columns by which a Parquet table's files are pruned."`
	Downsample  tableDownsampleCmd  `cmd:"" help:"Have the workers make a table's old rows fewer."`
	DropColumns tableDropColumnsCmd `cmd:"" help:"Drop some columns of a Parquet table."`
	Tie         tableTieCmd         `cmd:"" help:"Tie a Parquet table's partitions or windows to its columns."`
	ReplaceFile tableReplaceFileCmd `cmd:"" help:"Replace a quarantined file by a sound copy."`
	RemoveFile  tableRemoveFileCmd  `cmd:"" help:"Take a lost or damaged file, and so its rows, out of a table."`
}

type tableArg struct {
	Table string `arg:"" help:"The table's name."`
}

type policyFlags struct {
	Weight         uint32       `placeholder:"N" nonzero:"" help:"The table's share of scarce slots, against other tables', from 1 to 1000. At first 1."`
	FanIn          uint32       `placeholder:"N" nonzero:"" help:"How many runs merge into one at each tier. At first 10."`
	FullRunSize    byteSize     `placeholder:"SIZE" help:"Do a larger merge in parts of about this size. At first 1GiB."`
	TargetFileSize byteSize     `placeholder:"SIZE" help:"Start a new output file at this size. At first 128MiB."`
	QuietAfter     milliseconds `placeholder:"TIME" help:"Merge a cell that has had no ingest for this long, without waiting for more runs. At first 10m."`
	PurgeWithin    milliseconds `placeholder:"TIME" help:"Take deleted rows out of the files within this time. At first 24h."`
	MaxBacklogSize byteSize     `placeholder:"SIZE" help:"Make writers wait while more than this waits for a slot. At first 256GiB."`
	MaxBacklog     uint64       `placeholder:"RUNS" nonzero:"" help:"Make writers wait while the backlog is above this. At first 250000."`
	Planner        *string      `enum:"tamp,own" placeholder:"tamp|own" help:"Who plans the jobs: Tamp, or the engine's own planner. At first tamp."`
}

func (f policyFlags) policy() *tampv1.Policy {
	var ownPlanner *bool
	if f.Planner != nil {
		ownPlanner = new(*f.Planner == "own")
	}
	return &tampv1.Policy{
		OwnPlanner:      ownPlanner,
		FanIn:           f.FanIn,
		Weight:          f.Weight,
		FullRunBytes:    uint64(f.FullRunSize),
		TargetFileBytes: uint64(f.TargetFileSize),
		QuietMs:         uint64(f.QuietAfter),
		MaxBacklogRuns:  f.MaxBacklog,
		MaxBacklogBytes: uint64(f.MaxBacklogSize),
		PurgeMs:         uint64(f.PurgeWithin),
	}
}

type tableCreateCmd struct {
	tableArg
	Format        string `default:"sstable" help:"The files' format. Only workers that declare it get the table's jobs."`
	FormatOptions string `placeholder:"TEXT" mayBeEmpty:"" help:"Passed to the format's writer and merger."`
	AppendOnly    bool   `xor:"rule" help:"Keep every row. That is the default for Parquet."`
	NewestWins    bool   `xor:"rule" help:"Keep only the newest row of each key. That is the default for all formats but Parquet, whose key is its sort columns."`
	VersionColumn string `placeholder:"NAME" help:"With --newest-wins, in Parquet: keep the row that is highest in this column of integers or times."`
	tieFlags
	icebergFlags
	policyFlags
	connectFlags
	jsonFlag
}

func (c *tableCreateCmd) Run(ctx context.Context, out *console) error {
	spec := &tampv1.TableSpec{Name: c.Table, Format: c.Format, FormatOptions: c.FormatOptions, Policy: c.policy()}
	if err := c.setMergeRule(spec); err != nil {
		return err
	}
	spec, err := c.tied(spec)
	if err != nil {
		return err
	}
	if published, err := c.change(); err != nil {
		return err
	} else if published != nil {
		spec.Iceberg = &tampv1.Iceberg{KeepMs: published.KeepMs, Tags: published.Tags}
	}
	f, notBuiltIn := builtin.Of(spec)
	if notBuiltIn == nil {
		if _, err := f.Codec(spec); err != nil {
			return usageError{err}
		}
		if err := checkOptionsAreUsed(spec); err != nil {
			return err
		}
	}
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		create := conn.CreateTable
		if spec.Format == parquet.Name {
			create = func(ctx context.Context, spec *tampv1.TableSpec) (*tampv1.Table, error) {
				return parquet.CreateTable(ctx, conn.Client, spec)
			}
		}
		table, err := create(ctx, spec)
		if err != nil {
			return err
		}
		if notBuiltIn != nil {
			fmt.Fprintf(out.stderr, "tamp: note: %s\n", words.Printable(notBuiltIn.Error()))
		}
		if c.JSON {
			return printJSON(out.stdout, table)
		}
		fmt.Fprintf(out.stdout, "Table %s is ready.\n", words.Printable(c.Table))
		return nil
	})
}

func (c *tableCreateCmd) setMergeRule(spec *tampv1.TableSpec) error {
	isParquet := c.Format == parquet.Name
	switch {
	case c.VersionColumn != "" && (!isParquet || !c.NewestWins):
		return usagef("--version-column needs --format parquet and --newest-wins")
	case c.AppendOnly || isParquet && !c.NewestWins:
		spec.MergeRule = tampv1.MergeRule_MERGE_RULE_APPEND_ONLY
	case isParquet:
		options, err := columns.Parse(spec.FormatOptions)
		if err != nil {
			return usagef(`--format-options must be JSON such as {"sort_by":["host","time"]}: %v`, err)
		}
		if err := checkOptionsAreUsed(spec); err != nil {
			return err
		}
		options.NewestWins, options.Version = true, cmp.Or(c.VersionColumn, options.Version)
		spec.FormatOptions = options.String()
	}
	return nil
}

// checkOptionsAreUsed refuses options that a built-in format would pass over. The formats
// cannot refuse them, since tables that were made with such options must go on merging.
func checkOptionsAreUsed(spec *tampv1.TableSpec) error {
	switch {
	case spec.FormatOptions == "":
	case spec.Format == sstable.Name:
		return usagef("the format %s has no options, so --format-options would be ignored; for a Parquet table, add --format parquet", spec.Format)
	case !jsontext.Value(spec.FormatOptions).IsValid():
		return usagef("--format-options must be one JSON object that gives each name once, or a part of it would be ignored")
	}
	return nil
}

type tableListCmd struct {
	Prefix string `arg:"" optional:"" mayBeEmpty:"" help:"Only names that start with this."`
	Paused bool   `commandLineOnly:"" help:"Only tables whose merging or deleting is paused."`
	connectFlags
	jsonFlag
}

func (c *tableListCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		tables, err := conn.ListTables(ctx, c.Prefix)
		tables = slices.DeleteFunc(tables, func(t *tampv1.Table) bool { return c.Paused && !t.MergingPaused && !t.DeletingPaused })
		switch {
		case err != nil:
			return err
		case c.JSON:
			return printJSONLines(out.stdout, tables)
		case len(tables) == 0 && c.Paused:
			fmt.Fprintln(out.stderr, "No paused tables found.")
			return nil
		case len(tables) == 0:
			fmt.Fprintln(out.stderr, `No tables found. Make one with "tamp table create NAME".`)
			return nil
		}
		g := newGrid(out.stdout, "TABLE", "FORMAT", "RULE", "FILES", "SIZE", "BACKLOG", "JOBS")
		for _, t := range tables {
			name := t.Spec.Name
			if t.Spec.Restoring != "" {
				name += " (being restored)"
			}
			if t.OpenDeletions > 0 {
				name += " (deleting rows)"
			}
			if c.Paused && t.MergingPaused {
				name += " (not merging)"
			}
			if c.Paused && t.DeletingPaused {
				name += " (not deleting)"
			}
			g.row(name, t.Spec.Format, mergeRule(t), words.Count(t.Files), byteSize(t.Bytes), words.Count(t.BacklogRuns), words.Count(t.Jobs))
		}
		return g.flush()
	})
}

func mergeRule(t *tampv1.Table) string { return enumWord(t.Spec.MergeRule, "MERGE_RULE_") }

type tableShowCmd struct {
	tableArg
	Producer string `placeholder:"NAME" help:"Also show the last sequence that this producer committed."`
	connectFlags
	jsonFlag
}

func (c *tableShowCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		table, err := conn.GetTable(ctx, c.Table)
		if err != nil {
			return err
		}
		if c.Producer == "" {
			return printTable(out, table, conn.Node.Settings, c.JSON)
		}
		sequence, err := conn.Sequence(ctx, c.Table, c.Producer)
		if err != nil {
			return err
		}
		if c.JSON {
			return printJSON(out.stdout, &tampv1.GetTableResponse{Table: table, Sequence: sequence})
		}
		return printTable(out, table, conn.Node.Settings, false, "sequence", sequence)
	})
}

func printTable(out *console, t *tampv1.Table, settings *tampv1.Settings, asJSON bool, lastRow ...any) error {
	if asJSON {
		return printJSON(out.stdout, t)
	}
	policy := t.Spec.GetPolicy()
	g := newGrid(out.stdout)
	g.row("table", fmt.Sprintf("%s (id %d, version %d)", t.Spec.Name, t.Id, t.Version))
	g.row("format", t.Spec.Format)
	if t.Spec.FormatOptions != "" {
		g.row("format-options", briefOptions(t.Spec))
	}
	g.row("rule", mergeRule(t))
	g.row("stored", fmt.Sprintf("%s in %s, %s, %v", words.Plural(t.Files, "file"), words.Plural(t.Runs, "run"), words.Plural(t.Rows, "row"), byteSize(t.Bytes)))
	g.row("backlog", words.Plural(t.BacklogRuns, "run")+", "+words.Plural(t.Jobs, "job"))
	if t.IngestedBytes > 0 {
		amplification := 1 + float64(t.MergedBytes)/float64(t.IngestedBytes)
		g.row("written", fmt.Sprintf("%v by writers and %v by merges, an amplification of %.1f", byteSize(t.IngestedBytes), byteSize(t.MergedBytes), amplification))
	}
	if t.OverlaidRows > 0 {
		g.row("dead-rows", "at most "+words.Count(t.OverlaidRows))
	}
	if t.LastDeletion > 0 {
		g.row("deletions", fmt.Sprintf(`%s, of which %s open; see "tamp table deletions"`, words.Count(t.LastDeletion), words.Count(t.OpenDeletions)))
	}
	g.row("garbage", fmt.Sprintf("%s, %s held, %v; %v more stays for backups", words.Plural(t.GarbageFiles, "file"), words.Count(t.HeldFiles), byteSize(t.GarbageBytes), byteSize(t.BackupBytes)))
	if t.HeldByBackupUnixMs != 0 {
		g.row("backups", describeHold(t, settings))
	}
	g.row("merging", switchWord(t.MergingPaused))
	if t.Exported {
		g.row("deleting", "paused, and exported")
	} else {
		g.row("deleting", switchWord(t.DeletingPaused))
	}
	g.row("retention", describeRetention(t.Retention))
	showJoining(g, t.Joining)
	showDownsampling(g, t)
	g.row("fan-in", policy.GetFanIn())
	g.row("weight", max(1, policy.GetWeight()))
	g.row("full-run-size", byteSize(policy.GetFullRunBytes()))
	g.row("target-file-size", byteSize(policy.GetTargetFileBytes()))
	g.row("quiet-after", milliseconds(policy.GetQuietMs()))
	g.row("purge-within", milliseconds(cmp.Or(policy.GetPurgeMs(), dispatch.DefaultPurgeMs)))
	g.row("max-backlog", policy.GetMaxBacklogRuns())
	g.row("max-backlog-size", byteSize(cmp.Or(policy.GetMaxBacklogBytes(), dispatch.DefaultMaxBacklogBytes)))
	if policy.GetOwnPlanner() {
		g.row("planner", "own")
	}
	if t.Spec.Iceberg != nil {
		g.row("iceberg", describeIceberg(t.Spec.Iceberg))
	}
	if t.Borrowed {
		g.row("imported files", "borrowed from another cluster, so never deleted here")
	}
	if t.UnneededFiles > 0 {
		g.row("unneeded", words.Plural(t.UnneededFiles, "imported file")+`; see "tamp unneeded"`)
	}
	if t.Spec.Restoring != "" {
		g.row("restore", `unfinished, so readers and writers are refused; run "tamp table restore" again`)
	}
	if t.Importing {
		g.row("import", `unfinished, so writers are refused; run "tamp import" again`)
	}
	if len(lastRow) > 0 {
		g.row(lastRow...)
	}
	return g.flush()
}

type tableAlterCmd struct {
	tableArg
	policyFlags `group:"Changes"`
	joinFlags   `group:"Changes"`
	Merging     *string `enum:"on,paused" placeholder:"on|paused" group:"Changes" help:"Pause or resume the granting of the table's jobs."`
	Deleting    *string `enum:"on,paused" placeholder:"on|paused" group:"Changes" help:"Pause or resume the deleting of its replaced files."`

	icebergFlags `group:"Changes"`
	NoIceberg    bool `commandLineOnly:"" xor:"iceberg" group:"Changes" help:"Stop publishing the table."`

	connectFlags
	jsonFlag
}

func (c *tableAlterCmd) Run(ctx context.Context, out *console) error {
	paused := func(word *string) *bool {
		if word == nil {
			return nil
		}
		return new(*word == "paused")
	}
	request := &tampv1.AlterTableRequest{Table: c.Table, Policy: c.policy(), MergingPaused: paused(c.Merging), DeletingPaused: paused(c.Deleting)}
	if err := c.setJoining(request); err != nil {
		return err
	}
	published, err := c.change()
	if request.Iceberg = published; err != nil {
		return err
	} else if c.NoIceberg {
		request.Iceberg = &tampv1.IcebergChange{Off: true}
	}
	if proto.Size(request.Policy) == 0 && request.Joining == nil && request.Iceberg == nil && c.Merging == nil && c.Deleting == nil {
		return usagef(`nothing to change; give a flag, such as --fan-in 4 or --merging paused. See "tamp table alter --help".`)
	}
	return c.call(ctx, func(altering context.Context, conn *connection) error {
		table, err := conn.AlterTable(altering, request)
		if err == nil && c.Iceberg {
			table, err = finishPublishing(ctx, conn, out, table)
		}
		if err != nil {
			return err
		}
		return printTable(out, table, conn.Node.Settings, c.JSON)
	})
}

type tableDropCmd struct {
	tableArg
	removalFlags
	connectFlags
}

func (c *tableDropCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		table, err := conn.GetTable(ctx, c.Table)
		if err != nil {
			return err
		}
		what := fmt.Sprintf("table %q, with %s in %s", c.Table, words.Plural(table.Rows, "row"), words.Plural(table.Files, "file"))
		if ok, err := c.confirm(out, what, table.Files); !ok {
			return err
		}
		drop := conn.DropTable
		if !c.Yes {
			drop = conn.DropEmptyTable // Nobody has agreed to lose the rows that may be arriving.
		}
		if err := drop(ctx, c.Table, table.Id); err != nil {
			return err
		}
		fmt.Fprintf(out.stdout, "Table %s is dropped.\n", words.Printable(c.Table))
		if table.Files > 0 && conn.HasStore() {
			fmt.Fprintf(out.stdout, "Any backup that has it keeps its files (%s) in the store %s.\n", byteSize(table.Bytes), backupExpiry(time.Now(), conn.Node.Settings))
		}
		return nil
	})
}
