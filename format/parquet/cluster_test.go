package parquet_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"reflect"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	os.Exit(m.Run())
}

func TestAClusterMergesFilesAndTakesOnlyTheFirstTypeOfANewColumn(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster, err := local.Start(ctx, local.Config{Nodes: 1, Workers: 1})
	must(err)
	defer cluster.Close()
	store, err := s3store.Open(cluster.Settings.Store, s3store.WithKeys(cluster.Credentials.AccessKey, cluster.Credentials.SecretKey))
	must(err)
	c, spec := cluster.Client, newTable("k").spec
	spec.Policy.FanIn = 3
	_, err = c.CreateTable(ctx, spec)
	must(err)

	// Every writer has its lease, and so its view of the table, before any declares a column.
	var ingests [4]*client.Ingest
	for i := range ingests {
		ingests[i], err = c.BeginIngest(ctx, "t")
		must(err)
		defer ingests[i].Close()
	}
	for i, data := range [][]byte{
		fileOf(t, base{2, 20}), fileOf(t, withNote[string]{1, new("one"), 10}), fileOf(t, withNote[bool]{}), fileOf(t, base{0, 0}),
	} {
		file, err := parquet.Upload(ctx, c, store, ingests[i], "0.parquet", bytes.NewReader(data), int64(len(data)))
		if i == 2 {
			if err == nil || !strings.Contains(err.Error(), `"note" is bool`) {
				t.Fatalf("got %v", err)
			}
			continue
		}
		must(err)
		_, err = ingests[i].Commit(ctx, &tampv1.Run{Files: []*tampv1.File{file}})
		must(err)
	}

	_, err = parquet.CreateTable(ctx, c, spec)
	must(err)
	otherOrder, otherPolicy := newTable("v").spec, newTable("k").spec
	otherOrder.Policy, otherPolicy.Policy.FanIn = spec.Policy, 7
	for _, other := range []*tampv1.TableSpec{otherOrder, otherPolicy} {
		if _, err := parquet.CreateTable(ctx, c, other); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_EXISTS) {
			t.Fatalf("creating %v: %v", other, err)
		}
	}

	checkUploadBesideUndeclaredFiles(ctx, t, c, store)
	checkUploadOfAFileThatChanges(ctx, t, c, store)
	checkUploadToADroppedTable(ctx, t, c, store)

	var listing *tampv1.Listing
	for ; len(listing.GetRuns()) != 1; time.Sleep(10 * time.Millisecond) {
		listing, err = c.List(ctx, &tampv1.ListFilesRequest{Table: "t"})
		must(err)
	}
	file := listing.Runs[0].Files[0]
	body, err := store.Get(ctx, file.Path, 0, int64(file.Bytes))
	must(err)
	data, err := io.ReadAll(body)
	must(err)
	want := []withNote[string]{{0, nil, 0}, {1, new("one"), 10}, {2, nil, 20}}
	if got := rowsOf[withNote[string]](t, data); !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v", got)
	}
}

// checkUploadBesideUndeclaredFiles starts from a table as an import leaves it that did not check the store.
func checkUploadBesideUndeclaredFiles(ctx context.Context, t *testing.T, c *client.Client, store worker.Store) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	spec := newTable("k").spec
	spec.Name = "undeclared"
	_, err := c.CreateTable(ctx, spec)
	must(err)
	first, err := c.BeginIngest(ctx, spec.Name)
	must(err)
	defer first.Close()
	older, newer := fileOf(t, withNote[string]{1, new("one"), 10}), fileOf(t, base{2, 20})
	file, _, err := parquet.Describe(spec, bytes.NewReader(older), int64(len(older)))
	must(err)
	stored, err := worker.NewTask(first.Lease.Lease, store, first).Upload(ctx, "0.parquet", bytes.NewReader(older), int64(len(older)))
	must(err)
	file.Path = stored.Path
	_, err = first.Commit(ctx, &tampv1.Run{Files: []*tampv1.File{file}})
	must(err)

	second, err := c.BeginIngest(ctx, spec.Name)
	must(err)
	defer second.Close()
	file, err = parquet.Upload(ctx, c, store, second, "0.parquet", bytes.NewReader(newer), int64(len(newer)))
	must(err)
	_, err = second.Commit(ctx, &tampv1.Run{Files: []*tampv1.File{file}})
	must(err)
	table, err := c.GetTable(ctx, spec.Name)
	must(err)
	if options := table.GetSpec().GetFormatOptions(); !strings.Contains(options, `"note"`) {
		t.Errorf("the options are %s, which hides a column of the older file", options)
	}
}

// changingFile has its second bytes once it has been read so many times.
type changingFile struct {
	first, second []byte
	reads         atomic.Int64
}

func (f *changingFile) ReadAt(p []byte, at int64) (int, error) {
	if f.reads.Add(-1) < 0 {
		return bytes.NewReader(f.second).ReadAt(p, at)
	}
	return bytes.NewReader(f.first).ReadAt(p, at)
}

func checkUploadOfAFileThatChanges(ctx context.Context, t *testing.T, c *client.Client, store worker.Store) {
	ingest, err := c.BeginIngest(ctx, "t")
	if err != nil {
		t.Fatal(err)
	}
	defer ingest.Close()
	first, second := fileOf(t, base{2, 20}), fileOf(t, base{2, 21})
	for reads := int64(1); ; reads++ {
		file := &changingFile{first: first, second: second}
		file.reads.Store(reads)
		_, err := parquet.Upload(ctx, c, store, ingest, strconv.FormatInt(reads, 10), file, int64(len(first)))
		changed := file.reads.Load() < 0
		if changed == (err == nil) {
			t.Fatalf("a file that changes after %d reads (changed: %v) gave %v", reads, changed, err)
		}
		if !changed {
			return
		}
	}
}

func checkUploadToADroppedTable(ctx context.Context, t *testing.T, c *client.Client, store worker.Store) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	spec := newTable("k").spec
	spec.Name = "remade"
	dropped, err := c.CreateTable(ctx, spec)
	must(err)
	ingest, err := c.BeginIngest(ctx, spec.Name)
	must(err)
	defer ingest.Close()
	must(c.DropTable(ctx, spec.Name, dropped.GetId()))
	_, err = c.CreateTable(ctx, spec)
	must(err)
	data := fileOf(t, base{2, 20})
	_, err = parquet.Upload(ctx, c, store, ingest, "0.parquet", bytes.NewReader(data), int64(len(data)))
	must(err)
	table, err := c.GetTable(ctx, spec.Name)
	must(err)
	if options := table.GetSpec().GetFormatOptions(); options != spec.GetFormatOptions() {
		t.Errorf("an ingest into the dropped table gave the new one the options %s", options)
	}
}
