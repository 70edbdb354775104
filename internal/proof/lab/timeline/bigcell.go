package timeline

import (
	"fmt"
	"slices"
	"time"
)

// A BigCell is one machine's record of a cell that all the machines wrote, and of the small jobs beside it.
type BigCell struct {
	Table string
	// Fed has the small cells that this machine wrote.
	Fed []FedCell
	// Only the first machine records the rest. Looks begins when the table's merging was resumed.
	Looks []Look
	// QuietFrom is when no merge was left to do before the quiet time, which the lab then cut short.
	QuietFrom                            time.Time
	IngestedBytes, FilesAtRest, RowsRead uint64
}

// A FedCell had a job to do from the time at which its last ingest was acknowledged.
type FedCell struct {
	Table  string
	Window int64
	At     time.Time
}

// A Look is what the big cell's table said of itself at one time.
type Look struct {
	At                               time.Time
	Version, Runs, Jobs, MergedBytes uint64
}

// The table of busy slots has at most this many rows.
const mostSteps = 60

func (r *run) printBigCell() {
	i := slices.IndexFunc(r.fleet, func(m *machine) bool { return m.record.BigCell != nil && len(m.record.BigCell.Looks) > 0 })
	if i < 0 {
		return
	}
	cell := r.fleet[i].record.BigCell
	tiers, rest := cell.lastChangeBefore(cell.QuietFrom), cell.lastChangeBefore(time.Time{})
	began, waits := cell.Looks[0].At, r.smallStarts()
	fmt.Fprintf(r, "\nThe big cell had %d runs of %.1f GB in all. It rests in %d files, in which the machines found its %d rows right.\n",
		cell.Looks[0].Runs, float64(cell.IngestedBytes)/1e9, cell.FilesAtRest, cell.RowsRead)
	r.table("The big cell, from when its merging was resumed. The second row leaves out the wait for quiet.", "Until", "Seconds", "Runs", "Bytes written for each byte")
	seconds := tiers.At.Sub(began).Seconds()
	r.row("Only quiet merges were left | %.1f | %d | %.2f", seconds, tiers.Runs, float64(tiers.MergedBytes)/float64(cell.IngestedBytes))
	r.row("It was at rest | %.1f | %d | %.2f", seconds+max(rest.At.Sub(cell.QuietFrom), 0).Seconds(), rest.Runs, float64(rest.MergedBytes)/float64(cell.IngestedBytes))

	r.table("Milliseconds from the acknowledgement of a small cell's last ingest until a worker began its job.", "Fed", "Jobs", "Median", "p99", "Slowest")
	r.printWaits("Before the big cell merged", waitsIn(waits, Span{r.merging.began, began}))
	r.printWaits("While it merged", waitsIn(waits, Span{began, rest.At}))
	r.printBusySlots(cell, Span{began, rest.At}, waits)
}

// lastChangeBefore returns the first look that showed the table as it was at a time, or at the end if that is zero.
func (c *BigCell) lastChangeBefore(t time.Time) Look {
	changed := c.Looks[0]
	for _, look := range c.Looks {
		if look.Version != changed.Version && (t.IsZero() || look.At.Before(t)) {
			changed = look
		}
	}
	return changed
}

// smallStarts returns, for each small cell, the span from its last ingest until its first attempt. If it had none, until the run's end.
func (r *run) smallStarts() (waits []Span) {
	starts := map[FedCell]time.Time{}
	for _, m := range r.fleet {
		for _, a := range m.record.Attempts {
			cell := FedCell{Table: a.Table, Window: a.Window}
			if first, ok := starts[cell]; !ok || a.began().Before(first) {
				starts[cell] = a.began()
			}
		}
	}
	for _, m := range r.fleet {
		for _, fed := range m.record.BigCell.Fed {
			start, ok := starts[FedCell{Table: fed.Table, Window: fed.Window}]
			if !ok {
				start = r.merging.at(100)
				fmt.Fprintf(r, "Window %d of %s had no job.\n", fed.Window, fed.Table)
			}
			waits = append(waits, Span{fed.At, start})
		}
	}
	return waits
}

// waitsIn returns the lengths of the waits that began in a span, in order. A job can begin before its writer has heard its verdict.
func waitsIn(waits []Span, span Span) (ms []float64) {
	for _, wait := range waits {
		if !wait.From.Before(span.From) && wait.From.Before(span.To) {
			ms = append(ms, max(1000*wait.seconds(), 0))
		}
	}
	slices.Sort(ms)
	return ms
}

func percentile(sorted []float64, percent int) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[(len(sorted)*percent+99)/100-1]
}

func (r *run) printWaits(name string, ms []float64) {
	r.row("%s | %d | %.0f | %.0f | %.0f", name, len(ms), percentile(ms, 50), percentile(ms, 99), percentile(ms, 100))
}

func (r *run) printBusySlots(cell *BigCell, whole Span, waits []Span) {
	r.table("The mean number of busy slots over time, and the big cell at the end of each step.",
		"From second", "Slots with the big cell's whole jobs", "With its slices", "With small jobs", "The fleet's cores, busy", "Runs", "GB written", "The slowest start of a small job, ms")
	step := whole.To.Sub(whole.From).Truncate(mostSteps*time.Second)/mostSteps + time.Second
	for from := whole.From; from.Before(whole.To); from = from.Add(step) {
		r.printBusy(fmt.Sprintf("%.0f", from.Sub(whole.From).Seconds()), cell, Span{from, from.Add(step)}, waits)
	}
	r.printBusy("All", cell, whole, waits)
}

func (r *run) printBusy(name string, cell *BigCell, span Span, waits []Span) {
	var jobs, sliced, small, busyCores, cores float64
	for _, m := range r.fleet {
		busyCores, cores = busyCores+m.used(span)[cpuBusy]/span.seconds(), cores+m.cores()
		for _, a := range m.record.Attempts {
			switch slots := span.overlap(Span{a.began(), a.Ended}).Seconds() / span.seconds(); {
			case a.Table != cell.Table:
				small += slots
			case a.Slice:
				sliced += slots
			default:
				jobs += slots
			}
		}
	}
	look := cell.lastChangeBefore(span.To.Add(time.Nanosecond))
	r.row("%s | %.1f | %.1f | %.1f | %.0f%% | %d | %.1f | %.0f", name, jobs, sliced, small, 100*busyCores/cores, look.Runs, float64(look.MergedBytes)/1e9, percentile(waitsIn(waits, span), 100))
}
