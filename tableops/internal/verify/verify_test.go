package verify_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/tableops/internal/verify"
	"github.com/quarrystone/tamp/worker"
)

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	os.Exit(m.Run())
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func start(t testing.TB, config local.Config) verify.Config {
	config.StoreArgs = []string{"--no-sync"}
	cluster := must(local.Start(context.Background(), config))
	store := must(s3store.Open(cluster.Settings.Store, s3store.WithKeys(cluster.Credentials.AccessKey, cluster.Credentials.SecretKey)))
	t.Cleanup(func() {
		store.Close()
		must(0, cluster.Close())
	})
	return verify.Config{
		Client: cluster.Client, Store: store, Root: "tamp", Timeout: time.Minute,
		Found: func(f verify.Finding) { t.Errorf("a false alarm: %+v", f) },
	}
}

// upload writes so many runs of one row, and commits them unless it is to leave orphans.
func upload(ctx context.Context, c verify.Config, table string, window int64, n int, commit bool) {
	ingest := must(c.Client.BeginIngest(ctx, table))
	defer ingest.Close()
	writer := must(format.NewRunWriter(ctx, worker.NewTask(ingest.Lease.Lease, c.Store, ingest), sstable.Format))
	defer writer.Close()
	runs := make([]*tampv1.Run, n)
	for i := range runs {
		runs[i] = &tampv1.Run{Window: window, Files: must(writer.WriteRun([]format.Row{{Key: fmt.Append(nil, i), Value: []byte("v")}}))}
	}
	if commit {
		must(ingest.Commit(ctx, runs...))
	}
}

func TestNoFalseAlarmsWhileFilesComeAndGo(t *testing.T) {
	ctx := t.Context()
	c := start(t, local.Config{Nodes: 1, Shards: 2, Workers: 1, Settings: &tampv1.Settings{DeleteDelayMs: 1}})
	c.Formats = []format.Format{sstable.Format}
	tables := []string{"a", "b", "c"}
	var writers sync.WaitGroup
	var writing atomic.Int64
	for _, name := range tables {
		must(c.Client.CreateTable(ctx, &tampv1.TableSpec{Name: name, Format: sstable.Format.Name(), Policy: &tampv1.Policy{FanIn: 2}}))
		writing.Add(1)
		writers.Go(func() {
			defer writing.Add(-1)
			for i := range 60 {
				if upload(ctx, c, name, int64(i%3), 3, i%5 != 0); i%20 == 19 {
					must(c.Client.AlterTable(ctx, &tampv1.AlterTableRequest{Table: name, Drop: &tampv1.Cells{MaxWindow: new(int64(0))}}))
				}
			}
		})
	}
	defer writers.Wait()
	// It goes on until the collector has deleted all that the writers left.
	for busy, checks := true, 1; busy; checks++ {
		busy = writing.Load() > 0
		totals := must(verify.Run(ctx, c, tables, true))
		for _, table := range must(c.Client.ListTables(ctx, "")) {
			busy = busy || table.GetGarbageFiles() > 0
		}
		if !busy {
			if t.Logf("%d checks, the last of %+v", checks, totals); totals.Read == 0 {
				t.Error("nothing was read")
			}
		}
	}
}

func TestFindingsAreFoundOnEveryPage(t *testing.T) {
	ctx := t.Context()
	c := start(t, local.Config{Nodes: 1})
	must(c.Client.CreateTable(ctx, &tampv1.TableSpec{Name: "t", Format: sstable.Format.Name()}))
	upload(ctx, c, "t", 0, s3store.PageSize+5, true)
	lost := must(c.Client.List(ctx, &tampv1.ListFilesRequest{Table: "t"})).Runs[999].Files[0].Path
	must(0, c.Store.Delete(ctx, []string{lost})[lost])
	want := map[string]string{lost: verify.Missing, lost + " copy": verify.Unknown, "tamp/zz": verify.Unknown}
	for _, path := range []string{lost + " copy", "tamp/zz", "tamp/backups/x"} {
		must(0, c.Store.Put(ctx, path, strings.NewReader("x"), 1))
	}
	c.Found = func(f verify.Finding) {
		if want[f.Path] != f.Kind {
			t.Errorf("found %+v", f)
		}
		delete(want, f.Path)
	}
	if must(verify.Run(ctx, c, []string{"t", "dropped meanwhile"}, true)); len(want) > 0 {
		t.Errorf("missed %v", want)
	}
}

func BenchmarkVerify(b *testing.B) {
	for _, tables := range []int{2, 40} {
		c := start(b, local.Config{Nodes: 1})
		var names []string
		var writers sync.WaitGroup
		for i := range tables {
			name := fmt.Sprint(i)
			names = append(names, name)
			must(c.Client.CreateTable(b.Context(), &tampv1.TableSpec{Name: name, Format: sstable.Format.Name()}))
			writers.Go(func() { upload(b.Context(), c, name, 0, 500, true) })
		}
		writers.Wait()
		for depth, formats := range map[string][]format.Format{"sizes": nil, "contents": {sstable.Format}} {
			b.Run(fmt.Sprint(depth, "/", 500*tables), func(b *testing.B) {
				for c.Formats = formats; b.Loop(); {
					must(verify.Run(b.Context(), c, names, true))
				}
			})
		}
	}
}
