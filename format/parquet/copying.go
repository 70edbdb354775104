package parquet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/internal/merging"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A merge copies a row group that no other run reaches. For that, a pass takes each row group of a sealed file as an input of
// its own, a *part*. A run waits before a part that might be copied, until the other runs' rows below it have gone. The part
// is then copied if their next keys are above it, and is otherwise decoded like any input.
//
// A part with a note is copied undecoded. Any other, such as Python's, is decoded once to check its order and to take its
// digest and statistics, but is not encoded again. journal/copying-row-groups.md has the figures.

// A block is what a pass knows of a part that it might copy. Without a note, that is found out as it is needed.
type block struct {
	note
	isNoted bool
	// chunks is set once the part is certain to be copied.
	chunks []*column.Chunk
}

// tamperWithCopy is nil, except in a test that plants a bug.
var tamperWithCopy func(*rowGroup)

// divideIntoParts has the pass read the inputs that have notes, or that it might copy from, by parts.
func (j *job) divideIntoParts(p *pass) {
	// Scales and the survivors of deletes are of whole files. A delete also clears every dictionary of unused entries.
	if len(p.heavy) > 0 || j.task.Job.GetRewrite() != nil || j.rowCuts != nil {
		return
	}
	for i, run := range j.runs {
		var parts []*input
		for _, in := range run {
			mayCopy := j.mayCopyFrom(in, p)
			if !mayCopy && in.notes == nil {
				parts = append(parts, in)
				continue
			}
			for _, part := range in.divide() {
				if mayCopy {
					part.block = p.blockOf(part)
				}
			}
			parts = append(parts, in.parts...)
		}
		p.buffers[i].later = parts
	}
}

// divide sets and returns a file's parts.
func (in *input) divide() []*input {
	in.parts = nil
	rows := in.rowsBefore
	for group := range in.groups {
		part := in.onlyGroup(group)
		part.whole, part.rowsBefore = in, rows
		in.parts, rows = append(in.parts, part), rows+part.rows
	}
	return in.parts
}

func (in *input) isCopied() bool { return in.block != nil && in.block.chunks != nil }

// mayCopyFrom reports whether a file's chunks mean the same in the output, and would be as readable there.
func (j *job) mayCopyFrom(in *input, p *pass) bool {
	if !in.isSealed || in.isOlderOutput || in.rehashed || j.keepRowDigests || len(in.leaves) != len(p.columns) || p.out.oneGroupPerFile {
		return false
	}
	return !slices.ContainsFunc(p.columns, func(c *passColumn) bool {
		a := newAdapter(in.schema, c.leaf)
		return !a.unchanged || a.source.index != c.leaf.index || a.source.stored != c.leaf.stored
	})
}

// blockOf returns nil for a part that must be written again wherever it lies.
func (p *pass) blockOf(part *input) *block {
	b := &block{}
	if part.notes != nil {
		b.note = part.notes[0]
		b.isNoted = !b.lacksStatistics && (!b.Repeats || p.rule.AppendOnly)
	}
	if !p.out.layout.keeps(part.bytes, part.rows, b.level) {
		return nil
	}
	for _, c := range p.columns {
		// No checksum but a note's covers a Bloom filter.
		if chunk := part.chunk(0, c.leaf); !c.plan.Accepts(chunk) || !b.isNoted && chunk.BloomFilterOffset > 0 {
			return nil
		}
	}
	return b
}

// waiting returns the part that the run waits before, or nil.
func (b *keyBuffer) waiting() *input {
	if b.next < b.end || b.unread > 0 || len(b.later) == 0 || b.later[0].block == nil {
		return nil
	}
	return b.later[0]
}

// firstWaiting returns the run whose part has the least first key, or nil if no run waits.
func (p *pass) firstWaiting() (first *keyBuffer, err error) {
	for _, b := range p.buffers {
		part := b.waiting()
		if part == nil {
			continue
		}
		if part.block.First == nil {
			if part.block.First, err = part.keyAt(b.keyLeaves(), 0, 0); err != nil {
				return nil, err
			}
		}
		if first == nil || bytes.Compare(part.block.First, first.waiting().block.First) < 0 {
			first = b
		}
	}
	return first, nil
}

// cutBeforePart takes out of the batch the rows that do not come before the part that a run waits before. It returns how many are left.
func (p *pass) cutBeforePart(run *keyBuffer) int {
	first := run.waiting().block.First
	if !p.rule.AppendOnly {
		return cutBatch(p.buffers, first)
	}
	i := slices.Index(p.buffers, run)
	return cutBatch(p.buffers[:i], append(slices.Clip(first), 0)) + cutBatch(p.buffers[i:], first)
}

// keyAt reads the key of one row.
func (in *input) keyAt(keys []*node, group int, row int64) (key []byte, err error) {
	defer survive(&err)
	for _, leaf := range keys {
		var v column.Vector
		c := cursor{leaf: leaf, reader: new(column.Reader)}
		if err := c.seek(in, group, row); err != nil {
			return nil, in.blame(err)
		}
		if err := c.read(in, &v, 1); err != nil {
			return nil, err
		}
		key = appendKey(key, leaf, &v, 0)
	}
	return key, nil
}

// reaches reports whether the next row of another run belongs before a row of this run's that has some key.
func (p *pass) reaches(run *keyBuffer, key []byte) bool {
	isOlder := true
	for _, b := range p.buffers {
		var next []byte
		switch {
		case b == run:
			isOlder = false
			continue
		case b.next < b.end:
			next = b.appendKey(nil, b.next)
		case b.waiting() != nil:
			next = b.waiting().block.First
		default:
			continue
		}
		if order := bytes.Compare(next, key); order < 0 || order == 0 && (isOlder || !p.rule.AppendOnly) {
			return true
		}
	}
	return false
}

// prepareCopy takes a run whose part comes next, and reports whether that is now ready to be copied.
func (p *pass) prepareCopy(run *keyBuffer) (ready bool, err error) {
	part, keys := run.waiting(), run.keyLeaves()
	b := part.block
	if b.chunks != nil {
		return true, nil
	}
	if b.Last == nil && len(keys) > 0 {
		// Most parts that overlap show it in their statistics.
		if p.reaches(run, keys[0].keyOfBound(part.chunk(0, keys[0]).Statistics.MaxValue)) {
			return false, nil
		}
		if b.Last, err = part.keyAt(keys, 0, part.rows-1); err != nil {
			return false, err
		}
	}
	// Where a file cannot end within a key, copies that each begin within one could make it far too large.
	holdsFileOpen := !p.out.ledger.SplitsKeys() && bytes.Equal(b.First, p.lastKey) && p.bytesSinceNewKey > p.out.ledger.TargetBytes/2
	if holdsFileOpen || p.reaches(run, b.Last) || !p.out.ledger.MayCopy(&merging.Block{First: b.First, Last: b.Last}, &merging.KeySieve{}) {
		return false, nil
	}
	if b.isNoted {
		b.chunks, err = part.storedChunks()
		return err == nil, part.blame(err)
	}
	if err := p.index(part); !errors.Is(err, column.ErrMustRewrite) {
		return err == nil, err
	}
	return false, nil
}

// storedChunks describes a part's chunks by the statistics and indexes that its file has.
func (in *input) storedChunks() (chunks []*column.Chunk, err error) {
	defer survive(&err)
	for _, leaf := range in.leaves {
		stored := &in.groups[0].Columns[leaf.index]
		chunk := column.StoredChunk(&stored.MetaData)
		chunk.Metadata.Statistics, chunk.Filter = stored.MetaData.Statistics, filterOf(&stored.MetaData)
		if stored.ColumnIndexLength > 0 {
			chunk.Bounds = new(footer.ColumnIndex)
			if err := in.readIndex(stored.ColumnIndexOffset, stored.ColumnIndexLength, chunk.Bounds); err != nil {
				return nil, err
			}
		}
		if chunk.Offsets.PageLocations, err = in.readPageLocations(0, leaf); err != nil {
			return nil, err
		}
		for i := range chunk.Offsets.PageLocations {
			chunk.Offsets.PageLocations[i].Offset -= chunk.Pages[0].Offset
		}
		chunks = append(chunks, chunk)
	}
	return chunks, nil
}

// index decodes a part that has no note, and completes its block.
func (p *pass) index(part *input) error {
	// Arrow's writers put all of a column's categories in each row group. A copy could take one into a file that has none
	// of its rows, where no deletion would look for it.
	for _, leaf := range part.leaves {
		if !leaf.mayHaveUnusedEntries() {
			continue
		}
		if found, err := (&pass{ctx: p.ctx, progress: p.progress, maxItems: p.maxItems}).hasUnusedEntry(part, leaf); found || err != nil {
			return cmp.Or(err, column.ErrMustRewrite)
		}
	}
	alone := *part
	alone.block = nil
	reading, err := p.codec.newReadingPass(p.ctx, p.schema, []*input{&alone}, p.progress)
	if err != nil {
		return err
	}
	reading.maxItems = p.maxItems
	for _, c := range reading.columns {
		if c.indexer, err = column.NewIndexer(&c.plan, part.data, part.chunk(0, c.leaf)); err != nil {
			return part.blame(err)
		}
	}
	if err := reading.run(); err != nil {
		return err
	}
	var chunks []*column.Chunk
	for _, c := range reading.columns {
		chunk, err := c.indexer.Finish()
		if err != nil || c.leaf.isText() && !c.plan.IsUTF8 {
			return cmp.Or(err, column.ErrMustRewrite)
		}
		chunks = append(chunks, chunk)
	}
	b, found := part.block, alone.found
	if !bytes.Equal(found.MinKey, b.First) || !bytes.Equal(found.MaxKey, b.Last) {
		return column.ErrMustRewrite // Its offset index is false.
	}
	b.Rows, b.Digest, b.chunks = found.Rows, found.GetColumnDigest(), chunks
	b.Checksum, err = checksumOf(part.data, &part.groups[0])
	return part.blame(err)
}

// copyPart moves a run past the part that it waits before.
func (p *pass) copyPart(run *keyBuffer) (*rowGroup, error) {
	part := run.waiting()
	b := part.block
	if previous := run.in; previous != nil && !run.rule.AllowsInRun(bytes.Compare(b.First, previous.found.MaxKey)) {
		return nil, part.blame(part.doesNotFollow(previous))
	}
	run.in, run.later = part, run.later[1:]
	part.found, part.inSlice = &tampv1.File{Rows: b.Rows, MinKey: b.First, MaxKey: b.Last, ColumnDigest: new(b.Digest)}, b.Sum
	group := &rowGroup{
		copyOf: part, rows: part.rows, estimate: float64(part.bytes), digest: b.Digest, chunks: b.chunks,
		minKey: b.First, maxKey: b.Last, splitsKey: bytes.Equal(b.First, p.lastKey),
	}
	p.cuts.Pass(b.First)
	if p.lastKey = b.Last; tamperWithCopy != nil {
		tamperWithCopy(group)
	}
	if p.progress != nil {
		p.progress()
	}
	return group, p.ctx.Err()
}

func (in *input) doesNotFollow(previous *input) error {
	if in.whole != nil && in.whole == previous.whole {
		return fmt.Errorf("it is not sorted: row %d does not follow row %d", in.rowsBefore+1, in.rowsBefore)
	}
	return errors.New("its first key does not follow the last of the file before it")
}

// joinParts follows a pass, and gives a file what was found in its parts. It reports whether each is as its note says.
func (in *input) joinParts() (asNoted bool) {
	if in.parts == nil {
		return true
	}
	asNoted, in.inSlice = true, merging.Sum{}
	in.found = &tampv1.File{MinKey: in.parts[0].found.GetMinKey(), MaxKey: in.parts[len(in.parts)-1].found.GetMaxKey(), ColumnDigest: new(uint64)}
	for _, part := range in.parts {
		in.found.Rows += part.found.GetRows()
		*in.found.ColumnDigest += part.found.GetColumnDigest()
		in.inSlice.Add(part.inSlice)
		asNoted = asNoted && (in.notes == nil || in.rehashed || part.notes[0].describes(part.found))
	}
	return asNoted
}

func (n *note) describes(found *tampv1.File) bool {
	return n.Rows == found.GetRows() && n.Digest == found.GetColumnDigest() && bytes.Equal(n.First, found.GetMinKey()) && bytes.Equal(n.Last, found.GetMaxKey())
}

var errNotAsNoted = errors.New("a row group's rows differ from its note")

// checkCopies reads a finished output through its own footer. A copied group's digest is only carried over, and would be
// right whatever became of its bytes, so each must be found there, in order, with the checksum that its input had for it.
func checkCopies(data *io.SectionReader, groups []storedGroup) error {
	var copies merging.Copies
	for _, group := range groups {
		if group.copyOf != nil {
			copies.Note(&group.copyOf.block.Block)
		}
	}
	if copies.Len() == 0 {
		return nil
	}
	written, err := openInput(data, data.Size(), nil)
	if err == nil && len(written.groups) != len(groups) {
		err = fmt.Errorf("it has %d row groups, not %d", len(written.groups), len(groups))
	}
	for i := 0; err == nil && i < len(groups); i++ {
		if groups[i].copyOf != nil {
			found := merging.Block{Sum: merging.Sum{Rows: uint64(written.groups[i].NumRows), Digest: groups[i].digest}}
			found.Checksum, err = checksumOf(data, &written.groups[i])
			copies.Found(&found)
		}
	}
	if err = cmp.Or(err, copies.End()); err == nil {
		return nil
	}
	for _, group := range groups {
		if part := group.copyOf; part != nil {
			if checksum, err := checksumOf(part.data, &part.groups[0]); err != nil || checksum != part.block.Checksum {
				return part.blame(cmp.Or(err, fmt.Errorf("the row group from row %d differs from its checksum", part.rowsBefore+1)))
			}
		}
	}
	return merging.BlameWriter(err)
}

// checkCopiedRows follows an output's failure to read back. It decodes the parts that were copied, and blames the file of one
// that is not as its note says.
func (j *job) checkCopiedRows() error {
	for _, in := range j.inputs {
		for _, part := range in.parts {
			if !part.isCopied() {
				continue
			}
			alone, err := j.readAlone(j.ctx, part, part.schema, j.task.Progress, merging.Slice{})
			if err != nil {
				return err
			}
			if !part.block.describes(alone.found) {
				return part.blame(cmp.Or(format.CheckFile(part.found, alone.found), errNotAsNoted))
			}
		}
	}
	return nil
}
