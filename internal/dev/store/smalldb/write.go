package smalldb

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A frame takes no more changes once it is this large.
const maxFrameBytes = 2 << 20

type kind int

const (
	put kind = iota
	remove
	// move appends an object again, if it is still at from.
	move
	// carry appends the tombstone of from again.
	carry
	// seal ends the segment that is being written.
	seal
)

type change struct {
	kind   kind
	key    string
	header Header
	data   []byte
	from   place
	// The writer sets call.err, if anything fails, before it counts the change done.
	call *call
}

type call struct {
	done sync.WaitGroup
	err  error
}

// A writer is the one goroutine that appends frames and changes the index. What queues during one frame's sync is the next frame.
type writer struct {
	queueMu       sync.Mutex
	queue         []change
	wake, stopped chan struct{}
	// broken is closed once failure is set.
	broken  chan struct{}
	failure error

	// The rest is the goroutine's own.
	active      *segment
	triedNumber uint32
	// tables has the heads of the active segment's frames.
	tables []byte
	frame  []byte
	// touched has the keys that the frame changes.
	touched map[string]bool
}

// Broken is closed if a write or a sync has failed for any reason but a full disk. Every later change fails with Err, since
// only a new start can tell what the disk has. A put that had failed might otherwise return then, and hide a later write.
func (d *DB) Broken() <-chan struct{} { return d.broken }

// Err returns why the database is broken, or nil.
func (d *DB) Err() error {
	select {
	case <-d.broken:
		return d.failure
	default:
		return nil
	}
}

func (d *DB) startWriter() {
	d.wake, d.stopped, d.broken, d.touched = make(chan struct{}, 1), make(chan struct{}), make(chan struct{}), map[string]bool{}
	go func() {
		defer close(d.stopped)
		var taken []change
		for range d.wake {
			d.queueMu.Lock()
			taken, d.queue = d.queue, taken[:0]
			d.queueMu.Unlock()
			for rest := taken; len(rest) > 0; {
				n, err := d.writeFrame(rest)
				for _, c := range rest[:n] {
					if err != nil {
						c.call.err = err
					}
					c.call.done.Done()
				}
				rest = rest[n:]
			}
			clear(taken)
		}
	}()
}

func (d *DB) stopWriter() {
	close(d.wake)
	<-d.stopped
}

// submit returns once all the changes are on disk, or have failed.
func (d *DB) submit(changes ...change) error {
	if len(changes) == 0 {
		return nil
	}
	c := &call{}
	c.done.Add(len(changes))
	d.queueMu.Lock()
	for _, each := range changes {
		each.call = c
		d.queue = append(d.queue, each)
	}
	d.queueMu.Unlock()
	select {
	case d.wake <- struct{}{}:
	default:
	}
	c.done.Wait()
	return c.err
}

// writeFrame carries out the first of some changes, and returns how many.
func (d *DB) writeFrame(changes []change) (n int, err error) {
	if err := d.Err(); err != nil {
		return len(changes), err
	}
	if changes[0].kind == seal {
		d.sealActive()
		return 1, nil
	}
	n, effective, dataBytes := d.startFrame(changes)
	if len(d.frame) == frameHeaderBytes {
		return n, nil
	}
	headBytes := len(d.frame)
	for _, c := range effective {
		d.frame = append(d.frame, c.data...)
	}
	highest, alike := changes[0].layer(), n
	for i := range changes[:n] {
		if l := changes[i].layer(); l != changes[0].layer() {
			highest, alike = max(highest, l), min(alike, i)
		}
	}
	err = d.appendFrame(highest, headBytes, dataBytes)
	if IsFull(err) && d.Err() == nil && alike < n {
		return d.writeFrame(changes[:alike]) // A delete must not fail for the sake of a put beside it.
	}
	if err != nil {
		return n, err
	}
	d.apply(d.frame[:headBytes], effective)
	if d.active.size >= d.segmentBytes {
		d.sealActive()
	}
	return n, nil
}

// startFrame puts the table of the first changes in the frame. It returns how many it took, and those that change the index.
func (d *DB) startFrame(changes []change) (n int, effective []*change, dataBytes int64) {
	d.frame = append(d.frame[:0], make([]byte, frameHeaderBytes)...)
	clear(d.touched)
	for ; n < len(changes) && int64(len(d.frame))+dataBytes < maxFrameBytes; n++ {
		c := &changes[n]
		if c.kind == carry {
			d.frame = appendTombstone(d.frame, c.from)
			continue
		}
		// A second change of a key needs the index to have the first.
		if c.kind == seal || d.touched[c.key] {
			break
		}
		old, found := d.index.Get(c.key)
		if c.kind == remove && !found || c.kind == move && (!found || old.place != c.from) {
			continue
		}
		if found {
			d.frame = appendTombstone(d.frame, old.place)
		}
		if c.kind != remove {
			d.frame, dataBytes = appendRecord(d.frame, c.key, c.header), dataBytes+int64(len(c.data))
		}
		d.touched[c.key], effective = true, append(effective, c)
		if c.kind != remove && len(c.data) == 0 {
			return n + 1, effective, dataBytes // The next object would have the same place.
		}
	}
	return n, effective, dataBytes
}

// appendFrame writes the frame and syncs it. On a full disk it uses the reserve, if a change of some layer may.
func (d *DB) appendFrame(l layer, headBytes int, dataBytes int64) error {
	if d.active != nil && d.active.wasPiece && !d.mayUseReserve(l, int64(len(d.frame))) {
		return syscall.ENOSPC
	}
	err := d.appendTo(d.create, headBytes, dataBytes)
	for IsFull(err) && d.Err() == nil && d.reserve.pieces.Load() > 0 && d.mayUseReserve(l, int64(len(d.frame))) {
		err = d.appendTo(d.takePiece, headBytes, dataBytes)
	}
	return err
}

func (d *DB) create(s *segment) (err error) {
	s.file, err = d.fs.Create(d.pathOf(s, segmentSuffix), vfs.WriteCategoryUnspecified)
	return err
}

func (d *DB) takePiece(s *segment) (err error) {
	s.file, err = d.reserve.spend(d.pathOf(s, segmentSuffix))
	s.wasPiece = true
	return err
}

// appendTo adds the frame to the active segment, for which it may have to make a file. If the disk is full, the segment is left as it was.
func (d *DB) appendTo(makeFile func(*segment) error, headBytes int, dataBytes int64) error {
	if d.active == nil {
		if err := d.startSegment(makeFile); err != nil {
			return err
		}
	}
	s := d.active
	head(d.frame[:headBytes]).finish(s.marker, s.size, dataBytes)
	written, err := s.file.WriteAt(d.frame, s.size)
	if IsFull(err) && written < len(d.frame) {
		// The file may end in part of the frame, which no start can take for whole. Its room is wanted, but a power cut
		// could bring it back, so nothing is written in its place. Nor is there room for the segment's tables.
		s.cutOffTail()
		d.tables = d.tables[:0]
		d.sealActive()
		return err
	}
	if err == nil {
		err = d.sync(s.file)
	}
	if err != nil {
		d.failure = fmt.Errorf("writing %s: %w", d.pathOf(s, segmentSuffix), err)
		close(d.broken)
	}
	return err
}

// cutOffTail gives the disk whatever room the file has beyond its frames.
func (s *segment) cutOffTail() {
	if f, ok := s.file.(interface{ Truncate(size int64) error }); ok {
		_ = f.Truncate(s.size)
	}
}

func (d *DB) startSegment(makeFile func(*segment) error) error {
	// A number that has been tried is not used again, since its file may yet come back.
	d.triedNumber = max(d.triedNumber, d.lastNumber) + 1
	s := &segment{number: d.triedNumber, marker: rand.Uint64(), tombstones: map[uint32]int64{}}
	if err := makeFile(s); err != nil {
		return err
	}
	if err := d.syncDir(); err != nil {
		return errors.Join(err, s.file.Close(), d.fs.Remove(d.pathOf(s, segmentSuffix)))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.active, d.segments[s.number], d.lastNumber = s, s, s.number
	return nil
}

func (d *DB) sealActive() {
	s := d.active
	if s == nil {
		return
	}
	if s.size == 0 && d.fs.Remove(d.pathOf(s, segmentSuffix)) == nil {
		// It has at most part of a frame.
		_ = s.file.Close()
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.segments, s.number)
		d.active = nil
		return
	}
	if s.wasPiece {
		s.cutOffTail()
	}
	d.saveTables(s, d.tables)
	d.mu.Lock()
	defer d.mu.Unlock()
	s.sealed, d.active, d.tables = true, nil, d.tables[:0]
}

// apply shows a frame that is on disk.
func (d *DB) apply(h head, effective []*change) {
	s, now := d.active, time.Now()
	d.tables = append(d.tables, h...)
	d.held.Add(h.end() - s.size)
	d.mu.Lock()
	defer d.mu.Unlock()
	s.size, s.synced = h.end(), h.end()
	h.each(s.number, func([]byte, entry) {}, func(of place) { s.tombstones[of.segment]++ })
	offset := uint32(h.offset()) + uint32(len(h))
	for _, c := range effective {
		var old entry
		var found bool
		if c.kind == remove {
			old, found = d.index.Delete(c.key)
			d.Earn(int64(old.Size))
		} else {
			old, found = d.index.Set(c.key, entry{c.header, place{s.number, offset}})
			s.live, offset = s.live+roomOf(c.key, c.header), offset+c.header.Size
		}
		if !found {
			continue
		}
		was := d.segments[old.segment]
		if was.live -= roomOf(c.key, old.Header); was.firstDeath.IsZero() {
			was.firstDeath = now
		}
	}
	d.objects.Store(int64(d.index.Len()))
}
