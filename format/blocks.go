package format

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/quarrystone/tamp/format/internal/merging"
)

// An InputOpener is a Codec whose readers can save a merge work. It checks every part of a file that it reads.
type InputOpener interface {
	Codec
	// NewInputReader is NewReader for a merge that needs only a range of keys, and may give rows before and after it.
	// The reader may be a [BlockReader]. Unless the range is open, the error may be [ErrCannotSeek].
	NewInputReader(file io.ReaderAt, size int64, keys KeyRange) (Reader, error)
}

// A Prefetcher is a file that needs fewer requests if it knows what will be read. The file that a [Codec] is given may be one.
type Prefetcher interface {
	// WillRead says that the bytes from start up to end will be read in order.
	WillRead(start, end int64)
}

// A Block describes rows that a file stores together, as their writer saw them.
type Block = merging.Block

// A StoredBlock is a block as its file has it.
type StoredBlock struct {
	Bytes []byte
	// Origin is for a reader to tell its own format's writer about the block.
	Origin any
}

// A BlockReader lets a merge copy the blocks that no other input reaches. Its methods are called only between blocks.
type BlockReader interface {
	// BatchReader's batches never span blocks.
	BatchReader
	// PeekBlock describes the block that Next would begin, or returns nil at the end. The result lasts until the next call.
	PeekBlock() (*Block, error)
	// StoredBlock reads that block, and compares it with its checksum. The bytes last until the reader's next call.
	StoredBlock() (StoredBlock, error)
	// SkipBlock moves past that block.
	SkipBlock()
}

// A BlockWriter describes each of its blocks for a [BlockReader], and takes the blocks of one.
type BlockWriter interface {
	Writer
	// AddRows is Add for some rows whose digests and shared prefixes are known.
	AddRows(rows []*Entry) error
	// AddBlock appends a block, or declines one that does not suit the file. Its rows are then added one by one.
	AddBlock(block *Block, stored StoredBlock) (added bool, err error)
}

// Copying is quicker than one connection to a distant store. So a job that has copied this many more blocks than it has decoded
// would leave its core idle for most of the time.
const copiesToShareCore = 32

// copyOrDecode deals with a winner that stands before a block. Either it copies the block and moves on, or it reads the first row.
//
// It goes by the other runs' next keys, and not by their blocks' ranges. A file's late rows all sort into its first block,
// whose range so spans every older file, though each of those rows reaches just one of their blocks.
func (m *merge) copyOrDecode(tree *tournament) error {
	c, copied := tree.winner(), false
	if m.rule.Fate(tree.repeats(), false) == merging.Kept && tree.othersFollow(c.block.Last) && c.laterFilesFollow(c.block.Last) &&
		m.ledger.MayCopy(c.block, &c.deleted) {
		stored, err := storedBlock(c.blocks)
		if err != nil {
			return c.in.blame(err)
		}
		if copied, err = m.copyTo.addBlock(c.block, stored); err != nil {
			return err
		}
	}
	if !copied {
		m.copiesAhead--
		if err := c.decodeBlock(); err != nil {
			return c.in.blame(err)
		}
		return nil
	}
	if err := c.passBlock(); err != nil {
		return c.in.blame(err)
	}
	if m.copiesAhead++; m.copiesAhead == copiesToShareCore {
		m.task.ShareCore()
	}
	tree.rebase()
	if err := c.next(); err != nil {
		return err
	}
	tree.replay()
	return nil
}

func storedBlock(from BlockReader) (_ StoredBlock, err error) {
	defer survive(&err)
	return from.StoredBlock()
}

func (c *cursor) laterFilesFollow(key []byte) bool {
	return len(c.files) == 0 || bytes.Compare(c.files[0].MinKey, key) > 0
}

// decodeBlock reads the rows for which the block's first key has stood in.
func (c *cursor) decodeBlock() (err error) {
	defer survive(&err)
	c.leftInBlock, c.block = c.block.Rows, nil
	c.holdKey(c.lastKey)
	if err := c.readBatch(); err != nil {
		return fmt.Errorf("reading row %d: %w", c.rows+1, err)
	}
	if len(c.ahead) == 0 || !bytes.Equal(c.ahead[0].Key, c.lastKey) {
		return errWrongDescription
	}
	c.ahead[0].follows = false
	if err := c.checkOrder(1); err != nil {
		return err
	}
	return c.count()
}

// passBlock counts the rows of a block that was copied, and moves to its last.
func (c *cursor) passBlock() (err error) {
	defer survive(&err)
	block := c.block
	if bytes.Compare(block.Last, block.First) < 0 || len(block.Last) > MaxKeyBytes {
		return fmt.Errorf("the block at row %d ends with a key that is out of order or too long", c.rows+1)
	}
	c.block, c.rows, c.digest = nil, c.rows+block.Rows, c.digest+block.Digest
	c.holdKey(block.Last)
	if merging.SpotCheck() {
		return checkBlock(c.reader, block)
	}
	c.blocks.SkipBlock()
	return nil
}

var errWrongDescription = errors.New("a block's rows are not those that its description gives")

// checkBlock decodes a reader's next block, and compares it with its description.
func checkBlock(from BatchReader, block *Block) error {
	batch := batchPool.Get().(*Batch)
	defer batch.release()
	var found merging.Sum
	var held []byte
	for last := block.First; found.Rows < block.Rows; last = held {
		if err := batch.fill(from); err != nil {
			return fmt.Errorf("reading a block: %w", err)
		}
		for i := range batch.Rows {
			e := &batch.Rows[i]
			_, order := e.compareWith(last, i > 0)
			if order < 0 || found.Rows == 0 && order != 0 || found.Rows > 0 && order == 0 && !block.Repeats {
				return errWrongDescription
			}
			last = e.Key
			found.Add(e.sum(e.Hash()))
		}
		held = append(held[:0], last...)
	}
	if found != block.Sum || !bytes.Equal(held, block.Last) {
		return errWrongDescription
	}
	return nil
}
