package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/cli/verify"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type verifyCmd struct {
	Tables   []string `arg:"" optional:"" help:"Only these tables, and the folders that their files are in."`
	Contents bool     `help:"Also read every file of a built-in format, and check its rows."`
	connectFlags
	jsonFlag
}

func (*verifyCmd) Help() string {
	return "It changes nothing, and may run while the cluster works. It fails if a file is missing or damaged; unknown objects are only named."
}

func (c *verifyCmd) Run(ctx context.Context, out *console) error {
	return c.stream(ctx, func(conn *connection) error {
		found := map[string]int{}
		var printErr error
		config := verify.Config{Found: func(f verify.Finding) {
			found[f.Kind]++
			if printErr == nil {
				printErr = c.print(out, f)
			}
		}}
		if c.Contents {
			config.Formats = []format.Format{sstable.Format, parquet.Strict}
		}
		totals, err := verifyTables(ctx, conn, conn.Node, config, c.Tables)
		if err = errors.Join(err, printErr); err != nil {
			return fmt.Errorf("the check is incomplete: %w", err)
		}
		summary := out.stdout
		if c.JSON {
			summary = out.stderr
		}
		fmt.Fprintf(summary, "Checked the sizes of %s (%v) in %s, and the contents of %s: %s missing, %s damaged, %s unknown.\n",
			words.Plural(totals.Files, "file"), byteSize(totals.Bytes), words.Plural(totals.Tables, "table"), words.Count(totals.Read),
			words.Count(found[verify.Missing]), words.Count(found[verify.Damaged]), words.Count(found[verify.Unknown]))
		if found[verify.Missing]+found[verify.Damaged] > 0 {
			return errors.New(`some files cannot be read. Put sound copies back at their paths, or see "tamp table replace-file" and "tamp table remove-file"`)
		}
		return nil
	})
}

// verifyTables compares some tables, or else all, with the store that a node's settings name.
func verifyTables(ctx context.Context, conn *connection, node *tampv1.NodeStatus, config verify.Config, names []string) (verify.Totals, error) {
	store, err := openStore(node)
	if err != nil {
		return verify.Totals{}, err
	}
	defer store.Close()
	whole := len(names) == 0
	if whole {
		tables, err := tableChoice{All: true}.find(ctx, conn)
		if err != nil {
			return verify.Totals{}, err
		}
		for _, t := range tables {
			names = append(names, t.Spec.Name)
		}
	}
	config.Client, config.Store, config.Root, config.Timeout = conn.Client, store, node.Settings.GetRoot(), conn.Timeout
	return verify.Run(ctx, config, names, whole)
}

func (c *verifyCmd) print(out *console, f verify.Finding) error {
	if c.JSON {
		return printJSON(out.stdout, f)
	}
	if f.Table != "" {
		f.Detail = "table " + f.Table + ": " + f.Detail
	}
	_, err := fmt.Fprintf(out.stdout, "%s  %s  %s\n", f.Kind, words.Printable(f.Path), words.Printable(f.Detail))
	return err
}
