package segstore

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"

	"github.com/quarrystone/tamp/internal/core/segment"
)

// A Scratch keeps this much of its segments in memory before it needs a file, and then as much in its cache.
const scratchMemoryBytes = 32 << 20

// A Scratch is the segment.Store of a catalog that is no replica's, such as one that is read from a backup. It is safe for concurrent use.
//
// Its one file has no name, so the room comes back when Go has collected the Scratch, or the process has ended.
type Scratch struct {
	*Cache
	dir string
	ids rand.Source

	mu       sync.Mutex
	files    map[segment.Info]segment.File
	inMemory int
	file     *os.File
	end      int64
	err      error
}

// NewScratch returns one that makes its file in a folder, or with "" in that for temporary files.
func NewScratch(dir string, ids rand.Source) *Scratch {
	return &Scratch{Cache: NewCache(scratchMemoryBytes), dir: dir, ids: ids, files: map[segment.Info]segment.File{}}
}

// Next implements segment.Store.
func (s *Scratch) Next() (segment.ID, int) {
	return segment.ID(s.ids.Uint64() | 1), segment.DefaultBytes
}

// Congested implements segment.Store.
func (*Scratch) Congested() bool { return false }

// Create implements segment.Store. If the disk fails, the segment stays in memory, and Err says why.
func (s *Scratch) Create(info segment.Info, data []byte) segment.File {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.inMemory+len(data) > scratchMemoryBytes && s.err == nil {
		if s.err = s.write(data); s.err == nil {
			s.files[info] = scratchFile{io.NewSectionReader(s.file, s.end, int64(len(data)))}
			s.end += int64(len(data))
			return s.files[info]
		}
	}
	s.files[info], s.inMemory = segment.FileOf(data), s.inMemory+len(data)
	return s.files[info]
}

func (s *Scratch) write(data []byte) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.dir, "tamp-scratch-"); err != nil {
			return err
		}
		if err := os.Remove(s.file.Name()); err != nil {
			return err
		}
	}
	_, err = s.file.WriteAt(data, s.end)
	return err
}

// Err returns the first failure to write. Whoever fills the Scratch should then stop.
func (s *Scratch) Err() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		return nil
	}
	// The cause is kept as text, so that an absent folder cannot pass for an absent object.
	return errors.New("a copy of a shard's catalog needs room on the disk: " + s.err.Error())
}

// Open implements segment.Store.
func (s *Scratch) Open(info segment.Info) (segment.File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files[info] == nil {
		return nil, fmt.Errorf("%w: %v is missing", segment.ErrDamaged, info.ID)
	}
	return s.files[info], nil
}

type scratchFile struct{ io.ReaderAt }

func (scratchFile) ReadAtOnce([]byte, int64) bool { return false }

func (scratchFile) Announce(int64, int64) {}

func (scratchFile) Failed(error) {}
