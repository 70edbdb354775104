package logstore

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/wire"
)

const (
	pageBytes = 4096
	// A larger buffer, as after a replica's recovery, is not kept for the next write.
	maxKeptBufferBytes = 8 << 20
)

// A recordWriter appends records to a segment in whole pages, so that they can bypass the page cache. The log is
// read only at boot, and caching it costs a copy and a fresh page for every page written.
//
// A record starts where the last one ended, so their shared page is written again with the same bytes in its first
// part, as the page cache would write it.
type recordWriter struct {
	buffer []byte
	// lastPage starts with what the segment's last, partial page holds.
	lastPage [pageBytes]byte
}

// write writes and syncs a record at the end of a segment, and returns its size. The segment's
// earlier records must have come through this writer, with none for another segment in between.
func (w *recordWriter) write(file vfs.File, s *wire.Segment, record *wire.LogRecord) (size uint64, err error) {
	start := int(s.Bytes % pageBytes)
	end := start + recordHeadBytes + record.SizeVT()
	length := (end + pageBytes - 1) / pageBytes * pageBytes
	buffer := w.buffer
	if length > len(buffer) {
		buffer = alignedBuffer(length + length/4)
	}
	if len(buffer) <= maxKeptBufferBytes {
		w.buffer = buffer
	}
	pages := buffer[:length]
	copy(pages, w.lastPage[:start])
	if err := encodeRecord(pages[start:end], s.Salt, s.Bytes, record); err != nil {
		return 0, err
	}
	clear(pages[end:])
	copy(w.lastPage[:], pages[end-end%pageBytes:end])
	if _, err := file.WriteAt(pages, int64(s.Bytes)-int64(start)); err != nil {
		return 0, err
	}
	return uint64(end - start), file.SyncData()
}

// alignedBuffer returns zeros that start on a page.
func alignedBuffer(size int) []byte {
	b := make([]byte, size+pageBytes)
	skip := -uintptr(unsafe.Pointer(&b[0])) % pageBytes //nolint:gosec // Only the address is read.
	return b[skip:][:size]
}
