package store

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/versity/versitygw/backend/posix"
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
	defer b.kept.note(path)
	b.folders.hold(path)
	err := b.stageAndName(path, object)
	b.folders.release(path)
	if err != nil {
		b.prune(path)
	} else if b.mayBeDisplaced(path) {
		err = b.syncObject(path)
	}
	return err
}

func (b *backend) stageAndName(path string, object smallObject) error {
	b.writing <- struct{}{}
	staged, err := stageNew(b.nextStage(), path, object)
	<-b.writing
	if err != nil {
		return errUnusual
	}
	defer staged.close()
	giveName := func() error {
		b.writing <- struct{}{}
		defer func() { <-b.writing }()
		return name(staged, path)
	}
	if b.journal == nil {
		return giveName()
	}
	return b.journal.put(path, object.data, giveName)
}

// New files are made in these folders in turn, which the file system is asked to put far apart. ext4 without a journal
// steps over every lately freed inode near a folder to make a file in it, which was a fifth of the store's CPU.
const (
	stages        = 128
	filesPerStage = 64
)

func (b *backend) nextStage() string {
	return filepath.Join(b.bucket, posix.MetaTmpDir, "stages", strconv.FormatUint(b.staged.Add(1)/filesPerStage%stages, 10))
}

// stageNew writes an object for a path that has none, with no name yet.
func stageNew(folder, path string, object smallObject) (*plainFile, error) {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(fs.ErrExist, err)
	}
	staged, err := stage(folder, object)
	if errors.Is(err, fs.ErrNotExist) {
		// These fail if another write has made them, or the bucket has gone. The second try tells which.
		_ = os.Mkdir(filepath.Dir(folder), folderMode)
		spreadChildren(filepath.Dir(folder))
		_ = os.Mkdir(folder, folderMode)
		staged, err = stage(folder, object)
	}
	return staged, err
}

// name gives a staged file its path, and makes the folders above it.
func name(staged *plainFile, path string) error {
	err := staged.link(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), folderMode); err != nil {
		return err
	}
	return staged.link(path)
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

// paths returns those that are being changed.
func (c *changes) paths() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.AppendSeq(slices.Collect(maps.Keys(c.alone)), maps.Keys(c.others))
}
