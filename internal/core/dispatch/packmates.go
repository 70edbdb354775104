package dispatch

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/packname"
)

// Cells whose blocks were filled by files of one pack are packmates. Their other inputs mostly share packs too, as when a writer
// flushes the same tables each time. So a worker that gets the job of one in its turn is given the others next, and
// reads each pack once. See journal/packs.md.
//
// No job waits for that worker: any other gets it in its table's turn. And a packmate is charged to its table like any job.
// For example, table A has 100 packmates ready, and table B one cell. A worker of 4 slots gets A's job in its turn and 7
// more. Its next claim goes by the queue again, where A is now 8 jobs behind B.

const (
	// A streak is a job in its turn and the packmates that follow it. It fills a worker's slots at most so many times,
	// which is the longest that another table waits for it.
	streakRounds = 2
	maxStreak    = 32
	// A pack's files commit together, and a streak ends, well within this. Both are forgotten after one or two such times.
	packMemory = 5 * time.Second
	// Or sooner, if there are this many.
	maxRemembered = 4096
)

// packmates are the ready cells that one pack has filled, in the order of their commits.
type packmates struct {
	// Those that have left stay here until a streak passes them.
	cells []*cell
	ready int
}

type streak struct {
	mates  *packmates
	length int
}

// lately is a map that forgets what has not been set for a while.
type lately[K comparable, V any] struct {
	newer, older map[K]V
	since        time.Duration
}

func (l *lately[K, V]) get(key K) (V, bool) {
	if v, ok := l.newer[key]; ok {
		return v, true
	}
	v, ok := l.older[key]
	return v, ok
}

func (l *lately[K, V]) set(now time.Duration, key K, v V) {
	if l.newer == nil || now-l.since > packMemory || len(l.newer) >= maxRemembered {
		l.newer, l.older, l.since = map[K]V{}, l.newer, now
	}
	l.newer[key] = v
}

// IngestedInPack implements catalog.Observer.
func (d *Dispatcher) IngestedInPack(of *catalog.Table, at catalog.Place, pack packname.Pack) {
	t := d.tables[of.ID()]
	if t == nil {
		return
	}
	c := t.known[at.Cell]
	if c == nil || c.mates != nil || len(c.hints) == 0 || c.hints[0].position != at.Position {
		return
	}
	if c.mates, _ = d.packs.get(pack); c.mates == nil {
		c.mates = &packmates{}
		d.packs.set(d.now, pack, c.mates)
	}
	c.mates.cells, c.mates.ready = append(c.mates.cells, c), c.mates.ready+1
}

func (c *cell) leaveMates() {
	if m := c.mates; m != nil {
		if c.mates, m.ready = nil, m.ready-1; m.ready == 0 {
			m.cells = nil
		}
	}
}

func (by taker) longestStreak() int { return int(min(streakRounds*uint64(by.slots), maxStreak)) }

// nextPackmate finds a job that goes on with a worker's streak.
func (d *Dispatcher) nextPackmate(f *format, by taker) (choice, bool) {
	s, _ := d.streaks.get(by.name)
	if s.mates == nil || s.length >= by.longestStreak() || by.failing != nil || by.unheard {
		return choice{}, false
	}
	first := f.queue.next(by.tables)
	s.mates.cells = slices.DeleteFunc(s.mates.cells, func(c *cell) bool { return c.mates != s.mates })
	for _, c := range s.mates.cells {
		if first == nil || d.misses >= maxMisses {
			break
		}
		if t := c.table; c.mates == s.mates && t.format == f && d.mayGoEarly(t, first, by) && t.turns.has(c) {
			if found, ok := d.lookAt(t, c, by.cuts); ok {
				found.table, found.isPackmate = t, true
				return found, true
			}
		}
	}
	return choice{}, false
}

// mayGoEarly reports whether a table may have a job of any of its cells before the first in the queue has its turn.
// It must be less than a streak ahead of that one, and have no more urgent work of its own.
func (d *Dispatcher) mayGoEarly(t, first *table, by taker) bool {
	lead := time.Duration(by.longestStreak()) * t.weighed(t.expect(t.usualBytes))
	return t.slot != 0 && by.serves(t.Table) && t.tag < first.tag+lead &&
		!t.searching && t.coldCells == 0 && t.deepCells.Len() == 0 && d.dueJob(t, by.barred(t.Table)) == nil
}

// noteStreak follows a grant. The mates are those of its cell, or nil.
func (d *Dispatcher) noteStreak(by taker, mates *packmates, isPackmate bool) {
	s, _ := d.streaks.get(by.name)
	if s.mates == nil && mates == nil {
		return
	}
	if !isPackmate {
		s = streak{mates: mates}
	}
	s.length++
	if d.streaks.set(d.now, by.name, s); mates != nil {
		d.packmates = max(0, min(mates.ready, by.longestStreak()-s.length))
	}
}

// Packmates returns how many jobs may follow the last that was planned to its worker, since they need the same packs.
func (d *Dispatcher) Packmates() uint32 { return uint32(d.packmates) }
