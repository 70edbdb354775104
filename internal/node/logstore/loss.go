package logstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/wire"
)

// A log that reads without a fault may still lack records that were synced: it is an old copy, or its last record is
// damaged and looks torn. Two things outside the segments can show that: the sync marker, and in a log whose shards
// have no other replica, the file log/synced. That holds the number of the last record, and its CRC-32C. It is synced
// after the record and before anything depends on it, so it never names one that a power cut has torn.
//
// The next write replaces both. So what they show is first put in each shard's state, and goes into that write's record.

const (
	syncedName  = "synced"
	syncedBytes = 8 + 4
)

// Loss returns the shards whose states this boot has found to be out of date, and the evidence.
func (l *Log) Loss() (shards []uint32, evidence string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range l.distrusted {
		shards = append(shards, w.Shard)
	}
	return shards, l.evidence
}

// findLoss keeps the markers that vouch for their shards. If the log has lost records, it distrusts every other shard,
// unless that is known to have waited through all of them.
func (l *Log) findLoss() error {
	writer, syncs, err := l.cfg.Marker.read(l.cfg.Shards)
	if err != nil {
		return err
	}
	l.inMarker = writer.GetId()
	waiting, err := l.cfg.Marker.readWaiting(writer, l.cfg.Shards)
	if err != nil {
		return err
	}
	synced, err := l.readSynced()
	if err != nil {
		return err
	}
	// A disk that has all that the marker names, and does not match it, has been in use on another machine since.
	place := l.placeOf(writer)
	includesMarked := place >= 0
	// A marker that a migration has carried over names no writer, and speaks only for single shards.
	lacksRecords := writer.GetId() != 0 && !includesMarked
	l.marked = cmp.Or(writer, &wire.LogWriter{})
	// A log that a replica last ran from raises the marker to its end. So does one that may soon forget the marked writer.
	ran := slices.ContainsFunc(l.shards, func(s stored) bool { return s.state.GetMarker() != nil })
	if n := len(l.index.Writers); n > 0 && !lacksRecords && (ran || includesMarked && n-place > rememberedWriters/2) {
		l.marked = proto.CloneOf(l.index.Writers[n-1])
	}
	l.evidence = "its sync marker names a later write"
	cutShort := synced > l.writer.LastRecord
	if cutShort {
		lacksRecords, l.evidence = true, fmt.Sprintf("its log ends at record %d, but record %d was synced", l.writer.LastRecord, synced)
	}
	for shard := range l.cfg.Shards {
		state := l.shards[shard].state
		var marker *wire.SyncMarker
		if syncs != nil {
			marker = syncs[shard]
		}
		intact := recovery.Intact(state, marker)
		missedNothing := !cutShort && waiting[shard] != nil && l.has(waiting[shard])
		switch {
		case intact:
			l.syncs[shard] = marker
		case state == nil:
		case lacksRecords && !missedNothing && (l.cfg.Lone || state.Origin != wire.Origin_ORIGIN_INIT), // With peers, a birth is no proof by itself.
			!includesMarked && !missedNothing && marker != nil && state.Marker != nil:
			l.shards[shard].state = recovery.Distrusted(proto.CloneOf(state))
			l.distrusted = append(l.distrusted, &wire.ShardWrite{Shard: shard, State: l.shards[shard].state})
		}
		switch {
		case missedNothing && includesMarked && place == len(l.index.Writers)-1, intact && l.onlyArrives(state):
			l.waiting[shard] = waiting[shard] // Nothing of it has been written since, so it cannot have run elsewhere.
		case !intact && !cutShort && (marker == nil || writer.GetId() != 0):
			// No writer can stand in for what a short log shows, or a marker that a migration has carried over.
			l.beginWait(shard, cmp.Or(waiting[shard], writer, &wire.LogWriter{}))
		}
	}
	return nil
}

// placeOf returns the writer's place in the index, or -1 unless the log has that record of it.
func (l *Log) placeOf(writer *wire.LogWriter) int {
	return slices.IndexFunc(l.index.Writers, func(w *wire.LogWriter) bool {
		return w.Id == writer.GetId() && w.LastRecord >= writer.GetLastRecord()
	})
}

// setMarker follows the sync of a record. The marker names this process's records only once a replica has started.
// Until then it has promised nothing, and if its log is the wrong one, the right one may still be put back.
func (l *Log) setMarker() error {
	if l.cfg.Marker == nil {
		return nil
	}
	if l.marked != l.writer && slices.ContainsFunc(l.syncs, func(m *wire.SyncMarker) bool { return m != nil }) {
		l.marked = l.writer
	}
	if err := l.storeWaiting(); err != nil {
		return err
	}
	if err := l.cfg.Marker.set(l.marked, l.syncs); err != nil || l.inMarker == l.marked.Id {
		return err
	}
	l.inMarker = l.marked.Id
	return l.cfg.Marker.dropWaitingBefore()
}

// readSynced returns 0 unless the file is there and whole.
func (l *Log) readSynced() (uint64, error) {
	if !l.cfg.Lone {
		return 0, nil
	}
	file, err := l.fs.Open(l.fs.PathJoin(l.dir, syncedName))
	if err != nil {
		return 0, unlessMissing(err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, syncedBytes))
	if len(data) != syncedBytes || crc32.Checksum(data[:8], castagnoli) != binary.BigEndian.Uint32(data[8:]) {
		return 0, err
	}
	return binary.BigEndian.Uint64(data), err
}

// noteSynced follows the sync of a record.
func (l *Log) noteSynced() (err error) {
	if !l.cfg.Lone {
		return nil
	}
	if l.synced == nil {
		if l.synced, err = l.fs.OpenReadWrite(l.fs.PathJoin(l.dir, syncedName), vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		if err := syncDir(l.fs, l.dir); err != nil {
			return err
		}
	}
	data := binary.BigEndian.AppendUint64(make([]byte, 0, syncedBytes), l.writer.LastRecord)
	_, err = l.synced.WriteAt(binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli)), 0)
	return errors.Join(err, l.synced.SyncData())
}
