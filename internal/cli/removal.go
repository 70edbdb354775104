package cli

import (
	"context"
	"fmt"

	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/wire"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// removalFlags are for a command that removes rows.
type removalFlags struct {
	Yes    bool `short:"y" xor:"dry-run" commandLineOnly:"" help:"Go ahead, although it removes rows and cannot be undone."`
	DryRun bool `xor:"dry-run" commandLineOnly:"" help:"Only say what it would remove."`
}

// repeatFlag is for a removal that a recovery may have undone.
type repeatFlag struct {
	LaterRowsToo bool `commandLineOnly:"" help:"Repeat a removal that a recovery has undone, although it also takes rows that writers have committed since."`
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
	doubt                     string
}

func measure(ctx context.Context, conn *connection, table string, cells *tampv1.Cells) (e extent, err error) {
	var last *tampv1.Run
	listing, err := conn.List(ctx, &tampv1.ListFilesRequest{Table: table, Partition: cells.Partition, MinWindow: cells.MinWindow, MaxWindow: cells.MaxWindow})
	e.table, e.doubt = listing.GetTable(), listing.GetDoubt()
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
	repeatFlag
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
		if e.doubt != "" {
			return fmt.Errorf("nothing was dropped: %s", e.doubt)
		}
		if ok, err := c.confirm(out, e.String(), e.files); !ok {
			return err
		}
		// With no files, nobody has agreed to lose those that may be arriving. A salvage must know of the drop all the same, if it was meant.
		if e.files > 0 || c.Yes && conn.Node.GetStoredLevel() >= wire.Level4 {
			request := remote.AlterationOf(e.table)
			request.Drop, request.DropFoundNothing, request.LaterRowsToo = c.cells(), e.files == 0, c.LaterRowsToo && e.files > 0
			if _, err := conn.AlterTable(ctx, request); err != nil {
				return err
			}
		}
		fmt.Fprintf(out.stdout, "Removed %v.\n", e)
		return nil
	})
}
