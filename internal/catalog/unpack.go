package catalog

import (
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Unpack returns packed runs of a table as the API gives them.
func Unpack(packed, root string, table uint64) []*tampv1.Run {
	return new(Unpacker).Unpack(packed, root, table)
}

// An Unpacker makes API messages in blocks, since allocation is most of their cost. The zero value is ready.
type Unpacker struct {
	folder
	builds   []string // Only a listing names them.
	sizeHint int
	from     origin
	prefix   []byte // Of the paths with that origin.

	// Each is the latest block, filled as far as its length.
	messages []unpacked
	bytes    []byte
	paths    strings.Builder
	runs     []*tampv1.Run
}

type unpacked struct {
	run    tampv1.Run
	file   tampv1.File
	files  [1]*tampv1.File
	digest uint64
}

// Unpack is the function of that name, but makes its messages in the memory of those that it last returned.
func (u *Unpacker) Unpack(packed, root string, table uint64) []*tampv1.Run {
	clear(u.messages)
	u.folder, u.sizeHint, u.from = folder{root, table}, len(packed), origin{}
	u.messages, u.bytes, u.runs, u.prefix = u.messages[:0], u.bytes[:0], u.runs[:0], u.prefix[:0]
	for run := range eachRun(packed) {
		u.runs = append(u.runs, u.run(run, nil))
	}
	return u.runs
}

// run unpacks the files that keep accepts, or all if it is nil. It returns nil if there are none.
func (u *Unpacker) run(run *Run, keep func(*file) bool) *tampv1.Run {
	var out *tampv1.Run
	from := run.origin()
	for f := range run.files() {
		if keep != nil && !keep(f) {
			continue
		}
		if len(u.messages) == cap(u.messages) {
			u.messages = make([]unpacked, 0, defaultFanIn)
		}
		u.messages = u.messages[:len(u.messages)+1]
		next := &u.messages[len(u.messages)-1]
		if out == nil {
			out = &next.run
			out.Partition, out.Window, out.Position, out.Files = run.Partition, run.Window, run.Position, next.files[:0]
			if len(u.builds) > 0 {
				out.Build = buildOf(run, u.builds)
			}
		}
		m := &next.file
		m.Path, m.Bytes, m.Rows = u.path(from, f.name), f.bytes, f.rows
		m.MinKey, m.MaxKey, m.Blob = u.copy(f.minKey), u.copy(f.maxKey), u.copy(f.blob)
		if f.hasDigest {
			next.digest = f.digest
			m.Digest = &next.digest
		}
		out.Files = append(out.Files, m)
	}
	return out
}

// path is the folder's, but formats a prefix once for all the files in a row that share it.
func (u *Unpacker) path(from origin, name string) string {
	if from != u.from {
		u.from, u.prefix = from, u.appendPrefix(u.prefix[:0], from)
	}
	if size := len(u.prefix) + len(name); u.paths.Cap()-u.paths.Len() < size {
		u.paths.Reset()
		u.paths.Grow(defaultFanIn * size)
	}
	start := u.paths.Len()
	u.paths.Write(u.prefix)
	u.paths.WriteString(name)
	return u.paths.String()[start:]
}

func (u *Unpacker) copy(s string) []byte {
	if s == "" {
		return nil
	}
	if cap(u.bytes)-len(u.bytes) < len(s) {
		u.bytes = make([]byte, 0, max(len(s), u.sizeHint))
	}
	start := len(u.bytes)
	u.bytes = append(u.bytes, s...)
	return u.bytes[start:len(u.bytes):len(u.bytes)]
}
