package store

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// A smallObject is the bytes and the attributes of an object that came through the front.
type smallObject struct {
	data      []byte
	etag, crc string
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func describe(data []byte) smallObject {
	sum := md5.Sum(data)
	crc := binary.BigEndian.AppendUint32(nil, crc32.Checksum(data, castagnoli))
	return smallObject{data, `"` + hex.EncodeToString(sum[:]) + `"`, base64.StdEncoding.EncodeToString(crc)}
}

// putSmall makes a new object, whose durability is left to the journal. It declines to replace one.
//
// The file is written first, with no name, so a full disk shows before anything is promised. It gets its name
// only once the journal has it, so after a power cut every name leads to a whole object.
func (b *backend) putSmall(path string, object smallObject) error {
	if !b.changes.beginAlone(path) {
		return errUnusual
	}
	defer b.changes.endAlone(path)
	b.folders.hold(path)
	err := b.stageAndName(path, object)
	b.folders.release(path)
	if err != nil {
		b.folders.prune(path)
	}
	return err
}

func (b *backend) stageAndName(path string, object smallObject) error {
	b.writing <- struct{}{}
	staged, err := stageNew(path, object)
	<-b.writing
	if err != nil {
		return errUnusual
	}
	defer staged.close()
	name := func() error {
		b.writing <- struct{}{}
		defer func() { <-b.writing }()
		return staged.link(path)
	}
	if b.journal == nil {
		return name()
	}
	return b.journal.put(path, object.data, name)
}

// stageNew writes an object for a path that has none, and makes its folders.
func stageNew(path string, object smallObject) (*plainFile, error) {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(fs.ErrExist, err)
	}
	staged, err := stage(filepath.Dir(path), object)
	if !errors.Is(err, fs.ErrNotExist) {
		return staged, err
	}
	// A bucket that has gone must not come back empty.
	bucket, _, _ := strings.Cut(path, string(filepath.Separator))
	if _, err := os.Stat(bucket); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Dir(path), folderMode); err != nil {
		return nil, err
	}
	return stage(filepath.Dir(path), object)
}

// These are the modes that versitygw gives.
const (
	folderMode = 0o755
	fileMode   = 0o644
)

// changes keeps a write through the front apart from every other change to its path, so that the journal's
// order is the folder's. The others may overlap each other.
type changes struct {
	mu sync.Mutex
	// alone has a channel for each write through the front, which is closed when it ends.
	alone  map[string]chan struct{}
	others map[string]int
}

// beginAlone reports false if the path is being changed.
func (c *changes) beginAlone(path string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.alone[path] != nil || c.others[path] > 0 {
		return false
	}
	c.alone[path] = make(chan struct{})
	return true
}

func (c *changes) endAlone(path string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.alone[path])
	delete(c.alone, path)
}

// begin waits for any write through the front. That has its whole body already, so no client can make it last.
func (c *changes) begin(path string) {
	c.mu.Lock()
	c.others[path]++
	ended := c.alone[path]
	c.mu.Unlock()
	if ended != nil {
		<-ended
	}
}

func (c *changes) end(path string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.others[path]--
	if c.others[path] == 0 {
		delete(c.others, path)
	}
}
