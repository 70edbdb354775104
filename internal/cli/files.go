package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type filesCmd struct {
	tableArg
	filterFlags
	Build string `commandLineOnly:"" help:"Only the runs that this build of the worker merged."`
	connectFlags
	jsonFlag
}

func (*filesCmd) Help() string {
	return "The listing is one version of the table: by partition, then window, then oldest run first. With --json, each line is a run."
}

func (c *filesCmd) Run(ctx context.Context, out *console) error {
	return c.stream(ctx, func(conn *connection) error {
		if err := c.encodeKeys(ctx, conn, c.Table); err != nil {
			return err
		}
		var g *grid
		var key []byte
		printKey := func(text, key []byte) []byte { return append(text, key...) }
		err := conn.ListPatiently(ctx, c.request(c.Table), func(part *tampv1.Listing) error {
			out.tellDoubt(part.Doubt)
			if c.Build != "" {
				part.Runs = slices.DeleteFunc(part.Runs, func(run *tampv1.Run) bool { return run.Build != c.Build })
			}
			if c.JSON {
				return printJSONLines(out.stdout, part.Runs)
			}
			if spec := part.GetTable().GetSpec(); spec.GetFormat() == parquet.Name {
				printKey = parquet.KeyPrinter(spec)
			}
			for _, run := range part.Runs {
				if g == nil {
					g = newGrid(out.stdout, "PARTITION", "WINDOW", "RUN", "ROWS", "SIZE", "MIN KEY", "MAX KEY", "PATH")
				}
				for _, f := range run.Files {
					for _, text := range [...]string{
						cmp.Or(run.Partition, "-"), showWindow(run), strconv.FormatUint(run.Position, 10), words.Count(f.Rows), byteSize(f.Bytes).String(),
					} {
						addCell(g, text)
					}
					for _, stored := range [...][]byte{f.MinKey, f.MaxKey} {
						key = printKey(key[:0], stored)
						addCell(g, key)
					}
					addCell(g, f.Path)
					g.endRow()
				}
			}
			return nil
		})
		if g != nil {
			return errors.Join(err, g.flush())
		}
		if err == nil && !c.JSON {
			fmt.Fprintln(out.stderr, "No files found.")
		}
		return err
	})
}
