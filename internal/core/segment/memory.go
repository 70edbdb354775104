package segment

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
)

// Memory is a Store that keeps every segment, and has no cache. Only its files are safe for concurrent use.
type Memory struct {
	NoCache
	Segments     map[ID][]byte
	SegmentBytes int
	// IDs must differ between stores whose segments may meet.
	IDs rand.Source
}

// NewMemory returns an empty Memory.
func NewMemory() *Memory {
	return &Memory{Segments: map[ID][]byte{}, SegmentBytes: DefaultBytes, IDs: rand.NewPCG(0, 0)}
}

// Next implements Store, as do the methods that follow.
func (m *Memory) Next() (ID, int) { return ID(m.IDs.Uint64() | 1), m.SegmentBytes }

// Create keeps the data.
func (m *Memory) Create(info Info, data []byte) File {
	m.Segments[info.ID] = data
	return FileOf(data)
}

// Open fails for a segment that is absent.
func (m *Memory) Open(info Info) (File, error) {
	data, found := m.Segments[info.ID]
	if !found {
		return nil, fmt.Errorf("%w: %v is missing", ErrDamaged, info.ID)
	}
	return FileOf(data), nil
}

// Congested is never true.
func (*Memory) Congested() bool { return false }

// FileOf returns a File that reads from memory.
func FileOf(data []byte) File { return memoryFile{bytes.NewReader(data)} }

type memoryFile struct{ io.ReaderAt }

func (memoryFile) ReadAtOnce([]byte, int64) bool { return false }

func (memoryFile) Announce(int64, int64) {}

func (memoryFile) Failed(error) {}

// NoCache is a Cache that forgets at once.
type NoCache struct{}

// Recall finds nothing.
func (NoCache) Recall(Ref) (string, bool) { return "", false }

// Remember does nothing.
func (NoCache) Remember(Ref, string) {}

// Forget does nothing.
func (NoCache) Forget(Ref) {}
