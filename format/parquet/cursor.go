package parquet

import (
	"encoding/binary"
	"fmt"
	"slices"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// A cursor reads one leaf from the files of a run, in their order, as the leaf would be in a wider schema.
type cursor struct {
	// leaf belongs to the wider schema.
	leaf    *node
	in      *input
	adapter *adapter
	// group is the row group being read, which has left more rows.
	group int
	left  int64
	// reader may be taken away, to serve another column. isOpen says that it is at the cursor's place, which is
	// otherwise position, or the start of the row group if that is zero.
	reader   *column.Reader
	isOpen   bool
	position column.Position
}

// read appends a file's next rows to v.
func (c *cursor) read(in *input, v *column.Vector, rows int) error {
	if c.in != in {
		c.start(in, 0)
	}
	var err error
	switch a := c.adapter; {
	case a.source == nil:
		a.appendAbsent(v, rows)
	case a.unchanged:
		err = c.readSource(v, rows)
	default:
		a.unadapted.Reset()
		if err = c.readSource(&a.unadapted, rows); err == nil {
			a.appendAdapted(v)
		}
	}
	if err != nil {
		return in.blame(fmt.Errorf("reading column %q: %w", c.adapter.source.path, err))
	}
	return nil
}

// start moves to the beginning of a row group.
func (c *cursor) start(in *input, group int) {
	if c.in == nil || c.in.schema != in.schema {
		c.adapter = newAdapter(in.schema, c.leaf)
	}
	c.in, c.group, c.left, c.isOpen, c.position = in, group, in.groups[group].NumRows, false, column.Position{}
}

func (c *cursor) readSource(v *column.Vector, rows int) (err error) {
	defer survive(&err)
	for rows > 0 {
		if c.left == 0 {
			c.start(c.in, c.group+1)
		}
		if err := c.open(); err != nil {
			return err
		}
		n := int(min(int64(rows), c.left))
		if err := c.reader.Read(v, n); err != nil {
			return err
		}
		rows, c.left = rows-n, c.left-int64(n)
		if c.left == 0 {
			if err := c.reader.CheckEnd(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *cursor) open() error {
	if c.isOpen {
		return nil
	}
	c.isOpen = true
	source := c.adapter.source
	if err := c.reader.Open(&source.stored, c.in.data, c.in.chunk(c.group, source)); err != nil || c.position == (column.Position{}) {
		return err
	}
	return c.reader.MoveTo(c.position)
}

// park gives up the reader. Going on then costs the dictionary and one page again.
func (c *cursor) park() {
	if c.isOpen {
		c.position = c.reader.Position()
	}
	c.reader, c.isOpen = nil, false
}

// An adapter turns the items of a file's leaf into those of a leaf of a wider schema, in which a part may have become
// nullable, a decimal may be stored in another way, or the leaf may be new.
type adapter struct {
	leaf *node
	// source is the file's same leaf if hasValues. Otherwise it is any leaf under the nearest group that the file has,
	// and tells where that group is null or repeats. It is nil if the file lacks the whole column.
	source               *node
	hasValues, unchanged bool
	// definitions has the leaf's level for each of the source's.
	definitions []byte
	// Items that repeat deeper than this are of lists that the leaf is not in.
	maxRepetition byte
	unadapted     column.Vector
}

func newAdapter(file *schema, leaf *node) *adapter {
	a := &adapter{leaf: leaf}
	var wider, own []*node
	for n := leaf; n.parent != nil; n = n.parent {
		wider = append(wider, n)
	}
	slices.Reverse(wider)
	parent := file.root
	for _, n := range wider {
		match := file.nodes[nodeKey{parent, n.path}]
		if match == nil || match.untyped() {
			break
		}
		own, parent = append(own, match), match
	}
	if len(own) == 0 {
		return a
	}
	nearest := own[len(own)-1]
	a.source, a.hasValues, a.maxRepetition = nearest.firstLeaf(), len(own) == len(wider), nearest.maxRepetition
	a.definitions = make([]byte, a.source.maxDefinition+1)
	for i, n := range own {
		column.Fill(a.definitions[n.maxDefinition:], wider[i].maxDefinition)
	}
	// Parts only ever become nullable, so if the deepest levels agree, all do.
	a.unchanged = a.hasValues && a.source.stored == leaf.stored
	return a
}

func (a *adapter) appendAbsent(v *column.Vector, rows int) {
	clear(column.Extend(&v.Definitions, rows*column.One(a.leaf.maxDefinition > 0)))
	clear(column.Extend(&v.Repetitions, rows*column.One(a.leaf.maxRepetition > 0)))
	v.AppendNulls(&a.leaf.stored, rows)
}

func (a *adapter) appendAdapted(v *column.Vector) {
	from := &a.unadapted
	for i := range from.Len() {
		definition, repetition := levelAt(from.Definitions, i), levelAt(from.Repetitions, i)
		if repetition > a.maxRepetition {
			continue
		}
		if a.leaf.maxDefinition > 0 {
			v.Definitions = append(v.Definitions, a.definitions[definition])
		}
		if a.leaf.maxRepetition > 0 {
			v.Repetitions = append(v.Repetitions, repetition)
		}
		switch {
		case !a.hasValues || definition < a.source.maxDefinition:
			v.AppendNulls(&a.leaf.stored, 1)
		case !a.leaf.stored.HasTexts():
			v.Numbers = append(v.Numbers, from.Numbers[i])
		case !a.source.stored.HasTexts():
			v.Texts = append(v.Texts, a.decimal(binary.BigEndian.AppendUint64(nil, from.Numbers[i])))
		case a.leaf.Type.V == footer.FixedLenByteArray && a.source.stored.Width != a.leaf.stored.Width:
			v.Texts = append(v.Texts, a.decimal(from.Texts[i].Data))
		default:
			v.Texts = append(v.Texts, from.Texts[i])
		}
	}
}

// decimal stores a two's complement integer as the leaf does. The union's type is as wide as any input's.
func (a *adapter) decimal(integer []byte) *column.Text {
	integer = column.TrimInteger(integer)
	return column.NewText(appendExtended(nil, integer, max(a.leaf.stored.Width, len(integer))))
}

// levelAt allows for the levels that a vector leaves out, which are all 0.
func levelAt(levels []byte, i int) byte {
	if len(levels) == 0 {
		return 0
	}
	return levels[i]
}
