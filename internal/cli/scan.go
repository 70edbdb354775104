package cli

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/builtin"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

type scanCmd struct {
	tableArg
	filterFlags
	Limit uint64 `placeholder:"N" nonzero:"" commandLineOnly:"" help:"Stop after this many rows."`
	Guard string `placeholder:"FILE" commandLineOnly:"" help:"Note in this file which cells were read, for \"tamp put --replace\"."`
	connectFlags
	jsonFlag
	printed inputFacts
}

func (*scanCmd) Help() string {
	return "Rows are of one version of the table: by partition, then window, then key. \"tamp put\" reads what --json prints. A Parquet table's rows are always JSON, a field for each column."
}

// appendRowJSON gives a row the fields that put reads.
func appendRowJSON(line []byte, cell *tampv1.Run, row *format.Row) []byte {
	start := len(line)
	line = append(line, '{')
	if cell.Partition != "" {
		line = append(appendField(line, "partition", []byte(cell.Partition)), ',')
	}
	if cell.Window != 0 {
		line = append(strconv.AppendInt(append(line, `"window":`...), cell.Window, 10), ',')
	}
	line = append(appendField(line, "key", row.Key), ',')
	return endJSONLine(append(appendField(line, "value", row.Value), '}'), start)
}

// appendField puts bytes that are not UTF-8 in base64, under a name that says so.
func appendField(line []byte, name string, content []byte) []byte {
	line = append(append(line, '"'), name...)
	// A control character takes six bytes as text, which could make a long row more than "tamp put" reads.
	const alwaysAsText = 1 << 20
	quoted, err := jsontext.AppendQuote(append(line, `":`...), content)
	if err == nil && len(quoted)-len(line) <= max(alwaysAsText, base64.StdEncoding.EncodedLen(len(content))) {
		return quoted
	}
	return append(base64.StdEncoding.AppendEncode(append(line, `_base64":"`...), content), '"')
}

func (c *scanCmd) Run(ctx context.Context, out *console) error {
	if c.Guard != "" {
		if err := removeGuard(c.Guard); err != nil {
			return err
		}
		if c.Limit != 0 || cmp.Or(c.Key, c.MinKey, c.MaxKey, c.Where) != "" {
			return usagef("--guard is for replacing whole cells, so it cannot go with --where, --limit or a filter by key")
		}
	}
	return c.stream(ctx, func(conn *connection) error {
		if err := c.encodeKeys(ctx, conn, c.Table); err != nil {
			return err
		}
		store, err := openStore(conn.Node)
		if err != nil {
			return err
		}
		defer store.Close()
		askCtx, cancel := conn.Bound(ctx)
		defer cancel()
		request := c.request(c.Table)
		request.FiltersRows = c.Guard == "" // Only whole cells can be replaced.
		snapshot, err := conn.Snapshot(askCtx, request)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		out.tellDoubt(snapshot.Doubt)
		if err := c.printRows(ctx, out, store, snapshot); err != nil || c.Guard == "" {
			return err
		}
		return writeGuard(c.Guard, snapshot, c.cells(), &c.printed)
	})
}

func (c *scanCmd) printRows(ctx context.Context, out *console, store worker.Store, snapshot *client.Snapshot) error {
	if snapshot.Table.Spec.Format == parquet.Name {
		return c.scanParquet(ctx, out, store, snapshot)
	}
	f, err := builtin.Of(snapshot.Table.Spec)
	if err != nil {
		return err
	}
	request := c.request(c.Table)
	printRow, end := c.printer(out, snapshot)
	var rows uint64
	keys := format.KeyRange{Min: request.MinKey, Max: request.MaxKey}
	err = format.ScanRange(ctx, store, f, snapshot.Table.Spec, snapshot.Runs, keys, func(cell *tampv1.Run, row *format.Row) error {
		if c.Guard != "" {
			c.printed.keys.add(row.Key, cell.Partition, cell.Window)
			c.printed.partitions.add(cell.Partition != "")
			c.printed.windows.add(cell.Window != 0)
		}
		return c.count(&rows, printRow(cell, row))
	})
	c.printed.rows = rows
	if err = c.scanError(out, snapshot, rows, err); rows == 0 {
		return err
	}
	return errors.Join(err, end(err != nil))
}

// count takes the outcome of printing one row, and ends the scan at its limit.
func (c *scanCmd) count(rows *uint64, err error) error {
	*rows++
	if err == nil && *rows == c.Limit {
		return format.ErrEnough
	}
	return err
}

func (c *scanCmd) scanError(out *console, snapshot *client.Snapshot, rows uint64, err error) error {
	switch {
	case errors.Is(err, format.ErrEnough):
	case err != nil:
		return fmt.Errorf("the scan failed after %s: %w", words.Plural(rows, "row"), errors.Join(err, context.Cause(snapshot.Context())))
	case rows == 0 && !c.JSON:
		fmt.Fprintln(out.stderr, "No rows found.")
	}
	return nil
}

func (c *scanCmd) printer(out *console, snapshot *client.Snapshot) (printRow func(*tampv1.Run, *format.Row) error, end func(failed bool) error) {
	if c.JSON {
		w := &unfinishedLines{out: out.stdout}
		var line []byte
		return func(cell *tampv1.Run, row *format.Row) error {
			line = appendRowJSON(line[:0], cell, row)
			_, err := w.Write(line)
			return err
		}, w.end
	}
	// A table that uses no cells is shown without their two columns.
	skip := 2
	if slices.ContainsFunc(snapshot.Runs, func(run *tampv1.Run) bool { return run.Partition != "" || run.Window != 0 }) {
		skip = 0
	}
	g := newGrid(out.stdout, []any{"PARTITION", "WINDOW", "KEY", "VALUE"}[skip:]...)
	return func(cell *tampv1.Run, row *format.Row) error {
		if skip == 0 {
			addCell(g, cmp.Or(cell.Partition, "-"))
			addCell(g, strconv.FormatInt(cell.Window, 10))
		}
		addCell(g, row.Key)
		addCell(g, row.Value)
		g.endRow()
		return g.err
	}, func(bool) error { return g.flush() }
}
