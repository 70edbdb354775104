package sim

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// keepWriting adds one run to a partition of table "t" at each gap, until a time. A refusal is waited out, and counted.
func (w *world) keepWriting(name, partition string, gap, until time.Duration, rows func() []*check.Row) (refusals *int) {
	refusals = new(int)
	w.startClient(name, func(c *client) {
		by := &writer{client: c, known: map[string]*tampv1.Lease{}, blocks: map[uint32]*block{}}
		var next func()
		later := func() { c.after(gap, next) }
		next = func() {
			if c.now >= until {
				return
			}
			by.begin("t", func(lease *tampv1.Lease) {
				if lease == nil {
					*refusals++
					later()
					return
				}
				var h *holder
				h = c.hold(lease, func() {
					if h.verdict.GetAskAgain() {
						delete(by.known, "t")
					}
					later()
				})
				u := h.newUpload()
				run := u.run(rows())
				run.Partition = partition
				u.put(func() { h.commit(&tampv1.CommitRequest{Runs: []*tampv1.Run{run}}, func(tampv1.VerdictKind) {}) })
			})
		}
		next()
	})
	return refusals
}

func (w *world) oneRow() []*check.Row { return []*check.Row{{Key: w.key(), Value: w.Uint64()}} }

// watchPartition calls see with the runs of a partition of table "t", every 200 ms.
func (w *world) watchPartition(partition string, see func(runs []*tampv1.Run)) {
	w.after(200*ms, func() {
		var runs []*tampv1.Run
		for _, run := range w.peekRuns(w.plan.tables[0]) {
			if run.GetPartition() == partition {
				runs = append(runs, run)
			}
		}
		see(runs)
		w.watchPartition(partition, see)
	})
}

// newQuickWorld has no faults, quick disks, and a writer that hardly writes.
func newQuickWorld(seed uint64, policy *tampv1.Policy, lasting time.Duration) *world {
	w := newCalmWorld(seed)
	p := w.plan
	p.tables[0].Policy, p.faultsFor, p.writers, p.ingestGap, p.syncTime, p.netDelay = policy, lasting, 1, 5*time.Second, ms, ms
	return w
}

// The two slots merge about 20 runs a second, and the writers would add about 100. Half the seeds have blocks of tokens.
// In the last, a job outlasts the test, so only the doors can say that there are workers.
func TestACellStaysBoundedWhileItsWritersOutrunTheWorkers(t *testing.T) {
	t.Parallel()
	const target, lasting = 10, 14 * time.Second
	for seed := range uint64(4) {
		w := newQuickWorld(seed, &tampv1.Policy{FanIn: 4, QuietMs: 1500, TargetRuns: target}, lasting)
		w.plan.blocks, w.plan.slots, w.plan.fleet.rowTime = seed%2 == 0, 1, 100*ms
		if seed == 3 {
			w.plan.fleet.rowTime = 3 * time.Second
		}
		var live *int
		w.after(2*time.Second, func() {
			for i := range 4 {
				w.keepWriting(fmt.Sprint("flood", i), "deep", 20*ms, lasting, w.oneRow)
			}
			live = w.keepWriting("live", "live", time.Second, lasting, w.oneRow)
		})
		deepest := 0
		w.watchPartition("deep", func(runs []*tampv1.Run) { deepest = max(deepest, len(runs)) })
		if w.play(); w.err != nil {
			t.Errorf("seed %d: %.600v", seed, w.err)
		} else if deepest > 300 || *live > 0 || w.reached["writer slowed by a deep cell"] == 0 {
			t.Errorf("seed %d: the cell had %d runs, its writers were refused %d times, and another cell's %d times",
				seed, deepest, w.reached["writer slowed by a deep cell"], *live)
		}
	}
}

// The load is the same, and the lead changes every 2 s.
func TestACellStaysBoundedThroughChangesOfLeader(t *testing.T) {
	t.Parallel()
	const target, lasting = 10, 24 * time.Second
	for seed := range uint64(3) {
		w := newQuickWorld(seed, &tampv1.Policy{FanIn: 4, QuietMs: 1500, TargetRuns: target}, lasting)
		w.plan.blocks, w.plan.slots, w.plan.fleet.rowTime = seed%2 == 0, 1, 100*ms
		w.after(2*time.Second, func() {
			for i := range 4 {
				w.keepWriting(fmt.Sprint("flood", i), "deep", 20*ms, lasting, w.oneRow)
			}
		})
		for at := 4 * time.Second; at < lasting; at += 2 * time.Second {
			w.after(at, func() { w.handOver(nil) })
		}
		deepest := 0
		w.watchPartition("deep", func(runs []*tampv1.Run) { deepest = max(deepest, len(runs)) })
		w.play()
		if w.err != nil {
			t.Errorf("seed %d: %.600v", seed, w.err)
		} else if leaders := len(w.groups[0].leaders); deepest > 300 || leaders < 5 {
			t.Errorf("seed %d: the cell had %d runs under %d leaders", seed, deepest, leaders)
		}
	}
}

// addCells ingests one-row runs into a table at once, so many in each window.
func (c *client) addCells(table string, cells, runsInEach int) {
	c.call(&tampv1.Call{Request: &tampv1.Call_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: table}}}, func(a *tampv1.Answer) {
		h := c.hold(a.GetLease(), func() {})
		u, request := h.newUpload(), &tampv1.CommitRequest{}
		for i := range cells * runsInEach {
			run := u.run(c.oneRow())
			run.Partition, run.Window = "backfill", int64(i/runsInEach)
			request.Runs = append(request.Runs, run)
		}
		u.put(func() { h.commit(request, func(tampv1.VerdictKind) {}) })
	})
}

func TestADeepCellIsMergedBeforeShallowOnes(t *testing.T) {
	t.Parallel()
	const runs = 512
	w := newQuickWorld(1, &tampv1.Policy{FanIn: 4, QuietMs: 1500, TargetRuns: 10}, 10*time.Second)
	p := w.plan
	p.tables, p.slots, p.fleet.rowTime = append(p.tables, &tampv1.TableSpec{Name: "u", Format: "rows", Policy: p.tables[0].Policy}), 1, 10*ms
	w.after(2*time.Second, func() {
		w.startClient("backfill", func(c *client) {
			c.addCells("t", 1, runs)
			c.addCells("u", runs/4, 4)
		})
	})
	shallowLeft := 0
	w.watchPartition("backfill", func(deep []*tampv1.Run) {
		if len(deep) > runs/4 {
			shallowLeft = len(w.peekRuns(p.tables[1]))
		}
	})
	if w.play(); w.err != nil || shallowLeft < runs*7/8 {
		t.Errorf("when three quarters of the deep cell had gone, the shallow ones had %d runs: %.600v", shallowLeft, w.err)
	}
}

func TestALiveWriterGoesOnAboveTheBacklogLimit(t *testing.T) {
	t.Parallel()
	const lasting = 10 * time.Second
	w := newQuickWorld(1, &tampv1.Policy{FanIn: 4, QuietMs: 1500, MaxBacklogRuns: 10}, lasting)
	w.plan.slots, w.plan.fleet.rowTime = 1, 100*ms
	w.after(2*time.Second, func() { w.startClient("backfill", func(c *client) { c.addCells("t", 60, 4) }) })
	written := 0
	w.after(3*time.Second, func() {
		w.keepWriting("live", "live", 200*ms, lasting, func() []*check.Row {
			written++
			return w.oneRow()
		})
	})
	if w.play(); w.err != nil || written < 5 {
		t.Errorf("the live writer began %d ingests: %.600v", written, w.err)
	}
}

func TestAnOutageOfTheWorkersSlowsNoWriter(t *testing.T) {
	t.Parallel()
	const lasting = 6 * time.Second
	w := newQuickWorld(1, &tampv1.Policy{FanIn: 4, QuietMs: 1500, TargetRuns: 10}, lasting)
	w.plan.workers, w.plan.blocks = 0, false
	var refusals *int
	w.after(2*time.Second, func() { refusals = w.keepWriting("flood", "deep", 10*ms, lasting, w.oneRow) })
	w.after(lasting, func() {
		w.plan.workers = 1
		w.startClient("worker0", startWorker)
	})
	if w.play(); w.err != nil || *refusals > 0 {
		t.Errorf("the writer was refused %d times: %.600v", *refusals, w.err)
	}
}

// These are the usual seeds, with the least target that a table can have and slow workers.
func TestDeepCellsUnderFaults(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, "1-12", func(seed uint64, log io.Writer) Result {
		w := newWorld(seed, log)
		p := w.plan
		p.tables, p.writers, p.ingestGap, p.slots, p.fleet.rowTime = p.tables[:1], 5, 20*ms, 1, 150*ms
		p.mischief, p.faultsFor = 100, 10*time.Second
		for _, table := range p.tables {
			table.Policy.TargetRuns, table.Policy.FanIn = 1, min(table.Policy.FanIn, 4)
		}
		return w.result(seed, "TestDeepCellsUnderFaults")
	})
	if summary != nil {
		demandStates(t, summary, []string{"writer slowed by a deep cell"})
	}
}

func TestSteadyFlushesAreNotEachMerged(t *testing.T) {
	t.Parallel()
	const lasting = 12 * time.Second
	w := newQuickWorld(1, &tampv1.Policy{FanIn: 100, QuietMs: 300}, lasting)
	w.after(2*time.Second, func() { w.keepWriting("steady", "steady", 700*ms, lasting, w.oneRow) })
	most, last := 0, 0
	w.watchPartition("steady", func(runs []*tampv1.Run) { most, last = max(most, len(runs)), len(runs) })
	if w.play(); w.err != nil || most < 8 || last != 1 {
		t.Errorf("the cell had up to %d runs, and %d at the end: %.600v", most, last, w.err)
	}
}

// Both cells are never quiet. Each write to one replaces all its rows, and each write to the other has new keys.
func TestOnlyACellThatIsOverwrittenMergesForSpace(t *testing.T) {
	t.Parallel()
	const lasting = 16 * time.Second
	w := newQuickWorld(1, &tampv1.Policy{FanIn: 8, QuietMs: 1500, FullRunBytes: 1024 * rowBytes}, lasting)
	var newKey byte
	w.after(2*time.Second, func() {
		w.keepWriting("same", "same", 400*ms, lasting, func() []*check.Row { return []*check.Row{{Key: []byte{1}, Value: w.Uint64()}} })
		w.keepWriting("new", "new", 400*ms, lasting, func() []*check.Row {
			newKey++
			return []*check.Row{{Key: []byte{newKey}, Value: w.Uint64()}}
		})
	})
	var copies, oldestRows uint64
	w.watchPartition("same", func(runs []*tampv1.Run) {
		if w.now > lasting/2 && w.now < lasting {
			copies = max(copies, uint64(len(runs)))
		}
	})
	w.watchPartition("new", func(runs []*tampv1.Run) {
		if len(runs) > 0 && w.now < lasting {
			oldestRows = runs[0].GetFiles()[0].GetRows()
		}
	})
	if w.play(); w.err != nil || copies > 3 || oldestRows != 8 {
		t.Errorf("one cell kept %d copies of its row, and the other's oldest run has %d rows: %.600v", copies, oldestRows, w.err)
	}
}
