package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/server/top"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type topCmd struct {
	Prefix     string   `help:"Only tables whose names start with this. The total is then theirs."`
	Sort       string   `default:"cost" placeholder:"FIGURE" help:"Rank by cost, commits, bytes or workers."`
	Limit      int      `default:"20" help:"How many tables to list, at most 1,000."`
	WritePrice *float64 `placeholder:"DOLLARS" help:"The store's price for a million writes. The default is S3's, 5."`
	ReadPrice  *float64 `placeholder:"DOLLARS" help:"The store's price for a million reads. The default is S3's, 0.40."`
	Watch      bool     `short:"w" help:"Show it again every second, until Ctrl-C."`
	clusterFlag
	jsonFlag
}

func (*topCmd) Help() string {
	return "The figures are averages over about the last minute. Requests are estimated from the files that were committed and merged. " +
		`"tamp status" lists the deepest cells, whether or not their tables are busy.`
}

func (c *topCmd) Run(ctx context.Context, out *console) error {
	if c.Limit < 1 || c.Limit > math.MaxInt32 {
		return usagef("--limit must be from 1 to 1000, not %d", c.Limit)
	}
	req := &tampv1.TopRequest{Prefix: c.Prefix, Sort: c.Sort, Limit: uint32(c.Limit), WritePrice: c.WritePrice, ReadPrice: c.ReadPrice}
	if err := top.Complete(req); err != nil {
		return usageError{err}
	}
	cl, nodes, err := c.dial(nil)
	if err != nil {
		return err
	}
	defer cl.Close()
	return showOrWatch(ctx, out, c.Watch, c.JSON, func(w io.Writer) error {
		answer, err := askTop(ctx, cl, nodes, req)
		switch {
		case err != nil:
			return err
		case len(answer.Shards) == 0:
			return errors.New(strings.Join(answer.Notes, "\n"))
		case c.JSON:
			return printJSON(w, answer)
		}
		return printTop(w, answer)
	})
}

// askTop passes over members of an earlier release, which lack the call.
func askTop(ctx context.Context, cl *client.Client, nodes addresses, req *tampv1.TopRequest) (*tampv1.TopResponse, error) {
	const earlier = `runs an earlier release, which counts no table's load. See "tamp upgrade"`
	address, err := findMember(ctx, cl, nodes)
	for err == nil {
		asking, cancel := context.WithTimeout(ctx, overviewTimeout)
		answer, failure := cl.Top(asking, address, req)
		cancel()
		if status.Code(failure) != codes.Unimplemented {
			return answer, failure
		}
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(other string) bool { return other == address })
		if address, err = findMember(ctx, cl, nodes); err != nil {
			return nil, errors.New("every node that answered " + earlier)
		}
	}
	return nil, err
}

func printTop(w io.Writer, answer *tampv1.TopResponse) error {
	g := newGrid(w, "TABLE", "SHARD", "COMMITS/S", "WRITTEN/S", "MERGED/S", "DEPTH", "SLOTS", "PUT/S", "GET/S", "$/MONTH")
	row := func(name string, shard any, depth string, l *tampv1.Load) {
		g.row(name, shard, figure(l.GetCommitsPerSecond()), byteSize(l.GetIngestedBytesPerSecond()), byteSize(l.GetMergedBytesPerSecond()), depth,
			figure(l.GetBusySlots()), figure(l.GetUploadWritesPerSecond()+l.GetMergeWritesPerSecond()), figure(l.GetReadsPerSecond()), figure(l.GetDollarsPerMonth()))
	}
	for _, t := range answer.Tables {
		depth := words.Count(t.Depth)
		if t.Dropped {
			depth = "dropped"
		} else if t.DepthIsLowerBound {
			depth += "+"
		}
		row(t.Name, t.Shard, depth, t.Load)
	}
	var active uint64
	for _, s := range answer.Shards {
		active += s.ActiveTables
	}
	row(fmt.Sprintf("(total of %s)", words.Plural(active, "active table")), "-", "-", answer.Total)
	if own := answer.Coordinators; own != nil {
		g.row("(the coordinators' own)", "-", "-", "-", "-", "-", "-", figure(own.OwnWritesPerSecond), "-", figure(own.DollarsPerMonth))
	}
	g.row()
	if answer.Prefix != "" {
		g.row(fmt.Sprintf("Only tables that start with %q are counted.", answer.Prefix))
	}
	g.row(fmt.Sprintf("Averages over the last minute. Tables' requests are estimated, at $%v a million PUTs and $%v a million GETs. Readers' requests and storage are not included.",
		answer.WritePrice, answer.ReadPrice))
	for _, note := range answer.Notes {
		g.row(note)
	}
	return g.flush()
}

// figure is rate with more digits for small numbers, since a table that commits once a minute is still active.
func figure(n float64) string {
	switch {
	case n > 0 && n < 0.005:
		return "<0.01"
	case n > 0 && n < 1:
		return fmt.Sprintf("%.2f", n)
	}
	return rate(n)
}
