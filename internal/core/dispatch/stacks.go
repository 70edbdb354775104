package dispatch

import (
	"slices"
	"strings"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// stacked returns adjacent runs that a join of windows has put together. It takes as many as any job may have, whatever their
// sizes, and waits for no quiet. So the join rewrites each row once, also in a cell that is still being written.
func (p *picker) stacked() []seenRun {
	if !p.table.IsJoined(p.cell.Cell) {
		return nil
	}
	runs := p.view[:0]
	defer func() { p.view = runs }()
	fitting := func() []seenRun {
		for rest := runs; len(rest) > 1; rest = rest[1:] {
			if fit := rest[:p.fitting(slices.Values(rest))]; p.worthwhile(fit) {
				return fit
			}
		}
		return nil
	}
	for run := range p.allRuns() {
		r := p.see(run)
		if r.First > 0 || len(runs) == maxWideRuns {
			break
		}
		if r.Stacked && !r.held && !r.divides {
			runs = append(runs, r)
		} else if fit := fitting(); fit != nil {
			return fit
		} else {
			runs = runs[:0]
		}
	}
	return fitting()
}

func explainJoins(t *table, found *findings) {
	if t.Joining().GetPaused() {
		found.add(tampv1.FindingKind_FINDING_KIND_JOINING, `Joining is paused, since the table was recovered or copied. If its steps are still right, run "tamp resume --retention" on it.`)
		return
	}
	for _, step := range t.Joining().GetSteps() {
		for _, j := range t.Joining().GetJoined() {
			if j.Seconds != step.Seconds || j.Target == 0 {
				continue
			}
			wait := ""
			if j.Crowded {
				wait = " That would have too many runs, and waits for merges. If none is left to do, add a shorter step."
			}
			found.add(tampv1.FindingKind_FINDING_KIND_JOINING, "Windows before %s are being joined into cells of %v. The next is partition %q, window %d.%s",
				time.Unix(j.Target, 0).UTC().Format(time.RFC3339), time.Duration(j.Seconds)*time.Second, strings.TrimSuffix(j.NextPartition, "\x00"), j.NextWindow, wait)
		}
	}
}
