package runstore

import (
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// PackedIn yields the packed runs of some cells, at most a page or a slab at a time, and seeks past the others.
// It is for a frozen list.
func (l *List) PackedIn(cells *tampv1.Cells, yield func(string) bool) {
	// Reading a few slabs in their places costs far less than putting them in a copy of the tree.
	const fewSlabs = 8
	if yield = l.unmarked(yield); len(l.unsettled) > fewSlabs || cells.MinWindow == nil {
		l.tree().packedIn(cells, yield)
		return
	}
	slabs := make([]slabRuns, 0, fewSlabs)
	for _, s := range l.unsettled {
		if s.first.In(cells) {
			checkSum(sumRecords(s.packed), s.sum)
			slabs = append(slabs, s)
		}
	}
	slices.SortFunc(slabs, func(a, b slabRuns) int { return a.first.Compare(b.first.Cell) })
	more := true
	give := func(packed string) { more = more && (packed == "" || yield(packed)) }
	l.pages.packedIn(cells, func(packed string) bool {
		for ; len(slabs) > 0; slabs = slabs[1:] {
			later := skipBefore(packed, &slabs[0].first)
			if later == "" {
				break
			}
			give(packed[:len(packed)-len(later)])
			give(slabs[0].packed)
			packed = later
		}
		give(packed)
		return more
	})
	for _, s := range slabs {
		give(s.packed)
	}
}

func (t *tree) packedIn(cells *tampv1.Cells, yield func(string) bool) {
	minWindow, maxWindow := WindowsOf(cells)
	for next, seek := (Place{Cell: Cell{cells.GetPartition(), minWindow}}), true; seek; {
		first := true
		seek = false
		t.ascend(next, func(p page) bool {
			p.check()
			if first {
				p.data, first = p.from(next), false
			}
			rest := p.firstOutside(cells)
			if inside := p.before(rest); inside != "" && !yield(inside) {
				return false
			}
			if rest == "" {
				return true
			}
			outside := FirstCell(rest)
			next.Cell = Cell{outside.Partition, minWindow}
			if outside.Window > maxWindow {
				next.Partition += "\x00" // The least label after this one.
			}
			seek = cells.Partition == nil || next.Partition == cells.GetPartition()
			return false
		})
	}
}

// firstOutside returns the page from its first run that is in none of the cells.
func (p *page) firstOutside(cells *tampv1.Cells) string {
	for rest := p.data; rest != ""; rest = rest[len(firstRecord(rest).s):] {
		cell := FirstCell(rest)
		if !cell.In(cells) {
			return rest
		}
		if cell.Partition == p.last.Partition && p.last.In(cells) {
			break // So are all between.
		}
	}
	return ""
}

// A CellSize gives the number of a cell's runs, and their bytes.
type CellSize struct {
	Cell
	Depth, Bytes uint64
}

// EachCell visits the cells of the first so many runs, and reports whether there are more.
// It compares packed cells, since decoding every run takes about twice as long.
func (l *List) EachCell(runs int, visit func(CellSize)) (more bool) {
	var (
		cell CellSize
		key  []byte
	)
	l.PackedIn(&tampv1.Cells{}, func(packed string) bool {
		Prefetch(packed)
		for rest := packed; rest != ""; runs-- {
			if more = runs == 0; more {
				return false
			}
			r := firstRecord(rest)
			rest = rest[len(r.s):]
			if cell.Depth == 0 || !r.skip(key) {
				if cell.Depth > 0 {
					visit(cell)
				}
				cell = CellSize{Cell: Cell{r.Text(), r.Varint()}}
				key = appendCell(key[:0], cell.Cell)
			}
			r.Uvarint() // The position.
			cell.Depth++
			cell.Bytes += r.Uvarint()
		}
		return true
	})
	if cell.Depth > 0 {
		visit(cell)
	}
	return more
}

// FullPages yields all that is in the tree as full pages, so that they do not depend on how this replica's happen
// to lie. It builds each in buf.
func (l *List) FullPages(buf []byte, yield func([]byte) bool) {
	more := true
	l.tree().ascend(FirstPlaceIn(&tampv1.Cells{}), func(p page) bool {
		p.check()
		for rest := p.data; rest != "" && more; {
			record := firstRecord(rest).s
			if len(buf) > 0 && len(buf)+len(record) > MaxPageBytes {
				more, buf = yield(buf), buf[:0]
			}
			buf, rest = append(buf, record...), rest[len(record):]
		}
		return more
	})
	if more && len(buf) > 0 {
		yield(buf)
	}
}
