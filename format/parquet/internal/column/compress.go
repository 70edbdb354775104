package column

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	footer "github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

// The options are constants that the library accepts, so making a coder cannot fail.
var (
	zstdEncoders = sync.Pool{New: func() any {
		// The fastest level skips Huffman coding where it finds no matches, which would leave random hex digits as they are.
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
			zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithZeroFrames(true), zstd.WithWindowSize(1<<20))
		return encoder
	}}
	zstdDecoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
		return decoder
	}}
	gzipWriters   = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}
	brotliWriters = sync.Pool{New: func() any { return brotli.NewWriter(nil) }}
)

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
		encoder := zstdEncoders.Get().(*zstd.Encoder)
		defer zstdEncoders.Put(encoder)
		*buffer = encoder.EncodeAll(page, (*buffer)[:0])
		return *buffer, nil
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

const (
	// A quick frame serves unless a search saves more than this part.
	leastSaving = 0.03
	// So many pages then go without a search. That doubles each time that one is tried in vain.
	leastQuickPages, maxQuickPages = 8, 32
	leastQuickBytes                = 4 << 10
)

// A habit is how a column's pages are being compressed with Zstandard.
type habit struct {
	// quickPages was the last number of pages to go without a search, and left of those are still to come.
	// While left is below 0, it counts pages that get only a search.
	quickPages, left int
	// These are of the last page that was tried both ways: whether its quick frame had Huffman codes, and its share of the page's size.
	coded bool
	ratio float64
}

// compress returns a frame, which is in *buffer.
func (h *habit) compress(buffer *[]byte, page []byte, r records) ([]byte, error) {
	if h.left < 0 || len(page) < leastQuickBytes {
		h.left += One(h.left < 0)
		return compress(footer.Zstd, buffer, page)
	}
	if h.left > 0 {
		h.left--
		// Another ratio means that the values have changed their nature.
		if quick, _ := quickFrame(buffer, page, r, h.coded); math.Abs(float64(len(quick))/float64(len(page))/h.ratio-1) < 0.1 {
			return quick, nil
		}
	}
	other := borrow()
	defer giveBack(other)
	quick, coded := quickFrame(other, page, r, true)
	searched, err := compress(footer.Zstd, buffer, page)
	h.quickPages = min(max(2*h.quickPages, leastQuickPages), maxQuickPages) * One(float64(len(searched)) > (1-leastSaving)*float64(len(quick)))
	h.left, h.coded, h.ratio = h.quickPages, coded, float64(len(quick))/float64(len(page))
	if h.quickPages == 0 {
		h.left = -maxQuickPages
	}
	if len(quick) < len(searched) {
		return append(searched[:0], quick...), err
	}
	return searched, err
}
