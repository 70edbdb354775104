package column

import (
	"encoding/binary"
	"math/bits"

	"github.com/parquet-go/bitpack/unsafecast"
)

const (
	slotBits = 12
	// Gains are in bits.
	leastGain, distanceCost, gainOfGoingOn = 18, 5, 20
)

type searcher struct {
	numbers   []uint64
	low, high [1 << slotBits]uint32
	found     []uint64
	matches   []match
	sequenceCoder
}

func (f *framer) addSearched(data []byte) {
	s := &f.searcher
	numbers := Resize(&s.numbers, len(data)/8)
	copy(unsafecast.Slice[byte](numbers), data)
	swapIfBigEndian(numbers)
	Fill(s.low[:], 1)
	Fill(s.high[:], 1)
	for from := 0; from < len(numbers); from += maxBlockBytes / 8 {
		to := min(from+maxBlockBytes/8, len(numbers))
		block := data[8*from : 8*to]
		s.propose(numbers[:to], from)
		literals, matches := s.choose(numbers[:to], from, padded(&f.literals, len(block)))
		start := f.startBlock()
		if len(matches) > 0 {
			f.addLiterals(literals)
			f.frame = s.appendMatches(f.frame, matches)
		}
		if len(matches) == 0 || len(f.frame)-start >= len(block) {
			f.frame = f.frame[:start-3]
			f.addUnmatched(block)
		} else {
			f.endBlock(start, compressedKind)
		}
	}
}

// around returns how many bytes agree before and after the starts of two numbers.
func around(before, after uint64, other []uint64) (back, on uint64) {
	return uint64(bits.LeadingZeros64(before^other[0])) >> 3, uint64(bits.TrailingZeros64(after^other[1])) >> 3
}

func (s *searcher) propose(numbers []uint64, from int) {
	first := max(from+1, 2)
	if first >= len(numbers) {
		s.found = s.found[:0]
		return
	}
	found := Resize(&s.found, len(numbers)-first)
	before := numbers[first-1]
	for n, after := range numbers[first:][:len(found)] {
		i := uint32(first + n)
		low, high := &s.low[(after<<LOWSHIFT|before>>56&TOPMASK)*0x9e3779b97f4a7c15>>(64-slotBits)], &s.high[(before>>HIGHSHIFT|after<<56&LOWMASK)*0x9e3779b97f4a7c15>>(64-slotBits)]
		a, b := *low, *high
		*low, *high = i, i
		back, on := around(before, after, numbers[a-1:a+1])
		best := (back+on)<<48 | uint64(a)<<16 | back<<8 | on
		back, on = around(before, after, numbers[b-1:b+1])
		found[n] = max(best, (back+on)<<48|uint64(b)<<16|back<<8|on)
		before = after
	}
}

func (s *searcher) choose(numbers []uint64, from int, literals []byte) ([]byte, []match) {
	matches := Resize(&s.matches, len(numbers)-from+1)
	literals = literals[:len(literals)+8]
	first := len(numbers) - len(s.found)
	var n, k, taken uint64
	for i := from; i < first-1; i++ {
		binary.LittleEndian.PutUint64(literals[n:], numbers[i])
		n += 8
	}
	last := uint64(1)
	for at, found := range s.found {
		i := uint64(first + at)
		before, after, room := numbers[i-1], numbers[i], 8-taken
		back, on := around(before, after, numbers[i-last-1:i-last+1])
		back = min(back, room)
		goesOn := taken >> 3
		same := (8*(back+on)+gainOfGoingOn*goesOn+32)<<48 | 1<<47 | last<<16 | back<<8 | on
		distance := i - uint64(uint32(found>>16))
		back, on = min(found>>8&15, room), found&15
		other := (8*(back+on)+32-distanceCost-uint64(bits.Len64(distance|1)))<<48 | distance<<16 | back<<8 | on
		best := max(same, other, (leastGain+32)<<48|last<<16)
		back, on = best>>8&15, best&15
		distance = best >> 16 & (1<<31 - 1)
		binary.LittleEndian.PutUint64(literals[n:n+8], before>>(8*taken&63))
		n += room - back
		goesOn &= uint64(One(distance == last))
		k -= goesOn
		matches[k] = match{uint32(n), uint32(8*(i-uint64(from)) + on), uint32(8 * distance)}
		k += uint64(One(back+on+goesOn > 0))
		taken, last = on, distance
	}
	binary.LittleEndian.PutUint64(literals[n:], numbers[len(numbers)-1]>>(8*taken&63))
	return literals[:n+8-taken], matches[:k]
}

const (
	LOWSHIFT, TOPMASK, HIGHSHIFT, LOWMASK = 32, 0, 32, 0
)

func searchedFrame(buffer *[]byte, page []byte, r records, mayCode bool) []byte {
	f := framers.Get().(*framer)
	defer framers.Put(f)
	f.frame, f.codes = binary.LittleEndian.AppendUint32(append((*buffer)[:0], frameStart...), uint32(len(page))), mayCode
	start := len(page) - 8*r.count
	f.addUnmatched(page[:start])
	f.addSearched(page[start:])
	f.frame = append(f.frame, frameEnd...)
	*buffer, f.frame = f.frame, nil
	return *buffer
}
