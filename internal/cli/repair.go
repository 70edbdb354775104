package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/words"
	"github.com/quarrystone/tamp/tableops"
)

type tableRemoveFileCmd struct {
	tableArg
	Path  string `arg:"" help:"The file's path, from \"tamp jobs\" or \"tamp verify\"."`
	Force bool   `commandLineOnly:"" help:"Even if older values may show again, or the files that it was merged from still exist."`
	removalFlags
	connectFlags
}

func (c *tableRemoveFileCmd) Run(ctx context.Context, out *console) error {
	return c.operate(ctx, func(cluster tableops.Cluster) error {
		r, err := cluster.RemoveFile(ctx, tableops.RemoveOptions{Table: c.Table, Path: c.Path, Force: c.Force, DryRun: !c.Yes})
		if err != nil {
			return err
		}
		what := fmt.Sprintf("%s with keys %q to %q, from partition %q and window %d", words.Plural(r.File.Rows, "row"), r.File.MinKey, r.File.MaxKey, r.Partition, r.Window)
		if ok, err := c.confirm(out, what, 1); !ok {
			return err
		}
		fmt.Fprintf(out.stdout, "Removed %s.\n", words.Printable(what))
		return nil
	})
}

type tableReplaceFileCmd struct {
	tableArg
	Pairs []string `arg:"" name:"path-and-copy" anyBytes:"" help:"A bad file's path, then a local file with the same rows. Repeat both for each bad file of the run."`
	Yes   bool     `short:"y" commandLineOnly:"" help:"Take a copy on your word, where no digest or checksum shows that it has the same rows in the same order."`
	connectFlags
}

func (*tableReplaceFileCmd) Help() string {
	return "The quarantined run is written afresh, from the copies and its other files, and takes the old one's place. In a large run, only the bad file is. A copy must have the old file's digest or checksum."
}

func (c *tableReplaceFileCmd) Run(ctx context.Context, out *console) error {
	if len(c.Pairs)%2 != 0 {
		return usagef("give the file's path in the store, and then its sound copy on this machine")
	}
	options := tableops.ReplaceOptions{Table: c.Table, TrustCopies: c.Yes}
	for pair := range slices.Chunk(c.Pairs, 2) {
		options.Copies = append(options.Copies, tableops.Copy{Path: pair[0], Local: pair[1]})
	}
	return c.operate(ctx, func(cluster tableops.Cluster) error {
		r, err := cluster.ReplaceFiles(ctx, options)
		if err == nil {
			fmt.Fprintf(out.stdout, "Replaced %s, at version %d.\n", words.Plural(len(r.Files), "file"), r.Version)
		}
		return err
	})
}
