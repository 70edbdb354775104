package intake

import (
	"fmt"
	"sync"
)

const (
	// About what an open call or session takes, in goroutines and buffers.
	callBytes = 32 << 10
	minCalls  = 4096
)

// RequestHeader tells a call which HTTP request it serves.
const RequestHeader = "tamp-http-request"

// Calls divides the limit on a node's open calls and sessions. Each caller may have as many as remain free.
type Calls struct {
	limit int

	mu       sync.Mutex
	total    int
	byCaller map[uint64]int
}

// NewCalls gives them a quarter of a node's memory.
func NewCalls(memoryBytes uint64) *Calls {
	return &Calls{limit: int(max(memoryBytes/4/callBytes, minCalls)), byCaller: map[uint64]int{}}
}

// Open counts a call, unless its caller has its share. Close must follow if it does.
func (c *Calls) Open(caller uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if held := c.byCaller[caller]; held >= c.limit-c.total {
		return fmt.Errorf("this client or its credential has %d of the %d calls and sessions that are open at this node, which is its limit", held, c.total)
	}
	c.total++
	c.byCaller[caller]++
	return nil
}

// Close ends a call.
func (c *Calls) Close(caller uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.total--
	if c.byCaller[caller]--; c.byCaller[caller] == 0 {
		delete(c.byCaller, caller)
	}
}
