package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/chores/retention"
	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/wire"
	"github.com/quarrystone/tamp/internal/words"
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
	Table  string `arg:"" optional:"" help:"The table's name. Leave it out with --prefix."`
	Period string `arg:"" optional:"" help:"How long to keep a window after its end, such as 12h or 30d, or off."`
	prefixFlag
	WindowLength *windowLength `placeholder:"TIME" help:"How long each window is, such as 1h or 1d. Give 0 if windows are named by their end. The default is the table's own length."`
	removalFlags
	connectFlags
}

func (*tableRetainCmd) Help() string {
	return "Windows are read as Unix seconds. One whose end is older than the period is dropped whole, and writes to it are refused. " +
		"With off, the table keeps its windows' length, or takes the one that you give. With --prefix, any period but off needs --yes."
}

var errNoWindowLength = usagef("say how long a window is, such as --window-length 1h, so that the period can count from its end")

// retentionOff gives a table only its windows' length.
func retentionOff(length windowLength) *tampv1.Retention {
	return &tampv1.Retention{WindowSeconds: max(1, uint64(length))} // In a request, 0 would keep the length.
}

func (c *tableRetainCmd) Run(ctx context.Context, out *console) error {
	text := c.Period
	if c.Prefix != "" {
		text = c.Table // The period is then the only argument.
	}
	if text == "" || c.Prefix != "" && c.Period != "" {
		return usagef(`give a table and a period, as in "tamp table retain events 30d", or --prefix and a period`)
	}
	var keep period
	if err := keep.UnmarshalText([]byte(text)); err != nil {
		return usageError{err}
	}
	if c.Prefix != "" {
		return c.stream(ctx, func(conn *connection) error { return c.retainByPrefix(ctx, conn, out, keep) })
	}
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		table, err := conn.GetTable(ctx, c.Table)
		if err != nil {
			return err
		}
		request, lost, err := c.plan(ctx, conn, table, keep)
		if err != nil {
			return err
		}
		if ok, err := c.confirm(out, describeExpired(lost), lost.files); !ok {
			return err
		}
		if table, err = conn.AlterTable(ctx, request); err != nil {
			return err
		}
		c.warnOfLength(conn, out, keep)
		fmt.Fprintf(out.stdout, "Retention is %s. Removed %s.\n", describeRetention(table.Retention), describeExpired(lost))
		return nil
	})
}

// plan returns the request that gives a table the retention, and what that would remove.
func (c *tableRetainCmd) plan(ctx context.Context, conn *connection, table *tampv1.Table, keep period) (_ *tampv1.AlterTableRequest, lost extent, err error) {
	length := windowLength(cmp.Or(uint64(tiesOf(table.GetSpec()).WindowSeconds), table.GetRetention().GetWindowSeconds(), table.GetUnretainedWindowSeconds()))
	if err := c.checkLength(length); err != nil {
		return nil, lost, err
	}
	if keep == 0 {
		request := remote.AlterationOf(table)
		if request.Retention = new(tampv1.Retention); c.WindowLength != nil {
			request.Retention = retentionOff(*c.WindowLength)
		}
		return request, lost, nil
	}
	if c.WindowLength != nil {
		length = *c.WindowLength
	} else if length == 0 {
		return nil, lost, errNoWindowLength
	}
	r := retention.At(&tampv1.Retention{Seconds: uint64(keep), WindowSeconds: uint64(length)}, time.Now())
	kept, _ := table.Joining.HomeOf("", r.Cutoff)
	if lost, err = measure(ctx, conn, table.Spec.Name, &tampv1.Cells{MaxWindow: new(kept - 1)}); err != nil {
		return nil, lost, err
	}
	request := remote.AlterationOf(lost.table)
	request.Retention = r
	return request, lost, retention.CheckWindows(r, lost.table)
}

// checkLength guards against a length that is shorter than the table's own. With 1h in place of 7d and a period of 5d,
// a week's window would be dropped on its sixth day, while it was still being written.
func (c *tableRetainCmd) checkLength(own windowLength) error {
	if c.WindowLength == nil || max(*c.WindowLength, 1) >= own {
		return nil
	}
	const early = "its windows are %v long, so a shorter --window-length would drop them early. Leave out that flag to keep their length"
	switch {
	case c.Prefix != "":
		return fmt.Errorf(early, period(own))
	case !c.Yes && !c.DryRun:
		return fmt.Errorf("nothing was changed in this table: "+early+", or add --yes", period(own))
	}
	return nil
}

func describeExpired(e extent) string {
	if e.files > 0 && e.files == e.table.Files {
		return e.String() + ", which is the whole table"
	}
	return e.String()
}

func (c *tableRetainCmd) warnOfLength(conn *connection, out *console, keep period) {
	if keep == 0 && c.WindowLength != nil && *c.WindowLength > 1 && conn.Node.GetStoredLevel() < wire.Level4 {
		fmt.Fprintln(out.stderr, `tamp: warning: with the retention off, the windows' length is kept only after "tamp upgrade finish"`)
	}
}

// retainByPrefix needs consent even if no window has expired yet, since the prefix may match tables that the operator has not thought of.
func (c *tableRetainCmd) retainByPrefix(ctx context.Context, conn *connection, out *console, keep period) error {
	goAhead := !c.DryRun && (c.Yes || keep == 0)
	var mu sync.Mutex
	losses := map[string]extent{}
	outcome, err := c.changeEach(ctx, conn, out, func(ctx context.Context, table *tampv1.Table) error {
		request, lost, err := c.plan(ctx, conn, table, keep)
		if err == nil && goAhead {
			_, err = conn.AlterTable(ctx, request)
		}
		if err == nil && lost.files > 0 {
			mu.Lock()
			defer mu.Unlock()
			losses[table.Spec.Name] = lost
		}
		return err
	})
	if err != nil {
		return err
	}
	var total extent
	for _, name := range slices.Sorted(maps.Keys(losses)) {
		lost := losses[name]
		fmt.Fprintf(out.stdout, "%s: %s\n", words.Printable(name), describeExpired(lost))
		total.rows, total.files, total.bytes = total.rows+lost.rows, total.files+lost.files, total.bytes+lost.bytes
	}
	tables, what := words.Plural(outcome.done, "table"), "no files"
	if total.files > 0 {
		what = fmt.Sprintf("%s in %s (%v), from %s", words.Plural(total.rows, "row"), words.Plural(total.files, "file"), byteSize(total.bytes), words.Plural(len(losses), "table"))
	}
	if goAhead {
		c.warnOfLength(conn, out, keep)
		fmt.Fprintf(out.stdout, "Retention is %v for %s. Removed %s.\n", describePeriod(keep), tables, what)
		return outcome.failure()
	}
	if outcome.stop != nil {
		return fmt.Errorf("nothing was changed: %w", outcome.stop)
	}
	fmt.Fprintf(out.stdout, "This would set the retention of %s to %v, and remove %s. Nothing was changed.\n", tables, describePeriod(keep), what)
	if outcome.refused > 0 {
		return fmt.Errorf("%s would refuse, for the reasons above. With --yes, the others are changed all the same", words.Plural(outcome.refused, "table"))
	} else if !c.DryRun {
		return errors.New("a retention removes rows, now or later, and that cannot be undone. To go ahead, add --yes")
	}
	return nil
}

func describePeriod(p period) string {
	if p == 0 {
		return "off"
	}
	return p.String()
}
