package store

import (
	"reflect"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api"
)

// A small object and its headers leave in one call. Otherwise the reader would be woken twice.
const writeBufferBytes = 32 << 10

// beforeServing returns an option that gives versitygw's HTTP server to a function, once it listens and before it accepts.
//
// versitygw has no option for the server's buffers, and runs a middleware only after five of its own, which took a quarter
// of the time of a small request. It does not export the server either. Every test of this package fails if the field is renamed.
func beforeServing(prepare func(*fasthttp.Server)) s3api.Option {
	return func(gateway *s3api.S3ApiServer) {
		s3api.WithOnListen(func() {
			app := reflect.ValueOf(gateway).Elem().FieldByName("app")
			prepare(reflect.NewAt(app.Type().Elem(), app.UnsafePointer()).Interface().(*fiber.App).Server())
		})(gateway)
	}
}
