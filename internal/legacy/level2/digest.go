package level2

import (
	"math/bits"

	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
)

// mix hashes a few numbers. It is far cheaper than hashing their bytes.
func mix(words ...uint64) uint64 {
	hash := uint64(len(words))
	for _, word := range words {
		hash = mixWord(hash, word)
	}
	return hash
}

func mixWord(hash, word uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(hash^word^odd, odd)
	return high ^ low
}

func flagBits(flags ...bool) (word uint64) {
	for i, set := range flags {
		if set {
			word |= 1 << i
		}
	}
	return word
}

func (c *Catalog) noteDivergence(found *wire.Divergence) *wire.Outcome {
	if found.GetCheckpoint() >= c.divergence.GetCheckpoint() {
		c.divergence = found
	}
	return &wire.Outcome{}
}
