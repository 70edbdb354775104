package dispatch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// BenchmarkJob times the leader's serial work for one job of 8 inputs: plan, grant, settle and commit,
// 300 to an entry, over 4,000 skewed tables. Run it with -benchtime 600000x, so that the state is far
// larger than the processor's caches.
func BenchmarkJob(b *testing.B) {
	const tables, fanIn, perEntry = 4000, 8, 300
	names := make([]string, tables)
	for i := range names {
		names[i] = fmt.Sprint("table-", i)
	}
	r := newRig(b, &tampv1.Policy{FanIn: fanIn, MaxBacklogRuns: 1 << 40}, names...)
	key := slices.Repeat([]byte("k"), 16)
	result := func(lease *wire.Outcome, window int64, runs int, rows uint64) *wire.Command {
		req := &tampv1.CommitRequest{Token: lease.GetLease().GetToken()}
		for i := range runs {
			f := &tampv1.File{
				Path:  rules.Prefix(lease.GetRoot(), catalog.TableID(lease.GetTableId()), req.GetToken()) + fmt.Sprint(i),
				Bytes: rows << 10, Rows: rows, MinKey: key, MaxKey: key, Digest: &rows,
			}
			req.Runs = append(req.Runs, &tampv1.Run{Window: window, Files: []*tampv1.File{f}})
		}
		return &wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}}
	}
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 0)), 1.1, 1, tables-1)
	for i := range b.N {
		r.apply(result(r.apply(beginIngest(names[zipf.Uint64()])), int64(i), fanIn, 1000))
	}
	b.ResetTimer()
	var serial time.Duration
	var running [2][]*wire.Command
	claim := &wire.Claim{Poll: &tampv1.PollRequest{Formats: []string{"f"}}}
	for turn := 0; r.catalog.Reader().OpenLeases() > 0 || turn == 0; turn++ {
		start := time.Now()
		r.SetTime(r.now)
		entry := &wire.Entry{Commands: running[turn%2]}
		for range perEntry {
			claim.Call++
			if g := r.Plan(claim, perEntry); g != nil {
				entry.Commands = append(entry.Commands, &wire.Command{Op: &wire.Command_Grant{Grant: g}})
			}
		}
		outcomes := r.catalog.Apply(entry)
		for _, cmd := range entry.GetCommands() {
			r.Settle(cmd)
		}
		serial += time.Since(start)
		running[turn%2] = nil
		for _, o := range outcomes {
			if o.GetLease() != nil {
				running[turn%2] = append(running[turn%2], result(o, 0, 1, fanIn*1000))
			} else if o.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
				b.Fatal(o)
			}
		}
	}
	if left := r.formats[0].ready.blocks; left > 0 {
		b.Fatalf("%d jobs were not run", left)
	}
	// Stopping the benchmark's own timer would stop the world, and cost this goroutine its caches.
	b.ReportMetric(float64(serial)/float64(b.N), "ns/op")
}

// BenchmarkRestart times a leader that has just loaded a million runs, until it finds the one cell that may merge.
func BenchmarkRestart(b *testing.B) {
	const cells = 500_000
	r := newRig(b, nil, "t")
	r.useDisk(nil)
	r.disk.SegmentBytes = 1 << 20
	for window := range int64(cells) {
		r.ingest("t", window, 100, 1)
	}
	r.ingest("t", cells, ones(10)...)
	var planning time.Duration
	for b.Loop() {
		r.reload()
		began := time.Now()
		if r.plan("w") == nil {
			b.Fatal("there is no job")
		}
		planning += time.Since(began)
	}
	b.ReportMetric(float64(planning)/float64(b.N), "ns/op")
}
