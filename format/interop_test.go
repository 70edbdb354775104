//go:build interop

package format_test

import (
	"bytes"
	"context"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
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

func TestAClusterOnMinIOMergesInPartsAndLeavesOnlyLiveFiles(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	config := storetest.StartMinIO(t).Store
	cluster, err := local.Start(ctx, local.Config{
		MetadataOnly: true, // So that it starts no store of its own.
		Workers:      1, Settings: &tampv1.Settings{Store: config, DeleteDelayMs: 1000},
		Credentials: local.Credentials{AccessKey: storetest.AccessKey, SecretKey: storetest.SecretKey},
	})
	must(err)
	defer cluster.Close()
	store, err := s3store.Open(config, s3store.WithKeys(storetest.AccessKey, storetest.SecretKey))
	must(err)
	c := cluster.Client
	_, err = c.CreateTable(ctx, &tampv1.TableSpec{Name: "t", Format: sstable.Name})
	must(err)

	// A writer dies with one file uploaded and another begun.
	dead, err := c.BeginIngest(ctx, "t")
	must(err)
	must(store.Put(ctx, dead.Path("whole"), strings.NewReader("x"), 1))
	core, err := minio.NewCore(strings.TrimPrefix(config.Endpoint, "http://"),
		&minio.Options{Creds: credentials.NewStaticV4(storetest.AccessKey, storetest.SecretKey, ""), Region: config.Region})
	must(err)
	_, err = core.NewMultipartUpload(ctx, config.Bucket, dead.Path("begun"), minio.PutObjectOptions{})
	must(err)
	dead.Close()

	var want []format.Row
	for i := range 10 {
		ingest, err := c.BeginIngest(ctx, "t")
		must(err)
		w, err := format.NewRunWriter(ctx, worker.NewTask(ingest.Lease.Lease, store, ingest), sstable.Format)
		must(err)
		rows := numbered(i, 10, 4000, 1000)
		files, err := w.WriteRun(rows)
		must(err)
		_, err = ingest.Commit(ctx, &tampv1.Run{Files: files})
		must(err)
		want = append(want, rows...)
	}
	slices.SortFunc(want, func(a, b format.Row) int { return bytes.Compare(a.Key, b.Key) })

	var listing *tampv1.Listing
	for ; ; time.Sleep(100 * time.Millisecond) {
		listing, err = c.List(ctx, &tampv1.ListFilesRequest{Table: "t"})
		must(err)
		objects, err := store.List(ctx, path.Dir(listing.Runs[0].Files[0].Path)+"/", "")
		must(err)
		uploads, err := store.ListMultiparts(ctx, "")
		must(err)
		if len(listing.Runs) == 1 && len(objects) == 1 && len(uploads) == 0 {
			break
		}
	}
	info, err := core.StatObject(ctx, config.Bucket, listing.Runs[0].Files[0].Path, minio.StatObjectOptions{})
	if must(err); !strings.HasSuffix(info.ETag, "-2") {
		t.Errorf("the output's ETag is %s, not that of two parts", info.ETag)
	}
	must(format.Scan(ctx, store, sstable.Format, listing.Table.Spec, listing.Runs, func(_ *tampv1.Run, row *format.Row) error {
		if len(want) == 0 || !bytes.Equal(row.Key, want[0].Key) || !bytes.Equal(row.Value, want[0].Value) {
			t.Fatalf("key %q is wrong, with %d rows to go", row.Key, len(want))
		}
		want = want[1:]
		return nil
	}))
	if len(want) > 0 {
		t.Fatalf("%d rows are missing", len(want))
	}
}
