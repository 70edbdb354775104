package codec

import (
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Members send only what the generated code has encoded, so that is what must decode alike. Other bytes must not crash.
func FuzzParcels(f *testing.F) {
	a, b := &wire.Generation{Generation: 1, Nonce: 7, Seat: 1}, &wire.Generation{Generation: 2, Nonce: 7, Seat: 2}
	raft := &wire.RaftMessage{Type: 3, Term: 9, Entries: []*wire.LogEntry{{Index: 4, Term: 9, Data: []byte("entry")}}}
	for _, parcel := range []*wire.Parcel{
		{},
		{Piece: []byte("piece"), LastPiece: true, Track: 1, Sent: 5},
		{Forwards: []*wire.Forward{{Ids: []uint64{1}, Results: []string{"result"}}}, ShardMessages: []*wire.ShardMessage{
			{Shard: 1, Message: &wire.ReplicaMessage{From: a, To: b, Generations: []*wire.Generation{a, b, {}, a, b}, Body: &wire.ReplicaMessage_Raft{Raft: raft}}},
			{Message: &wire.ReplicaMessage{From: b, Late: true, Body: &wire.ReplicaMessage_Hold{Hold: &wire.Hold{Index: 3}}}},
			{Shard: 2},
		}},
	} {
		encoded, _ := Append(nil, parcel)
		f.Add(encoded)
	}
	var decoder Parcels
	f.Fuzz(func(t *testing.T, data []byte) {
		want := &wire.Parcel{}
		_ = decoder.UnmarshalVT(data)
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, want) != nil {
			return
		}
		encoded, _ := Append(nil, want)
		err := decoder.UnmarshalVT(encoded)
		clear(encoded)
		if err != nil || !proto.Equal(decoder.Last, want) {
			t.Fatalf("got %v and %v, want %v", decoder.Last, err, want)
		}
	})
}

func TestTheAnswerToACommitIsEncodedAsItsMessageWouldBe(t *testing.T) {
	var encoded []byte
	got, want := &tampv1.SessionResponse{}, &tampv1.SessionResponse{}
	for i, n := range []uint64{0, 1, 127, 128, 1 << 40, math.MaxUint64} {
		encoded = AppendCommitted(encoded, n, n/2*2, i%2 == 1)
		verdict := &tampv1.Verdict{Kind: tampv1.VerdictKind_VERDICT_KIND_COMMITTED, Version: n / 2 * 2, AskAgain: i%2 == 1}
		want.Answers = append(want.Answers, &tampv1.Answer{Id: n, Verdict: verdict})
	}
	if err := proto.Unmarshal(encoded, got); err != nil || !proto.Equal(got, want) {
		t.Fatalf("got %v and %v, want %v", got, err, want)
	}
}
