package client

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestSentCallsBehaveAsAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var got sentCalls
	want := map[uint64]sending{}
	for last := uint64(1); last < 5000; last++ {
		want[last] = sending{call: &call{}, id: last}
		got.add(want[last])
		for range 3 {
			id := last + 1 - random.Uint64N(min(last, 40))
			if got.get(id) != want[id] {
				t.Fatalf("call %d is %v, want %v", id, got.get(id), want[id])
			}
			got.remove(id)
			delete(want, id)
		}
	}
	if !maps.Equal(maps.Collect(got.all), want) {
		t.Fatal("the calls that are left differ")
	}
	for id := range got.all {
		got.remove(id)
	}
	if len(got.pages) > 0 {
		t.Errorf("%d pages are left with no calls", len(got.pages))
	}
}
