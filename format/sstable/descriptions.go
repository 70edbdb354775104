package sstable

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/internal/prefix"
)

// descriptionsName is a meta block that this package adds to each file of several data blocks, and that engines ignore.
// For each entry of the index, it has what a merge needs to copy that block without decoding it:
//
//	uvarint  rows, tombstones, 1 if a key repeats or else 0, bytes before compression, earlierRows
//	uvarint  how many bytes the first key shares with the previous block's last, and how many follow; then those bytes
//	8 bytes  the sum of the rows' hashes
//	4 bytes  the checksum from the block's trailer
const descriptionsName = "tamp.blocks.1"

// A description is of one data block. Its last key and trailer are in the index.
type description struct {
	format.Block
	plainBytes uint64
	// earlierRows is how far the first row's sequence number is below firstOfKey, if it repeats the previous block's last key.
	earlierRows uint64
	lastTrailer uint64
}

func (d *description) appendTo(to, previousLast []byte) []byte {
	shared, repeats := prefix.Shared(previousLast, d.First), uint64(0)
	if d.Repeats {
		repeats = 1
	}
	for _, n := range [...]uint64{d.Rows, d.Tombstones, repeats, d.plainBytes, d.earlierRows, uint64(shared), uint64(len(d.First) - shared)} {
		to = binary.AppendUvarint(to, n)
	}
	to = append(to, d.First[shared:]...)
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(to, d.Digest), d.Checksum)
}

var errMalformedDescriptions = errors.New("the descriptions of its blocks do not match its index")

// decode replaces d by the next description, and returns the bytes after it. It leaves d.Last for the caller.
func (d *description) decode(from []byte) (rest []byte, err error) {
	var repeats, shared, own uint64
	for _, field := range [...]*uint64{&d.Rows, &d.Tombstones, &repeats, &d.plainBytes, &d.earlierRows, &shared, &own} {
		var n int
		if *field, n = binary.Uvarint(from); n <= 0 {
			return nil, errMalformedDescriptions
		}
		from = from[n:]
	}
	const sumBytes = 8 + 4
	if d.Rows == 0 || d.Rows > d.plainBytes || d.earlierRows >= firstOfKey || shared > uint64(len(d.Last)) || own > uint64(len(from)) || uint64(len(from))-own < sumBytes {
		return nil, errMalformedDescriptions
	}
	d.First, d.Repeats = append(append(d.First[:0], d.Last[:shared]...), from[:own]...), repeats != 0
	d.Digest, d.Checksum = binary.LittleEndian.Uint64(from[own:]), binary.LittleEndian.Uint32(from[own+8:])
	return from[own+sumBytes:], nil
}

// A blockReader is a rowReader of a file that has descriptions, through which it walks together with the index.
type blockReader struct {
	*rowReader
	index        blockEntries
	descriptions []byte
	// current describes the block at handle. The next block must begin at end.
	current description
	handle  block.Handle
	end     uint64
}

func newBlockReader(rows *rowReader) (*blockReader, error) {
	r, t := &blockReader{rowReader: rows}, rows.table
	index, err := t.readBlock(t.index, rows.buffer)
	if err != nil {
		return nil, err
	}
	if err := r.index.reset(bytes.Clone(index)); err != nil {
		return nil, err
	}
	descriptions, err := t.readBlock(t.descriptions, rows.buffer)
	if err != nil {
		return nil, err
	}
	r.descriptions = bytes.Clone(descriptions)
	return r, t.keep(len(index) + len(descriptions))
}

func (r *blockReader) PeekBlock() (*format.Block, error) {
	if r.entries.more() {
		return nil, errors.New("a block has more rows than its description gives")
	}
	if len(r.blocks) == 0 {
		return nil, nil
	}
	for r.end == 0 || r.handle != r.blocks[0] {
		if err := r.describeNext(); err != nil {
			return nil, err
		}
	}
	return &r.current.Block, nil
}

func (r *blockReader) describeNext() (err error) {
	var last []byte
	if last, r.handle, err = r.table.nextHandle(&r.index, r.handle); err != nil {
		return err
	}
	if r.descriptions, err = r.current.decode(r.descriptions); err != nil {
		return err
	}
	// A gap would be a block that the index has lost.
	if r.handle.Offset != r.end || r.index.more() != (len(r.descriptions) > 0) {
		return errMalformedDescriptions
	}
	r.end += r.handle.Length + block.TrailerLen
	r.current.Last, r.current.lastTrailer = append(r.current.Last[:0], last...), binary.LittleEndian.Uint64(r.index.key[len(last):])
	return nil
}

// StoredBlock returns the block with its trailer.
func (r *blockReader) StoredBlock() (format.StoredBlock, error) {
	stored, err := r.nextStored()
	if err == nil && checksumOf(stored) != r.current.Checksum {
		err = errors.New("a block does not have the checksum that its description gives")
	}
	return format.StoredBlock{Bytes: stored, Origin: r}, err
}

func checksumOf(stored []byte) uint32 { return binary.LittleEndian.Uint32(stored[len(stored)-4:]) }
