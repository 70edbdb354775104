package store

import (
	"errors"
	"io"
	"net"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

const (
	// A sender that is silent for this long in the middle of a body loses its request, which would otherwise count towards maxRequests for ever.
	bodySilence = time.Minute
	// What is left of a body after its request was handled is read only within these limits.
	maxLeftoverBytes = 256 << 10
	leftoverTimeout  = 5 * time.Second
)

// receiveBody gives the handlers a body with a time limit. It then reads that to its end, or else closes the connection.
//
// pyarrow sends bodies with HTTP's chunked encoding. versitygw stops reading before their last chunk, which would be taken for
// the next request and answered with a 400. The client would take that for the answer to its next PUT.
func receiveBody(ctx fiber.Ctx) error {
	const chunked = -1
	request := ctx.Request()
	size := request.Header.ContentLength()
	if size <= 0 && size != chunked || request.BodyStream() == nil {
		return ctx.Next()
	}
	conn := ctx.RequestCtx().Conn()
	defer func() { _ = conn.SetReadDeadline(time.Time{}) }()
	body := &arrivingBody{from: request.BodyStream(), conn: conn, patience: bodySilence}
	utils.ContextKeyBodyReader.Set(ctx, body)
	handled := ctx.Next()
	if request.BodyStream() == nil {
		// The handler took the whole body into memory.
		return handled
	}
	body.patience = leftoverTimeout
	if _, err := io.CopyN(io.Discard, body, maxLeftoverBytes); !errors.Is(err, io.EOF) {
		ctx.Response().SetConnectionClose()
	}
	return handled
}

// An arrivingBody repeats its first error. After its end, fasthttp's reader would wait for another chunk.
type arrivingBody struct {
	from     io.Reader
	conn     net.Conn
	patience time.Duration
	err      error
}

func (r *arrivingBody) Read(p []byte) (n int, err error) {
	if r.err == nil {
		_ = r.conn.SetReadDeadline(time.Now().Add(r.patience))
		n, r.err = r.from.Read(p)
	}
	return n, r.err
}

// withBody runs a write of versitygw's, which takes a body that was cut for a whole one. The write gets one that fails instead.
// It holds a place among the calls that wait for the disk, except while it waits for the sender.
func (b *backend) withBody(from io.Reader, size *int64, write func(body io.Reader) error) error {
	body := &wholeBody{from: from, place: b.receiving}
	// The file in a browser's form has no size of its own, and its reader fails unless the form's boundary follows it.
	if _, form := from.(utils.MpFileReader); size != nil && !form {
		body.left = *size
	}
	b.receiving <- struct{}{}
	defer func() { <-b.receiving }()
	return write(body)
}

type wholeBody struct {
	from  io.Reader
	left  int64
	place chan struct{}
}

func (r *wholeBody) Read(p []byte) (int, error) {
	<-r.place
	n, err := r.from.Read(p)
	r.place <- struct{}{}
	r.left -= int64(n)
	// One of versitygw's readers takes an unexpected end for the end too.
	if errors.Is(err, io.EOF) && r.left > 0 || errors.Is(err, io.ErrUnexpectedEOF) {
		err = s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	return n, err
}

// Algorithm and Checksum tell versitygw of a checksum that follows the bytes.
func (r *wholeBody) Algorithm() string {
	if trailer, ok := r.from.(middlewares.ChecksumReader); ok {
		return trailer.Algorithm()
	}
	return ""
}

func (r *wholeBody) Checksum() string {
	if trailer, ok := r.from.(middlewares.ChecksumReader); ok {
		return trailer.Checksum()
	}
	return ""
}
