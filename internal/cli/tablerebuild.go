package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/wire"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

// A report names this many of a file's ancestors.
const namedAncestors = 20

type tableRebuildCmd struct {
	tableArg
	Contents       bool     `help:"Also find files that have the right size and other rows, by reading the whole table."`
	DryRun         bool     `commandLineOnly:"" help:"Only look for the files to merge."`
	AcceptDataLoss bool     `commandLineOnly:"" help:"Where the result does not match, take it all the same. Rows are then missing or out of order, and in a newest-wins table older values may show again. It pauses the table's deleting, and needs an admin."`
	UndoDeletions  bool     `commandLineOnly:"" help:"With --accept-data-loss: go on in a table from which rows have been deleted or files removed, although their rows may come back. Then repeat those deletions."`
	DeletedWhere   []string `placeholder:"PREDICATE" sep:"none" commandLineOnly:"" help:"Repeat on the ancestors a deletion that had this --where."`
	DeletedKey     []string `placeholder:"KEY" sep:"none" commandLineOnly:"" help:"The same for its --key. It may be repeated."`
	DeletedMinKey  []string `placeholder:"KEY" sep:"none" commandLineOnly:"" help:"The same for its --min-key."`
	DeletedMaxKey  []string `placeholder:"KEY" sep:"none" commandLineOnly:"" help:"The same for its --max-key."`
	NextDeletion   bool     `commandLineOnly:"" help:"Put this between the flags of one deletion and those of the next. A second --deleted-where, --deleted-min-key or --deleted-max-key begins the next one too."`
	connectFlags
}

func (*tableRebuildCmd) Help() string {
	return "The merge runs in this process. Its result takes the lost file's place only if the row count, the key range and the digest match. Repeating it is safe."
}

func (c *tableRebuildCmd) Run(ctx context.Context, out *console, parsed *kong.Context) error {
	if c.UndoDeletions && !c.AcceptDataLoss {
		return usagef("--undo-deletions goes with --accept-data-loss")
	}
	deleted, err := c.deleted(ctx, c.byDeletion(parsed))
	if err != nil {
		return err
	}
	return rebuildTable(ctx, out, c.connectFlags, tableops.RebuildOptions{
		Table: c.Table, Contents: c.Contents, DryRun: c.DryRun, AcceptDataLoss: c.AcceptDataLoss, UndoDeletions: c.UndoDeletions, Deleted: deleted,
	})
}

// deletedFlags has the values of one deletion's flags, by the flags' names.
type deletedFlags map[string][]string

func (d deletedFlags) value(name string) string { return strings.Join(d[name], "") }

// byDeletion groups the flags in the order of the command line. A second predicate or bound begins the next deletion.
func (c *tableRebuildCmd) byDeletion(parsed *kong.Context) []deletedFlags {
	left := deletedFlags{"deleted-where": c.DeletedWhere, "deleted-key": c.DeletedKey, "deleted-min-key": c.DeletedMinKey, "deleted-max-key": c.DeletedMaxKey}
	groups := []deletedFlags{{}}
	for _, step := range parsed.Path {
		if step.Flag == nil {
			continue
		}
		name := step.Flag.Name
		if name == "next-deletion" || name != "deleted-key" && groups[len(groups)-1][name] != nil {
			groups = append(groups, deletedFlags{})
		}
		if last, values := groups[len(groups)-1], left[name]; len(values) > 0 {
			last[name], left[name] = append(last[name], values[0]), values[1:]
		}
	}
	return slices.DeleteFunc(groups, func(d deletedFlags) bool { return len(d) == 0 })
}

// deleted returns the deletions that the flags describe.
func (c *tableRebuildCmd) deleted(ctx context.Context, groups []deletedFlags) (deletions []*tampv1.DeleteRowsRequest, err error) {
	if len(groups) == 0 {
		return nil, nil
	}
	for _, flags := range groups {
		deletion := &tampv1.DeleteRowsRequest{}
		if where := flags.value("deleted-where"); where != "" {
			if deletion.Where, err = predicate.Parse(where); err != nil {
				return nil, usagef("--deleted-where: %v", err)
			}
		}
		deletions = append(deletions, deletion)
	}
	return deletions, c.call(ctx, func(ctx context.Context, conn *connection) error {
		table, err := conn.GetTable(ctx, c.Table)
		if err != nil {
			return err
		}
		for i, flags := range groups {
			if deletions[i].Keys, err = keyRanges(table.Spec, flags["deleted-key"], flags.value("deleted-min-key"), flags.value("deleted-max-key")); err != nil {
				return usageError{err}
			}
		}
		return nil
	})
}

func rebuildTable(ctx context.Context, out *console, flags connectFlags, o tableops.RebuildOptions) error {
	return flags.operate(ctx, func(cluster tableops.Cluster) error {
		files, err := cluster.Rebuild(ctx, o)
		left := 0
		for _, f := range files {
			if printRebuilt(out, o.Table, f); f.New == nil && !f.Removed {
				left++
			}
		}
		switch {
		case err != nil:
			return err
		case len(files) == 0:
			fmt.Fprintf(out.stdout, "Table %s lacks no file.\n", words.Printable(o.Table))
		case left > 0 && !o.DryRun:
			return fmt.Errorf("table %q still lacks %s", o.Table, words.Plural(left, "file"))
		}
		return nil
	})
}

func printRebuilt(out *console, table string, f tableops.RebuiltFile) {
	say := func(format string, args ...any) {
		fmt.Fprintln(out.stdout, words.Printable(fmt.Sprintf(format, args...)))
	}
	what := fmt.Sprintf("%s of table %s (%s)", f.Old.Path, table, words.Plural(f.Old.Rows, "row"))
	switch {
	case f.Exact && f.OrderGuessed:
		say("Rebuilt %s from %s. Rows with equal keys may be in another order than they were.", what, words.Plural(len(f.Survivors)+len(f.Spares), "file"))
		sayPaused(say, table)
		return
	case f.OrderGuessed:
		say("Not rebuilt: %s, since %s.", what, f.Obstacle)
		say(`  To take them in the order of the files that were found, run "tamp table rebuild %s --accept-data-loss".`, table)
		return
	case f.Exact:
		say("Rebuilt %s from %s.", what, words.Plural(len(f.Survivors)+len(f.Spares), "file"))
		return
	case f.Obstacle == "":
		say("Would rebuild %s from %s.", what, words.Plural(len(f.Survivors), "file"))
		return
	case f.Removed:
		say("Removed %s, since %s. Any rows that survive go to the files that share its keys.", what, f.Obstacle)
	case f.New != nil:
		say("Replaced %s by a file of %s, since %s.", what, words.Plural(f.New.Rows, "row"), f.Obstacle)
	default:
		say("Lost: %s, since %s.", what, f.Obstacle)
	}
	name := func(label string, paths []string) {
		for _, path := range paths[:min(len(paths), namedAncestors)] {
			say("  %s: %s", label, path)
		}
		if len(paths) > namedAncestors {
			say("  and %d more", len(paths)-namedAncestors)
		}
	}
	name("Lost ancestor", f.Lost)
	name("Damaged ancestor", f.Damaged)
	if name("Possible ancestor", f.Unlinked); len(f.Unlinked) > 0 {
		say(`  None of their rows was taken. They may have more of its rows, or rows that had left the table. To look, restore a copy of the table from the latest backup: see "tamp table restore".`)
	}
	switch {
	case f.New != nil || f.Removed:
		if len(f.Lost)+f.Unnamed > 0 {
			say("  Other files may still have many rows of the lost ancestors, or newer ones. So if you can get those rows, compare them with the table, and write only the ones that it lacks, with a new sequence or none.")
		}
		sayPaused(say, table)
	case f.Refused:
		name("Kept ancestor", f.Survivors)
		if len(f.Lost)+f.Unnamed > 0 {
			say("  First put back what is lost, or have its producers replay their latest sequences, and repeat this. Name any deletions that the file has been through.")
			sayStretches(say, f)
		}
		say(`  Removing the file lets Tamp delete the kept ancestors, so first save the rows that you need. See "Rebuilding a file" in docs/data.md.`)
	case len(f.Survivors) > 0:
		name("Kept ancestor", f.Survivors)
		say(`  Put back what is lost, or have its producers replay their latest sequences, and repeat this. Or, to keep the rows that survive, run "tamp table rebuild %s --accept-data-loss".`, table)
		sayStretches(say, f)
	default:
		for _, in := range f.Ingests {
			stride := wire.StrideTo(in.Sequence, in.From)
			say("  It has rows of %v of producer %q. Have that replayed, and repeat this.", stride, in.Producer)
		}
		if len(f.Ingests) == 0 {
			say("  If producers wrote its rows, have them replay their latest sequences, and repeat this.")
			sayStretches(say, f)
		}
		say(`  If you have a copy, see "tamp table replace-file". If its rows are nowhere else, "tamp table remove-file" gives them up.`)
	}
	if f.PausedForReplay {
		say(`  Deleting is paused, so that the uploads of a replay stay. Once the file is mended, run "tamp resume %s --deleting".`, table)
	}
}

func sayPaused(say func(format string, args ...any), table string) {
	say(`  Deleting is paused, so the files that it was made from stay. Once you need nothing of them, run "tamp resume %s --deleting".`, table)
}

// sayStretches tells a writer that keeps no state how it divided its log.
func sayStretches(say func(format string, args ...any), f tableops.RebuiltFile) {
	advice := "  For producer %q, replay each of these offsets in a commit of its own: %s."
	if f.StretchesGuessed {
		advice = "  No record says which commits wrote all the lost rows. If producer %q wrote any, a replay must divide its log as its remembered commits did: %s."
	}
	var ranges []string
	stretches := f.Stretches
	for i, s := range stretches {
		if ranges = append(ranges, fmt.Sprintf("%d to %d", s.GetFrom(), s.Sequence)); i+1 == len(stretches) || stretches[i+1].Producer != s.Producer {
			say(advice, s.Producer, strings.Join(ranges, ", "))
			ranges = nil
		}
	}
}

// rebuildUnreadable is the part of a salvage that mends the tables whose files a recovery gave up. With no names it takes all.
func rebuildUnreadable(ctx context.Context, out *console, flags connectFlags, names []string, dryRun bool) error {
	var failures []error
	// A status names only some of the tables, so it is read until it has no new one.
	for tried, more := map[string]bool{}, true; more; {
		var status *tampv1.ClusterStatus
		if err := flags.call(ctx, func(ctx context.Context, conn *connection) (err error) {
			status, err = conn.Overview(ctx, conn.address, "")
			return err
		}); err != nil {
			return errors.Join(append(failures, err)...)
		}
		more = false
		for _, shard := range status.GetShards() {
			for _, t := range shard.GetUnreadableTables() {
				if !tried[t.Name] && (len(names) == 0 || slices.Contains(names, t.Name)) {
					tried[t.Name], more = true, true
					failures = append(failures, rebuildTable(ctx, out, flags, tableops.RebuildOptions{Table: t.Name, DryRun: dryRun}))
				}
			}
		}
	}
	return errors.Join(failures...)
}
