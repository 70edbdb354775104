package collector

import (
	"slices"

	"github.com/quarrystone/tamp/internal/chores/checks"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// Checking an output may mean reading it. This many of its bytes take a coordinator about as long as a deletion.
const outputBytesPerFile = 256 << 10

// Most heirs are those of the removal before, and cost only memory.
const heirsPerFile = 100

// A Round decides the fate of some replaced files. It does no I/O. Its user checks Outputs and Heirs in the store,
// deletes what Deletable then returns, and logs what Reports then returns. A round may be abandoned after any step.
type Round struct {
	// Each table's removals are adjacent, and in order.
	removals []removal
	// files measures the round's work, in deletions.
	files int
	// objects counts those that it would delete, and behind estimates those that were due and did not fit in it.
	objects, behind int
	// unfinished has the tables of the latter.
	unfinished []*collect.Garbage
	// copies is what has been read of the backups that its views name. It may be nil.
	copies copyReadings
	// It retries held removals.
	retry bool
}

type removal struct {
	collect.Removal
	table *collect.Garbage
	// Why its files must stay, if they must.
	kept error
	// Deleting is paused in its table.
	paused bool
	// Some worker offers to check its table's outputs.
	offered bool
}

// DueRound takes about maxFiles files from the result of Reader.DueGarbage. Every table gets a share,
// so one that the store refuses to delete from cannot stop the others. It goes on from the last removal that has been
// taken from each table, and updates that.
func DueRound(tables []*collect.Garbage, taken map[catalog.TableID]uint64, maxFiles int, desk *checks.Desk) *Round {
	r := &Round{}
	// The longest due come last, and so get what the others leave.
	for i, table := range slices.Backward(tables) {
		limit := r.files + (maxFiles-r.files)/(i+1)
		for due := range table.DueAfter(taken[table.Table()]) {
			r.add(table, due, desk)
			taken[table.Table()] = due.Number
			if r.files >= limit {
				if left := int(table.Deletable - due.Number); left > 0 {
					r.behind, r.unfinished = r.behind+left*len(due.Paths), append(r.unfinished, table)
				}
				break
			}
		}
	}
	return r
}

// A Cursor is a place among a shard's held removals. The zero Cursor is before the first.
type Cursor struct {
	table  catalog.TableID
	number uint64
}

// HeldRound takes about maxFiles files after a cursor from the result of Reader.HeldGarbage.
// It returns the zero Cursor once it has reached the end.
func HeldRound(tables []*collect.Garbage, after Cursor, maxFiles int, desk *checks.Desk) (*Round, Cursor) {
	r := &Round{retry: true}
	for _, table := range tables {
		if table.Table() < after.table {
			continue
		}
		for held := range table.Held {
			if table.Table() == after.table && held.Number <= after.number {
				continue
			}
			r.add(table, held, desk)
			if r.files >= maxFiles {
				return r, Cursor{table.Table(), held.Number}
			}
		}
	}
	return r, Cursor{}
}

func (r *Round) add(table *collect.Garbage, rm collect.Removal, desk *checks.Desk) {
	slots := desk.Slots(table.Name())
	// The removals of one commit are adjacent and share its outputs, which are checked once.
	if len(r.removals) == 0 || !slices.Equal(r.removals[len(r.removals)-1].Outputs, rm.Outputs) {
		for _, output := range rm.Outputs {
			work := int(output.Bytes / outputBytesPerFile)
			if desk.Takes(output) {
				work /= max(1, slots/s3store.LargeChecksAtOnce)
			}
			r.files += work
		}
	}
	r.removals = append(r.removals, removal{Removal: rm, table: table, kept: rm.Claimed, offered: slots > 0})
	r.objects += len(rm.Paths)
	r.files += max(1, len(rm.Paths)) // One of imported objects has no paths, and still costs its check.
	r.files += (len(rm.Heirs()) + len(rm.Spared())) / heirsPerFile
}

// tables returns the round's tables.
func (r *Round) tables() []catalog.TableID {
	var tables []catalog.TableID
	for i := range r.removals {
		tables = append(tables, r.removals[i].table.Table())
	}
	return slices.Compact(tables)
}

// leaveOut gives up these tables' removals, of which nothing is then reported. A retry still reports whether they are sound.
func (r *Round) leaveOut(tables map[catalog.TableID]bool) {
	for i := range r.removals {
		r.removals[i].paused = tables[r.removals[i].table.Table()]
	}
	r.removals = slices.DeleteFunc(r.removals, func(rm removal) bool { return rm.paused && !r.retry })
}

// Outputs returns the live files that must be in the store, with the bytes that were committed, before their inputs go.
func (r *Round) Outputs() []*tampv1.File {
	var outputs []*tampv1.File
	for i := range r.removals {
		outputs = append(outputs, r.removals[i].Outputs...)
	}
	return outputs
}

// Heirs returns, once each, the live files that stand in for outputs that were merged in turn.
func (r *Round) Heirs() []*tampv1.File { return r.each((*collect.Removal).Heirs) }

func (r *Round) each(of func(*collect.Removal) []*tampv1.File) (files []*tampv1.File) {
	seen := map[*tampv1.File]bool{}
	for i := range r.removals {
		for _, f := range of(&r.removals[i].Removal) {
			if !seen[f] {
				seen[f], files = true, append(files, f)
			}
		}
	}
	return files
}

// work measures the round in deletions, if all its heirs are read.
func (r *Round) work() int {
	work := r.files
	for _, f := range r.Heirs() {
		work += 1 + int(f.Bytes/outputBytesPerFile)
	}
	return work
}

// overwriting returns the outputs that replaced cells.
func (r *Round) overwriting() map[*tampv1.File]bool {
	files := map[*tampv1.File]bool{}
	for i := range r.removals {
		// The removals of one commit share its outputs.
		if rm := &r.removals[i]; rm.Overwritten() && len(rm.Outputs) > 0 && !files[rm.Outputs[0]] {
			for _, f := range rm.Outputs {
				files[f] = true
			}
		}
	}
	return files
}

// Deletable returns the paths to delete, given the outputs that were not found sound, by path.
func (r *Round) Deletable(unsound map[string]error) []string {
	r.keepInputsOf(unsound)
	paths := make([]string, 0, min(r.files, roundFiles))
	for i := range r.removals {
		if rm := &r.removals[i]; rm.kept == nil && !rm.paused {
			paths = append(paths, rm.Paths...)
		}
	}
	return paths
}

func (r *Round) keepInputsOf(unsound map[string]error) {
	if len(unsound) == 0 {
		return
	}
	for i := range r.removals {
		rm := &r.removals[i]
		for _, files := range [][]*tampv1.File{rm.Spared(), rm.Heirs(), rm.Outputs} {
			for _, f := range files {
				if err := unsound[f.Path]; err != nil {
					rm.kept = err
				}
			}
		}
	}
}

// restsOnLaterEntries reports whether files would go because of what became of their outputs.
func (r *Round) restsOnLaterEntries(unsound map[string]error) bool {
	r.keepInputsOf(unsound)
	return slices.ContainsFunc(r.removals, func(rm removal) bool { return rm.OutputsLeft && rm.kept == nil && len(rm.Paths) > 0 })
}

// Reports returns what to log, given the paths that could not be deleted. A removal that is not wholly
// deleted is held, so that it is tried again without blocking those behind it.
func (r *Round) Reports(undeleted map[string]error) []*wire.Collected {
	var reports []*wire.Collected
	for i := range r.removals {
		rm := &r.removals[i]
		for _, path := range rm.Paths {
			if err := undeleted[path]; err != nil {
				rm.kept = err
			}
		}
		if r.retry && rm.kept != nil && !rm.Mended {
			continue
		}
		if len(reports) == 0 || catalog.TableID(reports[len(reports)-1].Table) != rm.table.Table() {
			reports = append(reports, &wire.Collected{Table: uint64(rm.table.Table()), Incarnation: rm.table.Incarnation()})
		}
		report := reports[len(reports)-1]
		if !r.retry {
			report.Through = rm.Number
		}
		switch {
		case rm.kept != nil:
			report.Hold = append(report.Hold, rm.Number)
		case rm.paused:
			report.Mended = append(report.Mended, rm.Number)
		case r.retry:
			report.Freed = append(report.Freed, rm.Number)
		}
	}
	return reports
}

// kept counts the files of the removals that stay, and gives one of those removals.
func (r *Round) kept() (files int, example removal) {
	for _, rm := range r.removals {
		if rm.kept != nil {
			files, example = files+len(rm.Paths)+len(rm.Imported()), rm
		}
	}
	return files, example
}
