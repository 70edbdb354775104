package ageing

import (
	"bytes"
	"context"
	"fmt"
	"math/bits"
	"strings"
	"time"

	parquetgo "github.com/parquet-go/parquet-go"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/core/predicate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// ParquetKinds are those of the tables that a real cluster gets.
var ParquetKinds = []Kind{{Tied: true}, {Tied: true, NewestWins: true}, {Tied: true, Downsamples: true}, {Tied: true, NewestWins: true, Downsamples: true}}

// A ParquetTable is a Table in a real cluster. Its client must declare parquet.TiedCells.
type ParquetTable struct {
	Client *client.Client
	Store  worker.Store
	Name   string

	followed *tampv1.ListFilesRequest
	follower *client.Follower
}

// A sample has a bit for the serial of each Row that it stands for, so a sum shows which it has counted.
type sample struct {
	Tenant  string `parquet:"tenant"`
	Series  int64  `parquet:"series"`
	Time    int64  `parquet:"at,timestamp(millisecond)"`
	User    int64  `parquet:"owner"`
	Serials int64  `parquet:"serials"`
}

// Create makes the table. Its files are so small that the larger cells merge in parts.
func (t *ParquetTable) Create(ctx context.Context, kind Kind) (*tampv1.Table, error) {
	var options columns.Options
	options.SortBy, options.NewestWins = []string{"series", "at"}, kind.NewestWins
	options.Ties = columns.Ties{PartitionBy: "tenant", WindowBy: "at", WindowSeconds: Window}
	spec := &tampv1.TableSpec{
		Name: t.Name, Format: parquet.Name, FormatOptions: options.String(),
		Policy: &tampv1.Policy{FanIn: 4, QuietMs: 500, TargetFileBytes: 2 << 10, FullRunBytes: 8 << 10},
	}
	if !kind.NewestWins {
		spec.MergeRule = tampv1.MergeRule_MERGE_RULE_APPEND_ONLY
	}
	var file bytes.Buffer
	_ = parquetgo.Write(&file, []sample{{}}) // Otherwise it cannot be described.
	_, spec, err := parquet.Describe(spec, bytes.NewReader(file.Bytes()), int64(file.Len()))
	if err != nil {
		return nil, err
	}
	table, err := parquet.CreateTable(ctx, t.Client, spec)
	if err == nil {
		_, err = t.Client.DeclareSchema(ctx, &tampv1.DeclareSchemaRequest{Table: t.Name, Bounds: &tampv1.ColumnNames{Names: []string{"owner"}}})
	}
	return table, err
}

// definite makes a RefusedError of the errors that no fault explains.
func definite(err error) error {
	if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST) || client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) ||
		client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_INVALID) || client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_CONFLICT) {
		return RefusedError{err.Error()}
	}
	return err
}

// Now implements Table, as do the methods that follow.
func (*ParquetTable) Now() time.Time { return time.Now() }

func (*ParquetTable) Rest(ctx context.Context) bool {
	time.Sleep(50 * time.Millisecond)
	return ctx.Err() == nil
}

func (t *ParquetTable) Get(ctx context.Context) (*tampv1.Table, error) {
	return t.Client.GetTable(ctx, t.Name)
}

func (t *ParquetTable) Alter(ctx context.Context, req *tampv1.AlterTableRequest) error {
	_, err := t.Client.AlterTable(ctx, req)
	return definite(err)
}

func (t *ParquetTable) Commit(ctx context.Context, sequence uint64, rows []Row, replaced *tampv1.Replacement) error {
	ingest, err := t.Client.BeginIngest(ctx, t.Name)
	if err != nil {
		return err
	}
	defer ingest.Close()
	runs, err := t.upload(ctx, ingest, rows)
	switch {
	case err != nil:
		return err
	case replaced == nil:
		_, err = ingest.CommitSequence(ctx, Producer, sequence, runs...)
	default:
		_, err = ingest.ReplaceCellsSequence(ctx, replaced, Producer, sequence, runs...)
	}
	if client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_DUPLICATE) || client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_SEQUENCE_USED) {
		return nil
	}
	return definite(err)
}

func (t *ParquetTable) upload(ctx context.Context, ingest *client.Ingest, rows []Row) ([]*tampv1.Run, error) {
	_ = ingest.Location() // An upload asks for it, but a replacement by no rows has none.
	samples := make([]sample, len(rows))
	for i, r := range rows {
		samples[i] = sample{r.Partition, int64(r.Series), r.Time * 1000, int64(r.User), 1 << r.Serial}
	}
	var file bytes.Buffer
	if err := parquetgo.Write(&file, samples); err != nil || len(rows) == 0 {
		return nil, err
	}
	return parquet.UploadRuns(ctx, t.Client, t.Store, ingest, parquet.Place{}, "0", bytes.NewReader(file.Bytes()), int64(file.Len()))
}

// filter returns nil for a choice that is only of cells.
func (c Choice) filter() *tampv1.Predicate {
	var tests []string
	if c.Series != nil {
		tests = append(tests, fmt.Sprint("series = ", *c.Series))
	}
	if c.User != nil {
		tests = append(tests, fmt.Sprint("owner = ", *c.User))
	}
	if c.Until != 0 {
		text := func(seconds int64) string { return time.Unix(seconds, 0).UTC().Format(time.RFC3339) }
		tests = append(tests, fmt.Sprintf("at >= '%s' AND at < '%s'", text(c.From), text(c.Until)))
	}
	if len(tests) == 0 {
		return nil
	}
	filter, err := predicate.Parse(strings.Join(tests, " AND "))
	if err != nil {
		panic(err)
	}
	return filter
}

func (t *ParquetTable) Scan(ctx context.Context, q Query) (*tampv1.Listing, []Row, error) {
	request := &tampv1.ListFilesRequest{
		Table: t.Name, Partition: q.Cells.Partition, MinWindow: q.Cells.MinWindow, MaxWindow: q.Cells.MaxWindow,
		FiltersRows: !q.WholeCells, Filter: q.filter(), Backup: q.Backup,
	}
	listing, done, err := t.list(ctx, request, q.Follow)
	if err != nil {
		return nil, nil, definite(err)
	}
	defer done()
	var rows []Row
	err = parquet.ScanListed(ctx, t.Store, listing.Table.Spec, listing.Runs, request, func(cell *tampv1.Run, values map[string]any) error {
		number := func(column string) int64 {
			n, _ := values[column].(int64)
			return n
		}
		at, err := time.Parse(time.RFC3339, fmt.Sprint(values["at"]))
		r := Row{Partition: cell.Partition, Time: at.Unix(), Series: int(number("series")), User: int(number("owner"))}
		if err != nil || number("serials") == 0 || values["tenant"] != cell.Partition || r.Window() < cell.Window || r.Window() > cell.LastWindow() {
			return violation("%v is in the cell of partition %q and the windows from %d to %d", values, cell.Partition, cell.Window, cell.LastWindow())
		}
		for serials := uint64(number("serials")); serials != 0; serials &= serials - 1 {
			r.Serial = bits.TrailingZeros64(serials)
			rows = append(rows, r)
		}
		return nil
	})
	return listing, rows, err
}

func (t *ParquetTable) list(ctx context.Context, request *tampv1.ListFilesRequest, follow bool) (_ *tampv1.Listing, done func(), _ error) {
	if !follow {
		snapshot, err := t.Client.Snapshot(ctx, request)
		if err != nil {
			return nil, nil, err
		}
		return &tampv1.Listing{Table: snapshot.Table, Runs: snapshot.Runs}, snapshot.Close, nil
	}
	if !proto.Equal(request, t.followed) {
		t.followed, t.follower = request, t.Client.Follow(request)
	}
	listing, err := t.follower.Current(ctx)
	return listing, func() {}, err
}

func (t *ParquetTable) Delete(ctx context.Context, seen *tampv1.Table, request uint64, rows Choice) error {
	deletion := &tampv1.DeleteRowsRequest{
		Table: t.Name, Id: seen.Id, LastDeletion: seen.LastDeletion, Request: request, Cells: rows.Cells, Where: rows.filter(),
	}
	_, err := t.Client.DeleteRows(ctx, deletion)
	if refusedFor(definite(err), repeatsALostRemoval) {
		deletion.LaterRowsToo = true
		_, err = t.Client.DeleteRows(ctx, deletion)
	}
	return definite(err)
}

func (t *ParquetTable) CancelDeletion(ctx context.Context, request uint64) error {
	_, err := t.Client.CancelDeletion(ctx, t.Name, &tampv1.Deletion{Request: request})
	return definite(err)
}

func (t *ParquetTable) Deletions(ctx context.Context) ([]*tampv1.Deletion, error) {
	list, err := t.Client.ListDeletions(ctx, &tampv1.ListDeletionsRequest{Table: t.Name})
	return list.GetDeletions(), err
}
