package replica

import (
	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/intact"
)

// A quiet shard's entries may lie in memory for months. One that changed there would get a valid checksum on its way to a
// peer or a disk, and so could make a majority wrong. So whoever keeps an entry keeps its sum, which is never stored.

// An EntrySum is taken as an entry is put in memory, and checked before that copy is sent, written or applied.
type EntrySum uint64

type logEntry interface {
	GetIndex() uint64
	GetTerm() uint64
	GetData() []byte
}

// SumOf returns an entry's sum.
func SumOf(e logEntry) EntrySum {
	const odd = 0x9e3779b97f4a7c15
	return EntrySum(xxhash.Sum64(e.GetData()) + e.GetIndex() + e.GetTerm()*odd)
}

// Check ends the process if the entry has changed.
func (s EntrySum) Check(e logEntry) {
	intact.Check("a shard's log entries", uint64(SumOf(e)), uint64(s))
}
