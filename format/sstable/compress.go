package sstable

import (
	"encoding/binary"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/quarrystone/tamp/format/internal/encoders"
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
		w.compressed = w.codec.encoders(harder).Compress(binary.AppendUvarint(w.compressed[:0], uint64(len(plain))), plain)
	default:
		return plain
	}
	return w.compressed
}

func (c *codec) encoders(harder bool) *encoders.Pool {
	switch {
	case c.zstdLevel != 0:
		return zstdEncoders[c.zstdLevel]
	case harder:
		return zstdEncoders[zstd.SpeedBetterCompression]
	}
	return zstdEncoders[zstd.SpeedDefault]
}

var zstdEncoders = func() (byLevel [zstd.SpeedBestCompression + 1]*encoders.Pool) {
	for level := zstd.SpeedFastest; level <= zstd.SpeedBestCompression; level++ {
		byLevel[level] = encoders.NewPool(level, maxPooledBytes)
	}
	return byLevel
}()
