package dispatch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAQuarantineIsTriedAgainOnTimeWhateverTheLeaders(t *testing.T) {
	r := newRig(t, nil, "t")
	r.ingest("t", 0, ones(10)...)
	for _, worker := range []string{"w1", "w2"} {
		job := r.grant(r.plan(worker))
		r.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT, inputs(job)[0].GetFiles()[0].GetPath())
	}
	r.drain()
	for try := range 2 {
		for range 9 {
			r.pass(time.Minute)
			if r.lead(); r.start() != nil {
				t.Fatalf("try %d came early, at %v", try, r.now)
			}
		}
		r.pass(time.Minute + time.Second)
		job := r.start()
		if job == nil || inputs(job)[0].GetPosition() != 1 {
			t.Fatalf("try %d has not come at %v: %v", try, r.now, job)
		}
		r.fail(job, failed, "")
		r.drain()
	}
}

func TestAFileThatDoesNotFitItsNeighboursStaysAsItIs(t *testing.T) {
	for _, workers := range [][]string{{"w1", "w2"}, {"w1", "w1", "w1", "w1", "w1"}} {
		r := newRig(t, nil, "t")
		r.ingest("t", 0, ones(10)...)
		for _, worker := range workers {
			r.pass(5 * time.Second)
			job := r.grant(r.plan(worker))
			r.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_UNFIT_INPUT, inputs(job)[0].GetFiles()[0].GetPath())
		}
		r.pass(24 * time.Hour)
		r.lead()
		for job := r.start(); job != nil; job = r.start() {
			if inputs(job)[0].GetPosition() == 1 {
				t.Fatalf("after the reports of %v, it is tried again: %v", workers, job)
			}
		}
	}
}

// Every row that a delete covered is looked for in the listed files, once the purge period since that delete is over.
func TestDeletedRowsLeaveWithinThePurgePeriod(t *testing.T) {
	const period, keys = 100 * time.Second, 300
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		policy := &tampv1.Policy{
			FanIn: 2 + random.Uint32N(4), QuietMs: 3000, PurgeMs: uint64(period.Milliseconds()),
			TargetFileBytes: 2000, FullRunBytes: 4000 << random.UintN(6),
		}
		e := newEngine(newRig(t, policy, "t"))
		e.countsNoTombstones = seed%5 == 0
		e.put(keysFrom(0, keys, 1), false)
		written, deletedAt := map[int][]int{}, map[row]time.Duration{}
		for key := range keys {
			written[key] = []int{e.ingests}
		}
		for step, key := 0, 0; step < 150; step++ {
			if random.IntN(2) == 0 {
				key = random.IntN(keys)
			}
			if deletes := random.IntN(4) == 0; deletes {
				e.put([]int{key}, true)
				for _, value := range written[key] {
					deletedAt[row{key, value}] = e.now
				}
				written[key] = nil
			} else {
				e.put([]int{key}, false)
				written[key] = append(written[key], e.ingests)
			}
			if random.IntN(20) == 0 {
				e.lead()
			}
			for range 1 + random.IntN(3) {
				e.finishAll()
				e.pass(2 * time.Second)
			}
			for _, run := range e.list() {
				for _, f := range run.GetFiles() {
					for _, r := range e.objects[f.GetPath()] {
						if at, deleted := deletedAt[r]; deleted && e.now-at > period {
							t.Fatalf("seed %d: %v was deleted at %v, and is listed at %v", seed, r, at, e.now)
						}
					}
				}
			}
		}
		if err := e.check(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestFullRunsWaitForACutterThatIsBusy(t *testing.T) {
	r := newRig(t, &tampv1.Policy{FullRunBytes: 600, TargetFileBytes: 200, QuietMs: 300}, "t")
	for range 3 {
		r.ingest("t", 0, 600)
		r.pass(time.Second)
		if r.drain() > 0 {
			t.Fatal("a worker that honours no cuts merged full runs")
		}
	}
	if offers, _ := r.Offers(); len(offers) != 1 || !offers[0].GetNeedsCuts() {
		t.Fatalf("the offers are %v", offers)
	}
	r.cuts = true
	if r.drain(); r.runs() != 1 {
		t.Errorf("the cutter left %d runs", r.runs())
	}
}

func (r *rig) ingestRows(rows, bytes uint64) {
	r.commitFiles(r.apply(beginIngest("t")), []*tampv1.File{{Bytes: bytes, Rows: rows, Tombstones: new(uint64)}}, nil)
}

// A tenth of the first run's rows have nearly all its bytes, and the second overwrites just those.
func TestLargeValuesThatSmallOnesOverwriteGoWithinThePurgePeriod(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		r := newRig(t, &tampv1.Policy{QuietMs: 1000, PurgeMs: 100_000}, "t")
		r.ingestRows(1000, 10<<20)
		r.ingestRows(100, 2000)
		if r.pass(89 * time.Second); newLeader {
			r.lead()
		}
		if r.start() != nil {
			t.Fatal("a trickle of small rows would have the cell rewritten each time that it is quiet")
		}
		r.explains("their purge starts within 1s")
		if r.pass(time.Second); len(inputs(r.start())) != 2 {
			t.Fatal("no merge frees the overwritten bytes")
		}
	}
}

// One of the first run's rows has half of its bytes, and the second overwrites that.
func TestKnownBugAFewLargeValuesStayIfTheyBarelyRaiseTheAverage(t *testing.T) {
	r := newRig(t, &tampv1.Policy{QuietMs: 1000}, "t")
	r.ingestRows(1000, 2_000_000)
	r.ingestRows(1, 1000)
	r.pass(30 * 24 * time.Hour)
	var wrong error
	if r.start() == nil {
		wrong = fmt.Errorf("after a month, no merge frees the overwritten bytes of %d runs", r.runs())
	}
	known.Bug(t, wrong)
}

func TestAFleetOfBrokenWorkersQuarantinesNothing(t *testing.T) {
	r := newRig(t, nil, "t")
	r.ingest("t", 0, ones(100)...)
	for ; r.now < time.Minute; r.pass(100 * time.Millisecond) {
		for worker := range 5 {
			if job := r.grant(r.plan(fmt.Sprint("broken", worker))); job != nil {
				r.fail(job, failed, "")
			}
		}
	}
	r.lead()
	r.decide()
	r.mustHaveNoQuarantine()
	r.mustClearSuspects()
}

// commitFiles names some files, and commits them as one run.
func (r *rig) commitFiles(lease *wire.Outcome, files []*tampv1.File, drops *tampv1.Drops) {
	token := lease.GetLease().GetToken()
	for n, f := range files {
		f.Path = fmt.Sprint(rules.Prefix(lease.GetRoot(), catalog.TableID(lease.GetTableId()), token), n)
	}
	r.apply(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(&tampv1.CommitRequest{Token: token, Runs: []*tampv1.Run{{Files: files}}, Drops: drops})}})
}

// Each small row overwrites nothing, so no merge frees anything.
func TestATrickleOfSmallRowsRewritesALargeRunOnceForEachQuarterThatIsWritten(t *testing.T) {
	const large = 10 << 20
	for _, fullRunBytes := range []uint64{0, large * 3 / 4} {
		r := newRig(t, &tampv1.Policy{QuietMs: 1000, PurgeMs: 100_000, TargetFileBytes: 1 << 20, FullRunBytes: fullRunBytes}, "t")
		r.cuts = true
		r.ingestRows(1000, large)
		for range 2 {
			before := r.rewritten
			for range 20 {
				r.ingestRows(1, 20)
				r.pass(100 * time.Second)
				r.drain()
			}
			if rewritten := r.rewritten - before; rewritten < large || rewritten > 2*large {
				t.Fatalf("with a full size of %d, 400 bytes had %d rewritten", fullRunBytes, rewritten)
			}
			r.ingestRows(300, large*3/10)
			r.pass(2 * time.Second)
			r.drain()
		}
	}
}
