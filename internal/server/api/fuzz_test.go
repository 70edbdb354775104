package api_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/emptypb"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// FuzzAnyRequest sends any bytes to any method. The node must live, and whatever it then says must
// suit a strict decoder, which is what clients in other languages have.
func FuzzAnyRequest(f *testing.F) {
	n := oneNode(f)
	ingest(f, n, "t", 3, nil)
	job := must(n.Poll(f.Context(), pollRequest))(f)
	open := must(n.BeginIngest(f.Context(), &tampv1.BeginIngestRequest{Table: "t"}))(f)
	conn := must(grpc.NewClient(n.Address, grpc.WithTransportCredentials(insecure.NewCredentials())))(f)
	f.Cleanup(func() { _ = conn.Close() })

	const bad = "\xff\xfe"
	file := []*tampv1.File{{Path: open.Prefix + "0", Bytes: 1, Rows: 1}}
	methods := tampv1.File_proto_tamp_v1_tamp_proto.Services().Get(0).Methods()
	for _, seed := range []interface{ MarshalVT() ([]byte, error) }{
		&tampv1.StatusRequest{},
		&tampv1.ListFilesRequest{Table: "t", Partition: new(bad), MinWindow: new(int64(5)), MaxWindow: new(int64(-5))},
		&tampv1.GetTableRequest{Table: bad, Producer: bad},
		&tampv1.PollRequest{Formats: []string{"f"}, Worker: bad, Build: bad, WaitMs: 1 << 63},
		&tampv1.CommitRequest{Token: open.Token, Runs: []*tampv1.Run{{Partition: bad, Files: file}}},
		&tampv1.CommitRequest{Token: &tampv1.Token{Shard: 1 << 31}, Runs: []*tampv1.Run{{}}},
		&tampv1.ReleaseRequest{Token: job.Token, Cause: 3, Reason: bad, BadPath: bad},
		&tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "u", Format: "f", FormatOptions: bad}},
		&tampv1.ConfigureRequest{Settings: &tampv1.Settings{Store: &tampv1.Store{Region: bad}}},
		&tampv1.SessionRequest{Session: 1, Calls: append(polls(1, 1), pin(1, "t"), pin(2, bad), &tampv1.Call{},
			&tampv1.Call{Id: 3, Request: &tampv1.Call_Decline{Decline: &tampv1.DeclineRequest{Session: 1, Polls: []uint64{1, 1, 2, 3}}}})},
	} {
		for method := range methods.Len() {
			f.Add(uint8(method), must(seed.MarshalVT())(f))
		}
	}

	call := func(t *testing.T, method protoreflect.MethodDescriptor, body []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/tamp.v1.Tamp/"+string(method.Name()))
		if err != nil {
			return
		}
		req := &emptypb.Empty{}
		req.ProtoReflect().SetUnknown(body)
		for err := stream.SendMsg(req); err == nil || errors.Is(err, io.EOF); {
			resp := &emptypb.Empty{}
			if stream.RecvMsg(resp) != nil {
				return
			}
			if err := proto.Unmarshal(resp.ProtoReflect().GetUnknown(), dynamicpb.NewMessage(method.Output())); err != nil {
				t.Fatalf("%s: %v", method.Name(), err)
			}
		}
	}
	listT := must((&tampv1.ListFilesRequest{Table: "t"}).MarshalVT())(f)
	f.Fuzz(func(t *testing.T, method uint8, body []byte) {
		call(t, methods.Get(int(method)%methods.Len()), body)
		call(t, methods.ByName("ListFiles"), listT)
		for _, name := range []protoreflect.Name{"ListTables", "ListJobs", "Status"} {
			call(t, methods.ByName(name), nil)
		}
		must(n.Status(t.Context(), &tampv1.StatusRequest{}))(t)
	})
}
