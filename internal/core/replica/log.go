package replica

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type position = recovery.Position

// entryOverhead is roughly what an entry costs in memory beyond its data.
const entryOverhead = 128

// memoryLog is the replica's log and hard state. It is Raft's Storage, and runs ahead of the disk.
//
// Invariant: base.Index <= snapshot.Index <= commit <= last().Index.
type memoryLog struct {
	growth             tampv1.Growth
	seats              []uint64
	term, vote, commit uint64
	// snapshot is the latest one, or nil.
	snapshot *wire.Snapshot
	// entries follow base.
	base    position
	entries []*pb.Entry
	sums    []EntrySum // One for each entry.
	// ends[i] is a running total of bytes, up to and including the entry at base.Index+i.
	ends []uint64
	// handed is the last index up to which the entries are those already handed to the disk.
	handed uint64
}

func (l *memoryLog) last() position { return l.at(l.base.Index + uint64(len(l.entries))) }

// at returns the position of an index from base to last.
func (l *memoryLog) at(index uint64) position {
	if index == l.base.Index {
		return l.base
	}
	return position{Index: index, Term: l.entry(index).GetTerm()}
}

func (l *memoryLog) entry(index uint64) *pb.Entry { return l.entries[index-l.base.Index-1] }

// checked returns the entries from one index to before another, for a caller that uses their data.
func (l *memoryLog) checked(lo, hi uint64) []*pb.Entry {
	from, to := lo-l.base.Index-1, hi-l.base.Index-1
	for i := from; i < to; i++ {
		l.sums[i].Check(l.entries[i])
	}
	return slices.Clip(l.entries[from:to])
}

func (l *memoryLog) holds(p position) bool {
	return p.Index >= l.base.Index && p.Index <= l.last().Index && l.at(p.Index) == p
}

// bytesThrough is a running total: only the difference between two calls means anything.
func (l *memoryLog) bytesThrough(index uint64) uint64 {
	return l.ends[min(max(index, l.base.Index)-l.base.Index, uint64(len(l.entries)))]
}

func (l *memoryLog) bytesAfter(index uint64) uint64 {
	return l.ends[len(l.entries)] - l.bytesThrough(index)
}

// indexBefore returns the lowest index that is at most the given bytes before another.
func (l *memoryLog) indexBefore(index, bytes uint64) uint64 {
	end := l.bytesThrough(index)
	return l.base.Index + uint64(sort.Search(len(l.ends), func(i int) bool { return l.ends[i]+bytes >= end }))
}

// after returns the entries that follow an index, up to maxBytes, and at least one if there is any.
func (l *memoryLog) after(index, maxBytes uint64) []*pb.Entry {
	return l.checked(index+1, index+1+l.countAfter(index, maxBytes))
}

func (l *memoryLog) countAfter(index, maxBytes uint64) uint64 {
	from := index - l.base.Index
	ends := l.ends[from+1:]
	return uint64(sort.Search(len(ends), func(i int) bool { return i > 0 && ends[i]-l.ends[from] > maxBytes }))
}

// add appends entries, in place of any at the same indexes or later.
func (l *memoryLog) add(entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	previous := entries[0].GetIndex() - 1
	if previous < l.base.Index || previous > l.last().Index {
		panic(fmt.Sprintf("replica: entry %d does not join the log (%d, %d]", previous+1, l.base.Index, l.last().Index))
	}
	keep := previous - l.base.Index
	l.entries, l.sums, l.ends = append(l.entries[:keep], entries...), l.sums[:keep], l.ends[:keep+1]
	for _, e := range entries {
		l.sums = append(l.sums, SumOf(e))
		l.ends = append(l.ends, l.ends[len(l.ends)-1]+uint64(len(e.GetData()))+entryOverhead)
	}
	l.handed = min(l.handed, previous)
}

// reset replaces the whole log with a snapshot, or with nothing if that is nil.
func (l *memoryLog) reset(s *wire.Snapshot) {
	l.snapshot, l.base, l.commit = s, recovery.PositionOf(s), s.GetIndex()
	l.entries, l.sums, l.ends, l.handed = nil, nil, []uint64{0}, 0
}

// dropThrough frees the entries up to an index.
func (l *memoryLog) dropThrough(index uint64) {
	if index <= l.base.Index {
		return
	}
	n := index - l.base.Index
	l.base = l.at(index)
	clear(l.entries[:n])
	l.entries, l.sums, l.ends = l.entries[n:], l.sums[n:], l.ends[n:]
}

// InitialState implements raft.Storage. The seats are never in the log.
func (l *memoryLog) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(l.term), Vote: new(l.vote), Commit: new(l.commit)}, l.confState(), nil
}

// Entries implements raft.Storage.
func (l *memoryLog) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	return l.checked(lo, min(hi, lo+l.countAfter(lo-1, maxSize))), nil
}

// Term implements raft.Storage.
func (l *memoryLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index > l.last().Index:
		return 0, raft.ErrUnavailable
	}
	return l.at(index).Term, nil
}

// LastIndex implements raft.Storage.
func (l *memoryLog) LastIndex() (uint64, error) { return l.last().Index, nil }

// FirstIndex implements raft.Storage.
func (l *memoryLog) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }

// Snapshot implements raft.Storage.
func (l *memoryLog) Snapshot() (*pb.Snapshot, error) { return l.describe(l.snapshot), nil }

// describe returns a snapshot as Raft sees it: a position without data.
func (l *memoryLog) describe(s *wire.Snapshot) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(s.GetIndex()), Term: new(s.GetTerm()), ConfState: l.confState()}}
}

func entriesToWire(entries []*pb.Entry) []*wire.LogEntry {
	out := make([]*wire.LogEntry, len(entries))
	for i, e := range entries {
		out[i] = &wire.LogEntry{Index: e.GetIndex(), Term: e.GetTerm(), Data: e.GetData()}
	}
	return out
}

func entriesFromWire(entries []*wire.LogEntry) []*pb.Entry {
	out := make([]*pb.Entry, len(entries))
	for i, e := range entries {
		// Raft's fields are pointers. One object for all three leaves the collector less to follow in a long log.
		whole := &struct {
			entry       pb.Entry
			index, term uint64
		}{index: e.GetIndex(), term: e.GetTerm()}
		whole.entry.Index, whole.entry.Term, whole.entry.Data = &whole.index, &whole.term, e.GetData()
		out[i] = &whole.entry
	}
	return out
}
