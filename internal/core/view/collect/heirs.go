package collect

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file finds the files that now have a merged file's rows, so that the collector can check them before it deletes
// that file.
//
// Say that a and b were merged into c, and c and d into e, before a is due. The rows of a are now in e, though no
// record says so. Such a file is an heir of a. An heir is in the same cell and has a later token, unless a writer has
// replaced the cell. That test finds every heir, and some other files, which costs only extra checks.
//
// Files are mostly deleted in the order in which they left the table. So a goes while c is still there as garbage, and
// it is enough to check the nearest heirs. But a backup may keep a for a day, long after c is gone. Then a may be the
// last sound copy of rows that have been through many merges, and all its heirs are checked.

// A descent is a run, as the search for heirs sees it.
type descent struct {
	position runstore.Position
	// The latest token among its files.
	latest uint64
	record string
	// These are unpacked when first needed, the latest token first.
	files    []*tampv1.File
	counters []uint64
}

// A lineage is the runs of a cell by position, and again those of them that were made in parts.
type lineage struct{ runs, inParts []*descent }

// A view searches so many records of garbage for outputs. Those that it does not find count as deleted.
const maxRecordsSearched = 1 << 16

// allWaitAfter is waitsAfter for each token of a successor.
func (g *Garbage) allWaitAfter(number uint64, by runstore.Successor) bool {
	for token := range by.Tokens {
		if !g.waitsAfter(number, token) {
			return false
		}
	}
	return true
}

// waitsAfter reports whether a file of a token is in a record of garbage after this one, and so is still in the store.
func (g *Garbage) waitsAfter(number uint64, token runstore.Origin) bool {
	if g.lastWaiting == nil {
		g.lastWaiting, g.searched = map[runstore.Origin]uint64{}, g.Image.Garbage().Collected()
	}
	if end := number + maxRecordsSearched; g.lastWaiting[token] <= number && g.searched < end {
		for later, body := range g.Image.Garbage().PackedAfter(max(g.searched, number)) {
			for from := range garbage.Parse(body).Files {
				g.lastWaiting[from] = later
			}
			if g.searched = later; g.lastWaiting[token] > number || later == end {
				break
			}
		}
	}
	return g.lastWaiting[token] > number
}

// allHeirsOf returns every live file that may have the rows of a successor's.
func (g *Garbage) allHeirsOf(by runstore.Successor) []*tampv1.File {
	in, counter := g.Image.HeirsSince(by)
	if in == nil {
		return nil
	}
	// Removals share their heirs, so that each is checked once.
	key := string(runstore.AppendSuccessor(nil, runstore.Successor{In: in}))
	if g.cells[key] == nil {
		var records strings.Builder
		g.Image.RunList().PackedIn(in, func(packed string) bool {
			records.WriteString(packed)
			return true
		})
		if g.cells == nil {
			g.cells = map[string]*descent{}
		}
		g.cells[key] = &descent{record: records.String()}
		g.unpack(g.cells[key])
	}
	return g.cells[key].files[:g.cells[key].since(counter)]
}

// nearHeirsOf returns the heirs of a job's outputs that are quick to find. Those are in runs at or below the position where the outputs
// were, and in any run that was merged in parts. It leaves out other newer runs, which are mostly later writes.
func (g *Garbage) nearHeirsOf(by runstore.Successor) (heirs []*tampv1.File) {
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

// since counts the files whose token is this one or a later one.
func (d *descent) since(counter uint64) int {
	return sort.Search(len(d.counters), func(i int) bool { return d.counters[i] < counter })
}

func (g *Garbage) lineageOf(cell runstore.Cell) *lineage {
	if g.lineages[cell] != nil {
		return g.lineages[cell]
	}
	l := &lineage{}
	g.Image.RunList().PackedIn(&tampv1.Cells{Partition: &cell.Partition, MinWindow: &cell.Window, MaxWindow: &cell.Window}, func(packed string) bool {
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
		g.lineages = map[runstore.Cell]*lineage{}
	}
	g.lineages[cell] = l
	return l
}

func (g *Garbage) unpack(run *descent) {
	if run.files != nil {
		return
	}
	var files []runstore.File
	for packed := range runstore.Each(run.record) {
		for f := range packed.EachFile() {
			files = append(files, *f)
		}
	}
	slices.SortStableFunc(files, func(a, b runstore.File) int { return cmp.Compare(b.Origin.Counter, a.Origin.Counter) })
	for i := range files {
		run.files, run.counters = append(run.files, g.describe(&files[i])), append(run.counters, files[i].Origin.Counter)
	}
}
