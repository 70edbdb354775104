package pebblelog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes any bad chunk in the last block of its newest write-ahead log for a torn write, and drops the rest in
// silence. Level 0 synced each record before it wrote the next. So a bad chunk is damage if a record begins after it,
// or if the trailer follows that a clean stop leaves. Numbers are little-endian.
//
//	chunk:   checksum uint32, length uint16, kind uint8, log number uint32, for a kind above 8 an offset uint64, payload
//	trailer: the head of a chunk of kind 5, with no checksum, no length and the next log's number
const (
	walBlockBytes                  = 32 << 10
	walHeadBytes, walLongHeadBytes = 11, 19

	// The kinds are a whole record, and its first, middle and last part, with the short head and then with the long one.
	walWhole, walFirst, walLongWhole, walLongFirst, walLongLast = 5, 6, 9, 10, 12
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checkNewestWAL is given the names in a Pebble store's folder.
func checkNewestWAL(fs vfs.FS, dir string, names []string) error {
	var newest uint64
	var path string
	for _, name := range names {
		digits, isWAL := strings.CutSuffix(name, ".log")
		if number, err := strconv.ParseUint(digits, 10, 64); isWAL && err == nil && number > newest {
			newest, path = number, fs.PathJoin(dir, name)
		}
	}
	if path == "" {
		return nil
	}
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	log := oldWAL{data, uint32(newest)}
	end := log.soundBytes()
	if log.isTrailer(end) {
		return nil
	}
	for offset := end + 1; offset < len(data); offset++ {
		if log.beginsRecord(offset) || log.isTrailer(offset) {
			return fmt.Errorf("read %s: %w", path, corrupt("the record at byte %d was synced, and is now damaged", end))
		}
	}
	return nil
}

type oldWAL struct {
	data   []byte
	number uint32
}

// soundBytes returns where the first chunk that is not good begins.
func (w oldWAL) soundBytes() (offset int) {
	for {
		kind, size := w.chunkAt(offset)
		if kind == 0 {
			return offset
		}
		offset += size
		if left := walBlockBytes - offset%walBlockBytes; left < headBytes(kind) {
			offset += left // The block is padded.
		}
	}
}

func headBytes(kind byte) int {
	if kind < walLongWhole {
		return walHeadBytes
	}
	return walLongHeadBytes
}

// chunkAt returns the kind 0 unless a good chunk of this log is there. A file that was reused also has an earlier log's.
func (w oldWAL) chunkAt(offset int) (kind byte, size int) {
	if offset+walHeadBytes > len(w.data) {
		return 0, 0
	}
	chunk := w.data[offset:]
	kind = chunk[6]
	size = headBytes(kind) + int(binary.LittleEndian.Uint16(chunk[4:]))
	if kind < walWhole || kind > walLongLast || binary.LittleEndian.Uint32(chunk[7:]) != w.number || size > len(chunk) {
		return 0, 0
	}
	// Pebble stores the checksum masked in this way.
	if sum := crc32.Checksum(chunk[6:size], castagnoli); (sum>>15|sum<<17)+0xa282ead8 != binary.LittleEndian.Uint32(chunk) {
		return 0, 0
	}
	return kind, size
}

func (w oldWAL) beginsRecord(offset int) bool {
	kind, _ := w.chunkAt(offset)
	return kind == walWhole || kind == walFirst || kind == walLongWhole || kind == walLongFirst
}

func (w oldWAL) isTrailer(offset int) bool {
	return offset+walHeadBytes <= len(w.data) && [7]byte(w.data[offset:]) == [7]byte{6: walWhole} &&
		binary.LittleEndian.Uint32(w.data[offset+7:]) == w.number+1
}
