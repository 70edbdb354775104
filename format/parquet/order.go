package parquet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/internal/merging"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A keyBuffer looks ahead in the sort columns of one run. It holds rows of one file at a time.
type keyBuffer struct {
	// in is the current file, which has unread more rows, and later are the files after it.
	in      *input
	unread  int64
	later   []*input
	columns []keyColumn
	// version is nil unless the table has a version column.
	version *keyColumn
	rule    merging.Rule
	// deletes is nil unless the job has some that cover the run, which is at position.
	deletes  *runDeletes
	position uint64
	// The rows from next up to end are not yet in a batch. The next batch is to have count of them.
	next, end, count int
	// tied is for checkOrder.
	tied []bool
}

// keyColumn has one sort column of a buffer's rows.
type keyColumn struct {
	cursor cursor
	values column.Vector
	// One of these has the values in a form that compares as their keys do.
	ranks []uint64
	texts []*column.Text
}

func newKeyBuffer(run []*input, keys []*node, version *node, rule merging.Rule) *keyBuffer {
	b := &keyBuffer{later: run, columns: make([]keyColumn, len(keys)), rule: rule}
	if version != nil {
		b.version = &keyColumn{cursor: cursor{leaf: version, reader: new(column.Reader)}}
	}
	for i, leaf := range keys {
		b.columns[i].cursor = cursor{leaf: leaf, reader: new(column.Reader)}
		b.columns[i].cursor.reader.OrderTexts()
	}
	return b
}

func (c *keyColumn) isNull(row int) bool {
	return levelAt(c.values.Definitions, row) < c.cursor.leaf.maxDefinition
}

func (c *keyColumn) compare(row int, other *keyColumn, otherRow int) int {
	if null, otherNull := c.isNull(row), other.isNull(otherRow); null || otherNull {
		return column.One(null) - column.One(otherNull)
	}
	if c.texts != nil {
		return bytes.Compare(c.texts[row].Data, other.texts[otherRow].Data)
	}
	return cmp.Compare(c.ranks[row], other.ranks[otherRow])
}

func (b *keyBuffer) compare(row int, other *keyBuffer, otherRow int) int {
	for i := range b.columns {
		if order := b.columns[i].compare(row, &other.columns[i], otherRow); order != 0 {
			return order
		}
	}
	return 0
}

func (b *keyBuffer) appendKey(key []byte, row int) []byte {
	for i := range b.columns {
		key = appendKey(key, b.columns[i].cursor.leaf, &b.columns[i].values, row)
	}
	return key
}

func (b *keyBuffer) keyLeaves() (leaves []*node) {
	for i := range b.columns {
		leaves = append(leaves, b.columns[i].cursor.leaf)
	}
	return leaves
}

func (b *keyBuffer) hasMore() bool { return b.unread > 0 || len(b.later) > 0 }

// fill tops the buffer up to size rows, if it is under half full, and checks the new ones.
func (b *keyBuffer) fill(size int) error {
	previous := b.in
	if b.next == b.end && b.unread == 0 && len(b.later) > 0 && b.waiting() == nil {
		b.in, b.later, b.unread = b.later[0], b.later[1:], b.later[0].rows
		b.in.found, b.in.inSlice = &tampv1.File{ColumnDigest: new(uint64)}, merging.Sum{}
	}
	kept := b.end - b.next
	if b.unread == 0 || 2*kept >= size {
		return nil
	}
	rows := int(min(int64(size-kept), b.unread))
	for i := range b.columns {
		if err := b.columns[i].refill(b.in, b.next, b.end, rows); err != nil {
			return err
		}
	}
	if b.version != nil {
		if err := b.version.refill(b.in, b.next, b.end, rows); err != nil {
			return err
		}
	}
	b.next, b.end, b.unread = 0, kept+rows, b.unread-int64(rows)
	if err := cmp.Or(b.checkLengths(kept), b.checkOrder(kept, previous)); err != nil {
		return b.in.blame(err)
	}
	found := b.in.found
	if found.Rows == 0 {
		found.MinKey = b.appendKey(nil, kept)
	}
	found.Rows, found.MaxKey = found.Rows+uint64(rows), b.appendKey(found.MaxKey[:0], b.end-1)
	if b.deletes != nil {
		return b.deletes.refill(b, kept, rows)
	}
	return nil
}

// refill keeps the rows from next up to end, and reads more after them.
func (c *keyColumn) refill(in *input, next, end, rows int) error {
	kept := c.values.Slice(next, end)
	c.values.Reset()
	c.values.Append(kept)
	c.cursor.reader.Forget()
	if err := c.cursor.read(in, &c.values, rows); err != nil {
		return err
	}
	leaf := c.cursor.leaf
	if !leaf.stored.HasTexts() {
		leaf.stored.Ranks(column.Resize(&c.ranks, c.values.Len()), c.values.Numbers)
		return nil
	}
	if !annotated[*footer.DecimalType](leaf) {
		c.texts = c.values.Texts
		return nil
	}
	texts := column.Resize(&c.texts, c.values.Len())
	for i, text := range c.values.Texts {
		if !c.isNull(i) && (len(text.Data) == 0 || len(text.Data) > decimalBytes) {
			return in.blame(errors.New("a decimal in a sort column is empty or has over 32 bytes"))
		}
		texts[i] = &column.Text{Data: appendDecimal(nil, text.Data)}
	}
	return nil
}

// rowNumber counts from 1 in the file, for a row that is in the buffer.
func (b *keyBuffer) rowNumber(row int) int64 {
	return b.in.rowsBefore + b.in.rows - b.unread - int64(b.end-row) + 1
}

// checkLengths encodes the keys from that row on only if one of them could be too long.
func (b *keyBuffer) checkLengths(from int) error {
	most := 0
	for i := range b.columns {
		most += 2*max(b.columns[i].cursor.reader.LongestText(), decimalBytes) + 3
	}
	var key []byte
	for row := from; row < b.end && most > format.MaxKeyBytes; row++ {
		key = b.appendKey(key[:0], row)
		if len(key) > format.MaxKeyBytes {
			return fmt.Errorf("the sort columns of row %d take %d bytes, and the limit is %d", b.rowNumber(row), len(key), format.MaxKeyBytes)
		}
	}
	return nil
}

// checkOrder compares each row from that one on with the row before, a column at a time. previous is the file of the
// last row that was read, if there is one.
func (b *keyBuffer) checkOrder(from int, previous *input) error {
	if previous != nil {
		order := bytes.Compare(b.appendKey(nil, from), previous.found.MaxKey)
		if !b.rule.AllowsInRun(order) && previous != b.in {
			return b.in.doesNotFollow(previous)
		}
		if !b.rule.AllowsInRun(order) {
			return b.outOfOrder(from, order)
		}
	}
	tied, sorted := column.Resize(&b.tied, b.end-from-1), true
	column.Fill(tied, true)
	for i := range b.columns {
		sorted = sorted && b.columns[i].risesWhereTied(from, tied)
	}
	if sorted && (b.rule.AppendOnly || !slices.Contains(tied, true)) {
		return nil
	}
	for row := from + 1; ; row++ {
		if order := b.compare(row, b, row-1); !b.rule.AllowsInRun(order) {
			return b.outOfOrder(row, order)
		}
	}
}

// risesWhereTied reports whether no value after from is below the one before it, among the rows that earlier columns
// left tied with the row before. It clears tied for those that it tells apart.
func (c *keyColumn) risesWhereTied(from int, tied []bool) bool {
	if c.values.Nulls(&c.cursor.leaf.stored) > 0 {
		falls := 0
		for i := range tied {
			if tied[i] {
				order := c.compare(from+i+1, c, from+i)
				falls, tied[i] = falls|column.One(order < 0), order == 0
			}
		}
		return falls == 0
	}
	// Rows between stretches are compared singly, and the more of them the longer no stretch has been found.
	const longStretch, mostSingly = 16, 256
	for singly := 0; len(tied) > 0; {
		passed := c.passStretch(from, tied)
		singly = min(1+2*singly*column.One(passed < longStretch), mostSingly)
		end := min(passed+singly, len(tied))
		if !c.eachRisesWhereTied(from+passed, tied[passed:end]) {
			return false
		}
		from, tied = from+end, tied[end:]
	}
	return true
}

// passStretch is risesWhereTied for the first rows, for as long as all repeat a value or all rise. It returns their number.
func (c *keyColumn) passStretch(from int, tied []bool) (rows int) {
	end := from + len(tied) + 1
	if c.texts != nil {
		if rows = column.CountRepeats(c.texts[from:end]); rows > 0 {
			return rows - 1
		}
		rows = column.CountRising(c.texts[from:end])
	} else {
		ranks := c.ranks[from:end]
		if rows = column.CountRepeats(ranks); rows > 0 {
			return rows - 1
		}
		rows = countRising(ranks)
	}
	clear(tied[:rows])
	return rows
}

//go:noinline
func countRising(ranks []uint64) int {
	before := ranks[0]
	for i, rank := range ranks[1:] {
		if rank <= before {
			return i
		}
		before = rank
	}
	return len(ranks) - 1
}

// eachRisesWhereTied is risesWhereTied for rows that have no null.
func (c *keyColumn) eachRisesWhereTied(from int, tied []bool) bool {
	falls := 0
	switch {
	case c.texts != nil:
		before := c.texts[from]
		for i, text := range c.texts[from+1:][:len(tied)] {
			switch {
			case !tied[i] || text == before:
			case text.Follows(before):
				tied[i] = false
			default:
				order := bytes.Compare(text.Data, before.Data)
				falls, tied[i] = falls|column.One(order < 0), order == 0
			}
			before = text
		}
	default:
		before := c.ranks[from]
		for i, rank := range c.ranks[from+1:][:len(tied)] {
			was := column.One(tied[i])
			falls, tied[i], before = falls|was&column.One(rank < before), was&column.One(rank == before) != 0, rank
		}
	}
	return falls == 0
}

func (b *keyBuffer) outOfOrder(row, order int) error {
	number := b.rowNumber(row)
	if order == 0 {
		return fmt.Errorf("row %d has the same key as row %d; give a newest-wins table each key once in a file", number, number-1)
	}
	var names []string
	for i := range b.columns {
		names = append(names, b.columns[i].cursor.leaf.Name)
	}
	return fmt.Errorf("%w: row %d belongs before row %d; sort by %q, ascending, with nulls last", ErrNotSorted, number, number-1, names)
}

// countUntil returns how many of the first limit waiting rows come before the first for which stop holds.
func (b *keyBuffer) countUntil(limit int, stop func(row int) bool) int {
	if limit == 0 || stop(b.next) {
		return 0
	}
	return sort.Search(limit, func(i int) bool { return stop(b.next + i) })
}

// chooseBatch sets each buffer's count to rows that come before all that are not chosen, read or unread. It returns
// their number, which is 0 only if no buffer has a row. Among equal keys an older run's rows come first. Runs that wait are left out.
func chooseBatch(buffers []*keyBuffer, unique bool) (rows int) {
	// Of the runs that have unread rows, bound is the one whose last key read is least. No unread row is below that key.
	var bound *keyBuffer
	for _, b := range buffers {
		if b.next < b.end && b.hasMore() && (bound == nil || b.compare(b.end-1, bound, bound.end-1) < 0) {
			bound = b
		}
	}
	// If keys are unique in each run, no unread row has that key either, and a batch has all the rows of its keys.
	for _, b := range buffers {
		b.count = b.countUntil(b.end-b.next, func(row int) bool { return bound != nil && b.compare(row, bound, bound.end-1) >= column.One(unique) })
		rows += b.count
	}
	if rows > 0 || bound == nil {
		return rows
	}
	// That key itself is next. Runs before bound have read all their rows of it, and later runs must wait for bound's.
	for _, b := range buffers {
		b.count = b.countUntil(b.end-b.next, func(row int) bool { return b.compare(row, bound, bound.end-1) > 0 })
		rows += b.count
		if b == bound {
			break
		}
	}
	return rows
}

// cutBatch takes the rows at or above a key out of the batch, and returns how many are left.
func cutBatch(buffers []*keyBuffer, cut []byte) (rows int) {
	var key []byte
	for _, b := range buffers {
		b.count = b.countUntil(b.count, func(row int) bool {
			key = b.appendKey(key[:0], row)
			return bytes.Compare(key, cut) >= 0
		})
		rows += b.count
	}
	return rows
}

// endsOfBatch returns the least and the greatest key of the chosen rows.
func endsOfBatch(buffers []*keyBuffer) (least, most []byte) {
	var first, last *keyBuffer
	for _, b := range buffers {
		if b.count == 0 {
			continue
		}
		if first == nil || b.compare(b.next, first, first.next) < 0 {
			first = b
		}
		if last == nil || b.compare(b.next+b.count-1, last, last.next+last.count-1) > 0 {
			last = b
		}
	}
	return first.appendKey(nil, first.next), last.appendKey(nil, last.next+last.count-1)
}
