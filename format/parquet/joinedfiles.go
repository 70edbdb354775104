package parquet

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// A writer leaves fewer bytes than this between what a footer describes and the footer.
const maxUndescribedBytes = 16 << 20

// A file opens with the magic word and its first page's type. This much tells a page from a footer.
const openingBytes = int64(len(magic) + 3)

// checkNotJoined refuses files that were joined end to end. If they start with one layout, the last one's footer fits the first one's pages,
// and the other rows would be lost with no error.
//
// They are joined if, after all that the footer describes, a file ends and another opens that has room for it all again.
func (in *input) checkNotJoined() error {
	described := in.describedBytes()
	if described > in.size/2 {
		return nil
	}
	var trailer [trailerBytes]byte
	if err := column.ReadAt(in.data, trailer[:], in.size-int64(trailerBytes)); err != nil {
		return err
	}
	lastStart := in.size - int64(trailerBytes) - int64(binary.LittleEndian.Uint32(trailer[:])) - described
	if lastStart <= described {
		return nil
	}
	from := max(described, lastStart-maxUndescribedBytes)
	opening, spare := make([]byte, openingBytes), make([]byte, lastStart+openingBytes-from)
	if err := column.ReadAt(in.data, opening, 0); err != nil {
		return err
	}
	if err := column.ReadAt(in.data, spare, from); err != nil {
		return err
	}
	start := max(bytes.LastIndex(spare, opening), 0)
	if seam := bytes.LastIndex(spare[:start], []byte(magic)); seam >= 0 {
		if _, err := readFooter(in.data, from+int64(seam+len(magic))); err == nil {
			return errors.New("it is several Parquet files joined end to end; give each by itself")
		}
	}
	return nil
}

// describedBytes returns where the last page, index or filter that the footer names ends.
func (in *input) describedBytes() (end int64) {
	for _, group := range in.groups {
		for i := range group.Columns {
			chunk := &group.Columns[i]
			pages := column.ExtentOf(&chunk.MetaData)
			end = max(end, pages.Offset+pages.Length,
				chunk.ColumnIndexOffset+int64(chunk.ColumnIndexLength),
				chunk.OffsetIndexOffset+int64(chunk.OffsetIndexLength),
				chunk.MetaData.BloomFilterOffset+int64(chunk.MetaData.BloomFilterLength))
		}
	}
	return end
}
