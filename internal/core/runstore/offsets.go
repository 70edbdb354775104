package runstore

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// Offsets say which stretch of a producer's log an ingest had. Only a replay of just that stretch gives the same files, so
// each of the ingest's files carries them, and then the record of the merge that replaces it.
type Offsets struct {
	// Producer is the ProducerHash of a name, which could be far longer than the rest of a file's record.
	Producer uint32
	From, To uint64
}

// ProducerHash is stored, so it must never change.
func ProducerHash(name string) uint32 { return uint32(xxhash.Sum64String(name)) }

func appendOffsets(b []byte, o Offsets) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.LittleEndian.AppendUint32(b, o.Producer), o.From), o.To-o.From)
}

// ParseOffsets reads a file's Offsets, which must not be "".
func ParseOffsets(packed string) Offsets {
	r := NewReader(packed)
	o := Offsets{Producer: r.Fixed32(), From: r.Uvarint()}
	o.To = o.From + r.Uvarint()
	return o
}

// WithOffsets packs a result's runs again, with offsets in each file.
func WithOffsets(packed string, o Offsets) string {
	offsets := string(appendOffsets(nil, o))
	var b []byte
	var files []File
	for run := range Each(packed) {
		files = run.AppendFiles(files[:0])
		for i := range files {
			files[i].Offsets = offsets
		}
		b = AppendPartial(b, run.Place, files)
	}
	return string(b)
}

// An OffsetsList gathers the offsets of a job's inputs, by the tokens that wrote them.
type OffsetsList struct {
	Packed []byte
	last   uint64
}

// Add passes over a file that has no offsets, or has the token of the one before.
func (l *OffsetsList) Add(f *File) {
	if f.Offsets != "" && f.Origin.Counter != l.last {
		l.Packed, l.last = AppendString(binary.AppendUvarint(l.Packed, f.Origin.Counter), f.Offsets), f.Origin.Counter
	}
}

// ParseOffsetsList returns the offsets by their tokens' counters.
func ParseOffsetsList(packed string) map[uint64]Offsets {
	found := map[uint64]Offsets{}
	for r := NewReader(packed); r.More(); {
		counter := r.Uvarint()
		found[counter] = ParseOffsets(r.Text())
	}
	return found
}
