// Package checks leases the reading of large outputs to workers, so that their bytes do not pass through the coordinators.
//
// A worker can only vouch for an output, by reporting the size and checksum that were committed. It is not told that
// checksum. Whatever no worker vouches for goes back to the collector, which reads it itself.
//
// These leases are not logged. They belong to one round of one collector, and a round that is abandoned is checked anew.
// Nothing here blocks or keeps a timer, so the simulator runs it as it is.
package checks

import (
	"slices"
	"strings"
	"sync"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// MaxSlots bounds one worker's checks from one desk.
	MaxSlots = 1024
	// An output goes back to the collector after so many leases.
	maxLeases = 3

	// A lease lasts this long, and as long again as the slowest reading would take.
	leaseTime          = time.Minute
	slowestTimePerByte = time.Microsecond
	// A check is late, and so is also given to another worker, after this long and several times what such a reading has lately taken.
	lateAfter  = 2 * time.Second
	lateFactor = 3
	// Late checks are looked for this often.
	reviewEvery = 100 * time.Millisecond

	// A worker that has not vouched for an output gets no checks for a time, which doubles while that goes on.
	firstRest, longestRest = 50 * time.Millisecond, 15 * time.Second
)

// A Desk matches the outputs that one node's collectors want checked with the workers that offer to. It is safe for concurrent use.
type Desk struct {
	now        func() time.Time
	smallBytes uint64

	mu       sync.Mutex
	checkers []*Checker
	// next is the checker whose turn it is.
	next int
	// slots sums the checkers' slots, by the prefix of their tables.
	slots      map[string]int
	waiting    []*check
	reviewedAt time.Time
	// Sums over recent readings, in which the older ones fade.
	recentSeconds, recentBytes float64
}

// NewDesk returns one that leaves outputs of up to smallBytes to the collector.
func NewDesk(now func() time.Time, smallBytes uint64) *Desk {
	return &Desk{now: now, smallBytes: smallBytes, slots: map[string]int{}, recentSeconds: 1, recentBytes: 30e6}
}

// Takes reports whether a worker could vouch for a file, and whether that is worth a lease.
func (d *Desk) Takes(f *tampv1.File) bool { return f.Checksum != nil && f.GetBytes() > d.smallBytes }

// Slots returns how many of a table's outputs the workers offer to read at once.
func (d *Desk) Slots(table string) (slots int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for prefix, n := range d.slots {
		if strings.HasPrefix(table, prefix) {
			slots += n
		}
	}
	return slots
}

// dispatch gives the waiting checks to the workers in turn, which spreads the bytes over their machines.
func (d *Desk) dispatch(now time.Time) {
	exhausted := map[string]bool{}
	for passed := 0; passed < len(d.checkers) && len(d.waiting) > 0; passed++ {
		d.next = (d.next + 1) % len(d.checkers)
		switch c := d.checkers[d.next]; {
		case !c.hasRoom(now) || exhausted[c.tables]:
		case c.takeOne(now):
			passed = -1
		default:
			exhausted[c.tables] = true
		}
	}
}

// review finds the checks that are late. One rule thus covers workers that are dead, paused, cut off or slow.
func (d *Desk) review(now time.Time) {
	if now.Sub(d.reviewedAt).Abs() < reviewEvery {
		return
	}
	d.reviewedAt = now
	for _, c := range d.checkers {
		for _, l := range c.leases {
			usual := float64(l.File.GetBytes()) * d.recentSeconds / d.recentBytes
			if !l.late && (now.Sub(l.granted).Abs()-lateAfter).Seconds() > lateFactor*usual {
				l.late = true
				c.late++
				d.retry(l.check)
			}
		}
	}
	d.dispatch(now)
}

// retry follows a check's latest lease, if that has come to nothing or is late. Its round waits for it, so it goes first.
func (d *Desk) retry(k *check) {
	switch {
	case k.state != leased:
	case k.leases == maxLeases:
		k.state = refused
	default:
		k.state, d.waiting = waiting, slices.Insert(d.waiting, 0, k)
	}
}

// settle gives a check its outcome, unless it has one.
func (d *Desk) settle(k *check, outcome state) {
	if k.state == waiting {
		d.waiting = slices.DeleteFunc(d.waiting, func(other *check) bool { return other == k })
	}
	if k.state == waiting || k.state == leased {
		k.state = outcome
	}
}

func (d *Desk) noteReading(bytes uint64, took time.Duration) {
	const kept = 0.98
	d.recentSeconds, d.recentBytes = kept*d.recentSeconds+took.Seconds(), kept*d.recentBytes+float64(bytes)
}
