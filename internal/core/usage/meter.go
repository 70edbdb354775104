// Package usage counts what each table of a shard has lately cost: commits, bytes, workers' time and requests to the store.
//
// Only a shard's leader counts, in its memory, so nothing here is replicated or needs a level. See journal/top.md.
package usage

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/flatmap"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// Window is the least time that a reading covers, once its leader has led for so long.
	Window = time.Minute
	// Counts are kept by period, and forgotten a period at a time.
	period = 15 * time.Second
	// One period has room for this many tables, in about 700 KiB. See shed for what happens beyond that.
	maxTables = 8192
)

// Counts are sums over some time.
type Counts struct {
	Commits, IngestedBytes, Jobs, MergedBytes, SlotSeconds float64
	// Requests to the store. A packed file makes only a part of one.
	UploadWrites, MergeWrites, Reads float64
}

// Add adds other counts to these.
func (c *Counts) Add(o *Counts) {
	c.Commits += o.Commits
	c.IngestedBytes += o.IngestedBytes
	c.Jobs += o.Jobs
	c.MergedBytes += o.MergedBytes
	c.SlotSeconds += o.SlotSeconds
	c.UploadWrites += o.UploadWrites
	c.MergeWrites += o.MergeWrites
	c.Reads += o.Reads
}

// measures returns the figures by which a table may stand out.
func (c *Counts) measures() [5]float64 {
	return [...]float64{c.Commits, c.IngestedBytes + c.MergedBytes, c.SlotSeconds, c.UploadWrites + c.MergeWrites, c.Reads}
}

// A Table is one table's counts.
type Table struct {
	ID wire.TableID
	Counts
	Name string
}

// A tally is the counts of one period. It never changes once its period has ended.
type tally struct {
	began  time.Duration
	tables []Table
	// Of the tables that were shed.
	unnamed Counts
}

// A Meter counts for one shard. Its memory is bounded, whatever the number of tables.
type Meter struct {
	ended   []tally // Oldest first.
	current tally
	places  flatmap.Map[wire.TableID, int32] // Indexes of current.tables, from 1.
	// The sum of the tallies that have ended, forgotten ones too.
	earlier Counts
}

// Restart forgets the window, and begins a new one. Totals go on.
func (m *Meter) Restart(now time.Duration) {
	m.endPeriod(now)
	m.ended = nil
}

// SetTime moves the window on.
func (m *Meter) SetTime(now time.Duration) {
	if now-m.current.began < period {
		return
	}
	m.endPeriod(now)
	for len(m.ended) > 1 && now-m.ended[1].began >= Window {
		m.ended = slices.Delete(m.ended, 0, 1)
	}
}

func (m *Meter) endPeriod(now time.Duration) {
	m.earlier = m.Totals()
	m.ended = append(m.ended, m.current)
	m.current, m.places = tally{began: now}, flatmap.Map[wire.TableID, int32]{}
}

// Totals returns all that the meter has ever counted.
func (m *Meter) Totals() Counts {
	sum := m.earlier
	sum.Add(&m.current.unnamed)
	for i := range m.current.tables {
		sum.Add(&m.current.tables[i].Counts)
	}
	return sum
}

// Find returns a table's counts in this period, or nil if it has none yet. They may be changed until the meter's next call.
func (m *Meter) Find(id wire.TableID) *Counts {
	if place := m.places.Get(id); place != 0 {
		return &m.current.tables[place-1].Counts
	}
	return nil
}

// Begin is for a table that Find did not find.
func (m *Meter) Begin(id wire.TableID, name string) *Counts {
	if len(m.current.tables) == maxTables {
		m.shed()
	}
	m.current.tables = append(m.current.tables, Table{ID: id, Name: name})
	m.places.Set(id, int32(len(m.current.tables)))
	return m.Find(id)
}

// shed makes room by keeping only the tables that are over ten times the mean in one of the five measures.
// Fewer than a tenth can be so in each, so over half of the room is freed, and a table that stands out is never lost.
func (m *Meter) shed() {
	var sum Counts
	for i := range m.current.tables {
		sum.Add(&m.current.tables[i].Counts)
	}
	sums, all := sum.measures(), m.current.tables
	m.current.tables, m.places = all[:0], flatmap.Map[wire.TableID, int32]{}
	for _, t := range all {
		standsOut := false
		for i, measure := range t.measures() {
			standsOut = standsOut || measure > 10*sums[i]/maxTables
		}
		if standsOut {
			*m.Begin(t.ID, t.Name) = t.Counts
		} else {
			m.current.unnamed.Add(&t.Counts)
		}
	}
}

// A Reading is a meter's window at one moment. It never changes, so it is summed off the shard's loop.
type Reading struct {
	Window  time.Duration
	tallies []tally
}

// Read copies only the period that is under way.
func (m *Meter) Read(now time.Duration) Reading {
	current := m.current
	current.tables = slices.Clone(current.tables)
	tallies := append(slices.Clone(m.ended), current)
	return Reading{Window: now - tallies[0].began, tallies: tallies}
}

// Sum returns the counts of each table whose name is wanted, and those that belong to no known table.
func (r Reading) Sum(wanted func(name string) bool) (tables []Table, unnamed Counts) {
	var places flatmap.Map[wire.TableID, int32]
	for _, tally := range r.tallies {
		unnamed.Add(&tally.unnamed)
		for i := range tally.tables {
			switch t := &tally.tables[i]; {
			case !wanted(t.Name):
			case places.Get(t.ID) == 0:
				tables = append(tables, *t)
				places.Set(t.ID, int32(len(tables)))
			default:
				tables[places.Get(t.ID)-1].Add(&t.Counts)
			}
		}
	}
	return tables, unnamed
}
