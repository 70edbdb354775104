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
	// These have a bit for each encoding and compression that the file being surveyed has, and that some file before it lacks.
	inFile, notInAll uint32
}

const firstCodecBit = 16

// textBytes is the size of a Text and of a pointer to it.
const textBytes = 56

// Cost is about what reading a chunk takes.
type Cost struct {
	// Memory is what a [Reader] holds.
	Memory int64
	// Bytes is the size of all the data pages once they are uncompressed, and DensestValue the most that a value takes
	// on average in any one of them.
	Bytes, DensestValue int64
	// Codes counts the items that are codes of the dictionary. That has Entries entries, of Dictionary bytes in all.
	Codes, Entries, Dictionary int64
	// Spelled is at least the size of the values that are not codes, and DensestSpelled of one on average in any page.
	Spelled, DensestSpelled int64
	// Encodings has a bit for each that a data page has.
	Encodings uint32
}

// Has reports whether a data page has the encoding.
func (c Cost) Has(encoding footer.Encoding) bool { return c.Encodings>>encoding&1 != 0 }

// Distinct is about the memory of a dictionary of all the values of a chunk of texts that has that many items.
func (c Cost) Distinct(items int64) int64 {
	used := min(c.Codes, c.Entries)
	return c.Dictionary*used/max(c.Entries, 1) + c.Spelled + (used+max(items-c.Codes, 0))*textBytes
}

// Survey reads the headers of a chunk's pages, and adds them to u.
func (u *Usage) Survey(leaf *Leaf, file io.ReaderAt, chunk *footer.ColumnMetaData) (cost Cost, _ error) {
	u.chunks++
	u.filters += int64(One(chunk.BloomFilterOffset > 0))
	if uint(chunk.Codec) < uint(len(u.bytes)) {
		u.bytes[chunk.Codec] += chunk.TotalCompressedSize
		u.inFile |= 1 << (firstCodecBit + chunk.Codec)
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
			cost.Entries, cost.Dictionary = values, size
			u.dictionaries, u.entries = u.dictionaries+1, u.entries+values
			u.dictionaryBytes += int64(pages.header.CompressedPageSize)
			continue
		case isCoded(encoding):
			encoding, cost.Codes = footer.RLEDictionary, cost.Codes+values
		default:
			spelled := size
			if encoding == footer.DeltaByteArray {
				spelled = min(size*values, maxPageBytes) // Each value may repeat all of the one before.
			}
			cost.Spelled, cost.DensestSpelled = cost.Spelled+spelled, max(cost.DensestSpelled, spelled/max(values, 1))
			if encoding != footer.Plain {
				size += size + 8*values // Such a page is decoded whole.
			}
		}
		cost.Bytes, cost.DensestValue = cost.Bytes+size, max(cost.DensestValue, size/max(values, 1))
		if uint(encoding) < uint(len(u.values)) {
			u.values[encoding] += values
			cost.Encodings |= uint32(One(values > 0)) << encoding
		}
		largest = max(largest, size+values*int64(One(leaf.MaxDefinition > 0)+One(leaf.MaxRepetition > 0)))
	}
	cost.Memory, u.inFile = dictionary+largest+packed, u.inFile|cost.Encodings
	return cost, nil
}

// Distrust keeps a Writer from following the unusual encodings of the file being surveyed, and maybe its Bloom filters.
func (u *Usage) Distrust(filters bool) {
	u.inFile &^= 1<<firstCodecBit - 1
	u.chunks += int64(One(filters))
}

// EndFile follows the survey of a file's chunks, also if it lacks the column.
func (u *Usage) EndFile() { u.inFile, u.notInAll = 0, u.notInAll|^u.inFile }

// mayWrite reports whether every reader of any input can read an encoding. Each of the others is beyond some reader, for
// some type, and that reader would lose the rows of the inputs that did not have it.
func (u *Usage) mayWrite(encoding footer.Encoding) bool {
	switch encoding {
	case footer.Plain, footer.RLEDictionary:
		return true
	default:
		return u.uses(encoding) && u.notInAll>>encoding&1 == 0
	}
}

func (u *Usage) uses(encoding footer.Encoding) bool { return u.values[encoding] > 0 }

func (u *Usage) items() int64 { return sum(u.values[:]) }

func (u *Usage) bytesPerItem() float64 { return float64(sum(u.bytes[:])) / float64(max(u.items(), 1)) }

func sum(counts []int64) (total int64) {
	for _, count := range counts {
		total += count
	}
	return total
}

func (u *Usage) entriesPerDictionary() int {
	return int(min(u.entries/max(u.dictionaries, 1), dictionaryBytes/8))
}

// usualEncoding is that of most values.
func (u *Usage) usualEncoding() footer.Encoding { return footer.Encoding(largest(u.values[:])) }

// usualCodec is the compression of most bytes. Not every reader has Brotli or LZ4, so neither spreads to other rows.
func (u *Usage) usualCodec() footer.CompressionCodec {
	codec := footer.CompressionCodec(largest(u.bytes[:]))
	if (codec == footer.Brotli || codec == footer.Lz4Raw) && u.notInAll>>(firstCodecBit+codec)&1 != 0 {
		return footer.Snappy
	}
	return codec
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
