package format

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// readBack requires a finished file to hold the rows that were added to it.
func (w *RunWriter) readBack(out *worker.Output, file *tampv1.File) (err error) {
	defer survive(&err)
	reader, err := openInput(w.codec, out, out.Size(), KeyRange{})
	if err != nil {
		return err
	}
	defer reader.Close()
	found := &tampv1.File{MinKey: file.MinKey, Digest: new(uint64)}
	if blocks, ok := reader.(BlockReader); ok {
		err = w.readBlocksBack(blocks, found)
	} else {
		err = readRowsBack(reader, found)
	}
	if err != nil {
		return err
	}
	return errors.Join(w.copies.End(), CheckFile(file, found))
}

func readRowsBack(reader Reader, found *tampv1.File) error {
	for row := new(Row); ; found.Rows++ {
		if err := reader.Next(row); err == io.EOF { //nolint:errorlint // An EOF that is wrapped means a file cut short.
			return nil
		} else if err != nil {
			return err
		}
		if bytes.Compare(row.Key, found.MaxKey) < 0 {
			return fmt.Errorf("row %d is out of key order", found.Rows+1)
		}
		found.MaxKey = append(found.MaxKey[:0], row.Key...)
		*found.Digest += row.Hash()
	}
}

// readBlocksBack goes by the file's own index. A copied block must have the very bytes that its input had, which shows more than
// decoding it would. The blocks that the writer encoded are decoded if the job is in the sample.
func (w *RunWriter) readBlocksBack(reader BlockReader, found *tampv1.File) error {
	for {
		block, err := reader.PeekBlock()
		if block == nil || err != nil {
			return err
		}
		if order := bytes.Compare(block.First, found.MaxKey); found.Rows > 0 && !w.ledger.AllowsInRun(order) {
			return fmt.Errorf("row %d is out of key order", found.Rows+1)
		}
		if found.Rows == 0 {
			found.MinKey = bytes.Clone(block.First)
		}
		if copied := w.copies.Found(block); !copied && w.readsBack {
			err = checkBlock(reader, block)
		} else {
			_, err = reader.StoredBlock()
			reader.SkipBlock()
		}
		if err != nil {
			return err
		}
		found.MaxKey = append(found.MaxKey[:0], block.Last...)
		found.Rows += block.Rows
		*found.Digest += block.Digest
	}
}
