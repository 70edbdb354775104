package runstore

import (
	"math"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/pager"
)

// A page that grows past MaxPageBytes is split, and one that shrinks below MinPageBytes joins the next,
// which may take it that much past MaxPageBytes.
// A change copies its page, so pages are small; a job's inputs usually lie in one.
const (
	MaxPageBytes = 2048
	MinPageBytes = MaxPageBytes / 8
)

// A page is one or more packed runs, in order.
type page struct {
	last Place
	data string
	sum  uint64 // Of the records' hashes. See damage.go.
}

// newPage needs the length of a suffix that starts with a record, to find the last one.
func newPage(data string, suffix int) page {
	last := firstRecord(lastRecord(data[len(data)-suffix:]))
	return page{last.Place(), data, sumRecords(data)}
}

// cutAt returns the packed runs at or after a place. Within the place's cell, whose packed form
// is key, it compares bytes instead of decoding them.
func cutAt(data string, at *Place, key []byte) string {
	sawCell := false
	for rest := data; rest != ""; {
		r := firstRecord(rest)
		if inCell := r.skip(key); (inCell && Position(r.Uvarint()) >= at.Position) || (!inCell && sawCell) {
			return rest
		} else if inCell {
			sawCell = true
		}
		rest = rest[len(r.s):]
	}
	if sawCell {
		return ""
	}
	return skipBefore(data, at)
}

// skipBefore is cutAt for a cell that is unlikely to have runs there. It decodes each place, and stops as soon as it can.
func skipBefore(data string, at *Place) string {
	for data != "" {
		r := firstRecord(data)
		if place := r.Place(); !place.before(at) {
			break
		}
		data = data[len(r.s):]
	}
	return data
}

// from returns the page's runs at or after a place.
func (p *page) from(at Place) string {
	if p.last.before(&at) {
		return ""
	}
	return cutAt(p.data, &at, appendCell(make([]byte, 0, 64), at.Cell))
}

// before returns what precedes a suffix of the page.
func (p *page) before(suffix string) string { return p.data[:len(p.data)-len(suffix)] }

// A List holds a table's live runs, as a copy-on-write tree of pages.
type List struct {
	// An ingest needs only these.
	sum   uint64
	slabs slabs // A frozen list has none.
	// No run that the tree ever had is in a later window, so a cell after this needs no search.
	highestWindow int64
	label         string // The partition that was last given to a page's key or to a slab.
	Marks         []Mark // Oldest first. Replaced, never changed.

	pages tree
	// Set in a frozen list that was taken with slabs. See frozen.go.
	settled   func() *tree
	unsettled []slabRuns
}

// NewList returns an empty list.
func NewList(p *pager.Pager) List { return List{pages: tree{pager: p}, highestWindow: math.MinInt64} }

// Digest returns the sum of the hashes of the list's records, wherever they lie.
func (l *List) Digest() uint64 { return l.sum }

// InCell yields the live runs of one cell, from a position on. The Run is reused.
func (l *List) InCell(at Place) func(yield func(*Run) bool) {
	return func(yield func(*Run) bool) {
		l.FlushCell(at.Cell)
		at.Position = max(at.Position, l.MarkedThrough(at.Cell)+1)
		for run := range l.inPages(at) {
			if run.Cell != at.Cell || !yield(run) {
				return
			}
		}
	}
}

// Stored yields the runs at or after a place, marked or not. The Run is reused.
func (l *List) Stored(at Place) func(yield func(*Run) bool) {
	l.FlushAll()
	return l.inPages(at)
}

func (l *List) inPages(at Place) func(yield func(*Run) bool) {
	return func(yield func(*Run) bool) {
		first := true
		l.tree().ascend(at, func(p page) bool {
			Prefetch(p.data)
			if l.pages.pager == nil {
				p.check()
			}
			if first {
				p.data, first = p.from(at), false
			}
			for run := range Each(p.data) {
				if !yield(run) {
					return false
				}
			}
			return true
		})
	}
}

// A cellScan gathers one cell's runs from pages.
type cellScan struct {
	Span
	runs        []Run
	room        int // How many more runs to take after the span.
	sawPrevious bool
}

// add takes the runs of the cell, whose packed form is key, from a page. It reports whether the next page may have more.
func (c *cellScan) add(p *page, key []byte) bool {
	Prefetch(p.data)
	sawCell := false
	for rest := p.data; rest != ""; {
		pageRest, r := rest, firstRecord(rest)
		rest = rest[len(r.s):]
		if !r.skip(key) {
			if sawCell || len(c.runs) > 0 {
				return false
			}
			c.sawPrevious = true
			continue
		}
		sawCell = true
		n := len(c.runs)
		c.runs = slices.Grow(c.runs, 1)[:n+1]
		run := &c.runs[n]
		run.Cell = c.Cell
		run.readFromPosition(r, pageRest)
		if run.Position > c.Last {
			c.room--
			if c.room < 0 {
				c.runs = c.runs[:n]
				return false
			}
		}
	}
	return sawCell && (c.room > 0 || p.last.Position < c.Last)
}

// Around returns the runs in s and up to margin more of the same cell on each side, reusing buf.
// It is not for a frozen list.
func (l *List) Around(s Span, margin int, buf []Run) []Run {
	var runs []Run
	if slab := l.slabOf(s.Cell); slab != nil {
		runs = slab.around(s, margin, buf)
	} else {
		runs = l.aroundInPages(s, margin, buf)
	}
	first := max(countBefore(runs, s.First)-margin, countThrough(runs, l.MarkedThrough(s.Cell)))
	if first > 0 {
		runs = runs[:copy(runs, runs[first:])]
	}
	return runs
}

// countBefore returns how many of one cell's runs have a lower position than one, and countThrough how many have no higher.
func countBefore(runs []Run, position Position) (n int) {
	for n < len(runs) && runs[n].Position < position {
		n++
	}
	return n
}

func countThrough(runs []Run, position Position) (n int) {
	for n < len(runs) && runs[n].Position <= position {
		n++
	}
	return n
}

// aroundInPages may return more runs before the span than the margin, and marked ones.
func (l *List) aroundInPages(s Span, margin int, buf []Run) []Run {
	if s.Window > l.highestWindow {
		return buf[:0]
	}
	scan, key := cellScan{Span: s, runs: buf[:0], room: margin}, appendCell(make([]byte, 0, 64), s.Cell)
	l.pages.ascend(s.FirstPlace(), func(p page) bool { return scan.add(&p, key) })
	runs, before := scan.runs, countBefore(scan.runs, s.First)
	if before < margin && (len(runs) == 0 || !scan.sawPrevious) {
		l.pages.descend(s.FirstPlace(), true, func(p page) bool {
			scan.runs, scan.sawPrevious = runs[len(runs):], false
			scan.add(&p, key)
			runs = slices.Insert(runs, 0, scan.runs...)
			before += len(scan.runs)
			return before < margin && !scan.sawPrevious
		})
	}
	return runs
}

// Touch reads all that it takes to see a span's runs with a neighbour on each side, to change them, or to add a run there.
func (l *List) Touch(s Span) {
	if slab := l.slabOf(s.Cell); slab == nil || !slab.whole && s.First < slab.first {
		l.touchPages(s)
	}
}

func (l *List) touchPages(s Span) {
	first, last := s.FirstPlace(), s.LastPlace()
	preceded, found := false, false
	l.pages.ascend(first, func(p page) bool {
		preceded, found = preceded || new(firstRecord(p.data)).Place().Less(first), true
		return !last.before(&p.last)
	})
	if !preceded {
		l.pages.descend(first, found, func(page) bool { return false })
	}
}

// Splice takes out the runs from one place to another, both included, and puts packed runs in their stead.
// If the places are in different cells, the caller has flushed the slabs.
func (l *List) Splice(first, last Place, packed string) {
	l.sum += sumRecords(packed)
	if slab := l.slabOf(first.Cell); slab != nil && first.Position >= slab.first {
		slab.splice(first, last, packed)
		return
	} else if slab != nil {
		l.flush(slab)
	}
	l.spliceInPages(first, last, packed)
}

func (l *List) spliceInPages(first, last Place, packed string) {
	if packed != "" {
		l.highestWindow = max(l.highestWindow, first.Window)
	}
	old := make([]page, 0, 4)
	l.pages.ascend(first, func(p page) bool {
		old = append(old, p)
		return p.last.before(&last)
	})
	if len(old) == 0 && packed != "" {
		if p, ok := l.pages.pageFor(first); ok {
			old = append(old, p)
		}
	}
	for i := range old {
		old[i].check()
	}
	var head, tail, next string
	if len(old) > 0 {
		head = old[0].before(old[0].from(first))
		tail = old[len(old)-1].from(Place{last.Cell, last.Position + 1})
	}
	for i, p := range old {
		if i == len(old)-1 {
			p.data = p.before(tail)
		}
		if i == 0 {
			p.data = p.data[len(head):]
		}
		l.sum -= sumRecords(p.data)
	}
	if len(old) > 0 && len(head)+len(packed)+len(tail) < MinPageBytes {
		last := old[len(old)-1].last
		// A small page is not worth a read.
		if after := (Place{last.Cell, last.Position + 1}); l.pages.warm(after) {
			p, _ := l.pages.pageFor(after)
			p.check()
			old, next = append(old, p), p.data
		}
	}
	l.replacePages(old, joinPages(make([]page, 0, 4), head, packed, tail, next))
}

// insert puts the runs of some slabs into the tree. It sorts them, so that it copies each page once.
func (l *List) insert(slabs []slabRuns) {
	for _, s := range slabs {
		checkSum(sumRecords(s.packed), s.sum)
	}
	slices.SortFunc(slabs, func(a, b slabRuns) int { return a.first.Compare(b.first.Cell) })
	pieces := make([]string, 0, 32)
	for len(slabs) > 0 {
		old := make([]page, 0, 1)
		rest, found := l.pages.pageFor(slabs[0].first)
		isLast := !found || rest.last.Less(slabs[0].first)
		if len(rest.data) > pager.LargeItemBytes && len(firstRecord(rest.data).s) == len(rest.data) {
			rest.data = "" // One large run stays where it is, and the new pages go beside it.
		} else if found {
			old = append(old, rest)
			Prefetch(rest.data)
			rest.check()
		}
		pieces = pieces[:0]
		for ; len(slabs) > 0 && (isLast || slabs[0].first.Less(rest.last)); slabs = slabs[1:] {
			tail := ""
			if !isLast {
				tail = skipBefore(rest.data, &slabs[0].first)
			}
			pieces = append(pieces, rest.before(tail), slabs[0].packed)
			rest.data, l.highestWindow = tail, max(l.highestWindow, slabs[0].first.Window)
		}
		l.replacePages(old, joinPages(make([]page, 0, 4), append(pieces, rest.data)...))
	}
}

// replacePages puts new pages in the stead of some adjacent ones.
func (l *List) replacePages(old, pages []page) {
	for i := range pages {
		// A search compares the keys of many pages. If each key's label lay in its own page, each would wait for memory.
		if pages[i].last.Partition != l.label {
			l.label = sameLabel(pages[i].last.Partition, old)
		}
		pages[i].last.Partition = l.label
	}
	if len(old)+len(pages) == 0 {
		return
	}
	var last Place
	if len(old) == 0 {
		last = pages[0].last
	}
	for i := range old {
		if last = old[i].last; i < len(old)-1 {
			l.pages.replace(last, nil)
		}
	}
	l.pages.replace(last, pages)
}

// sameLabel returns a partition's label as the key of one of some pages has it, or else a copy.
func sameLabel(label string, pages []page) string {
	for i := range pages {
		if pages[i].last.Partition == label {
			return pages[i].last.Partition
		}
	}
	return strings.Clone(label)
}

// Load adds a page after the last.
func (l *List) Load(packed string) {
	p := newPage(packed, len(packed))
	if p.last.Partition != l.label {
		l.label = strings.Clone(p.last.Partition)
	}
	p.last.Partition = l.label
	l.pages.push(p)
	l.sum += p.sum
	for run := range Each(packed) {
		l.highestWindow = max(l.highestWindow, run.Window)
	}
}

// joinPages makes pages of pieces of packed runs, and copies each byte once.
func joinPages(pages []page, pieces ...string) []page {
	pieces = slices.DeleteFunc(pieces, func(piece string) bool { return piece == "" })
	for len(pieces) > 0 {
		n, size := 1, len(pieces[0])
		// What is too small for a page joins the next piece, even a full one.
		for ; n < len(pieces) && len(pieces[n]) <= MaxPageBytes && (size < MinPageBytes || size+len(pieces[n]) <= MaxPageBytes); n++ {
			size += len(pieces[n])
		}
		if n == 1 {
			pages = appendPages(pages, pieces[0])
		} else {
			pages = append(pages, newPage(strings.Join(pieces[:n], ""), len(pieces[n-1])))
		}
		pieces = pieces[n:]
	}
	return pages
}

// appendPages copies packed runs into pages. A run larger than a page has one to itself.
func appendPages(pages []page, data string) []page {
	for data != "" {
		size, last := 0, 0
		for size < len(data) {
			n := len(firstRecord(data[size:]).s)
			if size > 0 && size+n > MaxPageBytes {
				break
			}
			size, last = size+n, n
		}
		pages = append(pages, newPage(strings.Clone(data[:size]), last))
		data = data[size:]
	}
	return pages
}
