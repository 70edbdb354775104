package cli

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/remote"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

type tieFlags struct {
	PartitionBy  string       `placeholder:"COLUMN" help:"In Parquet: each row's partition is its value of this column of text or integers."`
	WindowBy     string       `placeholder:"COLUMN" and:"window" help:"In Parquet: each row's window is the one that holds its value of this column of timestamps or dates."`
	WindowLength windowLength `placeholder:"TIME" and:"window" help:"With --window-by: how long each window is, such as 1h or 1d."`
}

// tied returns a spec whose format options have the ties that are given, beside any others that they had.
func (f tieFlags) tied(spec *tampv1.TableSpec) (*tampv1.TableSpec, error) {
	if f == (tieFlags{}) {
		return spec, nil
	}
	if spec.Format != parquet.Name {
		return nil, usagef("only a Parquet table's cells can be tied to columns, and the format is %s", spec.Format)
	}
	options, err := columns.Parse(spec.FormatOptions)
	if err != nil {
		return nil, usagef(`--format-options must be JSON such as {"sort_by":["host","time"]}: %v`, err)
	}
	if f.PartitionBy != "" {
		options.PartitionBy = f.PartitionBy
	}
	if f.WindowBy != "" {
		options.WindowBy, options.WindowSeconds = f.WindowBy, int64(f.WindowLength)
	}
	spec = proto.CloneOf(spec)
	spec.FormatOptions = options.String()
	if _, err := parquet.Format.Codec(spec); err != nil {
		return nil, usageError{err}
	}
	return spec, nil
}

// tiesOf returns none for a table of another format.
func tiesOf(spec *tampv1.TableSpec) columns.Ties {
	if options, err := columns.Parse(spec.GetFormatOptions()); err == nil && spec.GetFormat() == parquet.Name {
		return options.Ties
	}
	return columns.Ties{}
}

type tableTieCmd struct {
	tableArg
	tieFlags
	connectFlags
}

func (*tableTieCmd) Help() string {
	return "It first reads those columns of every file, and changes nothing unless each row is in its cell. Writers and readers of earlier releases are then refused."
}

// Each try checks only the files that are new, so it is quicker than the one before.
const tieTries = 20

func (c *tableTieCmd) Run(ctx context.Context, out *console) error {
	if c.tieFlags == (tieFlags{}) {
		return usagef("say which columns: give --partition-by, or --window-by and --window-length, or all three")
	}
	return c.stream(ctx, func(conn *connection) error {
		store, err := openStore(conn.Node)
		if err != nil {
			return err
		}
		defer store.Close()
		checked := map[string]bool{}
		for try := 1; ; try++ {
			err := c.try(ctx, conn, store, checked)
			if err == nil {
				fmt.Fprintf(out.stdout, "The cells of %s are tied to its columns, after a check of %s.\n", words.Printable(c.Table), words.Plural(len(checked), "file"))
			}
			if try == tieTries || !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
				return err
			}
		}
	})
}

func (c *tableTieCmd) try(ctx context.Context, conn *connection, store worker.Store, checked map[string]bool) error {
	asking, cancel := conn.Bound(ctx)
	defer cancel()
	snapshot, err := conn.Snapshot(asking, &tampv1.ListFilesRequest{Table: c.Table})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	spec, err := c.tied(snapshot.Table.Spec)
	if err != nil {
		return err
	}
	task := worker.NewTask(&tampv1.Lease{Table: spec}, store, nil)
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(parallelInspections)
	for _, run := range snapshot.Runs {
		for _, file := range run.Files {
			if checked[file.Path] {
				continue
			}
			checked[file.Path] = true
			group.Go(func() error {
				if err := parquet.CheckRun(reading, spec, task.ReaderAt(reading, file), int64(file.Bytes), run); err != nil {
					return fmt.Errorf("nothing was changed: %q: %w", file.Path, err)
				}
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	request := remote.AlterationOf(snapshot.Table)
	request.FormatOptions, request.CheckedVersion = spec.FormatOptions, new(snapshot.Table.Version)
	altering, cancel := conn.Bound(ctx)
	defer cancel()
	_, err = conn.AlterTable(altering, request)
	return err
}
