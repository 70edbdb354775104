package column

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	footer "github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"

	"github.com/quarrystone/tamp/format/internal/encoders"
)

// The options are constants that the library accepts, so making a coder cannot fail.
var (
	zstdEncoders, thoroughEncoders = newZstdEncoders(zstd.SpeedFastest, 1<<20), newZstdEncoders(zstd.SpeedBetterCompression, 1<<20)
	usualEncoders, bestEncoders    = newZstdEncoders(zstd.SpeedDefault, 1<<20), newZstdEncoders(zstd.SpeedBestCompression, 1<<20)
	zstdDecoders                   = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
		return decoder
	}}
	gzipWriters   = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}
	brotliWriters = sync.Pool{New: func() any { return brotli.NewWriter(nil) }}
)

func newZstdEncoders(level zstd.EncoderLevel, windowBytes int) *encoders.Pool {
	// The fastest level skips Huffman coding where it finds no matches, which would leave random hex digits as they are.
	return encoders.NewPool(level, windowBytes, zstd.WithAllLitEntropyCompression(true), zstd.WithZeroFrames(true))
}

// encodersOfLevel takes a level as the zstd program counts them. The library has fewer, and its last is left out, since
// that takes 100 MB and up to forty times as long as the one before.
func encodersOfLevel(level int) *encoders.Pool {
	switch zstd.EncoderLevelFromZstd(level) {
	case zstd.SpeedFastest:
		return zstdEncoders
	case zstd.SpeedDefault:
		return usualEncoders
	case zstd.SpeedBetterCompression:
		return thoroughEncoders
	default:
		return bestEncoders
	}
}

func (p *Plan) dictionaryEncoders() *encoders.Pool { return encodersOfLevel(max(p.Level, 1)) }

// mayHold is false if packed certainly has fewer bytes than a large size, for which no room need then be made.
func mayHold(codec footer.CompressionCodec, packed []byte, size int) bool {
	switch {
	// Deflate, which does better than Snappy and LZ4, spends at least 2 bits on 258 bytes.
	case size <= max(1<<20, 1032*len(packed)):
		return true
	case codec == footer.Zstd:
		return size <= len(packed)/4*maxBlockBytes
	case codec == footer.Brotli:
		_, err := io.CopyN(io.Discard, brotli.NewReader(bytes.NewReader(packed)), int64(size))
		return err == nil
	}
	return false
}

// decompress fills page, which has spare capacity, and fails unless packed holds exactly that much.
func decompress(codec footer.CompressionCodec, page, packed []byte) error {
	n, err := decode(codec, page, packed)
	if err != nil {
		return fmt.Errorf("a page is not valid %v: %w", codec, err)
	}
	if n != len(page) {
		return fmt.Errorf("a page has %d bytes, and its header says %d", n, len(page))
	}
	return nil
}

// decode returns the size of what was packed. If that is len(page), it is now in page.
func decode(codec footer.CompressionCodec, page, packed []byte) (int, error) {
	switch codec {
	case footer.Zstd:
		if unframe(page, packed) {
			return len(page), nil
		}
		decoder := zstdDecoders.Get().(*zstd.Decoder)
		defer zstdDecoders.Put(decoder)
		decoded, err := decoder.DecodeAll(packed, page[:0])
		if len(decoded) > 0 && len(decoded) == len(page) && &decoded[0] != &page[0] {
			copy(page, decoded)
		}
		return len(decoded), err
	case footer.Snappy:
		n, err := s2.DecodedLen(packed)
		if err == nil && n == len(page) {
			_, err = s2.Decode(page, packed)
		}
		return n, err
	case footer.Lz4Raw:
		return lz4.UncompressBlock(packed, page)
	case footer.Gzip:
		stream, err := gzip.NewReader(bytes.NewReader(packed))
		if err != nil {
			return 0, err
		}
		return readAll(stream, page)
	case footer.Brotli:
		return readAll(brotli.NewReader(bytes.NewReader(packed)), page)
	default:
		return 0, errors.ErrUnsupported
	}
}

// readAll reads on to the stream's end, where its checksum is.
func readAll(stream io.Reader, page []byte) (int, error) {
	n, err := io.ReadFull(stream, page)
	if err != nil {
		return n, err
	}
	extra, err := io.Copy(io.Discard, io.LimitReader(stream, 1))
	return n + int(extra), err
}

// compress returns a page's stored bytes. They are in *buffer, unless the codec is Uncompressed.
func compress(codec footer.CompressionCodec, buffer *[]byte, page []byte) ([]byte, error) {
	switch codec {
	case footer.Uncompressed:
		return page, nil
	case footer.Zstd:
		return compressZstd(zstdEncoders, buffer, page), nil
	case footer.Snappy:
		return s2.EncodeSnappy(Resize(buffer, s2.MaxEncodedLen(len(page))), page), nil
	case footer.Lz4Raw:
		n, err := lz4.CompressBlock(page, Resize(buffer, lz4.CompressBlockBound(len(page))), nil)
		return (*buffer)[:n], err
	case footer.Gzip:
		return compressStream(&gzipWriters, buffer, page)
	case footer.Brotli:
		return compressStream(&brotliWriters, buffer, page)
	default:
		return nil, fmt.Errorf("compressing with %v: %w", codec, errors.ErrUnsupported)
	}
}

func compressZstd(pool *encoders.Pool, buffer *[]byte, page []byte) []byte {
	*buffer = pool.Compress((*buffer)[:0], page)
	return *buffer
}

func compressStream(writers *sync.Pool, buffer *[]byte, page []byte) ([]byte, error) {
	writer := writers.Get().(interface {
		io.WriteCloser
		Reset(io.Writer)
	})
	defer writers.Put(writer)
	packed := bytes.NewBuffer((*buffer)[:0])
	writer.Reset(packed)
	_, err := writer.Write(page)
	err = errors.Join(err, writer.Close())
	*buffer = packed.Bytes()
	return *buffer, err
}
