package catalog

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/segment"
)

// While the store is down, a replica moves its unsettled ingests to the disk. That is its own affair: snapshots still have them whole.

// Fewer bytes are not worth a file.
const leastSpillBytes = 256 << 10

type spilledIngests struct {
	pager.Spill
	lastCount uint64
}

// SpillIngests keeps the unsettled ingests that are in memory within half of a budget.
func (st *Storage) SpillIngests(budget uint64) {
	l := &unsettled.of(st.parts).ingests
	inMemory := uint64(l.bytes) - st.history.SpilledBytes()
	if inMemory <= max(budget/2, leastSpillBytes) || !st.pager.HasDisk() || st.pager.Writer().Store().Congested() {
		return
	}
	data := make([]byte, 0, inMemory)
	for _, chunk := range l.chunks {
		data = append(data, chunk.data...)
	}
	l.spilledSum = *l.sum()
	l.spilled, l.chunks = append(slices.Clip(l.spilled), spilledIngests{st.pager.Spill(data), l.chunks[len(l.chunks)-1].lastCount}), nil
}

// SpilledBytes returns the size of the files that SpillIngests has made, and that are still needed.
func (hist *shardHistory) SpilledBytes() (bytes uint64) {
	for _, s := range unsettled.of(hist.parts).ingests.spilled {
		bytes += uint64(s.Bytes)
	}
	return bytes
}

// Needs reports whether the state has anything in a segment.
func (rd *Reader) Needs(id segment.ID) bool {
	return rd.pager.Writer().Needs(id) || slices.ContainsFunc(unsettled.of(rd.parts).ingests.spilled, func(s spilledIngests) bool { return s.ID == id })
}

// sum has taken all of the log's bytes.
func (l *ingestLog) sum() *xxhash.Digest {
	d := xxhash.New()
	if len(l.spilled) > 0 {
		*d = l.spilledSum
	}
	for _, chunk := range l.chunks {
		_, _ = d.Write(chunk.data) // It cannot fail.
	}
	return d
}

// unspill drops the files that end by a count, and reads the others back.
func (l *ingestLog) unspill(count uint64) {
	var read []ingestChunk
	for _, s := range l.spilled {
		if s.lastCount <= count {
			l.bytes -= int(s.Bytes)
		} else {
			read = append(read, ingestChunk{s.Read(), s.lastCount})
		}
	}
	l.spilled, l.chunks = nil, slices.Insert(l.chunks, 0, read...)
}
