package samples

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

func cpuNanoseconds() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkSstables merges a cell's ten files in memory, for profiles of the merge alone. Growth is the outputs' size over the inputs'.
func BenchmarkSstables(b *testing.B) {
	for _, shape := range []struct {
		order string
		late  float64
	}{{TimeFirst, 0}, {TimeFirst, 0.0001}, {SeriesFirst, 0.0001}} {
		b.Run(fmt.Sprint(shape.order, "-", shape.late), func(b *testing.B) {
			cell, store, job := NewCell(Kind{Sstable, shape.order, NewestWins}, 1, 2e6, shape.late), memstore.New(), &tampv1.Job{}
			var in, rows, out uint64
			for i := range 10 {
				files, err := cell.uploadSstable(b.Context(), worker.NewTask(&tampv1.Lease{Table: cell.Spec("t"), Prefix: fmt.Sprint(i, "-")}, store, nil))
				if err != nil {
					b.Fatal(err)
				}
				job.Inputs, in, rows = append(job.Inputs, &tampv1.Run{Files: files}), in+files[0].Bytes, rows+files[0].Rows
			}
			merger, budget := format.Merger(sstable.Format), worker.NewBudget(1<<30)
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
			b.ReportMetric(float64(cpuNanoseconds()-began)/float64(b.N)/float64(rows), "cpu-ns/row")
			b.ReportMetric(float64(in)/float64(rows), "B/row")
			b.ReportMetric(float64(out)/float64(in), "growth")
		})
	}
}
