package dispatch

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Failures cannot tell a bad run from workers that are broken, small or short-lived. So they only get a run suspected, which
// lets the rest of its cell merge. To have it quarantined takes a witness: a worker that has committed a job of the format,
// has since failed only jobs with that run, and reports the failure itself. A worker that has just committed is given a
// suspected run at once, and so either clears it or becomes that witness.

// Suspected runs are on offer for this long after a commit, which gives its worker the time to ask.
const witnessSoughtFor = time.Second

// testimony is a format's part in that.
type testimony struct {
	witnesses   map[string]*witness
	suspects    *choosyJobs
	soughtUntil time.Duration
}

// A witness is what a worker has done since its last commit, or since it was first heard of.
type witness struct {
	at        time.Duration // Of that.
	committed bool
	// It has been given a suspected run.
	asked bool
	// The last job that it has failed, or 0, and the runs that all of those had.
	failed catalog.JobID
	table  catalog.TableID
	common []catalog.Position
}

func newTestimony() testimony {
	return testimony{witnesses: map[string]*witness{}, suspects: newChoosyJobs()}
}

func (d *Dispatcher) noteTestimony(f *format, j *catalog.Job, end catalog.AttemptEnd) {
	if !end.Committed && end.Cause != tampv1.ReleaseCause_RELEASE_CAUSE_FAILED && !blamesFile(end.Cause) {
		return
	}
	w := f.witnesses[j.Worker()]
	if w == nil {
		w = &witness{at: d.now}
		f.witnesses[j.Worker()] = w
	}
	switch {
	case end.Committed:
		*w, f.soughtUntil = witness{at: d.now, committed: true}, d.now+witnessSoughtFor
	case w.failed == 0:
		w.failed, w.table, w.common = j.ID, j.Table.ID(), slices.Clone(j.Positions())
	default:
		w.failed = j.ID
		w.common = slices.DeleteFunc(w.common, func(p catalog.Position) bool { return j.Table.ID() != w.table || !slices.Contains(j.Positions(), p) })
	}
}

// failedOnSoundWorker reports whether a job's last failure was a witness's. If the job is known to need much memory, the
// worker must have named a file, since it may be one that does not say how much it has.
func (d *Dispatcher) failedOnSoundWorker(j *catalog.Job) bool {
	w := d.formatOf(j.Table).witnesses[j.Worker()]
	return w != nil && w.committed && w.failed == j.ID && len(w.common) > 0 &&
		!j.WentSilent() && (j.Trouble.GetNeedsMemoryBytes() == 0 || blamesFile(j.Trouble.GetCause()))
}

// believes reports whether two workers that name one file get it quarantined. One must be a witness, unless no worker has
// lately committed, so that there is none to wait for. Then neither may have failed without that run.
func (d *Dispatcher) believes(j *catalog.Job, a, b *wire.Blame) bool {
	f := d.formatOf(j.Table)
	believed := f.lastCommit.number == 0 || d.now-f.lastCommit.at >= lossMemory
	for _, blame := range []*wire.Blame{a, b} {
		w := f.witnesses[blame.GetWorker()]
		onlyThere := w != nil && w.table == j.Table.ID() && slices.Contains(w.common, catalog.Position(blame.GetPosition()))
		if onlyThere && w.committed {
			return true
		}
		believed = believed && (w == nil || onlyThere)
	}
	return believed
}

// seekWitness lets a sound worker try a suspected run before its wait is over. One that may kill its workers must wait.
func (d *Dispatcher) seekWitness(j *catalog.Job) {
	if !j.Trouble.GetSuspected() || j.WentSilent() || j.Trouble.GetNeedsMemoryBytes() != 0 {
		return
	}
	f := d.formatOf(j.Table)
	if f.suspects.add(d.newWaitingJob(j)); f.lastCommit.number > 0 {
		f.soughtUntil = d.now + witnessSoughtFor
	}
}

func (d *Dispatcher) seeksWitness(f *format) bool {
	return d.leastChoosy(f, f.suspects) != nil && d.now < f.soughtUntil
}

// suspectFor returns a suspected run's job for a worker that has just committed, once for each commit, or nil.
func (d *Dispatcher) suspectFor(f *format, by taker) *waitingJob {
	if f.suspects.Len() == 0 {
		return nil
	}
	w := f.witnesses[by.name]
	if w == nil || w.failed != 0 || w.asked {
		d.passed = d.passed || d.seeksWitness(f)
		return nil
	}
	job := d.largestFor(f, f.suspects, by)
	w.asked = job != nil
	return job
}
