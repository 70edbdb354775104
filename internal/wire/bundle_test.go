package wire

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestBundlesKeepEachRequestAndReplyWithItsID(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		sent := &Parcel{Forwards: []*Forward{{}}, Reports: []*Report{{}}}
		var requests []Request
		replies := map[uint64]*Outcome{}
		for id := range random.Uint64N(30) {
			request := Request{Result: fmt.Sprint("\xff", id), Owner: random.Uint64N(3) / 2 * id}
			reply := Reply{ID: id, Version: random.Uint64N(3), AskAgain: random.IntN(2) == 0}
			if random.IntN(3) == 0 {
				request, reply = Request{Command: &Command{Op: &Command_Tidy{Tidy: id}}}, (&Outcome{Job: id}).Reply(id)
			}
			sent.Forwards[0].Add(id, request)
			sent.Reports[0].Add(reply)
			requests, replies[id] = append(requests, request), reply.Whole()
		}
		got := &Parcel{}
		if data, err := sent.MarshalVT(); err != nil || got.UnmarshalVT(data) != nil {
			t.Fatalf("seed %d: the parcel does not decode", seed)
		}
		next := uint64(0)
		for id, r := range got.Forwards[0].Requests {
			if want := requests[next]; id != next || r.Result != want.Result || r.Owner != want.Owner || !proto.Equal(r.Command, want.Command) {
				t.Fatalf("seed %d: request %d is %d, %v, and was %v", seed, next, id, r, want)
			}
			next++
		}
		for r := range got.Reports[0].Replies {
			if !proto.Equal(r.Whole(), replies[r.ID]) {
				t.Fatalf("seed %d: a reply is %v, and was %v", seed, r.Whole(), replies[r.ID])
			}
			delete(replies, r.ID)
		}
		if int(next) != len(requests) || len(replies) > 0 {
			t.Fatalf("seed %d: %d of %d requests came, and %d replies did not", seed, next, len(requests), len(replies))
		}
	}
}
