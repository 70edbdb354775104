package catalog

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Encode yields the runs that a listing's filters select, each as a marshalled tampv1.Run without its files
// outside the key range. The bytes are reused. If the update has only changes, it yields each span that
// changed and that the filters touch, and then the runs now in it.
func (u Update) Encode(filter *tampv1.ListFilesRequest, replaced func(*tampv1.Span) bool, yield func([]byte) bool) {
	e, cells := runEncoder{folder: u.folder, builds: u.builds, keep: keyFilter(filter)}, cellsOf(filter)
	each := func(run *Run) bool { return !e.encode(run) || yield(e.run) }
	if !u.ChangesOnly {
		u.runsIn(cells, each)
		return
	}
	for _, s := range joinSpans(u.changes) {
		if !s.in(cells) {
			continue
		}
		if !replaced(&tampv1.Span{Partition: s.Partition, Window: s.Window, First: s.First, Last: s.Last}) {
			return
		}
		for run := range u.runs.from(s.first()) {
			if run.Cell != s.Cell || run.Position > s.Last {
				break
			}
			if !each(run) {
				return
			}
		}
	}
}

// Changes is Encode for a reader in this process.
func (u Update) Changes(filter *tampv1.ListFilesRequest, replaced func(*tampv1.Span) bool, yield func(*tampv1.Run) bool) {
	u.Encode(filter, replaced, func(encoded []byte) bool {
		run := &tampv1.Run{}
		if err := run.UnmarshalVT(encoded); err != nil {
			panic(err)
		}
		return yield(run)
	})
}

// List yields the runs of a whole listing, for a reader in this process.
func (im *Image) List(filter *tampv1.ListFilesRequest, yield func(*tampv1.Run) bool) {
	Update{Image: im}.Changes(filter, nil, yield)
}

// A runEncoder goes from packed runs straight to the API's bytes, since making messages on the way
// costs several times as much. The field numbers are those of tampv1.Run and tampv1.File.
type runEncoder struct {
	folder
	builds []string
	keep   func(*file) bool // Nil keeps all.

	from      origin
	prefix    []byte // Of from's paths. An imported file has none.
	run, file []byte
}

// encode fills e.run, and reports whether it has any file.
func (e *runEncoder) encode(run *Run) bool {
	if from := run.origin(); from != e.from {
		if e.from, e.prefix = from, e.prefix[:0]; from.counter != 0 {
			e.prefix = e.appendPrefix(e.prefix, from)
		}
	}
	b := appendNumberField(appendTextField(e.run[:0], 1, run.Partition), 2, uint64(run.Window))
	empty := len(b)
	for f := range run.files() {
		if e.keep == nil || e.keep(f) {
			e.file = e.appendFile(e.file[:0], f)
			b = appendString(append(b, tag(3, protowire.BytesType)), e.file)
		}
	}
	e.run = appendTextField(appendNumberField(b, 4, run.Position), 5, buildOf(run, e.builds))
	return len(b) > empty
}

func (e *runEncoder) appendFile(b []byte, f *file) []byte {
	b = binary.AppendUvarint(append(b, tag(1, protowire.BytesType)), uint64(len(e.prefix)+len(f.name)))
	b = append(append(b, e.prefix...), f.name...)
	b = appendNumberField(appendNumberField(b, 2, f.bytes), 3, f.rows)
	b = appendTextField(appendTextField(b, 4, f.minKey), 5, f.maxKey)
	if f.hasDigest {
		b = binary.LittleEndian.AppendUint64(append(b, tag(6, protowire.Fixed64Type)), f.digest)
	}
	return appendTextField(b, 7, f.blob)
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
	return appendString(append(b, tag(field, protowire.BytesType)), s)
}
