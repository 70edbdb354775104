package catalog

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/segment"
)

// While the store is down, or if they take too much memory, a replica moves its unsettled ingests to the disk.
// That is its own affair: snapshots still have them whole.

// Fewer bytes are not worth a file.
const leastSpillBytes = 256 << 10

type spilledIngests struct {
	pager.Spill
	lastCount uint64
	// The file's first so many bytes have ingests that are forgotten.
	dropped int
}

func (s spilledIngests) size() int    { return int(s.Bytes) - s.dropped }
func (s spilledIngests) read() []byte { return s.Read()[s.dropped:] }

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
	l.spilled, l.chunks = append(slices.Clip(l.spilled), spilledIngests{Spill: st.pager.Spill(data), lastCount: l.chunks[len(l.chunks)-1].lastCount}), nil
}

// SpilledBytes returns the size of the ingests that SpillIngests has put in files, and that are still needed.
func (hist *shardHistory) SpilledBytes() (bytes uint64) {
	for _, s := range unsettled.of(hist.parts).ingests.spilled {
		bytes += uint64(s.size())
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

// dropSpilled forgets the spilled ingests up to a count. It has only one file in memory at a time.
func (l *ingestLog) dropSpilled(count uint64) {
	var kept []spilledIngests
	l.spilledSum.Reset()
	for _, s := range l.spilled {
		if s.lastCount <= count {
			l.bytes -= s.size()
			continue
		}
		data := s.read()
		dropped := bytesThrough(data, count)
		_, _ = l.spilledSum.Write(data[dropped:]) // It cannot fail.
		s.dropped, l.bytes = s.dropped+dropped, l.bytes-dropped
		kept = append(kept, s)
	}
	l.spilled = kept
}
