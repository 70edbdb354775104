package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// A journal makes small new objects durable with one sync for all that arrive together, where their files would take two syncs each.
//
// The files are still the store: nothing reads the journal except replay, at the next start. A checkpoint syncs the file system,
// and then removes a segment of the journal. These rules make replay right:
//
//   - An object gets its name after its record is on disk, and before its segment is checkpointed.
//   - While a segment has a record for a path, that path's deletion is recorded too. So is any other kind of write to it,
//     before the write begins. Replay goes by the last record for each path.
//   - After a failed write nothing more is promised until a checkpoint has removed that segment.
type journal struct {
	// folder holds the segments. It stays open, so that a sync reports every error since the store started.
	folder *os.File
	// These wake the goroutines that write and that checkpoint.
	toWrite, toCheckpoint chan struct{}

	mu sync.Mutex
	// Records go to the last segment. Any before it is being checkpointed.
	segments []*segment
	// queue holds the batches that are not yet on disk. The first may be being written.
	queue []*batch
	// spare is the buffer of the last batch that was written.
	spare []byte
	// reserved is the size of the reserve, or 0 if there is none.
	reserved int64
}

type segment struct {
	number uint64
	// marker starts each frame. It is random, so no object's bytes and no older file's can pass for a frame.
	marker uint64
	// Only the goroutine that writes uses the file, until the segment has no users.
	file *os.File
	// users counts its batches that are not written, and its objects that are not named.
	users sync.WaitGroup

	// The journal's lock covers the rest.
	bytes int
	// replayBytes is the most room that its objects take as files.
	replayBytes int64
	// paths are those whose last record here is a put or a delete.
	paths map[string]bool
	// freed are the names that were removed in its time. A folder's ends in a slash.
	freed  map[string]bool
	broken error
}

// A batch is the records that share one frame and one sync.
type batch struct {
	segment *segment
	frame   []byte
	sealed  bool
	// err is set before done is closed.
	done chan struct{}
	err  error
}

const (
	// A segment is checkpointed at this size, or this age. The kernel writes files back at about that age anyway.
	segmentBytes = 256 << 20
	segmentAge   = 30 * time.Second
	// A frame takes no more records once it is this large.
	frameBytes = 4 << 20
)

// openJournal starts an empty journal in a folder that has none.
func openJournal(folder string) (*journal, error) {
	dir, err := os.Open(folder)
	if err != nil {
		return nil, err
	}
	j := &journal{folder: dir, toWrite: make(chan struct{}, 1), toCheckpoint: make(chan struct{}, 1)}
	j.segments = []*segment{newSegment(1)}
	j.fitReserve()
	go j.writeBatches()
	return j, nil
}

func newSegment(number uint64) *segment {
	return &segment{number: number, marker: rand.Uint64(), paths: map[string]bool{}, freed: map[string]bool{}}
}

func wake(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// add queues a record, and returns its batch. The caller holds the lock.
func (j *journal) add(r record) *batch {
	s := j.segments[len(j.segments)-1]
	var b *batch
	if len(j.queue) > 0 {
		b = j.queue[len(j.queue)-1]
	}
	if b == nil || b.sealed || b.segment != s || len(b.frame) >= frameBytes {
		b = &batch{segment: s, frame: append(j.spare, make([]byte, frameHeaderBytes)...), done: make(chan struct{})}
		j.queue, j.spare = append(j.queue, b), nil
		s.users.Add(1)
		wake(j.toWrite)
	}
	before := len(b.frame)
	b.frame = r.appendTo(b.frame)
	s.bytes += len(b.frame) - before
	if s.bytes >= segmentBytes {
		wake(j.toCheckpoint)
	}
	if r.kind != forgetRecord {
		s.paths[r.path] = true
	}
	return b
}

// trouble returns why nothing can be promised now, or nil. The caller holds the lock.
func (j *journal) trouble() error {
	for _, s := range j.segments {
		if s.broken != nil {
			return s.broken
		}
	}
	return nil
}

// has reports whether replay would change a path. The caller holds the lock.
func (j *journal) has(path string) bool {
	for _, s := range j.segments {
		if s.paths[path] {
			return true
		}
	}
	return false
}

// put records a new object, and then calls name. It declines if the journal is broken, has no reserve, or is far behind with its checkpoints.
func (j *journal) put(path string, data []byte, name func() error) error {
	j.mu.Lock()
	if j.trouble() != nil || j.segments[len(j.segments)-1].bytes >= 2*segmentBytes || !j.reserveFor(data) {
		j.mu.Unlock()
		return errUnusual
	}
	b := j.add(record{putRecord, path, data})
	b.segment.users.Add(1)
	j.mu.Unlock()
	defer b.segment.users.Done()
	<-b.done
	err := b.err
	if err == nil {
		err = name()
	}
	if err != nil {
		j.deleted(path)
	}
	return err
}

// deleted records that a path has no object, if replay would give it one. It reports whether it had to.
func (j *journal) deleted(path string) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	recorded := j.has(path)
	if recorded {
		j.add(record{kind: deleteRecord, path: path})
	}
	return recorded
}

// forget returns once replay is sure to leave a path alone. If the journal vouches for its object, it first calls sync.
func (j *journal) forget(path string, sync func() error) error {
	j.mu.Lock()
	recorded := j.has(path)
	j.mu.Unlock()
	if recorded {
		if err := sync(); err != nil {
			return err
		}
		j.mu.Lock()
		j.add(record{kind: forgetRecord, path: path})
		for _, s := range j.segments {
			delete(s.paths, path)
		}
		j.mu.Unlock()
	}
	// Another write may have queued that record a moment ago.
	return j.flush()
}

// flush returns once every record so far is on disk.
func (j *journal) flush() error {
	j.mu.Lock()
	queued := j.queue
	j.mu.Unlock()
	if len(queued) > 0 {
		<-queued[len(queued)-1].done
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.trouble()
}

// writeBatches runs for the life of the process. It writes a frame only after the one before is synced.
func (j *journal) writeBatches() {
	for range j.toWrite {
		for j.writeFirst() {
		}
	}
}

// writeFirst reports whether there was a batch to write.
func (j *journal) writeFirst() bool {
	j.mu.Lock()
	if len(j.queue) == 0 {
		j.mu.Unlock()
		return false
	}
	b := j.queue[0]
	b.sealed, b.err = true, j.trouble()
	j.mu.Unlock()
	if b.err == nil {
		b.err = j.write(b.segment, b.frame)
	}
	j.mu.Lock()
	j.queue, j.spare = j.queue[1:], b.frame[:0]
	if b.err != nil {
		b.segment.broken = b.err
		wake(j.toCheckpoint)
	}
	j.mu.Unlock()
	b.frame = nil
	close(b.done)
	b.segment.users.Done()
	return true
}

func (j *journal) write(s *segment, frame []byte) (err error) {
	if s.file == nil {
		name := filepath.Join(j.folder.Name(), segmentName(s.number, s.marker))
		if s.file, err = os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return err
		}
		if err := j.folder.Sync(); err != nil {
			return err
		}
	}
	sealFrame(frame, s.marker)
	if _, err := s.file.Write(frame); err != nil {
		return err
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	// Nothing reads these pages, and the next frame is cheaper in pages that were just freed.
	dropFromCache(s.file)
	return nil
}

// checkpoints runs until ctx ends, and then empties the journal. After an error the segments must stay for the next start,
// since the kernel may have dropped what it could not write.
func (j *journal) checkpoints(ctx context.Context) error {
	for last := false; !last; {
		select {
		case <-j.toCheckpoint:
		case <-time.After(segmentAge):
		case <-ctx.Done():
		}
		last = ctx.Err() != nil
		if err := j.checkpoint(); err != nil {
			return fmt.Errorf("syncing the store's files: %w", err)
		}
		j.fitReserve()
	}
	return nil
}

func (j *journal) checkpoint() error {
	j.mu.Lock()
	old := j.segments[0]
	if old.bytes == 0 && len(old.freed) == 0 {
		j.mu.Unlock()
		return nil
	}
	j.segments = append(j.segments, newSegment(old.number+1))
	// Any call for a checkpoint until now was for the old segment.
	select {
	case <-j.toCheckpoint:
	default:
	}
	j.mu.Unlock()
	old.users.Wait()
	if old.file != nil {
		// Whatever an error of Close could mean, a sync has reported already.
		_ = old.file.Close()
		if err := retire(j.folder, old.file.Name()); err != nil {
			return err
		}
	} else if len(old.freed) > 0 {
		if err := syncRemovals(j.folder); err != nil {
			return err
		}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.segments = j.segments[1:]
	return nil
}

// retire syncs the files that some segments vouch for, and then removes the segments for good, oldest first.
func retire(folder *os.File, segments ...string) error {
	if err := syncFileSystem(folder.Fd()); err != nil {
		return err
	}
	for _, name := range segments {
		if err := errors.Join(unlink(name), folder.Sync()); err != nil {
			return err
		}
	}
	return nil
}
