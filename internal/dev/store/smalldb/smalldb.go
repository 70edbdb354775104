// Package smalldb keeps the small objects of "tamp store" in a few large files, called segments. Objects that arrive
// together share one write and one sync, and none costs a file. An index in memory says where each object is.
//
// A segment is only appended to. A delete appends a tombstone, which names the place of the record that it ends.
// So does an overwrite, in the same frame as the new record. The objects are therefore all records that no tombstone
// names, in whatever order the segments are read. To free room, what is still needed of a segment is appended
// again, and the segment is removed.
//
// journal/small-objects-in-segments.md says why this is not Pebble.
package smalldb

import (
	"crypto/md5"
	"errors"
	"hash/crc32"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/btree"
)

// These bound the index's memory, the open files, and the time that a start takes.
const (
	maxObjects  = 4_000_000
	maxSegments = 8192
)

// A Header describes an object.
type Header struct {
	Size, CRC32C uint32
	UnixNano     int64
	MD5          [md5.Size]byte
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Describe returns the header of an object that is written now.
func Describe(data []byte) Header {
	return Header{uint32(len(data)), crc32.Checksum(data, castagnoli), time.Now().UnixNano(), md5.Sum(data)}
}

// Modified is when the object was written.
func (h Header) Modified() time.Time { return time.Unix(0, h.UnixNano) }

// A place is where an object's bytes start. No two records have the same, since an empty object is the last of its frame.
type place struct{ segment, offset uint32 }

type entry struct {
	Header
	place
}

// Options say how to open a database.
type Options struct {
	// NoSync leaves writes to the kernel. They survive the process, but not a power cut.
	NoSync bool
	// ReadOnly changes nothing in the folder. The database then serves only reads.
	ReadOnly bool
	// HasCensus says that the folder was given a census, so that a folder without one is incomplete.
	HasCensus bool
	Logger    *slog.Logger
	// Tests set these.
	fs           vfs.FS
	segmentBytes int64
}

// A DB is safe for concurrent use. A change shows only once it is on disk.
type DB struct {
	Options
	dir     string
	reserve *reserve
	// held is the size of all segments, and objects the length of the index.
	held, objects atomic.Int64
	// earned is how many bytes may be written while the reserve is short. See Admit.
	earned atomic.Int64
	// starved is set while puts are refused that were admitted.
	starved atomic.Bool

	// mu guards the index, the segments and their counts.
	mu         sync.RWMutex
	index      btree.Map[string, entry]
	segments   map[uint32]*segment
	lastNumber uint32

	writer
	// reclaiming lets one call at a time remove segments, and write the census.
	reclaiming  sync.Mutex
	savedCensus []byte
}

type segment struct {
	number uint32
	marker uint64
	file   vfs.File
	// size is that of its whole frames, and live the part of it that records of present objects take.
	size, live int64
	// synced is how much of it is known to have reached the disk. Only a crash leaves that less than the size.
	synced int64
	// tombstones counts those in it, by the segment that they name.
	tombstones map[uint32]int64
	// firstDeath is when one of its objects first went, if any has.
	firstDeath time.Time
	// A sealed segment takes no more frames, and nothing is needed of one that is leaving.
	sealed, leaving bool
	// wasPiece is set if it came from the reserve.
	wasPiece bool
}

// Close must follow every other call.
func (d *DB) Close() (err error) {
	if !d.ReadOnly {
		d.stopWriter()
	}
	for _, s := range d.segments {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

// IsCrowded reports whether new objects should go elsewhere.
func (d *DB) IsCrowded() bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.index.Len() >= maxObjects || len(d.segments) >= maxSegments
}

// Put stores an object, and returns once it is on disk.
func (d *DB) Put(key string, h Header, data []byte) error {
	if len(data) != int(h.Size) || len(data) > maxFrameBytes || len(key) > maxKeyBytes {
		return errors.New("the object is too large, or not the one that its header describes")
	}
	return d.submit(change{kind: put, key: key, header: h, data: data})
}

// Remove deletes the objects that there are of some keys, and returns once that is on disk. If it fails, some may have gone.
func (d *DB) Remove(keys ...string) error {
	changes := make([]change, len(keys))
	for i, key := range keys {
		changes[i] = change{kind: remove, key: key}
	}
	return d.submit(changes...)
}

// Head returns an object's header, if there is one.
func (d *DB) Head(key string) (h Header, found bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	e, found := d.index.Get(key)
	return e.Header, found
}

// Read fills a buffer from an object, if there is one. Given the header, choose says which buffer and from where.
// It is called again if the object moves meanwhile, and may return no buffer.
func (d *DB) Read(key string, choose func(Header) (buffer []byte, offset int64)) (h Header, found bool, err error) {
	for {
		d.mu.RLock()
		e, found := d.index.Get(key)
		s := d.segments[e.segment]
		d.mu.RUnlock()
		if !found {
			return Header{}, false, nil
		}
		buffer, offset := choose(e.Header)
		if len(buffer) == 0 {
			return e.Header, true, nil
		}
		if _, err := s.file.ReadAt(buffer, int64(e.offset)+offset); !errors.Is(err, os.ErrClosed) || d.has(s.number) {
			return e.Header, true, err
		}
	}
}

// Get returns a whole object, if there is one.
func (d *DB) Get(key string) (h Header, data []byte, found bool, err error) {
	h, found, err = d.Read(key, func(h Header) ([]byte, int64) {
		data = make([]byte, h.Size)
		return data, 0
	})
	return h, data, found, err
}

// First returns the first object whose key is not before from, if there is one.
func (d *DB) First(from string) (key string, h Header, found bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	d.index.Ascend(from, func(k string, e entry) bool {
		key, h, found = k, e.Header, true
		return false
	})
	return key, h, found
}

func (d *DB) has(segment uint32) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.segments[segment] != nil
}
