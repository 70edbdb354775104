package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/remote"
)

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
