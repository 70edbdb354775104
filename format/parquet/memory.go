package parquet

import (
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/internal/merging"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A pass holds pages as large as the inputs' writers made them, and pyarrow puts 1,024 values in a page however large
// they are. So a job reads the headers of all pages first, and reserves what they need. If that is too much, it first
// rewrites the files with large pages, one at a time, into small ones.
const (
	// A job keeps its readers within this if it can.
	readerAllowance = 128 << 20
	// The conversions of one Writer share this, since outside a worker nothing else bounds them.
	conversionAllowance = 512 << 20
	// A file whose readers need less than this for each column is not worth rewriting.
	smallReaderBytes = 8 << 20
	// A file that is read alone keeps its readers open between windows if it has no more columns than this.
	fewColumns = 16
	// What a pass needs beside its readers: a window's order, and the vectors and pages of a batch.
	passBytes = 32 << 20
	// What each further writer needs: its dictionary, as that grows, and a page in several forms.
	writerBytes = 16 << 20
	// A row of a window has a place, a sum and perhaps a hash for a Bloom filter, in slices that grow.
	orderedRowBytes = 32
	// An item of a batch is held several times over, in vectors that grow by doubling.
	listItemBytes = 100
	// About what a chunk's part of a footer takes in memory.
	chunkMetadataBytes = 700
	// And what an output's chunk takes, with its indexes, its pieces and its copy in the footer.
	writtenChunkBytes = 3000
	// A dictionary of texts that are this long on average may grow to maxDictionaryRoom. It is held as it grows, and compressed.
	longTextBytes     = 256
	maxDictionaryRoom = 32 << 20
	dictionaryCopies  = 3
)

// reserve waits for memory. A conversion that needs all of conversionAllowance, or more, runs alone.
func (j *job) reserve(bytes int64) (release func(), _ error) {
	switch {
	case j.held > 0 && bytes > j.held:
		return nil, outgrownError(max(bytes, min(2*j.held, j.task.MemoryLimit())))
	case j.held > 0:
		return func() {}, nil
	case j.allowance == nil:
		return j.task.ReserveMemory(j.ctx, bytes)
	}
	share := min(max(bytes, 0), conversionAllowance)
	if err := j.allowance.Acquire(j.ctx, share); err != nil {
		return nil, err
	}
	releaseBudget, err := j.task.ReserveMemory(j.ctx, bytes)
	if err != nil {
		j.allowance.Release(share)
		return nil, err
	}
	return func() { releaseBudget(); j.allowance.Release(share) }, nil
}

// need is the memory that reading a file takes.
type need struct {
	// inTurn is for the sort columns and one other at a time, and atOnce for all columns.
	inTurn, atOnce int64
	// largest is for the worst one.
	largest int64
}

// survey tells the columns' plans how a file stores them.
func (p *pass) survey(in *input) (n need, err error) {
	defer survive(&err)
	var other int64
	for _, c := range p.columns {
		a := newAdapter(in.schema, c.leaf)
		var most int64
		for group := 0; a.hasValues && group < len(in.groups); group++ {
			cost, err := c.plan.Inputs.Survey(&a.source.stored, in.data, in.chunk(group, a.source))
			if err != nil {
				return need{}, fmt.Errorf("reading column %q: %w", a.source.path, err)
			}
			most = max(most, cost.Memory)
			items := in.chunk(group, a.source).NumValues
			c.load.add(cost, items)
			if c.plan.OnlyCodes {
				in.distinctPerRow = max(in.distinctPerRow, float64(cost.Distinct(items))/float64(in.groups[group].NumRows))
			}
			// Batches are sized by averages. They must not take all of a large chunk if its large values lie together.
			if cost.Bytes > passBytes {
				in.densestRow = max(in.densestRow, cost.DensestValue*batchBytes/passBytes)
			}
		}
		if in.isOlderOutput {
			c.plan.Inputs.Distrust(c.leaf.isRawBytes())
		}
		// A reader that has an encoding for one type may lack it for another.
		if a.hasValues && a.source.Type.V != c.leaf.Type.V {
			c.plan.Inputs.Distrust(false)
		}
		c.plan.Inputs.EndFile()
		n.atOnce, n.largest = n.atOnce+most, max(n.largest, most)
		if p.tests(c.leaf) {
			n.inTurn, n.atOnce = n.inTurn+most, n.atOnce+most
		}
		if slices.Contains(p.keys, c) {
			n.inTurn += most
		} else {
			other = max(other, most)
		}
	}
	n.inTurn += other
	return n, nil
}

// fitInMemory surveys the inputs, and reserves what the pass needs.
func (j *job) fitInMemory(p *pass) (release func(), err error) {
	needs := map[*input]need{}
	var rows, chunks, decoded int64
	for _, in := range j.inputs {
		if needs[in], err = p.survey(in); err != nil {
			return nil, in.blame(err)
		}
		rows, chunks, decoded = rows+in.rows, chunks+int64(len(in.groups)*len(in.leaves)), decoded+in.rows*in.bytesPerRow()
	}
	rewrite := j.totalNeed(needs).inTurn > min(readerAllowance, j.task.MemoryLimit()/2)
	for _, in := range j.inputs {
		if err := j.checkRowDigest(in, needs[in]); err != nil {
			return nil, err
		}
		if rewrite && needs[in].largest > smallReaderBytes {
			if needs[in], err = j.rewrite(in, needs[in]); err != nil {
				return nil, err
			}
			// The large pages are garbage now, and the next file's should take their place and not come on top.
			runtime.GC()
		}
	}
	total := j.totalNeed(needs)
	readers := total.inTurn
	p.keepReaders = rows > int64(sizes.windowRows) && total.atOnce <= min(total.inTurn*sizes.openReaderFactor, 2*readerAllowance, j.task.MemoryLimit()/2)
	if p.keepReaders {
		readers = total.atOnce
	}
	p.maxItems = j.maxItems()
	// A small job needs only a few copies of its own values.
	memory := readers + j.planDictionaries(p) + 2*chunks*chunkMetadataBytes + min(passBytes, max(16*decoded, 0))
	if j.task.Table.GetPolicy().GetLayout().GetCompressionLevel() >= column.BestLevel {
		memory += column.BestLevelBytes
	}
	memory += j.planChunks(p, j.task.MemoryLimit()-memory)
	memory += j.planWriters(p, j.task.MemoryLimit()-memory)
	reserved, err := j.reserve(memory + j.planLargeKeys(p, rows, j.task.MemoryLimit()-memory))
	if err != nil {
		return nil, err
	}
	releases := []func(){reserved}
	p.spare.Take = func(bytes int64) bool {
		release := j.task.TryReserveMemory(bytes)
		if release != nil {
			releases = append(releases, release)
		}
		return release != nil
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}, nil
}

// planChunks returns the memory for the descriptions of the outputs' chunks, which a pass holds until their file has been uploaded.
// If that would be over half of what is spare, it makes windows smaller, and then row groups larger.
func (j *job) planChunks(p *pass, spare int64) (memory int64) {
	total, target := p.inputBytes(), int64(math.MaxInt64)
	if j.ledger != nil {
		target = int64(min(j.ledger.TargetBytes, math.MaxInt64))
	}
	columns, groupBytes := int64(len(p.columns)), max(p.layoutFor(j.task.Table.GetPolicy().GetLayout(), target).groupBytes, 1)
	groupMemory, overhead := columns*writtenChunkBytes, columns*describedChunkBytes
	groups := 1 + total/max(groupBytes-overhead, groupBytes/2, 1)
	// With several files, one is being uploaded while the next is open, and a window may go beyond that.
	parts, fileGroups := int64(1), groups
	if total > target {
		parts, fileGroups = 3, 1+target/groupBytes
		groups = min(groups, 2*fileGroups+2*windowBytes/groupBytes)
	}
	room := max(spare/2/groupMemory, 1)
	if groups > room {
		groups, p.mostWindowGroups = room, max(room/parts, 1)
		if fileGroups > p.mostWindowGroups {
			p.leastGroupBytes = min(total, target)/p.mostWindowGroups + overhead
		}
	}
	return max(min(groups*groupMemory, spare), 0)
}

// planWriters gives each column a writer of its own, if they are few and have the usual dictionaries. It returns the memory for that.
func (j *job) planWriters(p *pass, spare int64) (memory int64) {
	memory = int64(max(len(p.columns)-len(p.keys)-1, 0)) * writerBytes
	p.keepWriters = p.keepReaders && len(p.columns) <= fewColumns && memory <= spare/8 &&
		!slices.ContainsFunc(p.columns, func(c *passColumn) bool { return c.plan.OnlyCodes || c.plan.DictionaryRoom > 0 })
	return memory * int64(column.One(p.keepWriters))
}

// planLargeKeys lets a row group with nested categories go on to the end of a key, where its file can end too.
// It returns how much of the spare memory that may take.
func (j *job) planLargeKeys(p *pass, rows, spare int64) (memory int64) {
	p.hasNestedCategories = slices.ContainsFunc(p.schema.leaves, func(n *node) bool { return n.isCategorical() && n.isNested() })
	if !p.hasNestedCategories || j.ledger != nil && j.ledger.SplitsKeys() {
		return 0
	}
	more := max(min(rows-int64(sizes.groupRows), spare/4/orderedRowBytes), 0)
	p.rowsWithinKey = int64(sizes.groupRows) + more
	return more * orderedRowBytes
}

// planDictionaries gives long texts that repeat the room that they had in the inputs, since they would otherwise be
// spelled out in every row. It returns the memory that the outputs' dictionaries take beyond the usual.
func (j *job) planDictionaries(p *pass) (memory int64) {
	for _, c := range p.columns {
		l := &c.load
		room := min(l.dictionaries, l.largestDictionary*int64(len(j.runs)))
		switch {
		case c.plan.OnlyCodes:
			room = min(room+l.spelled, codedDictionaryBytes)
		case c.leaf.Type.V == footer.ByteArray && l.codes >= 2*l.entries && (l.dictionaries >= longTextBytes*l.entries || l.largestDictionary > smallReaderBytes/2):
			room = min(room+1, maxDictionaryRoom, j.task.MemoryLimit()/16)
			c.plan.DictionaryRoom = int(room)
		default:
			continue
		}
		memory = max(memory, dictionaryCopies*room)
	}
	return memory
}

func (j *job) maxItems() int { return int(min(j.task.MemoryLimit()/listItemBytes, math.MaxInt32)) }

// totalNeed is for reading one file of each run.
func (j *job) totalNeed(needs map[*input]need) (total need) {
	for _, run := range j.runs {
		var most need
		for _, in := range run {
			most.inTurn, most.atOnce = max(most.inTurn, needs[in].inTurn), max(most.atOnce, needs[in].atOnce)
		}
		total.inTurn, total.atOnce = total.inTurn+most.inTurn, total.atOnce+most.atOnce
	}
	return total
}

// checkRowDigest checks a file that has only the older kind of digest. That takes all its columns at once.
func (j *job) checkRowDigest(in *input, n need) error {
	if in.declared == nil || in.declared.Digest == nil || in.declared.ColumnDigest != nil {
		return nil
	}
	release, err := j.reserveBeside(n.atOnce)
	if err != nil {
		return err
	}
	defer release()
	digest, err := j.rowDigest(in, merging.Slice{})
	if err != nil {
		return err
	}
	return in.blame(format.CheckFile(&tampv1.File{Digest: in.declared.Digest}, &tampv1.File{Digest: &digest}))
}

// rewrite replaces a file's bytes by a local copy with small pages. Its rows are checked later, with the others'.
func (j *job) rewrite(in *input, before need) (after need, _ error) {
	release, err := j.reserveBeside(before.inTurn + passBytes)
	if err != nil {
		return need{}, err
	}
	defer release()
	p, err := j.newPass(j.ctx, in.schema, [][]*input{{in}})
	if err != nil {
		return need{}, err
	}
	if _, err := p.survey(in); err != nil {
		return need{}, in.blame(err)
	}
	var copied *io.SectionReader
	// With no table, the ledger never ends a file.
	out := p.writeTo(j.task, merging.NewLedger(nil, nil, merging.ByColumn), func(written writtenFile) (err error) {
		defer written.free()
		copied, err = j.scratch.Append(written.data, written.data.Size())
		return err
	})
	defer out.close()
	p.progress, p.maxItems = j.task.Progress, j.maxItems()
	if err := p.run(); err != nil {
		return need{}, err
	}
	if err := out.endFile(true); err != nil {
		return need{}, err
	}
	smaller, err := openInput(copied, copied.Size(), in.schema)
	if err != nil {
		return need{}, err
	}
	in.data, in.size, in.bytes, in.groups = smaller.data, smaller.size, smaller.size, smaller.groups
	in.isSealed, in.notes = false, nil
	return p.survey(in)
}
