package column

import (
	"math/bits"

	"github.com/parquet-go/bitpack/unsafecast"
)

// The library looks for a repeat at nearly every byte of a page. In numbers of eight bytes, almost all repeats lie a whole
// number of values back, so this file looks once for each value. That takes about half the time, and often finds more.
// journal/a-search-by-numbers.md has the figures.

const (
	slotBits = 12
	// This keeps a sequence's extra bits within what a bitWriter takes at once.
	mostSearchedBytes = 4 << 20
)

type searcher struct {
	// numbers is a copy of the page's, at an aligned address.
	numbers []uint64
	// These hash tables have the place of the last number that had some value, and of the last that had some low half.
	byValue, byLowHalf [1 << slotBits]uint32
	matches            []match
	sequenceCoder
}

func (r records) areSearchable(page []byte) bool {
	return isLittleEndian && r.stride == 8 && r.count > 2 && 8*r.count <= len(page) && len(page) <= mostSearchedBytes
}

// searchedFrame returns a page, whose records are searchable, as a Zstandard frame in *buffer. It also returns the bytes that
// Huffman codes saved.
func searchedFrame(buffer *[]byte, page []byte, r records, mayCode bool) (frame []byte, saved int) {
	f := startFrame(*buffer, page, mayCode)
	defer framers.Put(f)
	start := len(page) - 8*r.count
	f.addUnmatched(page[:start])
	f.addSearched(page[start:])
	// This marks the last block. An unframer sees from the lack of frameEnd that the frame is not for it.
	f.frame[f.blockAt] |= 1
	*buffer, f.frame = f.frame, nil
	return *buffer, f.savedByCodes
}

func (f *framer) addSearched(values []byte) {
	s := &f.searcher
	// The last two are padding.
	numbers := Resize(&s.numbers, len(values)/8+2)[:len(values)/8]
	data := unsafecast.Slice[byte](numbers)
	copy(data, values)
	Fill(s.byValue[:], 1)
	Fill(s.byLowHalf[:], 1)
	for from := 0; from < len(numbers); from += maxBlockBytes / 8 {
		to := min(from+maxBlockBytes/8, len(numbers))
		block, matches := data[8*from:8*to], s.search(numbers[:to], from)
		if len(matches) > 0 {
			start, saved := f.startBlock(), f.savedByCodes
			f.addLiterals(takeLiterals(padded(&f.literals, len(block)), block, matches))
			if f.frame = s.appendMatches(f.frame, matches); len(f.frame)-start < len(block) {
				f.endBlock(start, compressedKind)
				continue
			}
			f.frame, f.savedByCodes = f.frame[:f.blockAt], saved
		}
		f.addUnmatched(block)
	}
}

// search returns the matches of the block that has the numbers from some place on. A match reaches from the high bytes of one
// number into the next. It starts from the first of these that exists:
//
//   - An equal number.
//   - One with the same low half, at the last match's distance, which costs no bits to repeat.
//   - Any with the same low half, as whole floats and floats with the same decimals have.
//   - The number before, if the two before this one share their high bytes.
func (s *searcher) search(numbers []uint64, from int) []match {
	matches, count := Resize(&s.matches, len(numbers)-from), 0
	// The last match ended at the byte end, and came from back numbers before.
	end, back := 8*from, 1
	for i := max(from+1, 2); i < len(numbers); i++ {
		number := numbers[i]
		byValue, byLowHalf := &s.byValue[number*0x9e3779b97f4a7c15>>(64-slotBits)], &s.byLowHalf[uint32(number)*0x9e3779b1>>(32-slotBits)]
		at, lowAt := int(*byValue), int(*byLowHalf)
		*byValue, *byLowHalf = uint32(i), uint32(i)
		switch {
		case number == numbers[at]:
		case uint32(number) == uint32(numbers[i-back]):
			at = i - back
		case uint32(number) == uint32(numbers[lowAt]):
			at = lowAt
		case (numbers[i-1]^numbers[i-2])>>(64-8*leastMatch) == 0 && end <= 8*i-leastMatch:
			at = i - 1
		default:
			continue
		}
		back = i - at
		start, differ := max(8*i-bits.LeadingZeros64(numbers[i-1]^numbers[at-1])>>3, end), number^numbers[at]
		// The match goes on into each number that has at least its low half in common.
		for differ == 0 && i+1 < len(numbers) && uint32(numbers[i+1]) == uint32(numbers[i+1-back]) {
			i++
			differ = numbers[i] ^ numbers[i-back]
		}
		next := 8*i + bits.TrailingZeros64(differ)>>3
		matches[count] = match{uint32(start - end), uint32(next - start), uint32(8 * back)}
		count, end = count+1, next
	}
	return matches[:count]
}

// takeLiterals joins the bytes of a block that its matches leave. Both slices have padding.
func takeLiterals(literals, block []byte, matches []match) []byte {
	const atOnce = 16
	n, at := 0, 0
	literals, source := literals[:len(block)+atOnce], block[:len(block)+atOnce]
	for _, m := range matches {
		*(*[atOnce]byte)(literals[n : n+atOnce]) = [atOnce]byte(source[at : at+atOnce])
		if m.literals > atOnce {
			copy(literals[n:], block[at:at+int(m.literals)])
		}
		n, at = n+int(m.literals), at+int(m.literals+m.length)
	}
	return literals[:n+copy(literals[n:], block[at:])]
}
