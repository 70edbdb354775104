package check

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A place is where a live run stands in the model.
type place struct {
	cell *cell
	// position is 0 for an ingested run that no listing or grant showed.
	position uint64
	// serial keeps runs of equal position apart.
	serial int
}

type cell struct {
	key  cellKey
	runs *btree.BTreeG[*run]
	// newest is the highest position of an ingest whose version is known.
	newest uint64
	// The rows of the first so many ingested runs are folded into rows. After a cut they are counted again.
	ingested []*run
	folded   int
	recount  bool
	rows     contents
}

// A replay rebuilds a table from its results, version by version.
//
// A result whose version no answer gave is applied as late as it can be: when a later result or a
// listing cannot be explained without it.
type replay struct {
	*Checker
	table   *table
	cells   map[cellKey]*cell
	order   []*cell
	serials int
	// by is the answer being explained, and version its version.
	by      stamp
	version uint64
	// whole is the latest listing that had no filter.
	whole *read
}

// checkLineage checks that each listing is exactly the table that the results up to its version make.
func (c *Checker) checkLineage(t *table) {
	var known []*lease
	for _, l := range t.leases {
		if l.result != nil && l.version != 0 {
			known = append(known, l)
		}
	}
	slices.SortStableFunc(known, func(a, b *lease) int {
		return cmp.Compare(a.version, b.version)
	})
	slices.SortStableFunc(t.reads, func(a, b *read) int { return cmp.Compare(a.version, b.version) })
	p := &replay{Checker: c, table: t, cells: map[cellKey]*cell{}}
	for _, r := range t.reads {
		known = p.applyThrough(known, r.version)
		if r.list != nil {
			p.checkListing(r)
		}
	}
	p.applyThrough(known, ^uint64(0))
	for _, l := range t.leases {
		if l.certain && !l.applied {
			p.by, p.version = stamp{event: l.result.first.event, received: never}, ^uint64(0)
			p.apply(l)
		}
		for _, input := range l.inputs {
			if input.maker == nil || input.maker.table != t || input.maker.result.first.sent > l.granted.received {
				c.violate(3, "unknown input", by(l.granted), "%v holds %v, which no result committed to %v", l.token, input, t)
			}
		}
	}
}

func (p *replay) applyThrough(known []*lease, version uint64) []*lease {
	for len(known) > 0 && known[0].version <= version {
		n := 0
		for p.version = known[0].version; n < len(known) && known[n].version == p.version; n++ {
			p.by = known[n].acknowledged
			p.apply(known[n])
		}
		p.checkIngestOrder(known[:n])
		known = known[n:]
	}
	return known
}

// checkIngestOrder checks that the ingests of one version are newer than those of all earlier ones.
func (p *replay) checkIngestOrder(share []*lease) {
	var added []*run
	for _, l := range share {
		if l.kind != ingest {
			continue
		}
		own := map[*cell]uint64{}
		for _, r := range l.result.runs {
			if r.position == 0 || r.place.cell == nil {
				continue
			}
			if cell := r.place.cell; r.position <= max(cell.newest, own[cell]) {
				p.violate(3, "ingest not newest", by(l.acknowledged), "%v is at position %d, under a run that was ingested before it", r, r.position)
			}
			own[r.place.cell] = r.position
			added = append(added, r)
		}
	}
	for _, r := range added {
		r.place.cell.newest = max(r.place.cell.newest, r.position)
	}
}

// assume applies a result whose version is not known, if it can be part of the one being explained.
func (p *replay) assume(l *lease) bool {
	if l == nil || l.result == nil || l.applied || l.version != 0 || l.table != p.table ||
		l.result.first.sent > p.by.received || p.whole != nil && p.whole.version == p.version && p.changesListing(l) {
		return false
	}
	p.apply(l)
	return true
}

// changesListing is false for a result that later ones may have wiped out without a trace.
func (p *replay) changesListing(l *lease) bool {
	return slices.ContainsFunc(l.inputs, func(r *run) bool { return r.lastRead == p.whole }) ||
		slices.ContainsFunc(l.result.runs, func(r *run) bool { return len(r.takers) == 0 })
}

// assumeReplaced looks for an unanswered result, or a cut, that took a run away.
func (p *replay) assumeReplaced(r *run) bool {
	if l := certainOf(r.takers); l != nil {
		return p.assume(l)
	}
	return p.assumeCut(r) || slices.ContainsFunc(r.takers, func(l *lease) bool {
		return l.result != nil && totalOf(l.result.runs).files == 0 && p.assume(l)
	}) || slices.ContainsFunc(r.takers, p.assume)
}

func (p *replay) apply(l *lease) {
	l.applied = true
	if l.kind == attempt {
		p.applyJob(l)
		return
	}
	for i, r := range l.result.runs {
		cell := p.cell(*l.result.cells[i])
		p.insert(l, r, cell, r.position)
		cell.ingested = append(cell.ingested, r)
	}
}

func (p *replay) applyJob(l *lease) {
	for _, input := range l.inputs {
		p.assume(input.maker)
	}
	for i, input := range l.inputs {
		switch {
		case input.replacedBy != nil:
			p.violate(3, "input replaced twice", by(input.replacedBy.result.first, l.result.first), "%v and %v both replaced %v", input.replacedBy.token, l.token, input)
			return
		case !input.live:
			p.violate(3, "input not live", by(l.granted, p.by), "%v replaced %v before that was committed", l.token, input)
			return
		case i > 0 && (input.place.cell != l.inputs[0].place.cell || input.position <= l.inputs[i-1].position):
			p.violate(3, "inputs out of order", by(l.granted), "the inputs of %v are not runs of one cell, oldest first", l.token)
			return
		}
	}
	if len(l.inputs) == 0 {
		p.violate(3, "inputs out of order", by(l.granted), "%v has no inputs", l.token)
		return
	}
	oldest, newest := l.inputs[0], l.inputs[len(l.inputs)-1]
	for _, input := range l.inputs {
		input.live, input.replacedBy = false, l
		input.place.cell.runs.Delete(input)
	}
	if p.table.newestWins() {
		if r := p.survivor(oldest.place.cell, oldest.position, newest.position); r != nil {
			p.violate(3, "inputs not adjacent", by(l.granted), "%v merged around %v", l.token, r)
		}
		if l.mayDropTombstones {
			if r := p.survivor(oldest.place.cell, 1, oldest.position); r != nil {
				p.violate(3, "tombstones dropped early", by(l.granted), "%v may drop tombstones above %v", l.token, r)
			}
		}
	}
	p.verified("jobs")
	for _, out := range l.result.runs {
		if len(out.files) == 0 {
			continue
		}
		position := cmp.Or(out.position, oldest.position)
		if position < oldest.position || position > newest.position {
			p.violate(3, "output misplaced", by(l.granted), "%v is at position %d, and its inputs were at %d to %d", out, position, oldest.position, newest.position)
		}
		p.insert(l, out, oldest.place.cell, position)
	}
}

// survivor returns a live run between two positions that no unanswered result can have taken away.
func (p *replay) survivor(cell *cell, from, to uint64) *run {
	for {
		var found *run
		cell.runs.Ascend(&run{place: place{position: from}}, func(r *run) bool {
			if r.place.position <= to {
				found = r
			}
			return false
		})
		if found == nil || !p.assumeReplaced(found) {
			return found
		}
	}
}

func (p *replay) insert(l *lease, r *run, cell *cell, position uint64) {
	if r.place.cell != nil {
		return // Only a bad result repeats a run, and that is reported with its verdict.
	}
	if r.cell != nil && *r.cell != cell.key {
		p.violate(3, "run moved", by(l.result.first), "%v belongs in cell %v, and was shown in %v", r, cell.key, *r.cell)
	}
	p.serials++
	r.live, r.place = true, place{cell, position, p.serials}
	cell.runs.Set(r)
}

func (p *replay) cell(key cellKey) *cell {
	found := p.cells[key]
	if found == nil {
		found = &cell{key: key, runs: btree.NewBTreeGOptions(func(a, b *run) bool {
			return a.place.position < b.place.position || a.place.position == b.place.position && a.place.serial < b.place.serial
		}, btree.Options{NoLocks: true})}
		p.cells[key] = found
		p.order = append(p.order, found)
	}
	return found
}

func (p *replay) checkListing(r *read) {
	p.by, p.version = r.stamp, r.version
	p.verified("listings")
	p.report.Verified["listed runs"] += len(r.runs)
	need := p.needOf(p.table, r)
	for i, shown := range r.runs {
		if i > 0 && compareRuns(r.runs[i-1], shown) >= 0 {
			p.violate(3, "listing out of order", by(r.stamp), "%v follows %v", shown, r.runs[i-1])
		}
		if full := wholeOf(shown, r.list); full != nil {
			p.assume(full.maker)
			full.lastRead = r
			if need.until > full.readers.until {
				full.readers = need
			}
		}
	}
	exact := p.checkNothingMissing(r)
	for _, shown := range r.runs {
		exact = p.checkListed(r, shown) && exact
	}
	if exact && r.scanned && !hasKeyFilter(r.list) {
		p.checkRows(r)
	}
	if !hasKeyFilter(r.list) && r.list.Partition == nil && r.list.MinWindow == nil && r.list.MaxWindow == nil {
		p.whole = r
	}
}

func (p *replay) checkNothingMissing(r *read) bool {
	for {
		var missing []*run
		for _, cell := range p.order {
			if !coversCell(r.list, cell.key) {
				continue
			}
			cell.runs.Scan(func(live *run) bool {
				if live.lastRead != r && len(filesIn(live, r.list)) > 0 {
					missing = append(missing, live)
				}
				return true
			})
		}
		if len(missing) == 0 {
			return true
		}
		if !slices.ContainsFunc(missing, p.assumeReplaced) {
			p.violate(1, "commit lost", by(missing[0].maker.result.first, r.stamp), "version %d of %v lacks %v, which %v committed, and %d more",
				r.version, p.table, missing[0], missing[0].maker.token, len(missing)-1)
			return false
		}
	}
}

func (p *replay) checkListed(r *read, shown *run) bool {
	switch full := wholeOf(shown, r.list); {
	case full == nil || full.maker.table != p.table:
		p.violate(3, "uncommitted file listed", by(r.stamp), "%v shows %v, which is not a run that any result committed to it", p.table, shown)
	case full.replacedBy != nil:
		p.violate(3, "ancestor listed", by(full.replacedBy.result.first, r.stamp), "version %d of %v shows %v, which %v replaced", r.version, p.table, shown, full.replacedBy.token)
	case !full.live:
		p.violate(3, "mixed versions", by(full.maker.result.first, r.stamp), "version %d of %v shows %v, which is not part of it", r.version, p.table, shown)
	case !coversCell(r.list, *shown.cell):
		p.violate(3, "filter ignored", by(r.stamp), "%v is outside the cells asked for", shown)
	default:
		p.checkNotCut(r, full)
		return true
	}
	return false
}

// wholeOf returns the committed run that a listed one is, or is the part of that a key filter selects.
func wholeOf(shown *run, list *tampv1.ListFilesRequest) *run {
	if shown.maker != nil {
		return shown
	}
	if len(shown.files) > 0 {
		if full := shown.files[0].object.run; full != nil && slices.Equal(filesIn(full, list), shown.files) {
			return full
		}
	}
	return nil
}

func compareRuns(a, b *run) int {
	if a.cell == b.cell {
		return cmp.Compare(a.position, b.position)
	}
	return cmp.Or(cmp.Compare(a.cell.partition, b.cell.partition), cmp.Compare(a.cell.window, b.cell.window))
}

func hasKeyFilter(list *tampv1.ListFilesRequest) bool {
	return list.MinKey != nil || list.MaxKey != nil
}

func coversCell(list *tampv1.ListFilesRequest, key cellKey) bool {
	return (list.Partition == nil || key.partition == list.GetPartition()) &&
		(list.MinWindow == nil || key.window >= list.GetMinWindow()) &&
		(list.MaxWindow == nil || key.window <= list.GetMaxWindow())
}

func filesIn(r *run, list *tampv1.ListFilesRequest) []file {
	files := r.files
	for len(files) > 0 && files[0].maxKey < string(list.GetMinKey()) {
		files = files[1:]
	}
	for len(files) > 0 && list.MaxKey != nil && files[len(files)-1].minKey > string(list.GetMaxKey()) {
		files = files[:len(files)-1]
	}
	return files
}
