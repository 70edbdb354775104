package logstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	logName    = "log"
	indexName  = "index"
	indexMagic = "TAMPINDX"

	// Starting a segment costs a few syncs, so they are large unless the disk is small.
	maxSegmentBytes = 16 << 20
	segmentsPerDisk = 64
	// A boot reads this many segments at once.
	segmentReaders = 8
	// The index remembers this many of the processes that wrote to the log.
	rememberedWriters = 256
	// A larger buffer, as after a replica's recovery, is not kept for the next write.
	maxKeptBufferBytes = 8 << 20
)

// LogConfig describes a node's log.
type LogConfig struct {
	// Shards is the number in the cluster.
	Shards uint32
	// Marker, unless nil, is read at the start and set after each sync. The log closes it.
	Marker *Marker
	// Lone says that the shards have no other replica. Each write then takes a second sync, so that a boot can tell a damaged last record from a torn one.
	Lone bool
	// SegmentBytes is the size at which a segment is full. Zero suits it to the disk.
	SegmentBytes uint64
	// TailBytes, unless 0, lowers how much committed log all shards together may have before Tidy asks for snapshots.
	TailBytes uint64
}

// A Write is a replica's write, with its shard.
type Write struct {
	Shard uint32
	*replica.Write
}

// Log holds the entries and states of all the replicas of a node, so that one sync serves them all.
// Its methods are safe for concurrent use.
//
// The index file lists the segments in use. It is replaced before a segment gets its first record, and
// before a file is reused or removed. So every listed file must exist, and no other file is ever read.
type Log struct {
	fs  vfs.FS
	dir string
	cfg LogConfig

	mu     sync.Mutex
	index  *wire.LogIndex
	shards []stored
	// spares are the files that the index does not list.
	spares   []uint64
	lastFile uint64
	// head is the open file of the last segment. It is nil until the first write, since a boot starts a new segment.
	head vfs.File
	// doubted is the last record of a segment that the boot found unsealed, until this process has written and synced it again.
	doubted []byte
	// headIsNew says that the head is a file that grows. It is left as soon as there is a spare.
	headIsNew bool
	writer    *wire.LogWriter // This process, and the last record so far.
	marked    *wire.LogWriter // The one that the marker is to name.
	syncs     []*wire.SyncMarker
	buffer    []byte
	// waiting is nil for each shard that is judged by the marked writer. For the others it holds the record that stands in for that.
	waiting []*wire.LogWriter
	// waitingFor is the marked writer for which waiting was last stored, or nil if it has changed since.
	waitingFor *wire.LogWriter
	// inMarker is the id of the writer that the marker names now.
	inMarker uint64
	// distrusted holds the states that the boot found to be out of date, until the first record has them.
	distrusted []*wire.ShardWrite
	evidence   string
	// synced is the open file of that name, once a lone log has been written.
	synced vfs.File
	// After a failed write nothing is known of the disk, so every later write fails too.
	failed error
}

// OpenLog reads the log, and returns each shard's state, entries and sync marker. It changes nothing on
// the disk. A folder without a log has an empty one.
func (f *Folder) OpenLog(cfg LogConfig) (*Log, []replica.Boot, error) {
	return openLog(f.patient(), f.path(logName), cfg)
}

func openLog(fs vfs.FS, dir string, cfg LogConfig) (*Log, []replica.Boot, error) {
	l := &Log{
		fs: fs, dir: dir, cfg: cfg, index: &wire.LogIndex{}, shards: make([]stored, cfg.Shards),
		writer: &wire.LogWriter{Id: rand.Uint64()}, syncs: make([]*wire.SyncMarker, cfg.Shards),
		waiting: make([]*wire.LogWriter, cfg.Shards),
	}
	if cfg.SegmentBytes == 0 {
		l.cfg.SegmentBytes = maxSegmentBytes
		if usage, err := fs.GetDiskUsage(fs.PathDir(dir)); err == nil {
			l.cfg.SegmentBytes = min(maxSegmentBytes, max(usage.TotalBytes/segmentsPerDisk, pageBytes))
		}
	}
	if err := l.readIndex(); err != nil {
		return nil, nil, fmt.Errorf("read %s: %w", fs.PathJoin(dir, indexName), err)
	}
	if err := l.readSegments(); err != nil {
		return nil, nil, err
	}
	if err := l.findLoss(); err != nil {
		return nil, nil, err
	}
	boots := make([]replica.Boot, cfg.Shards)
	for shard := range l.shards {
		s := &l.shards[shard]
		if err := s.check(); err != nil {
			return nil, nil, fmt.Errorf("read shard %d in %s: %w", shard, dir, err)
		}
		boots[shard] = replica.Boot{State: s.state, Entries: s.logEntries(), Marker: l.syncs[shard]}
	}
	return l, boots, nil
}

func (l *Log) readIndex() error {
	names, err := l.fs.List(l.dir)
	if err != nil {
		return unlessMissing(err)
	}
	for _, name := range names {
		number, isSegment := strings.CutSuffix(name, segmentSuffix)
		if file, err := strconv.ParseUint(number, 10, 64); isSegment && err == nil {
			l.spares, l.lastFile = append(l.spares, file), max(l.lastFile, file)
		}
	}
	slices.Sort(l.spares)
	file, err := l.fs.Open(l.fs.PathJoin(l.dir, indexName))
	switch {
	case errors.Is(err, os.ErrNotExist) && len(l.spares) > 0:
		return corrupt("%w", err)
	case err != nil:
		return unlessMissing(err)
	}
	defer file.Close()
	err = readMessage(file, indexMagic, l.index.UnmarshalVT)
	for _, s := range l.index.Segments {
		l.spares = slices.DeleteFunc(l.spares, func(file uint64) bool { return file == s.File })
	}
	return err
}

// readSegments decodes several segments at once, since a large catalog has gigabytes of them, and applies them in order.
func (l *Log) readSegments() error {
	decoded := make([]decodedSegment, segmentReaders)
	for segments := range slices.Chunk(l.index.Segments, segmentReaders) {
		var readers sync.WaitGroup
		for i, s := range segments {
			readers.Go(func() { decoded[i].read(l.fs, l.segmentPath(s.File), s) })
		}
		readers.Wait()
		for i, s := range segments {
			if err := l.applySegment(&decoded[i], s); err != nil {
				return fmt.Errorf("read %s: %w", l.segmentPath(s.File), err)
			}
		}
	}
	if writers := l.index.Writers; len(writers) > 0 {
		writers[len(writers)-1].LastRecord = l.writer.LastRecord
	}
	return nil
}

func (l *Log) applySegment(decoded *decodedSegment, s *wire.Segment) error {
	if decoded.err != nil {
		return decoded.err
	}
	if s.Bytes = decoded.bytes; !s.Sealed {
		l.doubted = slices.Clone(decoded.lastRecord)
	}
	for _, record := range decoded.records {
		if err := l.apply(record, s); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) apply(record *wire.LogRecord, in *wire.Segment) error {
	for _, w := range record.Writes {
		if w.Shard >= l.cfg.Shards {
			return corrupt("a record is for shard %d, of %d", w.Shard, l.cfg.Shards)
		}
		l.shards[w.Shard].apply(w, in)
	}
	l.writer.LastRecord = record.Number
	return nil
}

// SyncFound makes what the boot has read durable. Call it before deleting anything that only an earlier record names.
func (l *Log) SyncFound() error {
	return l.change(func() error {
		if len(l.index.Segments) == 0 {
			return nil
		}
		last, err := l.fs.OpenReadWrite(l.segmentPath(l.lastSegment().File), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return errors.Join(l.secureDoubted(last), last.Close(), syncDir(l.fs, l.dir), syncDir(l.fs, l.fs.PathDir(l.dir)))
	})
}

// secureDoubted puts the last record that the boot has read on the disk. The boot may have read it from memory, if the last
// process was killed before its sync, or if that sync failed. Syncing again is not enough: after a failed sync, Linux keeps
// the pages and marks them as clean, so the next sync writes nothing and succeeds. Writing the same bytes again can tear nothing.
func (l *Log) secureDoubted(last vfs.File) error {
	record := l.doubted
	if l.doubted = nil; len(record) > 0 {
		if _, err := last.WriteAt(record, int64(l.lastSegment().Bytes)-int64(len(record))); err != nil {
			return err
		}
	}
	return last.SyncData()
}

// Write makes the writes as one atomic change, syncs it, and then sets the sync marker.
func (l *Log) Write(writes ...Write) error {
	record := &wire.LogRecord{Writes: make([]*wire.ShardWrite, len(writes))}
	for i, w := range writes {
		record.Writes[i] = &wire.ShardWrite{
			Shard: w.Shard, TruncateFrom: w.TruncateFrom, DropThrough: w.DropThrough, Entries: w.Entries, State: w.State,
		}
	}
	return l.change(func() error {
		if err := l.append(record); err != nil {
			return err
		}
		if err := l.noteSynced(); err != nil {
			return err
		}
		for _, w := range writes {
			l.syncs[w.Shard] = w.State.GetMarker()
			if !l.onlyArrives(w.State) && (w.State.GetMarker() != nil || w.State.GetTenure() != wire.Tenure_TENURE_HOLDING) {
				l.endWait(w.Shard)
			}
		}
		return l.setMarker()
	})
}

// Forget empties what the log holds of a shard, durably.
func (l *Log) Forget(shard uint32) error {
	return l.change(func() error {
		if err := l.append(&wire.LogRecord{Writes: []*wire.ShardWrite{{Shard: shard, Whole: true}}}); err != nil {
			return err
		}
		l.endWait(shard)
		return l.storeWaiting()
	})
}

func (l *Log) change(step func() error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failed == nil {
		l.failed = step()
	}
	return l.failed
}

func (l *Log) append(record *wire.LogRecord) error {
	if l.head == nil || l.lastSegment().Bytes >= l.cfg.SegmentBytes || l.headIsNew && len(l.spares) > 0 {
		if err := l.startSegment(); err != nil {
			return err
		}
	}
	s := l.lastSegment()
	record.Number = l.writer.LastRecord + 1
	if l.distrusted != nil {
		record.Writes, l.distrusted = append(l.distrusted, record.Writes...), nil
	}
	data, size, err := encodeRecord(l.buffer, s.Salt, s.Bytes, record)
	if err != nil {
		return err
	}
	if cap(data) <= maxKeptBufferBytes {
		l.buffer = data
	}
	if _, err := l.head.WriteAt(data, int64(s.Bytes)); err != nil {
		return err
	}
	if err := l.head.SyncData(); err != nil {
		return err
	}
	s.Bytes += size
	return l.apply(record, s)
}

func (l *Log) lastSegment() *wire.Segment { return l.index.Segments[len(l.index.Segments)-1] }

// startSegment seals the last segment and begins another, in a spare file if there is one.
// Syncing a file that does not grow writes no metadata, and is quicker.
func (l *Log) startSegment() error {
	if l.head == nil {
		if err := l.beginWriting(); err != nil {
			return err
		}
	}
	if err := l.sealHead(); err != nil {
		return err
	}
	l.dropUnneededSegments()
	next, reused := &wire.Segment{File: l.lastFile + 1, Salt: rand.Uint64()}, len(l.spares) > 0
	if reused {
		next.File, l.spares = l.spares[0], l.spares[1:]
	}
	head, err := l.fs.OpenReadWrite(l.segmentPath(next.File), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.head, l.headIsNew, l.lastFile = head, !reused, max(l.lastFile, next.File)
	// Even a spare may have been made by a process that died before it synced the folder.
	if err := syncDir(l.fs, l.dir); err != nil {
		return err
	}
	l.index.Segments = append(l.index.Segments, next)
	return l.writeIndex()
}

// beginWriting precedes the first change that this process makes.
func (l *Log) beginWriting() error {
	if len(l.index.Segments) == 0 {
		// The index comes before any segment, so that segments without one always mean damage.
		if err := makeDir(l.fs, l.dir); err != nil {
			return err
		}
		if err := l.writeIndex(); err != nil {
			return err
		}
	} else {
		head, err := l.fs.OpenReadWrite(l.segmentPath(l.lastSegment().File), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		l.head = head
		if err := l.secureDoubted(head); err != nil {
			return err
		}
	}
	if err := syncDir(l.fs, l.fs.PathDir(l.dir)); err != nil {
		return err
	}
	l.index.Writers = l.index.Writers[max(0, len(l.index.Writers)-rememberedWriters):]
	l.index.Writers = append(l.index.Writers, &wire.LogWriter{Id: l.writer.Id})
	return nil
}

func (l *Log) sealHead() error {
	head := l.head
	if head == nil {
		return nil
	}
	l.head, l.lastSegment().Sealed = nil, true
	return head.Close()
}

func (l *Log) writeIndex() error {
	data, err := l.index.MarshalVT()
	if err != nil {
		return err
	}
	return writeAtomically(l.fs, l.fs.PathJoin(l.dir, indexName), func(w io.Writer) error {
		return WriteFramed(w, indexMagic, bytes.NewReader(data))
	})
}

func (l *Log) segmentPath(file uint64) string { return l.fs.PathJoin(l.dir, segmentName(file)) }

// Close seals the last segment, so that the next boot finds any damage to it, even in its last record.
func (l *Log) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	var err error
	switch {
	case l.head == nil:
	case l.failed != nil:
		err = l.head.Close()
	default:
		err = errors.Join(l.sealHead(), l.writeIndex())
	}
	l.head, l.failed = nil, cmp.Or(l.failed, os.ErrClosed)
	if synced := l.synced; synced != nil {
		l.synced, err = nil, errors.Join(err, synced.Close())
	}
	if l.cfg.Marker != nil {
		err = errors.Join(err, l.cfg.Marker.close())
	}
	return err
}
