package dispatch

import (
	"cmp"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// A writer names its cells only when it commits, and a commit is never held. So the leader slows a writer's next begin by the
// cells of its last commits. It follows the writers of a table only while that table has a cell which slows them, or is above
// its backlog limit. A writer that waits is refused with a time to retry, and keeps its turn meanwhile. Holding its call instead
// would hold up the other tables in the same batch.

const (
	// Further writers of one table count as a single one. Further leases of the shard are not followed.
	maxWriters, maxFollowedLeases = 4096, 1 << 16
	// A writer that has not asked for this long, or for twice its last pause, is taken to have left. A table that is no longer behind
	// is forgotten this long after it last needed watching.
	writerMemory = time.Minute
	leaseMemory  = 10 * time.Minute
	// A tie's runs halve with each commit that misses its cell. Below this many, the tie ends.
	leastTieRuns = 0.1

	// A Go client multiplies a wait of under a second by up to eight, so a wait is either well under that, or just that.
	shortRetry, longRetry = 100 * time.Millisecond, time.Second
)

// watchedTables are those whose writers the leader follows.
type watchedTables struct {
	tables map[catalog.TableID]*watchedTable
	// The open ingests of those tables, by their tokens' counters.
	leases  map[uint64]followedLease
	sweptAt time.Duration
}

type followedLease struct {
	table  catalog.TableID
	writer *writer
	at     time.Duration
}

type watchedTable struct {
	// For status: its name, and why a writer was last refused.
	name, lastReason string

	neededAt time.Duration
	// Those that have left keep their turns while there is room, or one that flushes seldom would be refused each time as a newcomer.
	writers map[uint64]*writer
	left    int
	// A program that commits once and ends, as "tamp put" does, has no last commits. So a writer starts with the
	// tie of the first commits of other writers. lastNewcomer made the latest of those.
	newcomers    tie
	lastNewcomer *writer
	// While the table is above its backlog limit, each writer may add as many runs as this count rises by.
	repaid float64
}

// A tie is the deep cell that a writer has lately added to, and about how many runs each of its ingests adds there.
type tie struct {
	cell *deepCell
	runs float64
}

type writer struct {
	id uint64
	tie
	hasCommitted  bool
	producer      string // Of its last commit.
	seenAt, pause time.Duration
	hasLeft       bool
	// It counts as waiting until then.
	waitsUntil time.Duration
	// Its turn in a cell. It has one at most, so a writer with many ingests waiting goes no faster than one with few.
	ticketIn *deepCell
	ticket   float64
	// Above the backlog limit, it may begin once its table has repaid this much.
	owes float64
}

func (d *Dispatcher) watch(of *catalog.Table) *watchedTable {
	w := d.watched.tables[of.ID()]
	if w == nil {
		w = &watchedTable{name: strings.Clone(of.Spec().GetName()), writers: map[uint64]*writer{}}
		d.watched.tables[of.ID()] = w
	}
	w.neededAt = d.now
	return w
}

// writerOf returns the writer of a command that begins an ingest.
func (w *watchedTable) writerOf(cmd *wire.Command, now time.Duration) *writer {
	id := cmp.Or(cmd.GetBeginIngest().GetWriter(), cmd.GetOwner())
	if w.writers[id] == nil && len(w.writers) >= maxWriters {
		id = 0
	}
	by := w.writers[id]
	if by == nil {
		by = &writer{id: id, tie: w.newcomers, owes: w.repaid + 1, seenAt: now}
		w.writers[id] = by
	}
	w.see(by, now)
	return by
}

// see is for a writer that is among the table's.
func (w *watchedTable) see(by *writer, now time.Duration) {
	if by.hasLeft {
		w.left--
	}
	if now-by.seenAt >= time.Second {
		by.pause = now - by.seenAt
	}
	by.seenAt, by.hasLeft = now, false
}

// admitWriter returns the refusal of a begin that must wait for its table's merges, or nil.
func (d *Dispatcher) admitWriter(of *catalog.Table, cmd *wire.Command) *wire.Outcome {
	w, overLimit := d.watched.tables[of.ID()], d.HoldsBack(of)
	if overLimit {
		w = d.watch(of)
	} else if w == nil {
		return nil
	}
	by := w.writerOf(cmd, d.now)
	if by == w.lastNewcomer {
		w.newcomers, w.lastNewcomer = tie{}, nil // It has come back, so it says nothing of those that do not.
	}
	if overLimit && w.repaid < by.owes {
		return w.refuse(by, d.now, retryAfterMs*time.Millisecond, d.overBacklog(of))
	}
	if wait := d.takeTurn(by); wait >= longRetry {
		return w.refuse(by, d.now, longRetry, by.cell.explain())
	} else if wait > 0 {
		return w.refuse(by, d.now, min(wait, shortRetry), by.cell.explain())
	}
	by.owes = w.repaid + 1
	return nil
}

// takeTurn returns how long a writer is likely to wait for its cell, or 0 if its turn has come.
func (d *Dispatcher) takeTurn(by *writer) time.Duration {
	c := by.cell
	if c.excess() <= 0 || !d.hasWorkers(c.table) {
		return 0
	}
	if c.advance(d.now); by.ticketIn != c {
		by.ticketIn, by.ticket = c, c.claim(by.runs)
	}
	if ahead := by.ticket - c.allowed; ahead > 0 {
		return time.Millisecond + time.Duration(ahead/c.rate()*float64(time.Second))
	}
	by.ticketIn = nil
	return 0
}

func (w *watchedTable) refuse(by *writer, now, retryAfter time.Duration, reason string) *wire.Outcome {
	by.waitsUntil, w.lastReason = now+countsAsWaitingFor, reason
	refusal := wire.Throttle(uint64(retryAfter.Milliseconds()), "%s", reason)
	refusal.Refusal.TableIsBehind = true
	return refusal
}

func (c *deepCell) explain() string {
	return fmt.Sprintf("in table %q, %s has %d runs waiting to be merged, above its target of %d, so its writers are slowed: add workers",
		c.of.Spec().GetName(), c.Describe(), c.waitingRuns, c.table.targetRuns())
}

// repay lets the writers of a table that is above its limit add half as many runs as a merge has taken away, in equal parts.
// So a live writer that adds one run at a time goes on, while the backfill that made the backlog waits for it to shrink.
func (d *Dispatcher) repay(t *table, runs int) {
	if w := d.watched.tables[t.ID()]; w != nil {
		w.repaid += float64(runs) / float64(2*max(1, len(w.writers)-w.left))
	}
}

// Began follows the grant of an ingest lease. It reports whether the writer must ask for its next one too, rather than use a block.
func (d *Dispatcher) Began(cmd *wire.Command, table catalog.TableID, counter uint64) (askAgain bool) {
	w := d.watched.tables[table]
	if w == nil {
		return d.crowding.isRecent(d.now, table)
	}
	by := w.writerOf(cmd, d.now)
	if len(d.watched.leases) < maxFollowedLeases {
		d.watched.leases[counter] = followedLease{table, by, d.now}
	}
	return d.crowding.isRecent(d.now, table) || !by.hasCommitted || by.cell.isWorthACall()
}

// Committed follows a result. It reports whether that has added to a cell whose writers are slowed.
func (d *Dispatcher) Committed(packed string) (slowed bool) {
	if len(d.watched.tables) == 0 {
		return false
	}
	token := wire.TokenOfResult(packed)
	lease := d.watched.leases[token.Counter]
	delete(d.watched.leases, token.Counter)
	id := cmp.Or(token.Table, lease.table)
	w, t := d.watched.tables[id], d.tables[id]
	if w == nil || t == nil {
		return false
	}
	var result wire.Result
	result.Unpack(packed)
	deepest, runs := t.deepestOf(result.Runs)
	if by := lease.writer; by != nil {
		if !by.hasCommitted {
			w.newcomers.follow(deepest)
			w.lastNewcomer, by.tie = by, tie{}
		}
		by.follow(deepest)
		by.hasCommitted, by.owes = true, by.owes+float64(runs-1)
		if by.producer != result.Producer {
			by.producer = strings.Clone(result.Producer)
		}
		if w.writers[by.id] == nil && len(w.writers) < maxWriters {
			w.writers[by.id], by.hasLeft = by, false // Its upload took longer than writers are remembered.
		}
		if w.writers[by.id] == by {
			w.see(by, d.now)
		}
	}
	return deepest.cell.isWorthACall()
}

// deepestOf returns the deep cell with the most excess among those of some packed runs, and how many runs there are in all.
func (t *table) deepestOf(packedRuns string) (deepest tie, runs int) {
	for run := range runstore.Each(packedRuns) {
		runs++
		home, _ := t.HomeOf(run.Cell)
		switch c := t.known[home]; {
		case c == nil || c.deep == nil:
		case c.deep == deepest.cell:
			deepest.runs++
		case deepest.cell == nil || c.deep.excess() > deepest.cell.excess():
			deepest = tie{c.deep, 1}
		}
	}
	return deepest, runs
}

// follow takes the tie of one more commit.
func (t *tie) follow(last tie) {
	if last.cell != nil && (last.cell == t.cell || last.cell.excess() >= t.cell.excess()) {
		*t = last
	} else if t.runs /= 2; t.runs < leastTieRuns {
		*t = last
	}
}

// forgetWriters runs once a second.
func (d *Dispatcher) forgetWriters(now time.Duration) {
	w := &d.watched
	if now-w.sweptAt < time.Second {
		return
	}
	w.sweptAt = now
	maps.DeleteFunc(w.tables, func(id catalog.TableID, watched *watchedTable) bool {
		watched.noteLeavers(now)
		t := d.tables[id]
		return now-watched.neededAt >= writerMemory && (t == nil || t.deepCells.Len() == 0 && !d.HoldsBack(t.Table))
	})
	maps.DeleteFunc(w.leases, func(_ uint64, l followedLease) bool { return now-l.at >= leaseMemory || w.tables[l.table] == nil })
}

func (w *watchedTable) noteLeavers(now time.Duration) {
	crowded := len(w.writers) > maxWriters/2
	w.left = 0
	maps.DeleteFunc(w.writers, func(_ uint64, by *writer) bool {
		if by.hasLeft = now-by.seenAt >= max(writerMemory, 2*by.pause); by.hasLeft && !crowded {
			w.left++
		}
		return by.hasLeft && crowded
	})
}
