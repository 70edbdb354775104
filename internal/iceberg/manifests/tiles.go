package manifests

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A manifest is a tile of the table's cells: some neighbouring partitions, by some neighbouring windows. So a query of one
// partition, or of one window, reads at most about 32 entries for each that it needs.
//
// The manifests that were cut from one pool of entries are a batch. A load's new files make a small batch of their own, so that
// no old manifest is written again for them, and most have been merged away by the time that their batch joins others.
const (
	tileEntries    = 1024
	tilePartitions = 32
	// A pool is cut when it reaches this size, which bounds the memory that a table of any size takes.
	poolEntries = 256 * tileEntries
	// So many batches of about one size are pooled again, unless they have settledEntries.
	batchFanIn     = 4
	settledEntries = 16 * tileEntries
)

// cutTiles reorders the entries.
func cutTiles(pool []entry, compare func(a, b string) int, emit func(band []entry)) {
	if byPartition := func(a, b entry) int { return compare(a.Partition, b.Partition) }; !slices.IsSortedFunc(pool, byPartition) {
		slices.SortFunc(pool, byPartition)
	}
	for len(pool) > 0 {
		end, partitions := 1, 1
		for ; end < len(pool); end++ {
			before, next := pool[end-1].Partition, pool[end].Partition
			if before == next {
				continue
			}
			// A listing has 10 beside 100, so the numbers between them are in another pool.
			apart := next < before != (compare(next, before) < 0) && !strings.HasPrefix(before, "-")
			if end >= tileEntries && (partitions >= tilePartitions || apart) {
				break
			}
			partitions++
		}
		emit(pool[:end])
		pool = pool[end:]
	}
}

// tilesOf cuts a band of partitions into tiles of equal size.
func tilesOf(band []entry) [][]entry {
	slices.SortFunc(band, func(a, b entry) int {
		if a.Window != b.Window {
			return cmp.Compare(a.Window, b.Window)
		}
		return cmp.Compare(a.position, b.position)
	})
	tiles := (len(band) + tileEntries - 1) / tileEntries
	return slices.Collect(slices.Chunk(band, (len(band)+tiles-1)/tiles))
}

// batchesToPool returns those of each size of which there are too many.
func batchesToPool(manifests []*manifest) map[int64]bool {
	sizes, byTier, chosen := map[int64]int64{}, map[int][]int64{}, map[int64]bool{}
	for _, m := range manifests {
		sizes[m.batch] += m.files
	}
	for batch, size := range sizes {
		if tier := (bits.Len64(uint64(size/(tileEntries/16))) + 1) / 2; size < settledEntries {
			byTier[tier] = append(byTier[tier], batch)
		}
	}
	for _, batches := range byTier {
		for _, batch := range batches {
			chosen[batch] = len(batches) >= batchFanIn
		}
	}
	return chosen
}

// A box contains the places of a manifest's files.
type box struct {
	leastPartition, mostPartition string
	leastWindow, mostWindow       int64
	lastSecond                    int64
	leastPosition, mostPosition   uint64
}

func boxOf(entries []entry, compare func(a, b string) int) box {
	first := &entries[0]
	b := box{first.Partition, first.Partition, first.Window, first.Window, first.Last(), first.position, first.position}
	for i := range entries {
		e := &entries[i]
		if compare(e.Partition, b.leastPartition) < 0 {
			b.leastPartition = e.Partition
		} else if compare(e.Partition, b.mostPartition) > 0 {
			b.mostPartition = e.Partition
		}
		b.leastWindow, b.mostWindow, b.lastSecond = min(b.leastWindow, e.Window), max(b.mostWindow, e.Window), max(b.lastSecond, e.Last())
		b.leastPosition, b.mostPosition = min(b.leastPosition, e.position), max(b.mostPosition, e.position)
	}
	// They share the memory of a whole manifest, or of a part of a listing.
	b.leastPartition, b.mostPartition = strings.Clone(b.leastPartition), strings.Clone(b.mostPartition)
	return b
}

// replaced has the spans of a listing of changes, by window, then partition, then position.
type replaced []*tampv1.Span

func compareSpan(s *tampv1.Span, e *entry) int {
	if s.Window != e.Window {
		return cmp.Compare(s.Window, e.Window)
	}
	return cmp.Or(strings.Compare(s.Partition, e.Partition), cmp.Compare(s.Last, e.position))
}

func (r replaced) sort() {
	slices.SortFunc(r, func(a, b *tampv1.Span) int {
		return cmp.Or(cmp.Compare(a.Window, b.Window), strings.Compare(a.Partition, b.Partition), cmp.Compare(a.Last, b.Last))
	})
}

// within returns those that overlap a box.
func (r replaced) within(b *box, compare func(a, b string) int) (found replaced) {
	i, _ := slices.BinarySearchFunc(r, b.leastWindow, func(s *tampv1.Span, window int64) int { return cmp.Compare(s.Window, window) })
	for ; i < len(r) && r[i].Window <= b.mostWindow; i++ {
		if s := r[i]; s.First <= b.mostPosition && s.Last >= b.leastPosition && compare(s.Partition, b.leastPartition) >= 0 && compare(s.Partition, b.mostPartition) <= 0 {
			found = append(found, s)
		}
	}
	return found
}

func (r replaced) has(e entry) bool {
	i, _ := slices.BinarySearchFunc(r, &e, compareSpan)
	return i < len(r) && r[i].Window == e.Window && r[i].Partition == e.Partition && r[i].First <= e.position
}
