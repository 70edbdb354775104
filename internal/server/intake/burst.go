package intake

import (
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"

	"golang.org/x/net/http2"
)

// ErrBurst refuses a call before its request has arrived.
var ErrBurst = errors.New("too many large requests are arriving on this connection at once")

// A burst is the requests that have begun to arrive on one connection. gRPC sends a piece of each in turn, so they
// could fill the node before any was whole. Those that announce too much in all are refused at once, and the others finish.
type burst struct {
	// limit is the node's, and ofAll is what all its connections have announced.
	limit, announced int64
	ofAll            *atomic.Int64
	// first has the streams whose first message is yet to be handed over.
	first map[uint32]announcement
	// wasted is what has come for refused calls since any request was finished. A sender that ignores refusals is cut off.
	refusing bool
	wasted   int64
}

type announcement struct {
	header [messageHeaderBytes]byte
	come   int
	// bytes is its part of what is announced.
	bytes   int64
	refused bool
	// heard is set while its call waits for the header.
	heard chan struct{}
}

func (b *burst) hear(frame http2.FrameHeader, payload []byte) {
	a, awaited := b.first[frame.StreamID]
	isData := frame.Type == http2.FrameData
	if !awaited || a.come == messageHeaderBytes || !isData && frame.Type != http2.FrameHeaders {
		return
	}
	if frame.Flags.Has(http2.FlagDataEndStream) && (!isData || frame.Length < messageHeaderBytes) || isData && frame.Flags.Has(http2.FlagDataPadded) {
		b.drop(frame.StreamID) // No header will be found.
		return
	} else if !isData {
		return
	}
	if a.come += copy(a.header[a.come:], payload); a.come == messageHeaderBytes {
		if bytes := int64(binary.BigEndian.Uint32(a.header[1:])); bytes > SmallBytes && b.isFull() {
			a.refused = true
		} else {
			a.bytes, b.announced = bytes, b.announced+bytes
			b.ofAll.Add(bytes)
		}
		a.wake()
	}
	b.first[frame.StreamID] = a
}

// isFull leaves every connection one large request at a time, whatever the others have announced.
func (b *burst) isFull() bool {
	return b.announced >= b.limit/2 || b.announced > SmallBytes && b.ofAll.Load() >= b.limit*5/8
}

func (a *announcement) wake() {
	if a.heard != nil {
		close(a.heard)
		a.heard = nil
	}
}

func (b *burst) drop(stream uint32) {
	a := b.first[stream]
	a.wake()
	if a.bytes > 0 {
		b.announced -= a.bytes
		b.ofAll.Add(-a.bytes)
	}
	delete(b.first, stream)
}

// Await waits until a plain call's request has said how large it is, or ctx ends. It may return ErrBurst.
func (a Arrival) Await(ctx context.Context) error {
	c := a.conn
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if first, awaited := c.first[a.stream]; awaited && first.come < messageHeaderBytes {
		first.heard = make(chan struct{})
		c.first[a.stream] = first
		c.mu.Unlock()
		select {
		case <-first.heard:
		case <-ctx.Done():
		}
		c.mu.Lock()
	}
	if !c.first[a.stream].refused {
		return nil
	}
	c.refusing = true
	return ErrBurst
}
