package cli

import (
	"bufio"
	"context"
	"fmt"

	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type unneededCmd struct {
	List    unneededListCmd    `cmd:"" default:"withargs" help:"Print the paths of imported objects that were replaced or dropped. This is the default."`
	Release unneededReleaseCmd `cmd:"" help:"Let Tamp delete them, after the delete delay."`
}

type unneededArgs struct {
	Table string `arg:"" optional:"" help:"Only this table's, and those of dropped tables of this name."`
	connectFlags
}

func (a unneededArgs) with(ctx context.Context, do func(conn *connection, parts []*tampv1.Unneeded, files int) error) error {
	return a.stream(ctx, func(conn *connection) error {
		ctx, cancel := conn.Bound(ctx)
		defer cancel()
		parts, err := conn.ListUnneeded(ctx, a.Table)
		if err != nil {
			return err
		}
		files := 0
		for _, part := range parts {
			files += len(part.GetPaths())
		}
		return do(conn, parts, files)
	})
}

type unneededListCmd struct {
	unneededArgs
	jsonFlag
}

func (c *unneededListCmd) Run(ctx context.Context, out *console) error {
	return c.with(ctx, func(_ *connection, parts []*tampv1.Unneeded, files int) error {
		if c.JSON {
			return printJSONLines(out.stdout, parts)
		}
		if files == 0 {
			fmt.Fprintln(out.stderr, "No unneeded objects found. One is listed a delete delay after it leaves its table, and after any backups made before then are gone.")
		}
		w := bufio.NewWriter(out.stdout)
		for _, part := range parts {
			for _, path := range part.GetPaths() {
				fmt.Fprintln(w, words.Printable(path))
			}
		}
		return w.Flush()
	})
}

type unneededReleaseCmd struct {
	unneededArgs
	Yes bool `short:"y" commandLineOnly:"" help:"Do it. Without this, it only counts them."`
}

func (c *unneededReleaseCmd) Run(ctx context.Context, out *console) error {
	return c.with(ctx, func(conn *connection, parts []*tampv1.Unneeded, files int) error {
		if files > 0 && !c.Yes {
			return fmt.Errorf("nothing was changed: this would delete %s, which \"tamp unneeded\" lists. If nothing outside this cluster reads them, add --yes",
				words.Plural(files, "imported object"))
		}
		for _, part := range parts {
			ctx, cancel := conn.Bound(ctx)
			err := conn.ReleaseUnneeded(ctx, part)
			cancel()
			if err != nil {
				return fmt.Errorf("%w\nSome may be released. Run the same command again for the rest", err)
			}
		}
		fmt.Fprintf(out.stdout, "Released %s, to be deleted after the delete delay.\n", words.Plural(files, "object"))
		return nil
	})
}
