package column

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	footer "github.com/parquet-go/parquet-go/format"
)

const (
	// A page ends at either of these. A seek reads a page of each column, and a smaller one compresses less well.
	pageItems = 1 << 16
	pageBytes = 512 << 10
	// A number takes several times the room in the plain encoding that it does in another, unless compression makes up for it.
	plainPageItems = 1 << 14
	// Once its dictionary is this large, the rest of a chunk does without. One of texts may grow further while its
	// entries are used usesPerEntry times each, since it joins those of all the inputs.
	dictionaryBytes     = 1 << 20
	textDictionaryBytes = 6 << 20
	usesPerEntry        = 4
)

// Plan is what a Writer knows of one column, from one chunk to the next.
type Plan struct {
	Leaf *Leaf
	// Inputs says how the column was stored before.
	Inputs Usage
	// Categories, if not nil, are each chunk's dictionary. Arrow's readers take the order of the values from it.
	Categories [][]byte
	// ReadAsDictionary is set for texts that pyarrow reads into a dictionary, which it can only from codes or plain values.
	// With OnlyCodes, a dictionary is never full.
	ReadAsDictionary, OnlyCodes bool
	// DictionaryRoom is a size that a dictionary of texts may reach however seldom its entries have been used so far.
	DictionaryRoom int
	// Portable keeps to the codecs and encodings that all of Iceberg's engines read.
	Portable bool
	// Codec, unless it is nil, takes the place of the inputs' compression. Level is Zstandard's, or 0 to choose by trials.
	Codec *footer.CompressionCodec
	Level int
	// Sample may be nil. It may raise a Level of 0.
	Sample *Sample
	// Spare may be nil if Sample is.
	Spare *Spare
	// WantsSpeed is set if the table has chosen a low level, which no swelling of the column then overrules.
	WantsSpeed bool
	// IsUTF8 says that the column's texts should be. The Writer clears it at one that is not.
	IsUTF8 bool

	// MeetsLateRows is set if later merges will probably add a few rows here and there, each of which spoils a page.
	MeetsLateRows bool

	// encoding begins each chunk, and fallback follows a dictionary that is full. They are set once decided is.
	encoding, fallback footer.Encoding
	decided            bool
	// smallPages is set if pages of plain numbers end at trialValues.
	smallPages bool
	// chunks numbers the chunks, from 1.
	chunks uint32
	habit  habit
	reach  reach
	// wholeBytes is set while codes are packed in whole bytes. It is decided again after pagesToTrial more pages.
	wholeBytes   bool
	pagesToTrial int
}

// Sink is where pages wait until their file is put together.
type Sink interface {
	io.Writer
	Size() int64
}

// Chunk is a column chunk whose pages are in a Sink. The offsets in its metadata and index are from its own start.
type Chunk struct {
	Metadata footer.ColumnMetaData
	// Pages are the chunk's bytes, in order. Filter is its Bloom filter, and may be empty.
	Pages  []Extent
	Filter Extent
	// Bounds is nil if the pages' minimums and maximums would mislead.
	Bounds  *footer.ColumnIndex
	Offsets footer.OffsetIndex
}

// A Writer writes one chunk after another, and reuses its memory. It copies what it needs of the texts that it is
// given, and marks them, so a text must go to the chunks of one Plan only.
type Writer struct {
	plan  *Plan
	leaf  *Leaf
	sink  Sink
	chunk *Chunk
	// encoding is that of the current page. It is not yet chosen for the first page of numbers.
	encoding footer.Encoding
	// rows counts those of the pages that have ended.
	rows int64

	// The current page has items items. Its values wait in numbers, or if they are texts in codes, or in data and offsets.
	items                    int
	definitions, repetitions []byte
	numbers                  []uint64
	codes                    []int32
	data                     []byte
	offsets                  []uint32
	// After WriteAmongNulls, definitions has only the levels that are not 0, and places has their items.
	places []int32

	dictionary dictionary
	statistics statistics
	// hashes are of the values that are in no dictionary, if the chunk gets a Bloom filter.
	hashes []uint64

	present               []*Text
	seen                  []byte
	integers32            []int32
	page, encoded, packed []byte
	// expected is nil unless the current page began where one of an input's did.
	expected *StoredPage
	// records describes the end of page.
	records records
}

// Start begins a chunk.
func (w *Writer) Start(plan *Plan, sink Sink) {
	plan.chunks++
	plan.chooseLevel()
	w.plan, w.leaf, w.sink, w.rows, w.hashes = plan, plan.Leaf, sink, 0, w.hashes[:0]
	w.chunk = &Chunk{Metadata: footer.ColumnMetaData{Type: w.leaf.Type, Codec: plan.codec()}}
	w.resetPage()
	w.statistics.reset(w.leaf)
	if !plan.decided {
		plan.followInputs()
	}
	w.useEncoding()
	for _, category := range plan.Categories {
		w.dictionary.encodeText(NewText(category), true)
	}
}

func (w *Writer) useEncoding() {
	w.encoding = w.plan.encoding
	w.dictionary.reset(w.plan.Inputs.entriesPerDictionary() * One(w.encoding == footer.RLEDictionary))
}

func (w *Writer) resetPage() {
	w.expected, w.places = nil, w.places[:0]
	w.items, w.definitions, w.repetitions = 0, w.definitions[:0], w.repetitions[:0]
	w.numbers, w.codes, w.data, w.offsets = w.numbers[:0], w.codes[:0], w.data[:0], append(w.offsets[:0], 0)
}

// Write adds whole rows.
func (w *Writer) Write(v *Vector) error {
	for from := 0; from < v.Len(); {
		to := w.pageEnd(v, from)
		w.add(v.Slice(from, to))
		from = to
		if w.items >= w.itemsPerPage() || len(w.data) >= w.bytesPerPage() || w.dictionaryIsFull() {
			if err := w.endPage(); err != nil {
				return err
			}
		}
	}
	return nil
}

// A page that follows an input's has room for that and some late rows, so that it ends where the input's did.
func (w *Writer) itemsPerPage() int {
	if w.expected != nil {
		return w.expected.items + w.usualItems()
	}
	return w.usualItems()
}

// A higher level finds more repeats in a larger page.
func (w *Writer) bytesPerPage() int {
	if w.plan.reach.isFar {
		return farPageBytes - pageBytes // Its values' lengths and its levels must fit too.
	}
	return pageBytes * (1 + One(w.plan.Level > 3) + 2*One(w.expected != nil))
}

func (w *Writer) usualItems() int {
	if w.encoding == footer.Plain && !w.leaf.HasTexts() && w.leaf.Width > 0 && !w.plan.habit.shrinksWell() {
		return [2]int{plainPageItems, trialValues}[One(w.plan.smallPages)]
	}
	return pageItems
}

// pageEnd returns how far the items of v, from from, may go into the current page. A row is never split.
func (w *Writer) pageEnd(v *Vector, from int) int {
	to := min(v.Len(), from+w.itemsPerPage()-w.items)
	if w.encoding != footer.RLEDictionary && w.leaf.HasTexts() {
		room, end := w.bytesPerPage()-len(w.data), from
		for ; end < to && room > 0; end++ {
			room -= 4 + len(v.Texts[end].Data)
		}
		to = end
	}
	for to < len(v.Repetitions) && v.Repetitions[to] != 0 {
		to++
	}
	return to
}

func (w *Writer) dictionaryIsFull() bool {
	limit, entries := dictionaryBytes, len(w.dictionary.keys)
	if w.leaf.HasTexts() && int64(entries*usesPerEntry) <= w.chunk.Metadata.NumValues+int64(w.items) {
		limit = textDictionaryBytes
	}
	return w.encoding == footer.RLEDictionary && max(len(w.dictionary.data), entries*w.leaf.Width) >= max(limit, w.plan.DictionaryRoom) && !w.plan.onlyCodes()
}

func (w *Writer) add(v Vector) {
	w.items += v.Len()
	w.definitions, w.repetitions = append(w.definitions, v.Definitions...), append(w.repetitions, v.Repetitions...)
	nulls := v.Nulls(w.leaf)
	switch {
	case !w.leaf.HasTexts() && nulls == 0:
		w.numbers = append(w.numbers, v.Numbers...)
	case !w.leaf.HasTexts():
		appendPresent(&w.numbers, v.Numbers, v.Definitions, w.leaf.MaxDefinition)
	case nulls == 0:
		w.addTexts(v.Texts)
	default:
		w.present = w.present[:0]
		appendPresent(&w.present, v.Texts, v.Definitions, w.leaf.MaxDefinition)
		w.addTexts(w.present)
	}
}

func appendPresent[T any](to *[]T, slots []T, definitions []byte, most byte) {
	out, n := Extend(to, len(slots)), 0
	for i, value := range slots[:len(definitions)] {
		out[n] = value
		n += One(definitions[i] == most)
	}
	*to = (*to)[:len(*to)-len(slots)+n]
}

func (w *Writer) addTexts(texts []*Text) {
	if w.encoding == footer.RLEDictionary {
		codes := Extend(&w.codes, len(texts))
		for s := range Repeats(texts) {
			if s.IsWhole {
				w.encodeTexts(codes[s.From:], texts[s.From:s.From+1])
				Fill(codes[s.From:s.To], codes[s.From])
			} else {
				w.encodeTexts(codes[s.From:], texts[s.From:s.To])
			}
		}
		return
	}
	first := len(w.offsets)
	data, offsets := w.data, Extend(&w.offsets, len(texts))[:len(texts)]
	for i, text := range texts {
		data = append(data, text.Data...)
		offsets[i] = uint32(len(data))
	}
	w.data = data
	w.statistics.addTexts(data, w.offsets[first-1:])
	w.plan.IsUTF8 = w.plan.IsUTF8 && areUTF8(data, w.offsets[first-1:])
	if w.hasFilter() {
		for _, text := range texts {
			w.hashes = append(w.hashes, text.Hash)
		}
	}
}

func (w *Writer) encodeTexts(codes []int32, texts []*Text) {
	chunk := w.plan.chunks
	for i := copyCodes(codes, texts, chunk); i < len(texts); i += copyCodes(codes[i:], texts[i:], chunk) {
		texts[i].chunk, texts[i].code = chunk, w.dictionary.encodeText(texts[i], w.leaf.Width == 0)
	}
}

// copyCodes stops at the first text that the chunk has not met. Its loop has no call, and so keeps everything in registers.
//
//go:noinline
func copyCodes(codes []int32, texts []*Text, chunk uint32) (copied int) {
	codes = codes[:len(texts)]
	for i, text := range texts {
		if text.chunk != chunk {
			return i
		}
		codes[i] = text.code
	}
	return len(texts)
}

// areUTF8 takes the texts that lie between some offsets.
func areUTF8(data []byte, offsets []uint32) bool {
	end := offsets[len(offsets)-1]
	return utf8.Valid(data[offsets[0]:end]) && !slices.ContainsFunc(offsets, func(at uint32) bool { return at < end && !utf8.RuneStart(data[at]) })
}

// boundCodedTexts compares only the first and the last entry that the page has, of each stretch in which the dictionary's rise.
func (w *Writer) boundCodedTexts() {
	if w.encoding != footer.RLEDictionary || !w.leaf.HasTexts() {
		return
	}
	d := &w.dictionary
	for ; d.examined < len(d.keys); d.examined++ {
		text := d.text(d.examined)
		w.plan.IsUTF8 = w.plan.IsUTF8 && utf8.Valid(text)
		if d.examined == 0 || w.statistics.compare(d.text(d.examined-1), text) > 0 {
			d.ascents = append(d.ascents, int32(d.examined))
		}
	}
	seen := Resize(&w.seen, len(d.keys))
	clear(seen)
	for s := range Repeats(w.codes) {
		if s.IsWhole {
			s.To = s.From + 1
		}
		mark(seen, w.codes[s.From:s.To])
	}
	var found textBounds
	for _, start := range slices.Backward(d.ascents) {
		first, last := int(start), len(seen)-1
		for ; last >= first && seen[last] == 0; last-- {
		}
		for ; first < last && seen[first] == 0; first++ {
		}
		if first <= last {
			found.add(&w.statistics, d.text(first))
		}
		if first < last {
			found.add(&w.statistics, d.text(last))
		}
		seen = seen[:start]
	}
	found.addTo(&w.statistics)
}

//go:noinline
func mark(seen []byte, codes []int32) {
	for _, code := range codes {
		seen[code] = 1
	}
}

func (w *Writer) endPage() error {
	if w.items == 0 {
		return nil
	}
	if !w.plan.decided && w.rows == 0 {
		if err := w.tryEncodings(); err != nil {
			return err
		}
		if err := w.trySmallPages(); err != nil {
			return err
		}
	}
	if err := w.encodePage(); err != nil {
		return err
	}
	header := footer.DataPageHeader{NumValues: int32(w.items), Encoding: w.encoding, DefinitionLevelEncoding: footer.RLE, RepetitionLevelEncoding: footer.RLE}
	nulls := (&Vector{Definitions: w.definitions}).Nulls(w.leaf) + w.unlistedNulls()
	header.Statistics.NullCount = int64(nulls)
	offset := w.chunk.Metadata.TotalCompressedSize
	extent, err := w.store(&footer.PageHeader{Type: footer.DataPage, DataPageHeader: thrift.New(header)}, w.encoding, w.page)
	if err != nil {
		return err
	}
	w.adjustReach(extent.Length)
	w.chunk.Pages = append(w.chunk.Pages, extent)
	w.chunk.Offsets.PageLocations = append(w.chunk.Offsets.PageLocations,
		footer.PageLocation{Offset: offset, CompressedPageSize: int32(extent.Length), FirstRowIndex: w.rows})
	w.chunk.Metadata.NumValues += int64(w.items)
	w.rows += int64(w.items - len(w.repetitions) + bytes.Count(w.repetitions, []byte{0}))
	w.boundCodedTexts()
	w.statistics.endPage(w.numbers, w.items, nulls)
	if w.encoding != footer.RLEDictionary && w.hasFilter() {
		w.hashes = w.leaf.appendHashes(w.hashes, w.numbers)
	}
	if w.dictionaryIsFull() {
		w.encoding = w.plan.fallback
		// A dictionary that was mostly of values seen once is not worth starting again.
		if 2*int64(len(w.dictionary.keys)) > w.chunk.Metadata.NumValues {
			w.plan.encoding, w.plan.decided = w.plan.fallback, true
		}
	}
	w.resetPage()
	return nil
}

// store compresses a page, and writes it to the sink after its header.
func (w *Writer) store(header *footer.PageHeader, encoding footer.Encoding, page []byte) (Extent, error) {
	metadata := &w.chunk.Metadata
	if len(page) > maxPageBytes {
		return Extent{}, errors.New("a row takes over 1 GiB in one column")
	}
	var stored []byte
	var err error
	switch {
	case header.Type == footer.DataPage:
		if stored, err = w.reuse(); stored == nil && err == nil {
			stored, err = w.compressPage(&w.plan.habit, w.plan.Inputs.bytesPerItem()*float64(w.items))
		}
	case metadata.Codec == footer.Zstd:
		stored = compressZstd(w.plan.dictionaryEncoders(), &w.packed, page)
	default:
		stored, err = compress(metadata.Codec, &w.packed, page)
	}
	if err != nil {
		return Extent{}, err
	}
	header.UncompressedPageSize, header.CompressedPageSize = int32(len(page)), int32(len(stored))
	header.CRC = int32(crc32.ChecksumIEEE(stored))
	extent, err := w.writeAfter(header, stored)
	metadata.TotalCompressedSize += extent.Length
	metadata.TotalUncompressedSize += extent.Length - int64(len(stored)) + int64(len(page))
	at := slices.IndexFunc(metadata.EncodingStats, func(s footer.PageEncodingStats) bool { return s.PageType == header.Type && s.Encoding == encoding })
	if at < 0 {
		at = len(metadata.EncodingStats)
		metadata.EncodingStats = append(metadata.EncodingStats, footer.PageEncodingStats{PageType: header.Type, Encoding: encoding})
	}
	metadata.EncodingStats[at].Count++
	return extent, err
}

// compressPage is for a page of data, whose like took usual bytes in the inputs.
func (w *Writer) compressPage(h *habit, usual float64) ([]byte, error) {
	if codec := w.chunk.Metadata.Codec; codec != footer.Zstd {
		return compress(codec, &w.packed, w.page)
	}
	if w.plan.reach.isFar {
		return compressZstd(farEncoders, &w.packed, w.page), nil
	}
	if w.plan.Level > 0 {
		return compressZstd(encodersOfLevel(w.plan.Level), &w.packed, w.page), nil
	}
	return h.compress(&w.packed, w.page, w.records, usual), nil
}

func (w *Writer) writeAfter(header any, body []byte) (Extent, error) {
	encoded, err := Marshal(header)
	if err != nil {
		return Extent{}, err
	}
	extent := Extent{w.sink.Size(), int64(len(encoded) + len(body))}
	if _, err := w.sink.Write(encoded); err != nil {
		return Extent{}, err
	}
	_, err = w.sink.Write(body)
	return extent, err
}

// Finish ends the chunk, which must have a row.
func (w *Writer) Finish() (*Chunk, error) {
	if err := w.endPage(); err != nil {
		return nil, err
	}
	chunk, metadata := w.chunk, &w.chunk.Metadata
	if metadata.EncodingStats[0].Encoding == footer.RLEDictionary {
		if err := w.writeDictionary(); err != nil {
			return nil, err
		}
	}
	metadata.Encoding = []footer.Encoding{footer.RLE}
	for _, stats := range metadata.EncodingStats {
		if !slices.Contains(metadata.Encoding, stats.Encoding) {
			metadata.Encoding = append(metadata.Encoding, stats.Encoding)
		}
	}
	metadata.Statistics, chunk.Bounds = w.statistics.endChunk()
	return chunk, w.writeFilter()
}

// writeDictionary puts the dictionary, which is whole only now, before the chunk's other pages.
func (w *Writer) writeDictionary() error {
	page := w.dictionary.data
	if !w.leaf.HasTexts() {
		w.page = w.leaf.appendPlain(w.page[:0], w.dictionary.keys)
		page = w.page
	}
	header := footer.DictionaryPageHeader{NumValues: int32(len(w.dictionary.keys)), Encoding: footer.Plain}
	extent, err := w.store(&footer.PageHeader{Type: footer.DictionaryPage, DictionaryPageHeader: thrift.New(header)}, footer.Plain, page)
	w.chunk.Pages = slices.Insert(w.chunk.Pages, 0, extent)
	w.chunk.Metadata.DataPageOffset = extent.Length
	for i := range w.chunk.Offsets.PageLocations {
		w.chunk.Offsets.PageLocations[i].Offset += extent.Length
	}
	return err
}
