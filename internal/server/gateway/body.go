package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"net/http"

	"github.com/cespare/xxhash/v2"
	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/node/codec"
	"github.com/quarrystone/tamp/internal/server/access"
	"github.com/quarrystone/tamp/internal/server/intake"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A body in chunks states no length. It gets room for this much at first, and for the largest body only if that is too little.
// Bodies that state no more than this share that first room, and so wait behind no large ones.
const firstChunksBytes = 256 << 10

// A bodyReader has a large body wait for room before it is read, and again before it is decoded. Each wait has a budget
// of its own, or the bodies that have passed one could leave no room for any to pass the next.
type bodyReader struct{ beginning, arriving, decoded intake.Budget }

// read returns the body, and a function to call when the request has been served. interrupt makes reads of the body fail.
func (b *bodyReader) read(r *http.Request, interrupt func()) (body []byte, release func(), err error) {
	body, err = io.ReadAll(io.LimitReader(r.Body, intake.SmallBytes))
	if err != nil || len(body) < intake.SmallBytes {
		return body, func() {}, err
	}
	ctx, caller := r.Context(), callerOf(r)
	var arrived func()
	switch {
	case r.ContentLength > firstChunksBytes:
		arrived, err = b.arriving.Take(ctx, caller, int(min(r.ContentLength, maxBodyBytes)), 0)
	case r.ContentLength > 0:
		arrived, err = b.beginning.Take(ctx, caller, int(r.ContentLength), 0)
	default:
		arrived, err = b.beginning.TakeUpTo(ctx, caller, len(body), firstChunksBytes)
	}
	if err != nil {
		return nil, nil, err
	}
	defer arrived()
	if r.ContentLength <= 0 {
		if body, err = b.readRest(body, io.LimitReader(r.Body, int64(firstChunksBytes-len(body))), interrupt); err != nil {
			return nil, nil, err
		}
	}
	if len(body) == firstChunksBytes {
		if arrived, err = b.arriving.TakeUpTo(ctx, caller, len(body), maxBodyBytes); err != nil {
			return nil, nil, err
		}
		defer arrived()
	}
	if body, err = b.readRest(body, r.Body, interrupt); err != nil {
		return nil, nil, err
	}
	release, err = b.decoded.Take(ctx, caller, len(body), partsOf(body))
	return body, release, err
}

// partsOf overcounts, but a commit of 10,000 files has about a quarter of the limit.
func partsOf(body []byte) int {
	return bytes.Count(body, []byte(",")) + bytes.Count(body, []byte("{"))
}

// callerOf names the credential or, if the cluster has none, the client or its host.
func callerOf(r *http.Request) uint64 {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return cmp.Or(access.CallerOf(r.Context()).Owner, xxhash.Sum64String(cmp.Or(r.Header.Get(tampv1.ClientHeader), host)))
}

// refuseUnread answers a request whose body or query could not be read.
func refuseUnread(mux *runtime.ServeMux, w http.ResponseWriter, r *http.Request, why error) {
	err := status.Error(codes.InvalidArgument, "the request cannot be read: "+why.Error())
	if errors.Is(why, intake.ErrCrowded) || errors.Is(why, errStalled) {
		err = codec.Refused(codes.ResourceExhausted, &tampv1.Refusal{Code: tampv1.RefusalCode_REFUSAL_CODE_THROTTLED, Reason: why.Error(), RetryAfterMs: 1000})
	} else if errors.As(why, new(*http.MaxBytesError)) {
		err = status.Errorf(codes.InvalidArgument, "the request's body is too large: the limit is %d MiB", maxBodyBytes>>20)
	}
	_, marshaler := runtime.MarshalerForRequest(mux, r)
	writeError(r.Context(), mux, marshaler, w, r, err)
}
