package parquet

import (
	"io"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// InspectStored returns the row count and the key range of a file that a table has had. Unlike [Inspect], it does not
// ask whether the table would take the file today.
func InspectStored(table *tampv1.TableSpec, file io.ReaderAt, size int64) (_ *tampv1.File, err error) {
	defer survive(&err)
	c, err := newCodec(table)
	if err != nil {
		return nil, err
	}
	in, err := openInput(file, size, nil)
	if err != nil {
		return nil, err
	}
	return c.readKeys(in)
}
