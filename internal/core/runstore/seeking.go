package runstore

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
