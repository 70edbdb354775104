package parquet

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Every file that joins a table or a merge has its schema judged by [columns.Describe], and is decoded by [column.Reader].
// A file that is converted needs no more. This file judges one that is to be stored as it came, and is not decoded whole.

// CheckStored refuses a file that Tamp could not merge, or that pyarrow could not open, if it were stored as it is.
// It reads the footer. With decimals it also reads those columns, since filters can miss a row that has too many digits.
func CheckStored(ctx context.Context, table *tampv1.TableSpec, file io.ReaderAt, size int64, decimals bool) error {
	in, err := openInput(file, size, nil)
	if err == nil {
		err = cmp.Or(in.checkDecodable(), in.checkMapKeys())
	}
	if err == nil && decimals {
		in.leaves = slices.DeleteFunc(slices.Clone(in.leaves), (*node).isText)
		err = (&pass{ctx: ctx}).checkValues(in)
	}
	return refusal(table, err)
}

// checkDecodable judges each chunk's compression and encodings.
func (in *input) checkDecodable() error {
	for _, leaf := range in.leaves {
		for group := range in.groups {
			if err := column.CheckReadable(in.chunk(group, leaf)); err != nil {
				return fmt.Errorf("column %q cannot be read, since %w; write the file again with Snappy or Zstandard", leaf.path, err)
			}
		}
		// A writer encodes all of a column's levels alike, so the first row tells.
		if len(in.groups) > 0 && mayHaveBitPackedLevels(leaf, in.chunk(0, leaf)) {
			if err := (&cursor{leaf: leaf, reader: new(column.Reader)}).read(in, new(column.Vector), 1); err != nil {
				return err
			}
		}
	}
	return nil
}

func mayHaveBitPackedLevels(leaf *node, chunk *footer.ColumnMetaData) bool {
	// Java's writers list that encoding for every flat column, whose one kind of level is then in RLE.
	isExplained := leaf.maxRepetition == 0 && leaf.Type.V != footer.Boolean && slices.Contains(chunk.Encoding, footer.RLE)
	return leaf.maxDefinition > 0 && !isExplained && slices.Contains(chunk.Encoding, footer.BitPacked)
}

// checkMapKeys fails for the maps of older releases of Presto, Trino and Athena.
func (in *input) checkMapKeys() (err error) {
	for _, c := range in.columns {
		c.walk(func(p *part) {
			if p.isKey() && p.node.repetition() != footer.Required {
				err = fmt.Errorf(`pyarrow cannot open it, since the keys of its map %q are not declared as required; "tamp put" converts such a file`, p.parent.path())
			}
		})
	}
	return err
}

// checkWidths returns a [worker.ErrUnfit] if an integer of 8 or 16 bits is stored with others above those.
func (p *pass) checkWidths(in *input) error {
	asStored := pass{ctx: p.ctx, progress: p.progress, uncut: true}
	for _, leaf := range in.leaves {
		if leaf.stored.Bits == 0 {
			continue
		}
		found := false
		if err := asStored.visit(in, leaf, func(v *column.Vector) { found = found || leaf.stored.Cut(v.Numbers) }); err != nil {
			return err
		}
		if found {
			return unfit("its column %q stores a number that %s cannot hold", leaf.path, leaf.part.field().ArrowName())
		}
	}
	return nil
}
