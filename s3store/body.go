package s3store

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"hash"
	"hash/crc32"
	"io"
	"sync"
)

// A payload is the bytes of one PUT, which can be read any number of times, and their CRC32C.
type payload struct {
	*io.SectionReader
	crc uint32
}

func sectionOf(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

// fromStart returns a reader of a section that leaves the section's own position alone.
func fromStart(section *io.SectionReader) io.Reader {
	return io.NewSectionReader(section, 0, section.Size())
}

var hashBuffers = sync.Pool{New: func() any { return new([32 << 10]byte) }}

// feed gives a hash all of a section, and fails if its source ends early.
func feed(h hash.Hash, section *io.SectionReader) error {
	buffer := hashBuffers.Get().(*[32 << 10]byte)
	defer hashBuffers.Put(buffer)
	n, err := io.CopyBuffer(h, fromStart(section), buffer[:])
	if err == nil && n < section.Size() {
		return io.ErrUnexpectedEOF
	}
	return err
}

func newPayload(section *io.SectionReader) (payload, error) {
	sum := crc32.New(castagnoli)
	err := feed(sum, section)
	return payload{section, sum.Sum32()}, err
}

func encodeMD5(section *io.SectionReader) (string, error) {
	sum := md5.New()
	err := feed(sum, section)
	return base64.StdEncoding.EncodeToString(sum.Sum(nil)), err
}

// joinCRCs returns the CRC32C of two pieces in a row, from that of each and the second's length.
// A CRC is a remainder of polynomials over two elements, and each byte that follows multiplies it by x to the 8th.
func joinCRCs(first, second uint32, secondBytes int64) uint32 {
	const xToThe8th = 1 << (31 - 8) // The highest bit is the constant term.
	for factor := uint32(xToThe8th); secondBytes > 0; secondBytes /= 2 {
		if secondBytes%2 == 1 {
			first = multiplyCRCs(first, factor)
		}
		factor = multiplyCRCs(factor, factor)
	}
	return first ^ second
}

func multiplyCRCs(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b * (a >> 31)
		b = b>>1 ^ crc32.Castagnoli*(b&1)
	}
	return product
}

// A borrowedBody is a caller's body, which is theirs again once Put returns. An http.Transport may go on reading
// the body of a request that has failed, so it is cut off then.
type borrowedBody struct {
	mu sync.RWMutex
	// source is nil once it has been given back.
	source io.ReaderAt
}

func (b *borrowedBody) ReadAt(p []byte, offset int64) (int, error) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if b.source == nil {
		return 0, errors.New("the write has ended")
	}
	return b.source.ReadAt(p, offset)
}

func (b *borrowedBody) giveBack() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.source = nil
}
