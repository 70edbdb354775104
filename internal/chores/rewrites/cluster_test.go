package rewrites_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	parquetgo "github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

var (
	cells = flag.Int("cells", 32, "how many cells, of about 50 MB, the benchmark's table has")
	rate  = flag.Int("ingests", 500, "how many ingests a second go on beside it")
)

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	os.Exit(m.Run())
}

type event struct {
	Time    int64   `parquet:"time,delta"`
	User    string  `parquet:"user,dict"`
	Path    string  `parquet:"path,dict"`
	Latency float64 `parquet:"latency"`
	Trace   int64   `parquet:"trace"`
}

const (
	tableName, erasedUser   = "events", "u3"
	runsPerCell, rowsPerRun = 10, 250_000
)

// A fixture is a Parquet table on a cluster of processes. Its old cells come before the window that is being written.
type fixture struct {
	*testing.B
	*local.Cluster
	store *s3store.Store
	spec  *tampv1.TableSpec
	// Each ingest into the live window has one row of the erased user, and one of another.
	begun, acknowledged atomic.Int64
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// encode returns a function that ingests a copy of some rows.
func (f *fixture) encode(rows []event) func(window int64) error {
	var data bytes.Buffer
	f.must(parquetgo.Write(&data, rows, parquetgo.Compression(&parquetgo.Zstd)))
	described, declared, err := parquet.Describe(f.spec, bytes.NewReader(data.Bytes()), int64(data.Len()))
	f.must(err)
	f.spec = declared
	return func(window int64) error {
		ingest, err := f.Client.BeginIngest(f.Context(), tableName)
		if err != nil {
			return err
		}
		defer ingest.Close()
		file, err := worker.NewTask(ingest.Lease.Lease, f.store, ingest).Upload(f.Context(), "0.parquet", bytes.NewReader(data.Bytes()), int64(data.Len()))
		if err != nil {
			return err
		}
		file.Rows, file.MinKey, file.MaxKey, file.ColumnDigest = described.Rows, described.MinKey, described.MaxKey, described.ColumnDigest
		_, err = ingest.Commit(f.Context(), &tampv1.Run{Window: window, Files: []*tampv1.File{file}})
		return err
	}
}

// fill returns how many rows of other users the old cells have. Users are skewed, and the erased one is in every file.
func (f *fixture) fill() (others int) {
	var ingests []func(int64) error
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	users := rand.NewZipf(random, 1.1, 20, 100_000)
	for range runsPerCell {
		rows := make([]event, rowsPerRun)
		for i := range rows {
			rows[i] = event{int64(i)*1000 + random.Int64N(1000), fmt.Sprint("u", users.Uint64()), fmt.Sprint("/page/", random.IntN(500)), random.ExpFloat64(), random.Int64()}
			if rows[i].User != erasedUser {
				others += *cells
			}
		}
		ingests = append(ingests, f.encode(rows))
	}
	_, err := f.Client.CreateTable(f.Context(), f.spec)
	f.must(err)
	f.setPaused(true)
	for window := range int64(*cells) {
		var group errgroup.Group
		for _, ingest := range ingests {
			group.Go(func() error { return ingest(window) })
		}
		f.must(group.Wait())
	}
	return others
}

func (f *fixture) setPaused(paused bool) {
	_, err := f.Client.AlterTable(f.Context(), &tampv1.AlterTableRequest{Table: tableName, MergingPaused: &paused})
	f.must(err)
}

// write ingests at a steady rate until ctx ends. Any verdict but a commit is an error.
func (f *fixture) write(ctx context.Context, ingest func(int64) error) error {
	var group errgroup.Group
	for due := time.Now(); ctx.Err() == nil; due = due.Add(time.Second / time.Duration(*rate)) {
		time.Sleep(time.Until(due))
		f.begun.Add(1)
		group.Go(func() error {
			defer f.acknowledged.Add(1)
			return ingest(int64(*cells))
		})
	}
	return group.Wait()
}

func (f *fixture) oldCells() (runs int, megabytes float64) {
	listing, err := f.Client.List(f.Context(), &tampv1.ListFilesRequest{Table: tableName, MaxWindow: new(int64(*cells - 1))})
	f.must(err)
	for _, run := range listing.GetRuns() {
		for _, file := range run.GetFiles() {
			megabytes += float64(file.GetBytes()) / 1e6
		}
	}
	return len(listing.GetRuns()), megabytes
}

// measure times work that takes all the old cells' rows, and the ingests beside it.
func (f *fixture) measure(name string, work func()) (seconds float64) {
	_, megabytes := f.oldCells()
	began, acknowledged := time.Now(), f.acknowledged.Load()
	work()
	seconds = time.Since(began).Seconds()
	table, err := f.Client.GetTable(f.Context(), tableName)
	f.must(err)
	f.ReportMetric(seconds, name+"-s")
	f.ReportMetric(megabytes, name+"-MB")
	f.ReportMetric(float64(f.acknowledged.Load()-acknowledged)/seconds, name+"-ingests/s")
	f.ReportMetric(float64(table.GetBacklogRuns()), name+"-backlog")
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", f.Workers[0].PID()))
	f.must(err)
	var peakKiB float64
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(line, &peakKiB)
	f.must(err)
	f.ReportMetric(peakKiB/1024, name+"-worker-MiB")
	return seconds
}

func (f *fixture) count() (erased, others int) {
	request := &tampv1.ListFilesRequest{Table: tableName}
	listing, err := f.Client.List(f.Context(), request)
	f.must(err)
	f.must(parquet.ScanListed(f.Context(), f.store, listing.GetTable().GetSpec(), listing.GetRuns(), &tampv1.ListFilesRequest{Where: "user = '" + erasedUser + "'"},
		func(*tampv1.Run, map[string]any) error {
			erased++
			return nil
		}))
	return erased, int(listing.GetTable().GetRows()) - erased
}

// erase returns how many ingests surely came before the deletion, and how many may have.
func (f *fixture) erase(user string) (surely, perhaps int64) {
	surely = f.acknowledged.Load()
	deletion, err := f.Client.DeleteRows(f.Context(), &tampv1.DeleteRowsRequest{Table: tableName, Where: &tampv1.Predicate{
		Operator: tampv1.Operator_OPERATOR_EQUAL, Column: "user", Values: []*tampv1.Value{{Value: &tampv1.Value_Text{Text: user}}},
	}})
	perhaps = f.begun.Load()
	f.must(err)
	_, err = f.Client.WaitForDeletion(f.Context(), tableName, deletion, nil)
	f.must(err)
	return surely, perhaps
}

// BenchmarkErasingAUser merges a table's old cells, and then deletes a user from the whole table, both beside a writer. Run it with -benchtime 1x.
func BenchmarkErasingAUser(b *testing.B) {
	cluster, err := local.Start(b.Context(), local.Config{Shards: 1, Workers: 1, WorkerArgs: []string{"--memory", "512MiB"}})
	f := &fixture{B: b, Cluster: cluster}
	f.must(err)
	defer cluster.Close()
	b.Setenv("AWS_ACCESS_KEY_ID", cluster.Credentials.AccessKey)
	b.Setenv("AWS_SECRET_ACCESS_KEY", cluster.Credentials.SecretKey)
	f.store, err = s3store.Open(cluster.Settings.GetStore())
	f.must(err)
	f.spec = &tampv1.TableSpec{Name: tableName, Format: parquet.Name, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["time"]}`}
	oldOthers, live := f.fill(), f.encode([]event{{User: erasedUser}, {User: "other"}})

	var writer errgroup.Group
	writing, stop := context.WithCancel(b.Context())
	defer stop()
	writer.Go(func() error { return f.write(writing, live) })
	merging := f.measure("merge", func() {
		f.setPaused(false)
		for runs, _ := f.oldCells(); runs > *cells; runs, _ = f.oldCells() {
			time.Sleep(50 * time.Millisecond)
		}
	})
	var before, after int64
	erasing := f.measure("erase", func() { before, after = f.erase(erasedUser) })
	f.measure("absent", func() { f.erase("u3 who is in no file") })
	stop()
	f.must(writer.Wait())
	b.ReportMetric(100*merging/erasing, "%-of-merge")

	all := f.acknowledged.Load()
	if erased, others := f.count(); int64(erased) < all-after || int64(erased) > all-before || int64(others-oldOthers) != all {
		b.Fatalf("of %d live ingests, %d to %d came before the deletion, and the table has %d rows of the user and %d new ones of others", all, before, after, erased, others-oldOthers)
	}
}
