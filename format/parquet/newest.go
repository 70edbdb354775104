package parquet

import (
	"fmt"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// In a newest-wins table a run has one row for a key. Of several runs' rows, the one with the highest version is kept,
// and of those the newest run's. That does not depend on which runs are merged first.

// version is a row's value of the table's version column. The zero value stands for a null, which is the lowest, and
// for every row of a table that has no such column.
type version struct {
	present bool
	rank    uint64
}

// replaces reports whether a row replaces one of an older run.
func (v version) replaces(older version) bool {
	if v.present != older.present {
		return v.present
	}
	return v.rank >= older.rank
}

func versionOf(leaf *node, v *column.Vector, item int) version {
	if levelAt(v.Definitions, item) < leaf.maxDefinition {
		return version{}
	}
	return version{true, leaf.rank(v.Numbers[item])}
}

// versionColumn returns nil if name is empty.
func (s *schema) versionColumn(name string) (*node, error) {
	if name == "" {
		return nil, nil
	}
	c := s.column(name)
	if c == nil {
		return nil, fmt.Errorf("it lacks version column %q", name)
	}
	isInteger := c.isLeaf() && (c.Type.V == footer.Int32 || c.Type.V == footer.Int64) && !annotated[*footer.DecimalType](c)
	if !isInteger || c.untyped() || c.repetition() == footer.Repeated {
		return nil, fmt.Errorf("version column %q is %s, and must be an integer, a date or a time", name, s.typeName(name))
	}
	return c, nil
}

// bufferedRow is one row of a key buffer.
type bufferedRow struct {
	buffer *keyBuffer
	row    int
}

func (r bufferedRow) version() version {
	if r.buffer.version == nil {
		return version{}
	}
	return versionOf(r.buffer.version.cursor.leaf, &r.buffer.version.values, r.row)
}

// putOverwrittenLast moves the rows that others replace to the end of a batch's order, and returns how many are kept.
// They are still read and hashed, so that every input's digest is checked and the drops have one.
func (p *pass) putOverwrittenLast(order []uint16) (kept int) {
	p.runOf, p.overwritten = p.runOf[:0], p.overwritten[:0]
	for run, b := range p.buffers {
		column.Fill(column.Extend(&p.runOf, b.count), uint16(run))
	}
	runOf := p.runOf
	rowAt := func(place uint16) bufferedRow {
		return bufferedRow{p.buffers[runOf[place]], int(place) - p.sorter.offsets[runOf[place]]}
	}
	judge := func(place uint16) {
		if kept > 0 && runOf[order[kept-1]] != runOf[place] {
			switch best, next := rowAt(order[kept-1]), rowAt(place); {
			case best.buffer.compare(best.row, next.buffer, next.row) != 0:
			case next.version().replaces(best.version()), best.endsBefore(next):
				p.overwritten, order[kept-1] = append(p.overwritten, order[kept-1]), place
				return
			default:
				p.overwritten = append(p.overwritten, place)
				return
			}
		}
		order[kept] = place
		kept++
	}
	// Only places that have been judged are written over.
	for s := range column.InOrder(order) {
		if places := order[s.From:s.To]; s.IsWhole && runOf[places[0]] == runOf[places[len(places)-1]] {
			// The keys of a run rise, so only the first can be that of the row before.
			judge(places[0])
			kept += copy(order[kept:], places[1:])
		} else {
			for _, place := range places {
				judge(place)
			}
		}
	}
	copy(order[kept:], p.overwritten)
	return kept
}
