package dispatch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func tableNames(n int) []string {
	names := make([]string, n)
	for i := range names {
		names[i] = fmt.Sprint("t", i)
	}
	names[n-1] = "t"
	return names
}

func (r *rig) mustKeep(cells, tables int) {
	r.Helper()
	if len(r.cellRoster.items) > cells || len(r.tables) > tables {
		r.Fatalf("at %v the leader keeps %d cells and %d tables", r.now, len(r.cellRoster.items), len(r.tables))
	}
}

func TestCellsThatTheLeaderForgetsMergeWhenTheyFallQuiet(t *testing.T) {
	const cells, quiet = 2000, time.Hour
	for _, tables := range []int{1, cells} {
		names := tableNames(tables)
		r := newRig(t, &tampv1.Policy{QuietMs: uint64(quiet.Milliseconds())}, names...)
		r.bounds = Bounds{Cells: 50, Tables: 50}
		for i := range cells {
			r.SetTime(time.Duration(i) * time.Second)
			r.mustKeep(50, 50)
			r.ingest(names[i%tables], int64(i*7%cells), 1, 1)
		}
		for i := range cells {
			r.SetTime(quiet + time.Duration(i)*time.Second - time.Millisecond)
			early := r.drain()
			if r.pass(time.Millisecond); early != 0 || r.drain() != 1 {
				t.Fatalf("in %d tables, cell %d did not merge on time", tables, i)
			}
			r.mustKeep(50, 52)
		}
	}
}

func TestANewLeaderScansNoFurtherThanItsWorkersNeed(t *testing.T) {
	const cells = 5000
	r := newRig(t, nil, "backfill", "t")
	for window := range int64(cells) {
		r.ingest("backfill", window, ones(10)...)
	}
	r.ingest("t", 0, ones(10)...)
	r.reload()
	r.bounds.Cells = 100
	for r.looking() {
		r.SetTime(r.now)
	}
	if !r.Queued(r.catalog.Reader().Table("t")) {
		t.Error("a small table's job was not found")
	}
	for range cells + 1 {
		r.mustKeep(200, 2)
		r.merge(r.start())
	}
}

func TestWorkThatNoWorkerCanDoIsNotKept(t *testing.T) {
	const tables, cells = 200, 20
	r := newStockedRig(t, tables, cells)
	r.bounds = Bounds{Cells: 10, Tables: 10}
	for range 2 {
		for range tables {
			r.drain()
		}
		r.mustKeep(0, 10)
		r.lead()
	}
	r.drain()
	if r.cuts = true; r.drain() != tables*cells {
		t.Error("a cutter did not find it all")
	}
}

func TestWritersWaitForNoCellThatTheLeaderHasForgotten(t *testing.T) {
	r := newRig(t, &tampv1.Policy{MaxBacklogRuns: 20}, "t")
	r.bounds.Cells = 0
	for window := range int64(21) {
		r.pass(2 * time.Second)
		r.mustKeep(0, 1)
		r.ingest("t", window, 1, 1)
	}
	if first, second := r.start(), r.start(); first == nil || second == nil {
		t.Fatal("only the last cell merges")
	}
}

// missedMerge tries every rule on every cell, with nothing that the leader knows.
func (r *rig) missedMerge() error {
	for of := range r.catalog.Reader().TablesAfter(0) {
		var cells []*cell
		t := &table{Table: of, format: r.formatOf(of), cells: newCells()}
		for run := range of.Runs {
			if len(cells) == 0 || cells[len(cells)-1].Cell != run.Cell {
				cells = append(cells, &cell{Cell: run.Cell, table: t, spaceUntried: true, quietUntried: true, tombstoneMs: runstore.LongAgo})
			}
			c := cells[len(cells)-1]
			c.hints = append(c.hints, hint{position: run.Position, number: run.Facts().First, size: of.FanIn()})
		}
		for _, c := range cells {
			c.learnNewest()
			r.misses = -1 << 30
			p := picker{Dispatcher: r.Dispatcher, table: t, cell: c, cuts: r.cuts}
			if found, ok := p.pick(); ok {
				return fmt.Errorf("%d runs could merge in %s of %q", len(found.inputs), c.Describe(), of.Spec().GetName())
			}
		}
	}
	return nil
}

// However little a leader keeps, and whatever is on disk, it leaves no merge undone that some rule gives.
func TestALeaderWithTinyBoundsMissesNoMerge(t *testing.T) {
	for seed := *firstModelSeed; seed < *firstModelSeed+*modelSeeds; seed++ {
		random, names := rand.New(rand.NewPCG(seed, 0)), tableNames(4)
		policy := func() *tampv1.Policy {
			return &tampv1.Policy{
				FanIn: oneOf[uint32](random, 3, 10), FullRunBytes: oneOf[uint64](random, 100, 1000), MaxBacklogRuns: oneOf[uint64](random, 20, 10_000),
				QuietMs: oneOf[uint64](random, 5000, 100_000), PurgeMs: oneOf[uint64](random, 50_000, 500_000),
			}
		}
		r := newRig(t, policy(), names...)
		r.bounds = Bounds{Cells: random.IntN(6), Tables: random.IntN(4)}
		if seed%4 != 0 {
			r.useDisk(random)
		}
		var running []*wire.Outcome
		for step := range 300 {
			switch n := random.IntN(100); {
			case n < 50:
				r.ingestAtRandom(random, oneOf(random, names...))
			case n < 65:
				r.cuts = random.IntN(2) == 0
				if job := r.start(); job != nil {
					running = append(running, job)
				}
			case n < 85:
				r.pass(time.Duration(random.IntN(20_000)) * time.Millisecond)
			case n < 86:
				end := r.forbidStalls()
				r.Explain(r.catalog.Reader().Table("t"))
				end()
			case n < 88:
				r.reload()
			case n < 91:
				r.alterNow(oneOf(random, &tampv1.AlterTableRequest{Policy: policy()}, &tampv1.AlterTableRequest{Merge: &tampv1.Cells{MinWindow: new(random.Int64N(4))}}))
			default:
				for ; len(running) > 0; running = running[1:] {
					r.merge(running[0])
				}
				// The second round is for what a crowded leader finds a moment late.
				for range 2 {
					r.pass(time.Second)
					r.drain()
				}
				if err := r.missedMerge(); err != nil {
					t.Fatalf("seed %d, step %d: %v", seed, step, err)
				}
			}
		}
	}
}

func (r *rig) ingestAtRandom(random *rand.Rand, table string) {
	lease := r.apply(beginIngest(table))
	req := &tampv1.CommitRequest{Token: lease.GetLease().GetToken()}
	partition, window := oneOf(random, "", "p"), random.Int64N(4)
	for i := range oneOf(random, slices.Concat(slices.Repeat([]int{1, 1, 2, 5}, 8), []int{70})...) {
		size := uint64(1) << random.IntN(10)
		f := &tampv1.File{
			Path:  fmt.Sprint(rules.Prefix(lease.GetRoot(), catalog.TableID(lease.GetTableId()), req.GetToken()), i),
			Bytes: size, Rows: oneOf(random, size, size, 1+size/20), Blob: make([]byte, 200), Tombstones: new(oneOf[uint64](random, 0, 0, 0, 0, 1)),
		}
		req.Runs = append(req.Runs, &tampv1.Run{Partition: partition, Window: window, Files: []*tampv1.File{f}})
	}
	r.apply(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}})
}

func TestALeaderForgetsReadyCellsAndFindsThemAgain(t *testing.T) {
	const cells = 1000
	for _, tables := range []int{1, 10, cells} {
		names := tableNames(tables)
		r := newRig(t, nil, names...)
		r.bounds = Bounds{Cells: 80, Tables: 20}
		for i := range cells {
			r.ingest(names[i%tables], int64(i*7%cells), ones(10)...)
			r.SetTime(r.now + time.Second)
			r.mustKeep(80, 25)
		}
		status := &tampv1.ShardStatus{}
		r.Offers()
		if r.DescribeReady(status); status.ReadyJobs != cells || r.bytesBehind(r.catalog.Reader().Table("t")) != uint64(10*cells/tables) {
			t.Errorf("in %d tables, status counts %d jobs, and admission %d bytes", tables, status.ReadyJobs, r.bytesBehind(r.catalog.Reader().Table("t")))
		}
		for range cells {
			r.merge(r.start())
			r.SetTime(r.now + 100*time.Millisecond)
			r.mustKeep(250, 40)
		}
		if r.drain(); r.catalog.Reader().Table("t").Backlog() > 0 || len(r.backlogs) > 0 || r.formats[0].ready != (workload{}) {
			t.Errorf("in %d tables, %d backlogs and %+v are left", tables, len(r.backlogs), r.formats[0].ready)
		}
	}
}

func TestAForgottenTableHasItsTurnWhileOthersFillTheQueue(t *testing.T) {
	for _, pool := range []string{"", "t9"} {
		names := tableNames(100)
		r := newRig(t, nil, names...)
		r.bounds = Bounds{Cells: 80, Tables: 8}
		for _, name := range names {
			for window := range int64(30) {
				r.ingest(name, window, ones(10)...)
			}
			r.SetTime(r.now + time.Second)
		}
		served, want := map[uint64]bool{}, map[string]int{"": 100, "t9": 10}[pool]
		for range 2 * grantsPerRevival * want {
			r.calls++
			r.SetTime(r.now + 100*time.Millisecond)
			if g := r.Plan(&wire.Claim{Call: r.calls, Poll: &tampv1.PollRequest{Formats: []string{"f"}, Tables: pool}}, 1); g != nil {
				served[g.Table] = true
				r.merge(r.grant(g))
			}
		}
		if len(served) != want {
			t.Errorf("the pool %q served %d tables of %d", pool, len(served), want)
		}
	}
}
