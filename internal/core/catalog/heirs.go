package catalog

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A job's outputs may be merged in turn before its inputs are due. The inputs' rows are then in files that nothing records,
// their heirs. But an heir is in the same cell and has a later token, and its run is no newer than the outputs' was, unless
// a merge in parts put it there. That finds every heir, and a few other files.

// A descent is a run, as the search for heirs sees it.
type descent struct {
	position Position
	// The latest token among its files.
	latest uint64
	record string
	// These are unpacked when first needed, the latest token first.
	files    []*tampv1.File
	counters []uint64
}

// A lineage is the runs of a cell by position, and again those of them that were made in parts.
type lineage struct{ runs, inParts []*descent }

// heirsOf returns the live files that may have the rows of a job's outputs, some of which may have left the table.
func (g *Garbage) heirsOf(by Successor) (heirs []*tampv1.File) {
	add := func(run *descent) {
		if run.latest > by.From.Counter {
			g.unpack(run)
			heirs = append(heirs, run.files[:run.since(by.From.Counter+1)]...)
		}
	}
	cell := g.lineageOf(by.At.Cell)
	for _, run := range cell.runs {
		if run.position > by.At.Position {
			break
		}
		add(run)
	}
	for _, run := range cell.inParts {
		if run.position > by.At.Position {
			add(run)
		}
	}
	return heirs
}

// taggedHeirsOf is for outputs whose rows have left the table. A backup may still need those, in the outputs or in any later file that it keeps.
func (g *Garbage) taggedHeirsOf(by Successor) []*tampv1.File {
	if by.From.Counter == 0 || by.At.Position == 0 && by.In == nil || g.image.kept.files == 0 {
		return nil
	}
	if g.tagged == nil || by.From.Counter < g.taggedFrom {
		// Later removals mostly have later tokens, and each miss reads all the kept files again.
		const slack = 1 << 24
		g.taggedFrom = max(by.From.Counter, slack+1) - slack
		var records strings.Builder
		for k := range g.image.kept.all {
			for from := range k.files {
				if _, packed := k.parse(); from.Counter >= g.taggedFrom {
					records.WriteString(packed)
					break
				}
			}
		}
		g.tagged = &descent{record: records.String()}
		g.unpack(g.tagged)
	}
	return g.tagged.files[:g.tagged.since(by.From.Counter)]
}

// since counts the files whose token is this one or a later one.
func (d *descent) since(counter uint64) int {
	return sort.Search(len(d.counters), func(i int) bool { return d.counters[i] < counter })
}

func (g *Garbage) lineageOf(cell Cell) *lineage {
	if g.lineages[cell] != nil {
		return g.lineages[cell]
	}
	l := &lineage{}
	g.image.runs.PackedIn(&tampv1.Cells{Partition: &cell.Partition, MinWindow: &cell.Window, MaxWindow: &cell.Window}, func(packed string) bool {
		for run := range runstore.Each(packed) {
			d := &descent{position: run.Position, record: run.Record}
			for f := range run.EachFile() {
				d.latest = max(d.latest, f.Origin.Counter)
			}
			if l.runs = append(l.runs, d); run.Facts().MadeInParts {
				l.inParts = append(l.inParts, d)
			}
		}
		return true
	})
	if g.lineages == nil {
		g.lineages = map[Cell]*lineage{}
	}
	g.lineages[cell] = l
	return l
}

func (g *Garbage) unpack(run *descent) {
	if run.files != nil {
		return
	}
	var files []File
	for packed := range runstore.Each(run.record) {
		for f := range packed.EachFile() {
			files = append(files, *f)
		}
	}
	slices.SortStableFunc(files, func(a, b File) int { return cmp.Compare(b.Origin.Counter, a.Origin.Counter) })
	for i := range files {
		run.files, run.counters = append(run.files, g.describe(&files[i])), append(run.counters, files[i].Origin.Counter)
	}
}
