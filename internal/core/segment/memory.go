package segment

import (
	"bytes"
	"fmt"
	"io"
)

// Memory is a Store that keeps every segment. Its files are safe for concurrent use, but its own methods are not.
type Memory map[ID][]byte

// NewMemory returns an empty Memory.
func NewMemory() Memory { return Memory{} }

// Create implements Store.
func (m Memory) Create(info Info, data []byte) (File, error) {
	m[info.ID] = bytes.Clone(data)
	return m.Open(info)
}

// Open implements Store.
func (m Memory) Open(info Info) (File, error) {
	data, found := m[info.ID]
	if !found {
		return nil, fmt.Errorf("%w: %v is missing", ErrDamaged, info.ID)
	}
	return memoryFile{bytes.NewReader(data)}, nil
}

type memoryFile struct{ io.ReaderAt }

func (memoryFile) Failed(error) {}
