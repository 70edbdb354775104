// Package gateway serves the API as HTTP and JSON. It is a gRPC client of its own node, so every
// check on a call is made once, by the gRPC server.
package gateway

import (
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarrystone/tamp/internal/node/codec"
	routes "github.com/quarrystone/tamp/internal/server/gateway/routes"
	"github.com/quarrystone/tamp/internal/server/intake"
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
		runtime.WithMarshalerOption(runtime.MIMEWildcard, &strictJSON{runtime.JSONPb{
			MarshalOptions:   protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true},
			UnmarshalOptions: protojson.UnmarshalOptions{RecursionLimit: codec.MaxDepth},
		}}),
		runtime.WithUnescapingMode(runtime.UnescapingModeAllExceptReserved),
		runtime.WithDisablePathLengthFallback(),
		runtime.WithErrorHandler(writeError),
		// Authorization is passed on regardless of this.
		runtime.WithIncomingHeaderMatcher(ownHeaders),
		runtime.WithOutgoingHeaderMatcher(noHeader),
	)
	err := routes.RegisterTampHandlerClient(context.Background(), mux, tampv1.NewTampClient(strictConn{conn}))
	return http.MaxBytesHandler(trackInput(mux), maxBodyBytes), err
}

func ownHeaders(name string) (string, bool) {
	return name, strings.EqualFold(name, tampv1.ClusterHeader) || strings.EqualFold(name, tampv1.ClientHeader) || strings.EqualFold(name, intake.RequestHeader) ||
		strings.EqualFold(name, tampv1.WrittenOnceHeader)
}

func noHeader(string) (string, bool) { return "", false }

// writeError adds Retry-After, which HTTP clients act on, to the usual error. It states a refusal for a request that
// could not be parsed, so that a client can tell that from a proxy's 400.
func writeError(ctx context.Context, mux *runtime.ServeMux, m runtime.Marshaler, w http.ResponseWriter, r *http.Request, err error) {
	if st := status.Convert(err); st.Code() == codes.InvalidArgument && len(st.Details()) == 0 {
		err = codec.Refused(st.Code(), &tampv1.Refusal{Code: tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, Reason: st.Message()})
	}
	for _, detail := range status.Convert(err).Details() {
		if refusal, ok := detail.(*tampv1.Refusal); ok && refusal.RetryAfterMs > 0 {
			w.Header().Set("Retry-After", strconv.FormatUint((refusal.RetryAfterMs+999)/1000, 10))
		}
	}
	runtime.DefaultHTTPErrorHandler(ctx, mux, m, w, r, err)
}
