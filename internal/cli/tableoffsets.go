package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type tableOffsetsCmd struct {
	Producer string `arg:"" help:"The producer's name."`
	Prefix   string `placeholder:"TEXT" mayBeEmpty:"" commandLineOnly:"" help:"Only tables whose names start with this."`
	connectFlags
	jsonFlag
}

func (c *tableOffsetsCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		byTable, err := conn.Offsets(ctx, c.Producer, c.Prefix)
		var offsets []*tampv1.TableOffset
		for _, table := range slices.Sorted(maps.Keys(byTable)) {
			offsets = append(offsets, &tampv1.TableOffset{Table: table, Offset: byTable[table]})
		}
		switch {
		case err != nil:
			return err
		case c.JSON:
			return printJSONLines(out.stdout, offsets)
		case len(offsets) == 0:
			fmt.Fprintf(out.stderr, "No table has a commit of %s, so its offset is 0 in each.\n", words.Printable(c.Producer))
			return nil
		}
		g := newGrid(out.stdout, "TABLE", "OFFSET")
		for _, o := range offsets {
			g.row(o.Table, o.Offset)
		}
		return g.flush()
	})
}

type tableTrustOffsetsCmd struct {
	Producer string `placeholder:"NAME" commandLineOnly:"" help:"Only this producer's commits."`
	Prefix   string `placeholder:"TEXT" commandLineOnly:"" help:"Only in tables whose names start with this, including those that are made later."`
	All      bool   `commandLineOnly:"" help:"Every producer's commits, in every table."`
	connectFlags
}

func (*tableTrustOffsetsCmd) Help() string {
	return `After a recovery or a restore, a table may lack records from before its writer's safe point. So it takes a commit with offsets only if the writer has read the log from the table's stored offset. This command ends that check.

Run it once the writers have read their logs again and caught up. Any record that a table still lacks is then skipped for good.`
}

func (c *tableTrustOffsetsCmd) Run(ctx context.Context, out *console) error {
	if c.All == (c.Producer != "" || c.Prefix != "") {
		return usagef("give --producer, --prefix or both, or else --all")
	}
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		err := conn.TrustOffsets(ctx, c.Producer, c.Prefix)
		if err == nil {
			fmt.Fprintln(out.stdout, "Those writers may now go on from their safe points.")
		}
		return err
	})
}
