package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/cli/rowfile"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

type putCmd struct {
	tableArg
	Files []string `arg:"" optional:"" name:"file" help:"Files of rows, oldest first. The default, or -, is standard input."`

	Key       string `placeholder:"FIELD" commandLineOnly:"" help:"Take the key from this field of your own. The value is then the whole record, as JSON."`
	Value     string `placeholder:"FIELD" commandLineOnly:"" help:"With --key: take the value from this field alone."`
	Delete    bool   `commandLineOnly:"" help:"Delete every key in the input."`
	Partition string `placeholder:"LABEL" commandLineOnly:"" help:"The partition of rows that name none. Always put a key in the same partition and window."`
	Window    int64  `placeholder:"N" commandLineOnly:"" help:"The window of rows that name none, such as the start of their hour in Unix seconds."`
	Producer  string `placeholder:"NAME" and:"producer" commandLineOnly:"" help:"With --sequence, makes a repeat of this put add nothing."`
	Sequence  uint64 `placeholder:"N" and:"producer" commandLineOnly:"" help:"1 for the producer's first put to the table, then 2, and so on."`
	connectFlags
	jsonFlag
}

func (*putCmd) Help() string {
	return `Rows are JSON objects, or CSV under a heading, with the fields key and value, and optionally delete, partition and window:

	echo '{"key": "a", "value": "1"}' | tamp put events
	echo '{"key": "a", "delete": true}' | tamp put events
	tamp put users users.csv --key id

A Parquet table takes Parquet files that are sorted by its columns:

	tamp put logs monday.parquet tuesday.parquet`
}

type putResult struct {
	Rows    int    `json:"rows"`
	Deletes int    `json:"deletes"`
	Version uint64 `json:"version,omitempty"`
	// Duplicate means that this producer and sequence were committed before, so nothing was added.
	Duplicate bool `json:"duplicate"`
}

func (c *putCmd) Run(ctx context.Context, out *console) error {
	if c.Value != "" && c.Key == "" {
		return usagef("--value needs --key, to name the key's field too")
	}
	var result putResult
	err := c.stream(ctx, func(conn *connection) error {
		upload, err := c.prepare(ctx, out, conn, &result)
		if err != nil {
			return fmt.Errorf("nothing was added: %w", err)
		}
		return c.ingest(ctx, conn, upload, &result)
	})
	if client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_DUPLICATE) {
		result, err = putResult{Duplicate: true}, nil
	}
	switch {
	case err != nil:
		return err
	case c.JSON:
		return printJSON(out.stdout, result)
	case result.Duplicate:
		fmt.Fprintf(out.stdout, "Sequence %d of %s was committed before, so nothing was added.\n", c.Sequence, printable(c.Producer))
	default:
		what := plural(result.Rows, "row")
		if result.Deletes > 0 {
			what += " (" + plural(result.Deletes, "delete") + ")"
		}
		fmt.Fprintf(out.stdout, "Committed %s to %s, at version %d.\n", what, printable(c.Table), result.Version)
	}
	return nil
}

type uploader func(worker.Store, *client.Ingest) ([]*tampv1.Run, error)

// prepare reads rows before there is a lease, which would not outlast a slow pipe.
func (c *putCmd) prepare(ctx context.Context, out *console, conn *connection, result *putResult) (uploader, error) {
	askCtx, cancel := conn.bound(ctx)
	defer cancel()
	table, err := conn.GetTable(askCtx, c.Table)
	if err != nil {
		return nil, err
	}
	if table.Spec.Format == parquet.Name {
		return func(store worker.Store, ingest *client.Ingest) ([]*tampv1.Run, error) {
			runs, err := c.uploadParquet(ctx, conn, store, ingest)
			for _, run := range runs {
				result.Rows += int(run.Files[0].Rows)
			}
			return runs, err
		}, nil
	}
	rows, err := c.readRows(ctx, out)
	result.Rows = len(rows)
	for _, row := range rows {
		if row.Delete {
			result.Deletes++
		}
	}
	return func(store worker.Store, ingest *client.Ingest) ([]*tampv1.Run, error) {
		return uploadRuns(ctx, store, ingest, rows)
	}, err
}

func (c *putCmd) readRows(ctx context.Context, out *console) ([]rowfile.Row, error) {
	options := rowfile.Options{KeyField: c.Key, ValueField: c.Value, Partition: c.Partition, Window: c.Window, Delete: c.Delete}
	if len(c.Files) == 0 {
		if isTerminal(out.stdin) {
			fmt.Fprintln(out.stderr, `Type rows such as {"key": "a", "value": "1"}, then Ctrl-D.`)
		}
		c.Files = []string{"-"}
	}
	var rows []rowfile.Row
	for _, name := range c.Files {
		more, err := readRowFile(ctx, name, out.stdin, options)
		if err != nil && strings.HasSuffix(name, ".parquet") {
			return nil, fmt.Errorf("%w\nTable %q is not a Parquet table; make one with \"tamp table create --format parquet\"", err, c.Table)
		} else if err != nil {
			return nil, err
		}
		rows = append(rows, more...)
	}
	if len(rows) == 0 {
		return nil, errors.New("the input has no rows")
	}
	return rows, nil
}

func readRowFile(ctx context.Context, name string, input io.Reader, options rowfile.Options) ([]rowfile.Row, error) {
	if name == "-" {
		name = "standard input"
	} else {
		file, err := os.Open(name)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	// A read from a terminal or a pipe cannot be cancelled, so Ctrl-C leaves it behind.
	var rows []rowfile.Row
	done := make(chan error, 1)
	go func() {
		var err error
		rows, err = rowfile.Read(input, options)
		done <- err
	}()
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case err := <-done:
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		return rows, nil
	}
}

// beginIngest opens the store first, so that missing keys cost no lease. The caller closes both.
func (c *connection) beginIngest(ctx context.Context, table string) (*s3store.Store, *client.Ingest, error) {
	store, err := openStore(c.node)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := c.bound(ctx)
	defer cancel()
	ingest, err := c.BeginIngest(ctx, table)
	if err != nil {
		store.Close()
		return nil, nil, err
	}
	return store, ingest, nil
}

func (c *putCmd) ingest(ctx context.Context, conn *connection, upload uploader, result *putResult) error {
	store, ingest, err := conn.beginIngest(ctx, c.Table)
	if err != nil {
		return fmt.Errorf("nothing was added: %w", err)
	}
	defer store.Close()
	defer ingest.Close()
	runs, err := upload(store, ingest)
	if err != nil {
		return fmt.Errorf("nothing was added: %w", err)
	}
	commitCtx, cancel := conn.bound(ctx)
	defer cancel()
	result.Version, err = ingest.CommitSequence(commitCtx, c.Producer, c.Sequence, runs...)
	if errors.Is(err, client.ErrUnknown) && c.Producer == "" {
		// The client's advice is about its own commit. A new put would be another ingest.
		return fmt.Errorf("the rows may or may not have been added: %s\nScan for them before you repeat this. With --producer and --sequence a repeat is always safe", trouble(err))
	}
	return err
}

// uploadRuns writes one run for each cell that has rows.
func uploadRuns(ctx context.Context, store worker.Store, ingest *client.Ingest, rows []rowfile.Row) ([]*tampv1.Run, error) {
	type cell struct {
		partition string
		window    int64
	}
	cells := map[cell][]format.Row{}
	for _, row := range rows {
		if row.Delete && ingest.Table.MergeRule == tampv1.MergeRule_MERGE_RULE_APPEND_ONLY {
			return nil, fmt.Errorf("table %q is append only, and the input deletes the key %q", ingest.Table.Name, row.Key)
		}
		at := cell{row.Partition, row.Window}
		cells[at] = append(cells[at], format.Row{Key: row.Key, Value: row.Value, Deleted: row.Delete})
	}
	f, err := formatOf(ingest.Table)
	if err != nil {
		return nil, err
	}
	writer, err := format.NewRunWriter(ctx, worker.NewTask(ingest.Lease.Lease, store, ingest), f)
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	var runs []*tampv1.Run
	for _, at := range slices.SortedFunc(maps.Keys(cells), func(a, b cell) int {
		return cmp.Or(cmp.Compare(a.partition, b.partition), cmp.Compare(a.window, b.window))
	}) {
		files, err := writer.WriteRun(cells[at])
		if err != nil {
			return nil, err
		}
		runs = append(runs, &tampv1.Run{Partition: at.partition, Window: at.window, Files: files})
	}
	return runs, nil
}
