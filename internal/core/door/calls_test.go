package door

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func padded[M proto.Message](m M) M {
	m.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 9000, protowire.BytesType), make([]byte, 10_000)))
	return m
}

func TestUnknownFieldsOfCallsOnLeasesAreNotKept(t *testing.T) {
	for _, call := range []*tampv1.Call{
		{Request: &tampv1.Call_Renew{Renew: padded(&tampv1.RenewRequest{Token: padded(&tampv1.Token{Counter: 1})})}},
		{Request: &tampv1.Call_Release{Release: padded(&tampv1.ReleaseRequest{Token: padded(&tampv1.Token{Counter: 1})})}},
		{Request: &tampv1.Call_Poll{Poll: padded(&tampv1.PollRequest{Formats: []string{"f"}})}},
		{Request: &tampv1.Call_BeginIngest{BeginIngest: padded(&tampv1.BeginIngestRequest{Table: "t"})}},
		{Request: &tampv1.Call_TakeBlock{TakeBlock: padded(&tampv1.TakeBlockRequest{Count: 1})}},
		{Request: &tampv1.Call_Pin{Pin: padded(&tampv1.PinRequest{Table: "t"})}},
		{Request: &tampv1.Call_Decline{Decline: padded(&tampv1.DeclineRequest{})}},
	} {
		if routed, refusal := CallOf(call, 1, nil); refusal != nil || routed.Command.SizeVT()+len(routed.Result) > 100 {
			t.Errorf("%T takes %d bytes; refusal: %v", call.GetRequest(), routed.Command.SizeVT()+len(routed.Result), refusal)
		}
	}
}
