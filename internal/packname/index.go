package packname

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"strconv"
	"strings"
)

// A pack ends with an index, so that a rebuild can find files of which the catalog has no record. Nothing else reads it.
// It is a line for each file in turn, with the file's size, the end of its lease's prefix and its plain name:
//
//	1042 205/a17- 0.sst

const (
	// MaxLineBytes bounds a line of an index.
	MaxLineBytes = 128
	// MaxBytesOfFiles leaves room in a pack for its index.
	MaxBytesOfFiles = MaxBytes - MaxFiles*MaxLineBytes
)

// AppendIndexLine adds a file's line to a pack. Each line starts with its newline. Only a name that cannot commit is cut short.
func AppendIndexLine(pack []byte, size int, prefix, name string) []byte {
	limit, table := len(pack)+MaxLineBytes, prefix[:max(0, strings.LastIndexByte(prefix, '/'))]
	pack = strconv.AppendInt(append(pack, '\n'), int64(size), 10)
	pack = append(append(append(append(pack, ' '), prefix[strings.LastIndexByte(table, '/')+1:]...), ' '), name...)
	return pack[:min(len(pack), limit)]
}

// PathsIn returns the paths of a pack's files, given the end of the object. It returns none if the pack has no sound index.
func (p Pack) PathsIn(root string, end []byte) []string {
	lines := bytes.Split(end, []byte("\n"))
	if len(lines) <= int(p.Files) {
		return nil
	}
	var paths []string
	var offset, indexBytes uint64
	for number, line := range lines[len(lines)-int(p.Files):] {
		fields := strings.Split(string(line), " ")
		size, err := strconv.ParseUint(fields[0], 10, 32)
		if err != nil || len(fields) != 3 || strings.Count(fields[1], "/") != 1 {
			return nil
		}
		file := incarnationFolder(root, p.Incarnation) + fields[1] + File{p, uint32(number), uint32(offset), uint32(size), fields[2]}.Name()
		if r, packed := Locate(file); !packed || r.Object != p.Path(root) || path.Clean(file) != file {
			return nil
		}
		paths, offset, indexBytes = append(paths, file), offset+size, indexBytes+1+uint64(len(line))
	}
	if offset+indexBytes != uint64(p.Bytes) {
		return nil
	}
	return paths
}

// ReadIndex returns the paths of the files in an object. It returns none unless that is a pack, and is in the store with a sound index.
func ReadIndex(ctx context.Context, store Getter, root, object string) ([]string, error) {
	pack, isPack := ParsePath(root, object)
	if !isPack {
		return nil, nil
	}
	length := int64(min(pack.Bytes, pack.Files*MaxLineBytes))
	body, err := store.Get(ctx, object, int64(pack.Bytes)-length, length)
	var end []byte
	if err == nil {
		defer body.Close()
		end, err = io.ReadAll(body)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, nil
	}
	return pack.PathsIn(root, end), err
}
