package smalldb

import (
	"bytes"
	"crypto/md5"
	"encoding/binary"
	"hash/crc32"
)

// A segment is the file NUMBER-MARKER.seg, and is a series of frames. Each is synced before the next is written.
//
//	frame:      the marker (8 bytes), the frame's offset in the file (4), the lengths of its table (4) and of its
//	            objects' bytes (4), the CRC32C of those 20 bytes and the table (4), the table, and the objects' bytes
//	table:      records and tombstones, in any order. The objects' bytes are in the order of their records.
//	record:     'R', the object's size (4), CRC32C (4), time in nanoseconds (8) and MD5 (16), the key's length (2), and the key
//	tombstone:  'T', and the segment (4) and offset (4) of an object's bytes
//
// Numbers are little-endian. The marker is random, so with the offset no object's bytes can pass for a frame.
//
// Beside a sealed segment is NUMBER-MARKER.tables. It has the segment's frames without their objects' bytes, so that a start
// need not read those. It is not synced, and is made again if it is missing or does not match.
const (
	nameFormat    = "%08x-%016x"
	segmentSuffix = ".seg"
	tablesSuffix  = ".tables"

	frameHeaderBytes = 24
	recordBytes      = 35
	tombstoneBytes   = 9
	maxKeyBytes      = 1<<16 - 1
)

var le = binary.LittleEndian

func appendRecord(table []byte, key string, h Header) []byte {
	table = le.AppendUint64(le.AppendUint32(le.AppendUint32(append(table, 'R'), h.Size), h.CRC32C), uint64(h.UnixNano))
	return append(le.AppendUint16(append(table, h.MD5[:]...), uint16(len(key))), key...)
}

func appendTombstone(table []byte, of place) []byte {
	return le.AppendUint32(le.AppendUint32(append(table, 'T'), of.segment), of.offset)
}

// roomOf is what an object takes in its segment.
func roomOf(key string, h Header) int64 { return int64(recordBytes+len(key)) + int64(h.Size) }

// A head is a frame without its objects' bytes.
type head []byte

// finish fills in the header, whose room the table follows.
func (h head) finish(marker uint64, offset, dataBytes int64) {
	le.PutUint64(h, marker)
	le.PutUint32(h[8:], uint32(offset))
	le.PutUint32(h[12:], uint32(len(h)-frameHeaderBytes))
	le.PutUint32(h[16:], uint32(dataBytes))
	le.PutUint32(h[20:], h.sum())
}

func (h head) sum() uint32 {
	return crc32.Update(crc32.Checksum(h[:20], castagnoli), castagnoli, h[frameHeaderBytes:])
}

func (h head) offset() int64 { return int64(le.Uint32(h[8:])) }

// end is the offset after the frame.
func (h head) end() int64 { return h.offset() + int64(len(h)) + int64(le.Uint32(h[16:])) }

// cutHead returns the sound head that b starts with, or nil.
func cutHead(b []byte, marker uint64) head {
	if len(b) < frameHeaderBytes || le.Uint64(b) != marker || int64(le.Uint32(b[12:])) > int64(len(b)-frameHeaderBytes) {
		return nil
	}
	h := head(b[:frameHeaderBytes+int(le.Uint32(b[12:]))])
	if h.sum() != le.Uint32(h[20:]) || !h.each(0, func([]byte, entry) {}, func(place) {}) {
		return nil
	}
	return h
}

// each visits the records and tombstones of a frame of some segment, and reports whether its table is well formed.
func (h head) each(segment uint32, record func(key []byte, e entry), tombstone func(of place)) bool {
	offset := h.offset() + int64(len(h))
	for b := h[frameHeaderBytes:]; len(b) > 0; {
		switch {
		case b[0] == 'T' && len(b) >= tombstoneBytes:
			tombstone(place{le.Uint32(b[1:]), le.Uint32(b[5:])})
			b = b[tombstoneBytes:]
		case b[0] == 'R' && len(b) >= recordBytes && len(b) >= recordBytes+int(le.Uint16(b[33:])):
			header := Header{le.Uint32(b[1:]), le.Uint32(b[5:]), int64(le.Uint64(b[9:])), [md5.Size]byte(b[17:])}
			key := b[recordBytes:][:le.Uint16(b[33:])]
			record(key, entry{header, place{segment, uint32(offset)}})
			b, offset = b[recordBytes+len(key):], offset+int64(header.Size)
		default:
			return false
		}
	}
	return offset == h.end()
}

// parseTables returns the heads in a file of tables, if they are sound and cover a segment of some size.
func parseTables(content []byte, marker uint64, size int64) (heads []head, ok bool) {
	var end int64
	for len(content) > 0 {
		h := cutHead(content, marker)
		if h == nil || h.offset() != end {
			return nil, false
		}
		heads, content, end = append(heads, h), content[len(h):], h.end()
	}
	return heads, end == size
}

// parseSegment returns the heads of a segment's frames, and how many bytes of damage it has stepped over.
//
// So many bytes are known to have been synced. What is wrong at the end, beyond those, is no damage: it was never synced, and so
// never acknowledged. Only the last frame can be torn so, and it counts only if all its objects are whole.
// An object that has rotted since its sync is served as it is, as a file would be, and its checksum shows that.
func parseSegment(content []byte, marker uint64, synced int64) (heads []head, damaged int64) {
	start := le.AppendUint64(nil, marker)
	var end int64
	for at := 0; ; {
		skip := bytes.Index(content[at:], start)
		if skip < 0 {
			break
		}
		at += skip
		h := cutHead(content[at:], marker)
		if h == nil || h.offset() != int64(at) || h.end() > int64(len(content)) {
			at++
			continue
		}
		heads, damaged, end = append(heads, h), damaged+int64(at)-end, h.end()
		at = int(end)
	}
	if end <= synced {
		return heads, damaged + synced - end
	}
	whole := true
	heads[len(heads)-1].each(0, func(_ []byte, e entry) {
		whole = whole && crc32.Checksum(content[e.offset:][:e.Size], castagnoli) == e.CRC32C
	}, func(place) {})
	if !whole {
		heads = heads[:len(heads)-1]
	}
	return heads, damaged
}
