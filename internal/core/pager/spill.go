package pager

import (
	"cmp"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/segment"
)

// A Spill keeps some bytes on the disk for as long as it is reachable. No checkpoint names it. Any goroutine may use it.
type Spill struct {
	segment.Info
	file segment.File
}

// Spill takes over the data.
func (p *Pager) Spill(data []byte) Spill {
	id, _ := p.writer.Store().Next()
	info := segment.Info{ID: id, Bytes: uint32(len(data)), Sum: xxhash.Sum64(data)}
	return Spill{info, p.writer.Store().Create(info, data)}
}

// Read waits for the bytes. If that fails it panics with a ReadError.
func (s Spill) Read() []byte {
	data := make([]byte, s.Bytes)
	_, err := s.file.ReadAt(data, 0)
	if err = cmp.Or(err, s.Verify(data)); err != nil {
		s.file.Failed(err)
		panic(ReadError{err})
	}
	return data
}
