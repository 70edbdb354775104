package column

import (
	"errors"
	"hash/crc32"
	"io"

	"github.com/cespare/xxhash/v2"
	footer "github.com/parquet-go/parquet-go/format"
)

// Where a few rows fall among many of one input, most of its pages come out of a merge unchanged. A Writer that is told where
// those began ends its own pages there too. It encodes each as usual, and if that gives the bytes that the input's page had
// before compression, it stores the input's compressed bytes. So a wrong hint can cost time, but cannot change a value.

// A StoredPage is a data page of an input.
type StoredPage struct {
	// Item is its first item's place in the vector that it was read into.
	Item  int
	items int
	file  io.ReaderAt
	body  Extent
	codec footer.CompressionCodec
	// checksum is of the body as it is stored. size and hash are of its uncompressed bytes.
	checksum uint32
	size     int
	hash     uint64
}

// notePage adds the page that was just read to r.Pages, if a Writer could reuse it.
func (r *Reader) notePage(item int) {
	source, body := &r.pages, r.values.page.body
	_, encoding := source.values()
	if source.header.Type != footer.DataPage || source.header.CRC == 0 || isCoded(encoding) || source.codec == footer.Uncompressed {
		return
	}
	stored := int64(source.header.CompressedPageSize)
	r.Pages = append(r.Pages, StoredPage{
		Item: item, items: r.items, file: source.file, body: Extent{source.next - stored, stored}, codec: source.codec,
		checksum: uint32(source.header.CRC), size: len(body), hash: xxhash.Sum64(body),
	})
}

// Expect says that the next items are probably those of a stored page.
func (w *Writer) Expect(page StoredPage) error {
	usual := w.usualItems()
	if w.encoding == footer.RLEDictionary || !w.plan.decided || page.codec != w.chunk.Metadata.Codec || page.items > 2*max(usual, plainPageItems) || page.size > 3*pageBytes {
		return nil
	}
	// A few items are not worth a page of their own. The next page will be in step.
	if w.items >= min(usual, page.items)/4 || w.expected != nil && w.items == w.expected.items {
		if err := w.endPage(); err != nil {
			return err
		}
	}
	w.expected = &page
	return nil
}

// reuse returns the stored form of the current page, or nil if that is not the page that was expected.
func (w *Writer) reuse() ([]byte, error) {
	page := w.expected
	if page == nil || page.size != len(w.page) || page.hash != xxhash.Sum64(w.page) {
		return nil, nil
	}
	stored := Resize(&w.packed, int(page.body.Length))
	if err := ReadAt(page.file, stored, page.body.Offset); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(stored) != page.checksum {
		return nil, errors.New("a page of an input changed after it was read")
	}
	return stored, nil
}
