package dispatch

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Explain says what the leader would do for a table, given a free slot. Its work is bounded.
func (d *Dispatcher) Explain(of *catalog.Table) (findings []*tampv1.Finding) {
	found := func(kind tampv1.FindingKind, format string, args ...any) {
		findings = append(findings, &tampv1.Finding{Kind: kind, Text: fmt.Sprintf(format, args...)})
	}
	t, policy := d.table(of), of.Spec().GetPolicy()
	if !t.Merging() {
		found(tampv1.FindingKind_FINDING_KIND_PAUSED, `Merging is paused. "tamp resume" starts it again.`)
	}
	jobs, troubled, quarantined := t.JobCounts()
	if quarantined > 0 {
		found(tampv1.FindingKind_FINDING_KIND_QUARANTINED, `Quarantined runs: %d. No merge can cross them. %s See "tamp jobs --failing".`,
			quarantined, d.explainTrouble(t, true))
	}
	if troubled > quarantined {
		found(tampv1.FindingKind_FINDING_KIND_FAILING, `Jobs that have failed: %d. %s See "tamp jobs --failing".`,
			troubled-quarantined, d.explainTrouble(t, false))
	}
	if t.Merging() && d.hasJob(t) {
		found(tampv1.FindingKind_FINDING_KIND_READY, "A job is ready, and waits for a free slot.")
	}
	if jobs > troubled {
		found(tampv1.FindingKind_FINDING_KIND_MERGING, "It is merging. Jobs under way: %d.", jobs-troubled)
	}
	if text := d.explainRest(t); text != "" {
		found(tampv1.FindingKind_FINDING_KIND_RESTING, "%s", text)
	}
	if policy.GetOwnPlanner() {
		found(tampv1.FindingKind_FINDING_KIND_OWN_PLANNER, "The table has its own planner, so it merges only the jobs that are submitted.")
	}
	if len(findings) == 0 {
		found(tampv1.FindingKind_FINDING_KIND_NOTHING_TO_MERGE,
			"There is nothing to merge: no cell has two runs in a row that are not full. A run is full at %s.", humanize.IBytes(policy.GetFullRunBytes()))
	}
	return findings
}

// hasJob examines the table's hints as a search for work would. If there are too many, it assumes so.
func (d *Dispatcher) hasJob(t *table) bool {
	if d.dueRetry(t) != 0 {
		return true
	}
	for range maxMisses {
		h, ok := t.fresh.first()
		if !ok {
			return false
		}
		if _, ok := d.examine(t, h); ok {
			break
		}
	}
	return true
}

// explainRest describes the runs that will be the next to end their quiet time, or returns "".
func (d *Dispatcher) explainRest(t *table) string {
	r, fanIn := t.soonestRest(), int(t.Spec().GetPolicy().GetFanIn())
	if r == nil {
		return ""
	}
	d.runs = t.Around(r.Span(), pressureRuns(fanIn), d.runs)
	stretch := t.freeAround(d.runs, r.Position)
	if len(stretch) < 2 {
		return ""
	}
	if _, n := choose(stretch, fanIn, false); n > 0 {
		return "" // More runs have come since the hint went to rest.
	}
	why := "they are too unlike in size to be worth a merge yet"
	if len(stretch) < fanIn {
		why = fmt.Sprintf("a job takes %d", fanIn)
	}
	return fmt.Sprintf("Partition %q, window %d has %d runs in a row, and %s. If no more arrive, they merge in %v.",
		r.Partition, r.Window, len(stretch), why, roundUp(r.wakes-d.now))
}

// soonestRest compares a bounded number of resting hints. Which ones may differ between calls, but only words depend on it.
func (t *table) soonestRest() (soonest *rest) {
	seen := 0
	for _, r := range t.resting {
		if soonest == nil || r.less(soonest) {
			soonest = r
		}
		if seen++; seen == maxMisses {
			break
		}
	}
	return soonest
}

// explainTrouble describes the table's oldest job that is quarantined, or that has failed and is not.
func (d *Dispatcher) explainTrouble(t *table, quarantined bool) string {
	for j := range t.Troubled {
		if j.Trouble.GetQuarantined() != quarantined {
			continue
		}
		next := "is being tried again"
		if due := d.retries.due[j.ID]; due > d.now && d.catalog.Waiting(j.ID) != nil {
			next = fmt.Sprintf("is tried again in %v", roundUp(due-d.now))
		} else if d.catalog.Waiting(j.ID) != nil {
			next = "waits to be tried again"
		}
		return fmt.Sprintf("Job %d %s; it last failed with %q.", j.ID, next, j.Trouble.GetReason())
	}
	return ""
}

func roundUp(d time.Duration) time.Duration {
	return (max(d, 0) + time.Second - 1).Truncate(time.Second)
}
