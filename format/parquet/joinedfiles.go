package parquet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// A file's indexes and footer end within this many bytes of its last page.
const maxIndexAndFooterBytes = 16 << 20

const maxFootersTried = 16

// checkNotJoined refuses files that were joined end to end. If they have one layout, the last one's footer fits the first one's pages,
// and the other rows would be lost with no error.
func (in *input) checkNotJoined() error {
	var end int64
	for _, group := range in.groups {
		for i := range group.Columns {
			extent := column.ExtentOf(&group.Columns[i].MetaData)
			end = max(end, extent.Offset+extent.Length)
		}
	}
	if in.size < 2*end {
		return nil
	}
	rest := make([]byte, min(in.size-end, maxIndexAndFooterBytes))
	if err := column.ReadAt(in.data, rest, end); err != nil {
		return err
	}
	// A column's bounds may have these bytes too, or a whole small file.
	at := end
	pieces := bytes.SplitAfterN(rest, []byte(magic), maxFootersTried+1)
	for _, piece := range pieces[:len(pieces)-1] {
		if at += int64(len(piece)); at < in.size && in.hasTwinEndingAt(at, piece) {
			return errors.New("it is several Parquet files joined end to end; give each by itself")
		}
	}
	return nil
}

// hasTwinEndingAt is given the bytes before an offset. It reports whether they end a footer with this file's rows and columns.
func (in *input) hasTwinEndingAt(offset int64, before []byte) bool {
	if len(before) < trailerBytes || binary.LittleEndian.Uint32(before[len(before)-trailerBytes:]) > maxIndexAndFooterBytes {
		return false
	}
	other, err := openInput(in.data, offset, nil)
	return err == nil && other.rows == in.rows && slices.EqualFunc(other.leaves, in.leaves, func(a, b *node) bool { return a.path == b.path })
}
