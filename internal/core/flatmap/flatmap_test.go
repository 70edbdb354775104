package flatmap

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestAMapAgreesWithGosOwnAsItGrowsAndShrinks(t *testing.T) {
	for seed := range uint64(20) {
		var m Map[uint64, int]
		want, random := map[uint64]int{}, rand.New(rand.NewPCG(seed, 0))
		keys := make([]uint64, 1+random.IntN(500))
		for i := range keys {
			keys[i] = max(1, random.Uint64()>>(seed*3))
		}
		for step := range 20_000 {
			key, growing := keys[random.IntN(len(keys))], step/5000%2 == 0
			if growing && random.IntN(3) > 0 {
				m.Set(key, step)
				want[key] = step
			} else {
				m.Delete(key)
				delete(want, key)
			}
			if step%3000 == 0 {
				m.DeleteFunc(func(v int) bool { return v%2 == 0 })
				maps.DeleteFunc(want, func(_ uint64, v int) bool { return v%2 == 0 })
			}
			key = keys[random.IntN(len(keys))]
			m.Prefetch(key)
			if m.Get(key) != want[key] || m.Get(0) != 0 || m.Len() != len(want) || (step%100 == 0 && !maps.Equal(maps.Collect(m.All), want)) {
				t.Fatalf("seed %d, step %d: the maps differ", seed, step)
			}
		}
		if m.Len() == 0 && len(m.slots) > 16*minSlots {
			t.Errorf("seed %d: an empty map keeps %d slots", seed, len(m.slots))
		}
	}
}
