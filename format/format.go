// Package format merges, scans and writes runs of sorted files. A file format supplies a Reader and
// a Writer; the merge rules, the checks on inputs and the splitting of outputs are here, once.
package format

import (
	"bytes"
	"errors"
	"io"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/format/internal/merging"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// MaxKeyBytes is the catalog's limit on the ends of a file's key range. It binds every key, since a
// merge may end a file at any.
const MaxKeyBytes = 4096

// Row is a key with a value or with a tombstone. Keys sort as bytes.
type Row struct {
	Key, Value []byte
	// Deleted marks a tombstone, which has no value. Append-only tables have none.
	Deleted bool
	// Older is set by a Reader to say that if the previous row of its file has the same key, this is an older version,
	// which a newest-wins table counts as overwritten. Any other repeated key is damage in such a table.
	Older bool
	// Origin is for a Reader to tell its own format's Writer about the row's file. A merge passes it on.
	Origin any
}

// Hash is what the row adds to a file's digest. Digests are stored, so it must never change.
func (r *Row) Hash() uint64 {
	h := xxhash.Sum64(r.Key)
	if !r.Deleted {
		h += bits.RotateLeft64(xxhash.Sum64(r.Value), 31)
	}
	// Without a step that is not linear, a sum would not notice two rows trading values.
	hi, lo := bits.Mul64(h, 0x9e3779b97f4a7c15)
	return hi ^ lo
}

func (r *Row) sum(hash uint64) merging.Sum {
	if r.Deleted {
		return merging.Sum{Rows: 1, Tombstones: 1, Digest: hash}
	}
	return merging.Sum{Rows: 1, Digest: hash}
}

// Format is a kind of file.
type Format interface {
	// Name is the TableSpec.format that it serves.
	Name() string
	// Codec returns the means to read and write one table's files, for one merge, scan or ingest.
	Codec(table *tampv1.TableSpec) (Codec, error)
}

// Codec makes readers and writers. NewReader may be called concurrently.
type Codec interface {
	NewReader(file io.ReaderAt, size int64) (Reader, error)
	NewWriter(file io.Writer) (Writer, error)
	// Extension ends the name of each file written, as in ".sst".
	Extension() string
}

// A Seeker is a Codec that can read the rows of a range of keys without reading the whole file.
type Seeker interface {
	Codec
	// NewRangeReader returns a reader of at least the rows in the range. It may give others before and after them.
	NewRangeReader(file io.ReaderAt, size int64, keys KeyRange) (Reader, error)
}

// ErrCannotSeek is the error of NewRangeReader for a file of which no part can be trusted without the whole file's checksum.
var ErrCannotSeek = errors.New("it can only be read whole")

// KeyRange includes both of its ends. An end that is nil is open.
type KeyRange struct{ Min, Max []byte }

// Overlaps reports whether the range has any key from first to last.
func (r KeyRange) Overlaps(first, last []byte) bool {
	return bytes.Compare(last, r.Min) >= 0 && (r.Max == nil || bytes.Compare(first, r.Max) <= 0)
}

// covers reports whether the range has all of a file's keys.
func (r KeyRange) covers(file *tampv1.File) bool {
	return r.Overlaps(file.MinKey, file.MinKey) && r.Overlaps(file.MaxKey, file.MaxKey)
}

// ErrUnsupported is wrapped by a format's errors for a file that is sound, but that it cannot merge without changing
// what the file means. Such a file stays listed and unmerged, with the reason.
var ErrUnsupported = errors.New("it is not damaged, but cannot be merged")

// Reader gives one file's rows in the order in which they are stored. An error or a panic marks the
// file as damaged, unless the store had failed.
type Reader interface {
	// Next sets row, whose bytes are valid until the next call. It returns io.EOF after the last.
	Next(row *Row) error
	Close() error
}

// A Summer is a Reader that takes its file's digests itself, since they are not sums of [Row.Hash].
type Summer interface {
	Reader
	// Digests returns those of the rows so far.
	Digests() (digest, columnDigest uint64)
}

// Writer writes one file. Keys arrive in order, and repeat only in an append-only table.
type Writer interface {
	// Add must not keep the row's bytes.
	Add(row *Row) error
	// Size estimates the file's bytes if it ended now.
	Size() uint64
	// Close writes the rest of the file. It is called after a failure too.
	Close() error
}
