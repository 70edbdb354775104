package packname

import (
	"context"
	"io"
	"strings"
)

// A Range is where a packed file's bytes are.
type Range struct {
	Object        string
	Offset, Bytes int64
	PackBytes     int64
}

// Locate is the one function that turns a packed file's path into an object and a range. It reports false for any other path.
func Locate(path string) (Range, bool) {
	nameAt := strings.LastIndexByte(path, '/') + 1
	markAt := strings.Index(path[nameAt:], "-"+Mark)
	if markAt < 0 || nameAt == 0 {
		return Range{}, false
	}
	name, tableAt := path[nameAt+markAt+1:], strings.LastIndexByte(path[:nameAt-1], '/')+1
	f, ok := ParseName(name)
	if !ok || tableAt == 0 {
		return Range{}, false
	}
	pack, _, _ := strings.Cut(name[len(Mark):], Mark)
	return Range{Object: path[:tableAt] + folder + pack, Offset: int64(f.Offset), Bytes: int64(f.Bytes), PackBytes: int64(f.Pack.Bytes)}, true
}

// IsPacked reports whether a path is a packed file's.
func IsPacked(path string) bool {
	_, packed := Locate(path)
	return packed
}

// SizeIn returns how many of the file's bytes a pack of some size has. That is all of them, unless the pack was cut short.
func (r Range) SizeIn(packBytes int64) int64 { return min(r.Bytes, max(0, packBytes-r.Offset)) }

// A Getter streams a range of an object, as worker.Store does.
type Getter interface {
	Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error)
}

// A FileGetter is a Getter that takes packed files' paths too.
type FileGetter interface {
	Getter
	// GetsPackedFiles only marks the type.
	GetsPackedFiles()
}

// Get streams a range of any file, from a store that may know only objects.
func Get(ctx context.Context, store Getter, path string, offset, length int64) (io.ReadCloser, error) {
	r, packed := Locate(path)
	if _, knows := store.(FileGetter); !packed || knows {
		return store.Get(ctx, path, offset, length)
	}
	return r.Get(ctx, store, offset, length)
}

// Get streams a part of the range. It ends where the file does, and gives no byte of the pack's next file.
func (r Range) Get(ctx context.Context, store Getter, offset, length int64) (io.ReadCloser, error) {
	if length = min(length, r.Bytes-offset); length <= 0 {
		return io.NopCloser(strings.NewReader("")), nil
	}
	return store.Get(ctx, r.Object, r.Offset+offset, length)
}
