package recovery

import (
	"cmp"

	"github.com/quarrystone/tamp/internal/wire"
)

// Generations holds the latest generation known of each member, by rising member id.
//
// A recovery counts only replies from members that have stored its new generation, and they refuse every
// earlier one from then on. That cuts off the member's messages from before the recovery, however
// late they come, and its old machine, should that return with a marker that matches its own disk.
type Generations []*wire.Generation

// CompareGenerations orders generations. The nonce makes the order total, so two cannot both be the latest.
func CompareGenerations(a, b *wire.Generation) int {
	return cmp.Or(cmp.Compare(a.GetGeneration(), b.GetGeneration()), cmp.Compare(a.GetNonce(), b.GetNonce()))
}

// NewGenerations returns the generations of a group of the given size, starting from those on the disk.
func NewGenerations(size int, stored []*wire.Generation) Generations {
	generations := make(Generations, size)
	for i := range generations {
		generations[i] = &wire.Generation{}
	}
	copy(generations, stored)
	return generations
}

// Learn records a member's generation, and reports whether it is later than the one known.
func (l Generations) Learn(member int, generation *wire.Generation) bool {
	later := CompareGenerations(generation, l[member]) > 0
	if later {
		l[member] = generation
	}
	return later
}

// Begin gives a member a generation that supersedes the one known.
func (l Generations) Begin(member int, nonce uint64) {
	l[member] = &wire.Generation{Generation: l[member].GetGeneration() + 1, Nonce: nonce}
}
