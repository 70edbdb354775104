package cluster

import (
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAMoveHoldsOnlyWhileItsFenceStands(t *testing.T) {
	r := Record{Settings: &tampv1.Settings{Revision: 1, Store: &tampv1.Store{Endpoint: "http://old"}}}
	configure := func(changes *tampv1.Settings) (made bool) {
		next, refusal := r.Configure(changes, 0)
		r = next
		return refusal == nil
	}
	move := func(fence uint64) bool {
		return configure(&tampv1.Settings{Revision: 1, StoreFence: fence, Store: &tampv1.Store{Endpoint: "http://new"}})
	}
	// The fence is raised and lowered, and then a late copy of the first step comes.
	for _, count := range []uint64{1, 2, 1} {
		configure(&tampv1.Settings{StoreFence: count})
	}
	if Fenced(r.Settings) || move(1) {
		t.Fatalf("a move was made after its fence had fallen: %v", r.Settings)
	}
	fence := RaisedFence(r.Settings)
	configure(&tampv1.Settings{StoreFence: fence})
	if !Fenced(r.Settings) || move(1) || !move(fence) || Fenced(r.Settings) {
		t.Fatalf("only the standing fence's move should be made, and should lower it: %v", r.Settings)
	}
	if retried := move(fence) && move(0); !retried || r.Settings.Revision != 2 {
		t.Fatalf("the move's retries failed, or changed something: %v", r.Settings)
	}
}
