package lab

import (
	"sync"
	"sync/atomic"
	"time"
)

// A tally holds the figures of one timed part. It is safe for concurrent use.
type tally struct {
	commit, start, job, list, ingest histogram
	// window holds the commits since the last point of the time series, and slowestStart the longest that one of those jobs waited.
	window        atomic.Pointer[histogram]
	slowestStart  atomic.Int64
	slowestIngest atomic.Int64

	// These are Unix times in nanoseconds.
	began, lastIngest, lastAnswer atomic.Int64

	fed, jobs, inputs, retired atomic.Uint64
	ingestedBytes, mergedBytes atomic.Uint64
	redone, regranted, invalid atomic.Uint64
	// narrow counts the jobs with fewer inputs than the fan-in, as quiet merges have.
	narrow atomic.Uint64

	// keeping is for scenarios that look at single attempts afterwards.
	keeping atomic.Bool
	mu      sync.Mutex
	kept    []attempt
}

func newTally() *tally {
	t := &tally{}
	t.window.Store(&histogram{})
	return t
}

func (t *tally) ingested(bytes uint64) {
	t.ingestedBytes.Add(bytes)
	t.lastIngest.Store(time.Now().UnixNano())
}

// settle enters an attempt that has ended in the ledger and in the tally.
func (b *bench) settle(a attempt) {
	t := b.tally
	if a.Ready != 0 {
		took := time.Duration(a.Answered - a.Ready)
		t.commit.add(took)
		t.job.add(time.Duration(a.Ready - a.Granted))
		t.window.Load().add(took)
		if t.keeping.Load() {
			t.mu.Lock()
			t.kept = append(t.kept, a)
			t.mu.Unlock()
		}
	}
	if a.Invalid {
		t.invalid.Add(1)
	}
	if !a.Committed {
		t.redone.Add(1)
		return
	}
	b.table(int(a.Table)).remove(a.Removed)
	if a.Due != 0 {
		waited := a.Granted - max(a.Due, t.began.Load())
		t.start.add(time.Duration(waited))
		raise(&t.slowestStart, waited)
	}
	if a.Number > 1 {
		t.regranted.Add(1)
	}
	if a.Inputs < uint64(b.fanIn) {
		t.narrow.Add(1)
	}
	t.inputs.Add(a.Inputs)
	t.retired.Add(a.Removed.Files)
	t.mergedBytes.Add(a.OutputBytes)
	raise(&t.lastAnswer, a.Answered)
	t.jobs.Add(1)
}

// quietFor is the time since the last ingest or job was acknowledged.
func (t *tally) quietFor() time.Duration {
	return time.Since(time.Unix(0, max(t.began.Load(), t.lastIngest.Load(), t.lastAnswer.Load())))
}

// seconds runs from the start of the clock to the last job's verdict.
func (t *tally) seconds() float64 {
	return time.Duration(t.lastAnswer.Load() - t.began.Load()).Seconds()
}

// latencyOf sums up a span of each kept attempt for which include is true.
func (t *tally) latencyOf(span func(attempt) int64, include func(attempt) bool) latency {
	var h histogram
	for _, a := range t.kept {
		if include(a) {
			h.add(time.Duration(span(a)))
		}
	}
	return h.latency()
}
