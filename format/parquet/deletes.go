package parquet

import (
	"cmp"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/internal/merging"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/internal/core/predicate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A pass must know which rows go before it writes their first column. So each run's key buffer also reads ahead in the
// columns that its deletes test, and notes each row's end: the position after which the first delete that takes it came, or 0.

// runDeletes are those that cover one run.
type runDeletes struct {
	// tests are oldest first.
	tests []*deleteTest
	// columns are the tested ones that are not sort columns.
	columns []*testedColumn
	// ends has one for each row of the key buffer.
	ends []uint64

	chosen []bool
	values []column.Vector
	key    []byte
}

type deleteTest struct {
	through uint64
	keys    merging.KeySieve
	// matcher is nil if only keys are tested.
	matcher *matcher
}

type testedColumn struct {
	cursor cursor
	values column.Vector
}

// deleteFor makes the pass carry out a job's deletes, if it has any.
func (p *pass) deleteFor(job *tampv1.Job) error {
	for i, run := range job.GetInputs() {
		b, filters := p.buffers[i], merging.DeletesOver(job, run.GetPosition())
		if b.position = run.GetPosition(); len(filters) == 0 {
			continue
		}
		b.deletes, p.deletes = &runDeletes{}, true
		// When a row ends matters only if it could hide one of a later run.
		differ := func(earlier, later *tampv1.RowFilter) bool {
			return b.version != nil && slices.ContainsFunc(job.GetInputs(), func(between *tampv1.Run) bool {
				return earlier.GetThrough() < between.GetPosition() && between.GetPosition() <= later.GetThrough()
			})
		}
		for len(filters) > 0 {
			n := sort.Search(len(filters), func(n int) bool { return differ(filters[0], filters[n]) })
			if err := b.deletes.add(b, p.schema, filters[:n]); err != nil {
				return err
			}
			filters = filters[n:]
		}
	}
	return nil
}

// findsDeletedRow reads only the sort columns and the tested ones, up to the first row that a delete takes. Most files
// have none of a rare user's, and need not be written again.
func (j *job) findsDeletedRow(s *schema) (bool, error) {
	p, err := j.newPass(j.ctx, s, j.runs)
	if err == nil {
		err = p.deleteFor(j.task.Job)
	}
	if err != nil {
		return false, err
	}
	p.chooseBufferRows()
	for _, b := range p.buffers {
		for ; b.deletes != nil && b.hasMore(); b.next = b.end {
			j.task.Progress()
			if err := cmp.Or(b.fill(p.bufferRows), j.ctx.Err()); err != nil {
				return false, err
			}
			if slices.Max(b.deletes.ends) != 0 {
				return true, nil
			}
		}
	}
	return j.findsUnusedCategory(p)
}

// findsUnusedCategory reports whether any column's dictionary has a value that no row has. Arrow's writers store all of a
// column's categories in each file, so that may be a deleted row's. Ordered categories are part of the column's type, and stay
// until that is dropped.
func (j *job) findsUnusedCategory(p *pass) (_ bool, err error) {
	defer survive(&err)
	for _, in := range j.inputs {
		for _, leaf := range in.leaves {
			if leaf.isCategorical() && slices.Contains(j.table.Dropped, topOf(leaf).Name) {
				return true, nil
			}
			if !leaf.mayHaveUnusedEntries() {
				continue
			}
			j.task.Progress()
			if found, err := (&pass{ctx: j.ctx, maxItems: p.maxItems}).hasUnusedEntry(in, leaf); found || err != nil {
				return found, err
			}
		}
	}
	return false, nil
}

func (n *node) mayHaveUnusedEntries() bool {
	// A file with no Arrow schema does not say which of its columns were categories.
	isUntold := n.stored.Type == footer.ByteArray && n.part != nil && n.part.arrow == nil
	return (isUntold || n.isCategorical()) && !n.hasOrderedCategories()
}

func (p *pass) hasUnusedEntry(in *input, leaf *node) (bool, error) {
	unused := map[uint64]bool{}
	for group := range in.groups {
		entries, _, err := column.ReadDictionary(&leaf.stored, in.data, in.chunk(group, leaf))
		if err != nil {
			return false, in.blame(err)
		}
		for _, entry := range entries {
			unused[xxhash.Sum64(entry)] = true
		}
	}
	err := p.visitWhile(in, leaf, func(v *column.Vector) bool {
		for _, text := range v.Texts {
			delete(unused, text.Hash)
		}
		return len(unused) > 0
	})
	return err == nil && len(unused) > 0, err
}

// add makes as few tests as it can of some deletes whose order does not matter.
func (d *runDeletes) add(b *keyBuffer, s *schema, filters []*tampv1.RowFilter) error {
	through := filters[0].GetThrough()
	var ofKeys, ofColumns []*tampv1.RowFilter
	var conditions []*tampv1.Condition
	for _, filter := range filters {
		switch {
		case filter.GetCondition() == nil:
			ofKeys = append(ofKeys, filter)
		case len(filter.GetKeys()) == 0:
			conditions = append(conditions, filter.GetCondition())
		default:
			ofColumns = append(ofColumns, filter)
		}
	}
	if len(ofKeys) > 0 {
		d.tests = append(d.tests, &deleteTest{through: through, keys: merging.KeySieve{Filters: ofKeys}})
	}
	if len(conditions) > 0 {
		ofColumns = append(ofColumns, &tampv1.RowFilter{Condition: predicate.Union(conditions)})
	}
	for _, filter := range ofColumns {
		m, err := newMatcher(filter.GetCondition(), s)
		if err != nil {
			return err
		}
		for _, leaf := range m.leaves {
			if b.keyColumnOf(leaf) == nil && d.columnOf(leaf) == nil {
				d.columns = append(d.columns, &testedColumn{cursor: cursor{leaf: leaf, reader: new(column.Reader)}})
			}
		}
		d.tests = append(d.tests, &deleteTest{through, merging.KeySieve{Filters: []*tampv1.RowFilter{filter}}, m})
	}
	return nil
}

func (b *keyBuffer) keyColumnOf(leaf *node) *keyColumn {
	for i := range b.columns {
		if b.columns[i].cursor.leaf == leaf {
			return &b.columns[i]
		}
	}
	return nil
}

func (d *runDeletes) columnOf(leaf *node) *testedColumn {
	for _, c := range d.columns {
		if c.cursor.leaf == leaf {
			return c
		}
	}
	return nil
}

// tests reports whether a delete keeps a reader of its own open for a leaf.
func (p *pass) tests(leaf *node) bool {
	return slices.ContainsFunc(p.buffers, func(b *keyBuffer) bool { return b.deletes != nil && b.deletes.columnOf(leaf) != nil })
}

// refill follows that of the buffer's columns, which have kept its last rows and read some more.
func (d *runDeletes) refill(b *keyBuffer, kept, rows int) error {
	d.ends = append(d.ends[:0], d.ends[len(d.ends)-kept:]...)
	ends, chosen := column.Extend(&d.ends, rows), column.Resize(&d.chosen, rows)
	clear(ends)
	for _, c := range d.columns {
		c.values.Reset()
		c.cursor.reader.Recycle()
		if err := c.cursor.read(b.in, &c.values, rows); err != nil {
			return err
		}
	}
	for _, test := range slices.Backward(d.tests) {
		if !d.mark(test, b, kept, chosen) {
			continue
		}
		for row, isChosen := range chosen {
			if isChosen {
				ends[row] = test.through
			}
		}
	}
	return nil
}

// mark sets chosen for the buffer's rows from one on. It may instead report that none is.
func (d *runDeletes) mark(test *deleteTest, b *keyBuffer, first int, chosen []bool) (marked bool) {
	keyOf := func(row int) []byte {
		d.key = b.appendKey(d.key[:0], first+row)
		return d.key
	}
	for from := 0; from < len(chosen); {
		has := test.keys.Has(keyOf(from))
		to := from + 1 + sort.Search(len(chosen)-from-1, func(i int) bool { return !test.keys.Holds(keyOf(from + 1 + i)) })
		if has && !marked {
			d.markByColumns(test, b, first, chosen)
			clear(chosen[:from])
			marked = true
		} else if !has {
			clear(chosen[from:to])
		}
		from = to
	}
	return marked
}

func (d *runDeletes) markByColumns(test *deleteTest, b *keyBuffer, first int, chosen []bool) {
	if test.matcher == nil {
		column.Fill(chosen, true)
		return
	}
	d.values = d.values[:0]
	for _, leaf := range test.matcher.leaves {
		if key := b.keyColumnOf(leaf); key != nil {
			d.values = append(d.values, key.values.Slice(first, first+len(chosen)))
		} else {
			d.values = append(d.values, d.columnOf(leaf).values)
		}
	}
	test.matcher.mark(chosen, d.values)
}

func (r bufferedRow) end() uint64 {
	if r.buffer.deletes == nil {
		return 0
	}
	return r.buffer.deletes.ends[r.row]
}

// endsBefore reports whether a row was deleted before another came, and so cannot hide it.
func (r bufferedRow) endsBefore(later bufferedRow) bool {
	end := r.end()
	return end != 0 && end < later.buffer.position
}

// putDeletedLast is given the part of a batch's order that no row overwrites, and returns how many of those are kept.
func (p *pass) putDeletedLast(order []uint16) (kept int) {
	p.ends, p.overwritten = p.ends[:0], p.overwritten[:0]
	for _, b := range p.buffers {
		if b.deletes != nil {
			p.ends = append(p.ends, b.deletes.ends[b.next:b.next+b.count]...)
		} else {
			clear(column.Extend(&p.ends, b.count))
		}
	}
	for _, place := range order {
		if p.ends[place] != 0 {
			p.overwritten = append(p.overwritten, place)
		} else {
			order[kept] = place
			kept++
		}
	}
	copy(order[kept:], p.overwritten)
	return kept
}

// keyAt returns the key of the row at a place in the batch.
func (p *pass) keyAt(place uint16) []byte {
	row, run := int(place), 0
	for ; row >= p.buffers[run].count; run++ {
		row -= p.buffers[run].count
	}
	return p.buffers[run].appendKey(nil, p.buffers[run].next+row)
}
