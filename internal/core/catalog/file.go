package catalog

import (
	"encoding/binary"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A file is a view of one packed file of a run:
//
//	name, bytes, rows, min key, max key, flags, the optional fields that the flags name, blob
//
// Its path is made from its origin and its name.
type file struct {
	name           string
	bytes, rows    uint64
	minKey, maxKey string
	optional
	blob string
}

// A maker is the token and the build that wrote a file. A run's record names one, and a file that was moved
// in from another run names its own.
type maker struct {
	origin origin
	build  uint64
}

// optional holds the fields that a packed file has only if its flags say so. The maker is always filled in.
type optional struct {
	flags        fileFlags
	digest       uint64
	checksum     uint32
	columnDigest uint64
	tombstones   uint64
	maker
}

// fileFlags are stored. Format version 1 had the digest's length here, 0 or 8, so its files read as they are.
type fileFlags uint64

const (
	hasChecksum     fileFlags = 1
	hasColumnDigest fileFlags = 2
	hasTombstones   fileFlags = 4
	hasDigest       fileFlags = 8
	hasMaker        fileFlags = 16
	// Whatever the file declares, it hides no row: its job could drop tombstones, or was given none.
	purged fileFlags = 32
)

func (o *optional) has(flag fileFlags) bool { return o.flags&flag != 0 }

// Tombstones says what is known of the tombstones in a file or a run.
type Tombstones uint8

// The values rise with the need for a purge, and are stored.
const (
	NoTombstones Tombstones = iota
	// PossibleTombstones are those of a file that does not count them.
	PossibleTombstones
	DeclaredTombstones
)

// NeedPurge reports whether such tombstones must be purged. Possible ones in a cell's oldest run hide nothing.
func (k Tombstones) NeedPurge(inOldestRun bool) bool {
	return k == DeclaredTombstones || (k == PossibleTombstones && !inOldestRun)
}

func (o *optional) tombstoneKind() Tombstones {
	switch {
	case o.has(purged):
		return NoTombstones
	case !o.has(hasTombstones):
		return PossibleTombstones
	case o.tombstones > 0:
		return DeclaredTombstones
	}
	return NoTombstones
}

func optionalOf(f *tampv1.File) *optional {
	o := &optional{digest: f.GetDigest(), checksum: f.GetChecksum(), columnDigest: f.GetColumnDigest(), tombstones: f.GetTombstones()}
	o.flags = flagIf(f.Digest != nil, hasDigest) | flagIf(f.Checksum != nil, hasChecksum) |
		flagIf(f.ColumnDigest != nil, hasColumnDigest) | flagIf(f.Tombstones != nil, hasTombstones)
	return o
}

func flagIf(set bool, flag fileFlags) fileFlags {
	if set {
		return flag
	}
	return 0
}

func appendOptional(b []byte, o *optional) []byte {
	b = binary.AppendUvarint(b, uint64(o.flags))
	if o.has(hasDigest) {
		b = binary.LittleEndian.AppendUint64(b, o.digest)
	}
	if o.has(hasChecksum) {
		b = binary.LittleEndian.AppendUint32(b, o.checksum)
	}
	if o.has(hasColumnDigest) {
		b = binary.LittleEndian.AppendUint64(b, o.columnDigest)
	}
	if o.has(hasTombstones) {
		b = binary.AppendUvarint(b, o.tombstones)
	}
	if o.has(hasMaker) {
		b = binary.AppendUvarint(appendOrigin(b, o.origin), o.build)
	}
	return b
}

// appendFile packs a file of a run whose record names a maker.
func appendFile(b []byte, f *file, usual maker) []byte {
	b = appendString(b, f.name)
	b = binary.AppendUvarint(binary.AppendUvarint(b, f.bytes), f.rows)
	b = appendString(appendString(b, f.minKey), f.maxKey)
	o := f.optional
	o.flags = o.flags&^hasMaker | flagIf(f.maker != usual, hasMaker)
	return appendString(appendOptional(b, &o), f.blob)
}

// A fileReader reads the files of one run.
type fileReader struct {
	reader
	usual maker
}

func (r *fileReader) next(f *file) {
	f.name = r.take(r.uvarint())
	f.bytes = r.uvarint()
	f.rows = r.uvarint()
	f.minKey = r.take(r.uvarint())
	f.maxKey = r.take(r.uvarint())
	f.optional = optional{flags: fileFlags(r.uvarint()), maker: r.usual}
	if f.has(hasDigest) {
		f.digest = r.fixed64()
	}
	if f.has(hasChecksum) {
		f.checksum = r.fixed32()
	}
	if f.has(hasColumnDigest) {
		f.columnDigest = r.fixed64()
	}
	if f.has(hasTombstones) {
		f.tombstones = r.uvarint()
	}
	if f.has(hasMaker) {
		f.maker = maker{r.origin(), r.uvarint()}
	}
	f.blob = r.take(r.uvarint())
}
