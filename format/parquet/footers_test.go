package parquet_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	parquetgo "github.com/parquet-go/parquet-go"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	"github.com/quarrystone/tamp/worker"
)

type watchedFile struct {
	io.ReaderAt
	read func()
}

func (f watchedFile) ReadAt(p []byte, at int64) (int, error) {
	f.read()
	return f.ReaderAt.ReadAt(p, at)
}

func wideFile(t *testing.T, columns int) []byte {
	group, row := parquetgo.Group{}, map[string]any{}
	for i := range columns {
		group[fmt.Sprint("c", i)], row[fmt.Sprint("c", i)] = parquetgo.Int(64), int64(i)
	}
	var file bytes.Buffer
	if err := parquetgo.Write(&file, []any{row}, parquetgo.NewSchema("wide", group)); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

// The footers of 100 files of 1,000 columns take about 70 MB.
func TestAJobThatWaitsForMemoryHasOpenedOnlyAFewWideFiles(t *testing.T) {
	const files = 20
	tb, grant, data := newTable("c0"), scripted.Grant(1), wideFile(t, 500)
	var opened atomic.Int32
	var runs [][]format.Input
	for i := range files {
		tb.mustIngest(t, data)
		file := watchedFile{bytes.NewReader(data), sync.OnceFunc(func() { opened.Add(1) })}
		runs = append(runs, []format.Input{{File: tb.runs[i].Files[0], Data: io.NewSectionReader(file, 0, int64(len(data)))}})
	}
	grant.Lease.Table, grant.Lease.Job.Inputs = tb.spec, tb.runs
	codec, err := parquet.Format.Codec(tb.spec)
	if err != nil {
		t.Fatal(err)
	}
	afterAnotherJob := worker.MergerFunc(func(ctx context.Context, task *worker.Task) (worker.Result, error) {
		release, err := task.ReserveMemory(ctx, task.MemoryLimit())
		if err != nil {
			return worker.Result{}, err
		}
		time.AfterFunc(time.Millisecond, func() {
			defer release()
			if opened.Load() > files/4 {
				t.Errorf("with no memory, the job opened %d files", opened.Load())
			}
		})
		return codec.(format.FileMerger).MergeFiles(ctx, task, runs)
	})
	synctest.Test(t, func(t *testing.T) {
		if calls := answerTo(t, tb.store, grant, afterAnotherJob); len(calls) == 0 || calls[0].GetCommit() == nil {
			t.Errorf("got %.200v, want a commit", calls)
		}
	})
}
