package parquet

import (
	"bytes"
	"context"
	"slices"

	"github.com/quarrystone/tamp/format/internal/merging"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

const (
	// A batch is sorted and moved as a whole, so it should fit the processor's caches. Its rows are numbered in 16 bits.
	batchRows  = 1 << 14
	batchBytes = 4 << 20
	// A window ends with the row group that takes it to this, or to windowRows.
	windowBytes = 512 << 20
)

// sizes never change, except in tests.
var sizes = struct {
	// A row group ends at this many rows, if its bytes do not end it before.
	groupRows, windowRows int
	// Readers stay open between windows if that takes no more than this many times the memory.
	openReaderFactor int64
	// A row group also ends at groupWeight. pyarrow cannot read one that is over readableWeight.
	groupWeight, readableWeight int64
	// Unless a table says otherwise, a row group grows to leastGroupBytes. A file under leastNotedBytes is never copied from.
	leastGroupBytes, leastNotedBytes int64
}{
	groupRows: 1 << 20, windowRows: 1<<20 - batchRows, openReaderFactor: 4, groupWeight: 512 << 20, readableWeight: 1<<31 - 2,
	leastGroupBytes: 2 << 20, leastNotedBytes: 64 << 10,
}

// A pass merges runs, and checks each file's order and takes its digest on the way. With no output it only checks.
//
// It works a window of rows at a time. First it reads only the sort columns, and finds the window's order in batches.
// Then it moves each other column through that order. So it holds one page and dictionary for each run, and not
// one for each column of each run, and its loops are over values of one type.
//
// A window's order and sums are far larger than the processor's caches. So with few columns, and memory for a reader and
// a writer of each, it moves them all batch by batch, as it does the sort columns.
type pass struct {
	ctx   context.Context
	codec *codec
	// progress may be nil.
	progress func()
	// reserve is set if the memory for reading a leaf by itself has not been reserved.
	reserve func(int64) (release func(), _ error)
	schema  *schema
	runs    [][]*input
	rule    merging.Rule
	bounded []string
	// out may be nil.
	out *output
	// cuts are those above the keys so far. No row group spans one.
	cuts merging.Cuts
	// rowCuts are for a pass over one run. Each is the number of rows up to the start of a new file, counted from the cut before.
	rowCuts []uint64
	// slice has the keys that are written.
	slice merging.Slice
	// A row group ends at groupRows, and a window at windowRows.
	groupRows, windowRows int
	// Unless these are 0, memory allows no smaller row groups, and no more of them in a window.
	leastGroupBytes, mostWindowGroups int64
	spare                             column.Spare
	// keepReaders is set if memory allows a reader for each column of each run, so that no page is decoded twice.
	keepReaders bool
	// keepWriters is set if it also allows a writer for each column.
	keepWriters bool
	// hasNestedCategories is set if a file should have only one row group. Unless rowsWithinKey is 0, that may grow to so
	// many rows before it parts equal keys.
	hasNestedCategories bool
	rowsWithinKey       int64
	// mends is set if surplus items are dropped, which would change the older kind of digest.
	mends bool
	// uncut has visit give small integers as they are stored.
	uncut bool
	// deletes is set if any buffer has some.
	deletes bool
	// maxItems bounds a batch of one column, unless it is 0.
	maxItems int

	// columns has all the leaves, and keys the sort columns, each once.
	columns, keys []*passColumn
	// byBatch has the other columns that are moved with the keys, and byWindow those that are not. One of them is empty.
	byBatch, byWindow []*passColumn
	// heavy has the leaves that have been weighed.
	heavy      []*passColumn
	buffers    []*keyBuffer
	bufferRows int
	sorter     sorter
	// readers, one for each run, and writer serve the columns that are not keys, in turn.
	readers []column.Reader
	writer  column.Writer
	lastKey []byte
	// bytesSinceNewKey is about the size of the row groups since the last with which a file could have begun.
	bytesSinceNewKey uint64

	// orders has, for each row of the window, its place among its batch's rows as they are read, run by run.
	// sums has what the columns so far have added to the row's hash.
	// If no column is moved by window, they have only the current batch.
	orders []uint16
	sums   []uint64
	// rowsInWindow leaves out those that are copied.
	rowsInWindow int

	// These are reused for each batch.
	unsorted, sorted   column.Vector
	hashes             []uint64
	starts, items      []uint32
	runOf, overwritten []uint16
	ends               []uint64
	// expected has the inputs' pages that begin in unsorted, and that the output may have unchanged.
	expected []column.StoredPage
	sparse   sparseMover
}

type passColumn struct {
	hasher
	plan    column.Plan
	cursors []cursor
	writer  *column.Writer
	// indexer is nil unless the pass reads a part that is to be copied.
	indexer  *column.Indexer
	load     load
	isSparse bool
	// sources are the runs that have a sparse column.
	sources []int
	// scales is nil unless the leaf is heavy.
	scales map[*input]scale
}

// A batch is rows that follow each other in the output, and come from one stretch of each of some files.
type batch struct {
	takes []take
	// Its rows are from start up to end in the window. The first kept of them are written, the next are deleted, and the rest overwritten.
	start, end, kept, deleted int
	// isOutside is set if all its rows are outside the slice, and so none of those.
	isOutside bool
}

type take struct {
	run int
	in  *input
	// first is the number of the batch's rows in the takes before.
	first, rows int
}

// rowGroup is one of the output's.
type rowGroup struct {
	batches []batch
	rows    int64
	// estimate is what its rows took in the inputs.
	estimate       float64
	heft           heft
	minKey, maxKey []byte
	// splitsKey is set if the row before has its first key, so that a file can begin with it only if the table splits keys.
	splitsKey bool
	// startsFile is set if it begins at one of the pass's rowCuts.
	startsFile bool
	// digest is of the rows that are written.
	digest               uint64
	overwritten, deleted merging.Sum
	// outside counts the rows of the batches that are outside the slice.
	outside int
	chunks  []*column.Chunk
	// copyOf is the part whose pages the group has, or nil if they were written anew.
	copyOf *input
}

func (c *codec) rule() merging.Rule { return merging.Rule{AppendOnly: !c.table.NewestWins} }

// newPass prepares to merge runs into the columns of s. Each file has the sort columns, and a row.
func (c *codec) newPass(ctx context.Context, s *schema, runs [][]*input) (*pass, error) {
	keys, err := s.sortColumns(c.table.SortBy)
	if err != nil {
		return nil, err
	}
	versions, err := s.versionColumn(c.table.Version)
	if err != nil {
		return nil, err
	}
	p := &pass{ctx: ctx, codec: c, schema: s, runs: runs, rule: c.rule(), readers: make([]column.Reader, len(runs))}
	p.groupRows, p.windowRows = sizes.groupRows, sizes.windowRows
	portable := c.published
	for _, leaf := range s.leaves {
		c := &passColumn{hasher: newHasher(leaf), writer: &p.writer}
		c.plan = column.Plan{Leaf: &leaf.stored, Categories: leaf.categories, ReadAsDictionary: leaf.isCategorical(), OnlyCodes: leaf.isPolarsCategorical(), Portable: portable}
		c.plan.IsUTF8 = leaf.isText()
		c.cursors = slices.Repeat([]cursor{{leaf: leaf}}, len(runs))
		p.columns = append(p.columns, c)
	}
	for _, leaf := range keys {
		if c := p.columns[leaf.index]; !slices.Contains(p.keys, c) {
			c.writer, p.keys = new(column.Writer), append(p.keys, c)
		}
	}
	for _, run := range runs {
		p.buffers = append(p.buffers, newKeyBuffer(run, keys, versions, p.rule))
	}
	p.sorter.buffers, p.bounded = p.buffers, c.table.Bounded()
	return p, nil
}

// newReadingPass prepares to check one run.
func (c *codec) newReadingPass(ctx context.Context, s *schema, run []*input, progress func()) (*pass, error) {
	p, err := c.newPass(ctx, s, [][]*input{run})
	if err != nil {
		return nil, err
	}
	if p.progress = progress; len(s.leaves) <= fewColumns {
		// With no reader to open again, a window can be small enough to stay in the processor's cache.
		p.keepReaders, p.groupRows, p.windowRows = true, batchRows, 1
	}
	return p, nil
}

// runWeighed is run for a pass that has an output, and whose inputs have been surveyed.
func (p *pass) runWeighed() error {
	if err := p.weigh(); err != nil {
		return err
	}
	return p.run()
}

func (p *pass) run() error {
	rows := p.chooseBufferRows()
	p.findSparseColumns(rows)
	if p.chooseTurns(); len(p.byWindow) > 0 {
		expected := min(rows, int64(p.groupRows))
		p.orders, p.sums = make([]uint16, 0, expected), make([]uint64, 0, expected)
	}
	for {
		groups, err := p.orderWindow()
		if err != nil || len(groups) == 0 {
			return err
		}
		for _, c := range p.byWindow {
			if err := p.moveColumn(c, groups); err != nil {
				return err
			}
		}
		for _, group := range groups {
			for i := range group.batches {
				p.sumDigests(group, &group.batches[i])
			}
		}
		if p.out != nil {
			if err := p.out.addWindow(groups); err != nil {
				return err
			}
		}
	}
}

// chooseTurns divides the columns that are not keys.
func (p *pass) chooseTurns() {
	others := slices.DeleteFunc(slices.Clone(p.columns), func(c *passColumn) bool { return slices.Contains(p.keys, c) })
	if !p.keepWriters || slices.ContainsFunc(others, func(c *passColumn) bool { return c.isSparse }) {
		p.byWindow = others
		return
	}
	for _, c := range others {
		c.writer = new(column.Writer)
		for run := range c.cursors {
			c.cursors[run].reader = new(column.Reader)
		}
	}
	p.byBatch = others
}

// chooseBufferRows returns how many rows the inputs have.
func (p *pass) chooseBufferRows() (total int64) {
	rows := int64(batchRows)
	for _, in := range slices.Concat(p.runs...) {
		rows, total = min(rows, batchBytes/in.bytesPerRow()), total+in.rows
		if p.out != nil {
			rows = min(rows, p.out.layout.groupBytes/2/max(in.bytes/in.rows, 1))
		}
	}
	p.bufferRows = max(int(rows)/len(p.runs), 1)
	for _, c := range p.heavy {
		for _, s := range c.scales {
			p.bufferRows = min(p.bufferRows, int(s.rowsWithin(sizes.groupWeight/int64(len(p.runs)))))
		}
	}
	return total
}

// orderWindow finds the order of the next rows, and moves their sort columns. It returns no groups at the end.
func (p *pass) orderWindow() (groups []*rowGroup, _ error) {
	p.orders, p.sums, p.sparse.positions, p.rowsInWindow = p.orders[:0], p.sums[:0], p.sparse.positions[:0], 0
	for estimate := 0.0; p.rowsInWindow < p.windowRows && estimate < windowBytes; {
		group, err := p.orderGroup()
		if err != nil || group == nil {
			return groups, err
		}
		groups, estimate = append(groups, group), estimate+group.estimate
		p.bytesSinceNewKey = p.bytesSinceNewKey*uint64(column.One(group.splitsKey)) + uint64(group.estimate)
		if int64(len(groups)) == p.mostWindowGroups {
			break
		}
	}
	return groups, nil
}

// orderGroup returns nil at the end.
func (p *pass) orderGroup() (*rowGroup, error) {
	var group *rowGroup
	for {
		rows, copied, err := p.chooseRows()
		if err != nil {
			return nil, err
		}
		if copied != nil && group == nil {
			return p.copyPart(copied)
		}
		if rows == 0 {
			break
		}
		first, _ := endsOfBatch(p.buffers)
		splitsKey := len(first) > 0 && bytes.Equal(first, p.lastKey)
		if group != nil && (p.isAtRowCut() || p.groupEndsBefore(group, first, rows, splitsKey)) {
			break
		}
		if group == nil {
			group = p.startGroup(first, splitsKey)
		}
		p.cutByRows(group)
		_, last := endsOfBatch(p.buffers)
		if cut := p.cutWithin(first, last); cut != nil {
			cutBatch(p.buffers, cut)
			_, last = endsOfBatch(p.buffers)
		}
		if err := p.takeBatch(group, first, last); err != nil {
			return nil, err
		}
		p.lastKey = last
	}
	if group == nil {
		return nil, nil
	}
	for _, c := range slices.Concat(p.keys, p.byBatch) {
		if err := p.finishChunk(c, group); err != nil {
			return nil, err
		}
	}
	return group, nil
}

// chooseRows returns how many rows it has chosen, or else the run whose part is to be copied next. It returns neither at the end.
func (p *pass) chooseRows() (rows int, copied *keyBuffer, _ error) {
	for {
		for _, b := range p.buffers {
			if err := b.fill(p.bufferRows); err != nil {
				return 0, nil, err
			}
		}
		rows = chooseBatch(p.buffers, !p.rule.AppendOnly)
		run, err := p.firstWaiting()
		if run == nil || err != nil {
			return rows, nil, err
		}
		if rows = p.cutBeforePart(run); rows > 0 {
			return rows, nil, nil
		}
		if ready, err := p.prepareCopy(run); ready || err != nil {
			return 0, run, err
		}
		run.waiting().block = nil
	}
}

// cutWithin returns a key before which a batch must end, or nil.
func (p *pass) cutWithin(first, last []byte) []byte {
	switch {
	case p.slice.Below(first) && !p.slice.Below(last):
		return p.slice.From
	case p.cuts.Reached(last):
		return p.cuts[0]
	case !p.slice.Beyond(first) && p.slice.Beyond(last):
		return p.slice.Before
	}
	return nil
}

func (p *pass) groupEndsBefore(group *rowGroup, key []byte, rows int, splitsKey bool) bool {
	rows += int(group.deleted.Rows) + group.outside // They take room in the window too.
	switch {
	case splitsKey && p.rowsWithinKey > 0:
		h := group.heft.plus(p.heftOfBatch())
		h.weight /= groupWeightsPerFile
		return group.rows+int64(rows) > p.rowsWithinKey || h.isTooMuch()
	case group.rows+int64(rows) > int64(p.groupRows), p.cuts.Reached(key):
		return true
	case p.out == nil:
		return false
	case group.heft.plus(p.heftOfBatch()).isTooMuch():
		return true
	case splitsKey:
		// A file can end only between two keys, so it is worth waiting a while for the next.
		return p.out.isFull(group.estimate / 2)
	default:
		return p.out.isFull(group.estimate) || group.splitsKey
	}
}

func (p *pass) startGroup(key []byte, splitsKey bool) *rowGroup {
	group := &rowGroup{splitsKey: splitsKey, chunks: make([]*column.Chunk, len(p.columns))}
	p.cuts.Pass(key)
	for _, c := range slices.Concat(p.keys, p.byBatch) {
		p.startChunk(c)
	}
	return group
}

func (p *pass) startChunk(c *passColumn) {
	if p.out != nil {
		c.writer.Start(&c.plan, p.out.pages)
	}
}

func (p *pass) finishChunk(c *passColumn, group *rowGroup) (err error) {
	if p.out != nil && group.rows > 0 {
		group.chunks[c.leaf.index], err = c.writer.Finish()
	}
	return err
}

// takeBatch sorts the chosen rows, whose keys are from first to last, adds them to the group, and moves their sort columns.
func (p *pass) takeBatch(group *rowGroup, first, last []byte) error {
	next, estimate := batch{start: len(p.orders), end: len(p.orders)}, 0.0
	for run, b := range p.buffers {
		if b.count > 0 {
			next.takes, next.end = append(next.takes, take{run, b.in, next.end - next.start, b.count}), next.end+b.count
			estimate += float64(b.count) * float64(b.in.bytes) / float64(b.in.rows)
		}
	}
	rows := next.end - next.start
	group.heft = group.heft.plus(p.heftOfBatch())
	p.sorter.sortBatch(column.Extend(&p.orders, rows))
	clear(column.Extend(&p.sums, rows))
	next.kept = rows
	if next.isOutside = p.slice.Below(first) || p.slice.Beyond(first); next.isOutside {
		next.kept, group.outside = 0, group.outside+rows
	} else if len(next.takes) > 1 && p.rule.Fate(true, false) == merging.Overwritten {
		next.kept = p.putOverwrittenLast(p.orders[next.start:])
	}
	if winners := p.orders[next.start:][:next.kept]; p.deletes {
		next.kept = p.putDeletedLast(winners)
		next.deleted = len(winners) - next.kept
		noteSurvivors(next.takes, winners[:next.kept])
		if group.deleted.Rows += uint64(next.deleted); next.deleted > 0 && next.kept > 0 {
			first, last = p.keyAt(winners[0]), p.keyAt(winners[next.kept-1])
		}
	}
	if group.rows == 0 {
		group.minKey = first
	}
	if next.kept > 0 {
		group.maxKey = last
	}
	group.estimate += estimate * float64(next.kept) / float64(rows)
	group.rows, p.rowsInWindow = group.rows+int64(next.kept), p.rowsInWindow+rows
	for _, c := range p.keys {
		key := slices.IndexFunc(p.buffers[0].columns, func(k keyColumn) bool { return k.cursor.leaf == c.leaf })
		p.unsorted.Reset()
		p.expected = p.expected[:0]
		for _, t := range next.takes {
			b := p.buffers[t.run]
			p.unsorted.Append(b.columns[key].values.Slice(b.next, b.next+b.count))
		}
		if err := p.moveBatch(c, &next); err != nil {
			return err
		}
	}
	for _, b := range p.buffers {
		b.next += b.count
	}
	if len(p.byWindow) > 0 {
		group.batches = append(group.batches, next)
		return nil
	}
	return p.finishBatch(group, &next)
}

// finishBatch moves a batch's other columns, and forgets it.
func (p *pass) finishBatch(group *rowGroup, b *batch) error {
	for _, c := range p.byBatch {
		if err := p.readBatch(c, b); err != nil {
			return err
		}
		if err := p.moveBatch(c, b); err != nil {
			return err
		}
	}
	p.sumDigests(group, b)
	p.orders, p.sums = p.orders[:0], p.sums[:0]
	return nil
}
