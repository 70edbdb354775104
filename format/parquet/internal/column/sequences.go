package column

import (
	"encoding/binary"
	"math/bits"
)

// This file writes the sequences of a Zstandard block (RFC 8878, section 3.1.1.3.2), since the library takes none but its own.

// A match copies earlier bytes of a page.
type match struct {
	// literals counts the bytes since the match before.
	literals, length, distance uint32
}

// A sequence is a match as the format stores it: three codes, and extra bits that tell apart the numbers which share a code.
type sequence struct {
	extra                             uint64
	extraBits                         uint8
	literalCode, offsetCode, copyCode uint8
}

// A lengthCode stands for the lengths from least on that its extra bits can reach.
type lengthCode struct {
	code, bits uint8
	least      uint16
}

// lengthCodes has the code of each short length. Any longer one's follows from its highest bit.
type lengthCodes [128]lengthCode

var (
	literalRuns = newLengthCodes(16, 1, 1, 1, 1, 2, 2, 3, 3, 4, 6)
	// These are of lengths less leastMatch.
	copyLengths = newLengthCodes(32, 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5)
)

// newLengthCodes takes the number of codes that have no extra bits, and then the extra bits of each later one.
func newLengthCodes(exact int, extraBits ...uint8) (codes *lengthCodes) {
	codes = new(lengthCodes)
	length := 0
	for code, width := range append(make([]uint8, exact), extraBits...) {
		Fill(codes[length:length+1<<width], lengthCode{uint8(code), width, uint16(length)})
		length += 1 << width
	}
	return codes
}

func (c *lengthCodes) of(length uint32) (code, width uint8, extra uint32) {
	if length < uint32(len(c)) {
		short := c[length]
		return short.code, short.bits, length - uint32(short.least)
	}
	width = uint8(bits.Len32(length) - 1)
	return c[len(c)-1].code + width - 6, width, length - 1<<width
}

// Every table has this many states, which is the most that the format allows for offsets.
const (
	stateBits = 8
	states    = 1 << stateBits
	maxCodes  = 64
)

// A codeTable spends a fraction of a bit, or several bits, on each code, by how often a block has it. This is the format's FSE.
type codeTable struct {
	counts [maxCodes]uint32
	// next has the states of each code in turn. A state is stored with the number of states added.
	next  [states]uint16
	steps [maxCodes]struct {
		// A state plus bitsFrom has, above its low 16 bits, the number of bits to write. What is left of the state, plus
		// nextFrom, is the place of the next one.
		bitsFrom, nextFrom uint32
	}
	first [maxCodes]uint8
	// bits is stateBits, or 0 if the block has only one code.
	bits uint
}

// The ways in which a block may describe a table.
const (
	oneCode, ownTable = 1, 2
)

// appendTo makes the table from its counts, which add up to total, and describes it.
func (t *codeTable) appendTo(to []byte, total int) (_ []byte, mode byte) {
	used, commonest := 0, 0
	for code, count := range t.counts {
		if used += One(count > 0); count > t.counts[commonest] {
			commonest = code
		}
	}
	if used == 1 {
		t.bits, t.next[0], t.first[commonest], t.steps[commonest].bitsFrom, t.steps[commonest].nextFrom = 0, 0, 0, 0, 0
		return append(to, byte(commonest)), oneCode
	}
	var shares [maxCodes]int
	left := states
	for code, count := range t.counts {
		if count > 0 {
			shares[code] = 1 + int(count)*(states-used)/total
			left -= shares[code]
		}
	}
	shares[commonest] += left
	t.spread(&shares)
	return appendShares(to, &shares), ownTable
}

// spread gives each code its share of the states, in the order that a decoder will.
func (t *codeTable) spread(shares *[maxCodes]int) {
	const step = states/2 + states/8 + 3
	var codeOf [states]uint8
	state, before := uint8(0), 0
	for code, share := range shares {
		if share == 0 {
			continue
		}
		for range share {
			codeOf[state], state = uint8(code), state+step
		}
		most := stateBits + 1 - bits.Len(uint(share))
		t.first[code], t.steps[code].bitsFrom, t.steps[code].nextFrom = uint8(before), uint32(most<<16-share<<most), uint32(before-share)
		before += share
	}
	places := t.first
	for state, code := range codeOf {
		t.next[places[code%maxCodes]] = uint16(states + state)
		places[code%maxCodes]++
	}
	t.bits = stateBits
}

// appendShares writes each share in as few bits as the states that are left allow, and a run of unused codes as its length.
func appendShares(to []byte, shares *[maxCodes]int) []byte {
	start := len(to)
	Extend(&to, 2*maxCodes+8)
	out := bitWriter{at: start}.add(to, stateBits-5, 4)
	for code, left := 0, states+1; left > 1; code++ {
		value, width := shares[code]+1, bits.Len(uint(left))
		spare := 1<<width - 1 - left
		if value < spare {
			width--
		} else if value >= 1<<(width-1) {
			value += spare
		}
		out, left = out.add(to, uint64(value), uint(width)), left-shares[code]
		if shares[code] > 0 {
			continue
		}
		unused := 0
		for ; shares[code+1] == 0; code++ {
			unused++
		}
		for ; unused >= 0; unused -= 3 {
			out = out.add(to, uint64(min(unused, 3)), 2)
		}
	}
	return to[:out.end()]
}

// encode returns the state that stands for a code, and the bits by which a decoder gets from that one to this.
func (t *codeTable) encode(state uint32, code uint8) (next uint32, value uint64, width uint) {
	step := t.steps[code%maxCodes]
	width = uint(state+step.bitsFrom) >> 16 & 31
	high := state >> width
	return uint32(t.next[uint8(high+step.nextFrom)]), uint64(state - high<<width), width
}

// A bitWriter fills a buffer from each byte's low bits. The buffer needs 8 bytes to spare.
type bitWriter struct {
	at      int
	waiting uint64
	bits    uint
}

// add takes up to 56 bits.
func (w bitWriter) add(to []byte, value uint64, width uint) bitWriter {
	waiting, total := w.waiting|value<<(w.bits&7), w.bits+width
	binary.LittleEndian.PutUint64(to[w.at:w.at+8], waiting)
	return bitWriter{w.at + int(total>>3), waiting >> (total & 56), total & 7}
}

func (w bitWriter) end() int { return w.at + One(w.bits > 0) }

type sequenceCoder struct {
	sequences                 []sequence
	literals, offsets, copies codeTable
}

// appendMatches writes the sequences of a block that has from 1 to 32,511 matches. It relies on nothing that earlier blocks have stated.
func (c *sequenceCoder) appendMatches(to []byte, matches []match) []byte {
	c.count(matches)
	if len(matches) >= 128 {
		to = append(to, byte(128+len(matches)>>8))
	}
	to = append(to, byte(len(matches)), 0)
	modesAt := len(to) - 1
	for i, table := range [...]*codeTable{&c.literals, &c.offsets, &c.copies} {
		var mode byte
		to, mode = table.appendTo(to, len(matches))
		to[modesAt] |= mode << (6 - 2*i)
	}
	start := len(to)
	Extend(&to, 10*len(matches)+16)
	return to[:c.write(to, start)]
}

// count turns matches into sequences, and counts their codes.
func (c *sequenceCoder) count(matches []match) {
	c.literals.counts, c.offsets.counts, c.copies.counts = [maxCodes]uint32{}, [maxCodes]uint32{}, [maxCodes]uint32{}
	sequences := Resize(&c.sequences, len(matches))[:len(matches)]
	var last match
	for i, m := range matches {
		literals, s := m.literals, &sequences[i]
		// 1 repeats the last distance, but only after some literals.
		offset := m.distance + 3
		if One(m.distance == last.distance)&One(literals > 0) != 0 {
			offset = 1
		}
		literalCode, literalBits, literalExtra := literalRuns.of(literals)
		copyCode, copyBits, copyExtra := copyLengths.of(m.length - leastMatch)
		offsetCode := uint8(bits.Len32(offset|1) - 1)
		s.extra = (uint64(offset-1<<(offsetCode&31))<<(copyBits&31)|uint64(copyExtra))<<(literalBits&31) | uint64(literalExtra)
		s.extraBits, s.literalCode, s.offsetCode, s.copyCode = literalBits+copyBits+offsetCode, literalCode, offsetCode, copyCode
		c.literals.counts[literalCode%maxCodes]++
		c.offsets.counts[offsetCode%maxCodes]++
		c.copies.counts[copyCode%maxCodes]++
		last = m
	}
}

// write starts with the last sequence, since a decoder reads the bits backwards. It returns where they end.
func (c *sequenceCoder) write(to []byte, at int) int {
	sequences := c.sequences
	s := &sequences[len(sequences)-1]
	literals, offsets, copies := c.literals.start(s.literalCode), c.offsets.start(s.offsetCode), c.copies.start(s.copyCode)
	out := bitWriter{at: at}.add(to, s.extra, uint(s.extraBits))
	for i := len(sequences) - 2; i >= 0; i-- {
		s := &sequences[i]
		var value, more uint64
		var width, moreWidth uint
		offsets, value, width = c.offsets.encode(offsets, s.offsetCode)
		copies, more, moreWidth = c.copies.encode(copies, s.copyCode)
		value, width = value|more<<(width&63), width+moreWidth
		literals, more, moreWidth = c.literals.encode(literals, s.literalCode)
		if value, width = value|more<<(width&63), width+moreWidth; s.extraBits > 56-3*stateBits {
			out, value, width = out.add(to, value, width), 0, 0
		}
		out = out.add(to, value|s.extra<<(width&63), width+uint(s.extraBits))
	}
	out = out.add(to, uint64(copies%states), c.copies.bits).add(to, uint64(offsets%states), c.offsets.bits)
	return out.add(to, uint64(literals%states), c.literals.bits).add(to, 1, 1).end()
}

func (t *codeTable) start(code uint8) uint32 { return uint32(t.next[t.first[code%maxCodes]]) }
