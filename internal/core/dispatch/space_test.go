package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// playFlushes writes some flushes beside idle workers. It returns the bytes rewritten for each byte ingested, and the most copies of each live row.
func playFlushes(t *testing.T, policy *tampv1.Policy, flushes int, keysOf func(flush int) []int) (e *engine, rewritten, copies float64) {
	e = newEngine(newRig(t, policy, "t"))
	for flush := range flushes {
		e.put(keysOf(flush), false)
		e.pass(time.Second)
		e.finishAll()
		copies = max(copies, float64(e.table().Info().GetRows())/float64(len(e.model)))
	}
	if err := e.check(); err != nil {
		t.Fatal(err)
	}
	return e, float64(e.table().Info().GetMergedBytes()) / float64(e.ingested), copies
}

// Each flush has a later point of the same ten series.
func newPoints(flush int) []int { return keysFrom(flush, 10, 10_000) }

func TestACellWhoseWritersOnlyAddKeysIsRewrittenOnlyByItsTiers(t *testing.T) {
	// The cell is large from its 40th flush on.
	e, rewritten, _ := playFlushes(t, &tampv1.Policy{FullRunBytes: 200 * rowBytes, TargetFileBytes: 25 * rowBytes}, 99, newPoints)
	if rewritten > 1 || e.runs() != 18 {
		t.Errorf("it rewrote %.2f times its bytes, and has %d runs", rewritten, e.runs())
	}
}

func TestACellThatIsOverwrittenKeepsFewCopiesAtAnySize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	someOf1000 := func(n int) []int { return random.Perm(1000)[:n] }
	small, large := uint64(100_000*rowBytes), uint64(300*rowBytes)
	for _, test := range []struct {
		name       string
		fullBytes  uint64
		keysOf     func(flush int) []int
		mostCopies float64
	}{
		{"a small cell, now and then all of it", small, func(flush int) []int { return someOf1000(map[bool]int{true: 1000, false: 2}[flush%10 == 0]) }, 2.1},
		{"a small cell, at random", small, func(int) []int { return someOf1000(100) }, 2.1},
		{"a large cell, at random", large, func(int) []int { return someOf1000(50) }, 1.6},
		{"a large cell, in order", large, func(flush int) []int { return keysFrom(flush%10*100, 100, 1) }, 4.1},
	} {
		t.Run(test.name, func(t *testing.T) {
			_, rewritten, copies := playFlushes(t, &tampv1.Policy{FullRunBytes: test.fullBytes, TargetFileBytes: 50 * rowBytes}, 95, test.keysOf)
			if copies > test.mostCopies || rewritten > 6 {
				t.Errorf("it kept up to %.2f copies of each row, and rewrote %.2f times its bytes", copies, rewritten)
			}
		})
	}
}

func TestATableCanLeaveFullRunsAlone(t *testing.T) {
	policy := &tampv1.Policy{FullRunBytes: 100 * rowBytes, TargetFileBytes: 25 * rowBytes, QuietMs: 5000, LeaveFullRuns: new(true)}
	e, rewritten, _ := playFlushes(t, policy, 100, newPoints)
	e.lead()
	e.pass(time.Minute)
	if jobs := e.drain(); rewritten != 1 || jobs != 0 || e.runs() != 10 {
		t.Errorf("it rewrote %.2f times its bytes, had %d jobs once quiet, and has %d runs", rewritten, jobs, e.runs())
	}
	e.explains("which the table leaves alone")
	e.alterNow(&tampv1.AlterTableRequest{Merge: &tampv1.Cells{}})
	e.finishAll()
	e.mustHold(1)
}

func TestACellThatIsWrittenAtSteadyGapsIsQuietOnlyAfterThreeOfThem(t *testing.T) {
	const gap = 15 * time.Minute
	r := newRig(t, nil, "t")
	wait := func(d time.Duration) (jobs int) {
		for end := r.now + d; r.now < end; jobs += r.drain() {
			r.pass(time.Minute)
		}
		return jobs
	}
	jobs := 0
	for range 35 {
		r.ingest("t", 0, 1)
		jobs += r.drain() + wait(gap)
	}
	if jobs > 6 {
		t.Errorf("35 flushes had %d merges", jobs)
	}
	r.explains("they merge in 30m0s")
	if early, late := wait(2*gap-time.Minute), wait(time.Minute); early != 0 || late != 1 {
		t.Errorf("after the last flush, %d jobs ran early and %d on time", early, late)
	}
	// A late row is no usual gap.
	wait(24 * time.Hour)
	if r.ingest("t", 0, 35); wait(10*time.Minute) != 1 {
		t.Error("a late row did not merge after the quiet time")
	}
}

// Each drop is followed by a first run, of which the leader hears nothing, so the cell never pauses for the quiet time.
func TestACellThatIsWrittenAgainAfterADropHasNoUsualGap(t *testing.T) {
	r := newRig(t, nil, "t")
	for range 4 {
		r.ingest("t", 0, 1, 1)
		r.pass(9 * time.Minute)
		r.alterNow(&tampv1.AlterTableRequest{Drop: &tampv1.Cells{}})
		r.ingest("t", 0, 1)
		r.pass(9 * time.Minute)
		r.drain()
	}
	r.ingest("t", 0, 1)
	if r.pass(10 * time.Minute); r.drain() != 1 {
		t.Error("the cell did not merge after the quiet time")
	}
}
