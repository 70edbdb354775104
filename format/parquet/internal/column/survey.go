package column

import (
	"io"

	footer "github.com/parquet-go/parquet-go/format"
)

// Usage sums up how the writers of some chunks of one column stored them. A [Writer] makes its choices from it.
type Usage struct {
	// values counts the items of data pages by their encoding, and bytes the stored bytes by their compression.
	values [footer.ByteStreamSplit + 1]int64
	bytes  [footer.Lz4Raw + 1]int64
	// The dictionaries' entries and stored bytes are totals.
	chunks, filters, dictionaries int64
	entries, dictionaryBytes      int64
}

// textBytes is the size of a Text and of a pointer to it.
const textBytes = 48

// Cost is about what reading a chunk takes.
type Cost struct {
	// Memory is what a [Reader] holds.
	Memory int64
	// Bytes is the size of all the data pages once they are uncompressed, and DensestValue the most that a value takes
	// on average in any one of them.
	Bytes, DensestValue int64
}

// Survey reads the headers of a chunk's pages, and adds them to u.
func (u *Usage) Survey(leaf *Leaf, file io.ReaderAt, chunk *footer.ColumnMetaData) (cost Cost, _ error) {
	u.chunks++
	u.filters += int64(One(chunk.BloomFilterOffset > 0))
	if uint(chunk.Codec) < uint(len(u.bytes)) {
		u.bytes[chunk.Codec] += chunk.TotalCompressedSize
	}
	entryBytes := int64(8)
	if leaf.HasTexts() {
		entryBytes = textBytes
	}
	var dictionary, largest, packed int64
	var pages pageSource
	for pages.open(file, chunk); pages.more(); {
		if err := pages.readHeader(); err != nil {
			return Cost{}, err
		}
		n, encoding := pages.values()
		values, size := int64(n), int64(pages.header.UncompressedPageSize)
		packed = max(packed, int64(pages.header.CompressedPageSize))
		switch {
		case pages.header.Type == footer.DictionaryPage:
			dictionary = size + values*entryBytes
			u.dictionaries, u.entries = u.dictionaries+1, u.entries+values
			u.dictionaryBytes += int64(pages.header.CompressedPageSize)
			continue
		case isCoded(encoding):
			encoding = footer.RLEDictionary
		case encoding != footer.Plain:
			size += size + 8*values // Such a page is decoded whole.
		}
		cost.Bytes, cost.DensestValue = cost.Bytes+size, max(cost.DensestValue, size/max(values, 1))
		if uint(encoding) < uint(len(u.values)) {
			u.values[encoding] += values
		}
		largest = max(largest, size+values*int64(One(leaf.MaxDefinition > 0)+One(leaf.MaxRepetition > 0)))
	}
	cost.Memory = dictionary + largest + packed
	return cost, nil
}

func (u *Usage) uses(encoding footer.Encoding) bool { return u.values[encoding] > 0 }

func (u *Usage) entriesPerDictionary() int {
	return int(min(u.entries/max(u.dictionaries, 1), dictionaryBytes/8))
}

// usualEncoding is that of most values.
func (u *Usage) usualEncoding() footer.Encoding { return footer.Encoding(largest(u.values[:])) }

// usualCodec is the compression of most bytes.
func (u *Usage) usualCodec() footer.CompressionCodec {
	return footer.CompressionCodec(largest(u.bytes[:]))
}

func largest(counts []int64) (at int) {
	for i, count := range counts {
		if count > counts[at] {
			at = i
		}
	}
	return at
}

// ReadDictionary returns the entries of a chunk of texts, and whether all its pages hold codes of them.
func ReadDictionary(leaf *Leaf, file io.ReaderAt, chunk *footer.ColumnMetaData) (entries [][]byte, onlyCodes bool, _ error) {
	var r Reader
	if err := r.Open(leaf, file, chunk); err != nil {
		return nil, false, err
	}
	onlyCodes = true
	for r.pages.more() {
		err := r.pages.readHeader()
		if err == nil && r.pages.header.Type == footer.DictionaryPage {
			err = r.values.readDictionary(&r.pages)
		} else if n, encoding := r.pages.values(); n > 0 && !isCoded(encoding) {
			onlyCodes = false
		}
		if err != nil {
			return nil, false, err
		}
	}
	entries = [][]byte{}
	for _, text := range r.values.texts {
		entries = append(entries, text.Data)
	}
	return entries, onlyCodes, nil
}
