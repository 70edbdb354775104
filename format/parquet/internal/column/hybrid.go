package column

import (
	"encoding/binary"
	"errors"

	"github.com/parquet-go/bitpack"
)

// hybrid decodes Parquet's mixture of repeated and bit-packed values, a run at a time. parquet-go decodes only whole
// pages, and allocates whatever a damaged run's length asks for.
type hybrid struct {
	// data has at least padding bytes of capacity beyond its end.
	data  []byte
	width uint
	// One value is still to be given repeats times, or else packed more values follow in data, in groups of eight.
	value           int32
	repeats, packed int
}

var errHybrid = errors.New("a page has fewer levels or dictionary codes than values")

// nextRun reads headers until a run has values left.
func (h *hybrid) nextRun() error {
	for h.repeats == 0 && h.packed == 0 {
		header, n := binary.Uvarint(h.data)
		if n <= 0 || header > 1<<32 {
			return errHybrid
		}
		h.data = h.data[n:]
		if header&1 == 1 {
			h.packed = int(header>>1) * 8
			if h.width > 0 {
				// Some writers leave out the end of the last group, if it holds no values.
				h.packed = min(h.packed, len(h.data)*8/int(h.width))
			}
			continue
		}
		size := int(h.width+7) / 8
		if size > len(h.data) {
			return errHybrid
		}
		h.value, h.repeats, h.data = int32(little(h.data[:size])), int(header>>1), h.data[size:]
	}
	return nil
}

// takePacked returns the bytes of up to limit packed values, and how many those are. limit is a multiple of 8.
func (h *hybrid) takePacked(limit int) (packed []byte, n int) {
	n = min(h.packed, limit)
	size := (n*int(h.width) + 7) / 8
	packed, h.data, h.packed = h.data[:size], h.data[size:], h.packed-n
	return packed, n
}

// holds reports whether n values are left, so that no room is made for a false count.
func (h *hybrid) holds(n int) bool {
	for rest := *h; n > 0 && rest.nextRun() == nil; rest.repeats = 0 {
		_, count := rest.takePacked((n + 7) &^ 7)
		n -= rest.repeats + count
	}
	return n <= 0
}

// decodeLevels sets *levels to n values of at most most.
func decodeLevels(levels *[]byte, data []byte, n int, most byte) error {
	h := hybrid{data: data, width: levelWidth(most)}
	if n > 1<<20 && !h.holds(n) {
		return errHybrid
	}
	// Packed levels are stored eight at a time, so the last store may reach past n.
	out := Resize(levels, n+8)
	*levels = out[:n]
	for at := 0; at < n; {
		if err := h.nextRun(); err != nil {
			return err
		}
		if h.repeats > 0 {
			if h.value > int32(most) {
				return errLevel
			}
			end := min(at+h.repeats, n)
			if h.value == 0 {
				clear(out[at:end])
			} else {
				Fill(out[at:end], byte(h.value))
			}
			at, h.repeats = end, 0
			continue
		}
		packed, count := h.takePacked((n - at + 7) &^ 7)
		if !unpackLevels(out[at:], packed, min(count, n-at), h.width, most) {
			return errLevel
		}
		at += count
	}
	return nil
}

var errLevel = errors.New("it has a level that its type does not allow")

// unpackLevels spreads eight levels at a time over the bytes of a word. It reports whether all n are at most most,
// which is below 128.
func unpackLevels(out, packed []byte, n int, width uint, most byte) bool {
	const ones = 0x0101010101010101
	packed = packed[:len(packed)+8]
	four, two, one := uint64(1)<<(4*width)-1, (uint64(1)<<(2*width)-1)*0x0000000100000001, (uint64(1)<<width-1)*0x0001000100010001
	// Adding this sets the top bit of each byte that is too large.
	headroom, tooLarge := uint64(127-most)*ones, uint64(0)
	for at, from := 0, uint(0); at < n; at, from = at+8, from+width {
		word := binary.LittleEndian.Uint64(packed[from:])
		word = word&four | word>>(4*width&63)&four<<32
		word = word&two | word>>(2*width&63)&two<<16
		word = word&one | word>>(width&63)&one<<8
		if n-at < 8 {
			word &= 1<<(8*(n-at)) - 1
		}
		tooLarge |= word + headroom
		binary.LittleEndian.PutUint64(out[at:], word)
	}
	return tooLarge&(0x80*ones) == 0
}

// codeReader gives the dictionary codes of one page.
type codeReader struct {
	hybrid
	// unpacked is the unread end of buffer.
	unpacked, buffer []int32
}

// codesAtOnce is the length of the bit-packed runs that most writers make.
const codesAtOnce = 512

func (c *codeReader) reset(data []byte) error {
	c.hybrid, c.unpacked = hybrid{}, nil
	if len(data) == 0 {
		return nil // The page may have only nulls.
	}
	if data[0] > 32 {
		return errors.New("a page's dictionary codes have over 32 bits")
	}
	c.hybrid = hybrid{data: data[1:], width: uint(data[0])}
	return nil
}

var errCode = errors.New("a page has a code that is not in its dictionary")

// lookUp fills out with the dictionary's entries for the next codes.
func lookUp[T any](c *codeReader, out, dictionary []T) error {
	for len(out) > 0 {
		if len(c.unpacked) == 0 {
			if err := c.nextRun(); err != nil {
				return err
			}
			if c.repeats > 0 {
				if uint(uint32(c.value)) >= uint(len(dictionary)) {
					return errCode
				}
				n := min(c.repeats, len(out))
				Fill(out[:n], dictionary[c.value])
				out, c.repeats = out[n:], c.repeats-n
				continue
			}
			c.unpack()
		}
		n := min(len(c.unpacked), len(out))
		if !lookUpEach(out, dictionary, c.unpacked[:n]) {
			return errCode
		}
		out, c.unpacked = out[n:], c.unpacked[n:]
	}
	return nil
}

//go:noinline
func lookUpEach[T any](out, dictionary []T, codes []int32) (found bool) {
	out = out[:len(codes)]
	for i, code := range codes {
		at := uint(uint32(code))
		if at >= uint(len(dictionary)) {
			return false
		}
		out[i] = dictionary[at]
	}
	return true
}

func (c *codeReader) unpack() {
	packed, n := c.takePacked(codesAtOnce)
	c.unpacked = Resize(&c.buffer, n)
	if c.width == 0 {
		clear(c.unpacked)
	} else {
		bitpack.Unpack(c.unpacked, packed, c.width)
	}
}

// appendRuns encodes codes as repeats alone, unless those turn out too short. parquet-go's encoder packs every eight codes
// in which a run ends, which for a sorted column takes several times the room.
func appendRuns(to []byte, codes []int32, width int) (_ []byte, fit bool) {
	const usualRun, shortRuns = 24, 16
	for start, end, runs := 0, 1, 1; start < len(codes); start, end, runs = end, end+1, runs+1 {
		end = max(end, start+CountRepeats(codes[start:]))
		for end < len(codes) && codes[end] == codes[start] {
			end++
		}
		if runs > min(end/usualRun+shortRuns, len(codes)/usualRun) {
			return nil, false
		}
		to = appendLittle(binary.AppendUvarint(to, uint64(end-start)<<1), uint64(codes[start]), (width+7)/8)
	}
	return to, len(codes) > 0
}
