package chain

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A link and a manifest are each stored as:
//
//	magic (8 bytes), version (4), the header's length (4), the header, the CRC-32 of all that (4)
//	the body
//	the SHA-256 of all the above (32), which is the object's hash
//
// Numbers are big-endian. A link's body is a zstd frame of its entries, each after its length as a varint. A manifest has none.
const (
	linkMagic     = "TAMPLINK"
	manifestMagic = "TAMPMANI"
	formatVersion = 1

	headerStart = 16
	// maxLinkHeaderBytes is what a reader of a link's header alone asks for.
	maxLinkHeaderBytes = 64 << 10
	// MaxLinkBytes bounds the entries of one link, before compression.
	MaxLinkBytes = 1 << 30
	// windowBytes is how far back the compressor looks. An encoder holds twice this.
	windowBytes = 1 << 20
)

// ErrNewer means that a later release wrote an object. It is not damage.
var ErrNewer = errors.New("a newer release wrote it: upgrade this program")

var (
	errCutShort = errors.New("it is cut short")
	errChecksum = errors.New("it does not match its checksum")
)

// Each fails only for bad options, and starts no goroutine for EncodeAll and DecodeAll.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(windowBytes))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxLinkBytes))
		return d
	})
)

func frame(magic string, header, plainBody []byte) (object, hash []byte) {
	return frameAs(formatVersion, magic, header, plainBody)
}

func frameAs(version uint32, magic string, header, plainBody []byte) (object, hash []byte) {
	b := binary.BigEndian.AppendUint32([]byte(magic), version)
	b = append(binary.BigEndian.AppendUint32(b, uint32(len(header))), header...)
	b = binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
	if len(plainBody) > 0 {
		// The encoder would grow it in small steps.
		b = encoder().EncodeAll(plainBody, slices.Grow(b, encoder().MaxEncodedSize(len(plainBody))+sha256.Size))
	}
	sum := sha256.Sum256(b)
	return append(b, sum[:]...), sum[:]
}

// headerOf needs only the start of an object.
func headerOf(magic string, object []byte) (header, rest []byte, err error) {
	if len(object) < headerStart {
		return nil, nil, errCutShort
	}
	if string(object[:len(magic)]) != magic {
		return nil, nil, errors.New("it does not start with " + magic)
	}
	end := headerStart + uint64(binary.BigEndian.Uint32(object[headerStart-4:]))
	switch {
	case uint64(len(object)) < end+4:
		return nil, nil, errCutShort
	case crc32.ChecksumIEEE(object[:end]) != binary.BigEndian.Uint32(object[end:]):
		return nil, nil, errChecksum
	case binary.BigEndian.Uint32(object[len(magic):]) > formatVersion:
		return nil, nil, ErrNewer
	}
	return object[headerStart:end], object[end+4:], nil
}

// unframe leaves the body compressed.
func unframe(magic string, object []byte) (header, body, hash []byte, err error) {
	header, rest, err := headerOf(magic, object)
	if err != nil {
		return nil, nil, nil, err
	}
	if len(rest) < sha256.Size {
		return nil, nil, nil, errCutShort
	}
	sum := sha256.Sum256(object[:len(object)-sha256.Size])
	if !bytes.HasSuffix(object, sum[:]) {
		return nil, nil, nil, errChecksum
	}
	return header, rest[:len(rest)-sha256.Size], sum[:], nil
}

func joinEntries(entries [][]byte) []byte {
	size := 0
	for _, entry := range entries {
		size += binary.MaxVarintLen32 + len(entry)
	}
	b := make([]byte, 0, size)
	for _, entry := range entries {
		b = append(binary.AppendUvarint(b, uint64(len(entry))), entry...)
	}
	return b
}

func splitEntries(body []byte) (entries [][]byte, err error) {
	plain, err := decoder().DecodeAll(body, nil)
	for err == nil && len(plain) > 0 {
		size, n := binary.Uvarint(plain)
		if n <= 0 || size > uint64(len(plain)-n) {
			return nil, errCutShort
		}
		entries, plain = append(entries, plain[n:][:size:size]), plain[n:][size:]
	}
	return entries, err
}
