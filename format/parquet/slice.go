package parquet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/internal/merging"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A job with a slice takes from each shared input only the row groups that may reach the slice. A pass reads and hashes all
// their rows, and writes those within the slice. If a group is left out by mistake, the catalog finds that the file's shares
// do not add up, and lists none of the outputs.

// readSeal takes what a declared file's seal and notes offer. If the file is partial, they are all that guards its bytes.
func (c *codec) readSeal(in *input, partial bool) error {
	if in.size < sizes.leastNotedBytes && !partial || in.rows == 0 {
		return nil
	}
	sealed, err := openSealed(in.data, in.size)
	if !partial && (errors.Is(err, format.ErrCannotSeek) || errors.Is(err, errSealBroken)) {
		return nil
	}
	if err != nil {
		return err
	}
	notes, err := sealed.readNotes(in.groups)
	if keys, _ := in.sortColumns(c.table.SortBy); err == nil && in.notesFit(notes, keys) {
		in.notes = notes
	}
	// Pages' headers are copied with them, so they are checked even if the file has no checksum.
	in.data, in.isSealed = sealed, true
	return err
}

// keepSlice leaves out the row groups at either end that cannot reach a slice.
func (c *codec) keepSlice(in *input, slice merging.Slice) error {
	// The older kind of digest can only be checked whole.
	if slice.Covers(in.declared) || in.declared.Digest != nil && in.declared.ColumnDigest == nil {
		return nil
	}
	keys, err := in.sortColumns(c.table.SortBy)
	if err != nil {
		return err
	}
	if err := format.CheckFile(&tampv1.File{Rows: in.declared.Rows}, &tampv1.File{Rows: uint64(in.rows)}); err != nil {
		return err
	}
	from, to := 0, len(in.groups)
	for ; from < to && in.endsBefore(from, keys, slice.From); from++ {
		in.rowsBefore += in.groups[from].NumRows
	}
	for from < to && slice.Beyond(in.leastKey(to-1, keys)) {
		to--
	}
	if to-from == len(in.groups) {
		return nil
	}
	if in.groups, in.isTrimmed = in.groups[from:to], true; in.notes != nil {
		in.notes = in.notes[from:to]
	}
	in.rows, in.bytes = 0, 0
	for i := range in.groups {
		in.rows, in.bytes = in.rows+in.groups[i].NumRows, in.bytes+storedBytes(&in.groups[i])
	}
	return nil
}

// mayHaveFalseBounds holds for the types whose statistics some writers order wrongly.
func (n *node) mayHaveFalseBounds() bool {
	return n.unsigned() || n.stored.HasTexts() && annotated[*footer.DecimalType](n)
}

// leastKey returns a key that no row of a group is below.
func (in *input) leastKey(group int, keys []*node) (key []byte) {
	if in.notes != nil {
		return in.notes[group].First
	}
	for _, leaf := range keys {
		least := leaf.keyOfBound(in.chunk(group, leaf).Statistics.MinValue)
		if least == nil || leaf.mayHaveFalseBounds() && !in.isSealed {
			break
		}
		key = append(key, least...)
	}
	return key
}

// endsBefore reports whether all the rows of a group are certain to be below a key.
func (in *input) endsBefore(group int, keys []*node, key []byte) bool {
	if in.notes != nil {
		return bytes.Compare(in.notes[group].Last, key) < 0
	}
	var prefix []byte
	for _, leaf := range keys {
		// Bounds leave out nulls and NaNs, which sort last. Tamp's writers give a chunk with a NaN no bounds.
		statistics := &in.chunk(group, leaf).Statistics
		most := leaf.keyOfBound(statistics.MaxValue)
		if most == nil || statistics.NullCount > 0 || !in.isSealed && (leaf.mayHaveFalseBounds() || leaf.stored.Order == column.Floating) {
			break
		}
		prefix = append(prefix, most...)
	}
	return bytes.Compare(prefix, key) < 0 && !bytes.HasPrefix(key, prefix)
}

// Extents implements [format.SliceMerger].
func (c *codec) Extents(file format.Input, slice *tampv1.Slice) (extents []format.Extent, _ error) {
	in, err := openInput(file.Data, file.Data.Size(), nil)
	if err == nil {
		in.declared = file.File
		err = c.readSeal(in, true)
	}
	if err == nil {
		err = c.keepSlice(in, merging.SliceOf(&tampv1.Job{Slice: slice}))
	}
	// The whole file's checksum will tell damage from any other fault.
	if err != nil || !in.isTrimmed {
		return nil, format.ErrCannotSeek
	}
	for i := range in.groups {
		for _, extent := range extentsOf(&in.groups[i]) {
			extents = append(extents, format.Extent(extent))
		}
	}
	return extents, nil
}

// A survey reads the sort columns of a file that has fewer row groups than this, for keys within them.
const leastLandmarks = 8

// Survey implements [format.Surveyor]. A key that is wrong costs only balance, so it trusts any writer's statistics.
func (c *codec) Survey(file io.ReaderAt, size int64, visit func(key []byte, bytes uint64)) error {
	in, err := openInput(file, size, nil)
	if err != nil || in.rows == 0 {
		return err
	}
	keys, err := in.sortColumns(c.table.SortBy)
	if err != nil {
		return err
	}
	if sealed, err := openSealed(file, size); err == nil && in.isSortedBy(keys) {
		in.notes, _ = sealed.readNotes(in.groups) // The statistics will do.
	}
	var starts [][]byte
	for group := range in.groups {
		starts = append(starts, in.leastKey(group, keys))
	}
	// Where the first sort column has few values, the statistics of the others say little.
	if len(slices.CompactFunc(slices.Clone(starts), bytes.Equal)) < leastLandmarks || !slices.IsSortedFunc(starts, bytes.Compare) {
		return c.surveyRows(in, visit)
	}
	if in.notes != nil {
		starts = append(starts, in.notes[len(in.notes)-1].Last)
	} else {
		starts = append(starts, starts[len(starts)-1])
	}
	for group, next := range starts[1:] {
		visit(next, uint64(storedBytes(&in.groups[group])))
	}
	return nil
}

// surveyRows reads only the sort columns.
func (c *codec) surveyRows(in *input, visit func(key []byte, bytes uint64)) error {
	p, err := c.newPass(context.Background(), in.schema, [][]*input{{in}})
	if err != nil {
		return err
	}
	p.chooseBufferRows()
	rows := min(int64(p.bufferRows), in.rows/(4*leastLandmarks)+1)
	for b := p.buffers[0]; b.hasMore(); b.next = b.end {
		if err := b.fill(int(rows)); err != nil {
			return err
		}
		visit(in.found.MaxKey, uint64(float64(b.end)*float64(in.size)/float64(in.rows)))
	}
	return nil
}

// shareOf returns what the catalog needs to know of a shared input's rows in the slice.
func (j *job) shareOf(in *input) (share *tampv1.Share, err error) {
	share = &tampv1.Share{Rows: in.stored.Rows}
	if in.declared.ColumnDigest != nil {
		share.ColumnDigest = new(in.stored.Digest)
	}
	if in.declared.Digest != nil && (j.keepRowDigests || in.declared.ColumnDigest == nil) {
		share.Digest = new(uint64)
		if in.rows > 0 {
			*share.Digest, err = j.rowDigest(in, j.slice)
		}
	}
	return share, err
}

// rowDigest returns the older kind of digest, which is of whole rows and several times slower to take.
func (j *job) rowDigest(in *input, slice merging.Slice) (digest uint64, _ error) {
	rows, err := j.newRowReader(in)
	if err != nil {
		return 0, err
	}
	var row format.Row
	for n := 0; ; n++ {
		if n%batchRows == 0 {
			j.task.Progress()
			if err := j.ctx.Err(); err != nil {
				return 0, err
			}
		}
		before := rows.digest
		if err := rows.Next(&row); err == io.EOF { //nolint:errorlint // An EOF that is wrapped means a file cut short.
			return digest, nil
		} else if err != nil {
			return 0, err
		}
		if !slice.Below(row.Key) && !slice.Beyond(row.Key) {
			digest += rows.digest - before
		}
	}
}
