package level0

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level0/wire"
)

const (
	// A drop takes out this much at a time, which bounds its scratch space and each garbage record.
	dropStepBytes = 32 << 10
	// A refusal names this many paths.
	namedPaths = 10
)

func (c *Catalog) setRetention(t *Table, r *tampv1.Retention) {
	if r.GetSeconds() == 0 {
		t.retention = nil
	} else {
		t.retention = r
	}
}

func (c *Catalog) retain(t *Table, r *tampv1.Retention) {
	if c.setRetention(t, r); t.retention != nil && r.GetCutoff() > math.MinInt64 {
		c.dropCells(t, &tampv1.Cells{MaxWindow: new(r.GetCutoff() - 1)})
	}
}

// expired says why the table takes no runs in a window, or "".
func (t *tableState) expired(window int64) string {
	if cutoff := t.retention.GetCutoff(); t.retention != nil && window < cutoff {
		return fmt.Sprintf("window %d has expired: the table's retention keeps windows from %d (%s) on. Leave those rows out, or lengthen the retention",
			window, cutoff, time.Unix(cutoff, 0).UTC().Format(time.RFC3339))
	}
	return ""
}

// dropCells empties whole cells, so no row that they hid can show again.
func (c *Catalog) dropCells(t *Table, cells *tampv1.Cells) {
	for _, j := range jobsOf(t) {
		if j.spans[0].in(cells) {
			c.cancel(j)
		}
	}
	d := drop{Catalog: c, table: t}
	everyWindow := cells.MinWindow == nil && cells.MaxWindow == nil
	t.Image().runsIn(cells, func(run *Run) bool {
		// Windows that stay may lie between two partitions.
		if len(d.packed) >= dropStepBytes || !everyWindow && run.Partition != d.span.Partition {
			d.flush()
		}
		d.add(run)
		return true
	})
	d.flush()
}

// A drop gathers adjacent runs, of any number of cells, to take them out in one step. Their neighbours
// are in other cells or go too, so unlike replaceRuns it need not look at them. With one run to a cell,
// that is six times as fast.
type drop struct {
	*Catalog
	table *Table

	packed []byte
	first  Place
	span   Span // Of the last cell's runs in packed.
	pairs  int64
	// Whether the last run was mergeable. It outlasts a step, as span.Cell does.
	mergeable bool
}

func (d *drop) add(run *Run) {
	mergeable, sameCell := d.table.Mergeable(run), run.Cell == d.span.Cell
	if sameCell && mergeable && d.mergeable {
		d.pairs++
	}
	if len(d.packed) == 0 {
		d.raiseVersion(d.table)
		d.first, d.span = run.Place, run.Span()
	} else if !sameCell {
		d.span = run.Span()
	}
	d.span.Last, d.mergeable, d.packed = run.Position, mergeable, append(d.packed, run.record...)
}

func (d *drop) flush() {
	if len(d.packed) == 0 {
		return
	}
	t := d.table
	runs := d.leaving(string(d.packed))
	d.discard(t, runs, Place{}, origin{})
	// Only the two ends matter to replace. They are read again because the last step changed their pages.
	ends := append(t.runs.around(d.first.Span(), 0, nil), t.runs.around(d.span.last().Span(), 0, nil)...)
	t.runs.replace(d.first.Span(), ends, "")
	d.setSize(t, t.size.minus(runs.size), t.pairs-d.pairs)
	d.packed, d.pairs = d.packed[:0], 0
}

func (s size) minus(less size) size {
	return size{s.runs - less.runs, s.files - less.files, s.bytes - less.bytes, s.rows - less.rows}
}

// removeFile returns nil if the file is gone, and otherwise the answer.
func (c *Catalog) removeFile(t *Table, req *tampv1.FileRemoval) *refusal {
	var run Run
	t.Image().runsIn(cmp.Or(req.GetIn(), &tampv1.Cells{}), func(r *Run) bool {
		if t.holds(r, req.GetPath()) {
			run = *r
		}
		return run.record == ""
	})
	if run.record == "" {
		return refuse("table %q has no live file %q: it may have been merged", t.spec.GetName(), req.GetPath())
	}
	files := t.unpackFiles(&run)
	i := slices.IndexFunc(files, func(f *tampv1.File) bool { return f.GetPath() == req.GetPath() })
	if hazards := t.hazardsOfRemoving(&run, files[i]); len(hazards) > 0 && !req.GetForce() {
		return refuse("%q is kept, because %s. Replace it with a sound copy, or force its removal",
			req.GetPath(), strings.Join(hazards, "; and because "))
	}
	if req.GetDryRun() {
		return refuse("it is a dry run")
	}
	for _, j := range jobsOf(t) {
		if slices.Contains(j.Positions(), run.Position) {
			c.cancel(j)
		}
	}
	from := run.origin()
	prefixLen := len(t.path(from, ""))
	c.discard(t, c.leaving(string(appendRun(nil, run.Place, from, files[i:i+1], prefixLen))), Place{}, origin{})
	var rest []byte
	if files = slices.Delete(files, i, i+1); len(files) > 0 {
		_, build := run.build()
		for shorter := range eachRun(string(appendRun(nil, run.Place, from, files, prefixLen))) {
			rest = appendPlaced(nil, shorter, run.Place, from, build)
		}
	}
	c.replaceRuns(t, run.Span(), sumRuns(run.record).size, rest)
	return nil
}

// hazardsOfRemoving names what a file's removal may cost beyond its own rows.
func (t *tableState) hazardsOfRemoving(run *Run, f *tampv1.File) (hazards []string) {
	if t.spec.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_NEWEST_WINS {
		overlaps, hidden := keyFilter(&tampv1.ListFilesRequest{MinKey: f.GetMinKey(), MaxKey: append([]byte{}, f.GetMaxKey()...)}), 0
		for older := range t.runs.from(Place{Cell: run.Cell}) {
			if older.Place == run.Place {
				break
			}
			for file := range older.files() {
				if overlaps(file.minKey, file.maxKey) {
					hidden++
				}
			}
		}
		if hidden > 0 {
			hazards = append(hazards, fmt.Sprintf("older files overlap its keys (%d of them), so values that it overwrote or deleted would show again", hidden))
		}
	}
	if inputs := t.inputsOf(run); len(inputs) > 0 {
		hazards = append(hazards, fmt.Sprintf("%d files that it was merged from would then be deleted, and may be the last copy of its rows (they start with %q)",
			len(inputs), inputs[:min(len(inputs), namedPaths)]))
	}
	return hazards
}

// inputsOf returns the files that a run replaced and that stay for as long as it is missing.
func (t *tableState) inputsOf(run *Run) (paths []string) {
	add := func(output Place, from origin, files iter.Seq2[origin, string]) {
		if output == run.Place && from == run.origin() {
			for from, name := range files {
				paths = append(paths, t.path(from, name))
			}
		}
	}
	for body := range t.garbage.bodies {
		g := parseGarbage(body)
		add(g.output, g.from, g.files)
	}
	for _, k := range t.kept {
		output, from, _ := k.parse()
		add(output, from, k.files)
	}
	return paths
}

// commitReplacement puts an ingest's run in the place of a quarantined one. It is judged as a merge of
// that run which drops nothing, so a writer can mend a table this way but not take rows from it.
func (c *Catalog) commitReplacement(l *lease, req *wire.Result, from origin) *refusal {
	t, out := l.table, sumRuns(req.GetRuns())
	if out.runs != 1 || req.GetProducer() != "" || dropped(req.GetDrops()) {
		return refuse("a replacement is one run, with no producer and no drops")
	}
	i := slices.IndexFunc(t.jobList, func(j *Job) bool { return j.Trouble.GetQuarantined() && j.positionOf(req.GetReplaces()) != 0 })
	if i < 0 {
		return c.refuseForGood(l, req, refuse("%q is in no quarantined run of this table", req.GetReplaces()))
	}
	j := t.jobList[i]
	in := c.leaving(j.inputs)
	if fault := checkConservation(j, &in.contents, &out, nil); fault != nil {
		return c.refuseForGood(l, req, fault)
	}
	if fault := l.checkRefused(req); fault != nil {
		return fault
	}
	c.cancel(j)
	at := j.spans[0].first()
	c.discard(t, in, at, from)
	for run := range eachRun(req.GetRuns()) {
		c.replaceRuns(t, j.spans[0], in.size, appendPlaced(nil, run, at, from, noBuild))
	}
	return nil
}
