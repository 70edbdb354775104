package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/core/dispatch"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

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
	Producer string `placeholder:"NAME" help:"Also show the last sequence that this producer committed, or its offset."`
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
	if t.DeletionsPaused {
		g.row("deletions", fmt.Sprintf(`%s open, and PAUSED by a recovery; see "tamp table deletions", and then run "tamp resume --retention"`, words.Count(t.OpenDeletions)))
	} else if t.LastDeletion > 0 {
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
	showPacks(g, t.Spec)
	g.row("fan-in", policy.GetFanIn())
	g.row("weight", max(1, policy.GetWeight()))
	g.row("full-run-size", byteSize(policy.GetFullRunBytes()))
	g.row("target-file-size", byteSize(policy.GetTargetFileBytes()))
	g.row("quiet-after", milliseconds(policy.GetQuietMs()))
	g.row("purge-within", milliseconds(cmp.Or(policy.GetPurgeMs(), dispatch.DefaultPurgeMs)))
	g.row("target-runs", dispatch.TargetRuns(policy))
	g.row("max-backlog", policy.GetMaxBacklogRuns())
	g.row("max-backlog-size", byteSize(cmp.Or(policy.GetMaxBacklogBytes(), dispatch.DefaultMaxBacklogBytes)))
	if policy.GetLeaveFullRuns() {
		g.row("full-runs", "leave")
	}
	if layout := describeLayout(policy.GetLayout()); layout != "" {
		g.row("layout", layout)
	}
	if policy.GetOwnPlanner() {
		g.row("planner", "own")
	}
	if t.Spec.Iceberg != nil {
		g.row("iceberg", describeIceberg(t))
	}
	if t.OffsetsInDoubt {
		g.row("offsets", `a writer of a log must read it again, until "tamp table trust-offsets"`)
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
