package codec

import (
	"math/bits"
	"sync"

	"google.golang.org/grpc/mem"
)

// Buffers holds those of messages and frames. gRPC's own pools clear the whole of each buffer that they give out, though
// every user fills it, and have no size between 32 KiB and 1 MiB.
var Buffers mem.BufferPool = new(bufferPool)

const leastBufferBits, mostBufferBits = 11, 20

// A bufferPool has a pool for each power of two.
type bufferPool [mostBufferBits + 1]sync.Pool

func (p *bufferPool) Get(length int) *[]byte {
	class := max(bits.Len(uint(max(length, 1)-1)), leastBufferBits)
	if class > mostBufferBits {
		return new(make([]byte, length))
	}
	if b, ok := p[class].Get().(*[]byte); ok {
		*b = (*b)[:length]
		return b
	}
	return new(make([]byte, length, 1<<class))
}

func (p *bufferPool) Put(b *[]byte) {
	if class := bits.Len(uint(cap(*b))) - 1; leastBufferBits <= class && class <= mostBufferBits {
		p[class].Put(b)
	}
}
