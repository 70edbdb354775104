// Package packname makes and reads the names of packs, and of the files in them. See journal/packs.md.
//
// A pack is one object that holds small files of several ingests of one shard:
//
//	ROOT/INCARNATION/packs/SHARD-FIRST-SPAN-FILES-BYTES-SERIAL
//
// A packed file keeps its own lease's prefix, and the rest of its path says where it lies:
//
//	ROOT/INCARNATION/TABLE/a17-~SHARD-FIRST-SPAN-FILES-BYTES-SERIAL~NUMBER-OFFSET-BYTES~0.sst
//
// No object has that path, so a program that does not know packs finds nothing, and cannot misread the file.
// Paths are stored, so none of this may change.
package packname

import (
	"cmp"
	"math"
	"strconv"
	"strings"
)

const (
	// MaxFiles and MaxBytes bound a pack.
	MaxFiles, MaxBytes = 256, 1 << 20
	// MaxFileBytes bounds a packed file. The collector leases no check of so small a file, so only a merge gives one to a worker.
	MaxFileBytes = 256 << 10
	// MaxSpan bounds the difference between the counters of a pack's first token and its last.
	MaxSpan = 1 << 16

	// Mark starts a packed file's name, and parts its fields. No other name may have it.
	Mark = "~"

	folder = "packs/"
)

// A Pack is the fields of a pack's name.
type Pack struct {
	// First and Last are the lowest and the highest counter among the tokens of its files.
	First, Last  uint64
	Incarnation  uint32
	Shard        uint32
	Files, Bytes uint32
	// Serial is random. Each try at an upload has its own, so that no two writes race for one name.
	Serial uint32
}

// Compare orders a shard's packs by their first tokens.
func (p Pack) Compare(o Pack) int {
	if p.First != o.First {
		return cmp.Compare(p.First, o.First)
	}
	return cmp.Or(cmp.Compare(p.Serial, o.Serial), cmp.Compare(p.Last, o.Last), cmp.Compare(p.Incarnation, o.Incarnation),
		cmp.Compare(p.Shard, o.Shard), cmp.Compare(p.Files, o.Files), cmp.Compare(p.Bytes, o.Bytes))
}

// Covers reports whether a counter is in the pack's range.
func (p Pack) Covers(counter uint64) bool { return p.First <= counter && counter <= p.Last }

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = append(strconv.AppendUint(b, n, 10), '-')
	}
	return b[:len(b)-1]
}

// readNumbers takes only what appendNumbers writes, so that each pack and each file has one name.
func readNumbers(text string, numbers []uint64) bool {
	for i := range numbers {
		digits, rest, more := strings.Cut(text, "-")
		n, err := strconv.ParseUint(digits, 10, 64)
		if err != nil || digits[0] == '0' && len(digits) > 1 || more != (i < len(numbers)-1) {
			return false
		}
		numbers[i], text = n, rest
	}
	return true
}

func (p Pack) appendName(b []byte) []byte {
	return appendNumbers(b, uint64(p.Shard), p.First, p.Last-p.First, uint64(p.Files), uint64(p.Bytes), uint64(p.Serial))
}

func parsePack(name string) (p Pack, ok bool) {
	var n [6]uint64
	if !readNumbers(name, n[:]) {
		return p, false
	}
	shard, first, span, files, bytes, serial := n[0], n[1], n[2], n[3], n[4], n[5]
	p = Pack{Shard: uint32(shard), First: first, Last: first + span, Files: uint32(files), Bytes: uint32(bytes), Serial: uint32(serial)}
	return p, max(shard, serial) <= math.MaxUint32 && first > 0 && first < math.MaxUint64-MaxSpan && span <= MaxSpan &&
		files > 0 && files <= MaxFiles && bytes >= files && bytes <= MaxBytes
}

func incarnationFolder(root string, incarnation uint32) string {
	return root + "/" + strconv.FormatUint(1<<32|uint64(incarnation), 16)[1:] + "/"
}

// Prefix returns the start of the paths of a shard's packs in one incarnation.
func Prefix(root string, incarnation, shard uint32) string {
	return incarnationFolder(root, incarnation) + folder + strconv.FormatUint(uint64(shard), 10) + "-"
}

// Path returns the pack's object.
func (p Pack) Path(root string) string {
	return incarnationFolder(root, p.Incarnation) + folder + string(p.appendName(nil))
}

// ParsePath is the reverse of Path. It reports false for any other object.
func ParsePath(root, path string) (Pack, bool) {
	incarnation, name, found := strings.Cut(strings.TrimPrefix(path, root+"/"), "/"+folder)
	if !found {
		return Pack{}, false
	}
	p, ok := parsePack(name)
	number, _ := strconv.ParseUint(incarnation, 16, 32) // One that does not parse does not format back to the same path.
	p.Incarnation = uint32(number)
	return p, ok && p.Path(root) == path
}

// A File is the fields of a packed file's name.
type File struct {
	// Pack has no incarnation, which is that of the file's token.
	Pack Pack
	// Number counts the pack's files from 0.
	Number, Offset, Bytes uint32
	// Plain is the name that the file would have as an object of its own.
	Plain string
}

// Name returns what follows the lease's prefix in the file's path.
func (f File) Name() string {
	b := append(f.Pack.appendName(append(make([]byte, 0, 96), Mark...)), Mark...)
	b = append(appendNumbers(b, uint64(f.Number), uint64(f.Offset), uint64(f.Bytes)), Mark...)
	return string(append(b, f.Plain...))
}

// ParseName is the reverse of Name. It reports false for any other name.
func ParseName(name string) (f File, ok bool) {
	rest, marked := strings.CutPrefix(name, Mark)
	if !marked {
		return f, false
	}
	pack, rest, _ := strings.Cut(rest, Mark)
	place, plain, _ := strings.Cut(rest, Mark)
	var n [3]uint64
	if f.Pack, ok = parsePack(pack); !ok || !readNumbers(place, n[:]) {
		return f, false
	}
	number, offset, bytes := n[0], n[1], n[2]
	f.Number, f.Offset, f.Bytes, f.Plain = uint32(number), uint32(offset), uint32(bytes), plain
	return f, number < uint64(f.Pack.Files) && bytes > 0 && bytes <= MaxFileBytes && offset < MaxBytes && offset+bytes <= uint64(f.Pack.Bytes) &&
		plain != "" && !strings.ContainsAny(plain, Mark+"/")
}
