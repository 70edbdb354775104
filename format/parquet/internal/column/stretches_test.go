package column

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// stretchy has stretches of every length, whose elements repeat, rise by one or are random. Their ends often look alike.
func stretchy(random *rand.Rand) (numbers []uint64) {
	for range 1 + random.IntN(12) {
		first, step, start := random.Uint64N(3), random.Uint64N(3), len(numbers)
		for i := range 1 + random.Uint64N(1<<random.IntN(12)) {
			numbers = append(numbers, [...]uint64{first, first + i, random.Uint64N(2)}[step])
		}
		if random.IntN(3) == 0 {
			numbers[start+random.IntN(len(numbers)-start)] = random.Uint64N(3)
		}
	}
	return numbers
}

func TestStretchesCoverASliceAndAreWhatTheySay(t *testing.T) {
	random, whole := rand.New(rand.NewPCG(1, 1)), 0
	for range 2000 {
		numbers, at := stretchy(random), 0
		for s := range Repeats(numbers) {
			if s.From != at || s.To <= at || s.IsWhole && len(slices.Compact(slices.Clone(numbers[s.From:s.To]))) > 1 {
				t.Fatalf("%+v follows %d in %v", s, at, numbers)
			}
			at, whole = s.To, whole+One(s.IsWhole)
		}
		if at != len(numbers) {
			t.Fatalf("the stretches end at %d of %d", at, len(numbers))
		}
	}
	if whole < 1000 {
		t.Errorf("only %d stretches were whole", whole)
	}
}

func TestGatheringByStretchesEqualsGatheringSingly(t *testing.T) {
	random, from := rand.New(rand.NewPCG(1, 1)), make([]uint64, 1<<16)
	for i := range from {
		from[i] = random.Uint64()
	}
	for range 2000 {
		var order []uint16
		var got, want []uint64
		base := uint64(random.IntN(2) * (1<<16 - 100)) // Some stretches wrap round.
		for _, place := range stretchy(random) {
			order, want = append(order, uint16(base+place)), append(want, from[uint16(base+place)])
		}
		if gather(&got, from, order); !slices.Equal(got, want) {
			t.Fatalf("the order %v gives other values", order)
		}
	}
}

func TestBoundsAreTheLeastAndTheGreatestByRank(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, leaf := range []*Leaf{{Width: 8, Order: Signed}, {Width: 8, Order: Unsigned}, {Width: 8, Order: Floating}, {Width: 4, Order: Floating}} {
		for range 2000 {
			values := make([]uint64, 1+random.IntN(40))
			for i := range values {
				f := [...]float64{0, math.Inf(1), math.NaN(), 1, 1e-40}[min(random.IntN(100), 4)] + random.Float64()*float64(random.IntN(2))
				if values[i] = math.Float64bits(f); leaf.Width == 4 {
					values[i] = uint64(math.Float32bits(float32(f)))
				}
				if signs := len(values) % 3; random.IntN(2) < signs {
					values[i] |= math.MaxUint64 << (8*leaf.Width - 1)
				}
			}
			numbers := stretchy(random)
			for i, n := range numbers {
				numbers[i] = values[n%uint64(len(values))]
			}
			byRank := func(a, b uint64) int { return cmp.Compare(leaf.Rank(a), leaf.Rank(b)) }
			least, most := slices.MinFunc(numbers, byRank), slices.MaxFunc(numbers, byRank)
			s := statistics{leaf: leaf, usable: true}
			got, hasNaN := s.boundsOfNumbers(numbers), leaf.Order == Floating && math.IsNaN(leaf.Float(most))
			if s.usable == hasNaN || s.usable && (byRank(got[0], least) != 0 || byRank(got[1], most) != 0) {
				t.Fatalf("%+v: got %x and usable %t, want %x and %x", leaf, got, s.usable, least, most)
			}
		}
	}
}
