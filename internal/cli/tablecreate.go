package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/builtin"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type tableCreateCmd struct {
	tableArg
	Format        string `default:"sstable" help:"The files' format. Only workers that declare it get the table's jobs."`
	FormatOptions string `placeholder:"TEXT" mayBeEmpty:"" help:"Passed to the format's writer and merger."`
	AppendOnly    bool   `xor:"rule" help:"Keep every row. That is the default for Parquet."`
	NewestWins    bool   `xor:"rule" help:"Keep only the newest row of each key. That is the default for all formats but Parquet, whose key is its sort columns."`
	VersionColumn string `placeholder:"NAME" help:"With --newest-wins, in Parquet: keep the row that is highest in this column of integers or times."`
	tieFlags
	icebergFlags
	packFlags
	policyFlags
	connectFlags
	jsonFlag
}

func (c *tableCreateCmd) Run(ctx context.Context, out *console) error {
	spec := &tampv1.TableSpec{Name: c.Table, Format: c.Format, FormatOptions: c.FormatOptions, Policy: c.policy(), Packs: c.packs()}
	if err := c.setMergeRule(spec); err != nil {
		return err
	}
	spec, err := c.tied(spec)
	if err != nil {
		return err
	}
	if published, err := c.change(); err != nil {
		return err
	} else if published != nil {
		spec.Iceberg = &tampv1.Iceberg{KeepMs: published.KeepMs, Tags: published.Tags, BlindAppends: published.GetBlindAppends()}
	}
	f, notBuiltIn := builtin.Of(spec)
	if notBuiltIn == nil {
		if _, err := f.Codec(spec); err != nil {
			return usageError{err}
		}
		if err := checkOptionsAreUsed(spec); err != nil {
			return err
		}
	}
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		create := conn.CreateTable
		if spec.Format == parquet.Name {
			create = func(ctx context.Context, spec *tampv1.TableSpec) (*tampv1.Table, error) {
				return parquet.CreateTable(ctx, conn.Client, spec)
			}
		}
		table, err := create(ctx, spec)
		if err != nil {
			return err
		}
		if notBuiltIn != nil {
			fmt.Fprintf(out.stderr, "tamp: note: %s\n", words.Printable(notBuiltIn.Error()))
		}
		if c.JSON {
			return printJSON(out.stdout, table)
		}
		fmt.Fprintf(out.stdout, "Table %s is ready.\n", words.Printable(c.Table))
		return nil
	})
}

func (c *tableCreateCmd) setMergeRule(spec *tampv1.TableSpec) error {
	isParquet := c.Format == parquet.Name
	switch {
	case c.VersionColumn != "" && (!isParquet || !c.NewestWins):
		return usagef("--version-column needs --format parquet and --newest-wins")
	case c.AppendOnly || isParquet && !c.NewestWins:
		spec.MergeRule = tampv1.MergeRule_MERGE_RULE_APPEND_ONLY
	case isParquet:
		options, err := columns.Parse(spec.FormatOptions)
		if err != nil {
			return usagef(`--format-options must be JSON such as {"sort_by":["host","time"]}: %v`, err)
		}
		if err := checkOptionsAreUsed(spec); err != nil {
			return err
		}
		options.NewestWins, options.Version = true, cmp.Or(c.VersionColumn, options.Version)
		spec.FormatOptions = options.String()
	}
	return nil
}

// checkOptionsAreUsed refuses options that a built-in format would pass over. The formats
// cannot refuse them, since tables that were made with such options must go on merging.
func checkOptionsAreUsed(spec *tampv1.TableSpec) error {
	switch {
	case spec.FormatOptions == "":
	case spec.Format == sstable.Name:
		return usagef("the format %s has no options, so --format-options would be ignored; for a Parquet table, add --format parquet", spec.Format)
	case !jsontext.Value(spec.FormatOptions).IsValid():
		return usagef("--format-options must be one JSON object that gives each name once, or a part of it would be ignored")
	}
	return nil
}
