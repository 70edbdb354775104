package column

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/klauspost/compress/huff0"
)

// Most of Zstandard's time goes into its search for repeats. In a page of integers, times or ids, the only ones worth having are
// often the bytes that all the values share. This file writes frames (RFC 8878, section 3.1.1) that need no search.
// Every value is then the same sequence of "take some literals, and copy the rest from the value before", which a block states once.

const (
	// The magic number, and a header that says that one segment follows, whose size takes four bytes.
	frameStart = "\x28\xb5\x2f\xfd\xa0"
	// An empty block that is marked as the last.
	frameEnd      = "\x01\x00\x00"
	maxBlockBytes = 128 << 10

	// Blocks and their literals number these two kinds alike.
	rawKind, compressedKind = 0, 2

	leastStride, maxStride = 8, 128
	// A longer match would need extra bits.
	leastMatch, maxMatch = 3, 34
	// Fewer literals do not pay for a Huffman table.
	leastCodedLiterals = 256
)

// literalLengths has the least length of each code from 16 on, and then the first length that is not used here.
var literalLengths = [...]int{16, 18, 20, 22, 24, 28, 32, 40, 48, 64, maxStride}

// records says that a page ends in count values of stride bytes each. That is only a hint, and may be wrong or zero.
type records struct{ count, stride int }

// sharedSpan finds the longest span of bytes that all records have. It ends in the second record, and may begin in the first.
func sharedSpan(data []byte, stride int) (end, length int) {
	var differ [maxStride]byte
	for lane := 0; lane < stride; lane += 8 {
		first := min(lane, stride-8)
		word, changed := binary.LittleEndian.Uint64(data[first:]), uint64(0)
		for at := first; at+8 <= len(data); at += stride {
			changed |= word ^ binary.LittleEndian.Uint64(data[at:at+8])
		}
		binary.LittleEndian.PutUint64(differ[first:], changed)
	}
	for i, run := 0, 0; i < 2*stride; i++ {
		if run = (run + 1) * One(differ[i%stride] == 0); i >= stride && run > length {
			end, length = i+1, run
		}
	}
	return end, min(length, stride-1, maxMatch)
}

type framer struct {
	frame, literals []byte
	huffman         huff0.Scratch
	// codes is set if literals may get Huffman codes.
	codes        bool
	savedByCodes int
	// blockAt is where the last block's header is in the frame.
	blockAt  int
	searcher searcher
}

var framers = sync.Pool{New: func() any {
	// Codes must save a 32nd part.
	return &framer{huffman: huff0.Scratch{Reuse: huff0.ReusePolicyNone, WantLogLess: 5}}
}}

// startFrame returns a framer from the pool, which writes over buffer.
func startFrame(buffer, page []byte, mayCode bool) *framer {
	f := framers.Get().(*framer)
	f.frame, f.codes, f.savedByCodes = binary.LittleEndian.AppendUint32(append(buffer[:0], frameStart...), uint32(len(page))), mayCode, 0
	return f
}

// quickFrame returns a page as a Zstandard frame in *buffer.
func quickFrame(buffer *[]byte, page []byte, r records, mayCode bool) []byte {
	f := startFrame(*buffer, page, mayCode)
	defer framers.Put(f)
	if start := len(page) - r.count*r.stride; start >= 0 && r.count > 2 && leastStride <= r.stride && r.stride <= maxStride {
		if end, shared := sharedSpan(page[start:], r.stride); shared >= leastMatch {
			f.addUnmatched(page[:start+end])
			page = f.addRecords(page[start+end:], r.stride, shared)
		}
	}
	f.addUnmatched(page)
	f.frame = append(f.frame, frameEnd...)
	*buffer, f.frame = f.frame, nil
	return *buffer
}

func (f *framer) addUnmatched(data []byte) {
	for len(data) > 0 {
		block, start := data[:min(len(data), maxBlockBytes)], f.startBlock()
		if data = data[len(block):]; f.addCodedLiterals(block) {
			f.frame = append(f.frame, 0) // It has no sequences.
			f.endBlock(start, compressedKind)
		} else {
			f.frame = append(f.frame, block...)
			f.endBlock(start, rawKind)
		}
	}
}

// addRecords takes records whose last bytes are shared with those a stride before, and returns the part of one that is left over.
func (f *framer) addRecords(data []byte, stride, shared int) (rest []byte) {
	own := stride - shared
	// The first has a block to itself, and states the offset that the others repeat.
	for count, offset := 1, stride+3; len(data) >= stride; count, offset = maxBlockBytes/stride-2, 1 {
		count = min(count, len(data)/stride)
		literals := padded(&f.literals, count*own)
		takeOwn(literals, data[:count*stride], own, stride)
		data = data[count*stride:]
		start := f.startBlock()
		f.addLiterals(literals)
		f.frame = appendSequences(f.frame, count, own, shared, offset)
		f.endBlock(start, compressedKind)
	}
	return data
}

// takeOwn joins the first bytes of each record. literals has padding.
func takeOwn(literals, data []byte, own, stride int) {
	if stride == 8 {
		literals = literals[:len(literals)+8]
		for to := 0; len(data) >= 8; data, to = data[8:], to+own {
			*(*[8]byte)(literals[to : to+8]) = [8]byte(data)
		}
	}
	for ; len(data) > 0; data, literals = data[stride:], literals[own:] {
		copy(literals, data[:own])
	}
}

func (f *framer) addLiterals(literals []byte) {
	if !f.addCodedLiterals(literals) {
		f.frame = append(appendLittle(f.frame, rawKind|3<<2|uint64(len(literals))<<4, 3), literals...)
	}
}

// addCodedLiterals reports whether it added them.
func (f *framer) addCodedLiterals(literals []byte) bool {
	if !f.codes || len(literals) < leastCodedLiterals {
		return false
	}
	coded, _, err := huff0.Compress4X(literals, &f.huffman)
	if err == nil {
		f.frame = append(appendLittle(f.frame, compressedKind|3<<2|uint64(len(literals))<<4|uint64(len(coded))<<22, 5), coded...)
		f.savedByCodes += len(literals) - len(coded)
	}
	return err == nil
}

// appendSequences appends equal sequences. offset is as the format stores it: 1 repeats the last, and any other is 3 more than the distance.
func appendSequences(to []byte, count, literals, match, offset int) []byte {
	if count >= 128 {
		to = append(to, byte(128+count>>8))
	}
	code, extra, width := literals, 0, 0
	for i := 0; literals >= literalLengths[i]; i++ {
		code, extra, width = 16+i, literals-literalLengths[i], bits.Len(uint(literalLengths[i+1]-literalLengths[i]-1))
	}
	offsetCode := bits.Len(uint(offset)) - 1
	extra, width = extra|(offset-1<<offsetCode)<<width, width+offsetCode
	const eachHasOneCode = 0b01_01_01_00
	to = append(to, byte(count), eachHasOneCode, byte(code), byte(offsetCode), byte(match-leastMatch))
	waiting, waitingBits := 0, 0
	for range count * One(width > 0) {
		for waiting, waitingBits = waiting|extra<<waitingBits, waitingBits+width; waitingBits >= 8; waitingBits -= 8 {
			to, waiting = append(to, byte(waiting)), waiting>>8
		}
	}
	return append(to, byte(waiting|1<<waitingBits))
}

func (f *framer) startBlock() (start int) {
	f.blockAt, f.frame = len(f.frame), append(f.frame, 0, 0, 0)
	return len(f.frame)
}

func (f *framer) endBlock(start, kind int) {
	appendLittle(f.frame[:start-3], uint64((len(f.frame)-start)<<3|kind<<1), 3)
}

func appendLittle(to []byte, value uint64, bytes int) []byte {
	for i := range bytes {
		to = append(to, byte(value>>(8*i)))
	}
	return to
}
