package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/grpc-ecosystem/grpc-gateway/v2/utilities"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quarrystone/tamp/internal/node/codec"
)

// The generated routes ignore whatever part of a request they have no use for: the query of a route that has
// a body, the body of one that has none, and text after the first JSON value. A "dry_run" in such a place would be
// lost, and the change made. So the parsers here take what they read out of the request's input, and the call
// is refused if anything is left when it is about to be made.

// An input is the parts of a request that no parser has read yet. It is also the request's body.
type input struct {
	io.ReadCloser
	query url.Values
	body  []byte
	// table is the one that the body named. The path's takes its place.
	table string
}

type inputKey struct{}

func trackInput(next *runtime.ServeMux) http.Handler {
	// Polls and followers hold their room while they wait, so the calls that a lease depends on have their own.
	var ofLeases, others bodyReader
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		bodies := &others
		switch r.URL.Path {
		case "/v1/commit", "/v1/renew", "/v1/release", "/v1/batch":
			bodies = &ofLeases
		}
		body, release, err := bodies.read(r, func() { _ = http.NewResponseController(w).SetReadDeadline(time.Now()) })
		if err == nil {
			defer release()
			r.Form, err = url.ParseQuery(r.URL.RawQuery)
		}
		if err != nil {
			refuseUnread(next, w, r, err)
			return
		}
		in := &input{ReadCloser: http.NoBody, query: r.Form, body: bytes.TrimSpace(body)}
		r = r.WithContext(context.WithValue(r.Context(), inputKey{}, in))
		r.Body = in
		next.ServeHTTP(w, r)
	})
}

// strictConn makes only the calls whose input was read in full.
type strictConn struct{ grpc.ClientConnInterface }

func (c strictConn) Invoke(ctx context.Context, method string, args, reply any, options ...grpc.CallOption) error {
	if err := cmp.Or(checkRead(ctx), ctx.Value(inputKey{}).(*input).checkTable(args)); err != nil {
		return err
	}
	return c.ClientConnInterface.Invoke(ctx, method, args, reply, options...)
}

func (c strictConn) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if err := checkRead(ctx); err != nil {
		return nil, err
	}
	stream, err := c.ClientConnInterface.NewStream(ctx, desc, method, options...)
	if err != nil {
		return nil, err
	}
	return strictStream{stream, ctx.Value(inputKey{}).(*input)}, nil
}

type strictStream struct {
	grpc.ClientStream
	in *input
}

func (s strictStream) SendMsg(request any) error {
	if err := s.in.checkTable(request); err != nil {
		return err
	}
	return s.ClientStream.SendMsg(request)
}

func (in *input) checkTable(request any) error {
	if in.table != "" && in.table != tableOf(request) {
		return status.Errorf(codes.InvalidArgument, "the body names table %q, and the path %q", in.table, tableOf(request))
	}
	return nil
}

func checkRead(ctx context.Context) error {
	in := ctx.Value(inputKey{}).(*input)
	for name := range in.query {
		return status.Errorf(codes.InvalidArgument, "this call has no parameter %q; if it is a field of the request, put it in the body", name)
	}
	if len(in.body) > 0 && string(in.body) != "{}" {
		return status.Error(codes.InvalidArgument, "this call takes no body; give its fields as query parameters")
	}
	return nil
}

// strictJSON takes a body that is one JSON value, and refuses one of too many parts before it decodes it.
type strictJSON struct{ runtime.JSONPb }

func (j *strictJSON) NewDecoder(r io.Reader) runtime.Decoder {
	return runtime.DecoderFunc(func(v any) error {
		in := r.(*input)
		body := in.body
		in.body = nil
		if len(body) == 0 {
			return io.EOF
		}
		if partsOf(body) > codec.MaxParts {
			return fmt.Errorf("the body has over %d fields and items; send them in several requests", codec.MaxParts)
		}
		if !json.Valid(body) {
			return fmt.Errorf("the body is not one JSON value: %w", json.Unmarshal(body, new(json.RawMessage)))
		}
		err := j.Unmarshal(body, v)
		in.table = tableOf(v)
		return err
	})
}

func tableOf(request any) string {
	if named, ok := request.(interface{ GetTable() string }); ok {
		return named.GetTable()
	}
	return ""
}

// strictQuery refuses unknown parameters, and those that the path or the body already gives.
type strictQuery struct{ runtime.DefaultQueryParser }

func (q *strictQuery) Parse(msg proto.Message, values url.Values, filter *utilities.DoubleArray) error {
	fields := msg.ProtoReflect().Descriptor().Fields()
	for name := range values {
		field := fields.ByName(protoreflect.Name(name))
		if field == nil {
			field = fields.ByJSONName(name)
		}
		if field == nil || filter.HasCommonPrefix([]string{string(field.Name())}) {
			return fmt.Errorf("this call has no parameter %q", name)
		}
	}
	defer clear(values)
	return q.DefaultQueryParser.Parse(msg, values, filter)
}
