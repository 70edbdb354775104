package column

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/bits"
	"sync"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	footer "github.com/parquet-go/parquet-go/format"
)

const (
	// padding is the capacity that buffers have beyond their ends, since decoders load and store whole words.
	padding = 64
	// Most page headers are shorter than this. Those with statistics can be far longer.
	headerGuess = 256
	// These bound what one page may take in memory. They are far above what any writer's defaults make.
	maxPageBytes  = 1 << 30
	maxPageValues = 1 << 27
)

// padded resizes a buffer whose old bytes are no longer wanted, and leaves padding after it.
func padded(buffer *[]byte, n int) []byte {
	if cap(*buffer) < n+padding {
		// The next page is often a little larger.
		*buffer = make([]byte, n+n/8+padding)
	}
	*buffer = (*buffer)[:n]
	return *buffer
}

// spare has buffers for bytes that are needed only while a page is decoded, so that readers need not each have one.
var spare = sync.Pool{New: func() any { return new([]byte) }}

func borrow() *[]byte { return spare.Get().(*[]byte) }

// giveBack keeps no buffer of an unusual size, which would then stay in use and outside any job's budget.
func giveBack(buffer *[]byte) {
	if cap(*buffer) <= 2<<20 {
		spare.Put(buffer)
	}
}

func levelWidth(most byte) uint { return uint(bits.Len8(most)) }

// Extent is a range of bytes.
type Extent struct{ Offset, Length int64 }

// End is the offset after the last byte.
func (e Extent) End() int64 { return e.Offset + e.Length }

// ExtentOf returns where a chunk's pages are in its file.
func ExtentOf(chunk *footer.ColumnMetaData) Extent {
	start := chunk.DataPageOffset
	if chunk.DictionaryPageOffset > 0 && (chunk.DictionaryPageOffset < start || start == 0) {
		start = chunk.DictionaryPageOffset
	}
	return Extent{start, chunk.TotalCompressedSize}
}

// ReadAt fills p. Unlike a file's own method it never returns a bare io.EOF, which could be taken for the last row.
func ReadAt(file io.ReaderAt, p []byte, offset int64) error {
	if n, err := file.ReadAt(p, offset); n < len(p) {
		return fmt.Errorf("reading %d bytes at %d: %w", len(p), offset, err)
	}
	return nil
}

// Unmarshal decodes a Thrift structure from the start of data, and returns its size. The result may refer to data.
func Unmarshal(data []byte, into any) (int, error) {
	source := new(thrift.CompactProtocol).NewReaderFromBytes(data)
	err := thrift.NewDecoder(source).Decode(into)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return source.BytesRead(), err
}

// Marshal encodes a Thrift structure.
func Marshal(structure any) ([]byte, error) {
	return thrift.Marshal(new(thrift.CompactProtocol), structure)
}

// MarshalIndex encodes a column index. parquet-go writes a list of booleans with the element type 2 and false as 0.
// Some readers take only what the reference implementation writes: the type 1, and false as 2.
func MarshalIndex(index *footer.ColumnIndex) ([]byte, error) {
	encoded, err := Marshal(index)
	if err != nil {
		return nil, err
	}
	// The list is the first field. Its header follows the field's, and is followed by its length if that is 15 or more.
	encoded[1] = encoded[1]&0xf0 | 1
	first := 2
	if pages := len(index.NullPages); pages >= 15 {
		first += len(binary.AppendUvarint(nil, uint64(pages)))
	}
	for i, onlyNulls := range index.NullPages {
		encoded[first+i] = byte(2 - One(onlyNulls))
	}
	return encoded, nil
}

// pageSource walks the pages of one chunk.
type pageSource struct {
	file  io.ReaderAt
	codec footer.CompressionCodec
	// next is the offset of the next page's header.
	next, end int64
	header    footer.PageHeader
	// encoded holds the header.
	encoded []byte
}

func (p *pageSource) open(file io.ReaderAt, chunk *footer.ColumnMetaData) {
	extent := ExtentOf(chunk)
	p.file, p.codec, p.next, p.end = file, chunk.Codec, extent.Offset, extent.End()
}

func (p *pageSource) more() bool { return p.next < p.end }

// readHeader moves to the next page, and checks the sizes in its header.
func (p *pageSource) readHeader() error {
	for size := int64(headerGuess); ; size *= 16 {
		encoded := padded(&p.encoded, int(min(size, p.end-p.next)))
		if err := ReadAt(p.file, encoded, p.next); err != nil {
			return err
		}
		p.header = footer.PageHeader{}
		n, err := Unmarshal(encoded, &p.header)
		if err == nil {
			p.next += int64(n) + int64(p.header.CompressedPageSize)
			return p.checkHeader()
		}
		if size >= min(p.end-p.next, 16<<20) {
			return fmt.Errorf("a page's header cannot be read: %w", err)
		}
	}
}

func (p *pageSource) checkHeader() error {
	h := &p.header
	values, _ := p.values()
	switch {
	case h.CompressedPageSize < 0 || h.UncompressedPageSize < 0 || values < 0 || p.next > p.end:
		return errors.New("a page's header has impossible sizes")
	case h.UncompressedPageSize > maxPageBytes || values > maxPageValues:
		return fmt.Errorf("a page has %d bytes and %d values, and the limits are %d and %d", h.UncompressedPageSize, values, maxPageBytes, maxPageValues)
	}
	return nil
}

// values returns the number of the page's items, or entries, and their encoding.
func (p *pageSource) values() (int, footer.Encoding) {
	switch h := &p.header; h.Type {
	case footer.DataPage:
		return int(h.DataPageHeader.V.NumValues), h.DataPageHeader.V.Encoding
	case footer.DataPageV2:
		return int(h.DataPageHeaderV2.V.NumValues), h.DataPageHeaderV2.V.Encoding
	case footer.DictionaryPage:
		return int(h.DictionaryPageHeader.V.NumValues), footer.Plain
	default:
		return 0, footer.Plain
	}
}

func isCoded(encoding footer.Encoding) bool {
	return encoding == footer.RLEDictionary || encoding == footer.PlainDictionary //nolint:staticcheck // Older writers still use that name.
}

// readBody checks the page whose header was just read, and returns it uncompressed in *buffer.
func (p *pageSource) readBody(buffer *[]byte) ([]byte, error) {
	h := &p.header
	v2 := &h.DataPageHeaderV2.V
	compressed := p.codec != footer.Uncompressed && (!v2.IsCompressed.Valid || v2.IsCompressed.V)
	into := buffer
	if compressed {
		into = borrow()
		defer giveBack(into)
	}
	stored := padded(into, int(h.CompressedPageSize))
	if err := ReadAt(p.file, stored, p.next-int64(len(stored))); err != nil {
		return nil, err
	}
	if h.CRC != 0 && crc32.ChecksumIEEE(stored) != uint32(h.CRC) {
		return nil, errors.New("a page's bytes differ from its checksum")
	}
	// The levels of a version 2 page are never compressed.
	levels := int(v2.RepetitionLevelsByteLength) + int(v2.DefinitionLevelsByteLength)
	if min(v2.RepetitionLevelsByteLength, v2.DefinitionLevelsByteLength) < 0 || levels > min(len(stored), int(h.UncompressedPageSize)) {
		return nil, errors.New("a page's levels are longer than the page")
	}
	if !compressed {
		return stored, nil
	}
	if !mayHold(p.codec, stored[levels:], int(h.UncompressedPageSize)-levels) {
		return nil, fmt.Errorf("a page of %d bytes cannot hold the %d that its header says", len(stored), h.UncompressedPageSize)
	}
	page := padded(buffer, int(h.UncompressedPageSize))
	copy(page, stored[:levels])
	if len(page) == levels {
		return page, nil
	}
	return page, decompress(p.codec, page[levels:], stored[levels:])
}

// CheckReadable goes by the footer. It fails if a [Reader] lacks the chunk's compression, or an encoding of its values.
// A footer does not tell whether levels are bit-packed, since some writers list that encoding for levels that they leave out.
func CheckReadable(chunk *footer.ColumnMetaData) error {
	switch chunk.Codec {
	case footer.Uncompressed, footer.Snappy, footer.Gzip, footer.Brotli, footer.Zstd, footer.Lz4Raw:
	default:
		return fmt.Errorf("it is compressed with %v: %w", chunk.Codec, errors.ErrUnsupported)
	}
	for _, encoding := range chunk.Encoding {
		if encoding < footer.Plain || encoding > footer.ByteStreamSplit {
			return fmt.Errorf("it has the encoding number %d: %w", int(encoding), errors.ErrUnsupported)
		}
	}
	return nil
}

// CountItems reads a chunk's page headers. It returns the items of all its data pages, and those before the first that has none.
func CountItems(file io.ReaderAt, chunk *footer.ColumnMetaData) (items, beforeEmpty int64, _ error) {
	var pages pageSource
	beforeEmpty = math.MaxInt64
	for pages.open(file, chunk); pages.more(); {
		if err := pages.readHeader(); err != nil {
			return 0, 0, err
		}
		switch n, _ := pages.values(); {
		case pages.header.Type != footer.DataPage && pages.header.Type != footer.DataPageV2:
		case n == 0:
			beforeEmpty = min(beforeEmpty, items)
		default:
			items += int64(n)
		}
	}
	return items, min(beforeEmpty, items), nil
}

// VisitHeaders gives the offset and the bytes of each page's header. They last for the call.
func VisitHeaders(file io.ReaderAt, chunk *footer.ColumnMetaData, visit func(at int64, header []byte)) error {
	var pages pageSource
	for pages.open(file, chunk); pages.more(); {
		at := pages.next
		if err := pages.readHeader(); err != nil {
			return err
		}
		visit(at, pages.encoded[:pages.next-at-int64(pages.header.CompressedPageSize)])
	}
	return nil
}
