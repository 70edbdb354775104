package logstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	writeAheadCategory = "pebble-wal"
	// Some hundreds of a quiet log's syncs share the one that carries these zeros.
	zeroedBytes = 128 << 10
)

var zeros [zeroedBytes]byte

// zeroedAhead grows write-ahead files in steps, with zeros. A sync that grows a file must also save its size and
// its blocks, so it takes longer, and a quiet log would go on growing files for minutes before it could reuse one.
// Pebble reads zeros after the last record as it reads what is left in a reused file.
type zeroedAhead struct{ vfs.FS }

func (fs zeroedAhead) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || category != writeAheadCategory {
		return f, err
	}
	return &zeroedFile{File: f}, nil
}

// ReuseForWrite is only for write-ahead files. A log's first few are short.
func (fs zeroedAhead) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.ReuseForWrite(oldname, newname, category)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &zeroedFile{File: f, size: info.Size()}, nil
}

// A zeroedFile is written from its start, in order.
type zeroedFile struct {
	vfs.File
	written, size int64
}

func (f *zeroedFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	if f.written += int64(n); err == nil && f.written > f.size {
		_, err = f.WriteAt(zeros[:], f.written)
		f.size = f.written + zeroedBytes
	}
	return n, err
}
