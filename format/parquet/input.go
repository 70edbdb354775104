package parquet

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/internal/merging"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// input is a file whose footer has been read.
type input struct {
	*schema
	// declared is what the catalog says of the file. It is nil for a file that is in no table yet.
	declared *tampv1.File
	// expected is set for a file that a conversion has made for itself.
	expected *tampv1.File
	data     io.ReaderAt
	size     int64
	// groups leaves out those that have no rows.
	groups []footer.RowGroup
	rows   int64
	// bytes is about how much of the file those take.
	bytes int64
	// isOlderOutput is set if its encodings and filters may not be those that its rows were written with.
	isOlderOutput bool
	isDuckDBs     bool
	isTamps       bool
	// rehashed is set if a merge gives its rows other digests than they have in it.
	rehashed bool
	// outlivesDeletes is set once a pass that deletes rows has kept any of its own.
	outlivesDeletes bool
	// densestRow is what a survey of the pages has found that a row may take, in a part of a large chunk.
	densestRow int64
	// distinctPerRow is what a row may add to the dictionary of a column that has only codes, as the survey found.
	distinctPerRow float64
	// found gains the rows, keys and digest that a pass finds.
	found *tampv1.File
	// inSlice gains those of the rows that are in the pass's slice. stored is the same, as the file's own schema hashes them.
	inSlice, stored merging.Sum

	// These are set only for a job's inputs that are large enough to be copied from. notes is nil, or has one for each group.
	isSealed bool
	notes    []note
	// isTrimmed is set if groups has only some of the file's, which follow rowsBefore rows.
	isTrimmed  bool
	rowsBefore int64
	// A file that a pass reads by parts has them here, and is the whole of each. block is set if a part might be copied.
	parts []*input
	whole *input
	block *block
}

func storedBytes(group *footer.RowGroup) (size int64) {
	for i := range group.Columns {
		size += group.Columns[i].MetaData.TotalCompressedSize
	}
	return size
}

// onlyGroup returns the file as if it had one row group.
func (in *input) onlyGroup(group int) *input {
	alone := *in
	alone.groups, alone.rows, alone.isTrimmed, alone.parts = in.groups[group:group+1], in.groups[group].NumRows, true, nil
	if alone.bytes = storedBytes(&in.groups[group]); in.notes != nil {
		alone.notes = in.notes[group : group+1]
	}
	return &alone
}

// openInput shares like's schema if the file's is the same, as it usually is. like may be nil.
func openInput(data io.ReaderAt, size int64, like *schema) (_ *input, err error) {
	defer survive(&err)
	metadata, err := readFooter(data, size)
	if err != nil {
		return nil, err
	}
	in := &input{schema: like, data: data, size: size, bytes: size, isOlderOutput: strings.HasPrefix(metadata.CreatedBy, olderCreatedBy)}
	in.isDuckDBs, in.isTamps = strings.HasPrefix(metadata.CreatedBy, "DuckDB"), metadata.CreatedBy == createdBy
	// Ordered categories are part of a schema, and are not in the footer.
	if like == nil || !like.isOf(metadata) || slices.ContainsFunc(like.leaves, (*node).hasOrderedCategories) {
		if in.schema, err = newSchema(metadata.Schema, metadata.KeyValues); err != nil {
			return nil, err
		}
	}
	for _, group := range metadata.RowGroups {
		if group.NumRows == 0 {
			continue
		}
		if err := in.checkGroup(&group); err != nil {
			return nil, err
		}
		in.groups, in.rows = append(in.groups, group), in.rows+group.NumRows
	}
	return in, nil
}

// No real row group comes near this, and it keeps sums of rows from overflowing.
const maxGroupRows = 1 << 40

func (in *input) checkGroup(group *footer.RowGroup) error {
	if group.NumRows < 0 || group.NumRows > maxGroupRows || len(group.Columns) != len(in.leaves) {
		return errors.New("a row group has an impossible number of rows, or other columns than the schema")
	}
	for i := range group.Columns {
		chunk := &group.Columns[i]
		extent := column.ExtentOf(&chunk.MetaData)
		if chunk.FilePath != "" || extent.Offset < 0 || extent.Length < 0 || extent.Length > in.size-extent.Offset {
			return fmt.Errorf("its column %q lies outside it", in.leaves[i].path)
		}
	}
	return nil
}

func (in *input) chunk(group int, leaf *node) *footer.ColumnMetaData {
	return &in.groups[group].Columns[leaf.index].MetaData
}

// bytesPerRow returns the most that a row takes, on average over a row group, in one column and once it is decoded.
func (in *input) bytesPerRow() (most int64) {
	const itemBytes = 10
	for _, group := range in.groups {
		for i := range group.Columns {
			chunk := &group.Columns[i].MetaData
			most = max(most, (chunk.TotalUncompressedSize+itemBytes*chunk.NumValues)/group.NumRows)
		}
	}
	return max(most, itemBytes, in.densestRow)
}

// blame names the file as bad, if it is one of a job's and the worker's own disk or memory was not at fault.
func (in *input) blame(err error) error { return blame(in.declared, err) }

func blame(file *tampv1.File, err error) error {
	if (errors.Is(err, worker.ErrUnfit) && file != nil || errors.Is(err, errors.ErrUnsupported)) && !errors.Is(err, format.ErrUnsupported) {
		err = fmt.Errorf("%w: %w", format.ErrUnsupported, err)
	}
	if _, own := errors.AsType[*worker.ScratchError](err); own || err == nil || file == nil || errors.Is(err, column.ErrTooManyItems) {
		return err
	}
	return &worker.BadInputError{Path: file.Path, Err: err}
}

// survive turns a library's panic at damaged bytes into an error.
func survive(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("it is damaged: %v", p)
	}
}
