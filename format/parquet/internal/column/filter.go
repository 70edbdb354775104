package column

import (
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go/bloom"
	"github.com/parquet-go/parquet-go/bloom/xxhash"
	footer "github.com/parquet-go/parquet-go/format"
)

// A filter has at least this many bits for each distinct value, which lets through about 1% of the others.
const filterBitsPerValue = 10

// filtersEveryValue holds if every input chunk had a Bloom filter. If only some had, the output has one where it has
// only a dictionary's values, which is when DuckDB writes one.
func (w *Writer) filtersEveryValue() bool {
	return w.plan.Inputs.filters > 0 && w.plan.Inputs.filters == w.plan.Inputs.chunks
}

// appendHashes appends what a Bloom filter holds of each number: the XXH64 of its plain bytes.
func (l *Leaf) appendHashes(hashes, numbers []uint64) []uint64 {
	for _, number := range numbers {
		if l.Width == 4 {
			hashes = append(hashes, xxhash.Sum64Uint32(uint32(number)))
		} else {
			hashes = append(hashes, xxhash.Sum64Uint64(number))
		}
	}
	return hashes
}

func (w *Writer) writeFilter() (err error) {
	onlyCoded := w.encoding == footer.RLEDictionary && w.plan.Inputs.filters > 0
	if w.leaf.Type == footer.Boolean || !onlyCoded && !w.filtersEveryValue() {
		return nil
	}
	if w.leaf.HasTexts() {
		w.hashes = append(w.hashes, w.dictionary.keys...)
	} else {
		w.hashes = w.leaf.appendHashes(w.hashes, w.dictionary.keys)
	}
	slices.Sort(w.hashes)
	distinct := slices.Compact(w.hashes)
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
