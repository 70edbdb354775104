package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/chores/retention"
	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// removalFlags are for a command that removes rows.
type removalFlags struct {
	Yes    bool `short:"y" xor:"dry-run" commandLineOnly:"" help:"Go ahead, although it removes rows and cannot be undone."`
	DryRun bool `xor:"dry-run" commandLineOnly:"" help:"Only say what it would remove."`
}

// confirm reports whether to go ahead with removing something. What has no files needs no consent.
func (f removalFlags) confirm(out *console, what string, files uint64) (bool, error) {
	switch {
	case f.DryRun:
		fmt.Fprintf(out.stdout, "This would remove %s. Nothing was changed.\n", words.Printable(what))
		return false, nil
	case files > 0 && !f.Yes:
		return false, fmt.Errorf("nothing was changed: this would remove %s, and cannot be undone. To go ahead, add --yes", what)
	}
	return true, nil
}

// An extent is how much some cells hold.
type extent struct {
	table                     *tampv1.Table
	cells, files, rows, bytes uint64
	minWindow, maxWindow      int64
}

func measure(ctx context.Context, conn *connection, table string, cells *tampv1.Cells) (e extent, err error) {
	var last *tampv1.Run
	listing, err := conn.List(ctx, &tampv1.ListFilesRequest{Table: table, Partition: cells.Partition, MinWindow: cells.MinWindow, MaxWindow: cells.MaxWindow})
	e.table = listing.GetTable()
	for _, run := range listing.GetRuns() {
		if last == nil {
			e.minWindow, e.maxWindow = run.Window, run.Window
		}
		if last == nil || run.Partition != last.Partition || run.Window != last.Window {
			e.cells++
		}
		last, e.minWindow, e.maxWindow = run, min(e.minWindow, run.Window), max(e.maxWindow, run.LastWindow())
		for _, f := range run.Files {
			e.files, e.rows, e.bytes = e.files+1, e.rows+f.Rows, e.bytes+f.Bytes
		}
	}
	return e, err
}

func (e extent) String() string {
	if e.files == 0 {
		return "no files"
	}
	return fmt.Sprintf("%s in %s (%v), from %s with windows %d to %d",
		words.Plural(e.rows, "row"), words.Plural(e.files, "file"), byteSize(e.bytes), words.Plural(e.cells, "cell"), e.minWindow, e.maxWindow)
}

type tableDropWindowsCmd struct {
	tableArg
	cellFlags
	removalFlags
	connectFlags
}

func (c *tableDropWindowsCmd) Run(ctx context.Context, out *console) error {
	if c.cellFlags == (cellFlags{}) {
		return usagef("say which: give --window, --min-window, --max-window, --partition or --no-partition")
	}
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		e, err := measure(ctx, conn, c.Table, c.cells())
		if err != nil {
			return err
		}
		if ok, err := c.confirm(out, e.String(), e.files); !ok {
			return err
		}
		// With no files, nobody has agreed to lose those that may be arriving.
		if e.files > 0 {
			request := remote.AlterationOf(e.table)
			request.Drop = c.cells()
			if _, err := conn.AlterTable(ctx, request); err != nil {
				return err
			}
		}
		fmt.Fprintf(out.stdout, "Removed %v.\n", e)
		return nil
	})
}

// period is an argument such as 30d, 12h or off, in seconds.
type period uint64

const day = 24 * 3600

func (p *period) UnmarshalText(text []byte) error {
	days, inDays := strings.CutSuffix(string(text), "d")
	if n, err := strconv.ParseUint(days, 10, 18); inDays && err == nil && n > 0 {
		*p = period(n * day)
	} else if d, err := time.ParseDuration(string(text)); err == nil && d >= time.Second {
		*p = period(d / time.Second)
	} else if string(text) != "off" {
		return fmt.Errorf("%q is not a time of 1s or more, such as 12h or 30d, nor the word off", text)
	}
	return nil
}

func (p period) String() string { return words.Period(uint64(p)) }

func describeRetention(r *tampv1.Retention) string {
	if r == nil {
		return "off"
	}
	text := period(r.Seconds).String()
	if r.WindowSeconds != 0 {
		text += fmt.Sprintf(" from the end of each window of %v", period(r.WindowSeconds))
	}
	text += fmt.Sprintf(", which keeps windows from %d (%s) on", r.Cutoff, time.Unix(r.Cutoff, 0).UTC().Format(time.RFC3339))
	if r.Paused {
		text += `; PAUSED by a restore or an override. If the period is still right, run "tamp resume --retention"`
	} else if retention.Stalled(r, time.Now()) {
		text += `; STALLED, since the clock is far ahead of that. If it is right, run "tamp resume --retention"`
	}
	return text
}

// windowLength is an argument such as 1h, 1d or 0, in seconds.
type windowLength period

func (l *windowLength) UnmarshalText(text []byte) error {
	if string(text) == "0" || string(text) == "0s" {
		*l = 0
		return nil
	}
	if err := (*period)(l).UnmarshalText(text); err != nil || *l == 0 {
		return fmt.Errorf("%q is not a time of 1s or more, such as 1h or 1d, nor 0", text)
	}
	return nil
}

type tableRetainCmd struct {
	tableArg
	Period       period        `arg:"" help:"How long to keep a window after its end, such as 12h or 30d, or off."`
	WindowLength *windowLength `placeholder:"TIME" help:"How long each window is, such as 1h or 1d. Give 0 if windows are named by their end."`
	removalFlags
	connectFlags
}

func (*tableRetainCmd) Help() string {
	return "Windows are read as Unix seconds. One whose end is older than the period is dropped whole, and writes to it are refused."
}

func (c *tableRetainCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) (err error) {
		r, e := &tampv1.Retention{}, extent{}
		e.table, err = conn.GetTable(ctx, c.Table)
		if c.Period != 0 && c.WindowLength == nil {
			if c.WindowLength = new(windowLength(tiesOf(e.table.GetSpec()).WindowSeconds)); *c.WindowLength == 0 {
				return usagef("say how long a window is, such as --window-length 1h, so that the period can count from its end")
			}
		}
		if err == nil && c.Period != 0 {
			r = retention.At(&tampv1.Retention{Seconds: uint64(c.Period), WindowSeconds: uint64(*c.WindowLength)}, time.Now())
			kept, _ := e.table.Joining.HomeOf("", r.Cutoff)
			e, err = measure(ctx, conn, c.Table, &tampv1.Cells{MaxWindow: new(kept - 1)})
		}
		if err == nil {
			err = retention.CheckWindows(r, e.table)
		}
		if err != nil {
			return err
		}
		what := e.String()
		if e.files > 0 && e.files == e.table.Files {
			what += ", which is the whole table"
		}
		if ok, err := c.confirm(out, what, e.files); !ok {
			return err
		}
		request := remote.AlterationOf(e.table)
		request.Retention = r
		table, err := conn.AlterTable(ctx, request)
		if err == nil {
			fmt.Fprintf(out.stdout, "Retention is %s. Removed %s.\n", describeRetention(table.Retention), what)
		}
		return err
	})
}

type tableMergeCmd struct {
	tableArg
	cellFlags
	connectFlags
}

func (*tableMergeCmd) Help() string {
	return "Each cell's present runs become one, and lose their deleted rows. Quarantined runs stay apart, and so do full ones unless a worker honours cut keys. The command does not wait for that."
}

func (c *tableMergeCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		table, err := conn.GetTable(ctx, c.Table)
		switch {
		case err != nil:
			return err
		case table.MergingPaused:
			return errors.New(`nothing was changed: the table's merging is paused. Start it with "tamp resume" first`)
		}
		request := remote.AlterationOf(table)
		request.Merge = c.cells()
		if _, err := conn.AlterTable(ctx, request); err != nil {
			return err
		}
		fmt.Fprintln(out.stdout, `The merge is requested. "tamp status TABLE" says whether it is under way, and what it waits for or leaves alone.`)
		return nil
	})
}

type cellFlags struct {
	Partition   *string `placeholder:"LABEL" xor:"partition" commandLineOnly:"" help:"Only this partition."`
	NoPartition bool    `xor:"partition" commandLineOnly:"" help:"Only rows that have no partition."`
	Window      *int64  `placeholder:"N" xor:"min-window,max-window" commandLineOnly:"" help:"Only this window."`
	MinWindow   *int64  `placeholder:"N" xor:"min-window" commandLineOnly:"" help:"Only this window and later ones."`
	MaxWindow   *int64  `placeholder:"N" xor:"max-window" commandLineOnly:"" help:"Only this window and earlier ones."`
}

// partitionOf joins --partition and --no-partition. It is nil if neither is given.
func partitionOf(label *string, none bool) *string {
	if none {
		return new("")
	}
	return label
}

func (f cellFlags) cells() *tampv1.Cells {
	return &tampv1.Cells{Partition: partitionOf(f.Partition, f.NoPartition), MinWindow: cmp.Or(f.Window, f.MinWindow), MaxWindow: cmp.Or(f.Window, f.MaxWindow)}
}
