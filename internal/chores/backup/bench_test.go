package backup_test

import (
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// BenchmarkBackupAndRestore backs up, exports and restores a catalog of b.N thousand files, on three nodes.
// The files themselves are never uploaded, so the restore leaves out the comparison with the store.
func BenchmarkBackupAndRestore(b *testing.B) {
	r := start(b, local.Config{})
	_, err := r.Client.CreateTable(r.ctx, &tampv1.TableSpec{Name: "t", Format: "f", Policy: &tampv1.Policy{MaxBacklogRuns: 1 << 40}})
	must(b, err)
	ingest := func(files int) time.Duration {
		start := time.Now()
		in, err := r.Client.BeginIngest(r.ctx, "t")
		must(b, err)
		runs := make([]*tampv1.Run, files)
		for i := range runs {
			key := fmt.Appendf(nil, "%016d", i)
			runs[i] = &tampv1.Run{Files: []*tampv1.File{{Path: fmt.Sprint(in.Prefix, i, ".sst"), Bytes: 1 << 20, Rows: 1000, MinKey: key, MaxKey: key, Digest: new(uint64)}}}
		}
		_, err = in.Commit(r.ctx, runs...)
		must(b, err)
		return time.Since(start)
	}
	for range b.N {
		ingest(1000)
	}
	timed := func(what string, do func() error) {
		start := time.Now()
		must(b, do())
		b.ReportMetric(time.Since(start).Seconds(), what+"-s")
	}
	var id string
	timed("backup", func() error {
		made := make(chan error, 1)
		go func() {
			var err error
			id, err = r.Client.CreateBackup(r.ctx)
			made <- err
		}()
		var slowest time.Duration
		for len(made) == 0 {
			slowest = max(slowest, ingest(1))
		}
		b.ReportMetric(float64(slowest.Milliseconds()), "slowest-ingest-ms")
		return <-made
	})
	b.ReportMetric(float64(r.backups()[0].Bytes)/1e6, "MB")
	timed("export", func() error { return cli.Run(r.ctx, []string{"export", "--backup", id}, nil, io.Discard, io.Discard) })
	for _, node := range r.Nodes {
		node.Kill()
		must(b, os.RemoveAll(node.DataDir))
	}
	for _, node := range r.Nodes {
		must(b, node.Start(r.ctx))
	}
	fresh, err := client.New(client.Config{Addresses: r.Addresses()})
	must(b, err)
	defer fresh.Close()
	timed("restore", func() error {
		if _, err := fresh.Init(r.ctx, client.InitOptions{Restore: id, Settings: r.Settings}); err != nil {
			return err
		}
		_, err := fresh.GetTable(r.ctx, "t")
		return err
	})
}
