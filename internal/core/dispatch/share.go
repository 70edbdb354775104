package dispatch

import (
	"math/bits"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// Tables share slots by time, as in weighted fair queueing. A grant adds the job's expected duration, over
// the table's weight, to the table's tag, and the end of the attempt corrects that by what it really took.
// The table whose tag would be lowest after its next job goes first. So a table of short jobs gets many for
// each long job of another, and a table that needs less than its share is served at once.

const (
	// A table's jobs are expected to take at least this long until one has ended. A guess that is too
	// low would let it take every slot before the first correction.
	firstGuess = time.Second
	// They are also expected to merge no faster than this.
	guessedBytesPerSecond = 100 << 20
	// Every job is taken to cost as much as merging this many more bytes.
	jobOverheadBytes = 1 << 20
	// An attempt that fails counts as at least this long, which puts a failing table behind the sound ones.
	failureCharge = time.Second
)

// A share is a table's account of slot time.
type share struct {
	tag time.Duration
	// The tag after one more usual job. It orders the queue, so it changes only in takePlace.
	finish time.Duration
	// The order of arrival in the queue, which breaks ties.
	ticket uint64
	// The table's index in the queue, plus one. It is 0 for a table that is not queued.
	slot int

	// How many times its weight is doubled for its deepest cell, unless many tables are deep: see boost.
	doublings int
	// The attempts that have ended without a commit since the last one that committed.
	vainAttempts int

	// When it joined the queue, and the most jobs that it has had ready for each second since then.
	joinedAt  time.Duration
	eagerness float64

	// Moving averages over the attempts that committed. They are 0 before the first.
	usualTime  time.Duration
	usualBytes uint64
	commits    int
	// The attempts that this leader granted and that have not ended, and what they were expected to take.
	running  int
	expected time.Duration
}

// A queue holds the tables of a format that may have work, with the next to be served on top.
type queue struct {
	indexedHeap[*table]
	tickets uint64
	// The highest tag from which a job has started, not counting the guesses for jobs that were still running.
	// A table that was idle joins near here, so it saves up little credit.
	clock time.Duration
	// How long the job in a busy slot usually takes: an average that is weighted by length. The second is the
	// longest such average of any shard. See nextCharge.
	usualTime, usualElsewhere time.Duration
	now                       time.Duration
	pools                     []pool
	// The tables that have a deep cell, and the sum of the factors by which their weights would rise for it.
	deepTables, deepWeight int
}

func newQueue(now time.Duration) queue {
	return queue{now: now, indexedHeap: indexedHeap[*table]{
		less: func(a, b *table) bool { return a.finish < b.finish || (a.finish == b.finish && a.ticket < b.ticket) },
		slot: func(t *table) *int { return &t.slot },
	}}
}

func (q *queue) usualJob() time.Duration { return max(q.usualTime, q.usualElsewhere) }

// enqueue gives a table that may have work a place in its format's queue.
func (t *table) enqueue() {
	if t.slot == 0 {
		q := &t.format.queue
		// The job that set the clock may have started as much as its own length ahead of its turn.
		t.tag, t.joinedAt, t.eagerness = max(t.tag, q.clockFor(t)-q.usualJob()), q.now, 1
		t.takePlace()
	}
}

// requeue moves a table to where its tag now puts it.
func (t *table) requeue() {
	if t.slot != 0 {
		t.takePlace()
	}
}

func (t *table) takePlace() {
	q := &t.format.queue
	q.tickets++
	t.ticket, t.finish = q.tickets, t.tag+t.nextCharge()
	q.set(t)
}

// nextCharge is what the table's next job is likely to add to its tag. Without a job of its own to go by, it takes the
// format's usual one, but less of that the more slowly its work has come. So a live table that is new to this leader
// is not left behind all the backfills that are new too.
func (t *table) nextCharge() time.Duration {
	if t.usualTime != 0 {
		return t.weighed(t.usualTime)
	}
	q := &t.format.queue
	t.eagerness = max(t.eagerness, float64(t.ready.chances())/(1+(q.now-t.joinedAt).Seconds()))
	return time.Duration(float64(t.weighed(q.usualJob())) * (1 - 1/t.eagerness))
}

// HearUsualJobs takes a door's news of how long jobs take in all the shards.
func (d *Dispatcher) HearUsualJobs(jobs []*wire.UsualJob) {
	for _, usual := range jobs {
		if i, found := d.findFormat(usual.GetFormat()); found {
			d.formats[i].queue.usualElsewhere = time.Duration(usual.GetNanoseconds())
		}
	}
}

// next returns the table of a pool that is next to be served, or nil. It moves back those whose place rests on a
// guess that has since proved too low.
func (q *queue) next(pool string) *table {
	t := q.first(pool)
	for t != nil && t.usualTime == 0 && t.finish < t.tag+t.nextCharge()*7/8 {
		t.takePlace()
		t = q.first(pool)
	}
	return t
}

func (t *table) weighed(d time.Duration) time.Duration {
	return d / time.Duration(max(1, t.Spec().GetPolicy().GetWeight())<<t.boost())
}

// boost returns how many times the table's weight is doubled now. If each of 500 deep tables had 64 times its weight, any other
// table would get one job in 32,000. So once they outweigh the others, they all lose the same number of doublings, down to one.
func (t *table) boost() int {
	if t.doublings == 0 {
		return 0
	}
	q := &t.format.queue
	most := 1<<maxDoublings + deepWeightForEachOther*max(0, q.Len()-q.deepTables)
	return max(1, t.doublings-bits.Len(uint((q.deepWeight-1)/most)))
}

// countDeep adds a table with so many doublings to the sums, or takes it away.
func (q *queue) countDeep(doublings, sign int) {
	if doublings > 0 {
		q.deepTables, q.deepWeight = q.deepTables+sign, q.deepWeight+sign<<doublings
	}
}

// setDoublings changes a table's weight. The slot time by which the table is ahead of its share is weighed anew,
// or a cell that has just become deep would wait a whole round for the job that it had before.
func (t *table) setDoublings(doublings int) {
	if doublings == t.doublings {
		return
	}
	q, before := &t.format.queue, t.boost()
	q.countDeep(t.doublings, -1)
	q.countDeep(doublings, +1)
	t.doublings = doublings
	if clock := q.clockFor(t); t.tag > clock {
		t.tag = clock + (t.tag-clock)<<before>>t.boost()
	}
	t.requeue()
}

// expect guesses how long a job of some bytes will hold its slot.
func (s *share) expect(bytes uint64) time.Duration {
	if s.usualTime == 0 {
		return max(firstGuess, time.Duration(float64(time.Second)*min(float64(bytes)/guessedBytesPerSecond, 3600)))
	}
	ratio := float64(bytes+jobOverheadBytes) / float64(s.usualBytes+jobOverheadBytes)
	return time.Duration(min(float64(s.usualTime)*ratio, float64(time.Hour)))
}

// charge accounts for a job that is being granted.
func (t *table) charge(bytes uint64) {
	expected := t.expect(bytes)
	t.tag += t.weighed(expected)
	t.running++
	t.expected += expected
}

// correct replaces what one attempt was expected to take by what it took. Attempts are not told apart, since
// their expectations add up to the same.
func (t *table) correct(took time.Duration) {
	if t.running == 0 {
		return // An earlier leader granted it.
	}
	expected := t.expected / time.Duration(t.running)
	t.running--
	t.expected -= expected
	t.tag += t.weighed(took - expected)
	t.requeue()
}

// AttemptEnded implements catalog.Observer.
func (d *Dispatcher) AttemptEnded(j *catalog.Job, end catalog.AttemptEnd) {
	t, took := d.table(j.Table), max(time.Millisecond, time.Duration(end.TookMs)*time.Millisecond)
	if q := &t.format.queue; end.Committed {
		q.usualTime += time.Duration(float64(took-q.usualTime) * float64(took) / float64(took+4*q.usualTime))
	}
	switch {
	case end.Committed && t.usualTime == 0:
		t.usualTime, t.usualBytes = took, j.Bytes()
	case end.Committed:
		t.usualTime, t.usualBytes = (3*t.usualTime+took)/4, (3*t.usualBytes+j.Bytes())/4
	case end.Failed():
		took = max(took, failureCharge)
	}
	t.correct(took)
	t.format.noteAttempt(d.now, j, end)
	if d.dueCut(t) != nil {
		t.enqueue() // That may have been the last cutter.
	}
	d.failures.note(d.now, j.Worker(), t.ID(), end)
	d.noteTestimony(t.format, j, end)
	if t.vainAttempts++; end.Committed {
		t.commits, t.vainAttempts = t.commits+1, 0
		t.lastCommit = lastCommit{d.failures.commits, d.now}
		t.format.lastCommit = t.lastCommit
	}
}

// Queued reports whether a table waits for a slot. It may turn out to have no job when its turn comes.
func (d *Dispatcher) Queued(of *catalog.Table) bool {
	t := d.tables[of.ID()]
	return t != nil && t.slot != 0 || d.backlogs[of.ID()] != nil
}
