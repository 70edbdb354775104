package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/chores/retention"
	"github.com/quarrystone/tamp/internal/remote"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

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

type tableRetainCmd struct {
	tableArg
	Period       period        `arg:"" help:"How long to keep a window after its end, such as 12h or 30d, or off."`
	WindowLength *windowLength `placeholder:"TIME" help:"How long each window is, such as 1h or 1d. Give 0 if windows are named by their end. The default is the table's own length."`
	removalFlags
	connectFlags
}

func (*tableRetainCmd) Help() string {
	return "Windows are read as Unix seconds. One whose end is older than the period is dropped whole, and writes to it are refused. " +
		"With off, the table keeps its windows' length, or takes the one that you give."
}

func (c *tableRetainCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) (err error) {
		r, e := &tampv1.Retention{}, extent{}
		if e.table, err = conn.GetTable(ctx, c.Table); err != nil {
			return err
		}
		if err := c.settleLength(e.table); err != nil {
			return err
		}
		if c.Period == 0 && c.WindowLength != nil {
			r.WindowSeconds = max(1, uint64(*c.WindowLength)) // In the request, 0 would keep the length.
		}
		if c.Period != 0 {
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
		if err == nil && c.Period == 0 && r.WindowSeconds > 1 && table.UnretainedWindowSeconds == 0 {
			fmt.Fprintln(out.stderr, `tamp: warning: with the retention off, the windows' length is kept only after "tamp upgrade finish"`)
		}
		if err == nil {
			fmt.Fprintf(out.stdout, "Retention is %s. Removed %s.\n", describeRetention(table.Retention), what)
		}
		return err
	})
}

// settleLength takes the table's own length of windows if none was given, and needs consent for a shorter one. With 1h in place
// of 7d and a period of 5d, a week's window would be dropped on its sixth day, while it was still being written.
func (c *tableRetainCmd) settleLength(t *tampv1.Table) error {
	own := windowLength(cmp.Or(uint64(tiesOf(t.GetSpec()).WindowSeconds), t.GetRetention().GetWindowSeconds(), t.GetUnretainedWindowSeconds()))
	switch {
	case c.WindowLength != nil && max(*c.WindowLength, 1) < own && !c.Yes && !c.DryRun:
		return fmt.Errorf("nothing was changed in this table: its windows are %v long, so a shorter --window-length would drop them early. "+
			"Leave out that flag to keep their length, or add --yes", period(own))
	case c.WindowLength != nil || c.Period == 0:
	case own == 0:
		return usagef("say how long a window is, such as --window-length 1h, so that the period can count from its end")
	default:
		c.WindowLength = &own
	}
	return nil
}
