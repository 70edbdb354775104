package dispatch

import (
	"math"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// A worker that is stopped loses the attempt that it has under way. If slots are stopped once in L seconds, a job of T seconds
// loses about T/2L of its slot time. So where attempts are being lost, large jobs are divided into slices that are short enough.
// See journal/merges-by-key-range.md.

const (
	// A job should take this part of a slot's life. One may take twice that, and it then loses 5% of its time.
	partOfLife = 0.05
	// The attempts that have ended count for less as they age, by a factor of e in this time.
	lifeMemory = 10 * time.Minute
	// A slot's life is worked out as if so much more work had been done, so that a single crash shrinks no job by much.
	calmCredit = time.Minute
)

// lifetimes is what a format's attempts have shown of its workers.
type lifetimes struct {
	done, lost attemptSum
	losses     float64
	fadedAt    time.Duration
}

type attemptSum struct{ seconds, bytes float64 }

func (l *lifetimes) fade(now time.Duration) {
	if now-l.fadedAt < time.Second {
		return
	}
	k := math.Exp(-float64(now-l.fadedAt) / float64(lifeMemory))
	l.done, l.lost = attemptSum{k * l.done.seconds, k * l.done.bytes}, attemptSum{k * l.lost.seconds, k * l.lost.bytes}
	l.losses, l.fadedAt = k*l.losses, now
}

func (l *lifetimes) noteAttempt(now time.Duration, j *catalog.Job, end catalog.AttemptEnd) {
	l.fade(now)
	sum := &l.done
	if end.Interrupted {
		sum, l.losses = &l.lost, l.losses+1
	} else if !end.Committed {
		return
	}
	sum.seconds += min(float64(end.TookMs)/1000, lifeMemory.Seconds())
	sum.bytes += float64(j.Bytes())
}

// speed returns the bytes that a slot merges in a second.
func (l *lifetimes) speed() float64 {
	switch {
	case l.done.seconds > max(1, l.lost.seconds/8):
		return l.done.bytes / l.done.seconds
	case l.lost.seconds > 0:
		return min(guessedBytesPerSecond, l.lost.bytes/l.lost.seconds) // The jobs that were lost were slower than this.
	}
	return guessedBytesPerSecond
}

// mostJobBytes returns the size of a job that its worker is likely to outlive, or 0 if any will do.
func (l *lifetimes) mostJobBytes(now time.Duration) uint64 {
	if l.fade(now); l.losses < 0.5 {
		return 0
	}
	life := (l.done.seconds + l.lost.seconds + calmCredit.Seconds()) / l.losses
	return uint64(min(l.speed()*life*partOfLife, 1<<60)) + 1
}

// shortening returns how a waiting job is divided that its workers would seldom outlive, or nil.
func (d *Dispatcher) shortening(j *catalog.Job, by taker) *wire.Narrow {
	policy, m := j.Table.Spec().GetPolicy(), j.Merge()
	most := d.formatOf(j.Table).mostJobBytes(d.now)
	if most == 0 {
		return nil
	}
	most = max(most, policy.GetTargetFileBytes())
	if j.Bytes()/tolerance <= most || !d.declaresSlices(by, j.Table) || j.Trouble.GetQuarantined() || policy.GetOwnPlanner() {
		return nil
	}
	if j.Slice() != nil {
		return dividing(j, most)
	}
	if rewrites, _ := m.Rewrites(); m != nil && (rewrites || !m.State().GetMaySlice()) {
		return nil
	}
	return d.ifItDivides(j, &wire.Narrow{Job: uint64(j.ID), PartBytes: most, MayCut: by.cuts, MaySlice: true})
}
