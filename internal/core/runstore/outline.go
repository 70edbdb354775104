package runstore

import (
	"encoding/binary"
	"math"
)

// An outline is the unrest of some adjacent runs. A cell may go on before and after them, so it also has what it takes
// to work out the unrest of two outlines together. Until then it errs towards unrest.
type outline struct {
	unrest Unrest
	first  Cell
	last   Place

	// Of the runs in the first cell: their weight, when the last arrived, and the tombstones that matter only if the first is not the cell's oldest.
	head                   Weight
	arrivedMs, tombstoneMs int64
	// Later runs of the last cell must stay under this weight for these to rest.
	room Weight
	// The smallest full run in the first cell, and in the last.
	headFullBytes, tailFullBytes uint64
	// Of the first cell's runs, the least size of a row and the first arrival. Later rows of the last cell are dwarfed below the last size.
	headRowBytes   uint64
	firstArrivedMs int64
	dwarfedBelow   uint64
	// The first run, or the last, is not full.
	startsSmall, endsSmall bool
}

func outlineOf(packed string, newestWins bool) outline {
	o, counter, begun := outline{headFullBytes: math.MaxUint64, headRowBytes: math.MaxUint64, firstArrivedMs: Never}, NewUnrestCounter(newestWins), false
	var run Run
	for packed != "" {
		packed = run.Cut(packed)
		facts := run.Facts()
		counter.See(&run, &facts)
		if !begun {
			o.first, o.startsSmall, o.tombstoneMs = run.Cell, !facts.Full, facts.TombstoneMs
		}
		weight, fullBytes := Weight{run.Bytes, facts.Rows}, uint64(math.MaxUint64)
		if facts.Full {
			fullBytes = run.Bytes
		}
		if run.Cell == o.first {
			o.head, o.arrivedMs, o.headFullBytes = o.head.plus(weight), facts.ArrivedMs, min(o.headFullBytes, fullBytes)
			o.headRowBytes, o.firstArrivedMs = min(o.headRowBytes, weight.rowBytes()), min(o.firstArrivedMs, facts.ArrivedMs)
		}
		room := weight.half()
		if begun && run.Cell == o.last.Cell {
			room, fullBytes = room.least(o.room.minus(weight)), min(fullBytes, o.tailFullBytes)
		} else if newestWins {
			room, o.dwarfedBelow = room.half(), weight.dwarfedBelow(facts.Probed)
		}
		o.last, o.room, o.tailFullBytes, o.endsSmall, begun = run.Place, room, fullBytes, !facts.Full, true
	}
	o.unrest = counter.Unrest()
	return o
}

func (a Weight) plus(b Weight) Weight {
	return Weight{a.Bytes + min(b.Bytes, math.MaxUint64-a.Bytes), a.Rows + min(b.Rows, math.MaxUint64-a.Rows)}
}

func (a Weight) minus(b Weight) Weight {
	return Weight{a.Bytes - min(a.Bytes, b.Bytes), a.Rows - min(a.Rows, b.Rows)}
}

func (a Weight) half() Weight { return Weight{a.Bytes - a.Bytes/2, a.Rows - a.Rows/2} }

func (a Weight) least(b Weight) Weight { return Weight{min(a.Bytes, b.Bytes), min(a.Rows, b.Rows)} }

// seam returns the unrest that shows only when the next runs are seen after these.
func (o *outline) seam(next *outline, newestWins bool) Unrest {
	u := AtRest
	if o.last.Cell != next.first {
		return u
	}
	u.Forcible, u.TombstoneMs = o.last.Position+1, next.tombstoneMs
	if next.headRowBytes < o.dwarfedBelow {
		u.TombstoneMs = min(u.TombstoneMs, next.firstArrivedMs)
	}
	if next.head.Bytes >= o.room.Bytes || newestWins && next.head.Rows >= o.room.Rows {
		if u.FullBytes = min(o.tailFullBytes, next.headFullBytes); u.FullBytes != math.MaxUint64 {
			u.FullMs = next.arrivedMs
		}
		if o.endsSmall && next.startsSmall {
			u.SmallMs = next.arrivedMs
		}
	}
	return u
}

// extend adds the next runs.
func (o *outline) extend(next *outline, newestWins bool) {
	o.unrest = o.unrest.Join(next.unrest).Join(o.seam(next, newestWins))
	if next.first == o.first {
		o.head, o.arrivedMs, o.headFullBytes = o.head.plus(next.head), next.arrivedMs, min(o.headFullBytes, next.headFullBytes)
		o.headRowBytes, o.firstArrivedMs = min(o.headRowBytes, next.headRowBytes), min(o.firstArrivedMs, next.firstArrivedMs)
	}
	room, fullBytes := next.room, next.tailFullBytes
	if next.last.Cell == o.last.Cell {
		room, fullBytes = room.least(o.room.minus(next.head)), min(fullBytes, o.tailFullBytes)
	} else {
		o.dwarfedBelow = next.dwarfedBelow
	}
	o.last, o.room, o.tailFullBytes, o.endsSmall = next.last, room, fullBytes, next.endsSmall
}

const (
	startsSmallFlag FileFlags = 1 << iota
	endsSmallFlag
	otherPartitionFlag
	tombstoneFlag
)

// append leaves out the last cell.
func (o *outline) append(b []byte) []byte {
	flags := FlagIf(o.startsSmall, startsSmallFlag) | FlagIf(o.endsSmall, endsSmallFlag) |
		FlagIf(o.first.Partition != o.last.Partition, otherPartitionFlag) | FlagIf(o.tombstoneMs != Never, tombstoneFlag)
	b = append(b, byte(flags))
	if flags&otherPartitionFlag != 0 {
		b = AppendString(b, o.first.Partition)
	}
	if flags&tombstoneFlag != 0 {
		b = binary.AppendVarint(b, o.tombstoneMs)
	}
	b = binary.AppendVarint(b, o.last.Window-o.first.Window)
	for _, n := range [...]uint64{
		o.head.Bytes, o.head.Rows, o.room.Bytes, o.room.Rows, uint64(o.arrivedMs), o.headFullBytes + 1, o.tailFullBytes + 1,
		o.headRowBytes + 1, uint64(o.arrivedMs - o.firstArrivedMs), o.dwarfedBelow,
	} {
		b = binary.AppendUvarint(b, n)
	}
	return AppendUnrest(b, o.unrest)
}

func readOutline(r *Reader, last Place) outline {
	flags := FileFlags(r.Uvarint())
	o := outline{first: last.Cell, last: last, tombstoneMs: Never, startsSmall: flags&startsSmallFlag != 0, endsSmall: flags&endsSmallFlag != 0}
	if flags&otherPartitionFlag != 0 {
		o.first.Partition = r.Text()
	}
	if flags&tombstoneFlag != 0 {
		o.tombstoneMs = r.Varint()
	}
	o.first.Window -= r.Varint()
	o.head, o.room, o.arrivedMs = Weight{r.Uvarint(), r.Uvarint()}, Weight{r.Uvarint(), r.Uvarint()}, int64(r.Uvarint())
	o.headFullBytes, o.tailFullBytes = r.Uvarint()-1, r.Uvarint()-1
	o.headRowBytes, o.firstArrivedMs, o.dwarfedBelow, o.unrest = r.Uvarint()-1, o.arrivedMs-int64(r.Uvarint()), r.Uvarint(), r.Unrest()
	return o
}
