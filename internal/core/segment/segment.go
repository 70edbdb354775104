// Package segment keeps the bulk of a shard's state in immutable, checksummed files.
//
// A segment is a sequence of items. A checkpoint is a manifest, which lists segments, and a root, which refers to
// their items directly or through other items. The next checkpoint writes only the items that changed, and shares the
// other segments. The same form serves a replica's disk, a copy for another replica, and the chain in the store.
//
// The package knows nothing of what items hold, and does I/O only through a Store. Three invariants make it safe:
//
//   - A segment never changes, and its ID is never given to other bytes.
//   - No byte is returned before it has matched a checksum that was stored apart from it.
//   - A segment leaves the manifest only when exactly its items have been freed.
package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// ErrDamaged marks bytes that are not those that were written.
var ErrDamaged = errors.New("a segment of the catalog is damaged")

// An ID names a segment wherever it is copied. It is random, and never 0.
type ID uint64

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// A Lane has segments of its own. Items that die at a like age share one, so most segments empty without being cleaned.
type Lane uint8

// The lanes. Their numbers are stored.
const (
	Pages Lane = iota
	Index
	Queues
	lanes
)

// A Ref names an item. The zero Ref names none.
type Ref struct {
	Segment        ID
	Offset, Length uint32
	Sum            uint32
}

// RefBytes is the size of an encoded Ref.
const RefBytes = 20

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// IsZero reports whether the Ref names no item.
func (r Ref) IsZero() bool { return r.Segment == 0 }

// Key returns a number that is never 0, and that two items share only by a chance in 2^64.
func (r Ref) Key() uint64 {
	high, low := bits.Mul64(uint64(r.Segment), 0x9e3779b97f4a7c15)
	return max(1, high^low+uint64(r.Offset))
}

// Append encodes the Ref.
func (r Ref) Append(to []byte) []byte {
	to = order.AppendUint64(to, uint64(r.Segment))
	return order.AppendUint32(order.AppendUint32(order.AppendUint32(to, r.Offset), r.Length), r.Sum)
}

// ParseRef decodes the first RefBytes of data, which must have that many.
func ParseRef[T string | []byte](data T) Ref {
	var b [RefBytes]byte
	copy(b[:], data[:RefBytes])
	return Ref{ID(order.Uint64(b[:])), order.Uint32(b[8:]), order.Uint32(b[12:]), order.Uint32(b[16:])}
}

// Each item follows its owner, a uint64, and its length, a uint32.
const headBytes = 12

func refTo(segment ID, offset int, item []byte) Ref {
	return Ref{segment, uint32(offset), uint32(len(item)), crc32.Checksum(item, castagnoli)}
}

func (r Ref) verify(item []byte) error {
	if refTo(r.Segment, int(r.Offset), item) != r {
		return fmt.Errorf("%w: the item at %d of %v fails its checksum", ErrDamaged, r.Offset, r.Segment)
	}
	return nil
}

// Info identifies a segment's content.
type Info struct {
	ID    ID
	Bytes uint32
	Sum   uint64
}

// Verify checks that data is the whole segment.
func (i Info) Verify(data []byte) error {
	if len(data) != int(i.Bytes) || xxhash.Sum64(data) != i.Sum {
		return fmt.Errorf("%w: %v fails its checksum", ErrDamaged, i.ID)
	}
	return nil
}

// A Store holds segments, and may keep some of their items in memory.
type Store interface {
	// Next returns the ID of a new segment, and a size that it passes only if it has one item.
	Next() (id ID, bytes int)
	// Create takes a segment, which is readable at once. A replica's store writes it in the background.
	Create(info Info, data []byte) File
	// Open need not read anything. If the segment is absent, either it or the file's reads fail.
	Open(info Info) (File, error)
	// Congested reports that the disk is far behind, so whoever can wait should put nothing more.
	Congested() bool
	Cache
}

// A Cache may forget anything. It never waits for a disk, and is safe for concurrent use.
type Cache interface {
	Recall(r Ref) (item string, found bool)
	Remember(r Ref, item string)
	Forget(r Ref)
}

// A File is a stored segment, and is safe for concurrent use. Its store keeps it readable for as long as the File is reachable.
type File interface {
	io.ReaderAt
	// ReadAtOnce reports whether it could fill the buffer with no wait for a disk.
	ReadAtOnce(into []byte, offset int64) bool
	// Announce says that some bytes will soon be read. It may wait to open a file, but not for them.
	Announce(offset, bytes int64)
	// Failed is told of each read that failed or gave wrong bytes.
	Failed(cause error)
}
