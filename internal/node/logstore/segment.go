package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/wire"
)

// A segment is a sequence of records, followed by whatever an earlier use left in its file. Numbers are big-endian.
//
//	record: salt uint64, length uint64, checksum uint32, LogRecord [length]byte
//
// The checksum is a CRC-32C of the record's offset, its salt, its length and its payload.
//
// A record is written only once the one before it is synced. So only the last can be torn by a power cut,
// and a bad record is damage if a good one follows it, or if the segment is sealed.
const (
	segmentSuffix   = ".segment"
	saltBytes       = 8
	recordHeadBytes = saltBytes + 8 + 4
	// A write is padded to the end of a page. The kernel would otherwise read the rest of that page from the disk first.
	pageBytes = 4096
)

// encodeRecord returns a record with its padding, in buffer if that is large enough, and its size without.
func encodeRecord(buffer []byte, salt, offset uint64, record *wire.LogRecord) (padded []byte, size uint64, err error) {
	length := record.SizeVT()
	end := recordHeadBytes + length
	padding := int(-(offset + uint64(end)) % pageBytes)
	b := slices.Grow(buffer[:0], end+padding)[:end+padding]
	if _, err := record.MarshalToSizedBufferVT(b[recordHeadBytes:end]); err != nil {
		return nil, 0, err
	}
	clear(b[end:])
	binary.BigEndian.PutUint64(b, salt)
	binary.BigEndian.PutUint64(b[saltBytes:], uint64(length))
	binary.BigEndian.PutUint32(b[recordHeadBytes-4:], recordSum(offset, b[:end]))
	return b, uint64(end), nil
}

func recordSum(offset uint64, record []byte) uint32 {
	sum := crc32.Update(uint32(offset)^uint32(offset>>32), castagnoli, record[:recordHeadBytes-4])
	return crc32.Update(sum, castagnoli, record[recordHeadBytes:])
}

// recordAt returns the payload of the record at an offset, if a good one is there.
func recordAt(data []byte, salt uint64, offset int) (payload []byte, ok bool) {
	rest := data[offset:]
	if len(rest) < recordHeadBytes || binary.BigEndian.Uint64(rest) != salt {
		return nil, false
	}
	length := binary.BigEndian.Uint64(rest[saltBytes:])
	if length > uint64(len(rest)-recordHeadBytes) {
		return nil, false
	}
	record := rest[:recordHeadBytes+length]
	return record[recordHeadBytes:], recordSum(uint64(offset), record) == binary.BigEndian.Uint32(record[recordHeadBytes-4:])
}

// scanSegment visits a segment's records in order, and returns where they end.
func scanSegment(data []byte, s *wire.Segment, visit func(*wire.LogRecord) error) (uint64, error) {
	end := 0
	for !s.Sealed || uint64(end) < s.Bytes {
		payload, ok := recordAt(data, s.Salt, end)
		if !ok {
			break
		}
		record := &wire.LogRecord{}
		if err := record.UnmarshalVT(payload); err != nil {
			return 0, corrupt("the record at byte %d does not decode: %w", end, err)
		}
		if err := visit(record); err != nil {
			return 0, err
		}
		end += recordHeadBytes + len(payload)
	}
	if s.Sealed && uint64(end) != s.Bytes || !s.Sealed && hasRecordAfter(data, s.Salt, end) {
		return 0, corrupt("the record at byte %d was synced, and is now damaged or missing", end)
	}
	return uint64(end), nil
}

// hasRecordAfter looks for the salt, since a bad record's length cannot be trusted.
func hasRecordAfter(data []byte, salt uint64, offset int) bool {
	start := binary.BigEndian.AppendUint64(nil, salt)
	for offset < len(data) {
		skip := bytes.Index(data[offset+1:], start)
		if skip < 0 {
			return false
		}
		offset += 1 + skip
		if _, ok := recordAt(data, salt, offset); ok {
			return true
		}
	}
	return false
}

func segmentName(file uint64) string { return fmt.Sprintf("%06d%s", file, segmentSuffix) }

// A decodedSegment is the result of reading one segment. It can be used again, which saves its buffer.
type decodedSegment struct {
	buffer  []byte
	records []*wire.LogRecord
	bytes   uint64
	err     error
	// lastRecord is the end of the segment's bytes, from the start of its last record. It is part of buffer.
	lastRecord []byte
}

func (d *decodedSegment) read(fs vfs.FS, path string, s *wire.Segment) {
	d.records = d.records[:0]
	d.buffer, d.err = readSegment(fs, path, d.buffer)
	if d.err != nil {
		return
	}
	d.bytes, d.err = scanSegment(d.buffer, s, func(record *wire.LogRecord) error {
		d.records = append(d.records, record)
		return nil
	})
	d.lastRecord = nil
	for rest := d.buffer[:d.bytes]; len(rest) > 0; rest = rest[len(d.lastRecord):] {
		d.lastRecord = rest[:recordHeadBytes+binary.BigEndian.Uint64(rest[saltBytes:])]
	}
}

// readSegment returns a file's bytes, in buffer if that is large enough.
func readSegment(fs vfs.FS, path string, buffer []byte) ([]byte, error) {
	file, err := fs.Open(path, vfs.SequentialReadsOption)
	if errors.Is(err, os.ErrNotExist) {
		return nil, corrupt("%w", err)
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	_, err = io.ReadFull(file, data)
	return data, err
}
