// Package gateway serves the API as HTTP and JSON. It is a gRPC client of its own node, so every
// check on a call is made once, by the gRPC server.
package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/grpc-ecosystem/grpc-gateway/v2/utilities"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quarrystone/tamp/internal/node/codec"
	routes "github.com/quarrystone/tamp/internal/server/gateway/routes"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// JSON is up to a few times the size of the largest request that the API takes.
const maxBodyBytes = 16 << 20

// This option sets a variable of the whole process, so a second node in it would race with the first.
func init() { runtime.NewServeMux(runtime.SetQueryParameterParser(&strictQuery{})) }

// New returns the handler of the paths under /v1/.
func New(conn grpc.ClientConnInterface) (http.Handler, error) {
	mux := runtime.NewServeMux(
		// The default marshaler drops unknown fields, so a mistyped setting would pass unnoticed.
		runtime.WithMarshalerOption(runtime.MIMEWildcard, &boundedJSON{runtime.JSONPb{
			MarshalOptions: protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true},
		}}),
		runtime.WithUnescapingMode(runtime.UnescapingModeAllExceptReserved),
		runtime.WithDisablePathLengthFallback(),
		runtime.WithErrorHandler(writeError),
		// Authorization is passed on regardless of this.
		runtime.WithIncomingHeaderMatcher(noHeader),
		runtime.WithOutgoingHeaderMatcher(noHeader),
	)
	err := routes.RegisterTampHandlerClient(context.Background(), mux, tampv1.NewTampClient(conn))
	return http.MaxBytesHandler(mux, maxBodyBytes), err
}

// boundedJSON refuses a body of too many parts before it decodes it.
type boundedJSON struct{ runtime.JSONPb }

func (j *boundedJSON) NewDecoder(r io.Reader) runtime.Decoder {
	return runtime.DecoderFunc(func(v any) error {
		body, err := io.ReadAll(r)
		if err != nil {
			return err
		}
		// This overcounts, but a commit of 10,000 files has about a quarter as many.
		if bytes.Count(body, []byte(","))+bytes.Count(body, []byte("{")) > codec.MaxParts {
			return fmt.Errorf("the body has over %d fields and items; send them in several requests", codec.MaxParts)
		}
		return j.JSONPb.NewDecoder(bytes.NewReader(body)).Decode(v)
	})
}

func noHeader(string) (string, bool) { return "", false }

// writeError adds Retry-After, which HTTP clients act on, to the usual error.
func writeError(ctx context.Context, mux *runtime.ServeMux, m runtime.Marshaler, w http.ResponseWriter, r *http.Request, err error) {
	for _, detail := range status.Convert(err).Details() {
		if refusal, ok := detail.(*tampv1.Refusal); ok && refusal.RetryAfterMs > 0 {
			w.Header().Set("Retry-After", strconv.FormatUint((refusal.RetryAfterMs+999)/1000, 10))
		}
	}
	runtime.DefaultHTTPErrorHandler(ctx, mux, m, w, r, err)
}

// strictQuery refuses unknown parameters. Ignoring a mistyped filter would give a wrong listing.
type strictQuery struct{ runtime.DefaultQueryParser }

func (q *strictQuery) Parse(msg proto.Message, values url.Values, filter *utilities.DoubleArray) error {
	fields := msg.ProtoReflect().Descriptor().Fields()
	for name := range values {
		if fields.ByName(protoreflect.Name(name)) == nil && fields.ByJSONName(name) == nil {
			return fmt.Errorf("this call has no parameter %q", name)
		}
	}
	return q.DefaultQueryParser.Parse(msg, values, filter)
}
