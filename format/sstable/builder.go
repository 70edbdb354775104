package sstable

import (
	"encoding/binary"
	"slices"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/internal/prefix"
)

// A blockBuilder makes what blockEntries reads.
type blockBuilder struct {
	bytes, restarts []byte
	// lastKey has no trailer. It outlasts the block.
	lastKey                  []byte
	perRestart, untilRestart int
	lastTrailerAt            int
}

func (b *blockBuilder) start(entriesPerRestart int) {
	b.bytes, b.restarts, b.perRestart, b.untilRestart = b.bytes[:0], b.restarts[:0], entriesPerRestart, 0
}

// add appends an entry whose stored key is key and then trailerLength bytes of trailer: all eight, or none.
func (b *blockBuilder) add(key []byte, trailerLength int, trailer uint64, value []byte) {
	shared := prefix.Shared(b.lastKey, key)
	b.put(key, shared, trailerLength, trailer, value)
	b.setLastKey(key, shared)
}

func (b *blockBuilder) setLastKey(key []byte, shared int) {
	b.lastKey = append(b.lastKey[:shared], key[shared:]...)
}

// put is add for a key that is known to share a prefix with the last. It leaves lastKey to the caller.
func (b *blockBuilder) put(key []byte, shared, trailerLength int, trailer uint64, value []byte) {
	at := len(b.bytes)
	if b.untilRestart == 0 {
		b.restarts, b.untilRestart, shared = binary.LittleEndian.AppendUint32(b.restarts, uint32(at)), b.perRestart, 0
	}
	b.untilRestart--
	own := key[shared:]

	// The spare bytes are for the end of a block with one large row, which would otherwise be copied.
	out := slices.Grow(b.bytes, 3*binary.MaxVarintLen32+len(own)+trailerBytes+len(value)+32)
	out = out[:cap(out)]
	if shared|(len(own)+trailerLength)|len(value) < 0x80 {
		out[at], out[at+1], out[at+2] = byte(shared), byte(len(own)+trailerLength), byte(len(value))
		at += 3
	} else {
		at += binary.PutUvarint(out[at:], uint64(shared))
		at += binary.PutUvarint(out[at:], uint64(len(own)+trailerLength))
		at += binary.PutUvarint(out[at:], uint64(len(value)))
	}
	at += copy(out[at:], own)
	binary.LittleEndian.PutUint64(out[at:], trailer)
	b.lastTrailerAt, at = at, at+trailerLength
	at += copy(out[at:], value)
	b.bytes = out[:at]
}

// putSmall is put for a plain value, if that and the key's own bytes are so short that no call is needed to copy them.
func (b *blockBuilder) putSmall(row *format.Entry) (isSmall bool) {
	const most = 16
	at, own, value := len(b.bytes), row.Key[row.Shared:], row.Value
	if b.untilRestart == 0 || row.Shared >= 0x80 || len(own) > most || len(value) > most || min(cap(own), cap(value)) < most || cap(b.bytes)-at < 4*most {
		return false
	}
	out, trailerAt := (*[4 * most]byte)(b.bytes[at:at+4*most]), 3+len(own)
	out[0], out[1], out[2] = byte(row.Shared), byte(len(own)+trailerBytes), byte(len(value))
	*(*[most]byte)(out[3:]) = [most]byte(own[:most])
	binary.LittleEndian.PutUint64(out[trailerAt:], kindSet)
	*(*[most]byte)(out[trailerAt+trailerBytes:]) = [most]byte(value[:most])
	b.bytes, b.lastTrailerAt = b.bytes[:at+trailerAt+trailerBytes+len(value)], at+trailerAt
	b.untilRestart--
	return true
}

func (b *blockBuilder) setLastTrailer(trailer uint64) {
	binary.LittleEndian.PutUint64(b.bytes[b.lastTrailerAt:], trailer)
}

// finish returns the block, which lasts until the next start.
func (b *blockBuilder) finish() []byte {
	if len(b.restarts) == 0 {
		b.restarts = binary.LittleEndian.AppendUint32(b.restarts, 0)
	}
	b.bytes = binary.LittleEndian.AppendUint32(append(b.bytes, b.restarts...), uint32(len(b.restarts)/4))
	return b.bytes
}
