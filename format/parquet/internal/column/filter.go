package column

import (
	"math"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go/bloom"
	"github.com/parquet-go/parquet-go/bloom/xxhash"
	footer "github.com/parquet-go/parquet-go/format"
)

// A filter has at least this many bits for each distinct value, which lets through about 1% of the others.
const filterBitsPerValue = 10

// hasFilter holds if every input chunk had a Bloom filter. Readers do not probe for every value with its stored bytes,
// so a filter could hide rows that had none.
func (w *Writer) hasFilter() bool {
	return w.plan.Inputs.filters > 0 && w.plan.Inputs.filters == w.plan.Inputs.chunks
}

// unfilterable stands for the hash of a value that a reader may seek by other bits. A true hash of 0 only costs a filter.
const unfilterable = 0

// HasOtherBits reports whether a float is a NaN or -0.
func (l *Leaf) HasOtherBits(number uint64) bool {
	value := l.Float(number)
	return math.IsNaN(value) || value == 0 && math.Signbit(value)
}

// appendHashes appends what a Bloom filter holds of each number: the XXH64 of its plain bytes.
func (l *Leaf) appendHashes(hashes, numbers []uint64) []uint64 {
	for _, number := range numbers {
		switch {
		case l.Order == Floating && l.HasOtherBits(number):
			hashes = append(hashes, unfilterable)
		case l.Width == 4:
			hashes = append(hashes, xxhash.Sum64Uint32(uint32(number)))
		default:
			hashes = append(hashes, xxhash.Sum64Uint64(number))
		}
	}
	return hashes
}

func (w *Writer) writeFilter() (err error) {
	if w.leaf.Type == footer.Boolean || !w.hasFilter() {
		return nil
	}
	if w.leaf.HasTexts() {
		w.hashes = append(w.hashes, w.dictionary.keys...)
	} else {
		w.hashes = w.leaf.appendHashes(w.hashes, w.dictionary.keys)
	}
	slices.Sort(w.hashes)
	distinct := slices.Compact(w.hashes)
	if len(distinct) > 0 && distinct[0] == unfilterable {
		return nil
	}
	// Arrow's reader takes only a power of two.
	blocks := max(bloom.NumSplitBlocksOf(int64(len(distinct)), filterBitsPerValue), 1)
	filter := make(bloom.SplitBlockFilter, 1<<bits.Len(uint(blocks-1)))
	filter.InsertBulk(distinct)
	w.chunk.Filter, err = w.writeAfter(&footer.BloomFilterHeader{
		NumBytes:    int32(len(filter.Bytes())),
		Algorithm:   footer.BloomFilterAlgorithm{Value: &footer.SplitBlockAlgorithm{}},
		Hash:        footer.BloomFilterHash{Value: &footer.XxHash{}},
		Compression: footer.BloomFilterCompression{Value: &footer.BloomFilterUncompressed{}},
	}, filter.Bytes())
	return err
}
