// Package encoders lends Zstandard encoders to the merges of a process, and says how much memory each takes.
package encoders

import (
	"sync"
	"weak"

	"github.com/klauspost/compress/zstd"
)

// A Pool has the encoders of one level and window. It is safe for concurrent use.
type Pool struct {
	options []zstd.EOption
	// Bytes is about what one of them takes.
	Bytes int64

	small sync.Pool
	// A sync.Pool keeps one for each processor, and through a collection of garbage. That would be far more large ones than jobs
	// have reserved, so those wait in a list from which the next collection takes them.
	mu    sync.Mutex
	large []weak.Pointer[zstd.Encoder]
}

const largeBytes = 4 << 20

// NewPool takes a window that is a power of two, and options that the library accepts.
func NewPool(level zstd.EncoderLevel, windowBytes int, options ...zstd.EOption) *Pool {
	tableBytes := map[zstd.EncoderLevel]int64{
		zstd.SpeedFastest: 1 << 19, zstd.SpeedDefault: 3 << 19, zstd.SpeedBetterCompression: 5 << 20, zstd.SpeedBestCompression: 38 << 20,
	}
	return &Pool{Bytes: tableBytes[level] + 2*int64(windowBytes), options: append(options,
		zstd.WithEncoderLevel(level), zstd.WithWindowSize(windowBytes), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))}
}

// Compress appends a frame of some data.
func (p *Pool) Compress(to, data []byte) []byte {
	encoder := p.get()
	if encoder == nil {
		encoder, _ = zstd.NewWriter(nil, p.options...) // It fails only for bad options.
	}
	defer p.put(encoder)
	return encoder.EncodeAll(data, to)
}

func (p *Pool) get() (encoder *zstd.Encoder) {
	if p.Bytes < largeBytes {
		encoder, _ = p.small.Get().(*zstd.Encoder)
		return encoder
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for encoder == nil && len(p.large) > 0 {
		last := len(p.large) - 1
		encoder, p.large = p.large[last].Value(), p.large[:last]
	}
	return encoder
}

func (p *Pool) put(encoder *zstd.Encoder) {
	if p.Bytes < largeBytes {
		p.small.Put(encoder)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.large = append(p.large, weak.Make(encoder))
}
