// Package dispatch decides which jobs start, and what becomes of those that fail.
//
// Every replica notes, as entries are applied, the places where a merge may have become possible.
// Only the leader looks at them, and only when a slot is free, so planning costs the same for each
// job whatever the size of the table. Nothing here is replicated: the catalog checks each decision.
package dispatch

import (
	"container/heap"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// A search for work stops after this many hints that came to nothing, so that the step loop goes on.
const maxMisses = 2048

// A claim passes over at most this many tables that its worker is backing off from.
const maxPassed = 1024

// Doors steer by an offer's rate, so it must show a change within a few entries.
const rateMemory = 20 * time.Millisecond

// A format is prompt once no job that was next in turn has waited this long, for as long again.
const promptWait = 250 * time.Millisecond

// A Dispatcher follows one catalog.
type Dispatcher struct {
	catalog *catalog.Catalog
	now     time.Duration
	leading bool

	tables   map[uint64]*table
	formats  []*format // By name.
	turn     int       // Rotates among the formats of a poll.
	resting  *btree.BTreeG[*rest]
	retries  retries
	failures failures

	waited time.Duration
	misses int
	runs   []catalog.Run // Scratch.
}

// A format holds the tables that may have work for the workers that can merge it.
type format struct {
	name    string
	queue   queue
	granted int // To the first table of the queue, in this turn.
	// What this shard adds to its tags to compare them with those of other shards.
	offset time.Duration
	// Hints, due retries and tentative grants: a rough count of the jobs that there are.
	chances, tentative int
	recent             float64 // Grants, each fading over rateMemory.
	behindUntil        time.Duration
}

type table struct {
	*catalog.Table
	format *format
	share

	fresh     freshHints
	resting   map[uint64]*rest // By position.
	retries   []uint64         // Jobs that are due for another attempt.
	tentative catalog.Positions
}

// New starts to follow a catalog. It reads every run once.
func New(c *catalog.Catalog) *Dispatcher {
	d := &Dispatcher{
		catalog: c, tables: map[uint64]*table{},
		resting: btree.NewBTreeGOptions((*rest).less, btree.Options{NoLocks: true}),
		retries: newRetries(),
	}
	for t := range c.TablesAfter(0) {
		if t.HasPairs() {
			d.TableChanged(t)
		}
	}
	c.Observe(d)
	return d
}

// SetTime gives the node's monotonic time, and wakes what was waiting for it.
func (d *Dispatcher) SetTime(now time.Duration) {
	if d.leading {
		fade := math.Exp(-float64(now-d.now) / float64(rateMemory))
		for _, f := range d.formats {
			f.recent *= min(fade, 1)
		}
	}
	d.now, d.misses = now, 0
	d.wakeRested()
	d.wakeRetries()
	d.failures.prune(now)
}

func (d *Dispatcher) table(of *catalog.Table) *table {
	t := d.tables[of.ID()]
	if t == nil {
		name := of.Spec().GetFormat()
		i, found := d.findFormat(name)
		if !found {
			d.formats = slices.Insert(d.formats, i, &format{name: name})
		}
		t = &table{Table: of, format: d.formats[i]}
		d.tables[of.ID()] = t
	}
	return t
}

func (d *Dispatcher) findFormat(name string) (int, bool) {
	return slices.BinarySearchFunc(d.formats, name, func(f *format, name string) int { return strings.Compare(f.name, name) })
}

// Offers returns the formats that have a job ready. It also reports whether it gave up looking, in
// which case it should be asked again after SetTime.
func (d *Dispatcher) Offers() (offers []*wire.Offer, more bool) {
	for _, f := range d.formats {
		if c, ok := d.next(f, nil); ok {
			// One hint may stand for a whole backlog, so the offer also grows with what was just taken.
			jobs := min(max(f.chances+2*f.tentative, c.alike), 1<<30)
			offers = append(offers, &wire.Offer{
				Format: f.name, Jobs: uint32(jobs), Rate: uint32(f.recent / rateMemory.Seconds()), Prompt: d.now >= f.behindUntil,
				Clock: int64(f.queue.clock + f.offset), Finish: int64(c.table.finish + f.offset),
				Step: int64(c.table.weighed(c.table.expect(c.table.usualBytes))) / int64(f.queue.Len()),
			})
		}
	}
	return offers, d.misses >= maxMisses
}

// A choice is a waiting job, or the inputs of a new one.
type choice struct {
	table  *table
	job    uint64
	hint   hint
	inputs []catalog.Run
	beyond *catalog.Run // The free run after the inputs, if there is one.
	alike  int          // About how many jobs the same stretch holds.
}

// next finds the job that should start next, in a table that the worker may try. The worker may be nil.
func (d *Dispatcher) next(f *format, w *failingWorker) (choice, bool) {
	q := &f.queue
	var passed []*table
	defer func() {
		for _, t := range passed {
			t.enqueue() // As if it had been idle, so that the next claim gets further.
		}
	}()
	for q.Len() > 0 && d.misses < maxMisses && len(passed) < maxPassed {
		t := q.tables[0]
		if !w.mayTry(d.now, t.ID()) {
			passed = append(passed, t)
		} else if c, ok := d.nextOf(t); ok {
			c.table = t
			return c, true
		} else if d.misses >= maxMisses {
			break
		}
		heap.Pop(q)
		f.granted = 0
	}
	return choice{}, false
}

// nextOf finds the job that a table should start next.
func (d *Dispatcher) nextOf(t *table) (choice, bool) {
	if job := d.dueRetry(t); job != 0 {
		t.format.behindUntil = d.now + promptWait
		return choice{job: job}, true
	}
	for h, ok := t.fresh.first(); ok && d.misses < maxMisses; h, ok = t.fresh.first() {
		if c, ok := d.examine(t, h); ok {
			if d.now-c.hint.since > promptWait {
				t.format.behindUntil = d.now + promptWait
			}
			return c, true
		}
		d.misses++
	}
	return choice{}, false
}

// Plan returns a grant for a claim, or nil. Its inputs count as reserved until Settle.
// The claim is one of a batch of the given size.
func (d *Dispatcher) Plan(claim *wire.Claim, batch int) *wire.Grant {
	names, w := claim.GetPoll().GetFormats(), d.failures.workers[claim.GetPoll().GetWorker()]
	d.turn++
	for n := range names {
		i, found := d.findFormat(names[(d.turn+n)%len(names)])
		if !found {
			continue
		}
		f := d.formats[i]
		c, ok := d.next(f, w)
		if !ok {
			continue
		}
		t := c.table
		if claim.GetClockFormat() == f.name {
			f.offset = max(f.offset, time.Duration(claim.GetClock())-t.finish)
		}
		f.tentative++
		f.recent++
		g := &wire.Grant{
			Table: t.ID(), Job: c.job, Session: claim.GetSession(), Call: claim.GetCall(),
			Worker: claim.GetPoll().GetWorker(), Build: claim.GetPoll().GetBuild(),
		}
		var bytes uint64
		if c.job != 0 {
			delete(d.retries.due, c.job)
			bytes = d.catalog.Waiting(c.job).Bytes()
		} else {
			for i := range c.inputs {
				bytes += c.inputs[i].Bytes
			}
			t.take(c, g)
			d.waited = d.now - c.hint.since
		}
		w.tries(d.now, t.ID())
		t.charge(bytes)
		if f.granted++; f.granted >= turnLength(batch) {
			f.granted = 0
			t.requeue()
		}
		return g
	}
	return nil
}

// NoJob returns the outcome of a claim for which Plan had nothing. If there may be jobs that are only not for
// this worker, it tells the door to offer them to others for a while.
func (d *Dispatcher) NoJob(claim *wire.Claim) *wire.Outcome {
	outcome := catalog.NoJob()
	if d.failures.workers[claim.GetPoll().GetWorker()] != nil {
		outcome.Refusal.RetryAfterMs = uint64(firstPause.Milliseconds())
	}
	return outcome
}

// Waited returns the age of the hint from which the last new job was planned. A hint that no slot was free
// for may be older than the job's last input, so under a backlog this errs on the long side.
func (d *Dispatcher) Waited() time.Duration { return d.waited }

// turnLength is how many jobs a table gets in a row. Jobs from one table lie together in memory and
// cost far less, so turns lengthen while many slots are free at once, and come round quickly anyway.
func turnLength(batch int) int { return min(1+batch/3, 32) }

func (t *table) take(c choice, g *wire.Grant) {
	g.Partition, g.Window, g.Positions = c.hint.Partition, c.hint.Window, make([]uint64, len(c.inputs))
	for i := range c.inputs {
		g.Positions[i] = c.inputs[i].Position
		t.tentative.Set(g.Positions[i], true)
		t.removeFresh(g.Positions[i])
	}
	if c.beyond != nil {
		t.addFresh(hint{Place: c.beyond.Place, quiet: c.hint.quiet, since: c.hint.since})
	}
}

// Settle ends the tentative reservation of a planned grant that was applied, refused or lost.
func (d *Dispatcher) Settle(g *wire.Grant) {
	t := d.tables[g.GetTable()]
	t.format.tentative--
	if g.GetJob() != 0 {
		if j := d.catalog.Waiting(g.GetJob()); j != nil && !d.retries.scheduled(j.ID) {
			t.correct(0)
			d.JobWaits(j)
		}
		return
	}
	positions, failed := g.GetPositions(), false
	for _, position := range positions {
		failed = t.tentative.Set(position, false) || failed
	}
	if failed {
		t.correct(0)
		cell := catalog.Cell{Partition: g.GetPartition(), Window: g.GetWindow()}
		d.runs = t.Around(catalog.Span{Cell: cell, First: positions[0], Last: positions[len(positions)-1]}, 1, d.runs)
		d.Freed(t.Table, d.runs)
	}
}
