package table

import (
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A RunEncoder goes from packed runs straight to the API's bytes, since making messages on the way
// costs several times as much. The field numbers are those of tampv1.Run and tampv1.File.
type RunEncoder struct {
	Folder
	Builds  []string
	Listing bool                             // A job's inputs have no "written".
	Keep    func(minKey, maxKey string) bool // Nil keeps all.
	// In a listing of a table that has joined windows. A run whose cell ends before minWindow is left out.
	Joining   *tampv1.Joining
	MinWindow int64
	Pruner    *predicate.Pruner // May be nil.

	run, file, path []byte
}

// AppendRuns appends, as a repeated field, the packed runs that have any file.
func (e *RunEncoder) AppendRuns(b []byte, field byte, packed string) []byte {
	for run := range runstore.Each(packed) {
		if e.encode(run) {
			b = runstore.AppendString(append(b, tag(field, protowire.BytesType)), e.run)
		}
	}
	return b
}

// encode fills e.run, and reports whether it has any file.
func (e *RunEncoder) encode(run *runstore.Run) bool {
	_, files := run.Open()
	b := appendNumberField(appendTextField(e.run[:0], 1, run.Partition), 2, uint64(run.Window))
	empty := len(b)
	for f := range run.EachFile() {
		if (e.Keep == nil || e.Keep(f.MinKey, f.MaxKey)) && (e.Pruner == nil || !e.isPruned(run, f)) {
			e.file = e.appendFile(e.file[:0], f)
			if f.Build != files.Usual.Build && e.Builds != nil {
				e.file = runstore.AppendString(append(e.file, tag(11, protowire.BytesType)), buildName(f.Build, e.Builds))
			}
			b = runstore.AppendString(append(b, tag(3, protowire.BytesType)), e.file)
		}
	}
	e.run = appendTextField(appendNumberField(b, 4, uint64(run.Position)), 5, buildName(files.Usual.Build, e.Builds))
	if e.Listing {
		e.run = appendNumberField(e.run, 6, uint64(run.Facts().Written))
	}
	if e.Joining != nil {
		_, seconds := e.Joining.HomeOf(run.Partition, run.Window)
		if e.run = appendNumberField(e.run, 7, uint64(seconds)); run.Window+max(0, seconds-1) < e.MinWindow {
			return false
		}
	}
	return len(b) > empty
}

func (e *RunEncoder) appendFile(b []byte, f *runstore.File) []byte {
	e.path = e.Names().AppendPath(e.path[:0], f.Origin, f.Name)
	b = runstore.AppendString(append(b, tag(1, protowire.BytesType)), e.path)
	b = appendNumberField(appendNumberField(b, 2, f.Bytes), 3, f.Rows)
	b = appendTextField(appendTextField(b, 4, f.MinKey), 5, f.MaxKey)
	if f.Has(runstore.HasDigest) {
		b = binary.LittleEndian.AppendUint64(append(b, tag(6, protowire.Fixed64Type)), f.Digest)
	}
	b = appendTextField(b, 7, f.Blob)
	if f.Has(runstore.HasChecksum) {
		b = binary.LittleEndian.AppendUint32(append(b, tag(8, protowire.Fixed32Type)), f.Checksum)
	}
	if f.Has(runstore.HasColumnDigest) {
		b = binary.LittleEndian.AppendUint64(append(b, tag(9, protowire.Fixed64Type)), f.ColumnDigest)
	}
	if f.Has(runstore.HasTombstones) {
		b = binary.AppendUvarint(append(b, tag(10, protowire.VarintType)), f.Tombstones)
	}
	return appendTextField(b, 12, f.Bounds)
}

// tag is one byte for fields up to 15.
func tag(field byte, kind protowire.Type) byte { return field<<3 | byte(kind) }

func appendNumberField(b []byte, field byte, v uint64) []byte {
	if v == 0 {
		return b
	}
	return binary.AppendUvarint(append(b, tag(field, protowire.VarintType)), v)
}

func appendTextField(b []byte, field byte, s string) []byte {
	if s == "" {
		return b
	}
	return runstore.AppendString(append(b, tag(field, protowire.BytesType)), s)
}

// UnpackedRuns yields every live run, as a listing with no filter has it.
func (im *Image) UnpackedRuns(yield func(*tampv1.Run) bool) {
	e := RunEncoder{Folder: im.state.Folder, Builds: im.state.Builds, Listing: true, Joining: im.state.Joining, MinWindow: math.MinInt64}
	im.RunsIn(&tampv1.Cells{}, func(run *runstore.Run) bool {
		if !e.encode(run) {
			return true
		}
		unpacked := &tampv1.Run{}
		if err := unpacked.UnmarshalVT(e.run); err != nil {
			panic(err)
		}
		return yield(unpacked)
	})
}

func (e *RunEncoder) isPruned(run *runstore.Run, f *runstore.File) bool {
	_, joinedSeconds := e.Joining.HomeOf(run.Partition, run.Window)
	return !e.Pruner.Keeps(&predicate.File{Cell: e.Pruner.CellAt(run.Partition, run.Window, joinedSeconds), MinKey: f.MinKey, MaxKey: f.MaxKey, Bounds: f.Bounds})
}
