package logstore

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
)

// stored is what the log holds of one shard. It is kept in memory, so that the log can tell which
// segments are still needed, and can write a shard again without asking its replica.
// The entries' data is shared with the replica, which keeps those entries too.
type stored struct {
	state *wire.DiskState
	// stateIn is the segment that has the state.
	stateIn *wire.Segment
	// entries have consecutive indexes.
	entries []storedEntry
	bytes   uint64
}

type storedEntry struct {
	*wire.LogEntry
	in  *wire.Segment
	sum replica.EntrySum
}

// entryOverhead is roughly what an entry's record holds beside its data.
const entryOverhead = 128

func (e storedEntry) bytes() uint64 { return uint64(len(e.Data)) + entryOverhead }

// apply takes a write from a segment. A boot starts in the middle of the shard's history, where the
// oldest segment begins, so it may meet entries that a later write drops, and a gap after them.
func (s *stored) apply(w *wire.ShardWrite, in *wire.Segment) {
	if w.Whole {
		*s = stored{}
	}
	if w.TruncateFrom != 0 {
		s.remove(s.countBefore(w.TruncateFrom), len(s.entries))
	}
	if w.DropThrough != 0 {
		s.remove(0, s.countBefore(w.DropThrough+1))
	}
	for _, e := range w.Entries {
		if n := len(s.entries); n > 0 && e.Index != s.entries[n-1].Index+1 {
			s.remove(0, n)
		}
		entry := storedEntry{e, in, replica.SumOf(e)}
		s.entries, s.bytes = append(s.entries, entry), s.bytes+entry.bytes()
	}
	s.state, s.stateIn = w.State, in
}

func (s *stored) countBefore(index uint64) int {
	if len(s.entries) == 0 || index <= s.entries[0].Index {
		return 0
	}
	return int(min(index-s.entries[0].Index, uint64(len(s.entries))))
}

func (s *stored) remove(from, to int) {
	for _, e := range s.entries[from:to] {
		s.bytes -= e.bytes()
	}
	s.entries = slices.Delete(s.entries, from, to)
}

// check verifies that the entries follow the snapshot, and reach the commit index.
func (s *stored) check() error {
	base := s.state.GetSnapshot().GetIndex()
	if len(s.entries) > 0 && s.entries[0].Index != base+1 {
		return corrupt("found entry %d where %d belongs", s.entries[0].Index, base+1)
	}
	if last := base + uint64(len(s.entries)); last < s.state.GetCommit() {
		return corrupt("the entries end at %d, but %d is committed", last, s.state.GetCommit())
	}
	return nil
}

// oldest returns the oldest segment that the shard needs, or nil if it needs none.
func (s *stored) oldest() *wire.Segment {
	switch {
	case len(s.entries) > 0:
		return s.entries[0].in
	case s.state != nil:
		return s.stateIn
	}
	return nil
}

// committedBytes is how much a snapshot would drop.
func (s *stored) committedBytes() uint64 {
	bytes := s.bytes
	for _, e := range s.entries[s.countBefore(s.state.GetCommit()+1):] {
		bytes -= e.bytes()
	}
	return bytes
}

// checkedEntries is logEntries for those that have lain in memory.
func (s *stored) checkedEntries() []*wire.LogEntry {
	for _, e := range s.entries {
		e.sum.Check(e.LogEntry)
	}
	return s.logEntries()
}

func (s *stored) logEntries() []*wire.LogEntry {
	entries := make([]*wire.LogEntry, len(s.entries))
	for i, e := range s.entries {
		entries[i] = e.LogEntry
	}
	return entries
}
