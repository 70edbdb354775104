package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

type putCmd struct {
	tableArg
	Files []string `arg:"" optional:"" name:"file" anyBytes:"" help:"Files of rows, oldest first. The default, or -, is standard input."`

	Key         string  `placeholder:"FIELD" commandLineOnly:"" help:"Take the key from this field of your own. The value is then the whole record, as JSON."`
	Value       string  `placeholder:"FIELD" commandLineOnly:"" help:"With --key: take the value from this field alone."`
	Delete      bool    `commandLineOnly:"" help:"Delete every key in the input."`
	HeadingLine uint16  `placeholder:"N" nonzero:"" commandLineOnly:"" help:"The line of a CSV file's heading. Lines above it are passed over."`
	Partition   *string `placeholder:"LABEL" xor:"partition" commandLineOnly:"" help:"The partition of rows that name none. Always put a key in the same partition and window."`
	NoPartition bool    `xor:"partition" commandLineOnly:"" help:"Rows that name no partition have none. A delete must say so, if the table has partitions."`
	Window      *int64  `placeholder:"N" commandLineOnly:"" help:"The window of rows that name none, such as the start of their hour in Unix seconds."`
	Producer    string  `placeholder:"NAME" commandLineOnly:"" help:"With --sequence, or with --from and --to, makes a repeat of this put add nothing."`
	Sequence    uint64  `placeholder:"N" nonzero:"" commandLineOnly:"" help:"1 for the producer's first put to the table, then 2, and so on."`
	From        *uint64 `placeholder:"OFFSET" and:"offsets" commandLineOnly:"" help:"For rows from a log: the producer's stored offset in the table, which is at first 0."`
	To          *uint64 `placeholder:"OFFSET" and:"offsets" commandLineOnly:"" help:"The offset of the first record that this put does not cover. The table stores it."`
	ReadFrom    *uint64 `placeholder:"OFFSET" commandLineOnly:"" help:"The offset from which the log was read. After a recovery or a restore it is needed, and may not be past --from."`
	Replace     string  `placeholder:"GUARD" commandLineOnly:"" help:"Put these rows in place of the cells that \"tamp scan --guard\" read, unless those were written to since."`
	PathColumns bool    `default:"true" negatable:"" commandLineOnly:"" help:"Refuse a Parquet file that lacks a column which a folder named name=value in its path gives, as in Hive. On by default."`
	Yes         bool    `short:"y" commandLineOnly:"" help:"With --replace: go ahead, although there are fewer rows than the scan read."`
	connectFlags
	jsonFlag
}

func (*putCmd) Help() string {
	return `Rows are JSON objects, or CSV under a heading, with the fields key and value, and optionally delete, partition and window:

	echo '{"key": "a", "value": "1"}' | tamp put events
	echo '{"key": "a", "delete": true}' | tamp put events
	tamp put users users.csv --key id

To rewrite some cells in one version, and fail if anything is written to them meanwhile:

	tamp scan events --window 3600 --json --guard read.json | ./correct | tamp put events --replace read.json

That pipe must bring a row for each key that the scan printed. To add rows, give put a file. To drop rows, give it a file and --yes.

A Parquet table takes Parquet files, and sorts any whose rows are not in its order:

	tamp put logs monday.parquet tuesday.parquet`
}

func (c *putCmd) partition() *string { return partitionOf(c.Partition, c.NoPartition) }

type putResult struct {
	Rows          int    `json:"rows"`
	Deletes       int    `json:"deletes"`
	Version       uint64 `json:"version,omitempty"`
	ReplacedCells int    `json:"replaced_cells,omitempty"`
	// Duplicate means that this producer and sequence were committed before, so nothing was added.
	Duplicate bool `json:"duplicate"`
}

func (c *putCmd) Run(ctx context.Context, out *console) error {
	if c.Value != "" && c.Key == "" {
		return usagef("--value needs --key, to name the key's field too")
	}
	if err := c.checkProducer(); err != nil {
		return err
	}
	var result putResult
	err := c.stream(ctx, func(conn *connection) error {
		return c.put(ctx, out, conn, &result)
	})
	if client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_DUPLICATE) {
		result, err = putResult{Duplicate: true}, nil
	}
	switch {
	case err != nil:
		return err
	case c.JSON:
		return printJSON(out.stdout, result)
	case result.Duplicate && c.To != nil:
		fmt.Fprintf(out.stdout, "Offsets %d to %d of %s were committed before, so nothing was added.\n", *c.From, *c.To, words.Printable(c.Producer))
	case result.Duplicate:
		fmt.Fprintf(out.stdout, "Sequence %d of %s was committed before, so nothing was added.\n", c.Sequence, words.Printable(c.Producer))
	default:
		what := words.Plural(result.Rows, "row")
		if result.Deletes > 0 {
			what += " (" + words.Plural(result.Deletes, "delete") + ")"
		}
		if c.Replace != "" {
			what += ", in place of " + words.Plural(result.ReplacedCells, "cell") + ","
		}
		fmt.Fprintf(out.stdout, "Committed %s to %s, at version %d.\n", what, words.Printable(c.Table), result.Version)
	}
	return nil
}

func (c *putCmd) checkProducer() error {
	switch numbered := c.Sequence != 0 || c.To != nil; {
	case c.Producer == "" && numbered:
		return usagef("--sequence, --from and --to need --producer")
	case c.Producer != "" && !numbered:
		return usagef("--producer needs --sequence, or else --from and --to")
	case c.To == nil && c.ReadFrom != nil:
		return usagef("--read-from needs --from and --to")
	case c.To == nil:
		return nil
	}
	if err := rules.CheckStride(&tampv1.CommitRequest{Producer: c.Producer, Sequence: c.Sequence, Offsets: &tampv1.Offsets{From: *c.From, To: *c.To, ReadFrom: c.ReadFrom}}); err != nil {
		return usagef("%v", err)
	}
	return nil
}

// stride is how far the put takes its producer.
func (c *putCmd) stride() wire.Stride { return wire.StrideTo(*cmp.Or(c.To, &c.Sequence), c.From) }

// takesNoRows reports whether an empty input means something. A producer's uses up its number, so that the next can
// follow, and an empty replacement erases.
func (c *putCmd) takesNoRows() bool { return c.Producer != "" || c.Replace != "" }

type uploader func(worker.Store, *client.Ingest) ([]*tampv1.Run, error)

func (c *putCmd) put(ctx context.Context, out *console, conn *connection, result *putResult) error {
	askCtx, cancel := conn.Bound(ctx)
	defer cancel()
	table, err := conn.GetTable(askCtx, c.Table)
	if err != nil {
		return fmt.Errorf("nothing was added: %w", err)
	}
	if table.Spec.Format == parquet.Name {
		var input inputFacts
		ties := tiesOf(table.Spec)
		input.partitions.add(c.partition() != nil || ties.PartitionBy != "")
		input.windows.add(c.Window != nil || ties.WindowBy != "")
		return c.ingest(ctx, conn, table.Id, input, func(store worker.Store, ingest *client.Ingest) ([]*tampv1.Run, error) {
			runs, err := c.uploadParquet(ctx, conn, store, ingest)
			result.Rows = 0
			for _, run := range runs {
				for _, file := range run.Files {
					result.Rows += int(file.Rows)
				}
			}
			return runs, err
		}, result)
	}
	// The rows are read before there is a lease, which would not outlast a slow pipe.
	batch := newRowBatch(table.Spec)
	defer batch.sorter.Close()
	if err = c.readRows(ctx, out, batch); err == nil {
		err = batch.checkDeletes(ctx, conn)
	}
	if err != nil {
		return fmt.Errorf("nothing was added: %w", err)
	}
	result.Rows, result.Deletes = batch.rows, batch.deletes
	return c.ingest(ctx, conn, table.Id, batch.input, func(store worker.Store, ingest *client.Ingest) ([]*tampv1.Run, error) {
		return batch.upload(ctx, store, ingest)
	}, result)
}

// beginIngest opens the store first, so that missing keys cost no lease. The caller closes both.
func (c *connection) beginIngest(ctx context.Context, table string) (*s3store.Store, *client.Ingest, error) {
	store, err := openStore(c.Node)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := c.Bound(ctx)
	defer cancel()
	ingest, err := c.BeginIngest(ctx, table)
	if err != nil {
		store.Close()
		return nil, nil, err
	}
	return store, ingest, nil
}

func (c *putCmd) ingest(ctx context.Context, conn *connection, table uint64, input inputFacts, upload uploader, result *putResult) error {
	var read *tampv1.Replacement
	if c.Replace != "" {
		guard, err := readGuard(c.Replace)
		if err == nil {
			err = guard.check(input)
		}
		if err != nil {
			return fmt.Errorf("nothing was added: %w", err)
		}
		read = guard.replacement(input, c.Yes)
	}
	// A lease that was late can never commit, so another cannot double the rows.
	for try, races := 1, 0; ; try++ {
		declared, err := c.tryIngest(ctx, conn, table, read, upload, result)
		if declared && races < columnRaces {
			races++
		}
		if try-races == ingestTries || !client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_LATE) {
			return err
		}
	}
}

// A put that adds columns is also late whenever another writer has added others first, so it has this many more tries.
const columnRaces = 100

// A command gives up once so many leases in a row were late.
const ingestTries = 3

// tryIngest also reports whether the commit had new columns.
func (c *putCmd) tryIngest(ctx context.Context, conn *connection, table uint64, read *tampv1.Replacement, upload uploader, result *putResult) (bool, error) {
	store, ingest, err := conn.beginIngest(ctx, c.Table)
	if err != nil {
		return false, fmt.Errorf("nothing was added: %w", err)
	}
	defer store.Close()
	defer ingest.Close()
	err = c.uploadAndCommit(ctx, conn, store, ingest, table, read, upload, result)
	return ingest.Declares(), err
}

func (c *putCmd) uploadAndCommit(ctx context.Context, conn *connection, store worker.Store, ingest *client.Ingest, table uint64, read *tampv1.Replacement, upload uploader, result *putResult) error {
	if ingest.TableId != table {
		return fmt.Errorf("nothing was added: table %q was dropped meanwhile", c.Table)
	}
	runs, err := upload(store, ingest)
	if err != nil {
		return fmt.Errorf("nothing was added: %w", err)
	}
	if err := checkConsent(read, runs, ingest.GetTable().GetMergeRule() == tampv1.MergeRule_MERGE_RULE_NEWEST_WINS); err != nil {
		return err
	}
	if c.ReadFrom != nil {
		ingest.SetReadFrom(*c.ReadFrom)
	}
	commitCtx, cancel := conn.Bound(ctx)
	defer cancel()
	switch result.ReplacedCells = len(read.GetRead()); {
	case read == nil && c.To == nil:
		result.Version, err = ingest.CommitSequence(commitCtx, c.Producer, c.Sequence, runs...)
	case read == nil:
		result.Version, err = ingest.CommitOffsets(commitCtx, c.Producer, *c.From, *c.To, runs...)
	case c.To == nil:
		result.Version, err = ingest.ReplaceCellsSequence(commitCtx, read, c.Producer, c.Sequence, runs...)
	default:
		result.Version, err = ingest.ReplaceCellsOffsets(commitCtx, read, c.Producer, *c.From, *c.To, runs...)
	}
	if errors.Is(err, client.ErrUnknown) && c.Producer == "" {
		// The client's advice is about its own commit. A new put would be another ingest.
		return fmt.Errorf("the rows may or may not have been added: %s\nScan for them before you repeat this. With --producer and --sequence a repeat is always safe", trouble(err))
	}
	return err
}
