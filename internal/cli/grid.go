package cli

import (
	"fmt"
	"io"
	"strconv"
	"unicode/utf8"

	"github.com/quarrystone/tamp/internal/words"
)

const (
	// Columns are aligned this many rows or bytes at a time, so that a long listing streams.
	gridRowsMax  = 1000
	gridBytesMax = 1 << 20
	gridGap      = 2
)

// A grid prints aligned columns. A column is as wide as its cells in neighbouring rows, so an empty row starts
// a new layout, and a row's last cell widens nothing. That is how text/tabwriter aligns, at a fifth of its cost.
type grid struct {
	out io.Writer
	// The cells' text lies end to end. Each row is a slice of cells.
	text    []byte
	cells   []gridCell
	rowEnds []int
	lines   []byte
	err     error
}

type gridCell struct{ end, width, padding int }

func newGrid(w io.Writer, heading ...any) *grid {
	g := &grid{out: w}
	if len(heading) > 0 {
		g.row(heading...)
	}
	return g
}

func (g *grid) row(cells ...any) {
	for _, cell := range cells {
		switch cell := cell.(type) {
		case string:
			addCell(g, cell)
		case int64:
			addCell(g, strconv.FormatInt(cell, 10))
		case uint64:
			addCell(g, strconv.FormatUint(cell, 10))
		default:
			addCell(g, fmt.Sprint(cell))
		}
	}
	g.endRow()
}

// addCell and endRow are row for a caller that prints millions, since they allocate nothing.
func addCell[Text string | []byte](g *grid, text Text) {
	start, width := len(g.text), len(text)
	g.text = append(g.text, text...)
	if !isPlain(g.text[start:]) {
		g.text = append(g.text[:start], words.Printable(string(text))...)
		width = utf8.RuneCount(g.text[start:])
	}
	g.cells = append(g.cells, gridCell{end: len(g.text), width: width})
}

func (g *grid) endRow() {
	for len(g.cells) > g.rowStart(len(g.rowEnds)) && g.cells[len(g.cells)-1].width == 0 {
		g.cells = g.cells[:len(g.cells)-1]
	}
	g.rowEnds = append(g.rowEnds, len(g.cells))
	if len(g.rowEnds) == gridRowsMax || len(g.text) > gridBytesMax {
		_ = g.flush() // The error is kept.
	}
}

func (g *grid) rowStart(row int) int {
	if row == 0 {
		return 0
	}
	return g.rowEnds[row-1]
}

// align pads one column, and reports whether any row has a cell after it.
func (g *grid) align(column int) (found bool) {
	cell := func(row int) *gridCell { return &g.cells[g.rowStart(row)+column] }
	for first := 0; first < len(g.rowEnds); first++ {
		end, width := first, 0
		for ; end < len(g.rowEnds) && g.rowStart(end)+column+1 < g.rowEnds[end]; end++ {
			width = max(width, cell(end).width)
		}
		for ; first < end; first++ {
			cell(first).padding, found = width-cell(first).width+gridGap, true
		}
	}
	return found
}

// flush returns the first error of any row.
func (g *grid) flush() error {
	for column := 0; g.align(column); {
		column++
	}
	g.lines = g.lines[:0]
	start := 0
	for row, end := range g.rowEnds {
		for _, cell := range g.cells[g.rowStart(row):end] {
			g.lines, start = append(g.lines, g.text[start:cell.end]...), cell.end
			for range cell.padding {
				g.lines = append(g.lines, ' ')
			}
		}
		g.lines = append(g.lines, '\n')
	}
	g.text, g.cells, g.rowEnds = g.text[:0], g.cells[:0], g.rowEnds[:0]
	if g.err == nil && len(g.lines) > 0 {
		_, g.err = g.out.Write(g.lines)
	}
	return g.err
}
