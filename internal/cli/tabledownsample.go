package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/chores/rewrites"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type tableDownsampleCmd struct {
	tableArg
	After     windowLength `placeholder:"AGE" commandLineOnly:"" help:"Downsample each cell once its end is this old, such as 7d. Given alone, it keeps the rest of the table's rule, and resumes it."`
	Step      windowLength `placeholder:"TIME" commandLineOnly:"" help:"In Parquet: the rows of this much time become one, such as 5m."`
	Sum       []string     `placeholder:"COLUMN" commandLineOnly:"" help:"Columns that then hold the sum."`
	Count     []string     `placeholder:"COLUMN" commandLineOnly:"" help:"A column that then holds the number of rows. It is added if the table lacks it, and a null in it stands for 1."`
	Min       []string     `placeholder:"COLUMN" commandLineOnly:"" help:"Columns that then hold the least value."`
	Max       []string     `placeholder:"COLUMN" commandLineOnly:"" help:"Columns that then hold the greatest value."`
	Last      []string     `placeholder:"COLUMN" commandLineOnly:"" help:"Columns that then hold the latest value."`
	Transform string       `placeholder:"TEXT" commandLineOnly:"" help:"In another format: what your own mergers are told to do."`
	Off       bool         `commandLineOnly:"" help:"Downsample nothing more."`
	Yes       bool         `short:"y" commandLineOnly:"" help:"Go ahead, although it cannot be undone."`
	connectFlags
}

func (*tableDownsampleCmd) Help() string {
	return "Neighbouring rows of a step become one, at the time of the latest, if they are alike in every column that has no aggregate."
}

func (c *tableDownsampleCmd) rule() *tampv1.Downsampling {
	rule := &tampv1.Downsampling{StepSeconds: int64(c.Step), Transform: c.Transform}
	for aggregate, names := range [...][]string{
		tampv1.Aggregate_AGGREGATE_SUM: c.Sum, tampv1.Aggregate_AGGREGATE_COUNT: c.Count, tampv1.Aggregate_AGGREGATE_MIN: c.Min,
		tampv1.Aggregate_AGGREGATE_MAX: c.Max, tampv1.Aggregate_AGGREGATE_LAST: c.Last,
	} {
		for _, name := range names {
			rule.Columns = append(rule.Columns, &tampv1.FoldedColumn{Column: name, Aggregate: tampv1.Aggregate(aggregate)})
		}
	}
	return rule
}

func (c *tableDownsampleCmd) Run(ctx context.Context, out *console) error {
	rule := c.rule()
	isGiven := rule.SizeVT() > 0
	if c.Off == (c.After != 0) || c.Off && isGiven {
		return usagef("give --after, or else --off alone")
	}
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		table, err := conn.GetTable(ctx, c.Table)
		if err != nil {
			return err
		}
		if had := table.GetSpec().GetDownsampling(); !isGiven && had != nil {
			rule = had
		}
		if rule.AgeSeconds = int64(c.After); !c.Off && !c.Yes && table.GetFiles() > 0 {
			return errors.New("nothing was changed: this would downsample the rows before " +
				time.Unix(time.Now().Unix()-rule.AgeSeconds, 0).UTC().Format(time.RFC3339) + ", and cannot be undone. To go ahead, add --yes")
		}
		request := remote.AlterationOf(table)
		request.Downsampling = rule
		if table, err = conn.AlterTable(ctx, request); err != nil {
			return err
		}
		g := newGrid(out.stdout)
		showDownsampling(g, table)
		return g.flush()
	})
}

func showDownsampling(g *grid, table *tampv1.Table) {
	rule := table.GetSpec().GetDownsampling()
	if rule == nil {
		return
	}
	parts := []string{"off"}
	if rule.AgeSeconds > 0 {
		parts[0] = fmt.Sprintf("after %v", period(rule.AgeSeconds))
	}
	if rule.StepSeconds > 0 {
		parts = append(parts, fmt.Sprintf("to steps of %v", period(rule.StepSeconds)))
	} else {
		parts = append(parts, fmt.Sprintf("by the transform %.100q", rule.Transform))
	}
	schema, err := columns.Load(table.GetSpec())
	hasSchema := err == nil && rule.StepSeconds > 0
	for _, c := range rule.Columns {
		if !hasSchema || !slices.Contains(schema.Dropped, c.GetColumn()) {
			parts = append(parts, fmt.Sprintf("%s(%s)", columns.AggregateNames[c.GetAggregate()], c.GetColumn()))
		}
	}
	if g.row("downsample", strings.Join(parts, ", ")); hasSchema && len(schema.KeepApart(rule)) > 0 {
		g.row("not folded", "rows that differ in "+someNames(schema.KeepApart(rule))+", which have no aggregate")
	}
	due := rewrites.DueBefore(rule, time.Now())
	state := "before " + time.Unix(due, 0).UTC().Format(time.RFC3339)
	switch left := table.GetDownsamplingLeft(); {
	case rewrites.DownsamplingStalled(rule, time.Now()):
		state += `; STALLED. If the clock and the rule are right, run "tamp table downsample --after" again`
	case left.GetFiles() > 0:
		state += fmt.Sprintf(", but for %s (%v)", words.Plural(left.GetFiles(), "file"), byteSize(left.GetBytes()))
	case left == nil && rule.AgeSeconds > 0:
		state += ", but for files that are not yet counted"
	}
	if due < rule.Before {
		state += "; an earlier rule may have reached " + time.Unix(rule.Before, 0).UTC().Format(time.RFC3339)
	}
	g.row("downsampled", state)
}
