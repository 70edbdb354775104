package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/words"
	"github.com/quarrystone/tamp/tableops"
)

type tableRestoreCmd struct {
	Table  string `arg:"" help:"The name that the table had."`
	Backup string `placeholder:"ID" xor:"past" commandLineOnly:"" help:"Copy it as this backup has it: an id, or \"latest\"."`
	At     string `placeholder:"TIME" xor:"past" commandLineOnly:"" help:"Copy it as it was at this time, within the delete delay, such as 2026-01-02T15:04:05Z."`
	As     string `placeholder:"NAME" commandLineOnly:"" help:"The new table's name, which must be free. Default: the same."`
	Cancel bool   `commandLineOnly:"" help:"Give up an unfinished restore: drop what it has made, and let the backup expire."`

	UndoDeletions bool `commandLineOnly:"" help:"Go on although the copy may have rows that have since been deleted."`
	connectFlags
}

func (*tableRestoreCmd) Help() string {
	return "It copies the objects inside the store, on the running cluster. If it is interrupted, run it again. The new table's merging is left paused."
}

func (c *tableRestoreCmd) Run(ctx context.Context, out *console) (err error) {
	draw, endBars := progressBars(out.stderr)
	options := tableops.RestoreOptions{Table: c.Table, Backup: c.Backup, As: c.As, UndoDeletions: c.UndoDeletions, Progress: draw}
	switch {
	case c.At != "":
		options.At, err = backup.ParseTime(c.At)
	case c.Backup != "":
		err = checkBackupName(c.Backup)
	default:
		err = errors.New("say which of the table's states to copy, with --backup or --at")
	}
	if err != nil {
		return usageError{err}
	}
	return c.operate(ctx, func(cluster tableops.Cluster) error {
		if c.Cancel {
			err := cluster.CancelRestore(ctx, options)
			if err == nil {
				fmt.Fprintf(out.stdout, "The restore of %s is given up.\n", words.Printable(cmp.Or(c.As, c.Table)))
			}
			return err
		}
		report, err := cluster.Restore(ctx, options)
		if endBars(); report.Undone != nil {
			fmt.Fprintf(out.stdout, "The copy may have the rows of these deletions, so repeat them on it:\n%s", words.Undone(report.Undone))
		}
		if err != nil {
			return ifUnfinished(err, "The restore is unfinished. Run the same command again to go on, or add --cancel to give it up")
		}
		return c.print(out, report)
	})
}

func (c *tableRestoreCmd) print(out *console, r tableops.RestoreReport) error {
	when := "at"
	if c.Backup != "" {
		when = "in backup"
	}
	fmt.Fprintf(out.stdout, "Table %s has the %s in %s that %s had %s %s.\n",
		words.Printable(r.Name), words.Plural(r.Was.Rows, "row"), words.Plural(r.Was.Files, "file"), words.Printable(r.Was.Spec.Name), when, r.Source)
	fmt.Fprintln(out.stdout, `Its merging is paused until "tamp resume".`)
	if r.PausedDeletions > 0 {
		fmt.Fprintf(out.stdout, "It has %s, paused, from before some of its rows were written. Do not repeat those. "+
			"See \"tamp table deletions\", cancel any that are not wanted, and run \"tamp resume --retention\" on it.\n", words.Plural(r.PausedDeletions, "open deletion"))
	}
	if r.Was.Retention != nil {
		fmt.Fprintf(out.stdout, "It had a retention of %v, which is off. To drop what has expired, use \"tamp table retain\".\n", period(r.Was.Retention.Seconds))
	}
	if len(r.Producers) == 0 {
		return nil
	}
	fmt.Fprintln(out.stdout, `The numbers below are sequences. A writer of a log must read it again from the offset that "tamp table offsets" gives. Once it has caught up, run "tamp table trust-offsets".`)
	g := newGrid(out.stdout, "PRODUCER", "REPLAY FROM")
	for _, s := range r.Producers {
		g.row(s.Producer, s.Last+1)
	}
	return g.flush()
}
