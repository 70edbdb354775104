package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type tableDeleteRowsCmd struct {
	tableArg
	Where  string   `placeholder:"PREDICATE" commandLineOnly:"" help:"Only rows of a Parquet table that meet this, such as \"user IN ('u3', 'u7') AND score < 0\"."`
	Key    []string `placeholder:"KEY" sep:"none" xor:"min-key,max-key" commandLineOnly:"" help:"Only this key or, in a Parquet table, this value of the first sort column. It may be repeated."`
	MinKey string   `placeholder:"KEY" xor:"min-key" commandLineOnly:"" help:"Only this key and later ones."`
	MaxKey string   `placeholder:"KEY" xor:"max-key" commandLineOnly:"" help:"Only this key and earlier ones."`
	Wait   bool     `commandLineOnly:"" help:"Return only once no listing has the rows."`
	cellFlags
	removalFlags
	repeatFlag
	connectFlags
}

func (*tableDeleteRowsCmd) Help() string {
	return "It covers the rows that are committed by now, and no later ones. Workers rewrite the files that may have any, while writers go on. " +
		`"tamp table deletions" shows how far they are.`
}

func (c *tableDeleteRowsCmd) Run(ctx context.Context, out *console) (err error) {
	request := &tampv1.DeleteRowsRequest{Table: c.Table, Cells: c.cells(), LaterRowsToo: c.LaterRowsToo}
	if c.Where == "" && len(c.Key) == 0 && c.MinKey == "" && c.MaxKey == "" {
		return usagef(`say which rows: give --where, --key, --min-key or --max-key. For whole cells, use "tamp table drop-windows"`)
	}
	if c.Where != "" {
		if request.Where, err = predicate.Parse(c.Where); err != nil {
			return usagef("--where: %v", err)
		}
	}
	return c.stream(ctx, func(conn *connection) error {
		deletion, err := c.request(ctx, out, conn, request)
		switch {
		case deletion == nil || err != nil:
			return err
		case !c.Wait:
			fmt.Fprintf(out.stdout, "Deletion %d is requested. Listings may have its rows until \"tamp table deletions\" says that it is done.\n", deletion.Number)
			return nil
		}
		fmt.Fprintf(out.stderr, "Deletion %d is requested. It goes on if you interrupt this, and \"tamp status TABLE\" says what it waits for.\n", deletion.Number)
		return c.wait(ctx, out, conn, deletion)
	})
}

// request returns nil if it is only to say what would happen.
func (c *tableDeleteRowsCmd) request(ctx context.Context, out *console, conn *connection, request *tampv1.DeleteRowsRequest) (*tampv1.Deletion, error) {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	table, err := conn.GetTable(ctx, c.Table)
	if err != nil {
		return nil, err
	}
	if request.Keys, err = keyRanges(table.Spec, c.Key, c.MinKey, c.MaxKey); err != nil {
		return nil, usageError{err}
	}
	request.Id, request.LastDeletion, request.DryRun = table.Id, table.LastDeletion, !c.Yes
	deletion, err := conn.DeleteRows(ctx, request)
	if c.Yes || err != nil {
		return deletion, err
	}
	what := fmt.Sprintf("the matching ones among %s in %s (%v)", words.Plural(deletion.RowsLeft, "row"), words.Plural(deletion.GetFilesLeft(), "file"), byteSize(deletion.BytesLeft))
	_, err = c.confirm(out, what, 1) // More may be arriving.
	return nil, err
}

// keyRanges encodes the keys that the flags of a deletion give.
func keyRanges(spec *tampv1.TableSpec, keys []string, minKey, maxKey string) (ranges []*tampv1.KeyRange, _ error) {
	var ends [][2]string
	for _, key := range keys {
		ends = append(ends, [2]string{key, key})
	}
	if minKey != "" || maxKey != "" {
		ends = append(ends, [2]string{minKey, maxKey})
	}
	for _, end := range ends {
		r := &tampv1.KeyRange{MinKey: append([]byte(nil), end[0]...), MaxKey: append([]byte(nil), end[1]...)}
		if spec.GetFormat() == parquet.Name {
			keys, err := parquet.KeyRange(spec, end[0], end[1])
			if err != nil {
				return nil, err
			}
			r.MinKey, r.MaxKey = keys.Min, keys.Max
		}
		ranges = append(ranges, r)
	}
	return ranges, nil
}

func (c *tableDeleteRowsCmd) wait(ctx context.Context, out *console, conn *connection, deletion *tampv1.Deletion) error {
	var bar *progressBar
	done, err := conn.WaitForDeletion(ctx, c.Table, deletion, func(now *tampv1.Deletion) {
		left := int(now.GetFilesLeft())
		if bar == nil && left > 0 {
			bar = newProgressBar(out.stderr, "rewritten", left)
			bar.slow = true
		} else if bar != nil {
			bar.show(bar.total - left)
		}
	})
	if bar != nil {
		bar.end()
	}
	if err == nil {
		fmt.Fprintf(out.stdout, "Deletion %d is done, and no listing has its rows. %s went while it was open.\nIn the store: %s.\n",
			done.Number, words.Plural(done.DeletedRows, "row"), describeErasure(done))
	}
	return err
}

// describeErasure says when a deletion's rows will have left the store.
func describeErasure(d *tampv1.Deletion) string {
	switch {
	case d.State == tampv1.DeletionState_DELETION_STATE_ERASED:
		return "gone"
	case d.State != tampv1.DeletionState_DELETION_STATE_DONE:
		return "-"
	case d.ErasedUnixMs == 0:
		return "kept by " + d.KeptBy
	}
	return fmt.Sprintf("kept until about %s by %s", time.UnixMilli(d.ErasedUnixMs).UTC().Format(time.RFC3339), d.KeptBy)
}

type tableDeletionsCmd struct {
	tableArg
	Cancel uint64 `placeholder:"NUMBER" nonzero:"" commandLineOnly:"" help:"End this deletion. The rows that it has deleted stay deleted."`
	connectFlags
	jsonFlag
}

func (c *tableDeletionsCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		list, err := conn.ListDeletions(ctx, &tampv1.ListDeletionsRequest{Table: c.Table})
		deletions := list.GetDeletions()
		if err == nil && c.Cancel != 0 {
			deletions = slices.DeleteFunc(deletions, func(d *tampv1.Deletion) bool { return d.Number != c.Cancel })
			if len(deletions) == 0 {
				return fmt.Errorf("table %q has no deletion %d", c.Table, c.Cancel)
			}
			deletions[0], err = conn.CancelDeletion(ctx, c.Table, deletions[0])
		}
		switch {
		case err != nil:
			return err
		case c.JSON:
			return printJSONLines(out.stdout, deletions)
		case len(deletions) == 0:
			fmt.Fprintln(out.stderr, "The table has had no deletions.")
			return nil
		}
		g := newGrid(out.stdout, "NUMBER", "REQUESTED", "STATE", "LEFT", "ROWS GONE", "IN THE STORE", "ROWS")
		for _, d := range deletions {
			left := "-"
			if d.GetFilesLeft() > 0 {
				left = fmt.Sprintf("%s (%v)", words.Plural(d.GetFilesLeft(), "file"), byteSize(d.BytesLeft))
			}
			g.row(d.Number, time.UnixMilli(d.RequestedUnixMs).UTC().Format(time.RFC3339), enumWord(d.State, "DELETION_STATE_"), left,
				words.Count(d.DeletedRows), describeErasure(d), words.Deleted(d))
		}
		return g.flush()
	})
}
