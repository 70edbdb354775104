package sstable

import (
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// Merged rows may compress worse than their inputs did. For example, each input of a series-first table has the same few times for
// every series, but an output's block has one series, with many times. A merge then works harder, as long as that helps.
const (
	// An output may have this many times the bytes that its inputs took for such rows.
	toleratedGrowth = 1.01
	// At every so many blocks, a file that has grown is compressed both ways. The harder must come to at most this share of the usual.
	blocksPerTrial, worthwhileShare = 32, 0.97
)

// An effort decides how hard to compress one file's blocks.
type effort struct {
	helps      bool
	untilTrial int
}

// compressData compresses a block of rows. The result lasts until the next block.
func (w *writer) compressData(plain []byte, method compression) []byte {
	if !w.hasGrown() {
		return w.compress(plain, method, false)
	}
	if w.effort.untilTrial--; w.effort.untilTrial >= 0 {
		return w.compress(plain, method, w.effort.helps)
	}
	usual := len(w.compress(plain, method, false))
	harder := w.compress(plain, method, true)
	w.effort = effort{helps: float64(len(harder)) <= worthwhileShare*float64(usual), untilTrial: blocksPerTrial}
	return harder
}

// hasGrown reports whether the blocks so far take more bytes than their rows did in the inputs.
func (w *writer) hasGrown() bool {
	asInputs := w.codec.inputs.storedShare() * float64(w.rawBytesInBlocks)
	return asInputs > 0 && float64(w.written) > toleratedGrowth*asInputs
}

func (w *writer) compress(plain []byte, method compression, harder bool) []byte {
	switch method {
	case snappyCompression:
		encode := s2.EncodeSnappy
		if harder {
			encode = s2.EncodeSnappyBetter
		}
		w.compressed = encode(resized(w.compressed, s2.MaxEncodedLen(len(plain))), plain)
	case zstdCompression:
		level := zstd.SpeedDefault
		if w.codec.zstdLevel != 0 {
			// The library's last level would take up to 100 MB, outside a worker's budget.
			level = min(zstd.EncoderLevelFromZstd(w.codec.zstdLevel), zstd.SpeedBestCompression)
		} else if harder {
			level = zstd.SpeedBetterCompression
		}
		encoder := zstdEncoderFor(level)
		defer zstdEncoders[level].Put(encoder)
		w.compressed = encoder.EncodeAll(plain, binary.AppendUvarint(w.compressed[:0], uint64(len(plain))))
	default:
		return plain
	}
	return w.compressed
}

// zstdEncoders are by level. An encoder's tables take megabytes, so there are only as many as are in use at once.
var zstdEncoders [zstd.SpeedBestCompression + 1]sync.Pool

func zstdEncoderFor(level zstd.EncoderLevel) *zstd.Encoder {
	if encoder, ok := zstdEncoders[level].Get().(*zstd.Encoder); ok {
		return encoder
	}
	// It fails only for bad options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))
	return encoder
}
