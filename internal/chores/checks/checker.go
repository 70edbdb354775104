package checks

import (
	"slices"
	"strings"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Checker is one worker's offer to a desk.
type Checker struct {
	desk   *Desk
	tables string
	slots  int
	grant  func(*tampv1.Check)

	// A lease keeps its slot until it is answered, even if nobody waits for it any more.
	leases []*lease
	lastID uint64
	// late counts the leases that are.
	late     int
	failedAt time.Time
	rest     time.Duration
}

type lease struct {
	*check
	id      uint64
	granted time.Time
	late    bool
}

func (l *lease) term() time.Duration {
	return leaseTime + time.Duration(min(l.File.GetBytes(), 1<<50))*slowestTimePerByte
}

// Offer adds a worker for the tables with a prefix. grant sends it a check, and must neither block nor use the desk.
func (d *Desk) Offer(tables string, slots int, grant func(*tampv1.Check)) *Checker {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := &Checker{desk: d, tables: tables, slots: slots, grant: grant}
	d.checkers = append(d.checkers, c)
	d.slots[tables] += slots
	return c
}

// Leave ends the offer and its leases. Call it once.
func (c *Checker) Leave() {
	d := c.desk
	d.mu.Lock()
	defer d.mu.Unlock()
	d.checkers = slices.DeleteFunc(d.checkers, func(other *Checker) bool { return other == c })
	if d.slots[c.tables] -= c.slots; d.slots[c.tables] == 0 {
		delete(d.slots, c.tables)
	}
	for _, l := range c.leases {
		if !l.late {
			d.retry(l.check)
		}
	}
	c.slots, c.leases = 0, nil
}

// Report ends a lease with what the worker found. A result for no open lease is ignored.
func (c *Checker) Report(result *tampv1.CheckResult) {
	d := c.desk
	d.mu.Lock()
	defer d.mu.Unlock()
	i := slices.IndexFunc(c.leases, func(l *lease) bool { return l.id == result.GetId() })
	if i < 0 {
		return
	}
	l, now := c.leases[i], d.now()
	if c.leases = slices.Delete(c.leases, i, i+1); l.late {
		c.late--
	}
	switch took := now.Sub(l.granted).Abs(); {
	case result.GetFailed() || took > l.term():
		if c.backOff(now); !l.late {
			d.retry(l.check)
		}
	case result.GetBytes() != l.File.GetBytes() || result.GetChecksum() != l.File.GetChecksum():
		// The fault may be the worker's own, so the collector's reading decides.
		c.backOff(now)
		d.settle(l.check, refused)
	default:
		c.rest = 0
		d.noteReading(l.File.GetBytes(), took)
		d.settle(l.check, sound)
	}
	for c.hasRoom(now) {
		if !c.takeOne(now) {
			break
		}
	}
}

func (c *Checker) backOff(now time.Time) {
	c.failedAt, c.rest = now, min(max(firstRest, 2*c.rest), longestRest)
}

// willing reports whether the worker gets checks once it has a free slot.
func (c *Checker) willing(now time.Time) bool {
	return c.late == 0 && (c.rest == 0 || now.Sub(c.failedAt).Abs() >= c.rest)
}

func (c *Checker) hasRoom(now time.Time) bool { return len(c.leases) < c.slots && c.willing(now) }

// takeOne leases the first waiting check of the worker's tables, if there is one.
func (c *Checker) takeOne(now time.Time) bool {
	d := c.desk
	i := slices.IndexFunc(d.waiting, func(k *check) bool { return strings.HasPrefix(k.Table, c.tables) })
	if i < 0 {
		return false
	}
	k := d.waiting[i]
	copy(d.waiting[1:], d.waiting[:i])
	d.waiting[0], d.waiting = nil, d.waiting[1:]

	c.lastID++
	k.state, k.leases = leased, k.leases+1
	l := &lease{check: k, id: c.lastID, granted: now}
	c.leases = append(c.leases, l)
	// One more byte shows an object that is too long.
	c.grant(&tampv1.Check{Id: l.id, Store: k.store, Path: k.File.GetPath(), MaxBytes: k.File.GetBytes() + 1, LeaseMs: uint64(l.term().Milliseconds())})
	return true
}
