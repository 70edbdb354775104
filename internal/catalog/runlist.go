package catalog

import (
	"slices"
	"strings"

	"github.com/tidwall/btree"
)

// A page that grows past maxPageBytes is split, and one that shrinks below minPageBytes joins the next.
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

func newPage(data string) page {
	r := reader{s: data}
	var last reader
	for r.more() {
		last.s = r.string()
	}
	return page{last.place(), data}
}

// offset returns where the page's first run at or after a place starts.
func (p page) offset(at Place) int {
	for r := (reader{s: p.data}); r.more(); {
		start := r.at
		if record := (reader{s: r.string()}); !record.place().Less(at) {
			return start
		}
	}
	return len(p.data)
}

// A runList holds a table's live runs, as a copy-on-write tree of pages.
type runList struct{ pages *btree.BTreeG[page] }

func newRunList() runList {
	less := func(a, b page) bool { return a.last.Less(b.last) }
	return runList{btree.NewBTreeGOptions(less, btree.Options{Degree: 16, NoLocks: true})}
}

// from yields the runs at or after a place. The Run is reused.
func (l runList) from(at Place) func(yield func(*Run) bool) {
	return func(yield func(*Run) bool) {
		first := true
		l.pages.Ascend(page{last: at}, func(p page) bool {
			if first {
				p.data, first = p.data[p.offset(at):], false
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

// around returns the runs in s and up to margin more of the same cell on each side, reusing buf.
func (l runList) around(s Span, margin int, buf []Run) []Run {
	runs := buf[:0]
	before, after, sawCellStart := 0, 0, false
	pivot := page{last: s.first()}
	l.pages.Ascend(pivot, func(p page) bool {
		prefetch(p.data[:min(len(p.data), maxPageBytes)])
		var run Run
		for rest := p.data; rest != ""; {
			rest = run.cut(rest)
			switch order := run.Compare(s.Cell); {
			case order < 0:
				sawCellStart = true
				continue
			case order > 0:
				return false
			case run.Position < s.First:
				before++
			case run.Position > s.Last:
				if after++; after > margin {
					return false
				}
			}
			runs = append(runs, run)
		}
		return true
	})
	if !sawCellStart && before < margin {
		l.pages.Descend(pivot, func(p page) bool {
			if p.last == pivot.last {
				return true
			}
			if p.last.Cell != s.Cell {
				return false
			}
			had := len(runs)
			for run := range eachRun(p.data[p.offset(Place{Cell: s.Cell}):]) {
				runs = append(runs, *run)
			}
			// Rotate the page's runs to the front.
			slices.Reverse(runs[:had])
			slices.Reverse(runs[had:])
			slices.Reverse(runs)
			before += len(runs) - had
			return before < margin
		})
	}
	return slices.Delete(runs, 0, max(0, before-margin))
}

// replace removes the runs in s, and puts packed runs in their stead.
func (l runList) replace(s Span, packed []byte) {
	old := make([]page, 0, 4)
	l.pages.Ascend(page{last: s.first()}, func(p page) bool {
		old = append(old, p)
		return p.last.Less(s.last())
	})
	if len(old) == 0 {
		if p, ok := l.pages.Max(); ok {
			old = append(old, p)
		}
	}
	var head, tail, next string
	if len(old) > 0 {
		first, last := old[0], old[len(old)-1]
		head = first.data[:first.offset(s.first())]
		tail = last.data[last.offset(Place{s.Cell, s.Last + 1}):]
		if len(head)+len(packed)+len(tail) < minPageBytes {
			l.pages.Ascend(page{last: Place{last.last.Cell, last.last.Position + 1}}, func(p page) bool {
				old, next = append(old, p), p.data
				return false
			})
		}
	}
	pages := appendPages(make([]page, 0, 4), head+string(packed)+tail+next)
	for _, p := range old {
		if len(pages) == 0 || p.last != pages[len(pages)-1].last {
			l.pages.Delete(p)
		}
	}
	for _, p := range pages {
		l.pages.Set(p)
	}
}

// appendPages cuts packed runs into pages. A run larger than a page has one to itself.
func appendPages(pages []page, data string) []page {
	if data != "" && len(data) <= maxPageBytes {
		return append(pages, newPage(data))
	}
	target := min(len(data)*2/3, maxPageBytes)
	for data != "" {
		size := 0
		for r := (reader{s: data}); r.more(); {
			r.string()
			end := r.at
			if size > 0 && end > target {
				break
			}
			size = end
		}
		pages = append(pages, newPage(strings.Clone(data[:size])))
		data = data[size:]
	}
	return pages
}
