// Package fileset compares two streams of files that come in different orders, such as a table's and a store's.
// It keeps 8 bytes for each file of the first, and no pointers.
//
// Files are known by 63 bits of a hash. Among 50 million, a stranger passes for one of them once in 10^11 tries.
// A file that was added is never taken for a stranger.
package fileset

import (
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const ticked = 1

// A Set is filled first, and then its files are ticked off. The zero value is empty.
type Set struct {
	// By the hashes' first byte, so that growing copies little at a time.
	buckets [256][]uint64
	sorted  bool
	files   int
	ticks   int
}

func hashOf(path string, bytes uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	return (xxhash.Sum64String(path) + bytes*odd) << 1
}

// Add takes a file. The same path at another size is another file.
func (s *Set) Add(path string, bytes uint64) {
	if s.sorted {
		panic("a file was added to a set that is in use")
	}
	hash := hashOf(path, bytes)
	s.buckets[hash>>56] = append(s.buckets[hash>>56], hash)
}

func (s *Set) sort() {
	if s.sorted {
		return
	}
	for i, bucket := range s.buckets {
		slices.Sort(bucket)
		s.buckets[i] = slices.Compact(bucket)
		s.files += len(s.buckets[i])
	}
	s.sorted = true
}

func (s *Set) find(path string, bytes uint64) *uint64 {
	s.sort()
	hash := hashOf(path, bytes)
	bucket := s.buckets[hash>>56]
	if i, _ := slices.BinarySearch(bucket, hash); i < len(bucket) && bucket[i]&^ticked == hash {
		return &bucket[i]
	}
	return nil
}

// Has reports whether a file was added.
func (s *Set) Has(path string, bytes uint64) bool { return s.find(path, bytes) != nil }

// Tick marks a file as found. It reports false for a stranger.
func (s *Set) Tick(path string, bytes uint64) bool {
	entry := s.find(path, bytes)
	if entry != nil && *entry&ticked == 0 {
		*entry |= ticked
		s.ticks++
	}
	return entry != nil
}

// Len counts the files.
func (s *Set) Len() int {
	s.sort()
	return s.files
}

// AllTicked reports whether every file has been found.
func (s *Set) AllTicked() bool { return s.Len() == s.ticks }

// Unticked yields those of some files that were added and have not been found. If all were found, it reads none.
func (s *Set) Unticked(files iter.Seq2[string, uint64]) iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		if s.AllTicked() {
			return
		}
		for path, bytes := range files {
			if entry := s.find(path, bytes); entry != nil && *entry&ticked == 0 && !yield(path, bytes) {
				return
			}
		}
	}
}
