package level0

import (
	"slices"
	"strings"

	"github.com/tidwall/btree"
)

// A page that grows past maxPageBytes is split, and one that shrinks below minPageBytes joins the next,
// which may take it that much past maxPageBytes.
// A change copies its page, so pages are small; a job's inputs usually lie in one.
const (
	maxPageBytes = 2048
	minPageBytes = maxPageBytes / 8
)

// A page is one or more packed runs, in order.
type page struct {
	last Place
	data string
}

// newPage needs the length of a suffix that starts with a record, to find the last one.
func newPage(data string, suffix int) page {
	var last reader
	for rest := data[len(data)-suffix:]; rest != ""; rest = rest[len(last.s):] {
		last = firstRecord(rest)
	}
	return page{last.place(), data}
}

// cutAt returns the packed runs at or after a place. Within the place's cell, whose packed form
// is key, it compares bytes instead of decoding them.
func cutAt(data string, at *Place, key []byte) string {
	sawCell := false
	for rest := data; rest != ""; {
		r := firstRecord(rest)
		if inCell := r.skip(key); (inCell && r.uvarint() >= at.Position) || (!inCell && sawCell) {
			return rest
		} else if inCell {
			sawCell = true
		}
		rest = rest[len(r.s):]
	}
	for !sawCell && data != "" {
		r := firstRecord(data)
		if place := r.place(); !place.before(at) {
			return data
		}
		data = data[len(r.s):]
	}
	return ""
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

// A runList holds a table's live runs, as a copy-on-write tree of pages.
type runList struct {
	pages *btree.BTreeG[page]
	// The path of the last search. A job's plan, grant and commit all look in one place.
	hint btree.PathHint
}

func newRunList() runList {
	less := func(a, b page) bool { return a.last.before(&b.last) }
	return runList{pages: btree.NewBTreeGOptions(less, btree.Options{Degree: 16, NoLocks: true})}
}

// from yields the runs at or after a place. The Run is reused.
func (l *runList) from(at Place) func(yield func(*Run) bool) {
	return func(yield func(*Run) bool) {
		first := true
		l.pages.Ascend(page{last: at}, func(p page) bool {
			if first {
				p.data, first = p.from(at), false
			}
			for run := range eachRun(p.data) {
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
	sawCell := false
	for rest := p.data; rest != ""; {
		onward, r := rest, firstRecord(rest)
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
		if run.readFromPosition(r, onward); run.Position > c.Last {
			if c.room--; c.room < 0 {
				c.runs = c.runs[:n]
				return false
			}
		}
	}
	return sawCell
}

// around returns the runs in s and up to margin more of the same cell on each side, reusing buf.
// It moves the hint, so it is not for an Image.
func (l *runList) around(s Span, margin int, buf []Run) []Run {
	scan, key := cellScan{Span: s, runs: buf[:0], room: margin}, appendCell(make([]byte, 0, 64), s.Cell)
	pivot := page{last: s.first()}
	l.pages.AscendHint(pivot, func(p page) bool { return scan.add(&p, key) }, &l.hint)
	runs, before := scan.runs, 0
	for before < len(runs) && runs[before].Position < s.First {
		before++
	}
	if before < margin && (len(runs) == 0 || !scan.sawPrevious) {
		l.pages.DescendHint(pivot, func(p page) bool {
			if p.last == pivot.last {
				return true
			}
			if p.last.Cell != s.Cell {
				return false
			}
			scan.runs, scan.sawPrevious = runs[len(runs):], false
			scan.add(&p, key)
			runs = slices.Insert(runs, 0, scan.runs...)
			before += len(scan.runs)
			return before < margin && !scan.sawPrevious
		}, &l.hint)
	}
	if before > margin {
		runs = runs[:copy(runs, runs[before-margin:])]
	}
	return runs
}

// replace takes out the runs in s, which the caller has just read, and puts packed runs in their stead.
func (l *runList) replace(s Span, runs []Run, packed string) {
	old, last := make([]page, 0, 4), s.first()
	if len(runs) > 0 {
		last = runs[len(runs)-1].Place
	}
	l.pages.AscendHint(page{last: s.first()}, func(p page) bool {
		old = append(old, p)
		return p.last.before(&last)
	}, &l.hint)
	if len(old) == 0 {
		if p, ok := l.pages.Max(); ok {
			old = append(old, p)
		}
	}
	var head, tail, next string
	if len(runs) > 0 {
		last := &runs[len(runs)-1]
		head, tail = old[0].before(runs[0].onward), last.onward[len(last.record):]
	} else if len(old) > 0 {
		tail = old[0].from(s.first())
		head = old[0].before(tail)
	}
	if len(old) > 0 && len(head)+len(packed)+len(tail) < minPageBytes {
		last := old[len(old)-1].last
		l.pages.AscendHint(page{last: Place{last.Cell, last.Position + 1}}, func(p page) bool {
			old, next = append(old, p), p.data
			return false
		}, &l.hint)
	}
	pages := joinPages(make([]page, 0, 4), head, packed, tail, next)
	for i := range old {
		if len(pages) == 0 || old[i].last != pages[len(pages)-1].last {
			l.pages.DeleteHint(old[i], &l.hint)
		}
	}
	for _, p := range pages {
		l.pages.SetHint(p, &l.hint)
	}
}

// joinPages makes pages of pieces of packed runs, and copies each byte once.
func joinPages(pages []page, pieces ...string) []page {
	pieces = slices.DeleteFunc(pieces, func(piece string) bool { return piece == "" })
	for len(pieces) > 0 {
		n, size := 1, len(pieces[0])
		// What is too small for a page joins the next piece, even a full one.
		for ; n < len(pieces) && len(pieces[n]) <= maxPageBytes && (size < minPageBytes || size+len(pieces[n]) <= maxPageBytes); n++ {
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
			if size > 0 && size+n > maxPageBytes {
				break
			}
			size, last = size+n, n
		}
		pages = append(pages, newPage(strings.Clone(data[:size]), last))
		data = data[size:]
	}
	return pages
}
