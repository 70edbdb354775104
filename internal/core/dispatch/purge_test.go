package dispatch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// leftTombstone names a listed file that has a tombstone.
func (e *engine) leftTombstone() error {
	for _, run := range e.list() {
		for _, f := range run.GetFiles() {
			if f.GetTombstones() > 0 {
				return fmt.Errorf("%s still has a tombstone, long after the purge period", f.GetPath())
			}
		}
	}
	return nil
}

// lists reports whether any listed file has a row.
func (e *engine) lists(r row) bool {
	return slices.ContainsFunc(e.list(), func(run *tampv1.Run) bool {
		return slices.ContainsFunc(run.GetFiles(), func(f *tampv1.File) bool { return slices.Contains(e.objects[f.GetPath()], r) })
	})
}

// quarantineInput has two workers name the file of one input of the next job.
func (e *engine) quarantineInput(i int) {
	for _, worker := range []string{"w1", "w2"} {
		job := e.grant(e.plan(worker))
		e.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT, inputs(job)[i].GetFiles()[0].GetPath())
	}
}

// mustRest checks that some more purge periods, each with a new leader, bring no job.
func (e *engine) mustRest() {
	e.Helper()
	for range 3 {
		e.lead()
		e.pass(2 * time.Second)
		if rounds := e.finishAll(); rounds > 0 {
			e.Fatalf("%d more rounds of jobs followed", rounds)
		}
	}
}

func TestRowsThatAreNewerThanAQuarantinedRunArePurged(t *testing.T) {
	e := newEngine(newRig(t, &tampv1.Policy{FanIn: 2, PurgeMs: 1000}, "t"))
	e.put([]int{3}, false)
	e.put(keysFrom(10, 5000, 1), false)
	e.quarantineInput(0)
	e.put(keysFrom(0, 1000, 1), false)
	e.put([]int{3}, true)
	e.pass(899 * time.Millisecond)
	if e.finishAll(); !e.lists(row{3, 3}) {
		t.Fatal("the row went before its purge was due")
	}
	e.pass(time.Millisecond)
	e.finishAll()
	if err := e.check(); err != nil || e.lists(row{3, 3}) {
		t.Fatalf("the deleted row is listed: %v; %v", e.lists(row{3, 3}), err)
	}
	e.mustRest()
	e.pass(quarantineRetry)
	e.finishAll()
	if err := e.check(); err != nil || e.lists(row{3, 1}) || e.leftTombstone() != nil {
		t.Fatalf("once the run is mended, the table has %v: %v", e.list(), err)
	}
}

// The leader once forgot the cell while nothing could be purged, and took the next ingest for all that it had.
func TestATombstoneGoesOnceTheRunUnderItIsMendedThoughMoreRowsHaveCome(t *testing.T) {
	e := newEngine(newRig(t, &tampv1.Policy{FanIn: 2, PurgeMs: 1000, QuietMs: 500}, "t"))
	e.put(keysFrom(0, 5000, 1), false)
	e.store(e.apply(beginIngest("t")), []row{{1, 0}, {2, 2}, {3, 2}, {4, 2}, {5, 2}}, nil)
	e.pass(time.Second)
	e.quarantineInput(0)
	e.pass(2 * time.Second)
	e.finishAll()
	e.pass(quarantineRetry)
	e.put([]int{9000}, false)
	e.finishAll()
	e.pass(2 * time.Second)
	if e.finishAll(); e.leftTombstone() != nil {
		t.Fatal(e.leftTombstone())
	}
}

func TestKnownBugADeletedRowInOrUnderAQuarantinedRunIsNotPurged(t *testing.T) {
	for name, bad := range map[string]int{"in": 0, "under": 1} {
		t.Run(name, func(t *testing.T) {
			e := newEngine(newRig(t, &tampv1.Policy{FanIn: 2, PurgeMs: 1000}, "t"))
			e.put([]int{1, 3}, false)
			e.put([]int{2, 4}, false)
			e.quarantineInput(bad)
			e.put([]int{3}, true)
			e.pass(time.Minute)
			e.finishAll()
			var wrong error
			if e.lists(row{3, 1}) {
				wrong = fmt.Errorf("the row is listed %v after its delete", e.now)
			}
			known.Bug(t, wrong)
		})
	}
}

func TestAWorkerThatHonoursNoCutsPurgesAFullRun(t *testing.T) {
	e := newEngine(newRig(t, &tampv1.Policy{FullRunBytes: 500, PurgeMs: 1000}, "t"))
	e.cuts = false
	e.put(keysFrom(0, 10, 1), false)
	e.put([]int{3}, true)
	e.finishAll()
	e.mustHold(2)
	e.pass(time.Second)
	e.finishAll()
	if e.mustHold(1); e.leftTombstone() != nil || e.lists(row{3, 1}) {
		t.Fatalf("the table has %v", e.list())
	}
}

func newOversizedPurge(t *testing.T) *engine {
	e := newEngine(newRig(t, &tampv1.Policy{TargetFileBytes: 500, FullRunBytes: 500, PurgeMs: 60_000}, "t"))
	e.cuts = false
	e.put(keysFrom(0, 1000, 1), false)
	e.put([]int{3, 900}, true)
	if e.pass(time.Minute); e.finishAll() > 0 {
		t.Fatal("cutters had no chance")
	}
	return e
}

func TestAnOversizedPurgeGoesToACutterOrElseToAnyWorker(t *testing.T) {
	for _, cuts := range []bool{true, false} {
		e := newOversizedPurge(t)
		e.explains("only on a worker that honours cut keys")
		if e.cuts = cuts; !cuts {
			e.pass(cutterPatience)
		}
		e.finishAll()
		if e.mustHold(1); e.leftTombstone() != nil {
			t.Fatalf("with cuts %v: %v", cuts, e.leftTombstone())
		}
	}
}

func TestAnOversizedPurgeThatFailsIsTriedOnceInAPeriod(t *testing.T) {
	e := newOversizedPurge(t)
	e.pass(cutterPatience)
	tried := map[uint64]bool{}
	for range 100 {
		for job := e.start(); job != nil; job = e.start() {
			if len(inputs(job)) == 1 {
				e.finish(job)
				continue
			}
			tried[job.GetLease().GetJob().GetId()] = true
			e.fail(job, failed, "")
		}
		e.pass(time.Second)
	}
	if len(tried) != 2 {
		t.Fatalf("it was tried %d times in two periods", len(tried))
	}
}

func TestKnownBugAPurgeWithMoreMetadataThanAnyJobNeedsAWorkerThatCuts(t *testing.T) {
	e := newEngine(newRig(t, &tampv1.Policy{PurgeMs: 1000}, "t"))
	e.cuts = false
	e.putLargeRuns(1, 150)
	e.commitFiles(e.apply(beginIngest("t")), []*tampv1.File{{Bytes: 20, Rows: 2, MinKey: []byte("z"), MaxKey: []byte("zz"), Tombstones: new(uint64(2))}}, nil)
	e.pass(time.Hour)
	e.finishAll()
	known.Bug(t, e.leftTombstone())
	if e.cuts = true; e.start() == nil {
		t.Fatal("a cutter gets no job either")
	}
}

// putLargeRuns ingests runs with so much metadata that no two can join. Their keys lie above those of the engine's rows.
func (e *engine) putLargeRuns(runs, files int) {
	const keyBytes = 4000
	for range runs {
		var list []*tampv1.File
		for n := range files {
			key := fmt.Appendf(nil, "z%0*d", keyBytes-1, e.ingests*files+n)
			list = append(list, &tampv1.File{Bytes: 1 << 30, Rows: 1, MinKey: key, MaxKey: key, Tombstones: new(uint64)})
		}
		e.commitFiles(e.apply(beginIngest("t")), list, nil)
		e.ingests++
	}
}

func TestATombstoneSinksThroughMoreLargeRunsThanAMergeTakes(t *testing.T) {
	width := widest(&tampv1.Policy{})
	for _, runs := range []int{width, 2*width + 5} {
		e := newEngine(newRig(t, &tampv1.Policy{PurgeMs: 1000}, "t"))
		e.put(keysFrom(0, 10, 1), false)
		e.putLargeRuns(runs, 100)
		e.put([]int{3}, true)
		e.pass(time.Second)
		for job := e.start(); job != nil; job = e.start() {
			for _, m := range e.catalog.Reader().Merges() {
				if len(m.Runs()) > width {
					t.Fatalf("a merge holds %d runs", len(m.Runs()))
				}
			}
			e.finish(job)
		}
		if err := e.check(); err != nil || e.leftTombstone() != nil || e.lists(row{3, 1}) {
			t.Fatalf("above %d runs: %v; %v", runs, e.leftTombstone(), err)
		}
		e.mustRest()
	}
}

func TestKnownBugATombstoneAboveManyRunsWithNoRoomIsNotPurged(t *testing.T) {
	e := newEngine(newRig(t, &tampv1.Policy{PurgeMs: 1000}, "t"))
	e.putLargeRuns(widest(&tampv1.Policy{}), 170)
	e.put([]int{3}, true)
	for range 3 {
		e.pass(time.Second)
		if rounds := e.finishAll(); rounds > 1 {
			t.Fatalf("one period had %d rounds of jobs", rounds)
		}
	}
	known.Bug(t, e.leftTombstone())
}

func TestATombstoneSinksOnTimeThoughItsGrantWasLost(t *testing.T) {
	e := newEngine(newRig(t, &tampv1.Policy{PurgeMs: 1000}, "t"))
	e.putLargeRuns(widest(&tampv1.Policy{}), 100)
	e.put([]int{3}, true)
	e.pass(time.Second)
	e.Settle(commandOf(e.plan("w")))
	if e.finishAll(); e.leftTombstone() != nil {
		t.Fatal(e.leftTombstone())
	}
}

// A second slot looks at the quiet cell while the first has its purge.
func TestATombstoneWithNoRoomSinksOnceInAPeriodBesideAnIdleSlot(t *testing.T) {
	e := newEngine(newRig(t, &tampv1.Policy{FanIn: 2, PurgeMs: 10_000, QuietMs: 100}, "t"))
	e.put([]int{1}, false)
	e.put([]int{2}, false)
	e.quarantineInput(1)
	e.putLargeRuns(1, 170)
	e.put([]int{3}, true)
	for range 3 {
		e.pass(10 * time.Second)
		jobs := 0
		for job := e.start(); job != nil && jobs < 10; job = e.start() {
			if jobs++; e.start() != nil {
				t.Fatal("there are two jobs")
			}
			e.finish(job)
		}
		if jobs != 1 {
			t.Fatalf("a period had %d jobs", jobs)
		}
	}
}

func TestExplainForetellsASinking(t *testing.T) {
	e := newEngine(newRig(t, &tampv1.Policy{FanIn: 2, PurgeMs: 1000}, "t"))
	e.put([]int{1}, false)
	e.put(keysFrom(10, 5000, 1), false)
	e.quarantineInput(0)
	e.put([]int{17}, true)
	e.finishAll()
	e.explains("Quarantined runs: 1", "their purge starts within 1s")
	e.pass(time.Second)
	e.finishAll()
	e.explains("Quarantined runs: 1")
}

func TestATombstoneSinksOnTimeThoughItsJobWasCancelled(t *testing.T) {
	e := newEngine(newRig(t, &tampv1.Policy{FanIn: 2, PurgeMs: 1000}, "t"))
	e.put([]int{1}, false)
	e.put(keysFrom(10, 5000, 1), false)
	e.quarantineInput(0)
	e.put([]int{17}, true)
	e.pass(900 * time.Millisecond)
	cancel := &tampv1.CancelJobRequest{Table: "t", Job: e.start().GetLease().GetJob().GetId()}
	e.apply(&wire.Command{Op: &wire.Command_CancelJob{CancelJob: cancel}})
	if e.finishAll(); e.lists(row{17, 2}) {
		t.Fatal("the deleted row is listed")
	}
}

// With no cutter, full runs pile up beyond what one merge takes. In some cells, files go bad for good. A deleted row must be
// gone after the purge period unless it is in or under a quarantined run, and no step may change what a scan gives.
func TestDeletedRowsLeaveDeepAndDividedCells(t *testing.T) {
	for seed := *firstModelSeed; seed < *firstModelSeed+*modelSeeds/5; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			purgeDeepCell(t, seed)
		})
	}
}

func purgeDeepCell(t *testing.T, seed uint64) {
	const period, keys, fullRows = 30 * time.Second, 5000, 12
	random := rand.New(rand.NewPCG(seed, 0))
	policy := &tampv1.Policy{
		FanIn: 2 + random.Uint32N(9), QuietMs: 3000, PurgeMs: uint64(period.Milliseconds()), TargetFileBytes: 4 * rowBytes, FullRunBytes: fullRows * rowBytes,
	}
	cuts := seed%3 == 0
	if !cuts {
		policy.TargetFileBytes = tombstoneBytes // A file has one key, so that no purge needs cuts.
	}
	m := &modelRun{engine: newEngine(newRig(t, policy, "t")), random: random}
	m.cuts, m.countsNoTombstones = cuts, seed%4 == 1
	var live []row
	bad, deletedAt := map[string]bool{}, map[row]time.Duration{}
	for range 200 {
		if len(live) > 0 && random.IntN(4) == 0 {
			key := oneOf(random, live...).key
			m.put([]int{key}, true)
			live = slices.DeleteFunc(live, func(r row) bool {
				if r.key == key {
					deletedAt[r] = m.now
				}
				return r.key == key
			})
		} else {
			written := keysFrom(random.IntN(keys), oneOf(random, 1, fullRows, fullRows, fullRows), 1)
			m.put(written, false)
			for _, key := range written {
				live = append(live, row{key, m.ingests})
			}
		}
		if runs := m.list(); seed%2 == 0 && len(runs) > 0 && random.IntN(40) == 0 {
			bad[runs[len(runs)-1].GetFiles()[0].GetPath()] = true
		}
		if random.IntN(30) == 0 {
			m.reload()
		}
		m.workAround(bad)
		m.pass(time.Second)
		m.mustHavePurged(deletedAt, period)
	}
	clear(bad)
	m.pass(quarantineRetry)
	m.workAround(bad)
	m.mustHavePurged(deletedAt, period)
	m.mustRest()
}

// workAround runs every job that there is. One that reads a bad file names it.
func (m *modelRun) workAround(bad map[string]bool) {
	for jobs := 0; ; jobs++ {
		job := m.grant(m.plan(fmt.Sprint("w", jobs)))
		if job == nil {
			m.mustBeSound()
			return
		} else if jobs == 10_000 {
			m.Fatal("merging does not end")
		}
		if path := badInput(job, bad); path != "" {
			m.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT, path)
		} else {
			m.finish(job)
		}
	}
}

func badInput(job *wire.Outcome, bad map[string]bool) string {
	for _, run := range inputs(job) {
		for _, f := range run.GetFiles() {
			if bad[f.GetPath()] {
				return f.GetPath()
			}
		}
	}
	return ""
}

func (m *modelRun) mustHavePurged(deletedAt map[row]time.Duration, period time.Duration) {
	for _, run := range slices.Backward(m.list()) {
		if m.table().Quarantined(catalog.Position(run.GetPosition())) {
			return
		}
		for _, f := range run.GetFiles() {
			for _, r := range m.objects[f.GetPath()] {
				if at, deleted := deletedAt[r]; deleted && m.now-at > period {
					m.Fatalf("%v was deleted at %v, and is listed at %v", r, at, m.now)
				}
			}
		}
	}
}
