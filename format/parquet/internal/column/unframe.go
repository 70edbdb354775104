package column

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/huff0"
)

// An unframer reads what quickFrame writes, several times as fast as a decoder that follows each sequence.
type unframer struct {
	literals, sequences []byte
	huffman             huff0.Scratch
	// page is filled up to its length. stride is 0 until a block has stated it.
	page   []byte
	stride int
}

var unframers = sync.Pool{New: func() any { return new(unframer) }}

// unframe fills page. It returns false for any other frame, sound or not.
func unframe(page, frame []byte) bool {
	frame, starts := bytes.CutPrefix(frame, []byte(frameStart))
	frame, ends := bytes.CutSuffix(frame, []byte(frameEnd))
	if !starts || !ends || len(frame) < 4 || little(frame[:4]) != len(page) {
		return false
	}
	u := unframers.Get().(*unframer)
	defer unframers.Put(u)
	u.page, u.stride = page[:0:len(page)], 0
	defer func() { u.page = nil }()
	for frame = frame[4:]; len(frame) > 3; {
		kind, size, before := int(frame[0]&7), little(frame[:3])>>3, len(u.page)
		if size > min(len(frame)-3, len(page), maxBlockBytes) {
			return false
		}
		block := frame[3 : 3+size]
		read := kind == rawKind<<1 && u.addRaw(block) || kind == compressedKind<<1 && u.addCompressed(block)
		if frame = frame[3+size:]; !read || len(u.page)-before > maxBlockBytes {
			return false
		}
	}
	return len(frame) == 0 && len(u.page) == len(page)
}

func (u *unframer) addRaw(data []byte) bool {
	return len(data) <= cap(u.page)-len(u.page) && copy(Extend(&u.page, len(data)), data) > 0
}

func (u *unframer) addCompressed(block []byte) bool {
	literals, sequences := u.readLiterals(block)
	if len(sequences) < 6 {
		return string(sequences) == "\x00" && u.addRaw(literals)
	}
	count, codes := int(sequences[0]), sequences[2:]
	if count >= 128 {
		count, codes = (count-128)<<8|int(sequences[1]), sequences[3:]
	}
	own, shared := len(literals)/max(count, 1), int(codes[2])+leastMatch
	stride, offset := own+shared, 1
	if u.stride == 0 {
		u.stride, offset = stride, stride+3
	}
	if own == 0 || own*count != len(literals) || shared > maxMatch || stride != u.stride || stride < leastStride ||
		stride > min(maxStride, len(u.page)) || count*stride > cap(u.page)-len(u.page) {
		return false
	}
	if u.sequences = appendSequences(u.sequences[:0], count, own, shared, offset); !bytes.Equal(sequences, u.sequences) {
		return false
	}
	before := u.page[len(u.page)-stride:]
	fillRecords(Extend(&u.page, count*stride), before, literals, own)
	return true
}

// fillRecords repeats a record, but for its first own bytes, which come from literals.
func fillRecords(out, record, literals []byte, own int) {
	if len(record) == 8 {
		mask := uint64(1)<<(8*own) - 1
		shared, from := binary.LittleEndian.Uint64(record)&^mask, 0
		for ; from+8 <= len(literals) && len(out) >= 8; out, from = out[8:], from+own {
			binary.LittleEndian.PutUint64(out, shared|binary.LittleEndian.Uint64(literals[from:from+8])&mask)
		}
		literals = literals[from:]
	}
	for ; len(out) > 0; out, literals = out[len(record):], literals[own:] {
		copy(out, literals[:own])
		copy(out[own:], record[own:])
	}
}

// readLiterals returns them, and the rest of the block. It returns neither if it cannot.
func (u *unframer) readLiterals(block []byte) (literals, rest []byte) {
	if len(block) < 5 {
		return nil, nil
	}
	if size := little(block[:3]) >> 4; block[0]&15 == rawKind|3<<2 && size <= len(block)-3 {
		return block[3 : 3+size], block[3+size:]
	}
	size, coded := little(block[:5])>>4&(1<<18-1), little(block[:5])>>22
	if block[0]&15 != compressedKind|3<<2 || size < leastCodedLiterals || coded > len(block)-5 {
		return nil, nil
	}
	table, streams, err := huff0.ReadTable(block[5:5+coded], &u.huffman)
	if err == nil {
		literals, err = table.Decoder().Decompress4X(padded(&u.literals, size)[:0:size], streams)
	}
	if err != nil || len(literals) != size {
		return nil, nil
	}
	return literals, block[5+coded:]
}

func little(data []byte) (value int) {
	for i, b := range data {
		value |= int(b) << (8 * i)
	}
	return value
}
