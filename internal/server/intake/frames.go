package intake

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

const frameHeaderBytes = 9

// frames follows one direction of an HTTP/2 connection.
type frames struct {
	// The part of a frame's header that has come, or what remains of the frame.
	header []byte
	skip   int
	last   http2.FrameHeader
}

// scan reports the frames that the next bytes touch, with the part of each one's payload that they have. It may report one several times.
func (f *frames) scan(p []byte, visit func(frame http2.FrameHeader, payload []byte)) {
	for len(p) > 0 {
		if f.skip > 0 {
			n := min(f.skip, len(p))
			visit(f.last, p[:n])
			f.skip, p = f.skip-n, p[n:]
			continue
		}
		n := min(frameHeaderBytes-len(f.header), len(p))
		f.header, p = append(f.header, p[:n]...), p[n:]
		if h := f.header; len(h) == frameHeaderBytes {
			f.header, f.skip = h[:0], int(h[0])<<16|int(h[1])<<8|int(h[2])
			f.last = http2.FrameHeader{Type: http2.FrameType(h[3]), Flags: http2.Flags(h[4]), StreamID: binary.BigEndian.Uint32(h[5:]) &^ (1 << 31)}
			visit(f.last, nil)
		}
	}
}
