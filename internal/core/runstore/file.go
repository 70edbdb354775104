package runstore

import (
	"encoding/binary"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A File is a view of one packed file of a run:
//
//	name, bytes, rows, min key, max key, flags, the optional fields that the flags name, blob
//
// Its path is made from its origin and its name.
type File struct {
	Name           string
	Bytes, Rows    uint64
	MinKey, MaxKey string
	Optional
	Blob string
}

// A FileID tells a table's files apart, as their paths do.
type FileID struct {
	Origin Origin
	Name   string
}

// ID returns the file's.
func (f *File) ID() FileID { return FileID{f.Origin, f.Name} }

// A Maker is the token and the build that wrote a file. A run's record names one, and a file that was moved
// in from another run names its own.
type Maker struct {
	Origin Origin
	Build  uint64
}

// Optional holds the fields that a packed file has only if its flags say so. The maker is always filled in.
type Optional struct {
	Flags        FileFlags
	Digest       uint64
	Checksum     uint32
	Cleared      uint64 // The file has no row of its table's deletions up to this number.
	Folded       uint64 // Its rows have been downsampled by this edition of its table's rule.
	ColumnDigest uint64
	Tombstones   uint64
	Bounds       string // Package predicate reads them.
	Offsets      string // Those of the ingest that wrote it, packed, if that had any.
	Maker
}

// FileFlags are stored. Format version 1 had the digest's length here, 0 or 8, so its files read as they are.
type FileFlags uint64

const (
	HasChecksum     FileFlags = 1
	HasColumnDigest FileFlags = 2
	HasTombstones   FileFlags = 4
	HasDigest       FileFlags = 8
	HasCleared      FileFlags = 256
	HasFolded       FileFlags = 512
	hasMaker        FileFlags = 16
	hasOffsets      FileFlags = 1024
	// Whatever the file declares, it hides no row: its job could drop tombstones, or was given none.
	Purged FileFlags = 32
	// A row of the file may have overwritten a tombstone, and so be all that hides a deleted row in an older run.
	HidesDeleted FileFlags = 64
	hasBounds    FileFlags = 128
)

// Has reports whether a flag is set.
func (o *Optional) Has(flag FileFlags) bool { return o.Flags&flag != 0 }

// Tombstones says what is known of the tombstones in a file or a run.
type Tombstones uint8

// The values rise with the need for a purge, and are stored.
const (
	NoTombstones Tombstones = iota
	// PossibleTombstones are those of a file that does not count them, or whose rows may have overwritten some.
	PossibleTombstones
	DeclaredTombstones
)

// NeedPurge reports whether such tombstones must be purged. Possible ones in a cell's oldest run hide nothing.
func (k Tombstones) NeedPurge(inOldestRun bool) bool {
	return k == DeclaredTombstones || (k == PossibleTombstones && !inOldestRun)
}

// TombstoneKind says what is known of the file's tombstones.
func (o *Optional) TombstoneKind() Tombstones {
	switch {
	case o.Has(Purged):
		return NoTombstones
	case !o.Has(HasTombstones):
		return PossibleTombstones
	case o.Tombstones > 0:
		return DeclaredTombstones
	case o.Has(HidesDeleted):
		return PossibleTombstones
	}
	return NoTombstones
}

func optionalOf(f *tampv1.File) Optional {
	o := Optional{Digest: f.GetDigest(), Checksum: f.GetChecksum(), ColumnDigest: f.GetColumnDigest(), Tombstones: f.GetTombstones()}
	o.Flags = FlagIf(f.Digest != nil, HasDigest) | FlagIf(f.Checksum != nil, HasChecksum) |
		FlagIf(f.ColumnDigest != nil, HasColumnDigest) | FlagIf(f.Tombstones != nil, HasTombstones)
	if len(f.GetBounds()) > 0 {
		o.Flags, o.Bounds = o.Flags|hasBounds, string(f.GetBounds())
	}
	return o
}

// FlagIf returns a flag, or none.
func FlagIf(set bool, flag FileFlags) FileFlags {
	if set {
		return flag
	}
	return 0
}

func appendOptional(b []byte, o *Optional) []byte {
	b = binary.AppendUvarint(b, uint64(o.Flags))
	if o.Has(HasDigest) {
		b = binary.LittleEndian.AppendUint64(b, o.Digest)
	}
	if o.Has(HasChecksum) {
		b = binary.LittleEndian.AppendUint32(b, o.Checksum)
	}
	if o.Has(HasCleared) {
		b = binary.AppendUvarint(b, o.Cleared)
	}
	if o.Has(HasColumnDigest) {
		b = binary.LittleEndian.AppendUint64(b, o.ColumnDigest)
	}
	if o.Has(HasTombstones) {
		b = binary.AppendUvarint(b, o.Tombstones)
	}
	if o.Has(HasFolded) {
		b = binary.AppendUvarint(b, o.Folded)
	}
	if o.Has(hasBounds) {
		b = AppendString(b, o.Bounds)
	}
	if o.Has(hasOffsets) {
		b = AppendString(b, o.Offsets)
	}
	if o.Has(hasMaker) {
		b = binary.AppendUvarint(AppendOrigin(b, o.Origin), o.Build)
	}
	return b
}

// appendFile packs a file of a run whose record names a maker.
func appendFile(b []byte, f *File, usual Maker) []byte {
	b = AppendString(b, f.Name)
	b = binary.AppendUvarint(binary.AppendUvarint(b, f.Bytes), f.Rows)
	b = AppendString(AppendString(b, f.MinKey), f.MaxKey)
	o := f.Optional
	o.Flags = o.Flags&^(hasMaker|hasOffsets) | FlagIf(f.Maker != usual, hasMaker) | FlagIf(f.Offsets != "", hasOffsets)
	return AppendString(appendOptional(b, &o), f.Blob)
}

// A FileReader reads the files of one run.
type FileReader struct {
	Reader
	Usual Maker
}

// Next overwrites f with the next file.
func (r *FileReader) Next(f *File) {
	f.Name = r.Take(r.Uvarint())
	f.Bytes = r.Uvarint()
	f.Rows = r.Uvarint()
	f.MinKey = r.Take(r.Uvarint())
	f.MaxKey = r.Take(r.Uvarint())
	f.Optional = Optional{Flags: FileFlags(r.Uvarint()), Maker: r.Usual}
	if f.Has(HasDigest) {
		f.Digest = r.Fixed64()
	}
	if f.Has(HasChecksum) {
		f.Checksum = r.Fixed32()
	}
	if f.Has(HasCleared) {
		f.Cleared = r.Uvarint()
	}
	if f.Has(HasColumnDigest) {
		f.ColumnDigest = r.Fixed64()
	}
	if f.Has(HasTombstones) {
		f.Tombstones = r.Uvarint()
	}
	if f.Has(HasFolded) {
		f.Folded = r.Uvarint()
	}
	if f.Has(hasBounds) {
		f.Bounds = r.Text()
	}
	if f.Has(hasOffsets) {
		f.Offsets = r.Text()
	}
	if f.Has(hasMaker) {
		f.Maker = Maker{r.Origin(), r.Uvarint()}
	}
	f.Blob = r.Take(r.Uvarint())
}
