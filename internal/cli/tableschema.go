package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type tableSchemaCmd struct {
	tableArg
	connectFlags
	jsonFlag
}

func (c *tableSchemaCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		answer, err := conn.GetSchema(ctx, c.Table)
		if err != nil {
			return err
		}
		if c.JSON {
			return printJSON(out.stdout, answer)
		}
		schema, err := columns.Load(answer)
		if err != nil {
			return err
		}
		g := newGrid(out.stdout)
		g.row("ID", "COLUMN", "TYPE", "STORED AS")
		for _, f := range schema.Columns {
			g.row(f.ID, f.Name, f.ArrowName(), f.Text())
		}
		for _, name := range schema.Dropped {
			g.row("-", name, "dropped", "-")
		}
		return g.flush()
	})
}

type tableDropColumnsCmd struct {
	tableArg
	Columns []string `arg:"" sep:"none" help:"The columns' names. They cannot be used again."`
	removalFlags
	connectFlags
}

func (c *tableDropColumnsCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		table, err := conn.GetTable(ctx, c.Table)
		if err != nil {
			return err
		}
		drop := func(dryRun bool) error {
			answer, err := conn.DeclareSchema(ctx, &tampv1.DeclareSchemaRequest{Table: c.Table, Id: table.GetId(), Drop: c.Columns, DryRun: dryRun})
			if answer.GetMisfit() != "" {
				return errors.New("nothing was changed: " + answer.GetMisfit())
			}
			return err
		}
		if err := drop(true); err != nil {
			return err
		}
		what := fmt.Sprintf("%s (%.200s) from %s", words.Plural(uint64(len(c.Columns)), "column"), strings.Join(c.Columns, ", "), words.Plural(table.GetRows(), "row"))
		if ok, err := c.confirm(out, what, table.GetFiles()); !ok {
			return err
		}
		if err := drop(false); err != nil {
			return err
		}
		fmt.Fprintf(out.stdout, "Dropped %s. The values leave each file when it is next merged.\n", words.Printable(what))
		return nil
	})
}

// briefOptions leaves out the columns of a table that has too many for a line.
func briefOptions(spec *tampv1.TableSpec) string {
	const mostColumns = 20
	options, err := columns.Parse(spec.FormatOptions)
	if spec.Format != parquet.Name || err != nil || len(options.Columns) <= mostColumns {
		return spec.FormatOptions
	}
	return fmt.Sprintf(`%v and %s; see "tamp table schema"`, &columns.Options{Keys: options.Keys}, words.Plural(uint64(len(options.Columns)), "column"))
}
