package runstore

import (
	"math"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// PackedSeeking yields the packed runs of the wanted cells from one on, and reads no page that lies wholly between them.
// next returns a cell itself if that is wanted, or else a later one before which none is. It is for a frozen list.
func (l *List) PackedSeeking(from Cell, next func(Cell) (Cell, bool), yield func(string) bool) {
	yield = l.unmarked(yield)
	more, isWanted := true, false
	advance := func(at Cell) {
		from, more = next(at)
		if isWanted = more && from == at; more && !isWanted {
			from, more = next(from) // The first answer may name only a partition.
		}
	}
	for advance(from); more; {
		ended := true
		l.tree().ascend(Place{Cell: from}, func(p page) bool {
			p.check()
			for rest := p.data; rest != "" && more; {
				record, cell := firstRecord(rest).s, FirstCell(rest)
				rest = rest[len(record):]
				if order := cell.Compare(from); order > 0 || order == 0 && !isWanted {
					advance(cell)
				}
				if isWanted && cell == from {
					more = yield(record)
				}
			}
			ended = more && isWanted
			return ended
		})
		more = more && !ended
	}
}

// LastCellsIn returns the last of some cells in each partition, though a mark may cover its runs.
// It reads at most three pages for each. It is for a frozen list.
func (l *List) LastCellsIn(cells *tampv1.Cells) (lasts []Cell) {
	note := func(cell Cell) {
		if n := len(lasts) - 1; n >= 0 && lasts[n].Partition == cell.Partition {
			lasts[n].Window = cell.Window
		} else {
			lasts = append(lasts, cell.Detached())
		}
	}
	_, maxWindow := WindowsOf(cells)
	for next := FirstPlaceIn(cells); cells.Partition == nil || next.Partition == cells.GetPartition(); {
		last, found := Cell{}, false
		l.tree().ascend(next, func(p page) bool {
			p.check()
			for rest := p.from(next); rest != ""; rest = rest[len(firstRecord(rest).s):] {
				if last, found = FirstCell(rest), true; last.In(cells) {
					note(last)
				}
			}
			return false
		})
		if !found {
			break
		}
		if last.In(cells) {
			l.tree().descend(Place{Cell{last.Partition, maxWindow}, math.MaxUint64}, false, func(p page) bool {
				if p.last.Compare(last) > 0 {
					last = p.last.Cell
				}
				return false
			})
			note(last)
		}
		next.Cell = cellAfter(last, cells)
	}
	return lasts
}
