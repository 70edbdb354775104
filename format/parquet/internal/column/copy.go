package column

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"unicode/utf8"

	footer "github.com/parquet-go/parquet-go/format"
)

// ErrMustRewrite says that a chunk is sound as far as is known, but is not laid out as a Writer's are.
var ErrMustRewrite = errors.New("the chunk cannot be copied")

// Accepts reports whether a stored chunk has only the compression and the encodings that the plan may write.
func (p *Plan) Accepts(chunk *footer.ColumnMetaData) bool {
	if chunk.Codec != p.codec() || len(chunk.EncodingStats) == 0 || p.Categories != nil {
		return false
	}
	return !slices.ContainsFunc(chunk.EncodingStats, func(pages footer.PageEncodingStats) bool {
		return pages.PageType != footer.DictionaryPage &&
			(pages.PageType != footer.DataPage || !p.allows(pages.Encoding) || p.OnlyCodes && pages.Encoding != footer.RLEDictionary)
	})
}

// StoredChunk describes a chunk whose pages stay in its own file, which then takes the place of a Sink.
// The caller adds its statistics and indexes.
func StoredChunk(stored *footer.ColumnMetaData) *Chunk {
	extent := ExtentOf(stored)
	return &Chunk{Pages: []Extent{extent}, Metadata: footer.ColumnMetaData{
		Type: stored.Type, Encoding: stored.Encoding, Codec: stored.Codec, NumValues: stored.NumValues, EncodingStats: stored.EncodingStats,
		TotalUncompressedSize: stored.TotalUncompressedSize, TotalCompressedSize: stored.TotalCompressedSize,
		DataPageOffset: stored.DataPageOffset - extent.Offset,
	}}
}

// An Indexer gives another writer's chunk the statistics and indexes that a Writer would have, so that its pages can be
// copied without trusting that writer's. It marks the texts that it is given, as a Writer does.
type Indexer struct {
	plan  *Plan
	chunk *Chunk
	// items has the count of each data page. The current one is page, of which seen items have come, and nulls among them.
	items             []int
	page, seen, nulls int
	rows              int64
	statistics        statistics
	// numbers has the bounds of each part of the current page so far.
	numbers, present []uint64
}

// NewIndexer reads the headers of a chunk's pages.
func NewIndexer(plan *Plan, file io.ReaderAt, stored *footer.ColumnMetaData) (*Indexer, error) {
	x := &Indexer{plan: plan, chunk: StoredChunk(stored)}
	x.statistics.reset(plan.Leaf)
	var pages pageSource
	var items int64
	pages.open(file, stored)
	for start := pages.next; pages.more(); {
		at := pages.next
		if err := pages.readHeader(); err != nil {
			return nil, err
		}
		switch n, _ := pages.values(); {
		case pages.header.CRC == 0:
			return nil, ErrMustRewrite
		case pages.header.Type == footer.DictionaryPage && at == start:
		case pages.header.Type != footer.DataPage || n == 0:
			return nil, ErrMustRewrite
		default:
			x.items, items = append(x.items, n), items+int64(n)
			x.chunk.Offsets.PageLocations = append(x.chunk.Offsets.PageLocations, footer.PageLocation{Offset: at - start, CompressedPageSize: int32(pages.next - at)})
		}
	}
	if items == 0 || items != stored.NumValues || x.chunk.Offsets.PageLocations[0].Offset != x.chunk.Metadata.DataPageOffset {
		return nil, ErrMustRewrite
	}
	return x, nil
}

// Write takes the chunk's next rows.
func (x *Indexer) Write(v *Vector) error {
	for from := 0; from < v.Len(); {
		// An offset index needs each page to begin with a row.
		if x.page == len(x.items) || x.seen == 0 && len(v.Repetitions) > 0 && v.Repetitions[from] != 0 {
			return ErrMustRewrite
		}
		if x.seen == 0 {
			x.chunk.Offsets.PageLocations[x.page].FirstRowIndex = x.rows
		}
		to := min(v.Len(), from+x.items[x.page]-x.seen)
		x.add(v.Slice(from, to))
		if from = to; x.seen == x.items[x.page] {
			x.statistics.endPage(x.numbers, x.seen, x.nulls)
			x.page, x.seen, x.nulls, x.numbers = x.page+1, 0, 0, x.numbers[:0]
		}
	}
	return nil
}

func (x *Indexer) add(v Vector) {
	leaf := x.plan.Leaf
	nulls := v.Nulls(leaf)
	x.seen, x.nulls = x.seen+v.Len(), x.nulls+nulls
	x.rows += int64(v.Len() - len(v.Repetitions) + bytes.Count(v.Repetitions, []byte{0}))
	switch numbers := v.Numbers; {
	case nulls == v.Len():
	case leaf.HasTexts():
		x.addTexts(v.Texts)
	default:
		if nulls > 0 {
			x.present = x.present[:0]
			appendPresent(&x.present, numbers, v.Definitions, leaf.MaxDefinition)
			numbers = x.present
		}
		bounds := x.statistics.boundsOfNumbers(numbers)
		x.numbers = append(x.numbers, bounds[:]...)
	}
}

// addTexts checks each entry of a dictionary once. It compares one once for each page, and only at the ends of a rising stretch.
func (x *Indexer) addTexts(texts []*Text) {
	page := uint32(x.page + 1)
	var found textBounds
	var last *Text
	for _, text := range texts {
		if text == NoText || text.chunk == page {
			continue
		}
		if text.chunk == 0 {
			x.plan.IsUTF8 = x.plan.IsUTF8 && utf8.Valid(text.Data)
		}
		if text.chunk = page; last == nil || !text.Follows(last) {
			if last != nil && last.place != 0 {
				found.add(&x.statistics, last.Data)
			}
			found.add(&x.statistics, text.Data)
		}
		last = text
	}
	if last != nil {
		found.add(&x.statistics, last.Data)
	}
	found.addTo(&x.statistics)
}

// Finish follows the chunk's last row.
func (x *Indexer) Finish() (*Chunk, error) {
	if x.page < len(x.items) {
		return nil, ErrMustRewrite
	}
	x.chunk.Metadata.Statistics, x.chunk.Bounds = x.statistics.endChunk()
	return x.chunk, nil
}
