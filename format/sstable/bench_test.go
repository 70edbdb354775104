package sstable_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// BenchmarkMerge merges ten finely interleaved files in memory, for profiles of the loop alone.
func BenchmarkMerge(b *testing.B) {
	const rows = 200_000
	store, random := memstore.New(), rand.New(rand.NewPCG(1, 1))
	job := &tampv1.Job{}
	for run := range 10 {
		w := must(format.NewRunWriter(b.Context(), worker.NewTask(&tampv1.Lease{Table: spec, Prefix: fmt.Sprint(run, "-")}, store, nil), sstable.Format))
		row := format.Row{Key: make([]byte, 16), Value: make([]byte, 8)}
		for i := range uint64(rows) {
			binary.BigEndian.PutUint64(row.Key, i/100)
			binary.BigEndian.PutUint64(row.Key[8:], i%100*50+random.Uint64N(50))
			binary.BigEndian.PutUint64(row.Value, random.Uint64())
			_ = w.Add(&row) // EndRun returns the first error.
		}
		job.Inputs = append(job.Inputs, &tampv1.Run{Files: must(w.EndRun())})
	}
	merger := format.Merger(sstable.Format)
	for b.Loop() {
		must(merger.Merge(b.Context(), worker.NewTask(&tampv1.Lease{Table: spec, Job: job}, store, nil)))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/(10*rows), "ns/row")
}

// BenchmarkWrite writes one file of metrics in memory, as an ingest does.
func BenchmarkWrite(b *testing.B) {
	for _, count := range []int{100, 200_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			store, random, rows := memstore.New(), rand.New(rand.NewPCG(1, 1)), make([]format.Row, count)
			for i := range rows {
				rows[i].Key = binary.BigEndian.AppendUint64(fmt.Appendf(nil, "t001/pod-%019d/cpu_seconds", i/120), uint64(i%120*15_000))
				rows[i].Value = binary.BigEndian.AppendUint64(nil, random.Uint64N(1<<(8*(i/120%8))))
			}
			budget := worker.NewBudget(1 << 30)
			for b.Loop() {
				w := must(format.NewRunWriter(b.Context(), budget.Within(worker.NewTask(&tampv1.Lease{Table: spec}, store, nil)), sstable.Format))
				for i := range rows {
					_ = w.Add(&rows[i]) // EndRun returns the first error.
				}
				must(w.EndRun())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(count), "ns/row")
		})
	}
}
