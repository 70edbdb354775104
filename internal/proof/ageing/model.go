// Package ageing writes, ages and reads a table at random, and compares every scan with a model of its rows. The same
// driver runs in the simulator, in chaos, and in this package's test, which adds restores.
//
// A driver makes one change at a time, and repeats it until it knows the outcome. So the model is exact, but for the rows
// that the cluster removes in its own time. It joins, merges, deletes and downsamples behind the driver's back.
package ageing

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Lengths of time, in seconds. Each divides the next.
const (
	// Tick is the time between rows.
	Tick = 900
	// Bucket is the step of downsampling.
	Bucket = 2 * Tick
	// Window is the length of a cell that is not joined.
	Window = 2 * Bucket

	shortJoin = 4 * Window
	// LongJoin is the length of the longest cell.
	LongJoin = 4 * shortJoin
)

// So many values each column has.
const (
	Series, Users = 3, 4
	serials       = 30
)

// A Row is one that was written. In a newest-wins table its key is its partition, series and time.
type Row struct {
	Partition    string
	Time         int64
	Series, User int
	// Serial counts the earlier rows of the same partition, series, user and bucket.
	Serial int
	// Tombstone is for a write that only removes its key's row.
	Tombstone bool
}

// Window returns the one that the row is written to.
func (r Row) Window() int64 { return r.Time - r.Time%Window }

// identity is all that downsampling leaves of a row.
func (r Row) identity() Row {
	r.Time -= r.Time % Bucket
	return r
}

func (r Row) key() Row { return Row{Partition: r.Partition, Series: r.Series, Time: r.Time} }

// A Choice is the rows that pass each part that is set.
type Choice struct {
	Cells        *tampv1.Cells
	Series, User *int
	// From is included, and Until is not. They are set together, to the starts of buckets.
	From, Until int64
}

func (c Choice) has(r Row) bool {
	cells := c.Cells
	return (cells.Partition == nil || r.Partition == cells.GetPartition()) &&
		(cells.MinWindow == nil || r.Window() >= cells.GetMinWindow()) && (cells.MaxWindow == nil || r.Window() <= cells.GetMaxWindow()) &&
		*cmp.Or(c.Series, &r.Series) == r.Series && *cmp.Or(c.User, &r.User) == r.User && (c.Until == 0 || c.From <= r.Time && r.Time < c.Until)
}

func (c Choice) String() string {
	return fmt.Sprintf("{%v}, series %d, user %d, times %d to %d", c.Cells, *cmp.Or(c.Series, new(-1)), *cmp.Or(c.User, new(-1)), c.From, c.Until)
}

// A WrongAnswerError is a wrong answer.
type WrongAnswerError struct{ Text string }

func (v WrongAnswerError) Error() string { return v.Text }

func violation(format string, args ...any) error {
	return WrongAnswerError{fmt.Sprintf(format, args...)}
}

// A model has the rows that a scan may return, by identity.
type model map[Row]entry

type entry struct {
	Row
	// optional is set once the cluster may have removed it. It must be gone when any of those deletions is done.
	optional  bool
	deletions []uint64
}

func (m model) write(rows []Row, newestWins bool) {
	if newestWins {
		m.remove(func(e entry) bool { return slices.ContainsFunc(rows, func(r Row) bool { return r.key() == e.key() }) })
	}
	for _, r := range rows {
		if !r.Tombstone {
			m[r.identity()] = entry{Row: r}
		}
	}
}

func (m model) remove(gone func(entry) bool) {
	maps.DeleteFunc(m, func(_ Row, e entry) bool { return gone(e) })
}

// doom makes some rows optional. A deletion of 0 is one that nobody waits for.
func (m model) doom(rows Choice, deletion uint64) {
	for id, e := range m {
		if rows.has(e.Row) && !slices.Contains(e.deletions, deletion) {
			m[id] = entry{e.Row, true, append(slices.Clip(e.deletions), deletion)}
		}
	}
}

// expire lets a row outlive its window only for as long as a joined cell may.
func (m model) expire(r *tampv1.Retention) {
	if r != nil {
		m.remove(func(e entry) bool { return e.Time < r.Cutoff-r.Cutoff%LongJoin })
		m.doom(Choice{Cells: &tampv1.Cells{MaxWindow: new(r.Cutoff - 1)}}, 0)
	}
}

// check compares a scan with the model. An optional row that it lacks may then never come back. Rows before a time may be downsampled.
func (m model) check(chosen Choice, got []Row, downsampledBefore int64) error {
	var faults []string
	seen := map[Row]bool{}
	for _, r := range got {
		switch e, known := m[r.identity()]; {
		case !known:
			faults = append(faults, fmt.Sprintf("%+v was removed, overwritten or never written", r))
		case seen[r.identity()]:
			faults = append(faults, fmt.Sprintf("%+v comes twice", r))
		case !chosen.has(e.Row):
			faults = append(faults, fmt.Sprintf("%+v was not asked for", r))
		case r != e.Row && (r.Time < e.Time || e.Window() >= downsampledBefore):
			faults = append(faults, fmt.Sprintf("%+v was written at %d", r, e.Time))
		}
		seen[r.identity()] = true
	}
	for id, e := range m {
		switch {
		case seen[id] || !chosen.has(e.Row):
		case e.optional:
			delete(m, id)
		default:
			faults = append(faults, fmt.Sprintf("%+v is missing", e.Row))
		}
	}
	if len(faults) > 0 {
		return violation("a scan of %v has %d wrong rows, beside %d that it returned: %s", chosen, len(faults), len(got), slices.Min(faults))
	}
	return nil
}
