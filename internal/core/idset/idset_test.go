package idset

import (
	"math/rand/v2"
	"testing"
)

func TestASetAgreesWithAMapAndEndsEmpty(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var set Set
	model := map[uint64]bool{}
	for range 10_000 {
		id, adding := random.Uint64N(300)-150, random.IntN(2) == 0
		if adding && set.Add(id) == model[id] || !adding && set.Remove(id) != model[id] {
			t.Fatalf("id %d, adding %v: the set disagrees", id, adding)
		}
		model[id] = adding
	}
	for id := range model {
		set.Remove(id)
	}
	if len(set.words) > 0 {
		t.Errorf("the empty set keeps %v", set.words)
	}
}
