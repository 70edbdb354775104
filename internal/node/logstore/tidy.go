package logstore

import (
	"cmp"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
)

// Segments are freed oldest first, once no shard needs them. A busy shard frees its own by saving snapshots.
// A quiet one would hold on to old segments for ever, so Tidy writes it again at the head, or has it save a snapshot.

// The segments may take twice what the shards need, and this many more, or as much as the snapshots if that is more.
// So what tidying writes stays in proportion to what is logged.
const slackSegments = 4

// tailSegments is the budget of addLargestTails: 128 MiB, unless the disk or the memory is small.
const tailSegments = 8

// Tidy frees what it can. It returns the shards that should save a snapshot, to free more later. Call it about once a second.
// If the disk is tight, the log gives up its slack and its spare files, and asks for snapshots sooner.
func (l *Log) Tidy(tight bool) (snapshot []uint32, err error) {
	err = l.change(func() (err error) {
		if l.head == nil {
			return nil
		}
		allowed := l.allowedSegments(tight)
		if snapshot, err = l.releaseOldSegments(allowed, tight); err != nil {
			return err
		}
		snapshot = l.addLargestTails(snapshot)
		if tight {
			allowed = 0
		}
		return l.removeFilesBeyond(allowed)
	})
	return snapshot, err
}

func (l *Log) allowedSegments(tight bool) int {
	var needed, snapshots uint64
	for i := range l.shards {
		needed, snapshots = needed+l.shards[i].bytes, snapshots+l.shards[i].state.GetSnapshot().GetBytes()
	}
	slack := max(slackSegments, snapshots/l.cfg.SegmentBytes)
	if tight {
		slack = 2
	}
	return int(2*needed/l.cfg.SegmentBytes + slack)
}

// releaseOldSegments deals with the shards that need a segment from before the newest few.
func (l *Log) releaseOldSegments(allowed int, tight bool) (snapshot []uint32, err error) {
	old := l.index.Segments[:max(0, len(l.index.Segments)-allowed)]
	record, recordBytes := &wire.LogRecord{}, uint64(0)
	for shard := range l.cfg.Shards {
		s := &l.shards[shard]
		holdsOld := slices.Contains(old, s.oldest())
		// Writing a shard again needs no leader, so it also serves one whose entries cannot commit.
		switch worthSnapshot := s.committedBytes() > l.cfg.SegmentBytes/4; {
		case worthSnapshot && (holdsOld || tight && s.committedBytes() > s.state.GetSnapshot().GetBytes()/8):
			snapshot = append(snapshot, shard)
		case holdsOld && recordBytes < l.cfg.SegmentBytes/4: // The replicas' writes wait meanwhile, so the rest go next time.
			record.Writes = append(record.Writes, &wire.ShardWrite{Shard: shard, Whole: true, Entries: s.checkedEntries(), State: s.state})
			recordBytes += s.bytes
		}
	}
	if len(record.Writes) > 0 {
		err = l.append(record)
	}
	return snapshot, err
}

// addLargestTails keeps the committed entries of all shards, which their replicas also hold in memory, within a budget
// of the node. Entries up to half a shard's snapshot do not count, since saving one sooner would cost more than it frees.
func (l *Log) addLargestTails(snapshot []uint32) []uint32 {
	excess := make([]uint64, len(l.shards))
	var total uint64
	for i := range l.shards {
		tail := l.shards[i].committedBytes()
		if !slices.Contains(snapshot, uint32(i)) {
			excess[i] = tail - min(tail, l.shards[i].state.GetSnapshot().GetBytes()/2)
		}
		total += excess[i]
	}
	usual := tailSegments * l.cfg.SegmentBytes
	for total > min(cmp.Or(l.cfg.TailBytes, usual), usual) {
		largest := slices.Index(excess, slices.Max(excess))
		snapshot, total = append(snapshot, uint32(largest)), total-excess[largest]
		excess[largest] = 0
	}
	return snapshot
}

// dropUnneededSegments makes spares of the oldest segments. The index must be written before they are touched.
func (l *Log) dropUnneededSegments() (dropped bool) {
	segments := l.index.Segments
	for len(segments) > 1 && !slices.ContainsFunc(l.shards, func(s stored) bool { return s.oldest() == segments[0] }) {
		l.spares, segments, dropped = append(l.spares, segments[0].File), segments[1:], true
	}
	l.index.Segments = segments
	return dropped
}

// removeFilesBeyond removes spare files until the log has no more files than allowed. It lets the log keep
// a few more, since the need rises and falls with each snapshot, and new files are slower.
func (l *Log) removeFilesBeyond(allowed int) error {
	allowed += allowed / 2
	if len(l.index.Segments)+len(l.spares) <= allowed {
		return nil
	}
	if l.dropUnneededSegments() {
		if err := l.writeIndex(); err != nil {
			return err
		}
	}
	// Removing a large file takes a while, so only a few go at a time.
	for range min(len(l.spares), len(l.index.Segments)+len(l.spares)-allowed, 2*slackSegments) {
		if err := l.fs.Remove(l.segmentPath(l.spares[0])); err != nil {
			return err
		}
		l.spares = l.spares[1:]
	}
	return nil
}

// LargestShard returns the most bytes that one shard has in its snapshot and its entries. Its next snapshot takes about that at most.
func (l *Log) LargestShard() (bytes uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.shards {
		bytes = max(bytes, l.shards[i].state.GetSnapshot().GetBytes()+l.shards[i].bytes)
	}
	return bytes
}
