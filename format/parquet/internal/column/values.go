package column

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"github.com/parquet-go/bitpack/unsafecast"
	"github.com/parquet-go/parquet-go/encoding/bytestreamsplit"
	"github.com/parquet-go/parquet-go/encoding/delta"
	footer "github.com/parquet-go/parquet-go/format"
)

// valueReader gives the values of one page that are not null.
type valueReader struct {
	leaf *Leaf
	// layout says which of the fields below has the page's unread values.
	layout layout
	codes  codeReader
	// plain has values in the plain encoding, or if offsets is in use, only their bytes. Booleans have a byte each.
	plain    []byte
	offsets  []uint32
	integers []int64

	// The chunk's dictionary is in numbers or in texts.
	numbers []uint64
	texts   []*Text

	// Texts refer to blocks. Those that the reader has left behind wait in retired until no vector has their texts.
	page, dictionary *block
	retired, free    []*block
	// given holds the texts that were made for plain values.
	given         []Text
	integerBuffer []int64

	longest     int
	ordersTexts bool
	// ascents counts the stretches of rising entries in all the dictionaries so far.
	ascents uint64
}

type layout byte

const (
	coded layout = iota
	plain
	withOffsets
	integers
)

// block is the memory of one page.
type block struct {
	body, decoded []byte
	offsets       []uint32
	entries       []Text
}

var errShort = errors.New("a page has fewer values than its header says")

func (r *valueReader) open(leaf *Leaf) {
	r.retire(&r.page)
	r.retire(&r.dictionary)
	r.leaf, r.numbers, r.texts = leaf, r.numbers[:0], r.texts[:0]
}

func (r *valueReader) retire(b **block) {
	switch {
	case *b == nil:
	case r.leaf.HasTexts() && (b == &r.dictionary || r.layout != coded): // No text refers to a page of codes.
		r.retired = append(r.retired, *b)
	default:
		r.free = append(r.free, *b)
	}
	*b = nil
}

func (r *valueReader) renew(b **block) *block {
	r.retire(b)
	if last := len(r.free) - 1; last >= 0 {
		*b, r.free = r.free[last], r.free[:last]
	} else {
		*b = new(block)
	}
	return *b
}

func (r *valueReader) recycle() {
	r.free, r.retired, r.given = append(r.free, r.retired...), r.retired[:0], r.given[:0]
}

func (r *valueReader) forget() { r.retired, r.given = nil, nil }

// newPage returns the buffer for the next data page.
func (r *valueReader) newPage() *[]byte { return &r.renew(&r.page).body }

func (r *valueReader) readDictionary(pages *pageSource) error {
	b := r.renew(&r.dictionary)
	into := &b.body
	if !r.leaf.HasTexts() {
		into = borrow()
		defer giveBack(into)
	}
	body, err := pages.readBody(into)
	if err != nil {
		return err
	}
	n, _ := pages.values()
	if r.leaf.Type == footer.Boolean || n > len(body) {
		return errShort
	}
	r.layout, r.plain = plain, body
	defer func() { r.plain = nil }()
	if !r.leaf.HasTexts() {
		return r.readNumbers(Resize(&r.numbers, n))
	}
	err = r.readPlainTexts(Resize(&r.texts, n), Resize(&b.entries, n))
	for i := 0; i < n && err == nil && r.ordersTexts && r.leaf.Order == Unsigned; i++ {
		if i == 0 || bytes.Compare(b.entries[i-1].Data, b.entries[i].Data) >= 0 {
			r.ascents++
		}
		b.entries[i].place = r.ascents<<32 | uint64(i)
	}
	return err
}

// start prepares to read the n values that data encodes.
func (r *valueReader) start(data []byte, encoding footer.Encoding, n int) (err error) {
	b, kind := r.page, r.leaf.Type
	r.layout, r.plain = plain, data
	switch {
	case n == 0:
	case isCoded(encoding):
		r.layout = coded
		return r.codes.reset(data)
	case kind == footer.Boolean:
		err = decodeBooleans(&b.decoded, data, encoding, n)
		r.plain = b.decoded
	case encoding == footer.Plain:
	case encoding == footer.ByteStreamSplit && r.leaf.Width > 0:
		if len(data) != n*r.leaf.Width {
			return errShort
		}
		b.decoded, err = new(bytestreamsplit.Encoding).DecodeFixedLenByteArray(b.decoded, data, r.leaf.Width)
		r.plain = b.decoded
	case encoding == footer.DeltaBinaryPacked && (kind == footer.Int32 || kind == footer.Int64):
		r.layout = integers
		return r.decodeDeltas(data, n)
	case (encoding == footer.DeltaByteArray || encoding == footer.DeltaLengthByteArray) && r.leaf.HasTexts():
		r.layout = withOffsets
		return r.decodeDeltaTexts(data, encoding, n)
	default:
		return fmt.Errorf("its values have the encoding %v: %w", encoding, errors.ErrUnsupported)
	}
	return err
}

func decodeBooleans(to *[]byte, data []byte, encoding footer.Encoding, n int) error {
	switch {
	case encoding == footer.RLE && len(data) >= 4:
		return decodeLevels(to, data[4:], n, 1)
	case encoding == footer.Plain && n <= 8*len(data):
		unpackLevels(Resize(to, n+8), data, n, 1, 1)
		return nil
	}
	return errShort
}

// decodeDeltas always works in 64 bits. DuckDB does so for INT32 too, where a delta may then take 33.
func (r *valueReader) decodeDeltas(data []byte, n int) (err error) {
	// The library allocates for the count in the header, which is its third number.
	count, rest := uint64(0), data
	for range 3 {
		var size int
		count, size = binary.Uvarint(rest)
		rest = rest[max(size, 0):]
	}
	if count != uint64(n) {
		return errShort
	}
	r.integerBuffer, err = new(delta.BinaryPackedEncoding).DecodeInt64(r.integerBuffer, data)
	r.integers = r.integerBuffer
	return err
}

func (r *valueReader) decodeDeltaTexts(data []byte, encoding footer.Encoding, n int) (err error) {
	// The page starts with lengths: those of its values, or of the prefixes that they share, which take no room in it.
	if err := r.decodeDeltas(data, n); err != nil {
		return err
	}
	total := uint64(0)
	for _, length := range r.integers {
		total += uint64(uint32(length))
	}
	if total > maxPageBytes {
		return fmt.Errorf("a page's values have %d bytes, and the limit is %d", total, maxPageBytes)
	}
	b := r.page
	if encoding == footer.DeltaByteArray {
		b.decoded, b.offsets, err = new(delta.ByteArrayEncoding).DecodeByteArray(b.decoded, data, b.offsets)
	} else {
		b.decoded, b.offsets, err = new(delta.LengthByteArrayEncoding).DecodeByteArray(b.decoded, data, b.offsets)
	}
	r.plain, r.offsets = b.decoded, b.offsets
	if err == nil && len(r.offsets) != n+1 {
		return errShort
	}
	return err
}

func (r *valueReader) readNumbers(out []uint64) error {
	switch {
	case len(out) == 0:
		return nil
	case r.layout == coded:
		return lookUp(&r.codes, out, r.numbers)
	case r.layout == integers:
		shift := uint(64-8*r.leaf.Width) & 63
		for i, integer := range r.integers[:len(out)] {
			out[i] = uint64(integer << shift >> shift)
		}
		r.integers = r.integers[len(out):]
		return nil
	}
	size := len(out) * max(r.leaf.Width, 1)
	if size > len(r.plain) {
		return errShort
	}
	data := r.plain[:size]
	r.plain = r.plain[size:]
	switch r.leaf.Width {
	case 8:
		copy(unsafecast.Slice[byte](out), data)
		swapIfBigEndian(out)
	case 4:
		for i := range out {
			out[i] = uint64(int32(binary.LittleEndian.Uint32(data[4*i : 4*i+4])))
		}
	default:
		for i, boolean := range data {
			out[i] = uint64(boolean)
		}
	}
	return nil
}

func (r *valueReader) readTexts(out []*Text) error {
	if len(out) == 0 {
		return nil
	}
	if r.layout == coded {
		return lookUp(&r.codes, out, r.texts)
	}
	if cap(r.given)-len(r.given) < len(out) {
		// Vectors still refer to the old array, which is therefore not copied.
		r.given = make([]Text, 0, max(len(out), 2*cap(r.given)))
	}
	return r.readPlainTexts(out, Extend(&r.given, len(out)))
}

// readPlainTexts makes the next values in texts, and points out at them.
func (r *valueReader) readPlainTexts(out []*Text, texts []Text) error {
	rest, width, longest := r.plain, r.leaf.Width, r.longest
	for i := range texts {
		length := width
		if r.layout == withOffsets {
			length, r.offsets = int(r.offsets[1]-r.offsets[0]), r.offsets[1:]
		} else if width == 0 {
			if len(rest) < 4 {
				return errShort
			}
			length, rest = int(binary.LittleEndian.Uint32(rest)), rest[4:]
		}
		if length > len(rest) || width > 0 && length != width {
			return errShort
		}
		text := &texts[i]
		text.Data, text.Hash, text.chunk, text.code, text.place = rest[:length], xxhash.Sum64(rest[:length]), 0, 0, 0
		out[i], rest, longest = text, rest[length:], max(longest, length)
	}
	r.plain, r.longest = rest, longest
	return nil
}

var isLittleEndian = binary.NativeEndian.Uint16([]byte{1, 0}) == 1

// swapIfBigEndian takes numbers whose bytes were copied from a page.
func swapIfBigEndian(numbers []uint64) {
	for i := 0; !isLittleEndian && i < len(numbers); i++ {
		numbers[i] = bits.ReverseBytes64(numbers[i])
	}
}
