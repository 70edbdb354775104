package samples

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

var (
	fileBytes = flag.Float64("file-bytes", 2e6, "about the size of each of BenchmarkMerges' files")
	late      = flag.Float64("late", 0.0001, "the share of their rows that are late")
)

func cpuNanoseconds() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkMerges merges a cell's ten files of 2 MB in memory, for profiles of the merge alone. Growth is the outputs' size over
// the inputs'.
func BenchmarkMerges(b *testing.B) {
	for _, name := range []string{
		"sstable/time/append", "sstable/series/newest", "sstable/series/append",
		"parquet/time/append", "parquet/time/newest", "parquet/series/newest", "parquet/tenant/append",
	} {
		kind, _ := ParseKind(name)
		b.Run(strings.ReplaceAll(name, "/", "-"), func(b *testing.B) {
			cell, store, job := NewCell(kind, 1, *fileBytes, *late), memstore.New(), &tampv1.Job{}
			var in, rows, out uint64
			var written int64
			for i := range 10 {
				files, cpu := upload(b, cell, worker.NewTask(&tampv1.Lease{Table: cell.Spec("t"), Prefix: fmt.Sprint(i, "-")}, store, nil))
				job.Inputs, in, rows, written = append(job.Inputs, &tampv1.Run{Files: files}), in+files[0].Bytes, rows+files[0].Rows, written+cpu
			}
			merger, budget := format.Merger(sstable.Format), worker.NewBudget(4<<30)
			if kind.Format == Parquet {
				merger = format.Merger(parquet.Format)
			}
			merge := func() {
				result, err := merger.Merge(b.Context(), budget.Within(worker.NewTask(&tampv1.Lease{Table: cell.Spec("t"), Job: job}, store, nil)))
				if err != nil {
					b.Fatal(err)
				}
				out = result.Files[0].Bytes
			}
			merge() // A worker's first job is read back.
			began := cpuNanoseconds()
			for b.Loop() {
				merge()
			}
			cpu := float64(cpuNanoseconds()-began) / float64(b.N)
			b.ReportMetric(cpu/float64(in), "cpu-s/GB")
			b.ReportMetric(cpu/float64(rows), "cpu-ns/row")
			b.ReportMetric(float64(written)/float64(rows), "writer-ns/row")
			b.ReportMetric(float64(in)/float64(rows), "B/row")
			b.ReportMetric(float64(out)/float64(in), "growth")
		})
	}
}

// upload stores a cell's next file, and returns the nanoseconds of CPU that Tamp's writer took.
func upload(b *testing.B, cell *Cell, task *worker.Task) (files []*tampv1.File, cpu int64) {
	var err error
	began := cpuNanoseconds()
	if cell.Format == Sstable {
		files, err = cell.uploadSstable(b.Context(), task)
	} else if data, encodeErr := cell.encodeParquet(cell.nextFile()); encodeErr != nil {
		err = encodeErr
	} else {
		began = cpuNanoseconds()
		files, err = uploadParquet(b.Context(), task, bytes.NewReader(data))
	}
	if err != nil {
		b.Fatal(err)
	}
	return files, cpuNanoseconds() - began
}

func uploadParquet(ctx context.Context, task *worker.Task, data *bytes.Reader) ([]*tampv1.File, error) {
	w, err := parquet.NewWriter(task.Table, task)
	if err == nil {
		err = w.Admit(ctx, data, data.Size())
	}
	if err != nil {
		return nil, err
	}
	runs, err := w.Upload(ctx, "0", data, data.Size())
	if err != nil {
		return nil, err
	}
	return runs[0].Files, nil
}
