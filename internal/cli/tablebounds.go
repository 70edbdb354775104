package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type tableBoundsCmd struct {
	tableArg
	Columns []string `arg:"" optional:"" sep:"none" help:"Up to eight columns, in place of any chosen before."`
	None    bool     `commandLineOnly:"" help:"Choose no columns."`
	connectFlags
}

func (*tableBoundsCmd) Help() string {
	return "A file records the least and greatest values of the table's first four columns of times, and of the chosen ones. Older files get them when they are next merged."
}

func (c *tableBoundsCmd) Run(ctx context.Context, out *console) error {
	if c.None && len(c.Columns) > 0 {
		return usagef("give columns or --none, not both")
	}
	return c.call(ctx, func(ctx context.Context, conn *connection) (err error) {
		var answer *tampv1.TableSchema
		if c.None || len(c.Columns) > 0 {
			answer, err = conn.DeclareSchema(ctx, &tampv1.DeclareSchemaRequest{Table: c.Table, Bounds: &tampv1.ColumnNames{Names: c.Columns}})
		} else {
			answer, err = conn.GetSchema(ctx, c.Table)
		}
		if answer.GetMisfit() != "" {
			return errors.New("nothing was changed: " + answer.GetMisfit())
		}
		if err == nil {
			fmt.Fprintf(out.stdout, "New files record the bounds of %s.\n", words.Printable(cmp.Or(strings.Join(answer.GetBounded(), ", "), "no column")))
		}
		return err
	})
}
