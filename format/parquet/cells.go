package parquet

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"time"
	"unicode/utf8"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The catalog's limit.
const maxPartitionBytes = 256

// A Cell is a partition and a window.
type Cell struct {
	Partition string
	Window    int64
}

func (c Cell) String() string {
	return fmt.Sprintf("partition %q and window %d", c.Partition, c.Window)
}

// A tie gives a row one half of its cell, from its value of a column that the table has admitted.
type tie struct {
	leaf *node
	set  func(cell *Cell, v *column.Vector, row int) error
}

// tiesOf returns those of a table, for a file or an output that has a schema.
func tiesOf(table columns.Ties, s *schema) (ties []tie) {
	if leaf := s.column(table.PartitionBy); table.PartitionBy != "" {
		ties = append(ties, tie{leaf, partitionSetter(leaf)})
	}
	if leaf := s.column(table.WindowBy); table.WindowBy != "" {
		ties = append(ties, tie{leaf, windowSetter(table, leaf)})
	}
	return ties
}

// apply changes the cells of some rows, which v has the values of.
func (t tie) apply(cells []Cell, v *column.Vector) error {
	if v.Nulls(&t.leaf.stored) > 0 {
		return unfit("column %q has a null, and every row needs a value there for its cell", t.leaf.Name)
	}
	for row := range cells {
		if err := t.set(&cells[row], v, row); err != nil {
			return err
		}
	}
	return nil
}

func partitionSetter(leaf *node) func(*Cell, *column.Vector, int) error {
	// Rows that follow each other mostly share one text.
	var last string
	var text []byte
	return func(cell *Cell, v *column.Vector, row int) error {
		switch {
		case leaf.stored.HasTexts():
			text = v.Texts[row].Data
		case leaf.unsigned() && leaf.Type.V == footer.Int32:
			text = strconv.AppendUint(text[:0], uint64(uint32(v.Numbers[row])), 10)
		case leaf.unsigned():
			text = strconv.AppendUint(text[:0], v.Numbers[row], 10)
		default:
			text = strconv.AppendInt(text[:0], int64(v.Numbers[row]), 10)
		}
		if string(text) != last {
			if len(text) > maxPartitionBytes || !utf8.Valid(text) {
				return unfit("column %q has the value %.40q, and a partition is at most %d bytes of UTF-8", leaf.Name, text, maxPartitionBytes)
			}
			last = string(text)
		}
		cell.Partition = last
		return nil
	}
}

func windowSetter(table columns.Ties, leaf *node) func(*Cell, *column.Vector, int) error {
	seconds := unixSecondsOf(leaf)
	return func(cell *Cell, v *column.Vector, row int) error {
		if leaf.Type.V == footer.Int96 {
			cell.Window = table.Window(timeOfInt96(v.Texts[row].Data).Unix())
		} else {
			cell.Window = table.Window(seconds(int64(v.Numbers[row])))
		}
		return nil
	}
}

// unixSecondsOf is for a column of dates or timestamps that are integers. It takes a time that has no zone to be in UTC.
func unixSecondsOf(leaf *node) func(count int64) int64 {
	if leaf.Type.V == footer.Int32 {
		return func(days int64) int64 { return days * secondsPerDay }
	}
	perSecond := int64(time.Second / leaf.unit().Multiplier())
	return func(count int64) int64 { return count/perSecond - int64(column.One(count%perSecond < 0)) }
}

// cellOf returns given, with each half that is tied as all of a file's rows have it. The table has admitted the file.
func (p *pass) cellOf(table columns.Ties, in *input, given Cell) (Cell, error) {
	for _, t := range tiesOf(table, in.schema) {
		var cells []Cell
		var misplaced error
		isFirst := true
		// The rows between a group's least value and its greatest are in a cell if those two are.
		err := p.visitExtremes(in, t.leaf, func(v *column.Vector) {
			column.Fill(column.Resize(&cells, v.Len()), given)
			if misplaced == nil {
				misplaced = t.apply(cells, v)
			}
			if isFirst {
				given, isFirst = cells[0], false
			}
			for i := 0; i < len(cells) && misplaced == nil; i++ {
				if cells[i] != given {
					misplaced = unfit("by its column %q, it has rows of %v, and of %v", t.leaf.Name, given, cells[i])
				}
			}
		})
		if err != nil {
			return given, err
		}
		if misplaced != nil {
			return given, in.blame(misplaced)
		}
	}
	return given, nil
}

func (p *pass) checkCell(table columns.Ties, in *input, cell Cell) error {
	found, err := p.cellOf(table, in, cell)
	if err == nil && found != cell {
		return in.blame(misplaced(found, cell))
	}
	return err
}

func misplaced(found, given Cell) error {
	return unfit("it has rows of %v, which cannot be in the cell of %v", found, given)
}

// CellOf returns the cell of a file that is stored as it is: given, with each half that the table ties to a column as the
// file's rows have it. It fails if they have several.
func CellOf(ctx context.Context, table *tampv1.TableSpec, file io.ReaderAt, size int64, given Cell) (Cell, error) {
	return cellOfFile(ctx, table, file, size, given, 0)
}

func cellOfFile(ctx context.Context, table *tampv1.TableSpec, file io.ReaderAt, size int64, given Cell, joinedSeconds int64) (Cell, error) {
	c, err := newCodec(table)
	if err != nil || !c.table.IsTied() {
		return given, err
	}
	in, own, err := openNew(ctx, file, size)
	if err == nil {
		err = c.table.CheckColumns(own)
	}
	if err != nil {
		return given, err
	}
	return (&pass{ctx: ctx}).cellOf(c.table.Joined(joinedSeconds), in, given)
}

// CheckCell fails unless all of a file's rows belong in a cell.
func CheckCell(ctx context.Context, table *tampv1.TableSpec, file io.ReaderAt, size int64, cell Cell) error {
	return CheckRun(ctx, table, file, size, &tampv1.Run{Partition: cell.Partition, Window: cell.Window})
}

// CheckRun is [CheckCell] for the cell of a listed run, which may be a joined one.
func CheckRun(ctx context.Context, table *tampv1.TableSpec, file io.ReaderAt, size int64, run *tampv1.Run) error {
	cell := Cell{run.GetPartition(), run.GetWindow()}
	found, err := cellOfFile(ctx, table, file, size, cell, run.GetWindowSeconds())
	if err == nil && found != cell {
		return misplaced(found, cell)
	}
	return err
}
