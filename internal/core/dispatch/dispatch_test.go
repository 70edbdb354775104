package dispatch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A rig is a leader without a log. Rows and bytes are the same number in its files.
type rig struct {
	testing.TB
	*Dispatcher
	catalog      *catalog.Catalog // The dispatcher has only its Reader.
	calls        uint64
	rewritten    uint64
	everyStep    func() // Called by work, if it is set.
	cuts         bool   // Its workers honour cut keys.
	memoryBytes  uint64 // What they declare.
	capabilities []string
	disk         *segment.Memory
	shedder      *rand.Rand
}

func newRig(t testing.TB, policy *tampv1.Policy, tables ...string) *rig {
	c := catalog.New(0, 1, nil)
	r := &rig{TB: t, Dispatcher: New(c), catalog: c}
	r.Lead()
	for _, name := range tables {
		spec := &tampv1.TableSpec{Name: name, Format: "f", Policy: policy}
		r.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
	}
	return r
}

func (r *rig) apply(cmd *wire.Command) *wire.Outcome {
	entry := &wire.Entry{Commands: []*wire.Command{cmd}}
	defer r.forbidStalls()()
	r.StampAge(entry)
	r.shedAtRandom(3)
	r.loadFor(entry)
	o := r.catalog.Apply(entry)[0]
	if o.GetRefusal() != nil || o.GetVerdict().GetKind() == tampv1.VerdictKind_VERDICT_KIND_INVALID {
		r.Fatalf("%v: %v", cmd, o)
	}
	r.Settle(cmd)
	r.decide()
	return o
}

// decide applies what the dispatcher has decided without a claim.
func (r *rig) decide() {
	for _, decision := range r.TakeDecisions() {
		r.apply(decision)
	}
}

func commandOf(g *wire.Grant) *wire.Command { return &wire.Command{Op: &wire.Command_Grant{Grant: g}} }

// lead makes the dispatcher forget all that it knew, as a change of leader does.
func (r *rig) lead() {
	r.Follow()
	r.Lead()
}

func (r *rig) commit(lease *wire.Outcome, window int64, sizes ...uint64) {
	req := &tampv1.CommitRequest{Token: lease.GetLease().GetToken()}
	for i, size := range sizes {
		path := rules.Prefix(lease.GetRoot(), catalog.TableID(lease.GetTableId()), req.GetToken()) + fmt.Sprint(i)
		req.Runs = append(req.Runs, &tampv1.Run{Window: window, Files: []*tampv1.File{{Path: path, Bytes: size, Rows: size, Tombstones: new(uint64)}}})
	}
	r.apply(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}})
}

func beginIngest(table string) *wire.Command {
	return &wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: table}}}
}

func (r *rig) ingest(table string, window int64, sizes ...uint64) {
	r.commit(r.apply(beginIngest(table)), window, sizes...)
}

func (r *rig) plan(worker string) *wire.Grant {
	r.calls++
	claim := &wire.Claim{Call: r.calls, Poll: &tampv1.PollRequest{Formats: append([]string{"f"}, r.capabilities...), Worker: worker, HonoursCuts: r.cuts, MemoryBytes: r.memoryBytes}}
	defer r.forbidStalls()()
	r.shedAtRandom(3)
	r.endReads()
	for {
		r.SetTime(r.now)
		g := r.Plan(claim, 1)
		more := r.judgeSome() || r.endReads() || len(r.coldCells)+len(r.reading)+len(r.decisions) > 0 || r.looking() || (r.cuts && len(r.formats) > 0 && len(r.formats[0].forCutters)+r.formats[0].aside.Len() > 0)
		if r.decide(); g != nil || !more {
			return g
		}
	}
}

func (r *rig) grant(g *wire.Grant) *wire.Outcome {
	if g == nil {
		return nil
	}
	return r.apply(commandOf(g))
}

func (r *rig) start() *wire.Outcome { return r.grant(r.plan("w")) }

func inputs(job *wire.Outcome) []*tampv1.Run {
	return catalog.Unpack(job.GetPackedInputs(), job.GetRoot(), catalog.TableID(job.GetTableId()))
}

func (r *rig) merge(job *wire.Outcome) {
	output := &tampv1.File{Tombstones: new(uint64)}
	for _, run := range inputs(job) {
		f := run.GetFiles()[0]
		output.Bytes, output.Rows, output.Blob = output.GetBytes()+f.GetBytes(), output.GetRows()+f.GetRows(), f.GetBlob()
	}
	r.rewritten += output.GetBytes()
	r.commitFiles(job, []*tampv1.File{output}, nil)
}

func (r *rig) drain() (jobs int) {
	for job := r.start(); job != nil; job = r.start() {
		r.merge(job)
		jobs++
	}
	return jobs
}

func (r *rig) fail(job *wire.Outcome, cause tampv1.ReleaseCause, badPath string) {
	req := &tampv1.ReleaseRequest{Token: job.GetLease().GetToken(), Cause: cause, BadPath: badPath}
	r.apply(&wire.Command{Op: &wire.Command_Release{Release: req}})
}

func (r *rig) runs() uint64 { return r.catalog.Reader().Table("t").Info().GetRuns() }

// quarantined returns how many runs status calls so.
func (r *rig) quarantined() int { return int(r.status().GetQuarantinedRuns()) }

func (r *rig) status() *tampv1.ShardStatus {
	status := &tampv1.ShardStatus{}
	r.catalog.Reader().Describe(status)
	return status
}

// setApart counts the suspected runs too.
func (r *rig) setApart() int {
	_, _, n := r.catalog.Reader().Table("t").JobCounts()
	return n
}

func ones(n int) []uint64 { return slices.Repeat([]uint64{1}, n) }

func TestOneCellRunsManyJobsAtOnceAndTiersThem(t *testing.T) {
	r := newRig(t, nil, "t")
	r.ingest("t", 0, ones(1000)...)
	var grants []*wire.Grant
	for g := r.plan("w"); g != nil; g = r.plan("w") {
		grants = append(grants, g)
	}
	if len(grants) != 100 {
		t.Fatalf("%d jobs were planned at once", len(grants))
	}
	for _, g := range grants {
		r.merge(r.grant(g))
	}
	if jobs := r.drain(); jobs < 10 || r.runs() > 10 || r.rewritten > 3000 {
		t.Fatalf("%d more jobs left %d runs and wrote %d bytes", jobs, r.runs(), r.rewritten)
	}
}

func TestTablesTakeTurnsAndAHotOneGetsTheRest(t *testing.T) {
	r := newRig(t, &tampv1.Policy{TargetRuns: 1000}, "hot", "cold")
	r.ingest("hot", 0, ones(1000)...)
	r.ingest("cold", 0, ones(20)...)
	var got []string
	for range 6 {
		got = append(got, r.start().GetLease().GetTable().GetName())
	}
	if want := []string{"hot", "cold", "hot", "cold", "hot", "hot"}; !slices.Equal(got, want) {
		t.Fatal(got)
	}
}

func TestAQuietCellMergesOnceItHasRested(t *testing.T) {
	r := newRig(t, &tampv1.Policy{QuietMs: 1000}, "t")
	r.ingest("t", 0, 2, 1)
	early := r.drain()
	r.SetTime(900 * time.Millisecond)
	r.ingest("t", 0, 1)
	early += r.drain()
	r.SetTime(1800 * time.Millisecond)
	early += r.drain()
	r.SetTime(1900 * time.Millisecond)
	if late := r.drain(); early != 0 || late != 1 || r.runs() != 1 {
		t.Fatalf("%d jobs ran early and %d on time", early, late)
	}
}

func TestBackPressureCountsOnlyWhatMergingReducesAndEndsByItself(t *testing.T) {
	r := newRig(t, &tampv1.Policy{MaxBacklogRuns: 4, FullRunBytes: 100}, "t")
	r.ingest("t", 0, 100, 100, 100, 100, 100, 100, 1, 1, 1)
	r.ingest("t", 1, 1, 1, 1)
	if refusal := r.Admit(beginIngest("t"), 0); refusal != nil || r.drain() != 0 {
		t.Fatalf("at the limit: %v", refusal)
	}
	r.ingest("t", 2, 1, 1)
	if refusal := r.Admit(beginIngest("t"), 0); refusal.GetRefusal().GetRetryAfterMs() == 0 {
		t.Fatalf("above the limit: %v", refusal)
	}
	if r.drain() == 0 || r.Admit(beginIngest("t"), 0) != nil {
		t.Fatal("short stretches kept the writers waiting")
	}
}

func TestALostGrantIsOfferedAgain(t *testing.T) {
	r := newRig(t, nil, "t")
	r.ingest("t", 0, ones(10)...)
	r.Settle(commandOf(r.plan("w")))
	r.fail(r.start(), tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK, "")
	r.Settle(commandOf(r.plan("w")))
	if jobs := r.drain(); jobs != 1 {
		t.Fatalf("%d jobs ran", jobs)
	}
}

func TestAFileThatTwoWorkersBlameIsQuarantinedAndTheRestGoesOn(t *testing.T) {
	r := newRig(t, nil, "t")
	r.ingest("t", 0, ones(10)...)
	var bad string
	for _, worker := range []string{"w1", "w2"} {
		job := r.grant(r.plan(worker))
		bad = inputs(job)[0].GetFiles()[0].GetPath()
		r.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT, bad)
	}
	jobs := r.drain()
	statuses, _ := r.catalog.Reader().Jobs(nil, &tampv1.ListJobsRequest{Failing: true}, 10)
	left := slices.Collect(statuses)
	if jobs != 1 || len(left) != 1 || left[0].GetBadPath() != bad || left[0].GetState() != tampv1.JobState_JOB_STATE_QUARANTINED {
		t.Fatalf("%d jobs ran, and left %v", jobs, left)
	}
	r.SetTime(quarantineRetry)
	if job := r.start(); len(inputs(job)) != 1 {
		t.Fatalf("the retry is %v", job)
	}
}

func TestALoadedCatalogKeepsTheWorkBesideAQuarantinedRun(t *testing.T) {
	r := newRig(t, &tampv1.Policy{FanIn: 2}, "t")
	r.ingest("t", 0, 1, 1)
	for _, worker := range []string{"w1", "w2"} {
		job := r.grant(r.plan(worker))
		r.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT, inputs(job)[0].GetFiles()[0].GetPath())
	}
	r.ingest("t", 1, 1, 1)
	r.lead()
	if jobs := r.drain(); jobs != 1 {
		t.Fatalf("%d jobs ran in the sound cell", jobs)
	}
}

// The runs before a quarantined one once waited until every newer block had merged.
func TestABlockThatFillsMergesAtOnceOnEachSideOfAQuarantinedRun(t *testing.T) {
	for _, fanIn := range []int{4, 10, 30} {
		r := newRig(t, &tampv1.Policy{FanIn: uint32(fanIn)}, "t")
		r.ingest("t", 0, ones(2*fanIn)...)
		r.drain()
		r.ingest("t", 0, ones(fanIn)...)
		for _, worker := range []string{"w", "w2"} {
			job := r.grant(r.plan(worker))
			r.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT, inputs(job)[0].GetFiles()[0].GetPath())
		}
		r.ingest("t", 0, ones(fanIn*fanIn-3*fanIn-1)...)
		r.drain()
		r.ingest("t", 0, 1)
		if newest, oldest := r.start(), r.start(); len(inputs(newest)) != fanIn || len(inputs(oldest)) != 2 {
			t.Errorf("with a fan-in of %d, the jobs are %v and %v", fanIn, newest, oldest)
		}
	}
}

func TestAJobThatKillsWorkersIsNarrowedToItsCause(t *testing.T) {
	r := newRig(t, nil, "t")
	r.ingest("t", 0, ones(10)...)
	failures := 0
	for ; r.now < time.Minute; r.SetTime(r.now + time.Second) {
		for job := r.start(); job != nil; job = r.start() {
			if slices.ContainsFunc(inputs(job), func(run *tampv1.Run) bool { return run.GetPosition() == 7 }) {
				r.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_FAILED, "")
				failures++
			} else {
				r.merge(job)
			}
		}
	}
	statuses, _ := r.catalog.Reader().Jobs(nil, nil, 10)
	left := slices.Collect(statuses)
	if failures > 15 || len(left) != 1 || left[0].GetState() != tampv1.JobState_JOB_STATE_QUARANTINED || r.runs() != 4 {
		t.Fatalf("%d failures left %d runs and %v", failures, r.runs(), left)
	}
}

func TestAStoreOutageCostsNoAttemptsAndCausesNoStorm(t *testing.T) {
	r := newRig(t, nil, "t")
	r.ingest("t", 0, ones(10)...)
	tries := 0
	for ; r.now < 10*time.Minute; r.SetTime(r.now + time.Second) {
		for job := r.start(); job != nil; job = r.start() {
			r.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_STORE_DOWN, "")
			tries++
		}
	}
	r.SetTime(r.now + maxOutageBackoff)
	if job := r.start(); tries > 80 || len(inputs(job)) != 10 {
		t.Fatalf("after %d tries the job is %v", tries, job)
	}
}

// Whatever the order of ingests, grants, losses and results, no chance to merge may be missed: a
// dispatcher that reads the catalog afresh finds nothing that this one did not.
func TestHintsMissNothing(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRig(t, &tampv1.Policy{FanIn: 2 + random.Uint32N(9), FullRunBytes: 400, QuietMs: 1000}, "t")
		var planned []*wire.Grant
		var running []*wire.Outcome
		for range 300 {
			switch n := random.IntN(10); {
			case n < 2:
				sizes := ones(1 + random.IntN(30))
				sizes[random.IntN(len(sizes))] = 1 << random.IntN(10)
				r.ingest("t", random.Int64N(3), sizes...)
			case n < 5:
				if g := r.plan("w"); g != nil {
					planned = append(planned, g)
				}
			case n < 7 && len(planned) > 0:
				running, planned = append(running, r.grant(planned[0])), planned[1:]
			case n == 7 && len(planned) > 0:
				r.Settle(commandOf(planned[0]))
				planned = planned[1:]
			case len(running) > 0:
				i := random.IntN(len(running))
				r.merge(running[i])
				running = slices.Delete(running, i, i+1)
			}
		}
		for _, g := range planned {
			running = append(running, r.grant(g))
		}
		for _, job := range running {
			r.merge(job)
		}
		r.drain()
		before := r.plans
		if r.lead(); r.plan("w") != nil {
			t.Fatalf("seed %d: a job was missed", seed)
		}
		r.plans = before
		for range 20 {
			r.SetTime(r.now + time.Second)
			r.drain()
		}
		if backlog := r.catalog.Reader().Table("t").Backlog(); backlog > 0 || r.formats[0].ready != (workload{}) {
			t.Fatalf("seed %d: a backlog of %d and %+v are left", seed, backlog, r.formats[0].ready)
		}
	}
}

func TestASkewedTrickleIsRewrittenOnlyLogarithmicallyOften(t *testing.T) {
	for _, fanIn := range []uint32{2, 10} {
		r := newRig(t, &tampv1.Policy{FanIn: fanIn}, "t")
		random := rand.New(rand.NewPCG(1, 0))
		var ingested, most uint64
		for range 10_000 {
			size := 1 + uint64(1000*math.Exp(random.NormFloat64()))
			ingested += size
			r.ingest("t", 0, size)
			r.drain()
			most = max(most, r.runs())
		}
		t.Logf("fan-in %d: %.1f rewrites, at most %d runs", fanIn, float64(r.rewritten)/float64(ingested), most)
		// The logarithm of 10,000, to the base by which similar sizes grow, with room for the skew.
		if limit := map[uint32]uint64{2: 28, 10: 8}[fanIn]; r.rewritten > limit*ingested || most > 40 {
			t.Fail()
		}
	}
}

func TestAnOfferIsPromptUnlessAJobHasLatelyWaitedLong(t *testing.T) {
	r := newRig(t, nil, "old", "new")
	expect := func(at time.Duration, want bool) {
		t.Helper()
		r.SetTime(at)
		if offers, _ := r.Offers(); len(offers) != 1 || offers[0].GetPrompt() != want {
			t.Fatalf("at %v the offers are %v, want one with prompt %v", at, offers, want)
		}
	}
	r.ingest("old", 0, ones(10)...)
	expect(promptWait, true)
	expect(promptWait+1, false)
	r.start()
	r.ingest("new", 0, ones(10)...)
	expect(2*promptWait, false)
	expect(2*promptWait+1, true)
}

func TestOtherDoorsHearOnlyOfJobsThatTheLeadersOwnLeavesWaiting(t *testing.T) {
	r := newRig(t, nil, "t")
	expect := func(what string, at time.Duration, want int) {
		t.Helper()
		r.SetTime(at)
		if offers, _ := r.Offers(); len(offers) != 1 || len(r.ForOtherDoors(offers)) != want {
			t.Fatalf("%s: other doors hear %v of %v", what, r.ForOtherDoors(offers), offers)
		}
	}
	for window := range int64(3 * busyGrants) {
		r.ingest("t", -1-window, ones(10)...)
	}
	r.drain()
	r.ingest("t", 0, ones(10)...)
	expect("the own door has no workers", 0, 1)
	r.NoteOwnDoorsClaim(&wire.Claim{Poll: &tampv1.PollRequest{Formats: []string{"f"}}})
	expect("it has claimed", ownDoorsStart, 0)
	expect("the job has waited", ownDoorsStart+1, 1)
	r.drain()
	r.SetTime(100 * time.Millisecond)
	r.ingest("t", 1, ones(10)...)
	expect("the next job is new", r.now, 0)
	r.ingest("t", 2, ones(10*maxJobsForOwnDoor)...)
	expect("there are many", r.now, 1)
	r.drain()
	r.SetTime(ownDoorMemory - 1)
	r.ingest("t", 3, ones(10)...)
	expect("the shard is no longer busy", r.now, 1)
}
