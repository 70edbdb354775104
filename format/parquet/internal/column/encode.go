package column

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/parquet-go/bitpack/unsafecast"
	"github.com/parquet-go/parquet-go/encoding/bytestreamsplit"
	"github.com/parquet-go/parquet-go/encoding/delta"
	"github.com/parquet-go/parquet-go/encoding/rle"
	footer "github.com/parquet-go/parquet-go/format"
)

// A column keeps an encoding that all its inputs have, or gets one of the two that every reader has: plain or dictionary.
// Deltas are often far smaller, but fastparquet decodes them to other values.

const (
	// Encodings of numbers are compared on this many values, if a chunk's first page has them.
	trialValues = 4096
	// A dictionary costs several times the processor time of deltas, so it must save this part of the bytes.
	dictionaryHandicap = 1.05
	// A dictionary that takes under this for a value has long runs, for which nothing is faster.
	fewBytes = 0.25
	// Runs of equal numbers are long if they have this many on average.
	longRun = 256
)

func (l *Leaf) hasIntegers() bool { return l.Type == footer.Int32 || l.Type == footer.Int64 }

// followInputs chooses the encoding that most of the inputs' values had.
func (p *Plan) followInputs() {
	others := p.Inputs
	others.values[footer.RLEDictionary] = 0
	p.encoding, p.fallback = p.Inputs.usualEncoding(), others.usualEncoding()
	if !p.allows(p.encoding) {
		p.encoding = footer.Plain
	}
	if !p.allows(p.fallback) {
		p.fallback = footer.Plain
	}
	if p.onlyCodes() {
		p.encoding = footer.RLEDictionary
	}
	// A dictionary of texts is kept, since inputs that did not pay for one would have given it up.
	p.decided = p.Leaf.Type == footer.Boolean || p.Leaf.HasTexts()
}

func (p *Plan) onlyCodes() bool { return p.OnlyCodes || p.Categories != nil }

func (p *Plan) allows(encoding footer.Encoding) bool {
	if p.ReadAsDictionary && encoding != footer.Plain && encoding != footer.RLEDictionary || p.Portable && !isPortableEncoding(encoding, p.Leaf.Type) {
		return false
	}
	// Inputs may store a decimal in other ways than the output does.
	return p.Leaf.allows(encoding) && p.Inputs.mayWrite(encoding)
}

func (l *Leaf) allows(encoding footer.Encoding) bool {
	switch encoding {
	case footer.Plain:
		return true
	case footer.RLEDictionary:
		return l.Type != footer.Boolean
	case footer.RLE:
		return l.Type == footer.Boolean
	case footer.DeltaBinaryPacked:
		return l.hasIntegers()
	case footer.DeltaLengthByteArray:
		return l.Type == footer.ByteArray
	case footer.DeltaByteArray:
		return l.Type == footer.ByteArray || l.Type == footer.FixedLenByteArray
	case footer.ByteStreamSplit:
		return l.Width > 0
	default:
		return false
	}
}

// tryEncodings decides on the encoding that makes the least of the first numbers, in their merged order.
func (w *Writer) tryEncodings() error {
	if len(w.numbers) < trialValues {
		return nil
	}
	defer w.useEncoding()
	plan, inputs := w.plan, &w.plan.Inputs
	least := math.Inf(1)
	for encoding, wanted := range [...]bool{
		footer.Plain:             !plan.allows(footer.DeltaBinaryPacked) || inputs.uses(footer.Plain),
		footer.DeltaBinaryPacked: plan.allows(footer.DeltaBinaryPacked),
		footer.ByteStreamSplit:   plan.allows(footer.ByteStreamSplit),
	} {
		if !wanted {
			continue
		}
		size, err := w.bytesPerValue(footer.Encoding(encoding))
		if err != nil {
			return err
		}
		if size < least {
			least, plan.fallback = size, footer.Encoding(encoding)
		}
	}
	plan.encoding, plan.decided = plan.fallback, true
	if !inputs.uses(footer.RLEDictionary) || inputs.dictionaries == 0 {
		// Long runs, as of a time that leads the key, are far quicker to write and to read as codes, and no larger.
		if plan.encoding == footer.Plain && countRuns(w.numbers)*longRun <= len(w.numbers) {
			plan.encoding = footer.RLEDictionary
		}
		return nil
	}
	w.dictionary.reset(trialValues)
	size, err := w.bytesPerValue(footer.RLEDictionary)
	// A sample has too few values to show what a whole chunk's dictionary and codes take. The inputs' chunks show that.
	// Nor should the estimate overrule what they really took, unless the sample has shown that the new order costs more.
	most := max(size, inputs.bytesPerItem()*float64(w.items)/float64(len(w.numbers)))
	size += float64(inputs.dictionaryBytes) / float64(inputs.values[footer.RLEDictionary])
	moreEntries := float64(inputs.entriesPerDictionary()) / float64(len(w.dictionary.keys))
	size += min(size, math.Log2(max(moreEntries, 1))/8)
	if size*dictionaryHandicap < least || most < max(least, fewBytes) && inputs.items() == inputs.values[footer.RLEDictionary] {
		plan.encoding = footer.RLEDictionary
	}
	return err
}

// trySmallPages follows tryEncodings. It chooses small pages if they are wanted, and compress nearly as well as the first, larger one.
func (w *Writer) trySmallPages() error {
	const mostGrowth = 1.02
	if !w.plan.MeetsLateRows || w.encoding != footer.Plain || w.leaf.Width == 0 || len(w.numbers) < 2*trialValues {
		return nil
	}
	var small float64
	for numbers := range slices.Chunk(w.numbers, trialValues) {
		size, err := w.storedBytes(numbers, footer.Plain)
		if small += size; err != nil {
			return err
		}
	}
	large, err := w.storedBytes(w.numbers, footer.Plain)
	w.plan.smallPages = small < mostGrowth*large
	return err
}

func countRuns(numbers []uint64) int {
	runs := 1
	for i, number := range numbers[1:] {
		runs += One(number != numbers[i])
	}
	return runs
}

func (w *Writer) bytesPerValue(encoding footer.Encoding) (float64, error) {
	size, err := w.storedBytes(w.numbers[:trialValues], encoding)
	return size / trialValues, err
}

func (w *Writer) storedBytes(numbers []uint64, encoding footer.Encoding) (float64, error) {
	w.page, w.records = w.page[:0], records{}
	if err := w.encodeNumbers(numbers, encoding); err != nil {
		return 0, err
	}
	stored, err := w.compressPage(&habit{}, math.Inf(1))
	return size(stored), err
}

// encodePage sets w.page to the current page's levels and values.
func (w *Writer) encodePage() error {
	w.page, w.records = w.page[:0], records{}
	if err := w.appendLevels(w.repetitions, w.leaf.MaxRepetition); err != nil {
		return err
	}
	var err error
	if w.unlistedNulls() > 0 {
		err = w.appendSparseLevels()
	} else {
		err = w.appendLevels(w.definitions, w.leaf.MaxDefinition)
	}
	if err != nil {
		return err
	}
	if w.leaf.HasTexts() {
		return w.encodeValues(w.encoding, w.offsets)
	}
	return w.encodeNumbers(w.numbers, w.encoding)
}

func (w *Writer) appendLevels(levels []byte, most byte) (err error) {
	if most == 0 {
		return nil
	}
	w.encoded, err = (&rle.Encoding{BitWidth: int(levelWidth(most))}).EncodeLevels(w.encoded, levels)
	w.page = append(binary.LittleEndian.AppendUint32(w.page, uint32(len(w.encoded))), w.encoded...)
	return err
}

func (w *Writer) encodeNumbers(numbers []uint64, encoding footer.Encoding) (err error) {
	switch {
	case encoding == footer.Plain:
		w.page, w.records = w.leaf.appendPlain(w.page, numbers), records{len(numbers), w.leaf.Width}
		return nil
	case encoding == footer.RLE:
		return w.appendLevels(narrow(&w.data, numbers), 1)
	case encoding == footer.RLEDictionary:
		w.dictionary.encodeNumbers(Resize(&w.codes, len(numbers)), numbers)
		return w.encodeValues(encoding, nil)
	case encoding == footer.ByteStreamSplit:
		w.data = w.leaf.appendPlain(w.data[:0], numbers)
		return w.encodeValues(encoding, nil)
	case w.leaf.Width == 4:
		w.encoded, err = new(delta.BinaryPackedEncoding).EncodeInt32(w.encoded, narrow(&w.integers32, numbers))
	default:
		w.encoded, err = new(delta.BinaryPackedEncoding).EncodeInt64(w.encoded, unsafecast.Slice[int64](numbers))
	}
	w.page = append(w.page, w.encoded...)
	return err
}

func narrow[T byte | int32](to *[]T, numbers []uint64) []T {
	out := Resize(to, len(numbers))[:len(numbers)]
	for i, number := range numbers {
		out[i] = T(number)
	}
	return out
}

// encodeValues appends what waits in codes, or in data and offsets, to the page.
func (w *Writer) encodeValues(encoding footer.Encoding, offsets []uint32) (err error) {
	switch encoding {
	case footer.RLEDictionary:
		return w.appendCodes()
	case footer.ByteStreamSplit:
		w.encoded, err = new(bytestreamsplit.Encoding).EncodeFixedLenByteArray(w.encoded, w.data, w.leaf.Width)
	case footer.DeltaByteArray:
		w.encoded, err = new(delta.ByteArrayEncoding).EncodeByteArray(w.encoded, w.data, offsets)
	case footer.DeltaLengthByteArray:
		lengths := Resize(&w.integers32, len(offsets)-1)
		for i := range lengths {
			lengths[i] = int32(offsets[i+1] - offsets[i])
		}
		w.encoded, err = new(delta.BinaryPackedEncoding).EncodeInt32(w.encoded, lengths)
		w.page = append(append(w.page, w.encoded...), w.data[:offsets[len(lengths)]]...)
		return err
	default:
		w.appendPlainTexts(offsets)
		return nil
	}
	w.page = append(w.page, w.encoded...)
	return err
}

func (w *Writer) appendCodes() (err error) {
	width, start := bits.Len(uint(max(len(w.dictionary.keys), 1)-1)), len(w.page)
	if page, fit := appendRuns(append(w.page, byte(width)), w.codes, width); fit {
		w.page = page
		return nil
	}
	pack := func(wholeBytes bool) {
		width := width + One(wholeBytes)*(-width&7)
		w.encoded, err = (&rle.Encoding{BitWidth: width}).EncodeInt32(w.encoded, w.codes)
		w.page = append(append(w.page[:start], byte(width)), w.encoded...)
	}
	// Codes often repeat in a cycle, as series do at each time. Compression sees that only if every round starts at a byte.
	plan, codec := w.plan, w.chunk.Metadata.Codec
	if width > 4 && width%8 != 0 && len(w.codes) >= 2*trialValues && codec != footer.Uncompressed {
		if plan.pagesToTrial--; plan.pagesToTrial < 0 && !recurs(w.codes) {
			plan.wholeBytes, plan.pagesToTrial = false, 2
		} else if plan.pagesToTrial < 0 {
			var sizes [2]int
			for i := range sizes {
				pack(i == 1)
				stored, _ := compress(codec, &w.packed, w.page) // A failure will come again.
				sizes[i] = len(stored)
			}
			plan.wholeBytes, plan.pagesToTrial = float64(sizes[1]) < (1-leastSaving)*float64(sizes[0]), maxPagesPerTrial
		}
	}
	pack(plan.wholeBytes)
	return err
}

// recurs reports whether a short stretch of codes, from near their start, comes again.
func recurs(codes []int32) bool {
	const stretch = 32
	rest := codes[len(codes)/16:]
	return bytes.Contains(unsafecast.Slice[byte](rest[stretch:]), unsafecast.Slice[byte](rest[:stretch]))
}

func (w *Writer) appendPlainTexts(offsets []uint32) {
	if count := len(offsets) - 1; count > 0 && len(w.data)%count == 0 {
		w.records = records{count, len(w.data)/count + 4*One(w.leaf.Width == 0)}
	}
	if w.leaf.Width > 0 {
		w.page = append(w.page, w.data...)
		return
	}
	page := w.page
	for i, end := range offsets[1:] {
		page = append(binary.LittleEndian.AppendUint32(page, end-offsets[i]), w.data[offsets[i]:end]...)
	}
	w.page = page
}

// appendPlain appends numbers in the plain encoding.
func (l *Leaf) appendPlain(to []byte, numbers []uint64) []byte {
	switch l.Width {
	case 8:
		if isLittleEndian {
			return append(to, unsafecast.Slice[byte](numbers)...)
		}
		out := Extend(&to, 8*len(numbers))
		for i, number := range numbers {
			binary.LittleEndian.PutUint64(out[8*i:8*i+8], number)
		}
	case 4:
		out := Extend(&to, 4*len(numbers))
		for i, number := range numbers {
			binary.LittleEndian.PutUint32(out[4*i:4*i+4], uint32(number))
		}
	default:
		out := Extend(&to, (len(numbers)+7)/8)
		clear(out)
		for i, boolean := range numbers {
			out[i/8] |= byte(boolean) << (i % 8)
		}
	}
	return to
}

// AppendValue appends the plain bytes of one item's value, without a length. A boolean takes a byte.
func (l *Leaf) AppendValue(to []byte, v *Vector, item int) []byte {
	if l.HasTexts() {
		return append(to, v.Texts[item].Data...)
	}
	return l.appendPlain(to, v.Numbers[item:item+1])
}

// ParseValue undoes AppendValue, and returns a vector of one item. It fails if data has the wrong length.
func (l *Leaf) ParseValue(data []byte) (v Vector, ok bool) {
	if l.HasTexts() {
		v.Texts = []*Text{NewText(data)}
	} else {
		v.Numbers = make([]uint64, 1)
	}
	if l.Type != footer.ByteArray && len(data) != max(l.Width, 1) {
		return Vector{}, false
	}
	return v, (&valueReader{leaf: l, layout: plain, plain: data}).readNumbers(v.Numbers) == nil
}
