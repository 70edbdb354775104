package cli

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type tableCmd struct {
	Create  tableCreateCmd  `cmd:"" help:"Make a table. Repeating this with the same flags is safe."`
	List    tableListCmd    `cmd:"" aliases:"ls" help:"List tables."`
	Show    tableShowCmd    `cmd:"" help:"Show a table's totals and policy."`
	Offsets tableOffsetsCmd `cmd:"" help:"Show a producer's offset, or its last sequence, in every table."`
	Schema  tableSchemaCmd  `cmd:"" help:"Show a Parquet table's columns, with their ids and types."`
	Alter   tableAlterCmd   `cmd:"" help:"Change a table's policy, or pause its merging or deleting."`
	Drop    tableDropCmd    `cmd:"" help:"Drop a table. Its files are deleted after the delete delay."`

	Merge        tableMergeCmd        `cmd:"" help:"Merge a table, or some of its cells, without waiting for more runs."`
	Retain       tableRetainCmd       `cmd:"" help:"Set how long a table keeps its windows."`
	DropWindows  tableDropWindowsCmd  `cmd:"" help:"Drop some windows or a partition."`
	DeleteRows   tableDeleteRowsCmd   `cmd:"" help:"Delete the rows that have some keys, or that meet a predicate."`
	Deletions    tableDeletionsCmd    `cmd:"" help:"Show how far deletions of rows are, or cancel one."`
	Restore      tableRestoreCmd      `cmd:"" help:"Make a new table from what one had, in a backup or at some time."`
	TrustOffsets tableTrustOffsetsCmd `cmd:"" help:"After a recovery or a restore, let the writers of logs go on from their safe points."`
	Bounds       tableBoundsCmd       `cmd:"" help:"Show or choose the columns by which a Parquet table's files are pruned."`
	Downsample   tableDownsampleCmd   `cmd:"" help:"Have the workers make a table's old rows fewer."`
	DropColumns  tableDropColumnsCmd  `cmd:"" help:"Drop some columns of a Parquet table."`
	Tie          tableTieCmd          `cmd:"" help:"Tie a Parquet table's partitions or windows to its columns."`
	Rebuild      tableRebuildCmd      `cmd:"" help:"Merge a table's missing or damaged files again, from the files that they were merged from."`
	ReplaceFile  tableReplaceFileCmd  `cmd:"" help:"Replace a quarantined file by a sound copy."`
	RemoveFile   tableRemoveFileCmd   `cmd:"" help:"Take a lost or damaged file, and so its rows, out of a table."`
}

type tableArg struct {
	Table string `arg:"" help:"The table's name."`
}

type policyFlags struct {
	Weight         uint32       `placeholder:"N" nonzero:"" help:"The table's share of scarce slots, against other tables', from 1 to 1000. At first 1."`
	FanIn          uint32       `placeholder:"N" nonzero:"" help:"How many runs merge into one at each tier. At first 10."`
	FullRunSize    byteSize     `placeholder:"SIZE" help:"Do a larger merge in parts of about this size. At first 1GiB."`
	TargetFileSize byteSize     `placeholder:"SIZE" help:"Start a new output file at this size. At first 128MiB."`
	QuietAfter     milliseconds `placeholder:"TIME" help:"Merge a cell that has had no ingest for this long, without waiting for more runs. At first 10m."`
	PurgeWithin    milliseconds `placeholder:"TIME" help:"Take deleted rows out of the files within this time. At first 24h."`
	MaxBacklogSize byteSize     `placeholder:"SIZE" help:"Make writers wait while more than this waits for a slot. At first 256GiB."`
	MaxBacklog     uint64       `placeholder:"RUNS" nonzero:"" help:"Make writers wait while the backlog is above this. At first 250000."`
	TargetRuns     uint32       `placeholder:"RUNS" nonzero:"" help:"Merge a cell first, and slow its writers, while more runs than this wait for a slot. It counts as at least twice the fan-in. At first 100."`
	FullRuns       *string      `enum:"merge,leave" placeholder:"merge|leave" help:"Whether runs of the full size merge with others, or only to free dead rows. At first merge."`
	Planner        *string      `enum:"tamp,own" placeholder:"tamp|own" help:"Who plans the jobs: Tamp, or the engine's own planner. At first tamp."`
	layoutFlags
}

func (f policyFlags) policy() *tampv1.Policy {
	var leaveFullRuns *bool
	if f.FullRuns != nil {
		leaveFullRuns = new(*f.FullRuns == "leave")
	}
	var ownPlanner *bool
	if f.Planner != nil {
		ownPlanner = new(*f.Planner == "own")
	}
	return &tampv1.Policy{
		OwnPlanner:      ownPlanner,
		FanIn:           f.FanIn,
		Weight:          f.Weight,
		FullRunBytes:    uint64(f.FullRunSize),
		TargetFileBytes: uint64(f.TargetFileSize),
		QuietMs:         uint64(f.QuietAfter),
		MaxBacklogRuns:  f.MaxBacklog,
		MaxBacklogBytes: uint64(f.MaxBacklogSize),
		PurgeMs:         uint64(f.PurgeWithin),
		TargetRuns:      f.TargetRuns,
		LeaveFullRuns:   leaveFullRuns,
		Layout:          f.layout(),
	}
}

type tableAlterCmd struct {
	tableArg
	policyFlags `group:"Changes"`
	joinFlags   `group:"Changes"`
	Merging     *string `enum:"on,paused" placeholder:"on|paused" group:"Changes" help:"Pause or resume the granting of the table's jobs."`
	Deleting    *string `enum:"on,paused" placeholder:"on|paused" group:"Changes" help:"Pause or resume the deleting of its replaced files."`

	packFlags `group:"Changes"`
	NoPacks   bool `commandLineOnly:"" xor:"packs" group:"Changes" help:"Take no more packed files, and have workers copy the live ones out."`

	icebergFlags   `group:"Changes"`
	IcebergRewrite bool `commandLineOnly:"" help:"With --iceberg: have workers rewrite the files that some engine would misread, such as those that lack a newer column, and wait for that."`
	NoIceberg      bool `commandLineOnly:"" xor:"iceberg" group:"Changes" help:"Stop publishing the table."`

	connectFlags
	jsonFlag
}

func (c *tableAlterCmd) Run(ctx context.Context, out *console) error {
	paused := func(word *string) *bool {
		if word == nil {
			return nil
		}
		return new(*word == "paused")
	}
	request := &tampv1.AlterTableRequest{Table: c.Table, Policy: c.policy(), MergingPaused: paused(c.Merging), DeletingPaused: paused(c.Deleting)}
	if c.Packs || c.NoPacks {
		request.Packs = &c.Packs
	}
	if err := c.setJoining(request); err != nil {
		return err
	}
	published, err := c.change()
	if request.Iceberg = published; err != nil {
		return err
	} else if c.IcebergRewrite && !c.Iceberg {
		return usagef("--iceberg-rewrite goes with --iceberg")
	} else if c.NoIceberg {
		request.Iceberg = &tampv1.IcebergChange{Off: true}
	}
	if proto.Size(request.Policy) == 0 && request.Joining == nil && request.Iceberg == nil && request.Packs == nil && c.Merging == nil && c.Deleting == nil {
		return usagef(`nothing to change; give a flag, such as --fan-in 4 or --merging paused. See "tamp table alter --help".`)
	}
	return c.call(ctx, func(altering context.Context, conn *connection) error {
		table, err := conn.AlterTable(altering, request)
		if err == nil && c.Iceberg {
			table, err = finishPublishing(ctx, conn, out, table)
		}
		if err == nil && c.IcebergRewrite {
			table, err = rewriteForEngines(ctx, conn, out, table)
		}
		if err != nil {
			return err
		}
		return printTable(out, table, conn.Node.Settings, c.JSON)
	})
}

type tableDropCmd struct {
	tableArg
	removalFlags
	connectFlags
}

func (c *tableDropCmd) Run(ctx context.Context, out *console) error {
	return c.call(ctx, func(ctx context.Context, conn *connection) error {
		table, err := conn.GetTable(ctx, c.Table)
		if err != nil {
			return err
		}
		what := fmt.Sprintf("table %q, with %s in %s", c.Table, words.Plural(table.Rows, "row"), words.Plural(table.Files, "file"))
		if ok, err := c.confirm(out, what, table.Files); !ok {
			return err
		}
		drop := conn.DropTable
		if !c.Yes {
			drop = conn.DropEmptyTable // Nobody has agreed to lose the rows that may be arriving.
		}
		if err := drop(ctx, c.Table, table.Id); err != nil {
			return err
		}
		fmt.Fprintf(out.stdout, "Table %s is dropped.\n", words.Printable(c.Table))
		if table.Files > 0 && conn.HasStore() {
			fmt.Fprintf(out.stdout, "Any backup that has it keeps its files (%s) in the store %s.\n", byteSize(table.Bytes), backupExpiry(time.Now(), conn.Node.Settings))
		}
		return nil
	})
}
