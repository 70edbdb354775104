package api

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/internal/node/codec"
	"github.com/quarrystone/tamp/internal/server/intake"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A session decodes one call at a time, so its requests are weighed only from this size.
const smallSessionBytes = 64 << 10

// Register serves every call as a stream, which is the same on the wire. gRPC decodes a plain call's request before any
// interceptor sees the call, but a stream's only when the handler asks. So no check comes after the decoding.
func (s *Service) Register(server grpc.ServiceRegistrar) {
	rooms := newRooms(s.node.MemoryBytes(), &s.decoded)
	desc := tampv1.Tamp_ServiceDesc
	desc.Methods, desc.Streams = nil, slices.Clone(desc.Streams)
	for _, method := range tampv1.Tamp_ServiceDesc.Methods {
		desc.Streams = append(desc.Streams, grpc.StreamDesc{
			StreamName: method.MethodName, ServerStreams: true,
			Handler: func(service any, stream grpc.ServerStream) error {
				reply, err := method.Handler(service, stream.Context(), stream.RecvMsg, nil)
				if err != nil {
					return err
				}
				return stream.SendMsg(reply)
			},
		})
	}
	for i := range desc.Streams {
		handler, room := desc.Streams[i].Handler, rooms(desc.Streams[i].StreamName)
		desc.Streams[i].Handler = func(service any, stream grpc.ServerStream) error {
			owner := ownerOf(stream.Context())
			calls, err := room.open(owner)
			if err != nil {
				return throttled(err)
			}
			defer calls.Close(owner)
			r := &receiver{ServerStream: stream, owner: owner, budget: room.budget, arrival: intake.ArrivalOf(stream.Context())}
			if !desc.Streams[i].ClientStreams {
				if err := r.arrival.Await(stream.Context()); err != nil {
					return throttled(err)
				}
			}
			r.request.Admit = r.admit
			return handler(service, r)
		}
	}
	server.RegisterService(&desc, s)
}

// A room is what one kind of call may take of a node. Polls and followers keep theirs for as long as they wait,
// so whatever can carry a result or a renewal has a budget of its own, and a reserve of open calls.
type room struct {
	calls, reserve *intake.Calls
	budget         *intake.Budget
}

func newRooms(memoryBytes uint64, budget *intake.Budget) func(method string) room {
	common := room{calls: intake.NewCalls(memoryBytes), budget: budget}
	results := room{common.calls, intake.NewCalls(memoryBytes / 4), &intake.Budget{}}
	sessions := room{common.calls, intake.NewCalls(memoryBytes / 4), results.budget}
	return func(method string) room {
		switch method {
		case "Commit", "Renew", "Release", "Batch":
			return results
		case "Session":
			return sessions
		}
		return common
	}
}

// open returns where the call is counted.
func (r room) open(owner uint64) (*intake.Calls, error) {
	if err := r.calls.Open(owner); err == nil || r.reserve == nil {
		return r.calls, err
	}
	return r.reserve, r.reserve.Open(owner)
}

// A receiver decodes a stream's request only when there is room for it, and holds that until the next, or the stream's end.
type receiver struct {
	grpc.ServerStream
	owner   uint64
	budget  *intake.Budget
	arrival intake.Arrival
	request codec.Weighed
	release func()
	keep    func() bool // Stops the release that the stream's end would make.
	refusal error
}

func (r *receiver) RecvMsg(request any) error {
	if r.release != nil && r.keep() {
		r.release()
	}
	r.release, r.request.Message, r.request.FreeBytes = nil, request, intake.SmallBytes
	if _, inSession := request.(*codec.Request); inSession {
		r.request.FreeBytes = smallSessionBytes
	}
	err := r.ServerStream.RecvMsg(&r.request)
	ctx := r.Context()
	if r.release != nil {
		r.keep = context.AfterFunc(ctx, r.release)
	}
	// The credential may have been revoked while the request was on its way.
	return cmp.Or(err, r.refusal, statusOfFault(ctx.Err()))
}

func (r *receiver) SendMsg(answer any) error {
	r.arrival.Sending(sizeOf(answer))
	return r.ServerStream.SendMsg(answer)
}

func (r *receiver) admit(bytes, parts int) bool {
	defer r.arrival.Taken(bytes)
	if bytes > r.request.FreeBytes {
		var err error
		r.release, err = r.budget.Take(r.Context(), r.owner, bytes, parts)
		if r.refusal = statusOfFault(err); errors.Is(err, intake.ErrCrowded) {
			r.refusal = throttled(err)
		}
	}
	return r.refusal == nil
}

func throttled(err error) error {
	return statusOfRefusal(&tampv1.Refusal{Code: tampv1.RefusalCode_REFUSAL_CODE_THROTTLED, Reason: err.Error(), RetryAfterMs: 1000})
}
