package store

import (
	"errors"
	"io"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/utils"
)

// What is left of a body after its request was handled is read only within these limits.
const (
	maxLeftoverBytes = 256 << 10
	leftoverTimeout  = 5 * time.Second
)

// finishChunkedBody reads a body with HTTP's chunked encoding to its end, or else closes the connection.
//
// pyarrow sends such bodies. versitygw stops reading before their last chunk, which would be taken for
// the next request and answered with a 400. The client would take that for the answer to its next PUT.
func finishChunkedBody(ctx fiber.Ctx) error {
	const chunked = -1
	request := ctx.Request()
	if request.Header.ContentLength() != chunked || request.BodyStream() == nil {
		return ctx.Next()
	}
	body := &endingReader{from: request.BodyStream()}
	utils.ContextKeyBodyReader.Set(ctx, body)
	handled := ctx.Next()
	if request.BodyStream() == nil {
		// The handler took the whole body into memory.
		return handled
	}
	conn := ctx.RequestCtx().Conn()
	_ = conn.SetReadDeadline(time.Now().Add(leftoverTimeout))
	if _, err := io.CopyN(io.Discard, body, maxLeftoverBytes); !errors.Is(err, io.EOF) {
		ctx.Response().SetConnectionClose()
	}
	_ = conn.SetReadDeadline(time.Time{})
	return handled
}

// An endingReader repeats its first error. After its end, fasthttp's reader would wait for another chunk.
type endingReader struct {
	from io.Reader
	err  error
}

func (r *endingReader) Read(p []byte) (n int, err error) {
	if r.err == nil {
		n, r.err = r.from.Read(p)
	}
	return n, r.err
}
