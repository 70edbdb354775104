package parquet

import (
	"bytes"
	"errors"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// A file's indexes and footer end within this many bytes of its last page.
const maxIndexAndFooterBytes = 16 << 20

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
	// A value in an index may have these bytes too, but follows no footer.
	if seam := bytes.Index(rest, []byte(magic+magic)); seam >= 0 {
		if _, err := readFooter(in.data, end+int64(seam+len(magic))); err == nil {
			return errors.New("it is several Parquet files joined end to end; give each by itself")
		}
	}
	return nil
}
