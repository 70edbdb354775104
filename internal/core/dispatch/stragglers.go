package dispatch

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
)

// A lease that is renewed is never taken away. But an attempt that lasts far longer than its table's jobs do goes on offer.
// Once a slot of another worker has asked and found nothing else to do, the holder is told so at its next renewal, and may
// hand the job back. It may be the job that is slow, so this is done only to its first attempt.

const (
	// An attempt straggles once it has taken this many times as long as expected, and half a lease.
	stragglerFactor = 3
	// The expectation must rest on this many of the table's jobs.
	commitsToExpect = 3
	// A format's further attempts are watched as these end.
	maxStragglers = 64
)

// A straggler is an attempt that will have taken too long by its next renewal.
type straggler struct {
	counter uint64
	job     *catalog.Job
	lateAt  time.Duration
	// An idle slot would take it over.
	wanted bool
}

// Renewed follows the renewal of any lease, and reports whether its holder should hand it back.
func (d *Dispatcher) Renewed(counter uint64) (handBack bool) {
	j, ranMs := d.catalog.Attempt(counter)
	if j == nil || j.Trouble != nil || !j.Table.Merging() {
		return false
	}
	t := d.table(j.Table)
	f := t.format
	if i := slices.IndexFunc(f.stragglers, func(s *straggler) bool { return s.counter == counter }); i >= 0 {
		// Other work may have come for that slot.
		if handBack = f.stragglers[i].wanted && !f.offered; handBack {
			d.failures.noteLoss(d.now, j.Worker())
		}
		f.stragglers[i].wanted = false
		return handBack
	}
	lease := time.Duration(d.catalog.Settings().GetLeaseMs()) * time.Millisecond
	left := max(stragglerFactor*t.expect(j.Bytes()), lease/2) - time.Duration(ranMs)*time.Millisecond
	if t.commits >= commitsToExpect && left < lease/3 && len(f.stragglers) < maxStragglers {
		f.stragglers = append(f.stragglers, &straggler{counter: counter, job: j, lateAt: d.now + left})
	}
	return false
}

func (s *straggler) onOffer(now time.Duration) bool { return !s.wanted && s.lateAt <= now }

// hasStraggler reports whether one is on offer. It also forgets those that have ended.
func (d *Dispatcher) hasStraggler(f *format) bool {
	f.stragglers = slices.DeleteFunc(f.stragglers, func(s *straggler) bool {
		j, _ := d.catalog.Attempt(s.counter)
		return j == nil
	})
	return slices.ContainsFunc(f.stragglers, func(s *straggler) bool { return s.onOffer(d.now) })
}

// overtake follows a claim that found no job.
func (d *Dispatcher) overtake(formats []string, by taker) {
	for _, f := range d.formats {
		if len(f.stragglers) == 0 || !slices.Contains(formats, f.name) || !d.hasStraggler(f) {
			continue
		}
		d.passed = true
		for _, s := range f.stragglers {
			if s.onOffer(d.now) && by.name != s.job.Worker() && by.serves(s.job.Table) && by.failing == nil && !by.unheard && (by.cuts || !s.job.HasCutKeys()) &&
				kindOfRewrite(s.job)&by.barred(s.job.Table) == 0 {
				s.wanted = true
				return
			}
		}
	}
}
